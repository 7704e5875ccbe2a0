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
 * Small spaces go hundreds at a time, for as long as they need no more than their listing. Two
 * background pulls of one space never overlap, or both peers would send the same bytes.
 */
final class PullQueue {
  private static final int MAX_BACKGROUND = 8;
  private static final int MAX_SMALL = 256;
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

  /** Jobs of one size, in order. */
  private static final class Lane {
    final Deque<Job> waiting = new ArrayDeque<>();
    int free;

    Lane(int places) {
      free = places;
    }
  }

  private final Loop loop;
  private final BooleanSupplier mayTimeOut;
  private final Lane large = new Lane(MAX_BACKGROUND);
  private final Lane small = new Lane(MAX_SMALL);
  private final Set<Hash> background = new HashSet<>();
  private final Set<Run> running = new LinkedHashSet<>();
  private int urgent;
  private boolean startDue;

  /** {@code mayTimeOut} is false while replies may be waiting on this side. */
  PullQueue(Loop loop, BooleanSupplier mayTimeOut) {
    this.loop = loop;
    this.mayTimeOut = mayTimeOut;
  }

  void add(Job job, boolean isSmall) {
    (isSmall ? small : large).waiting.add(job);
    startSoon();
  }

  /** Starts at once, or not at all: the uploader who needs it will ask again. */
  void addUrgent(Job job) {
    if (urgent < MAX_URGENT) {
      urgent++;
      new Run(job, () -> urgent--, false).start();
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

  private void startSoon() {
    if (!startDue) {
      startDue = true;
      loop.execute(
          () -> {
            startDue = false;
            startNext(small);
            startNext(large);
          });
    }
  }

  private void startNext(Lane lane) {
    Iterator<Job> jobs = lane.waiting.iterator();
    while (lane.free > 0 && jobs.hasNext()) {
      Job job = jobs.next();
      Hash space = job.target.space();
      if (!job.wanted.getAsBoolean() || job.abandoned.getAsBoolean()) {
        jobs.remove();
      } else if (background.add(space)) {
        jobs.remove();
        lane.free--;
        Runnable ended =
            () -> {
              background.remove(space);
              lane.free++;
              startSoon();
            };
        loop.execute(new Run(job, ended, lane.equals(small))::start);
      }
    }
  }

  private final class Run {
    private final Job job;
    private final Pull pull;
    private final boolean isSmall;
    private boolean outgrown;
    private int silentChecks;

    Run(Job job, Runnable ended, boolean isSmall) {
      this.isSmall = isSmall;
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
                if (outgrown) {
                  add(job, false);
                } else {
                  job.done.accept(result.outcome() == Pull.Outcome.COMPLETE);
                }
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
      if (isSmall && request.hasGet()) {
        // Few items, but heavy ones: it starts again among those whose memory is counted.
        outgrown = true;
        pull.fail("it is not small");
        return;
      }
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
      silentChecks += mayTimeOut.getAsBoolean() ? 1 : 0;
      if (silentChecks > MAX_SILENT_CHECKS) {
        pull.fail("the peer does not answer");
      } else if (pull.outcome() == null) {
        loop.after(CHECK_MILLIS, this::check);
      }
    }
  }
}
