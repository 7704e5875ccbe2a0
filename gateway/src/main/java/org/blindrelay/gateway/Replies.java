package org.blindrelay.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.wire.Frame;

/**
 * What a gateway is about to send one device, in order. A packet costs more than a signed reply in
 * it does, and the device can do nothing with a part of a quorum. So such replies wait here for the
 * rest, and leave in one packet.
 */
final class Replies {
  private static final int MAX_HELD_FRAMES = 16;

  private final Consumer<Frame> link;
  private final List<Frame> held = new ArrayList<>();

  Replies(Consumer<Frame> link) {
    this.link = link;
  }

  void add(Frame frame) {
    held.add(frame);
  }

  /** Sends all, unless the last is a vote and {@code othersFollow}. */
  void flushUnless(boolean othersFollow) {
    if (!othersFollow
        || held.size() >= MAX_HELD_FRAMES
        || !held.stream().allMatch(Replies::isVote)) {
      flush();
    }
  }

  private static boolean isVote(Frame frame) {
    return frame.hasAnswer() || frame.hasReceipt();
  }

  void flush() {
    held.forEach(link);
    held.clear();
  }
}
