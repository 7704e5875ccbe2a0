package org.blindrelay.transport;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.internal.GrpcUtil;
import io.grpc.internal.SerializingExecutor;
import io.grpc.internal.Stream;
import io.grpc.internal.StreamListener;
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A link on either end of one gRPC stream.
 *
 * <p>It takes no lock. Calls to the listener pass through one serial executor and writes to the
 * stream through another, so neither can deadlock with the transport. The listener's last call is
 * {@code closed}, and it never comes from inside a call to this link.
 */
abstract class StreamLink<S extends Stream> implements Link, StreamListener {
  /** A link that is finishing gives up if nothing has moved for this long. */
  private static final int FINISH_STALL_SECONDS = 30;

  private final Listener listener;
  private final Executor events;
  private final Executor writes = new SerializingExecutor(Runnable::run);
  private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean finishing = new AtomicBoolean();
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile @Nullable S stream;

  /** Belongs to {@link #events}. */
  private boolean opened;

  /** Belongs to {@link #writes}. */
  private boolean ended;

  /** The listener is called on {@code callbacks}, which may be the transport's own thread. */
  StreamLink(Listener listener, Executor callbacks) {
    this.listener = listener;
    this.events = new SerializingExecutor(callbacks);
  }

  abstract Hash tlsPin();

  /** Tells the other side that no more frames will come. */
  abstract void end(S stream);

  /** Lets go of the connection, once. */
  abstract void release(Status why);

  /** Asks for another frame, after the listener has taken one of this size. */
  void readOn(S stream, int frameBytes) {
    stream.request(1);
  }

  /** Starts to use a stream whose listener is this link. */
  final void attach(S started) {
    stream = started;
    started.request(1);
    onReady();
  }

  @Override
  public final void send(Frame frame) {
    if (closed.get() || finishing.get()) {
      return;
    }
    if (frame.getSerializedSize() > MAX_FRAME_BYTES) {
      close(Status.INTERNAL.withDescription("a frame to send is over the limit of 1 MiB"));
    } else if (queuedBytes.addAndGet(weight(frame.getSerializedSize())) > MAX_QUEUED_BYTES) {
      close(Status.CANCELLED.withDescription("the other side has fallen 64 MiB behind"));
    } else {
      queue.add(frame);
      writes.execute(this::drain);
    }
  }

  @Override
  public final void finish() {
    if (finishing.compareAndSet(false, true)) {
      writes.execute(this::drain);
      watchFinish();
    }
  }

  @Override
  public final void abort() {
    close(Status.CANCELLED.withDescription("this side closed the link"));
  }

  @Override
  public final void onReady() {
    events.execute(
        () -> {
          S ready = stream;
          if (ready != null && ready.isReady()) {
            open();
            writes.execute(this::drain);
          }
        });
  }

  @Override
  public final void messagesAvailable(MessageProducer messages) {
    events.execute(
        () -> {
          for (InputStream message = messages.next(); message != null; message = messages.next()) {
            try {
              deliver(message);
            } finally {
              GrpcUtil.closeQuietly(message);
            }
          }
        });
  }

  /** Runs a task once the frames that have arrived so far have been delivered. */
  final void afterFrames(Runnable task) {
    events.execute(task);
  }

  /** Ends the stream with a status of its own, behind any write in progress. */
  final void endWith(Runnable ending) {
    writes.execute(
        () -> {
          if (!ended) {
            ended = true;
            ending.run();
          }
        });
  }

  /**
   * The stream has ended. No caller of this link is on the stack, so this needs no other thread.
   */
  final void closeAfterFrames(Status why) {
    events.execute(() -> close(why, Runnable::run));
  }

  final void close(Status why) {
    close(why, Wire.THREADS);
  }

  private void close(Status why, Executor thread) {
    if (closed.compareAndSet(false, true)) {
      queue.clear();
      thread.execute(
          () -> {
            events.execute(() -> listener.closed(this, Wire.describe(why)));
            release(why);
          });
    }
  }

  final boolean isClosed() {
    return closed.get();
  }

  /** About how much memory a frame holds, so that empty ones count too. */
  static int weight(int frameBytes) {
    return frameBytes + 128;
  }

  private void open() {
    if (!opened && !closed.get()) {
      opened = true;
      tell(() -> listener.opened(this, tlsPin()));
    }
  }

  private void deliver(InputStream message) {
    Frame frame;
    try {
      frame = Wire.FRAMES.parse(message);
    } catch (StatusRuntimeException e) {
      close(Status.INVALID_ARGUMENT.withDescription("a frame is malformed"));
      return;
    }
    open();
    S source = stream;
    if (source != null && !closed.get()) {
      tell(() -> listener.received(this, frame));
      readOn(source, frame.getSerializedSize());
    }
  }

  private void tell(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException e) {
      close(Status.INTERNAL.withDescription("the link's listener failed").withCause(e));
    }
  }

  private void drain() {
    S out = stream;
    if (out == null || ended || closed.get()) {
      return;
    }
    // Read first: a frame queued before finish() is then certain to be seen below.
    boolean last = finishing.get();
    boolean wrote = false;
    for (Frame frame; out.isReady() && (frame = queue.poll()) != null; wrote = true) {
      queuedBytes.addAndGet(-weight(frame.getSerializedSize()));
      out.writeMessage(Wire.FRAMES.stream(frame));
    }
    if (last && queue.isEmpty()) {
      ended = true;
      end(out);
    } else if (wrote) {
      out.flush();
    }
  }

  private void watchFinish() {
    long sent = bytesSent();
    Wire.later(
        FINISH_STALL_SECONDS,
        () -> {
          if (bytesSent() == sent) {
            close(Status.CANCELLED.withDescription("the other side stopped reading"));
          } else {
            watchFinish();
          }
        });
  }
}
