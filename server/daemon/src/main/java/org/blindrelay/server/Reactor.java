package org.blindrelay.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/**
 * The loop that reads a node's sockets and rings its timers. It has the {@link Workers} go in
 * rounds: read every socket, let the loops handle that, start one fsync, and write each link once.
 *
 * <p>Waking up, an fsync and a small packet each cost far more than a frame does. So a round may
 * wait out its {@link RoundLength}, for devices to share those costs. See journal/rounds.md. Notes,
 * for which its replies wait, go past the rounds.
 */
final class Reactor implements Loop {
  /** For how long the loops may hold up a step, on a quiet node or in a round that is late. */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A busy node's writes wait this long for the commit, so that they carry its receipts too. */
  private static final long COMMIT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int READ_BYTES = 256 << 10;

  private record DiskTask(Executor disk, Runnable task) {}

  /** Only this loop may touch them. */
  final ReadBuffers buffers = new ReadBuffers(READ_BYTES);

  final UrgentReader urgent;

  /** The links tell it what they hear, on this loop. */
  final RoundLength roundLength;

  /** Only this loop may touch them. */
  final Greetings greetings = new Greetings();

  private final Selector selector;
  private final Workers workers;
  private final Alarms alarms;
  private final Queue<Runnable> writers = new ConcurrentLinkedQueue<>();
  private final Queue<DiskTask> diskTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<SelectionKey> ready = new ArrayList<>();
  private final Consumer<SelectionKey> noteReady = ready::add;

  private final AtomicInteger runningDiskTasks = new AtomicInteger();

  /** Has a permit once a commit has given a shard replies to send. */
  private final Semaphore committed = new Semaphore(0);

  /** On a quiet node, that is when the round began. */
  private long roundEndNanos;

  private boolean moreToRead;

  /** A task must not throw. If one does, {@code onFailure} is told, and the process must end. */
  Reactor(int cores, Consumer<Throwable> onFailure) {
    try {
      selector = Selector.open();
      urgent = new UrgentReader(onFailure);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    roundLength = new RoundLength(cores);
    workers = new Workers(cores, selector::wakeup, onFailure);
    alarms = new Alarms(workers::interruptSelector);
  }

  void start() {
    urgent.start();
    workers.submit(this::readAll, Turn.READ);
  }

  /** Ends the threads, and closes every socket. */
  void stop() {
    workers.stop();
    urgent.stop();
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Another loop on the same threads. */
  Loop newLoop() {
    return new Strand(workers, alarms, () -> {});
  }

  /** The same for a shard. What another thread than a worker gives it is the end of a commit. */
  Loop newShardLoop() {
    return new Strand(
        workers,
        alarms,
        () -> {
          if (!Workers.isWorker()) {
            committed.release();
          }
        });
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    workers.interruptSelector();
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    return alarms.set(delayMillis, this, task);
  }

  @Override
  public long nowMillis() {
    return Alarms.nowMillis();
  }

  /** Runs the handler whenever the channel is ready for one of the key's operations. */
  SelectionKey register(SelectableChannel channel, int operations, Runnable handler)
      throws IOException {
    return channel.configureBlocking(false).register(selector, operations, handler);
  }

  /** The same loop, but its tasks start when a round's work is done, so one fsync covers it all. */
  Loop inRounds(Loop disk) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        diskTasks.add(new DiskTask(disk, task));
        workers.interruptSelector();
      }

      @Override
      public Timer after(long delayMillis, Runnable task) {
        return disk.after(delayMillis, task);
      }

      @Override
      public long nowMillis() {
        return disk.nowMillis();
      }
    };
  }

  /** Runs a link's writer at the end of the round, on any worker. Any thread may call. */
  void write(Runnable writer) {
    writers.add(writer);
    workers.interruptSelector();
  }

  /** The same for one that has enough for full packets, and so need not wait for more. */
  void writeFull(Runnable writer) {
    workers.submit(writer, Turn.WRITE);
  }

  /** The same for one that has had its turn, and has more. */
  void writeOn(Runnable writer) {
    workers.submit(writer, Turn.LOOP);
  }

  /** A socket has more than one round reads, so the next round follows at once. */
  void readAgainSoon() {
    moreToRead = true;
  }

  private void readAll() {
    try {
      select();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    roundEndNanos = System.nanoTime() + roundLength.nanos(nowMillis());
    moreToRead = false;
    handleReady();
    greetings.runSome();
    alarms.ring(); // After reading, so that a pause of this node is not taken for a peer's silence.
    runTasks();
    afterTheLoops(this::sync);
  }

  private void handleReady() {
    for (int i = 0; i < ready.size(); i++) {
      if (ready.get(i).isValid()) {
        ((Runnable) ready.get(i).attachment()).run();
      }
    }
    ready.clear();
  }

  private void sync() {
    committed.drainPermits(); // The loops have just had those.
    if (diskTasks.isEmpty()) {
      writeAll();
      return;
    }
    boolean wasIdle = runningDiskTasks.get() == 0;
    for (int left = diskTasks.size(); left > 0; left--) {
      DiskTask next = diskTasks.remove();
      runningDiskTasks.incrementAndGet();
      next.disk.execute(
          () -> {
            next.task.run();
            runningDiskTasks.decrementAndGet();
          });
    }
    if (wasIdle && awaitCommit(Math.min(nanosLeft(), COMMIT_WAIT_NANOS))) {
      afterTheLoops(this::writeAll);
    } else {
      writeAll();
    }
  }

  private void writeAll() {
    for (int left = writers.size(); left > 0; left--) {
      workers.submit(writers.remove(), Turn.WRITE);
    }
    workers.submit(this::endRound, Turn.READ);
  }

  private void endRound() {
    runTasks(); // Some let a link read on.
    if (!moreToRead && greetings.isEmpty() && awaitCommit(nanosLeft())) {
      afterTheLoops(this::writeAll);
    } else {
      workers.submit(this::readAll, Turn.LOOP);
    }
  }

  /** Returns whether one has ended in that time. */
  private boolean awaitCommit(long nanos) {
    try {
      return nanos > 0
          && (committed.drainPermits() > 0 || committed.tryAcquire(nanos, TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      throw Polling.interrupted(e);
    }
  }

  private long nanosLeft() {
    return roundEndNanos - System.nanoTime();
  }

  private void afterTheLoops(Runnable step) {
    workers.submitLast(step, System.nanoTime() + Math.max(nanosLeft(), STEP_NANOS));
  }

  private void runTasks() {
    for (int left = tasks.size(); left > 0; left--) {
      tasks.remove().run();
    }
  }

  private void select() throws IOException {
    boolean idle = workers.enterSelector();
    // Only now, since a task or an alarm that comes after entering interrupts the wait.
    boolean rests =
        idle && greetings.isEmpty() && tasks.isEmpty() && writers.isEmpty() && diskTasks.isEmpty();
    long millis = rests ? alarms.waitMillis() : 0;
    if (millis > 0) {
      selector.select(noteReady, millis);
    } else {
      selector.selectNow(noteReady);
    }
    if (idle) {
      workers.leaveSelector();
    }
  }
}
