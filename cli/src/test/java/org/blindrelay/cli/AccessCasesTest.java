package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Item;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Grants, removals and keys, through the client library and three server processes. */
@Tag("slow")
class AccessCasesTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final SyncOptions SYNC = SyncOptions.defaults().withTimeout(Duration.ofMinutes(2));

  @TempDir static Path dir;
  private static final List<Device> open = new ArrayList<>();
  private static LocalCluster cluster;
  private static Device admin;

  @BeforeAll
  static void startACluster() {
    admin =
        Internals.createOrganization(
            dir.resolve("admin"), KEY, "Tidewater", DeviceOptions.defaults());
    open.add(admin);
    cluster =
        LocalCluster.create(
            dir.resolve("c"),
            3,
            LocalCluster.freeBasePort(),
            admin.organizationJson(),
            LocalCluster.Options.defaults());
    cluster.up();
    admin.connect(cluster.clusterJson());
  }

  @AfterAll
  static void stopIt() {
    open.forEach(Device::close);
    cluster.down();
  }

  @Test
  void noEditIsAckedBeforeItsKeyCanBeFetched() {
    Space space = admin.createSpace("dying");
    Device dying = member(space, "dying", Role.ADMIN);
    Device reader = member(space, "dying-reader", Role.READER);
    member(space, "dying-leaver", Role.WRITER);
    Map<String, Role> crowd = new HashMap<>();
    for (int i = 0; i < 70; i++) {
      Core extra = Core.request(new MemoryEngine(), new Random(i), 1, "crowd-" + i);
      admin.enroll(extra.enrolmentRequest());
      crowd.put("crowd-" + i, Role.READER);
    }
    space.add(crowd); // Enough members for the wraps to lie in parts of their own.
    sync(admin, dying);
    dying.space("dying").withoutSync().remove("dying-leaver");
    dying.space("dying").document("report").put("{\"under\":\"new key\"}");
    SyncListener diesAtFirstAckedEdit =
        new SyncListener() {
          @Override
          public void acked(Item item) {
            if (item instanceof Bundle) {
              throw new IllegalStateException("the tablet dies");
            }
          }
        };
    assertThatThrownBy(() -> dying.sync(SYNC.withListener(diesAtFirstAckedEdit)))
        .hasMessageContaining("the tablet dies");
    sync(reader);
    assertThat(report(reader, space)).isEqualTo("{\"under\":\"new key\"}");
  }

  @Test
  void aShipmatesWorkStaysAndTheRemovedMembersIsHeldUntilAdmitted() {
    Space space = admin.createSpace("at-sea");
    Device leaver = member(space, "leaver", Role.WRITER);
    Device mate = member(space, "mate", Role.WRITER);
    space.withoutSync().remove("leaver");
    sync(admin);
    leaver.space("at-sea").document("report").put("{\"leaver\":1}");
    try (PeerServer server =
        mate.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      leaver.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }
    mate.space("at-sea").document("report").overwrite("{\"leaver\":1,\"mate\":2}");
    leaver.space("at-sea").document("unsent").put("{\"kept\":true}");
    sync(mate, admin);
    sync(leaver);
    assertThat(List.of(report(mate, space), report(admin, space))).containsOnly("{\"mate\":2}");
    assertThat(leaver.status().notices()).anyMatch(notice -> notice.contains("was removed"));
    assertThat(leaver.status().heldChanges()).isEqualTo(2);
    assertThat(leaver.status().unackedChanges()).isZero();

    space.admit(space.held().stream().map(HeldEdits::bundle).toList());
    sync(admin, mate);
    assertThat(report(mate, space)).isEqualTo("{\"leaver\":1,\"mate\":2}");
    sync(leaver);
    assertThat(report(leaver, space)).as("its own admitted edit alone").isEqualTo("{\"leaver\":1}");
    assertThat(leaver.space("at-sea").document("unsent").exists()).as("still held").isFalse();
    assertThat(leaver.status().heldChanges()).isOne();
    assertThat(space.inspect(space.held().get(0).bundle()))
        .singleElement()
        .asString()
        .contains("unsent");
  }

  @Test
  void aSyncedDeviceAddedToAnOldSpaceReadsAllItsEpochsAfterOneSync() {
    Device late = member(admin.createSpace("other"), "late", Role.READER);
    Space space = admin.createSpace("old");
    for (String name : List.of("first", "second", "third")) {
      space.document(name).put("{\"by\":\"" + name + "\"}");
      member(space, name, Role.READER);
      space.withoutSync().remove(name);
    }
    sync(admin, late);
    assertThat(late.spaces()).extracting(Space::name).containsExactly("other");
    space.add("late", Role.READER);
    sync(admin, late);
    assertThat(late.space("old").documents()).containsExactly("first", "second", "third");
    assertThat(late.space("old").document("second").json()).contains("second");
  }

  @Test
  void aDeviceThatAThiefRemovedComesBackWithOneGrant() {
    Space space = admin.createSpace("stolen");
    Device thief = member(space, "thief", Role.ADMIN);
    Device victim = member(space, "victim", Role.WRITER);
    sync(thief);
    thief.space("stolen").withoutSync().remove("victim");
    sync(thief);
    victim.sync(SYNC);
    assertThat(victim.space("stolen").role()).isNull();
    space.withoutSync().remove("thief");
    space.document("report").put("{\"safe\":true}");
    sync(admin);
    assertThat(admin.status().notices())
        .anyMatch(notice -> notice.contains("thief removed victim"));
    space.add("victim", Role.WRITER);
    sync(admin, victim);
    assertThat(victim.space("stolen").role()).isEqualTo(Role.WRITER);
    assertThat(report(victim, space)).isEqualTo("{\"safe\":true}");
  }

  @Test
  void aDeviceOfAnotherOrganizationGetsNothing() {
    try (Device stranger =
        Internals.createOrganization(
            dir.resolve("stranger"), KEY, "Other", DeviceOptions.defaults())) {
      stranger.connect(cluster.clusterJson());
      SyncResult result = stranger.sync(SYNC);
      assertThat(result.upToDate()).isFalse();
      assertThat(result.problems()).anyMatch(problem -> problem.contains("organization"));
    }
  }

  private static Device member(Space space, String name, Role role) {
    Device device = Device.request(dir.resolve(name), KEY, name, DeviceOptions.defaults());
    open.add(device);
    device.join(admin.enroll(device.enrolmentRequest()));
    space.add(name, role);
    sync(admin, device);
    return device;
  }

  private static void sync(Device... devices) {
    for (Device device : devices) {
      SyncResult result = device.sync(SYNC);
      assertThat(result.upToDate()).as("%s: %s", device.name(), result.problems()).isTrue();
    }
  }

  private static String report(Device device, Space space) {
    return device.space(space.name()).document("report").json();
  }
}
