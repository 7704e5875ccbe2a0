package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.server.Heard.await;
import static org.blindrelay.server.Heard.next;

import com.google.protobuf.ByteString;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.Provider;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.transport.PeerListener;
import org.blindrelay.transport.PinnedTrust;
import org.blindrelay.transport.Tls;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.transport.TlsIdentity;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Push;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Links over real sockets, between each pair of transports that the product uses. */
class LinkTest {
  enum Pair {
    DEVICE_TO_NODE,
    NODE_TO_NODE,
    DEVICE_TO_DEVICE,
    CONSCRYPT_TO_NODE,
    CONSCRYPT_TO_CONSCRYPT;

    boolean toDevice() {
      return this == DEVICE_TO_DEVICE || this == CONSCRYPT_TO_CONSCRYPT;
    }

    /** Devices use Conscrypt if it is installed. */
    void chooseTls() {
      if (this == CONSCRYPT_TO_NODE || this == CONSCRYPT_TO_CONSCRYPT) {
        Security.addProvider(CONSCRYPT);
      }
    }
  }

  private static final TlsIdentity NODE = TlsIdentity.generate();
  private static final Provider CONSCRYPT = Conscrypt.newProvider();
  private static final Network NETWORK = new Network();
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final BlockingQueue<Heard> accepted = new LinkedBlockingQueue<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final Heard dialling = new Heard();
  private Executor pace = Runnable::run;
  private int port;

  @AfterAll
  static void stopNetwork() {
    NETWORK.close();
  }

