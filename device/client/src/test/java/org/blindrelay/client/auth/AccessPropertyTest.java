package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

/**
 * Devices edit, grant, remove and admit while seeing only some of each other's work, so removed
 * devices backdate freely. Items reach everyone, as through a host that ignores removals.
 */
class AccessPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 25);
  private static final int STEPS = 60;

  @Test
  void rightsKeysAndDocumentsAgreeInEveryDeliveryOrder() {
    int withHeldEdits = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        withHeldEdits += agrees(new Office(seed)) ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(withHeldEdits).isGreaterThan(SEEDS / 4);
  }

  private static boolean agrees(Office office) {
    String kit = office.admin.with(parts -> parts.administration.exportRecoveryKey());
    List<Core> devices = new ArrayList<>(List.of(office.admin));
    Stream.of("ann", "bob").forEach(name -> devices.add(office.member(name, Role.ADMIN)));
    Stream.of("cy", "di").forEach(name -> devices.add(office.member(name, Role.WRITER)));
    devices.add(office.enrol("ed"));
    for (int step = 0; step < STEPS; step++) {
      act(office, devices, step);
    }
    Core root = Core.recover(new MemoryEngine(), office.fork(), 1, kit);
    devices.add(root);
    office.settle(devices.toArray(Core[]::new));
    office.write(root, "last");
    office.settle(devices.toArray(Core[]::new));

    Hash epoch = office.context(root).epoch();
    List<Core> members = new ArrayList<>(devices);
    members.removeIf(
        each -> !root.verifiedStore().access(office.space).isMember(each.identity().id()));
    assertThat(devices).allMatch(each -> office.hasKey(each, epoch) == members.contains(each));
    for (int order = 0; order < 2; order++) {
      Core replay = Core.recover(new MemoryEngine(), office.fork(), 1, kit);
      deliverShuffled(office, root, replay);
      members.add(replay);
    }
    for (Core member : members) {
      assertThat(member.missingKeys(office.space)).isEmpty();
      assertThat(view(office, member)).isEqualTo(view(office, root));
    }
    assertThat(office.fields(root)).contains("last");
    return !office.held(root).isEmpty();
  }

  private static void act(Office office, List<Core> devices, int step) {
    Random random = office.random;
    Core device = devices.get(random.nextInt(devices.size()));
    Core other = devices.get(random.nextInt(devices.size()));
    Grantee grantee =
        new Grantee(
            other.identity().name(),
            other.identity().keys(),
            List.of(Role.values()).get(random.nextInt(3)));
    Membership membership = device.with(parts -> parts.membership(office.space));
    Role role = device.verifiedStore().access(office.space).rights().role(device.identity().id());
    boolean able = role != null && office.hasKey(device, office.space);
    int choice = random.nextInt(10);
    if (choice < 4) {
      office.carry(other, device);
    } else if (able && choice < 7 && role.includes(Role.WRITER)) {
      office.write(device, "step" + step);
    } else if (able && role == Role.ADMIN && !device.equals(other)) {
      device.caughtUp(office.space);
      switch (random.nextInt(5)) {
        case 0 -> device.run(() -> membership.grant(List.of(grantee)));
        case 1 -> device.run(() -> membership.grantOwn(grantee));
        case 2, 3 ->
            device.run(() -> membership.removeDevices(List.of(grantee.keys().id()), false));
        default -> office.admitAll(device);
      }
    }
  }

  /** One item at a time, reading in between, so that caches built on part of the set are tested. */
  private static void deliverShuffled(Office office, Core from, Core to) {
    List<Item> left = Office.items(from, office.space);
    while (!left.isEmpty()) {
      int pick = office.random.nextInt(left.size());
      if (to.verifiedStore().missingNeeds(left.get(pick)).isEmpty()) {
        Office.deliver(from, List.of(left.remove(pick)), to);
        office.fields(to);
        office.held(to);
      }
    }
  }

  private static List<Object> view(Office office, Core device) {
    byte[] version = device.transact(() -> device.keyring().accessVersion(office.space));
    return List.of(
        office.memberNames(device),
        office.report(device).json(),
        new HashSet<>(office.held(device)),
        Arrays.toString(version));
  }
}
