package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A shard's pulls from its peers, a few at a time, so that rebuilding a node takes bounded memory.
 * Small spaces go hundreds at a time, for as long as they need no more than their listing. One pull
 * at a time fetches a space's items, or both peers would send the same bytes.
 */
final class PullQueue {
  private static final int MAX_BACKGROUND = 8;
  private static final int MAX_SMALL = 256;
  private static final int MAX_URGENT = 32;
  private static final int CHECK_MILLIS = 500;
  private static final int PATIENCE_MILLIS = 4000;

  /** What a shard may take of a nearly full disk's reserve, so that its replicas serve reads. */
  private static final int MAX_RESERVE_BYTES = 8 << 20;

  /** After this much silence, a pull no longer keeps others from fetching its space. */
  private static final int STALLED_MILLIS = 1000;

  /**
   * One pull.
   *
   * @param counts whether a reply is from the process that the pull is meant for
   * @param wanted whether it is still worth starting
   * @param abandoned whether it must not touch the store any more
   * @param starting whether its replica waits for it, in order to vote
   * @param done told whether it completed, if it was started
   */
  record Job(
      Intake intake,
      Pull.Target target,
      Calls.Group calls,
      Consumer<Pull> start,
      Predicate<Frame> counts,
      BooleanSupplier wanted,
      BooleanSupplier abandoned,
      BooleanSupplier starting,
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
  private final int maxSilentChecks;
  private final Lane large = new Lane(MAX_BACKGROUND);
  private final Lane small = new Lane(MAX_SMALL);
  private final Set<Hash> background = new HashSet<>();
  private final Map<Hash, Run> fetching = new HashMap<>();
  private final Set<Run> running = new LinkedHashSet<>();
  private int reserveBytesLeft = MAX_RESERVE_BYTES;
  private int urgent;
  private boolean startDue;

  /** {@code mayTimeOut} is false while replies may be waiting on this side. */
  PullQueue(Loop loop, BooleanSupplier mayTimeOut) {
    this(loop, mayTimeOut, PATIENCE_MILLIS);
  }

  /** The same, for a source that may be silent for so long. */
  PullQueue(Loop loop, BooleanSupplier mayTimeOut, int patienceMillis) {
    this.maxSilentChecks = patienceMillis / CHECK_MILLIS;
    this.loop = loop;
    this.mayTimeOut = mayTimeOut;
  }

  void add(Job job, boolean isSmall) {
    (isSmall ? small : large).waiting.add(job);
    startSoon();
  }

  /** Starts at once, or not at all: the uploader who needs it will ask again. */
  void addUrgent(Job job) {
    if (urgent < MAX_URGENT && mayFetch(job, true)) {
      urgent++;
      new Run(job, null).start();
    }
  }

  /** An urgent pull takes over from a background one, which may be yielding to devices. */
  private boolean mayFetch(Job job, boolean isUrgent) {
    Run fetcher = fetching.get(job.target.space());
    return fetcher == null
        || fetcher.job.equals(job)
        || (isUrgent && fetcher.lane != null)
        || loop.nowMillis() - fetcher.heardAt > STALLED_MILLIS;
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
      } else if (mayFetch(job, false) && background.add(space)) {
        jobs.remove();
        lane.free--;
        loop.execute(new Run(job, lane)::start);
      }
    }
  }

  private final class Run {
    private final Job job;
    private final Pull pull;

    /** Null if it is urgent. */
    private final @Nullable Lane lane;

    private boolean putOff;
    private int silentChecks;
    private long heardAt = loop.nowMillis();

    Run(Job job, @Nullable Lane lane) {
      this.job = job;
      this.lane = lane;
      this.pull = new Pull(job.intake, job.target, this::ask, this::ended);
      running.add(this);
    }

    private void ended(Pull result) {
      running.remove(this);
      fetching.remove(job.target.space(), this);
      job.calls.forget();
      startSoon();
      if (lane == null) {
        urgent--;
      } else {
        background.remove(job.target.space());
        lane.free++;
      }
      if (putOff && lane != null) {
        add(job, false);
      } else {
        job.done.accept(result.outcome() == Pull.Outcome.COMPLETE);
      }
    }

    void start() {
      if (!job.starting.getAsBoolean()) {
        hasRoomFor(0); // Before any body is asked for.
      }
      if (pull.outcome() == null) {
        job.start.accept(pull);
        loop.after(CHECK_MILLIS, this::check);
      }
    }

    private void ask(Frame.Builder request, Consumer<Frame> replies) {
      if (request.hasGet() && pull.outcome() == null) {
        // A small space with heavy items starts again among those whose memory is counted.
        putOff = small.equals(lane) || !mayFetch(job, lane == null);
        if (putOff) {
          pull.fail("it must wait its turn");
        } else {
          fetching.put(job.target.space(), this);
        }
      }
      if (pull.outcome() != null) {
        return;
      }
      job.calls.ask(
          request,
          reply -> {
            silentChecks = 0;
            heardAt = loop.nowMillis();
            if (!job.counts.test(reply)) {
              pull.fail("another process answered");
            } else if (!reply.hasObjects() || hasRoomFor(reply.getSerializedSize())) {
              replies.accept(reply);
            }
          });
    }

    private boolean hasRoomFor(int bytes) {
      boolean room = job.intake.verifiedStore().store().engine().hasRoom();
      if (!room && job.starting.getAsBoolean() && bytes <= reserveBytesLeft) {
        reserveBytesLeft -= bytes;
        room = true;
      }
      if (!room) {
        pull.fail("the disk is full");
      }
      return room;
    }

    private void check() {
      silentChecks += mayTimeOut.getAsBoolean() ? 1 : 0;
      if (silentChecks > maxSilentChecks) {
        pull.fail("the peer does not answer");
      } else if (pull.outcome() == null) {
        loop.after(CHECK_MILLIS, this::check);
      }
    }
  }
}
