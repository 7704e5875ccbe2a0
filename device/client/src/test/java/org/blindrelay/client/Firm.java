package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;
import org.blindrelay.merge.Json;

/** An organization of real devices with no cluster, which meet two at a time. */
final class Firm implements AutoCloseable {
  static final String SHIP = "aurora";

  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  private final Path dir;
  private final Map<String, Device> devices = new LinkedHashMap<>();

  Firm(Path dir) {
    this.dir = dir;
    devices.put(
        "admin", Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS));
    admin().createSpace(SHIP);
  }

  Device admin() {
    return device("admin");
  }

  Device device(String name) {
    return devices.get(name);
  }

  Space ship(String device) {
    return device(device).space(SHIP);
  }

  void enrol(String name) {
    Device device = Device.request(dir.resolve(name), KEY, name, OPTIONS);
    devices.put(name, device);
    device.join(admin().enroll(device.enrolmentRequest()));
  }

  void writers(String... names) {
    for (String name : names) {
      enrol(name);
      ship("admin").add(name, Role.WRITER);
    }
    settle();
  }

  void meet(String one, String other) {
    try (PeerServer server =
        device(other).servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      device(one).syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
    }
  }

  /** Passes on the ship's edits, without the attachments. */
  void carryText(String from, String to) {
    List<Item> items = Office.items(device(from).core(), ship(from).id());
    items.removeIf(AttachmentHeader.class::isInstance);
    Office.deliver(device(from).core(), items, device(to).core());
  }

  void settle() {
    for (int round = 0; round < 2; round++) {
      devices.keySet().stream().skip(1).forEach(name -> meet(name, "admin"));
    }
  }

  /** Runs something while a device is closed. */
  private void closed(String name, Runnable work) {
    device(name).close();
    work.run();
    devices.put(name, Device.open(dir.resolve(name), KEY, OPTIONS));
  }

  void backUp(String name) {
    closed(name, () -> copy(dir.resolve(name), dir.resolve(name + ".copy")));
  }

  void restore(String name) {
    closed(name, () -> copy(dir.resolve(name + ".copy"), dir.resolve(name)));
  }

  void salvage(String name) {
    closed(name, () -> Device.salvage(dir.resolve(name), KEY, OPTIONS));
  }

  private void copy(Path from, Path to) {
    try (Stream<Path> all = Files.walk(from)) {
      if (Files.exists(to)) {
        Files.move(to, Files.createTempDirectory(dir, "").resolve("old"));
      }
      for (Path each : all.toList()) {
        Files.copy(each, to.resolve(from.relativize(each)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void erase(String document) {
    Erasures erasures = ship("admin").erasures();
    List<String> names = List.of(document);
    erasures.confirm(
        names, erasures.plan(names).code(), admin().organization().exportRecoveryKey(), null);
  }

  /** With single quotes for double ones. */
  static JsonObject json(String text) {
    return Json.parseObject(text.replace('\'', '"'));
  }

  static Form form(String members) {
    return Form.parse(json("{'$id':'f'," + members + "}").toString());
  }

  @Override
  public void close() {
    devices.values().forEach(Device::close);
  }
}
