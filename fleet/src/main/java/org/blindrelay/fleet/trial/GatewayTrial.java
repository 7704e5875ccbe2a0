package org.blindrelay.fleet.trial;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.fleet.bench.Sandbox;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.transport.GrpcDialer;
import org.jspecify.annotations.Nullable;

/**
 * Times syncs through a gateway and straight to the replicas, in alternating batches, on a 10/30
 * Mbit, 60 ms link. Arguments: an empty folder, the number of servers, and the number of rounds
 * without and with a frozen server.
 */
public final class GatewayTrial {
  private enum Mode {
    GATEWAY,
    DIRECT_THREE,
    DIRECT_TWO
  }

  private static final int SHIPS = 5;
  private static final int SHARED = 5;
  private static final int CHANGES = 2000;
  private static final int DOCUMENTS = 50;
  private static final int PHOTO_BYTES = 125_000;

  /** One period of idle replicas' requests for each other's feeds. */
  private static final int WINDOW_MILLIS = 5000;

  private static final int STAGGER_MILLIS = 150;
  private static final int WARM_UP_SYNCS = 520;

  private final Random random = new Random(1);
  private final Path dir;
  private final LocalCluster cluster;
  private final List<Signer> nodeKeys = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, JsonObject> expected = new HashMap<>();
  private final Map<Path, Long> lastSeen = new HashMap<>();
  private int photos;

  private GatewayTrial(Path dir, LocalCluster cluster) {
    this.dir = dir;
    this.cluster = cluster;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Path dir = Path.of(args[0]);
    try (Device admin =
        Device.createOrganization(dir.resolve("admin"), unlock(), "trial", options())) {
      LocalCluster cluster =
          LocalCluster.create(
              dir.resolve("cluster"),
              Integer.parseInt(args[1]),
              LocalCluster.freeBasePort(),
              admin.organizationJson(),
              LocalCluster.Options.defaults().withOwned(true).withMemoryMib(1024));
      GatewayTrial trial = new GatewayTrial(dir, cluster);
      try {
        cluster.up();
        admin.connect(cluster.clusterJson());
        trial.enrol(admin);
        trial.run(Integer.parseInt(args[2]));
        trial.runFrozen(Integer.parseInt(args[3]));
      } finally {
        trial.devices.forEach(Device::close);
        cluster.down();
      }
    }
  }

  private static Unlock unlock() {
    return Unlock.key(new byte[32]);
  }

  private static DeviceOptions options() {
    return DeviceOptions.defaults().withoutFsync();
  }

  private void enrol(Device admin) {
    for (int node = 0; node < cluster.map().nodes().size(); node++) {
      Path file = ClusterLayout.node(dir.resolve("cluster"), node).path().resolve("identity.json");
      String key =
          JsonParser.parseString(Disk.read(file))
              .getAsJsonObject()
              .get("signing_key")
              .getAsString();
      nodeKeys.add(new Signer(FixedBytes.unhex(key)));
    }
    Map<String, Map<String, Role>> members = new TreeMap<>();
    for (int i = 0; i < 2 * SHIPS; i++) {
      Device device = Device.request(dir.resolve("d" + i), unlock(), "d" + i, options());
      device.join(admin.enroll(device.enrolmentRequest()));
      devices.add(device);
      for (String space : spaces(i)) {
        members.computeIfAbsent(space, unused -> new TreeMap<>()).put(device.name(), Role.WRITER);
      }
    }
    members.forEach((space, roles) -> admin.createSpace(space).add(roles));
    Sandbox.sync(admin, SyncOptions.defaults());
    devices.forEach(device -> Sandbox.sync(device, SyncOptions.defaults()));
  }

  private static List<String> spaces(int device) {
    return List.of(
        "ship" + device % SHIPS, "shared" + device % SHARED, "shared" + (device + 1) % SHARED);
  }

  private void run(int rounds) throws IOException, InterruptedException {
    for (int i = 0; i < WARM_UP_SYNCS; i++) {
      if (i % 13 == 0) {
        edit(i % devices.size());
      }
      sync(devices.get(i % devices.size()), Mode.values()[i % 3], null);
    }
    devices.forEach(device -> sync(device, Mode.GATEWAY, null));
    int side = 0;
    for (int round = 0; round < rounds; round++) {
      for (Mode mode : Mode.values()) {
        int first = side++ % 2 * SHIPS;
        for (int i = first; i < first + SHIPS; i++) {
          edit(i);
        }
        batch(round + " port", mode, first, 1, CHANGES);
        for (int i = first; i < first + SHIPS; i++) {
          checkShip(i);
          sync(devices.get(i), Mode.GATEWAY, null);
        }
        if (mode != Mode.DIRECT_TWO) {
          batch(round + " empty", mode, first, 10, 0);
        }
      }
      batch(round + " idle", Mode.GATEWAY, 0, 0, 0);
    }
  }

  private void runFrozen(int rounds) throws IOException, InterruptedException {
    for (int round = 0; round < rounds; round++) {
      for (Mode mode : List.of(Mode.GATEWAY, Mode.DIRECT_THREE)) {
        for (int i = 0; i < devices.size(); i++) {
          edit(i);
        }
        devices.subList(SHIPS, 2 * SHIPS).forEach(device -> sync(device, Mode.GATEWAY, null));
        int node = round % nodeKeys.size();
        cluster.pause(node);
        try {
          batch(round + " frozen-port", mode, 0, 1, CHANGES);
          batch(round + " frozen-empty", mode, 0, 5, 0);
        } finally {
          cluster.resume(node);
        }
        for (int i = 0; i < SHIPS; i++) {
          checkShip(i);
        }
      }
    }
  }

