package org.blindrelay.transport;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.blindrelay.wire.Frame;

/** What all links have in common: the gRPC method, the TLS version, and daemon threads. */
public final class Wire {
  public static final String TLS_VERSION = "TLSv1.3";
  public static final String TLS_CIPHER = "TLS_AES_128_GCM_SHA256";

  /** How far a sender may run ahead of its reader: a whole backlog, with no wait for an update. */
  public static final int WINDOW_BYTES = 2 << 20;

  /** How much a link hands to gRPC before it keeps frames in its own, counted, queue. */
  static final int BUFFER_BYTES = 512 << 10;

  static final MethodDescriptor.Marshaller<Frame> FRAMES =
      ProtoLiteUtils.marshaller(Frame.getDefaultInstance());
  static final MethodDescriptor<Frame, Frame> CONNECT =
      MethodDescriptor.newBuilder(FRAMES, FRAMES)
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("blindrelay.Relay/Connect")
          .build();

  static final Executor THREADS = Executors.newCachedThreadPool(Wire::daemon);
  static final ScheduledExecutorService TIMERS = timers();

  /** It logs a stack trace for each failed connection. Held so that its level is kept. */
  private static final Logger OKHTTP_LOG = Logger.getLogger("io.grpc.okhttp");

  static {
    OKHTTP_LOG.setLevel(Level.SEVERE);
  }

  private Wire() {}

  /** Runs a task later, on a thread that it may block. */
  static Future<?> after(int seconds, Runnable task) {
    return TIMERS.schedule(() -> THREADS.execute(task), seconds, TimeUnit.SECONDS);
  }

  /** As {@link #after}, for a task that is never cancelled. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer only hands the task on.
  static void later(int seconds, Runnable task) {
    after(seconds, task);
  }

  /** Why a stream ended, in words. */
  static String describe(Status status) {
    String description = status.getDescription();
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      description = cause.getMessage() == null ? description : cause.getMessage();
    }
    return description == null ? "the other side closed the link" : description;
  }

  private static ScheduledExecutorService timers() {
    ScheduledThreadPoolExecutor timers = new ScheduledThreadPoolExecutor(1, Wire::daemon);
    timers.setRemoveOnCancelPolicy(true);
    return timers;
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "blindrelay-link");
    thread.setDaemon(true);
    return thread;
  }
}
