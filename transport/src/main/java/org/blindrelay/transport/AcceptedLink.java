package org.blindrelay.transport;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.internal.ServerStream;
import io.grpc.internal.ServerStreamListener;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** The listening end of a link, which must withstand whatever the other end sends. */
final class AcceptedLink extends StreamLink<ServerStream> implements ServerStreamListener {
  /** The first frame comes from someone unknown, and needs to hold only a Hello. */
  static final int MAX_FIRST_FRAME_BYTES = 64 << 10;

  /** After this much, reading pauses until the listener's owner has worked through its queue. */
  private static final int PACE_BYTES = 512 << 10;

  /** How long the other side has to read the last frames, or the reason for a refusal. */
  private static final int FINISH_LINGER_SECONDS = 30;

  private static final int REFUSAL_LINGER_SECONDS = 2;

  private final ServerStream stream;
  private final Acceptor.Connection connection;
  private final Acceptor.Handlers handlers;
  private final Hash tlsPin;
  private final Meter meter;
  private int unpacedBytes;

  AcceptedLink(
      ServerStream stream,
      Acceptor.Connection connection,
      Acceptor.Handlers handlers,
      Hash tlsPin) {
    super(handlers.listeners().get(), handlers.callbacks());
    this.stream = stream;
    this.connection = connection;
    this.handlers = handlers;
    this.tlsPin = tlsPin;
    this.meter = Meter.KEY.get(stream.statsTraceContext().serverFilterContext(Context.ROOT));
  }

  void start() {
    meter.link = this;
    stream.optimizeForDirectExecutor();
    stream.setOnReadyThreshold(Wire.BUFFER_BYTES);
    stream.setListener(this);
    stream.writeHeaders(new Metadata(), false);
    attach(stream);
  }

  @Override
  Hash tlsPin() {
    return tlsPin;
  }

  @Override
  void readOn(ServerStream source, int frameBytes) {
    connection.hasSpoken();
    unpacedBytes += weight(frameBytes);
    if (unpacedBytes < PACE_BYTES) {
      source.request(1);
    } else {
      unpacedBytes = 0;
      handlers.pace().execute(() -> source.request(1));
    }
  }

  @Override
  void end(ServerStream finished) {
    finished.close(Status.OK, new Metadata());
  }

  @Override
  void release(Status why) {
    if (why.isOk()) {
      connection.hangUpAfter(FINISH_LINGER_SECONDS);
    } else if (why.getCode() == Status.Code.INVALID_ARGUMENT) {
      endWith(() -> stream.close(why, new Metadata()));
      connection.hangUpAfter(REFUSAL_LINGER_SECONDS);
    } else {
      connection.hangUp();
    }
  }

  @Override
  public void halfClosed() {
    afterFrames(this::finish);
  }

  @Override
  public void closed(Status status) {
    closeAfterFrames(status);
  }

  @Override
  public long bytesSent() {
    return meter.sent.get();
  }

  @Override
  public long bytesReceived() {
    return meter.received.get();
  }

  /** Counts a stream's bytes, and refuses a frame over the limit in words, as gRPC would not. */
  static final class Meter extends ServerStreamTracer {
    private static final Context.Key<Meter> KEY = Context.key("meter");

    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong received = new AtomicLong();
    private volatile @Nullable AcceptedLink link;
    private boolean first;
    private long frameBytes;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(KEY, this);
    }

    @Override
    public void inboundMessage(int number) {
      first = number == 0;
      frameBytes = 0;
    }

    @Override
    public void inboundWireSize(long bytes) {
      received.addAndGet(bytes);
      frameBytes += bytes;
      AcceptedLink owner = link;
      if (owner != null && frameBytes > (first ? MAX_FIRST_FRAME_BYTES : MAX_FRAME_BYTES)) {
        owner.close(
            Status.INVALID_ARGUMENT.withDescription(
                "a frame is over the limit of " + (first ? "64 KiB for the first" : "1 MiB")));
      }
    }

    @Override
    public void outboundWireSize(long bytes) {
      sent.addAndGet(bytes);
    }
  }
}
