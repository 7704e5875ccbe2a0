package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;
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
  private final Deque<Frame> held = new ArrayDeque<>();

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

  /** The link may be a {@link NoticeGate}'s, which can cause further replies before it returns. */
  void flush() {
    while (!held.isEmpty()) {
      link.accept(held.remove());
    }
  }
}
