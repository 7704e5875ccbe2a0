package org.blindrelay.transport;

import io.grpc.ClientStreamTracer;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One dialled connection's bytes: counted at its socket if that is in reach, else by gRPC. */
public final class Traffic extends ClientStreamTracer {
  final AtomicLong sent = new AtomicLong();
  final AtomicLong received = new AtomicLong();
  private volatile @Nullable Closeable socket;
  private volatile boolean hungUp;

  Traffic() {}

  /** From now on the socket does the counting. */
  void countAt(Closeable opened) {
    socket = opened;
    if (hungUp) {
      hangUp();
    }
  }

  /** Closes the socket, also one that opens later, to free any thread that is blocked on it. */
  void hangUp() {
    hungUp = true;
    Closeable open = socket;
    if (open != null) {
      try {
        open.close();
      } catch (IOException ignored) {
        // It is gone either way.
      }
    }
  }

  @Override
  public void outboundWireSize(long bytes) {
    if (socket == null) {
      sent.addAndGet(bytes);
    }
  }

  @Override
  public void inboundWireSize(long bytes) {
    if (socket == null) {
      received.addAndGet(bytes);
    }
  }
}
