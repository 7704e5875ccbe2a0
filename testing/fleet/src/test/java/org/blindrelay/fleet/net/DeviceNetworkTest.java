package org.blindrelay.fleet.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.List;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Workload;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceNetworkTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket server = new ServerSocket(0, 8, LOOPBACK);
  private final Traffic traffic =
      new Traffic(List.of(LOOPBACK.getHostAddress() + ":" + server.getLocalPort()));

  DeviceNetworkTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bytesArriveIntactAndAreCounted(boolean throttled) throws IOException {
    DeviceNetwork network = network(throttled);
    byte[] request = new Draws(1).bytes(30_000);
    byte[] reply = new Draws(2).bytes(20_000);
    Socket device = connect(network);
    try (Socket accepted = server.accept()) {
      accepted.getOutputStream().write(reply);
      assertThat(device.getInputStream().readNBytes(reply.length)).isEqualTo(reply);
      device.getOutputStream().write(request);
      device.close();
      assertThat(accepted.getInputStream().readAllBytes()).isEqualTo(request);
    }
    assertThat(network.usage()).isEqualTo(new DeviceNetwork.Usage(30_000, 20_000, 0));
    assertThat(traffic.bytesByServer()).containsExactly(50_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropResetsEveryConnectionAtTheDrawnByte(boolean throttled) throws IOException {
    DeviceNetwork network = network(throttled);
    network.begin(new Workload.Drops(5_000, 3600), new Draws(3));
    int gap = (int) Math.ceil(new Draws(3).exponential(5_000));
    try (Socket busy = connect(network);
        Socket accepted = server.accept();
        Socket idle = connect(network)) {
      accepted.getOutputStream().write(new byte[gap + 1_000]);
      assertThat(busy.getInputStream().readNBytes(gap)).hasSize(gap);
      assertThatThrownBy(() -> busy.getInputStream().read()).isInstanceOf(SocketException.class);
      assertThatThrownBy(() -> idle.getInputStream().read()).isInstanceOf(SocketException.class);
      assertThatThrownBy(() -> accepted.getInputStream().read()).hasMessageContaining("reset");
      assertThatThrownBy(() -> connect(network)).isInstanceOf(ConnectException.class);
    }
    assertThat(network.usage()).isEqualTo(new DeviceNetwork.Usage(0, gap, 1));
  }

  @Test
  void aThrottledReadTimesOutAndSeesTheEnd() throws IOException {
    try (Socket device = connect(network(true))) {
      device.setSoTimeout(5);
      assertThatThrownBy(() -> device.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
      device.setSoTimeout(0);
      server.accept().close();
      assertThat(device.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void whatGoesToAShipmateIsNeitherCountedNorDropped() throws IOException {
    Lan lan = new Lan(100);
    lan.add(new InetSocketAddress(LOOPBACK, server.getLocalPort()));
    DeviceNetwork network = new DeviceNetwork(new Traffic(List.of()), null, lan);
    network.begin(new Workload.Drops(10, 3600), new Draws(3));
    byte[] bytes = new Draws(1).bytes(30_000);
    try (Socket device = connect(network);
        Socket shipmate = server.accept()) {
      device.getOutputStream().write(bytes);
      shipmate.getOutputStream().write(shipmate.getInputStream().readNBytes(bytes.length));
      assertThat(device.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
    }
    assertThat(network.usage()).isEqualTo(new DeviceNetwork.Usage(0, 0, 0));
  }

  @Test
  void connectionsQueueForOneLine() {
    Pacer eightMegabits = new Pacer(8);
    long now = System.nanoTime();
    assertThat(eightMegabits.reserve(1_000, now) - now).isEqualTo(1_000_000);
    assertThat(eightMegabits.reserve(500, now) - now).isEqualTo(1_500_000);
    assertThat(eightMegabits.reserve(500, now + 9_000_000) - now).isEqualTo(9_500_000);
  }

  private DeviceNetwork network(boolean throttled) {
    return new DeviceNetwork(
        traffic, throttled ? new Line(new Workload.Link(20, 50, 4, false)) : null);
  }

  private Socket connect(DeviceNetwork network) throws IOException {
    return network.createSocket(LOOPBACK, server.getLocalPort());
  }
}
