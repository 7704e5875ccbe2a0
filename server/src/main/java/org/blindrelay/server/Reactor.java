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
import java.util.function.Consumer;
import org.blindrelay.transport.Records;

/**
 * A loop that also serves sockets. A turn reads what has arrived, runs the tasks, and then writes,
 * so all that a link is given in one turn leaves in one system call. Its links share its buffers,
 * and an idle link holds none.
 */
final class Reactor extends ThreadLoop {
  private static final int READ_BYTES = 256 << 10;

  /** More than TLS adds to the largest write. */
  private static final int TLS_SLACK_BYTES = 64 << 10;

  /** Bounds how long a crowd of new connections can hold up the links that are open. */
  private static final int GREETINGS_PER_TURN = 8;

  final ByteBuffer incoming = ByteBuffer.allocateDirect(READ_BYTES);
  final ByteBuffer plain = ByteBuffer.allocateDirect(Records.MAX_BYTES);
  final ByteBuffer outgoing = ByteBuffer.allocateDirect(Records.MAX_BYTES + TLS_SLACK_BYTES);

  private final Selector selector;
  private final List<SelectionKey> ready = new ArrayList<>();
  private final Consumer<SelectionKey> noteReady = ready::add;
  private final Queue<Runnable> greetings = new ArrayDeque<>();
  private final List<Runnable> writers = new ArrayList<>();
  private final WritePace pace = new WritePace();
  private boolean holdsWrites;

  Reactor(String name, Consumer<Throwable> onFailure) {
    super(name, onFailure);
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs the handler whenever the channel is ready for one of the key's operations. */
  SelectionKey register(SelectableChannel channel, int operations, Runnable handler)
      throws IOException {
    return channel.configureBlocking(false).register(selector, operations, handler);
  }

  /** Counts a link's write toward the {@link WritePace}. */
  void wrote() {
    pace.wrote(nowMillis());
  }

  /** Runs a writer at the end of this turn, or under load a later one. Call this from the loop. */
  void atEndOfTurn(Runnable writer) {
    writers.add(writer);
  }

  /** Queues a step of a handshake or a hello, which takes about a millisecond. */
  void greet(Runnable step) {
    greetings.add(step);
  }

  @Override
  void await(long millis) {
    try {
      if (millis > 0 && greetings.isEmpty()) {
        selector.select(noteReady, millis);
      } else {
        selector.selectNow(noteReady);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  void wake() {
    selector.wakeup();
  }

  @Override
  void awoke() {
    for (int i = 0; i < ready.size(); i++) {
      if (ready.get(i).isValid()) {
        ((Runnable) ready.get(i).attachment()).run();
      }
    }
    ready.clear();
    for (int i = 0; i < GREETINGS_PER_TURN && !greetings.isEmpty(); i++) {
      greetings.remove().run();
    }
  }

  /** Its tasks are short, so it wakes others once a turn. */
  @Override
  void ranTask() {}

  @Override
  void endTurn() {
    wakeOthers();
    if (writers.isEmpty() || holdsWrites) {
      return;
    }
    long wait = pace.waitMillis(nowMillis());
    if (wait > 0) {
      holdsWrites = true;
      after(wait, this::write); // Bulk that is written meanwhile must not prolong the wait.
    } else {
      write();
    }
  }

  private void write() {
    holdsWrites = false;
    for (int i = 0; i < writers.size(); i++) {
      writers.get(i).run();
    }
    writers.clear();
  }

  @Override
  void ended() {
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