  private void edit(int number) {
    Device device = devices.get(number);
    List<String> names = spaces(number);
    List<Space> spaces = names.stream().map(device::space).toList();
    for (int i = 0; i < CHANGES; i++) {
      int space = i % 100 < 2 ? 1 + i % 100 : 0;
      String name = device.name() + "-" + i / 20 % DOCUMENTS;
      Document document = spaces.get(space).document(name);
      byte[] bytes = new byte[i % 1000 == 999 ? PHOTO_BYTES : 3 + random.nextInt(148)];
      random.nextBytes(bytes);
      if (bytes.length == PHOTO_BYTES) {
        spaces.get(0).document("photos-" + device.name()).attach("photo" + photos++, bytes);
      } else {
        String field = "f" + random.nextInt(30);
        String value = Base64.getEncoder().encodeToString(bytes);
        document.edit(tx -> tx.set("/" + field, value));
        expected
            .computeIfAbsent(names.get(space) + "/" + name, unused -> new JsonObject())
            .addProperty(field, value);
      }
    }
    device.core().run(device.core()::seal);
  }

  /** The device must show every value that it and its shipmate wrote in their ship's space. */
  private void checkShip(int number) {
    Space ship = devices.get(number).space(spaces(number).get(0));
    String prefix = ship.name() + "/";
    expected.forEach(
        (name, value) -> {
          if (name.startsWith(prefix)) {
            check(
                value.equals(ship.document(name.substring(prefix.length())).read()),
                name + " is wrong");
          }
        });
    Document own = ship.document("photos-" + devices.get(number).name());
    own.attachments()
        .forEach(
            photo ->
                check(
                    own.attachment(photo, OutputStream.nullOutputStream()) == PHOTO_BYTES,
                    "a photo is cut"));
  }

  private record Figures(
      SyncResult result, long millis, int connections, DeviceNetwork.Usage usage) {}

  /** Every window is equally long, so that the servers' idle work can be taken off. */
  private void batch(String name, Mode mode, int first, int repeats, int changes)
      throws IOException, InterruptedException {
    long before = serverNanos();
    long start = System.nanoTime();
    List<CompletableFuture<Void>> running = new ArrayList<>();
    for (Device device : devices.subList(first, first + SHIPS)) {
      Runnable syncs =
          () -> {
            for (int i = 0; i < repeats; i++) {
              Figures got = sync(device, mode, new Line(new Workload.Link(10, 30, 60, false)));
              check(got.result.changesSent() == changes, "a sync sent the wrong number of changes");
              System.out.println(
                  String.format(
                      Locale.ROOT,
                      "sync %s %s ms=%d connections=%d up=%d down=%d received=%d",
                      name,
                      mode,
                      got.millis,
                      got.connections,
                      got.usage.bytesSent(),
                      got.usage.bytesReceived(),
                      got.result.changesReceived()));
            }
          };
      running.add(CompletableFuture.runAsync(syncs, task -> new Thread(task).start()));
      Thread.sleep(STAGGER_MILLIS);
    }
    running.forEach(CompletableFuture::join);
    long spare = WINDOW_MILLIS - (System.nanoTime() - start) / 1_000_000;
    Thread.sleep(Math.max(0, spare));
    System.out.printf(
        "cpu %s %s ms=%.1f spare=%d%n", name, mode, (serverNanos() - before) / 1e6, spare);
  }

  private Figures sync(Device device, Mode mode, @Nullable Line line) {
    ClusterMap map = cluster.map();
    DeviceNetwork network =
        new DeviceNetwork(
            new Traffic(map.nodes().stream().map(ClusterMap.Node::address).toList()), line);
    AtomicInteger connections = new AtomicInteger();
    Dialer real = new GrpcDialer(network);
    Dialer counted =
        (address, pin, listener) -> {
          connections.incrementAndGet();
          return real.dial(address, pin, listener);
        };
    Set<Hash> spaces = new HashSet<>(List.of(Notice.inboxOf(device.id())));
    device.spaces().forEach(space -> spaces.add(space.id()));
    Dialer dialer =
        mode == Mode.GATEWAY
            ? counted
            : new DirectLink(
                map, nodeKeys, device.id(), counted, spaces, mode == Mode.DIRECT_TWO ? 2 : 3);
    long start = System.nanoTime();
    SyncResult result = new Syncer(device.core(), dialer).sync(SyncOptions.defaults());
    check(result.upToDate(), "a sync failed: " + result.problems());
    check(device.status().unackedChanges() == 0, "changes are unacked");
    return new Figures(
        result, (result.completedNanos() - start) / 1_000_000, connections.get(), network.usage());
  }

  /** The servers' CPU time so far, without their JIT compilers'. */
  private long serverNanos() throws IOException {
    for (int node = 0; node < nodeKeys.size(); node++) {
      try (Stream<Path> threads = Files.list(Path.of("/proc/" + cluster.pid(node) + "/task"))) {
        for (Path thread : threads.toList()) {
          readThread(thread);
        }
      }
    }
    return lastSeen.values().stream().mapToLong(Long::longValue).sum();
  }

  private void readThread(Path thread) throws IOException {
    try {
      if (!Files.readString(thread.resolve("comm")).contains("Compiler")) {
        String line = Files.readString(thread.resolve("schedstat"));
        lastSeen.put(thread, Long.parseLong(line.substring(0, line.indexOf(' '))));
      }
    } catch (IOException e) {
      if (Files.exists(thread)) {
        throw e;
      }
    }
  }

  private static void check(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalStateException(problem);
    }
  }
}
