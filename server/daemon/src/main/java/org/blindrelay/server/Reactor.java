package org.blindrelay.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/**
 * The loop that reads a node's sockets and rings its timers. It is one more job of the {@link
 * Workers}, so the thread that reads a frame goes on to the loops that handle it, then writes what
 * they sent, and then reads again.
 */
final class Reactor implements Loop {
  private static final int READ_BYTES = 256 << 10;

  /** Bounds how long a crowd of new connections can hold up the links that are open. */
  private static final int GREETINGS_PER_TURN = 8;

  /** For reading only. All links share them, and an idle link holds none. */
  final ByteBuffer incoming = ByteBuffer.allocateDirect(READ_BYTES);

  final ByteBuffer decrypted = ByteBuffer.allocateDirect(READ_BYTES);

  private final Selector selector;
  private final Workers workers;
  private final Alarms alarms;
  private final WritePace pace;
  private final Runnable turn = this::turn;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<SelectionKey> ready = new ArrayList<>();
  private final Consumer<SelectionKey> noteReady = ready::add;
  private final Queue<Runnable> greetings = new ArrayDeque<>();

  /** A task must not throw. If one does, {@code onFailure} is told, and the process must end. */
  Reactor(int cores, Consumer<Throwable> onFailure) {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    workers = new Workers(cores, selector::wakeup, onFailure);
    alarms = new Alarms(workers::interruptSelector);
    pace = new WritePace(this, cores, writer -> workers.submit(writer, Turn.WRITE));
  }

  void start() {
    workers.submit(turn, Turn.READ);
  }

  /** Ends the threads, and closes every socket. */
  void stop() {
    workers.stop();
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
    return new Strand(workers, alarms);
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

  /** Runs a link's writer soon, beside this loop and on any worker. Any thread may call. */
  void write(Runnable writer) {
    pace.write(writer);
  }

  /** The same for one that has enough for full packets, and so need not wait for more. */
  void writeFull(Runnable writer) {
    workers.submit(writer, Turn.FULL_WRITE);
  }

  /** Queues a step of a handshake or a hello, which takes about a millisecond. */
  void greet(Runnable step) {
    greetings.add(step);
  }

  private void turn() {
    try {
      select();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int i = 0; i < ready.size(); i++) {
      if (ready.get(i).isValid()) {
        ((Runnable) ready.get(i).attachment()).run();
      }
    }
    ready.clear();
    for (int i = 0; i < GREETINGS_PER_TURN && !greetings.isEmpty(); i++) {
      greetings.remove().run();
    }
    alarms.ring(); // After reading, so that a pause of this node is not taken for a peer's silence.
    for (int left = tasks.size(); left > 0; left--) {
      tasks.remove().run();
    }
    workers.submit(turn, Turn.READ);
  }

  private void select() throws IOException {
    boolean idle = workers.enterSelector();
    // Only now, since a task or an alarm that comes after entering interrupts the wait.
    long millis = idle && greetings.isEmpty() && tasks.isEmpty() ? alarms.waitMillis() : 0;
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
