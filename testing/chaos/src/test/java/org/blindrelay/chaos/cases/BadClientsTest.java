package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.assertj.core.api.ThrowingConsumer;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.transport.Addresses;
import org.blindrelay.wire.Follow;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever a client sends, the servers give nothing away, log no bug, and serve honest work. */
@ExtendWith(SharedHarbour.class)
@Tag("slow")
class BadClientsTest {
  private static final long LAST_REQUEST = 123_456_789;

  private final List<Long> pids = new ArrayList<>();
  private final List<Integer> logLengths = new ArrayList<>();
  private Vessel vessel;
  private Device member;
  private ClusterMap.Node node;
  private Nonsense nonsense;

  @BeforeEach
  void noteTheServers(Vessel given) throws IOException {
    vessel = given;
    member = vessel.board("member");
    ClusterMap map = vessel.cluster.map();
    node = map.nodes().get(0);
    List<Item> items = new ArrayList<>();
    member.space(vessel.name).inventory(items::add);
    nonsense = new Nonsense(vessel.space.id(), map.partitionOf(vessel.space.id()).epoch(), items);
    for (int one : Harbour.NODES) {
      pids.add(vessel.cluster.pid(one));
      logLengths.add(Files.readString(vessel.cluster.logFile(one)).length());
    }
  }

  @AfterEach
  void theSameServersStillServe() throws IOException {
    vessel.countOne(member);
    sync(member);
    assertThat(vessel.count(vessel.board("witness"))).isEqualTo(1);
    for (int one : Harbour.NODES) {
      assertThat(vessel.cluster.pid(one)).isEqualTo(pids.get(one));
      assertThat(Files.readString(vessel.cluster.logFile(one)).substring(logLengths.get(one)))
          .doesNotContain("bug", "Exception", "caught up");
    }
  }

  @Test
  void bytesThatAreNotTlsAreHungUpOn() throws IOException {
    InetSocketAddress address = Addresses.resolve(node.address());
    for (byte[] bytes :
        List.of(Vessel.noise(100_000), "GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII))) {
      try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
        assertEnded(socket, bytes, in -> in.transferTo(OutputStream.nullOutputStream()));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void brokenStreamsInsideTlsAreEnded(RawStream stream) throws Exception {
    Tls tls = new Tls(vessel.cluster.dataDir(0).getParent());
    try (Socket socket = tls.connect(Addresses.resolve(node.address()))) {
      assertEnded(
          socket, stream.after(hello(member, node.tlsPin()).toByteArray()), RawStream::awaitEnd);
    }
  }

  @Test
  void aClientWithNoHelloOrOfAnotherOrganizationGetsNothing() {
    assertTurnedAway(getEverything());
    try (Device outsider =
        Internals.createOrganization(
            vessel.home("outsider"), Harbour.UNLOCK, "Others", DeviceOptions.defaults())) {
      assertTurnedAway(hello(outsider, node.tlsPin()));
      byte[] borrowed = Internals.core(member).credential();
      assertTurnedAway(Hellos.ofDevice(borrowed, Internals.core(outsider).signer(), node.tlsPin()));
    }
    assertTurnedAway(hello(member, vessel.cluster.map().nodes().get(1).tlsPin()));
  }

  @Test
  void aClientThatPosesAsANodeGetsNothing() {
    for (int claimed : List.of(0, 1, 3, -1)) {
      assertTurnedAway(Hellos.ofNode(claimed, Internals.core(member).signer(), node.tlsPin()));
    }
  }

  @Test
  void aDeviceWithNoGrantGetsNothingEvenInAMembersOrAReplicasName() {
    try (Caller caller = new Caller(node)) {
      caller.link.send(hello(vessel.enrol("stranger"), node.tlsPin()));
      caller.link.send(
          getEverything().toBuilder()
              .setDevice(Wire.bytes(member.id()))
              .setReplica(nonsense.takeOver())
              .build());
      caller.await(Frame::hasRefusal);
      assertThat(caller.replies)
          .extracting(reply -> reply.getRefusal().getReason())
          .containsExactly(Refusal.Reason.NOT_A_MEMBER);
    }
  }

  @Test
  void aMembersNonsenseIsRefused() {
    int refusals = 0;
    for (int connection = 0; connection < 20; connection++) {
      try (Caller caller = new Caller(node)) {
        caller.link.send(hello(member, node.tlsPin()));
        for (int frame = 0; frame < 200; frame++) {
          caller.link.send(nonsense.next());
        }
        caller.link.send(getEverything());
        caller.await(reply -> reply.getRequest() == LAST_REQUEST);
        assertThat(caller.replies).noneMatch(reply -> reply.hasFeed() || reply.hasNodeStatus());
        refusals += (int) caller.replies.stream().filter(Frame::hasRefusal).count();
      }
    }
    assertThat(refusals).isPositive();
  }

  private void assertTurnedAway(Frame first) {
    try (Caller caller = new Caller(node)) {
      caller.link.send(first);
      caller.link.send(getEverything());
      Frame.Builder follow = Frame.newBuilder().setFollow(Follow.getDefaultInstance());
      caller.link.send(follow.setReplica(nonsense.takeOver()).build());
      caller.await(reply -> false);
      assertThat(caller.replies)
          .extracting(reply -> reply.getRefusal().getReason())
          .containsExactly(Refusal.Reason.UNAUTHENTICATED);
    }
  }

  private Frame getEverything() {
    List<Hash> ids = vessel.bundles(member).stream().map(Bundle::id).toList();
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(vessel.space.id()));
    return Frame.newBuilder()
        .setRequest(LAST_REQUEST)
        .setGet(get.setItems(Wire.bytes(ids)))
        .build();
  }

  private static Frame hello(Device device, Hash tlsPin) {
    return Hellos.ofDevice(
        Internals.core(device).credential(), Internals.core(device).signer(), tlsPin);
  }

  private static void assertEnded(
      Socket socket, byte[] bytes, ThrowingConsumer<InputStream> awaitEnd) throws IOException {
    socket.setSoTimeout((int) Harbour.PATIENCE.toMillis());
    Throwable outcome =
        catchThrowable(
            () -> {
              socket.getOutputStream().write(bytes);
              awaitEnd.acceptThrows(socket.getInputStream());
            });
    // A time-out would mean that the server kept the connection. A reset does not.
    if (outcome != null) {
      assertThat(outcome).isInstanceOfAny(SocketException.class, SSLException.class);
    }
  }
}
