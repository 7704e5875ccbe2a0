package org.blindrelay.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.function.Consumer;
import org.blindrelay.transport.Daemons;

/**
 * A thread that reads the few links whose frames must wait for no round and no loop, however full
 * the node is. Thread-safe.
 */
final class UrgentReader {
  private static final int READ_BYTES = 32 << 10;

  /** Only handlers may touch them. */
  final ReadBuffers buffers = new ReadBuffers(READ_BYTES);

  private final Selector selector;
  private final Consumer<Throwable> onFailure;
  private volatile boolean stopped;

  UrgentReader(Consumer<Throwable> onFailure) throws IOException {
    this.selector = Selector.open();
    this.onFailure = onFailure;
  }

  void start() {
    Daemons.start("urgent", this::run);
  }

  void stop() {
    stopped = true;
    wake();
  }

  /** Runs the handler whenever the channel is ready for one of the key's operations. */
  SelectionKey register(SelectableChannel channel, Runnable handler) throws IOException {
    return channel.register(selector, 0, handler);
  }

  /** Has it notice that a key was changed, or its channel closed. */
  void wake() {
    selector.wakeup();
  }

  private void run() {
    Consumer<SelectionKey> handle = key -> ((Runnable) key.attachment()).run();
    try (selector) {
      while (!stopped) {
        selector.select(handle);
      }
    } catch (IOException e) {
      onFailure.accept(new UncheckedIOException(e));
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }
}
