package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.wire.Frame;

/**
 * A shard's pulls from its peers, a few at a time, so that rebuilding a node takes bounded memory.
 * Two background pulls of one space never overlap, or both peers would send the same bytes.
 */
final class PullQueue {
  private static final int MAX_BACKGROUND = 8;
  private static final int MAX_URGENT = 32;
  private static final int CHECK_MILLIS = 500;
  private static final int MAX_SILENT_CHECKS = 8;

  /**
   * One pull.
   *
   * @param wanted whether it is still worth starting
   * @param abandoned whether it must not touch the store any more
   * @param done told whether it completed, if it was started
   */
  record Job(
      Intake intake,
      Pull.Target target,
      Calls.Group calls,
      Consumer<Pull> start,
      BooleanSupplier wanted,
      BooleanSupplier abandoned,
      Consumer<Boolean> done) {}

  private final Loop loop;
  private final Deque<Job> waiting = new ArrayDeque<>();
  private final Set<Hash> background = new HashSet<>();
  private final Set<Run> running = new LinkedHashSet<>();
  private int urgent;

  PullQueue(Loop loop) {
    this.loop = loop;
  }

  void add(Job job) {
    waiting.add(job);
    if (background.size() < MAX_BACKGROUND) {
      loop.execute(this::startNext);
    }
  }

  /** Starts at once, or not at all: the uploader who needs it will ask again. */
  void addUrgent(Job job) {
    if (urgent < MAX_URGENT) {
      urgent++;
      new Run(job, () -> urgent--).start();
    }
  }

  /** Ends the pulls that have been abandoned. */
  void dropAbandoned() {
    for (Run run : new ArrayList<>(running)) {
      if (run.job.abandoned.getAsBoolean()) {
        run.pull.fail("the epoch is over");
      }
    }
  }

  private void startNext() {
    Iterator<Job> jobs = waiting.iterator();
    while (background.size() < MAX_BACKGROUND && jobs.hasNext()) {
      Job job = jobs.next();
      Hash space = job.target.space();
      if (!job.wanted.getAsBoolean() || job.abandoned.getAsBoolean()) {
        jobs.remove();
      } else if (background.add(space)) {
        jobs.remove();
        Runnable ended =
            () -> {
              background.remove(space);
              loop.execute(this::startNext);
            };
        loop.execute(new Run(job, ended)::start);
      }
    }
  }

  private final class Run {
    private final Job job;
    private final Pull pull;
    private int silentChecks;

    Run(Job job, Runnable ended) {
      this.job = job;
      this.pull =
          new Pull(
              job.intake,
              job.target,
              this::ask,
              result -> {
                running.remove(this);
                job.calls.forget();
                ended.run();
                job.done.accept(result.outcome() == Pull.Outcome.COMPLETE);
              });
      running.add(this);
    }

    void start() {
      if (pull.outcome() == null && hasRoom()) {
        job.start.accept(pull);
        loop.after(CHECK_MILLIS, this::check);
      }
    }

    private void ask(Frame.Builder request, Consumer<Frame> replies) {
      job.calls.ask(
          request,
          reply -> {
            silentChecks = 0;
            if (hasRoom()) {
              replies.accept(reply);
            }
          });
    }

    private boolean hasRoom() {
      boolean room = job.intake.holdings().store().engine().hasRoom();
      if (!room) {
        pull.fail("the disk is full");
      }
      return room;
    }

    private void check() {
      if (++silentChecks > MAX_SILENT_CHECKS) {
        pull.fail("the peer does not answer");
      } else if (pull.outcome() == null) {
        loop.after(CHECK_MILLIS, this::check);
      }
    }
  }
}
