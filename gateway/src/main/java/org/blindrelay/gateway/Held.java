package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Some of one device's requests that have yet to go on, in order. */
final class Held {
  private final Room room;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private long bytes;

  /** Why the first could not go on when it was last tried. */
  Room.Lack lack = Room.Lack.NOTHING;

  Held(Room room) {
    this.room = room;
  }

  void add(Frame frame) {
    frames.add(frame);
    count(frame.getSerializedSize());
  }

  @Nullable Frame first() {
    return frames.peek();
  }

  void removeFirst() {
    count(-frames.remove().getSerializedSize());
  }

  void clear() {
    frames.clear();
    count(-bytes);
    lack = Room.Lack.NOTHING;
  }

  int size() {
    return frames.size();
  }

  long bytes() {
    return bytes;
  }

  private void count(long more) {
    bytes += more;
    room.held(more);
  }
}
