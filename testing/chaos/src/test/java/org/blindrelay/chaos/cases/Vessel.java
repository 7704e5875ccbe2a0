package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonPrimitive;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import javax.net.SocketFactory;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Bundle;
import org.blindrelay.server.LocalCluster;

/** One test's space, with a report that has a counter, and the devices that the test opens. */
final class Vessel implements AutoCloseable {
  static final String REPORT = "report";
  static final SyncOptions PATIENTLY = SyncOptions.defaults().withTimeout(Harbour.PATIENCE);

  final String name;
  final LocalCluster cluster;
  final Space space;
  private final Harbour harbour;
  private final List<Device> opened = new ArrayList<>();

  Vessel(Harbour harbour, String name) {
    this.harbour = harbour;
    this.name = name;
    this.cluster = harbour.cluster;
    this.space = harbour.admin.createSpace(name);
    space.document(REPORT).edit(tx -> tx.set("/count", new JsonPrimitive(0)));
  }

  Path home(String device) {
    return harbour.dir.resolve(name + "-" + device);
  }

  /** A device of the organization that has no grant. */
  Device enrol(String device) {
    Device created =
        Device.request(home(device), Harbour.UNLOCK, name + "-" + device, DeviceOptions.defaults());
    opened.add(created);
    created.join(harbour.admin.enroll(created.enrolmentRequest()));
    return created;
  }

  /** A writer that has not synced yet. */
  Device hire(String device) {
    Device writer = enrol(device);
    space.add(writer.name(), Role.WRITER);
    // The administrator has every test's space, and must not mend or trip over any.
    assertThat(harbour.admin.sync(PATIENTLY.withAccessOnly(true)).problems()).isEmpty();
    return writer;
  }

  /** A writer that is up to date. */
  Device board(String device) {
    Device writer = hire(device);
    sync(writer);
    return writer;
  }

  Device open(String device) {
    return open(device, SocketFactory.getDefault());
  }

  Device open(String device, SocketFactory sockets) {
    DeviceOptions options = DeviceOptions.defaults().withSocketFactory(sockets);
    Device reopened = Device.open(home(device), Harbour.UNLOCK, options);
    opened.add(reopened);
    return reopened;
  }

  Document report(Device device) {
    return document(device, REPORT);
  }

  Document document(Device device, String document) {
    return device.space(name).document(document);
  }

  void countOne(Device device) {
    report(device).edit(tx -> tx.increment("/count", 1));
  }

  long count(Device device) {
    return report(device).read().get("count").getAsLong();
  }

  byte[] attachment(Device device, String document, String attachment) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    document(device, document).attachment(attachment, content);
    return content.toByteArray();
  }

  /** The bundles on a device, oldest first. */
  List<Bundle> bundles(Device device) {
    List<Bundle> bundles = new ArrayList<>();
    device
        .space(name)
        .inventory(
            item -> {
              if (item instanceof Bundle bundle) {
                bundles.add(bundle);
              }
            });
    return bundles;
  }

  /** Syncs, and asserts that this brought the device up to date. */
  static SyncResult sync(Device device) {
    SyncResult result = device.sync(PATIENTLY);
    assertThat(result.upToDate()).as("%s: %s", device.name(), result.problems()).isTrue();
    return result;
  }

  static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  @Override
  public void close() {
    opened.forEach(Device::close);
  }

  static void meet(Device one, Device other) {
    try (PeerServer server =
        other.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      one.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
  }
}
