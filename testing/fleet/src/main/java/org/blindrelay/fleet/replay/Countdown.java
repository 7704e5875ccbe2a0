package org.blindrelay.fleet.replay;

/** Runs a task once it has itself been run, and once more for each call of {@link #andOne}. */
final class Countdown implements Runnable {
  private final Runnable done;
  private int left = 1;

  Countdown(Runnable done) {
    this.done = done;
  }

  Countdown andOne() {
    left++;
    return this;
  }

  @Override
  public void run() {
    if (--left == 0) {
      done.run();
    }
  }
}
