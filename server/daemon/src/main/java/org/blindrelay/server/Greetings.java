package org.blindrelay.server;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The steps of incoming handshakes and hellos, each of which takes up to a millisecond. A round
 * runs only a few, so that a crowd cannot hold up the links that are open. Under any crowd, the
 * steps that do run must end in links: see journal/handshake-collapse.md.
 */
final class Greetings {
  static final int FIRST_STEPS_PER_TURN = 8;

  /** A link has one or two, so those that have been begun never pile up. */
  private static final int LATER_STEPS_PER_TURN = 6 * FIRST_STEPS_PER_TURN;

  /** With more waiting, the newest go first, since the oldest are about to be given up. */
  static final int CROWD = 8 * FIRST_STEPS_PER_TURN;

  private final Deque<Runnable> first = new ArrayDeque<>();
  private final Deque<Runnable> later = new ArrayDeque<>();

  /** {@code isBegun} says whether the link has been answered before. */
  void add(Runnable step, boolean isBegun) {
    (isBegun ? later : first).add(step);
  }

  /** Its link has ended, and must not use up a turn. */
  void remove(Runnable step) {
    if (!first.remove(step)) {
      later.remove(step);
    }
  }

  boolean isEmpty() {
    return first.isEmpty() && later.isEmpty();
  }

  void runSome() {
    for (int i = 0; i < LATER_STEPS_PER_TURN && !later.isEmpty(); i++) {
      later.remove().run();
    }
    // Accepting a crowd lengthens the round anyway.
    int firstSteps = first.size() > CROWD ? 2 * FIRST_STEPS_PER_TURN : FIRST_STEPS_PER_TURN;
    for (int i = 0; i < firstSteps && !first.isEmpty(); i++) {
      (first.size() > CROWD ? first.removeLast() : first.removeFirst()).run();
    }
  }
}
