package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Some of one device's requests that have yet to go on, in order. */
final class Held {
  private final ByteBudget byteBudget;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private long bytes;

  /** Why the first could not go on when it was last tried. */
  ByteBudget.Lack lack = ByteBudget.Lack.NOTHING;

  Held(ByteBudget byteBudget) {
    this.byteBudget = byteBudget;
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
    lack = ByteBudget.Lack.NOTHING;
  }

  int size() {
    return frames.size();
  }

  long bytes() {
    return bytes;
  }

  private void count(long more) {
    bytes += more;
    byteBudget.held(more);
  }
}
