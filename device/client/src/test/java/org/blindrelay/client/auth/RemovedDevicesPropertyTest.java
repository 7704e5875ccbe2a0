package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Grant;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Administrators grant, demote and remove each other while they see only some of each other's work,
 * so many removals are undone. Every item reaches every device, as through a host that ignores
 * removals. The checks ask only which record follows which, and who can open which key.
 */
@Tag("slow")
class RemovedDevicesPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 25);
  private static final int STEPS = 50;

  @Test
  void noRemovedDeviceGetsALaterKey() {
    int undone = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        History history = new History(new Office(seed));
        history.play();
        history.checkLaterKeysFollowAGrant();
        history.checkTheThiefReadsNothingNew();
        undone += history.theftWasUndone() ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(undone).as("histories that undo the thief's removal").isGreaterThan(SEEDS / 4);
  }

  private static final class History {
    final Office office;
    final Random random;
    final List<Core> honest = new ArrayList<>();
    final Core thief;
    final Core puppet;
    final Hash theft;
    final Set<Hash> usedByTheHonest = new HashSet<>();

    /** Ann removes an administrator's stolen tablet, which nobody ever grants again. */
    History(Office office) {
      this.office = office;
      random = office.random;
      Core ann = office.member("ann", Role.ADMIN);
      honest.addAll(List.of(ann, office.admin, office.member("bob", Role.ADMIN)));
      Stream.of("cy", "di").forEach(name -> honest.add(office.member(name, Role.WRITER)));
      thief = office.member("thief", Role.ADMIN);
      puppet = office.enrol("puppet");
      office.carry(office.admin, ann);
      ann.remove(office.space, "thief");
      theft = access(ann).rights().removals().get(0).id();
      if (random.nextInt(4) > 0) {
        office.admin.remove(office.space, "ann");
      }
    }

    void play() {
      for (int step = 0; step < STEPS; step++) {
        if (random.nextInt(4) == 0) {
          steal();
        } else {
          act(any(honest), any(honest), "step" + step);
        }
      }
      String kit = office.admin.with(parts -> parts.administration.exportRecoveryKey());
      Core root = Core.recover(new MemoryEngine(), office.fork(), 1, kit);
      honest.add(root);
      office.settle(everyone());
      write(root, "last");
      office.settle(everyone());
    }

    void act(Core device, Core other, String field) {
      Role role = access(device).rights().role(id(device));
      boolean able = role != null && office.hasKey(device, office.space);
      int choice = random.nextInt(10);
      if (choice < 5) {
        office.carry(other, device);
      } else if (able && choice < 8 && role.includes(Role.WRITER)) {
        write(device, field);
      } else if (able && role == Role.ADMIN && !device.equals(other)) {
        Membership membership = device.with(parts -> parts.membership(office.space));
        Grantee grantee =
            new Grantee(other.identity().name(), keys(other), any(List.of(Role.values())));
        device.run(
            random.nextBoolean()
                ? () -> membership.grant(List.of(grantee))
                : () -> membership.removeDevices(List.of(id(other)), false));
      }
    }

    void write(Core device, String field) {
      office.write(device, field);
      usedByTheHonest.add(office.context(device).epoch());
    }

    /** The thief signs, with no regard for its standing, whatever might bring it a key. */
    void steal() {
      office.carry(any(honest), thief);
      if (!access(thief).has(theft)) {
        return;
      }
      Hash newest = access(thief).epochs().get(access(thief).epochs().size() - 1).id();
      switch (random.nextInt(3)) {
        case 0 -> {
          Grant grant = new Grant(keys(random.nextBoolean() ? thief : puppet), Role.ADMIN);
          sign(new Action.Add(List.of(office.space), List.of(grant), new byte[0]), Wrapping.NONE);
        }
        case 1 ->
            sign(new Action.Request(List.of(newest), keys(thief).encryptionKey()), Wrapping.NONE);
        default -> {
          ContentKey key = ContentKey.generate(random);
          List<DeviceKeys> all = Stream.of(everyone()).map(History::keys).toList();
          sign(
              new Action.Rotate(key.commitment(), List.of(newest), new byte[0]),
              Wrapping.wrap(office.space, id(thief), List.of(key), all, random));
        }
      }
      office.carry(thief, any(honest));
    }

    void sign(Action action, Wraps wraps) {
      SpaceAccess access = access(thief);
      Hash authority = any(access.rights().allGrants(id(thief))).id();
      thief.with(
          parts ->
              parts.recorder.publish(
                  AccessRecord.sign(
                      office.space, thief.signer(), authority, access.heads(), action, wraps),
                  wraps,
                  new Batch()));
    }

    void checkLaterKeysFollowAGrant() {
      SpaceAccess access = access(thief);
      for (AccessRecord removal : access.rights().removals()) {
        PublicKey target = ((Action.Remove) removal.action()).device();
        boolean grantedAgain =
            access.rights().allGrants(target).stream()
                .anyMatch(g -> !g.author().equals(target) && access.follows(g.id(), removal.id()));
        for (Core device : honest) {
          if (id(device).equals(target) && !grantedAgain) {
            assertThat(usedAfter(removal.id())).noneMatch(epoch -> office.hasKey(device, epoch));
          }
        }
      }
    }

    void checkTheThiefReadsNothingNew() {
      assertThat(usedAfter(theft))
          .isNotEmpty()
          .noneMatch(epoch -> office.hasKey(thief, epoch) || office.hasKey(puppet, epoch));
    }

    boolean theftWasUndone() {
      return !access(thief).rights().takesEffect(theft);
    }

    List<Hash> usedAfter(Hash removal) {
      return usedByTheHonest.stream().filter(e -> access(thief).follows(e, removal)).toList();
    }

    Core[] everyone() {
      return Stream.concat(honest.stream(), Stream.of(thief, puppet)).toArray(Core[]::new);
    }

    SpaceAccess access(Core device) {
      return device.verifiedStore().access(office.space);
    }

    <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    static PublicKey id(Core device) {
      return device.identity().id();
    }

    static DeviceKeys keys(Core device) {
      return device.identity().keys();
    }
  }
}
