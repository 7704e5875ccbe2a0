package org.blindrelay.simulation.machine;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntConsumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** One end of a link: ordered and reliable, as TCP is, but for the network's weather. */
public final class Socket implements Link {
  private static final int BYTES_PER_MICRO = 2;

  /** Each way of TCP, TLS and the HTTP/2 settings. */
  private static final int HANDSHAKE_TRIPS = 3;

  /** What the kernel takes at once, and then sends over a line at its own pace. */
  private static final int SEND_BUFFER_BYTES = 128 * 1024;

  private record Waiting(Reply reply, boolean isAhead) {}

  private final Network network;
  private final Scheduler scheduler;
  private final Program program;
  private final Listener listener;
  private final List<Frame> early = new ArrayList<>();

  /** Replies that wait for a later frame to take them along. */
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** What has arrived past the limit on reading. */
  private final Deque<Frame> unread = new ArrayDeque<>();

  private long readLimit = Long.MAX_VALUE;
  private Runnable onReadLimit = () -> {};
  private boolean stopped;
  private @Nullable Socket other;
  private Line.@Nullable Flow flow;
  private boolean open;
  private boolean closed;
  private long lastArrival;
  private long drainedAt;
  private long bytesSent;
  private long bytesReceived;
  private long partlyReceived;

  Socket(Network network, Program program, Listener listener) {
    this.network = network;
    this.scheduler = network.scheduler;
    this.program = program;
    this.listener = listener;
    network.sockets.add(this);
  }

  public Program program() {
    return program;
  }

  /** Only for a link that has opened. */
  public Socket other() {
    return requireNonNull(other);
  }

  void connect(Network.@Nullable Service service) {
    if (service == null) {
      scheduler.after(2 * network.latency(program, program) + MILLI, () -> close("refused"));
      return;
    }
    Program server = service.program();
    scheduler.at(
        arrival(server, HANDSHAKE_TRIPS), () -> server.networkLoop().execute(() -> meet(service)));
  }

  private void meet(Network.Service service) {
    if (!closed) {
      Socket accepted = new Socket(network, service.program(), service.accept().get());
      other = accepted;
      accepted.other = this;
      accepted.open = true;
      accepted.joinLine();
      joinLine();
      long time = accepted.arrival(program, HANDSHAKE_TRIPS);
      scheduler.at(time, () -> program.networkLoop().execute(() -> opened(service)));
      accepted.listener.opened(accepted, service.tlsPin());
    }
  }

  private void joinLine() {
    Line line = network.line(program, other().program);
    flow = line == null ? null : line.new Flow();
  }

  private void opened(Network.Service service) {
    if (!closed) {
      open = true;
      early.forEach(this::send);
      early.clear();
      listener.opened(this, service.tlsPin());
    }
  }

  @Override
  public void send(Frame frame) {
    writeWaiting();
    write(frame, false);
  }

  @Override
  public void send(Reply reply) {
    gather(new Waiting(reply, false));
  }

  /** Only a link over a {@link Line} has a queue in which to overtake. */
  @Override
  public void sendAhead(Reply reply) {
    gather(new Waiting(reply, true));
  }

  private void gather(Waiting next) {
    waiting.add(next);
    if (next.reply.mayWaitMillis() <= 0
        || waiting.stream().mapToLong(one -> one.reply.size()).sum() >= FULL_WRITE_BYTES) {
      writeWaiting();
      return;
    }
    Runnable due =
        () -> {
          if (waiting.contains(next)) {
            writeWaiting();
          }
        };
    scheduler.after(next.reply.mayWaitMillis() * MILLI, () -> program.networkLoop().execute(due));
  }

  private void writeWaiting() {
    for (Waiting next; (next = waiting.poll()) != null; ) {
      Frame frame;
      try {
        frame = next.reply.toFrame();
      } catch (FormatException e) {
        abort();
        return;
      }
      write(frame, next.isAhead);
    }
  }

  private void write(Frame frame, boolean isAhead) {
    if (frame.getSerializedSize() > MAX_FRAME_BYTES) {
      throw new Violation("crash: " + program.host() + " sent an oversized frame");
    } else if (closed || !program.isAlive()) {
      return;
    } else if (!open) {
      early.add(frame);
      return;
    }
    bytesSent += frame.getSerializedSize();
    drainedAt = Math.max(drainedAt, scheduler.now()) + frame.getSerializedSize() / BYTES_PER_MICRO;
    if (queuedBytes() > MAX_QUEUED_BYTES) {
      throw new Violation("crash: " + program.host() + " overflowed the queue of a link");
    }
    scheduler.mix(frame.toByteString().hashCode());
    List<Frame> frames = List.of(frame);
    for (Network.Tap tap : network.taps) {
      List<Frame> passed = new ArrayList<>(1);
      frames.forEach(each -> passed.addAll(tap.pass(this, each)));
      frames = passed;
    }
    frames.forEach(flow == null ? this::transmit : each -> queue(each, isAhead));
  }

