package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.cases.Vessel.sync;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.server.Administration;
import org.blindrelay.server.Backups;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.Operator;
import org.blindrelay.transport.Addresses;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * P5. Every name, value and key of a small organization is sought in all that its host has: disks,
 * backups, logs, heaps and decrypted traffic. In each of these, the search must find a planted
 * leak, and nothing else. In metrics, a courier's files and the devices' own disks it must find
 * nothing.
 */
@Tag("slow")
class SecrecyTest {
  private static final String SENT_LEAK = "leak-sent-by-a-careless-client";
  private static final String PRINTED_LEAK = "leak-in-a-setting-of-the-server";
  private static final int EDITS_FOR_A_SNAPSHOT = 10_000;

  @TempDir Path dir;
  private final Search search = new Search();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final List<String> monitors = new ArrayList<>();
  private LocalCluster cluster;

  @AfterEach
  void closeEverything() throws Exception {
    devices.forEach(Device::close);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void theHostSeesNoNameValueOrKey() throws Exception {
    Unlock unlock = Unlock.passphrase(marker("passphrase").toCharArray());
    Device admin =
        Internals.createOrganization(
            dir.resolve("admin"), unlock, "Public", DeviceOptions.defaults());
    devices.add(admin);
    startTappedCluster(admin.organizationJson());
    admin.connect(cluster.clusterJson());
    Space space = work(admin);
    indexAndSendByCourier(space);
    seekKeys(admin, space);
    leak(admin, space);
    search.text(PRINTED_LEAK);
    operate();

    for (int node : Harbour.NODES) {
      assertThat(search.in(dumpHeap(node)))
          .contains(PRINTED_LEAK)
          .isSubsetOf(PRINTED_LEAK, SENT_LEAK);
    }
    cluster.down();
    for (int node : Harbour.NODES) {
      assertThat(search.in(cluster.logFile(node))).containsExactly(PRINTED_LEAK);
      assertThat(search.in(cluster.dataDir(node))).containsExactly(SENT_LEAK);
      assertThat(search.in(dir.resolve("traffic-" + node))).containsExactly(SENT_LEAK);
      assertThat(search.in(dir.resolve("backup-" + node))).containsExactly(SENT_LEAK);
      assertThat(search.in(dir.resolve("metrics-" + node))).isEmpty();
    }
    assertThat(search.in(dir.resolve("stick"))).as("a courier's files").isEmpty();
    assertThat(search.in(dir.resolve("cluster"))).containsExactly(PRINTED_LEAK, SENT_LEAK);
    for (String home : List.of("admin", "first", "second")) {
      assertThat(search.in(dir.resolve(home))).as("a device's own disk").isEmpty();
    }
  }

  @Test
  void theSearchFindsASecretInEachEncoding() throws IOException {
    String secret = marker("planted");
    List<byte[]> forms = new ArrayList<>();
    for (String around : List.of("%s", "a%s.", "ab%s")) {
      byte[] plain = around.formatted(secret).getBytes(UTF_8);
      forms.add(plain);
      forms.add(Base64.getEncoder().encode(plain));
      forms.add(HexFormat.of().formatHex(plain).getBytes(UTF_8));
    }
    forms.add((secret + ".").getBytes(UTF_16BE));
    for (byte[] form : forms) {
      assertThat(search.in(Files.write(dir.resolve("file"), form))).containsExactly(secret);
    }
  }

  /** Edits, an attachment, a snapshot, grants and a removal, so that every kind of item travels. */
  private Space work(Device admin) {
    Space space = admin.createSpace(marker("space-name"));
    for (String home : List.of("first", "second")) {
      byte[] unlockKey = new byte[32];
      new SecureRandom().nextBytes(unlockKey);
      search.bytes(home + "'s keystore key", unlockKey);
      DeviceOptions options = DeviceOptions.defaults().withoutFsync();
      Device device =
          Device.request(dir.resolve(home), Unlock.key(unlockKey), marker(home + "-name"), options);
      devices.add(device);
      device.join(admin.enroll(device.enrolmentRequest()));
      space.add(device.name(), Role.WRITER);
    }
    devices.forEach(Vessel::sync);
    Device writer = devices.get(1);
    Document report = writer.space(space.name()).document(marker("document-name"));
    String field = "/" + marker("field-name");
    String value = marker("field-value");
    for (int edit = 0; edit < EDITS_FOR_A_SNAPSHOT; edit++) {
      String numbered = value + edit;
      report.edit(tx -> tx.set(field, numbered));
    }
    String typed = marker("typed-text");
    report.edit(tx -> tx.splice(field, 0, 0, typed));
    report.attach(
        marker("attachment-name"), marker("attachment-content").repeat(9000).getBytes(UTF_8));
    sync(writer);
    space.withoutSync().remove(devices.get(2).name());
    devices.forEach(Vessel::sync);
    String later = marker("value-under-a-new-key");
    report.edit(tx -> tx.set("/later", later));
    sync(writer);
    sync(admin);
    Document copy = space.document(report.name());
    assertThat(copy.json()).contains(value, typed, later);
    // The writer publishes it in the background, some time after its sync has returned.
    Waiting.until(Harbour.PATIENCE, () -> sync(admin).upToDate() && !copy.snapshots().isEmpty());
    assertThat(copy.snapshots()).isNotEmpty();
    return space;
  }

  /** The word has no hyphens, so that a text index keeps it whole. */
  private void indexAndSendByCourier(Space space) throws IOException {
    Device writer = devices.get(1);
    Space copy = writer.space(space.name());
    String word = search.text("markerindexedword");
    String words = marker("text-index-name");
    String field = marker("field-index-name");
    copy.declare(Index.text(words, "/note"));
    copy.declare(Index.field(field, "/note"));
    Document note = copy.document(marker("name-in-the-feed"));
    note.edit(tx -> tx.set("/note", word));
    String undone = marker("undone-value");
    note.edit(tx -> tx.set("/undone", undone));
    note.undo();
    Filter both = Filter.and(Filter.matches(words, word), Filter.equal(field, word));
    assertThat(copy.query(Query.all().where(both)).total()).isEqualTo(1);

    Path stick = Files.createDirectories(dir.resolve("stick"));
    writer.files().write(stick.resolve("work"), List.of(copy));
    Path receipts = stick.resolve("receipts");
    Courier.deliver(stick.resolve("work"), cluster.clusterJson(), receipts, Harbour.PATIENCE);
    assertThat(writer.files().read(receipts).changes()).isEqualTo(3);
  }

  /** Has the voters decide something, and takes each node's backup and metrics. */
  private void operate() throws IOException {
    try (Operator operator = new Operator(dir.resolve("cluster"))) {
      new Administration(operator, line -> {}, Harbour.PATIENCE)
          .order(Order.newBuilder().setReplaceAfterSeconds(0));
    }
    for (int node : Harbour.NODES) {
      new Backups(dir.resolve("backup-" + node))
          .create(ClusterLayout.node(dir.resolve("cluster"), node), 1, 0);
      Path metrics = dir.resolve("metrics-" + node);
      try (InputStream in =
          URI.create("http://" + monitors.get(node) + "/metrics").toURL().openStream()) {
        Files.copy(in, metrics);
      }
      assertThat(metrics).content().contains("blindrelay_");
    }
  }

  private void seekKeys(Device admin, Space space) {
    List<Item> items = new ArrayList<>();
    space.inventory(items::add);
    Set<Hash> epochs =
        items.stream()
            .filter(Bundle.class::isInstance)
            .map(item -> ((Bundle) item).context().epoch())
            .collect(Collectors.toSet());
    assertThat(epochs).hasSize(2);
    for (Hash epoch : epochs) {
      search.bytes(
          "the key of epoch " + epoch,
          Internals.core(admin)
              .transact(
                  () -> Internals.core(admin).keyring().key(space.id(), epoch).exportSecret()));
    }
    for (Device device : devices) {
      byte[] seed = Internals.core(device).identity().secrets().seed().exportSecret();
      search.bytes(device.name() + "'s seed", seed);
      search.bytes(device.name() + "'s signing key", Internals.core(device).signer().exportSeed());
    }
  }

  /** Uploads a chunk with no encryption, through one node to all three. */
  private void leak(Device member, Space space) {
    ClusterMap.Node node = cluster.map().nodes().get(0);
    Part chunk = Part.of(List.of(), search.text(SENT_LEAK).getBytes(UTF_8));
    Put.Builder put =
        Put.newBuilder()
            .setSpace(Wire.bytes(space.id()))
            .setEpoch(cluster.map().partitionOf(space.id()).epoch())
            .addParts(Wire.bytes(chunk.encoded()));
    try (Caller caller = new Caller(node)) {
      caller.link.send(
          Hellos.ofDevice(
              Internals.core(member).credential(), Internals.core(member).signer(), node.tlsPin()));
      caller.link.send(Frame.newBuilder().setRequest(1).setPut(put).build());
      for (int replica : Harbour.NODES) {
        caller.await(reply -> reply.hasStored() && reply.getNode() == replica);
      }
    }
  }

  /** Each node listens on a private port, behind a tap at the address that the map gives. */
  private void startTappedCluster(String organization)
      throws IOException, GeneralSecurityException {
    int port = LocalCluster.freeBasePort(3 * Harbour.NODES.size());
    List<ClusterLayout.Host> hosts =
        Harbour.NODES.stream()
            .map(i -> new ClusterLayout.Host(loopback(port + i), loopback(port + 3 + i), ""))
            .toList();
    ClusterLayout.create(dir.resolve("cluster"), hosts, organization);
    for (int node : Harbour.NODES) {
      monitors.add(loopback(port + 6 + node));
      Files.writeString(
          ClusterLayout.node(dir.resolve("cluster"), node).path().resolve("node.json"),
          "{\"listen\": \"%s\", \"monitor\": \"%s\"}"
              .formatted(hosts.get(node).listen(), monitors.get(node)));
      resources.add(
          new Tap(
              new Tls(ClusterLayout.node(dir.resolve("cluster"), node).path()),
              Addresses.resolve(hosts.get(node).address()),
              Addresses.resolve(hosts.get(node).listen()),
              dir.resolve("traffic-" + node)));
    }
    List<String> flags = List.of("-Dplanted=" + PRINTED_LEAK, "-XshowSettings:properties");
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster = LocalCluster.open(dir.resolve("cluster"), options.withJvmOptions(flags));
    resources.add(0, cluster::down);
    cluster.up();
  }

  /** With garbage, which may still hold whatever passed through. */
  private Path dumpHeap(int node) throws InterruptedException {
    Path dump = dir.resolve("heap-" + node);
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String pid = String.valueOf(cluster.pid(node));
    assertThat(Errand.works(jcmd, pid, "GC.heap_dump", "-all", dump.toString())).isTrue();
    return dump;
  }

  private String marker(String what) {
    return search.text("marker-" + what);
  }

  private static String loopback(int port) {
    return "127.0.0.1:" + port;
  }
}