  @AfterEach
  void close() throws Exception {
    Security.removeProvider(CONSCRYPT.getName());
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  private Link.Listener accept() {
    Heard heard = new Heard();
    accepted.add(heard);
    return heard;
  }

  private void listen(Pair pair) {
    pair.chooseTls();
    if (pair.toDevice()) {
      PeerListener listener = PeerListener.start(ANY_PORT, this::accept);
      resources.add(listener);
      port = listener.port();
    } else {
      Network.Port listening = NETWORK.listen(ANY_PORT, NODE, this::accept, pace);
      resources.add(listening);
      port = listening.number();
    }
  }

  private static Dialer dialer(Pair pair) {
    pair.chooseTls();
    return pair == Pair.NODE_TO_NODE ? NETWORK : new TlsDialer(null);
  }

  /** Dials, and sends a small first frame. */
  private Link dial(Pair pair) {
    Hash pin = pair.toDevice() ? null : NODE.pin();
    Link link = dialer(pair).dial("127.0.0.1:" + port, pin, dialling);
    resources.add(link::abort);
    link.send(frame(0, 10));
    return link;
  }

  private static Frame frame(int number, int bytes) {
    return Frame.newBuilder()
        .setRequest(number)
        .setDevice(ByteString.copyFrom(new byte[bytes]))
        .build();
  }

  private static void sendManyAndFinish(Link link) {
    for (int i = 1; i <= 200; i++) {
      link.send(frame(i, i % 10 == 0 ? 1_000_000 : 100));
    }
    link.finish();
  }

  private static void assertAllCameBeforeTheEnd(Heard heard) throws Exception {
    await(heard.reason);
    assertThat(heard.frames).hasSize(200).map(Frame::getRequest).isSorted();
  }

  /** Hurries its link, and sends back what comes. */
  private static final class HurriedEcho implements Link.Listener {
    final CompletableFuture<String> reason = new CompletableFuture<>();

    @Override
    public void opened(Link link, Hash tlsPin) {}

    @Override
    public void received(Link link, Frame frame) {
      link.hurry();
      link.send(frame);
    }

    @Override
    public void closed(Link link, String why) {
      reason.complete(why);
    }
  }

  private Link dialEcho(HurriedEcho echo) throws Exception {
    Network.Port listening = NETWORK.listen(ANY_PORT, NODE, () -> echo, pace);
    resources.add(listening);
    port = listening.number();
    Link link = dial(Pair.DEVICE_TO_NODE);
    next(dialling.frames);
    return link;
  }

  @Test
  void aHurriedLinkIsServedWhileTheNodesRoundStandsStill() throws Exception {
    HurriedEcho echo = new HurriedEcho();
    Link link = dialEcho(echo);
    CompletableFuture<Boolean> stands = new CompletableFuture<>();
    CompletableFuture<Boolean> goesOn = new CompletableFuture<>();
    NETWORK.reactor().execute(() -> stands.complete(true));
    try {
      NETWORK.reactor().execute(goesOn::join);
      await(stands);
      for (int number = 1; number <= 100; number++) {
        link.send(frame(number, 100));
        assertThat(next(dialling.frames).getRequest()).isEqualTo(number);
      }
    } finally {
      goesOn.complete(true);
    }
    link.abort();
    await(echo.reason);
  }

  @Test
  void aHurriedLinkStillCarriesBulkInOrderAndFinishes() throws Exception {
    HurriedEcho echo = new HurriedEcho();
    sendManyAndFinish(dialEcho(echo));
    assertAllCameBeforeTheEnd(dialling);
    await(echo.reason);
  }

  @Test
  void aNodeDatesAFirstFrameFromItsHandshakeHoweverLateItReadsIt() throws Exception {
    listen(Pair.DEVICE_TO_NODE);
    long before = System.nanoTime();
    Link link = dialer(Pair.DEVICE_TO_NODE).dial("127.0.0.1:" + port, NODE.pin(), dialling);
    resources.add(link::abort);
    await(dialling.link);
    Thread.sleep(200);
    link.send(frame(0, 10));
    Heard listening = next(accepted);
    next(listening.frames);

    long age = await(listening.link).millisSinceHandshake();
    assertThat(age).isBetween(200L, Duration.ofNanos(System.nanoTime() - before).toMillis());
  }

  @Test
  void repliesThatMayWaitLeaveWithALaterFrameWhenFullWhenDueOrAtTheEnd() throws Exception {
    listen(Pair.DEVICE_TO_NODE);
    dial(Pair.DEVICE_TO_NODE);
    Heard listening = next(accepted);
    next(listening.frames);
    Link link = await(listening.link);
    int forEver = Integer.MAX_VALUE;
    List<Runnable> causes =
        List.of(
            () -> link.send(frame(2, 10)),
            () -> link.send(reply(2, Link.FULL_WRITE_BYTES).mayWait(forEver)),
            () -> link.send(reply(2, 10).mayWait(1)),
            () -> {
              link.send(reply(2, 10).mayWait(forEver));
              link.finish();
            });

    for (Runnable cause : causes) {
      link.send(reply(1, 10).mayWait(forEver));
      cause.run();
      assertThat(next(dialling.frames).getRequest()).isEqualTo(1);
      assertThat(next(dialling.frames).getRequest()).isEqualTo(2);
    }
  }

  private static Reply reply(int number, int bytes) {
    Push.Builder push = Push.newBuilder().setItem(ByteString.copyFrom(new byte[bytes]));
    return Reply.of(Frame.newBuilder().setRequest(number).setSession(1).setPush(push).build());
  }

  @ParameterizedTest
  @EnumSource
  void bothEndsLearnTheListenersPinAndCountBytes(Pair pair) throws Exception {
    listen(pair);
    Link link = dial(pair);
    Heard listening = next(accepted);
    assertThat(next(listening.frames)).isEqualTo(frame(0, 10));
    await(listening.link).send(frame(1, 500_000));
    assertThat(next(dialling.frames)).isEqualTo(frame(1, 500_000));
    assertThat(await(dialling.pin)).isEqualTo(await(listening.pin));
    link.finish();
    await(dialling.reason);
    assertThat(link.bytesReceived()).isBetween(500_000L, 510_000L);
    assertThat(await(listening.link).bytesSent()).isBetween(500_000L, 510_000L);
  }

  @ParameterizedTest
  @EnumSource
  void aDiallerThatFinishesBeforeOpeningDeliversEverything(Pair pair) throws Exception {
    listen(pair);
    sendManyAndFinish(dial(pair));
    Heard listening = next(accepted);
    next(listening.frames);
    assertAllCameBeforeTheEnd(listening);
    await(dialling.reason);
  }

  @ParameterizedTest
  @EnumSource
  void aListenerThatFinishesDeliversEverything(Pair pair) throws Exception {
    listen(pair);
    dial(pair);
    Heard listening = next(accepted);
    sendManyAndFinish(await(listening.link));
    assertAllCameBeforeTheEnd(dialling);
    await(listening.reason);
  }

  @ParameterizedTest
  @EnumSource
  void anAbortByTheListenerReachesBothEnds(Pair pair) throws Exception {
    listen(pair);
    dial(pair);
    Heard listening = next(accepted);
    await(listening.link).abort();
    assertThat(await(listening.reason)).contains("this side");
    await(dialling.reason);
  }

  @ParameterizedTest
  @EnumSource
  void anAbortByTheDiallerReachesBothEnds(Pair pair) throws Exception {
    listen(pair);
    Link link = dial(pair);
    Heard listening = next(accepted);
    link.abort();
    assertThat(await(dialling.reason)).contains("this side");
    await(listening.reason);
  }

  @ParameterizedTest
  @EnumSource
  void anotherCertificateGetsNoFrame(Pair pair) throws Exception {
    listen(pair);
    dialer(pair).dial("127.0.0.1:" + port, Hash.ZERO, dialling).send(frame(0, 10));
    assertThat(await(dialling.reason)).contains("not the one in the cluster map");
    assertThat(dialling.link).isNotDone();
    assertThat(accepted).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aClosedPortALoginPageAndABadAddressEachEndTheLink(Pair pair) throws Exception {
    port = LocalCluster.freeBasePort(1);
    dial(pair);
    assertThat(await(dialling.reason)).containsIgnoringCase("refused");
    Heard misspelt = new Heard();
    dialer(pair).dial("no port", null, misspelt);
    assertThat(await(misspelt.reason)).contains("HOST:PORT");
    Heard captive = new Heard();
    try (ServerSocket portal = new ServerSocket(0, 0, ANY_PORT.getAddress())) {
      dialer(pair).dial("127.0.0.1:" + portal.getLocalPort(), null, captive);
      try (Socket socket = portal.accept()) {
        socket.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\nPlease log in".getBytes(US_ASCII));
        await(captive.reason);
      }
    }
    assertThat(captive.link).isNotDone();
  }

  @ParameterizedTest
  @EnumSource
  void abortingAFrozenHandshakeClosesTheSocket(Pair pair) throws Exception {
    try (ServerSocket frozen = new ServerSocket(0, 0, ANY_PORT.getAddress())) {
      port = frozen.getLocalPort();
      Link link = dial(pair);
      try (Socket socket = frozen.accept()) {
        socket.setSoTimeout(1000 * Heard.PATIENCE_SECONDS);
        assertThat(socket.getInputStream().read()).isNotNegative();
        link.abort();
        assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
      }
    }
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The task only lets the link read on.
  void aSenderWhoseReaderFallsFarBehindClosesAndTheReaderHoldsLittle() throws Exception {
    CompletableFuture<Void> caughtUp = new CompletableFuture<>();
    pace = caughtUp::thenRun;
    listen(Pair.DEVICE_TO_NODE);
    Link link = dial(Pair.DEVICE_TO_NODE);
    Heard listening = next(accepted);
    Frame large = frame(1, 1_000_000);
    link.send(large);
    next(listening.frames);
    next(listening.frames);
    for (int i = 0; i < 100; i++) {
      link.send(large);
    }
    assertThat(await(dialling.reason)).contains("64 MiB behind");
    assertThat(listening.frames).isEmpty();
    caughtUp.complete(null);
    await(listening.reason);
  }

  @Test
  void aNodeReadsNoFurtherThanItsLimitAndGoesOnWhenThatIsRaised() throws Exception {
    listen(Pair.DEVICE_TO_NODE);
    Link link = dial(Pair.DEVICE_TO_NODE);
    Heard listening = next(accepted);
    next(listening.frames);
    Link reader = await(listening.link);
    BlockingQueue<Long> stops = new LinkedBlockingQueue<>();
    reader.readUpTo(30_000, () -> stops.add(reader.bytesReceived()));
    byte[] bytes = new byte[1_000_000];
    new Random(1).nextBytes(bytes);
    Frame large = Frame.newBuilder().setDevice(ByteString.copyFrom(bytes)).build();
    link.send(large);

    assertThat(next(stops)).isEqualTo(30_000);
    assertThat(reader.arrivingBytes()).isLessThanOrEqualTo(32_768);
    reader.readUpTo(100_000, () -> stops.add(reader.bytesReceived()));
    assertThat(next(stops)).isEqualTo(100_000);
    assertThat(listening.frames).isEmpty();

    reader.readUpTo(Long.MAX_VALUE, () -> {});
    assertThat(next(listening.frames)).isEqualTo(large);
  }

  @ParameterizedTest
  @EnumSource(names = {"DEVICE_TO_NODE", "DEVICE_TO_DEVICE"})
  void garbageAndOversizedFramesAreRefusedInWordsAndTheListenerCarriesOn(Pair pair)
      throws Exception {
    listen(pair);
    try (Socket plain = new Socket(ANY_PORT.getAddress(), port)) {
      plain.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
    }
    byte[] large = frame(1, Link.MAX_FRAME_BYTES).toByteArray();
    assertThat(verdict(record(1, new byte[] {-1, -1, -1}))).contains("malformed");
    assertThat(verdict(record(1, frame(1, 70_000).toByteArray()))).contains("64 KiB");
    assertThat(verdict(record(1, new byte[0]), record(1, large))).contains("1 MiB");
    assertThat(verdict(record(2, new byte[1000]))).contains("same version");
    assertThat(verdict("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII))).contains("same version");
    accepted.clear();
    dial(pair);
    assertThat(next(next(accepted).frames)).isEqualTo(frame(0, 10));
  }

  @Test
  void manyDialsAtOnceAllOpen() throws Exception {
    listen(Pair.DEVICE_TO_NODE);
    List<Heard> diallers = Stream.generate(Heard::new).limit(100).toList();
    for (Heard heard : diallers) {
      resources.add(new TlsDialer(null).dial("127.0.0.1:" + port, NODE.pin(), heard)::abort);
    }
    for (Heard heard : diallers) {
      assertThat(await(heard.pin)).isEqualTo(NODE.pin());
    }
  }

  /** The test keeps both ends of every link, so that no finalizer can do the work. */
  @ParameterizedTest
  @EnumSource(names = {"DEVICE_TO_NODE", "NODE_TO_NODE", "CONSCRYPT_TO_CONSCRYPT"})
  void aClosedLinkKeepsNoFileDescriptor(Pair pair) throws Exception {
    listen(pair);
    long before = openFiles();
    for (int i = 0; i < 40; i++) {
      Heard heard = new Heard();
      Link link = dialer(pair).dial("127.0.0.1:" + port, null, heard);
      link.send(frame(0, 10));
      Heard listening = next(accepted);
      next(listening.frames);
      Link other = await(listening.link);
      resources.addAll(List.of(link::abort, other::abort));
      link.send(frame(1, 100_000));
      other.send(frame(1, 100_000));
      List.<Runnable>of(link::finish, link::abort, other::finish, other::abort).get(i % 4).run();
      await(heard.reason);
    }
    awaitOpenFiles(before);
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE_TO_NODE", "CONSCRYPT_TO_CONSCRYPT"})
  void aFailedHandshakeKeepsNoFileDescriptor(Pair pair) throws Exception {
    listen(pair);
    long before = openFiles();
    for (int i = 0; i < 10; i++) {
      Heard heard = new Heard();
      resources.add(dialer(pair).dial("127.0.0.1:" + port, Hash.ZERO, heard)::abort);
      await(heard.reason);
      for (byte[] sent :
          List.of(new byte[0], new byte[9], new byte[] {22, 3, 1, 0, 4, 1, 0, 0, 0})) {
        try (Socket plain = new Socket(ANY_PORT.getAddress(), port)) {
          plain.getOutputStream().write(sent);
          plain.shutdownOutput();
          plain.getInputStream().readAllBytes();
        }
      }
    }
    awaitOpenFiles(before);
  }

  /**
   * 120 descriptors leave 20 links: devices get 16, others who dial 2 more, and the node's own 2.
   */
  @Test
  void aFullNodeRefusesDevicesFirstAndItsOwnDialsLastAndThenServesAgain() throws Exception {
    Network small = new Network(new LinkBudget(() -> 120));
    resources.add(small);
    int full = small.listen(ANY_PORT, NODE, Echo::new, pace).number();
    Network.Port other = NETWORK.listen(ANY_PORT, NODE, Echo::new, pace);
    resources.add(other);
    Hello.Builder hello = Hello.newBuilder().setDeviceCredential(ByteString.EMPTY);
    Frame device = Frame.newBuilder().setHello(hello).build();
    Frame peer = Frame.newBuilder().setHello(hello.setNode(1)).build();

    List<Heard> served = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      served.add(call(NETWORK, full, device));
    }
    served.add(call(NETWORK, full, peer));
    assertThat(await(call(NETWORK, full, device).reason)).contains("too many connections");
    served.add(callUntilServed(full, peer));
    assertThat(call(NETWORK, full, peer).frames).isEmpty();
    served.add(call(small, other.number(), peer));
    served.add(call(small, other.number(), peer));
    assertThat(await(call(small, other.number(), peer).reason)).contains("no file descriptors");
    assertThat(served).allMatch(heard -> heard.frames.size() == 1 && !heard.reason.isDone());

    for (Heard heard : served.subList(0, 5)) {
      await(heard.link).abort();
    }
    assertThat(callUntilServed(full, device).frames).containsExactly(device);
  }

  @Test
  void standbyLinksAreRefusedFirstAndGiveWayToFirstLinks() throws Exception {
    Network small = new Network(new LinkBudget(() -> 120));
    resources.add(small);
    int full = small.listen(ANY_PORT, NODE, Echo::new, pace).number();
    Hello.Builder hello = Hello.newBuilder().setDeviceCredential(ByteString.EMPTY);
    Frame device = Frame.newBuilder().setHello(hello).build();
    Frame standby = Frame.newBuilder().setHello(hello.setStandby(true)).build();

    Heard oldest = call(NETWORK, full, standby);
    for (int i = 1; i < 14; i++) {
      assertThat(call(NETWORK, full, standby).frames).hasSize(1);
    }
    assertThat(await(call(NETWORK, full, standby).reason)).contains("too many connections");
    for (int i = 0; i < 16; i++) {
      callUntilServed(full, device);
    }
    await(oldest.reason);
  }

  /** Whatever the timing, a link whose handshake has been answered is never the one to go. */
  @Test
  void aCrowdOfNewcomersDoesNotPushOutAHandshakeThatIsUnderWay() throws Exception {
    Network small = new Network(new LinkBudget(() -> 600));
    resources.add(small);
    int swamped = small.listen(ANY_PORT, NODE, Echo::new, pace).number();
    Link link = NETWORK.dial("127.0.0.1:" + swamped, NODE.pin(), dialling);
    resources.add(link::abort);
    await(dialling.link);

    List<Socket> crowd = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      crowd.add(new Socket(InetAddress.getLoopbackAddress(), swamped));
    }
    resources.addAll(crowd);
    assertThat(crowd.get(0).getInputStream().read()).isEqualTo(-1);

    link.send(frame(1, 10));
    assertThat(next(dialling.frames).getRequest()).isEqualTo(1);
  }

  private static final class Echo implements Link.Listener {
    @Override
    public void opened(Link link, Hash tlsPin) {}

    @Override
    public void received(Link link, Frame frame) {
      link.send(frame);
    }

    @Override
    public void closed(Link link, String reason) {}
  }

  /** Returns once a first frame has been answered, or its link has closed. */
  private Heard call(Dialer from, int to, Frame first) throws InterruptedException {
    Heard heard = new Heard();
    Link link = from.dial("127.0.0.1:" + to, NODE.pin(), heard);
    resources.add(0, link::abort);
    link.send(first);
    for (int i = 0; i < 10_000 && heard.frames.isEmpty() && !heard.reason.isDone(); i++) {
      Thread.sleep(5);
    }
    return heard;
  }

  /** A link's room is free a moment after its other end has closed. */
  private Heard callUntilServed(int to, Frame first) throws InterruptedException {
    Heard heard = call(NETWORK, to, first);
    for (int i = 0; i < 200 && heard.frames.isEmpty(); i++) {
      heard = call(NETWORK, to, first);
    }
    return heard;
  }

  private static long openFiles() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getOpenFileDescriptorCount();
  }

  /** Allows for a few jars that were opened meanwhile. */
  private static void awaitOpenFiles(long before) throws InterruptedException {
    for (int i = 0; i < 300 && openFiles() > before + 8; i++) {
      Thread.sleep(10);
    }
    assertThat(openFiles() - before).as("files left open").isLessThanOrEqualTo(8);
  }

  @Test
  void silentConnectionsGiveWayToOneThatSpeaks() throws Exception {
    listen(Pair.DEVICE_TO_DEVICE);
    for (int i = 0; i < 150; i++) {
      resources.add(new Socket(ANY_PORT.getAddress(), port));
    }
    dial(Pair.DEVICE_TO_DEVICE);
    assertThat(next(next(accepted).frames)).isEqualTo(frame(0, 10));
  }

  @ParameterizedTest
  @EnumSource(names = {"DEVICE_TO_NODE", "DEVICE_TO_DEVICE"})
  void aPortInUseIsNamed(Pair pair) {
    listen(pair);
    InetSocketAddress taken = new InetSocketAddress(ANY_PORT.getAddress(), port);
    assertThatThrownBy(() -> PeerListener.start(taken, this::accept))
        .hasMessageContaining(":" + port);
  }

  private static byte[] record(int kind, byte[] body) {
    ByteBuffer record = ByteBuffer.allocate(4 + body.length).order(ByteOrder.LITTLE_ENDIAN);
    return record.putInt(kind << 24 | body.length).put(body).array();
  }

  /**
   * Sends any bytes through the platform's TLS, and returns the words of the listener's goodbye.
   */
  private String verdict(byte[]... writes) throws Exception {
    try (Socket socket =
        Tls.dialling(null, new PinnedTrust(null))
            .getSocketFactory()
            .createSocket(ANY_PORT.getAddress(), port)) {
      socket.setSoTimeout(1000 * Heard.PATIENCE_SECONDS);
      for (byte[] bytes : writes) {
        socket.getOutputStream().write(bytes);
      }
      byte[] header = socket.getInputStream().readNBytes(4);
      assertThat(header).endsWith(0, 0, 2);
      return new String(socket.getInputStream().readNBytes(header[0]), US_ASCII);
    }
  }
}
