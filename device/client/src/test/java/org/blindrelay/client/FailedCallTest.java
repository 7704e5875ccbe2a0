package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Item;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each call of a device meets one failure, at each of its reads, writes and fsyncs in turn. What
 * returned stays, and what threw leaves nothing: at once, after more work, and after a restart.
 */
@Tag("slow")
class FailedCallTest {
  private static final long SEED = 1;
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS =
      DeviceOptions.defaults().withoutFsync().withBundleLimit(3);
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final MemoryEngine TEMPLATE = new MemoryEngine();

  @TempDir static Path dir;
  private static String request;
  private static byte[] export;

  /** {@code inSteps} if it may keep a part, which the same call then completes. */
  private record Call(String name, boolean inSteps, Consumer<Device> on) {
    Call(String name, Consumer<Device> on) {
      this(name, false, on);
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private static DeviceOptions on(FailingDisk disk) {
    return OPTIONS.withPlatform(disk);
  }

  private static Path fresh() {
    return dir.resolve("n" + NAMES.incrementAndGet());
  }

  private static byte[] noise(int bytes) {
    byte[] noise = new byte[bytes];
    new Random(SEED + bytes).nextBytes(noise);
    return noise;
  }

  private static Space aurora(Device device) {
    return device.space("aurora");
  }

  private static Document report(Device device) {
    return aurora(device).document("report");
  }

  @BeforeAll
  static void prepare() {
    DeviceOptions options = on(new FailingDisk(TEMPLATE));
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), KEY, "o", options);
        Device mate = Device.request(dir.resolve("mate"), KEY, "mate", OPTIONS);
        Device guest = Device.request(fresh(), KEY, "guest", OPTIONS);
        Device newcomer = Device.request(fresh(), KEY, "newcomer", OPTIONS)) {
      request = newcomer.enrolmentRequest();
      admin.enroll(guest.enrolmentRequest());
      mate.join(admin.enroll(mate.enrolmentRequest()));
      admin.createSpace("aurora").add("mate", Role.WRITER);
      report(admin).put("{\"hull\": \"sound\", \"rows\": [1]}");
      report(admin).attach("bow", noise(140_000));
      sync(mate, admin, new SyncListener() {});
      for (int i = 2; i < 5; i++) {
        report(admin).patch("[{\"op\": \"add\", \"path\": \"/rows/-\", \"value\": " + i + "}]");
      }
      Document large = aurora(mate).document("large");
      large.put("{}");
      for (int i = 0; i < 3; i++) {
        String field = "/f" + i;
        large.edit(edit -> edit.set(field, "x".repeat(70_000)));
      }
      large.attach("stern", noise(1000));
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      aurora(mate).exportJsonLines(lines);
      export =
          String.join(
                  "\n", lines.toString(UTF_8).lines().filter(l -> !l.contains("report")).toList())
              .getBytes(UTF_8);
      mate.files().write(dir.resolve("work"));
    }
  }

  static Stream<Call> calls() {
    return Stream.of(
        new Call("put", device -> aurora(device).document("new").put("{\"a\": 1}")),
        new Call("edit", device -> report(device).edit(edit -> edit.set("/hull", "cracked"))),
        new Call("delete", device -> report(device).delete()),
        new Call("undo", device -> report(device).undo()),
        new Call("attach", device -> report(device).attach("keel", noise(150_000))),
        new Call("attach in batches", device -> report(device).attach("film", noise(2_100_000))),
        new Call("look", device -> report(device).attachment("bow", new ByteArrayOutputStream())),
        new Call(
            "import",
            device ->
                aurora(device)
                    .importJsonLines(new ByteArrayInputStream(export), ImportOptions.defaults())),
        new Call("declare", device -> aurora(device).declare(Index.field("hull", "/hull"))),
        new Call("unfollow", device -> aurora(device).unfollow()),
        new Call("create", device -> device.createSpace("borealis")),
        new Call("enrol", device -> device.enroll(request)),
        new Call("add", device -> aurora(device).add("guest", Role.READER)),
        new Call("remove", device -> aurora(device).remove("mate")),
        new Call("promote", device -> device.organization().promote("mate")),
        new Call("revoke", device -> device.organization().revoke("mate", false)),
        new Call("relock", device -> device.changeUnlock(KEY)),
        new Call("write a file", device -> device.files().write(fresh())),
        new Call("read a file", true, device -> device.files().read(dir.resolve("work"))));
  }

  /** All that a user can see, but for the documents that the test adds to go on. */
  private static Map<String, Object> state(Device device) {
    Map<String, Object> state = new TreeMap<>();
    for (EnrolledDevice each : device.organization().devices()) {
      state.put("device " + each.name(), each.toString());
    }
    for (Space space : device.spaces()) {
      state.put(space.name(), List.of(space.members(), space.indexes(), space.isFollowed()));
    }
    for (String name : aurora(device).documents()) {
      Document document = aurora(device).document(name);
      state.put(name, List.of(document.json().hashCode(), document.history().size()));
      for (String file : document.attachments()) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        document.attachment(file, content);
        state.put(name + "/" + file, Arrays.hashCode(content.toByteArray()));
      }
    }
    state.remove("later");
    return state;
  }

  private static Path copyOfTemplate() throws IOException {
    Path home = Files.createDirectory(fresh());
    try (Stream<Path> files = Files.list(dir.resolve("admin"))) {
      for (Path file : files.toList()) {
        Files.copy(file, home.resolve(file.getFileName()));
      }
    }
    return home;
  }

  private static void delete(Path home) throws IOException {
    try (Stream<Path> files = Files.list(home)) {
      files.forEach(file -> file.toFile().delete());
    }
  }

  @ParameterizedTest
  @MethodSource("calls")
  void whatReturnedStaysAndWhatThrewLeavesNothing(Call call) throws IOException {
    Map<String, Object> before;
    Map<String, Object> after;
    try (Device device = Device.open(copyOfTemplate(), KEY, on(new FailingDisk(TEMPLATE.copy())))) {
      before = state(device);
      call.on.accept(device);
      after = state(device);
    }
    Random random = new Random(SEED);
    for (Runnable fault : List.<Runnable>of(FailedCallTest::ioError, FailedCallTest::noMemory)) {
      int k = 1;
      while (strikes(call, k, fault, before, after, random)) {
        k++;
      }
      assertThat(k).isGreaterThan(1);
    }
  }

  private static void ioError() {
    throw new StoreException("input/output error");
  }

  private static void noMemory() {
    throw new OutOfMemoryError("made up");
  }

  /** Returns false once the call has fewer than k steps. */
  private static boolean strikes(
      Call call,
      int k,
      Runnable fault,
      Map<String, Object> before,
      Map<String, Object> after,
      Random random)
      throws IOException {
    Path home = copyOfTemplate();
    FailingDisk disk = new FailingDisk(TEMPLATE.copy());
    String step = call + ", step " + k;
    Map<String, Object> expected = after;
    boolean goesOn = call.inSteps || random.nextInt(4) > 0;
    MemoryEngine atPowerCut;
    try (Device device = Device.open(home, KEY, on(disk))) {
      disk.strike(k, fault);
      try {
        call.on.accept(device);
      } catch (BlindrelayException | OutOfMemoryError e) {
        assertThat(disk.disarm()).as("%s threw %s unprovoked", step, e).isTrue();
        expected = before;
      }
      if (!disk.disarm()) {
        return false;
      }
      if (goesOn) {
        if (!call.inSteps) {
          assertThat(state(device)).as(step).isEqualTo(expected);
        }
        if (expected == before && (call.inSteps || random.nextBoolean())) {
          call.on.accept(device);
          expected = after;
        }
        aurora(device).follow();
        Core core = Internals.core(device);
        core.run(() -> core.following().coverage().readFromCluster(core.spaceId("aurora")));
        aurora(device).document("later").put("{}");
        device.files().write(home.resolve("stick"));
        if (expected.get("aurora").toString().endsWith("false]")) {
          aurora(device).unfollow();
        }
      }
      atPowerCut = disk.rows.copy();
    }
    FailingDisk restarted = random.nextBoolean() ? disk : new FailingDisk(atPowerCut);
    try (Device device = Device.open(home, KEY, on(restarted))) {
      assertThat(state(device)).as(step).isEqualTo(expected);
      assertThat(aurora(device).document("later").exists()).as(step).isEqualTo(goesOn);
    }
    delete(home);
    return true;
  }

  /** Syncs a copy of the administrator with its mate, and calls the listener for the first item. */
  private static void syncWithMate(Device device, Runnable listener) {
    List<Item> heard = new ArrayList<>();
    SyncListener first =
        new SyncListener() {
          @Override
          public void stored(Item item) {
            if (heard.add(item) && heard.size() == 1) {
              listener.run();
            }
          }
        };
    try (Device mate = Device.open(dir.resolve("mate"), KEY, OPTIONS)) {
      sync(device, mate, first);
    }
  }

  private static void sync(Device device, Device peer, SyncListener listener) {
    try (PeerServer server =
        peer.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      device.syncWithPeer(
          "127.0.0.1:" + server.port(), SyncOptions.defaults().withListener(listener));
    }
  }

  @Test
  void anEditInASyncsListenerIsOnTheDiskWhenItReturns() throws IOException {
    Path home = copyOfTemplate();
    FailingDisk disk = new FailingDisk(TEMPLATE.copy());
    List<MemoryEngine> atPowerCut = new ArrayList<>();
    try (Device device = Device.open(home, KEY, on(disk))) {
      syncWithMate(
          device,
          () -> {
            aurora(device).document("log").put("{}");
            atPowerCut.add(disk.rows.copy());
          });
    }
    try (Device device = Device.open(home, KEY, on(new FailingDisk(atPowerCut.get(0))))) {
      assertThat(aurora(device).document("log").exists()).isTrue();
    }
  }

  @Test
  void anEditFunctionCannotChangeTheDeviceBesideItsTransaction() throws IOException {
    try (Device device = Device.open(copyOfTemplate(), KEY, on(new FailingDisk(TEMPLATE.copy())))) {
      Map<String, Object> before = state(device);
      Space aurora = aurora(device);
      assertThatThrownBy(() -> report(device).edit(edit -> aurora.add("guest", Role.READER)))
          .hasMessageContaining("use only the transaction");
      assertThat(state(device)).isEqualTo(before);
    }
  }
}