  private void queue(Frame frame, boolean isAhead) {
    Socket to = other();
    IntConsumer partly =
        bytes -> scheduler.at(arrival(to.program, 1), () -> to.partlyReceived += bytes);
    int size = frame.getSerializedSize();
    if (isAhead) {
      requireNonNull(flow).sendAhead(size, partly, () -> transmit(frame), SEND_BUFFER_BYTES);
    } else {
      requireNonNull(flow).send(size, partly, () -> transmit(frame));
    }
  }

  /** Puts a frame on the wire, past the taps. */
  public void transmit(Frame frame) {
    Socket to = other();
    long sending = flow == null ? frame.getSerializedSize() / BYTES_PER_MICRO : 0;
    lastArrival = Math.max(lastArrival, scheduler.now()) + sending;
    long time = arrival(to.program, 1);
    for (Weather weather : network.weather) {
      if (weather.route().test(program, to.program)
          && weather.frames().test(frame)
          && scheduler.chance(weather.share())) {
        long delay = scheduler.span(MILLI, Math.max(MILLI, weather.until() - time));
        scheduler.log(() -> "  " + weather.effect() + " " + describe(frame));
        switch (weather.effect()) {
          case LOSE -> {
            return;
          }
          case RESET -> {
            abort();
            return;
          }
          case DELAY -> time += delay;
          case HOLD -> time = Math.max(time, weather.until());
          case DUPLICATE -> scheduler.at(time + delay, () -> to.receive(frame));
          case STALL -> {}
        }
      }
    }
    scheduler.at(time, () -> to.receive(frame));
  }

  /** When something sent now arrives, in order. */
  private long arrival(Program to, int trips) {
    Line line = trips == HANDSHAKE_TRIPS ? network.line(program, to) : null;
    long trip = network.latency(program, to) + (line == null ? 0 : line.queuedMicros());
    lastArrival = Math.max(lastArrival, scheduler.now() + trips * trip);
    for (Weather weather : network.weather) {
      if (weather.effect() == Weather.Effect.STALL && weather.route().test(program, to)) {
        lastArrival = Math.max(lastArrival, weather.until());
      }
    }
    return lastArrival;
  }

  private void receive(Frame frame) {
    if (!program.isAlive() && scheduler.chance(0.2)) {
      abort(); // The machine is back, and knows no such connection.
    }
    program.networkLoop().execute(() -> deliver(frame));
  }

  private void deliver(Frame frame) {
    unread.add(frame);
    read();
  }

  private void read() {
    while (open && !closed && !unread.isEmpty() && !stopped) {
      if (bytesReceived + unread.element().getSerializedSize() >= readLimit) {
        stopped = true;
        partlyReceived = Math.max(partlyReceived, readLimit - bytesReceived);
        onReadLimit.run();
        return;
      }
      Frame frame = unread.remove();
      partlyReceived = 0;
      bytesReceived += frame.getSerializedSize() + 1;
      scheduler.log(() -> "  " + other().describe(frame));
      listener.received(this, frame);
    }
  }

  private String describe(Frame frame) {
    return program.host() + " > " + other().program.host() + ": " + FrameText.of(frame);
  }

  @Override
  public void finish() {
    writeWaiting();
    Socket to = other;
    if (!closed && to != null) {
      Runnable closeOther =
          () -> to.program.networkLoop().execute(() -> to.close("closed by the other side"));
      Runnable send = () -> scheduler.at(arrival(to.program, 1), closeOther);
      if (flow == null) {
        send.run(); // What has been sent is already on its way, ahead of the close.
      } else {
        flow.send(0, bytes -> {}, send);
      }
    }
    close("closed by this side");
  }

  @Override
  public void abort() {
    waiting.clear();
    if (!closed && flow != null) {
      flow.discard();
    }
    finish();
  }

  private void close(String reason) {
    if (!closed) {
      closed = true;
      network.sockets.remove(this);
      program.networkLoop().execute(() -> listener.closed(this, reason));
    }
  }

  /** A device's first frame comes a round trip after the node's part of the handshake. */
  @Override
  public long millisSinceHandshake() {
    return 2 * network.usualLatency(program, other().program) / MILLI;
  }

  @Override
  public long queuedBytes() {
    return closed ? 0 : bytesSent - bytesSent();
  }

  @Override
  public void readUpTo(long limit, Runnable reached) {
    readLimit = limit;
    onReadLimit = reached;
    if (stopped) {
      stopped = false;
      program.networkLoop().execute(this::read);
    }
  }

  @Override
  public long bytesSent() {
    if (flow != null) {
      return bytesSent - Math.max(0, flow.waitingBytes() - SEND_BUFFER_BYTES);
    }
    return bytesSent - Math.max(0, drainedAt - scheduler.now()) * BYTES_PER_MICRO;
  }

  @Override
  public long bytesReceived() {
    return bytesReceived + partlyReceived;
  }
}
