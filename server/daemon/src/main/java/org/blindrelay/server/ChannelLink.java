package org.blindrelay.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.blindrelay.format.Hash;
import org.blindrelay.transport.Acceptor;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.FramedLink;
import org.blindrelay.transport.LinkThreads;
import org.blindrelay.transport.Records;
import org.blindrelay.transport.Tls;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A node's link, over a socket that never blocks. It is opened, read and closed on the reactor. Any
 * worker may write to it, so that encryption can use every core. Once it is {@link #hurry hurried},
 * the {@link UrgentReader} reads it, and whoever sends a frame writes it.
 */
final class ChannelLink extends FramedLink {
  /** After this much, reading pauses until the listener's owner has worked through its queue. */
  private static final int PACE_BYTES = 512 << 10;

  /** The listener can limit reading only once it has had the first frame. */
  private static final int STRANGER_READ_BYTES = 32 << 10;

  /** Other links get their turn after this many writes. */
  private static final int WRITES_PER_TURN = 4;

  private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(0);
  private static final byte[] NONE = {};

  /** More than TLS adds to the largest write. */
  private static final int TLS_SLACK_BYTES = 64 << 10;

  /** Each worker's buffer for what it has encrypted. */
  private static final ThreadLocal<ByteBuffer> OUTGOING =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(Records.MAX_BYTES + TLS_SLACK_BYTES));

  private final Reactor reactor;
  private final LinkBudget budget;
  private final SSLEngine tls;
  private final Supplier<Hash> tlsPin;
  private final Executor pace;
  private final Runnable writer = this::writeTurn;
  private final Runnable greeting = this::greet;
  private final WriteAlarm alarm;
  private @Nullable Connecting connecting;
  private @Nullable SocketChannel channel;
  private @Nullable SelectionKey key;
  private volatile @Nullable SelectionKey urgentKey;
  private volatile boolean hurried;

  /** Held while the {@link UrgentReader} reads, and to end the link under it. */
  private final Object input = new Object();

  /** The start of a TLS record whose end has yet to arrive. */
  private byte[] unread = NONE;

  /** Held while encrypting and writing, and to change what a writer reads. */
  private final Object output = new Object();

  /** Encrypted bytes for which the socket had no room. */
  private ByteBuffer unsent = NOTHING;

  /** It was accepted, and has yet to send a frame. */
  private boolean stranger;

  private boolean opened;
  private boolean released;
  private int unpacedBytes;
  private volatile long firstSentNanos = System.nanoTime();

  private ChannelLink(
      Reactor reactor, LinkBudget budget, SSLEngine tls, Supplier<Hash> tlsPin, Listener listener) {
    super(listener);
    this.reactor = reactor;
    this.budget = budget;
    this.tls = tls;
    this.tlsPin = tlsPin;
    this.pace = reactor;
    this.alarm = new WriteAlarm(reactor, this::write);
  }

  private ChannelLink(
      Reactor reactor,
      LinkBudget budget,
      SSLEngine tls,
      Hash pin,
      Acceptor acceptor,
      Executor pace) {
    super(acceptor);
    this.reactor = reactor;
    this.budget = budget;
    this.tls = tls;
    this.tlsPin = () -> pin;
    this.pace = pace;
    this.alarm = new WriteAlarm(reactor, this::write);
    this.stranger = true;
  }

  static ChannelLink dial(
      Reactor reactor,
      LinkBudget budget,
      String address,
      SSLEngine tls,
      Supplier<Hash> tlsPin,
      Listener listener) {
    ChannelLink link = new ChannelLink(reactor, budget, tls, tlsPin, listener);
    link.begin();
    LinkThreads.POOL.execute(
        () ->
            link.attempt(
                () -> {
                  List<InetSocketAddress> found = Addresses.resolveAll(address);
                  reactor.execute(() -> link.attempt(() -> link.connect(found)));
                }));
    return link;
  }

  /**
   * Takes over a connection. Call this on the reactor.
   *
   * @param pace the queue into which the listener puts frames. The link reads on only when a task
   *     has passed through it, so a fast sender cannot fill it.
   */
  static void accept(
      Reactor reactor,
      LinkBudget budget,
      SocketChannel channel,
      SSLEngine tls,
      Hash tlsPin,
      Acceptor acceptor,
      Executor pace) {
    ChannelLink link = new ChannelLink(reactor, budget, tls, tlsPin, acceptor, pace);
    link.channel = channel;
    if (link.begin()) {
      link.attempt(
          () -> {
            link.register(channel, SelectionKey.OP_READ);
            tls.beginHandshake();
          });
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private void attempt(Work work) {
    try {
      work.run();
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  private void register(SocketChannel socket, int operations) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    Work ready = this::ready;
    key = reactor.register(socket, operations, () -> attempt(ready));
  }

  private void connect(List<InetSocketAddress> addresses) {
    if (!released) {
      connecting =
          new Connecting(
              reactor, addresses, socket -> attempt(() -> connected(socket)), this::fail);
      connecting.start();
    }
  }

  private void connected(SocketChannel socket) throws IOException {
    channel = socket;
    register(socket, SelectionKey.OP_READ);
    tls.beginHandshake();
    shakeHands();
  }

  private void ready() throws IOException {
    int operations = requireNonNull(key).readyOps();
    if ((operations & SelectionKey.OP_READ) != 0 && stranger) {
      want(SelectionKey.OP_READ, false);
      reactor.greetings.add(greeting, bytesSent() > 0);
    } else if ((operations & SelectionKey.OP_READ) != 0) {
      readInRound();
    }
    if ((operations & SelectionKey.OP_WRITE) != 0) {
      want(SelectionKey.OP_WRITE, false);
      startWriting();
    }
  }

  private void greet() {
    if (!released) {
      want(SelectionKey.OP_READ, true);
      attempt(this::readInRound);
      if (bytesSent() > 0) {
        answeredHandshake();
      }
    }
  }

  private void readInRound() throws IOException {
    if (read(reactor.buffers)) {
      reactor.readAgainSoon();
    }
    if (hurried) {
      want(SelectionKey.OP_READ, false);
      urgentKey = reactor.urgent.register(requireNonNull(channel), this::readAtOnce);
      want(SelectionKey.OP_READ, true);
    }
  }

  private void readAtOnce() {
    synchronized (input) {
      if (!released) {
        attempt(() -> read(reactor.urgent.buffers));
      }
      if (hasEnded()) {
        want(SelectionKey.OP_READ, false); // The reactor may take a while to close the socket.
      }
    }
  }

  /** Returns whether the socket may have more. */
  private boolean read(ReadBuffers buffers) throws IOException {
    long room = stranger ? STRANGER_READ_BYTES : mayRead();
    if (room == 0) {
      want(SelectionKey.OP_READ, false);
      return false;
    }
    ByteBuffer in = buffers.incoming().clear().put(unread);
    in.limit(in.position() + (int) Math.min(room, in.remaining()));
    int count = requireNonNull(channel).read(in);
    if (count < 0) {
      fail(null);
      return false;
    }
    countReceived(count);
    boolean filled = in.position() == in.capacity();
    in.flip();
    while (decrypt(in, buffers.decrypted().clear())) {}
    unread = in.hasRemaining() ? new byte[in.remaining()] : NONE;
    in.get(unread);
    if (unpacedBytes >= PACE_BYTES) {
      unpacedBytes = 0;
      want(SelectionKey.OP_READ, false);
      pace.execute(() -> reactor.execute(() -> want(SelectionKey.OP_READ, true)));
    }
    return filled;
  }

  /** Takes one TLS record, and returns whether another may follow. */
  private boolean decrypt(ByteBuffer in, ByteBuffer plain) throws IOException {
    SSLEngineResult result = tls.unwrap(in, plain);
    if (!opened || result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      shakeHands();
    }
    take(plain.flip());
    if (result.getStatus() == Status.CLOSED) {
      fail(null);
    }
    return result.getStatus() == Status.OK
        && result.bytesConsumed() + result.bytesProduced() > 0
        && in.hasRemaining();
  }

  /** Sends what TLS has to say for itself, and opens the link once the handshake is over. */
  private void shakeHands() throws IOException {
    synchronized (output) {
      ByteBuffer out = OUTGOING.get().clear();
      while (tls.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        encrypt(NOTHING, out);
      }
      transmit(out.flip());
      if (opened || tls.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
        return;
      }
      opened = true;
    }
    open(tlsPin.get());
    startWriting();
  }

  private void encrypt(ByteBuffer plain, ByteBuffer out) throws SSLException {
    if (tls.wrap(plain, out).getStatus() != Status.OK) {
      throw new SSLException("the other side closed the link");
    }
  }

  private void writeTurn() {
    synchronized (output) {
      if (!released) {
        attempt(this::writeSome);
      }
    }
  }

  private void writeSome() throws IOException {
    if (unsent.hasRemaining()) {
      countSent(requireNonNull(channel).write(unsent));
      unsent = unsent.hasRemaining() ? unsent : NOTHING;
      awaitRoom();
    }
    for (int i = 0; opened && !unsent.hasRemaining(); i++) {
      if (i == WRITES_PER_TURN) {
        reactor.writeOn(writer);
        return;
      }
      Records records = next();
      if (records == null) {
        return;
      }
      ByteBuffer out = OUTGOING.get().clear();
      PlaintextBuffer.pass(records, plain -> encrypt(plain, out));
      transmit(out.flip());
    }
  }

  @Override
  public long millisSinceHandshake() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - firstSentNanos);
  }

  private void transmit(ByteBuffer out) throws IOException {
    if (bytesSent() == 0) {
      firstSentNanos = System.nanoTime();
    }
    if (out.hasRemaining() && !unsent.hasRemaining()) {
      countSent(requireNonNull(channel).write(out));
    }
    if (out.hasRemaining()) {
      int bytes = unsent.remaining() + out.remaining();
      if (bytes > out.capacity()) {
        throw new SSLException("the other side asks for TLS messages and does not read them");
      }
      ByteBuffer kept = ByteBuffer.allocate(bytes);
      unsent = (unsent.hasRemaining() ? kept.put(unsent) : kept).put(out).flip();
      awaitRoom();
    }
  }

  private void awaitRoom() {
    if (unsent.hasRemaining()) {
      reactor.execute(() -> want(SelectionKey.OP_WRITE, true));
    }
  }

  private void want(int operation, boolean wanted) {
    SelectionKey urgent = urgentKey;
    if (urgent != null && operation == SelectionKey.OP_READ) {
      if (urgent.isValid()) {
        urgent.interestOps(wanted ? operation : 0);
        reactor.urgent.wake();
      }
    } else if (key != null && key.isValid()) {
      key.interestOps(wanted ? key.interestOps() | operation : key.interestOps() & ~operation);
    }
  }

  @Override
  protected boolean relaysReplies() {
    return true;
  }

  @Override
  protected void delivered(@Nullable Frame frame, int weight) {
    if (frame != null && !hurried && !frame.getDevice().isEmpty()) {
      reactor.roundLength.heardFrom(frame.getDevice().byteAt(0));
    }
    if (stranger) {
      reactor.roundLength.shookHands(System.nanoTime() - firstSentNanos);
    }
    stranger = false;
    unpacedBytes += weight;
  }

  @Override
  public void hurry() {
    hurried = true;
  }

  @Override
  protected void resumeReading() {
    reactor.execute(() -> want(SelectionKey.OP_READ, true));
  }

  @Override
  protected void writeWithin(int millis) {
    alarm.ringWithin(millis);
  }

  @Override
  protected void startWriting() {
    alarm.cancel();
    if (hurried) {
      writeTurn();
    } else if (queuedBytes() >= FULL_WRITE_BYTES) {
      reactor.writeFull(writer);
    } else {
      reactor.write(writer);
    }
  }

  @Override
  protected void later(Runnable task) {
    reactor.execute(task);
  }

  @Override
  protected void closeSocket() {
    reactor.execute(this::release);
  }

  private void release() {
    synchronized (input) {
      synchronized (output) {
        if (released) {
          return;
        }
        released = true;
        unsent = NOTHING;
      }
    }
    if (stranger) {
      reactor.greetings.remove(greeting);
    }
    if (connecting != null) {
      connecting.stop();
    }
    try (SocketChannel unusedSocket = channel) {
      Tls.release(tls, OUTGOING.get().clear());
    } catch (IOException ignored) {
      // It is gone either way.
    }
    if (urgentKey != null) {
      reactor.urgent.wake(); // The socket stays until every selector has let go of it.
    }
    budget.release();
  }
}
