package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories in which devices sign anything admissible, at any point of the past. */
class RightsPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final List<String> NAMES = List.of("ann", "bob", "cy", "di", "ed", "flo");

  private record Power(String device, Statement grant) {}

  /** One seed's history so far. */
  private static final class History {
    final Scene scene = new Scene();
    final List<Power> powers = new ArrayList<>(List.of(new Power("ann", scene.founding)));
    final Random random;

    History(int seed) {
      random = new Random(seed);
      for (int step = 0; step < 24; step++) {
        act(any(powers), any(NAMES));
      }
    }

    void act(Power power, String target) {
      Statement[] after = {any(scene.records), any(scene.records)};
      if (random.nextInt(3) == 0) {
        scene.remove(power.device, power.grant, target, after);
      } else {
        Role role = random.nextInt(4) == 0 ? Role.WRITER : Role.ADMIN;
        Statement grant = scene.add(power.device, power.grant, target, role, after);
        if (role == Role.ADMIN) {
          powers.add(new Power(target, grant));
        }
      }
    }

    <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    /** The grants under which work has effect. An undone removal may still suspend them. */
    List<Hash> unendedGrants() {
      Rights rights = scene.load(scene.records).rights();
      return NAMES.stream()
          .map(scene::id)
          .flatMap(
              device ->
                  rights.allGrants(device).stream()
                      .map(AccessRecord::id)
                      .filter(id -> rights.stands(id) && rights.endings(device, id).isEmpty()))
          .toList();
    }

    Map<String, Role> roles() {
      return scene.roles(scene.load(scene.records));
    }
  }

  @Test
  void everyDeliveryOrderGivesTheSameRights() {
    int cycles = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      SpaceAccess expected = history.scene.load(history.scene.records);
      for (int order = 0; order < 5; order++) {
        SpaceAccess actual = history.scene.load(history.scene.shuffled(history.random));
        assertThat(verdicts(history, actual))
            .as("seed %d", seed)
            .isEqualTo(verdicts(history, expected));
      }
      Rights rights = expected.rights();
      cycles += rights.removals().stream().anyMatch(each -> rights.isInCycle(each.id())) ? 1 : 0;
    }
    assertThat(cycles).as("histories with a cycle").isGreaterThan(SEEDS / 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoRemovalsThatCiteARevocationOrCloseAHistoryOrADemotion(boolean overruling) {
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      Scene scene = history.scene;
      for (int step = 0; step < 8; step++) {
        Power power = history.any(history.powers);
        String target = history.any(NAMES);
        PublicKey id = scene.id(target);
        List<Hash> overruled = overruling ? List.of(history.any(scene.records).id()) : List.of();
        byte[] revocation = scene.revocation(overruling ? history.any(NAMES) : "ann", target);
        Action removal =
            history.any(
                List.of(
                    Action.Remove.closing(
                        id,
                        List.of(),
                        overruled,
                        new Action.Demotion(history.any(scene.records).id(), Role.WRITER)),
                    Action.Remove.ofRevoked(id, List.of(), overruled, revocation),
                    new Action.Remove(id, List.of(), List.of(scene.founding.id()), false)));
        scene.sign(power.device, power.grant, removal, history.any(scene.records));
        history.act(history.any(history.powers), history.any(NAMES));
      }
      assertThat(verdicts(history, scene.load(scene.shuffled(history.random))))
          .as("seed %d", seed)
          .isEqualTo(verdicts(history, scene.load(scene.records)));
    }
  }

  @Test
  void soDoAdmissionsOfRecords() {
    int changed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      Scene scene = history.scene;
      for (int step = 0; step < 2; step++) {
        Power power = history.any(history.powers);
        List<Statement> past = List.copyOf(scene.records);
        List<Hash> named =
            past.stream().filter(each -> history.random.nextBoolean()).map(Statement::id).toList();
        Statement[] after = past.stream().skip(16L * step).toArray(Statement[]::new);
        List<Hash> before = history.unendedGrants();
        scene.sign(power.device, power.grant, new Action.Admit(named), after);
        changed += history.unendedGrants().equals(before) ? 0 : 1;
        history.act(history.any(history.powers), history.any(NAMES));
      }
      assertThat(verdicts(history, scene.load(scene.shuffled(history.random))))
          .as("seed %d", seed)
          .isEqualTo(verdicts(history, scene.load(scene.records)));
    }
    assertThat(changed).as("admissions that mattered").isGreaterThan(SEEDS / 20);
  }

  /** Work must neither outlast the role that a stand-in gives, nor fall while that is whole. */
  @Test
  void aStandInIsAsGoodAsTheGrantAndAnUntouchedOneIsNeverPassedOver() {
    int ofHigherRoles = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      Scene scene = history.scene;
      for (int step = 0; step < 16; step++) {
        Power power = history.any(history.powers);
        Statement[] after = {
          history.any(scene.records), scene.records.get(scene.records.size() - 1)
        };
        Role role = history.any(List.of(Role.values()));
        scene.add(power.device, power.grant, "gus", role, Arrays.copyOf(after, 1 + step % 2));
        if (history.random.nextInt(12) == 0) {
          scene.remove(power.device, power.grant, "gus", history.any(scene.records));
        }
      }
      SpaceAccess access = scene.load(scene.records);
      Rights shuffled = scene.load(scene.shuffled(history.random)).rights();
      PublicKey gus = scene.id("gus");
      for (AccessRecord grant : access.rights().allGrants(gus)) {
        List<AccessRecord> standIns = access.rights().standIns(gus, grant);
        assertThat(shuffled.standIns(gus, grant).stream().map(AccessRecord::id))
            .as("seed %d", seed)
            .containsExactlyInAnyOrderElementsOf(standIns.stream().map(AccessRecord::id).toList());
        for (AccessRecord other : access.rights().allGrants(gus)) {
          boolean couldDo =
              other.gives(gus, grant.roleOf(gus))
                  && access.rights().stands(other.id())
                  && !access.follows(other.id(), grant.id());
          Set<Hash> ofOther = blows(access, gus, other, grant.roleOf(gus));
          Set<Hash> ofGrant = blows(access, gus, grant, grant.roleOf(gus));
          if (standIns.contains(other)) {
            assertThat(couldDo && ofGrant.containsAll(ofOther)).as("seed %d", seed).isTrue();
            ofHigherRoles += other.roleOf(gus) == grant.roleOf(gus) ? 0 : 1;
          } else {
            assertThat(couldDo && ofGrant.isEmpty() && ofOther.isEmpty() && isPlain(access, gus))
                .as("seed %d", seed)
                .isFalse();
          }
        }
      }
    }
    assertThat(ofHigherRoles).isGreaterThan(SEEDS / 20);
  }

  /** The removals and the unclosed demotions below a role that bear on work under a grant. */
  private static Set<Hash> blows(
      SpaceAccess access, PublicKey device, AccessRecord grant, Role role) {
    Set<Hash> blows = new HashSet<>();
    access.rights().endings(device, grant.id()).forEach(removal -> blows.add(removal.id()));
    Stream.concat(
            access.rights().unclosedDemotions(device).stream(),
            access.rights().suspendedDemotions(device).stream())
        .filter(lower -> !lower.gives(device, role) && !access.follows(grant.id(), lower.id()))
        .forEach(lower -> blows.add(lower.id()));
    return blows;
  }

  /** Whether nobody tried to remove the device, and no grant of it is suspended. */
  private static boolean isPlain(SpaceAccess access, PublicKey device) {
    Rights rights = access.rights();
    List<AccessRecord> standing = new ArrayList<>(rights.allGrants(device));
    standing.removeIf(grant -> !rights.stands(grant.id()));
    return rights.removalsOf(device).isEmpty() && rights.liveGrants(device).equals(standing);
  }

  private static List<Object> verdicts(History history, SpaceAccess access) {
    List<Object> verdicts = new ArrayList<>(List.of(history.scene.roles(access), access.heads()));
    for (Statement record : history.scene.records) {
      verdicts.add(access.rights().stands(record.id()));
      verdicts.add(access.rights().takesEffect(record.id()));
    }
    return verdicts;
  }

  @Test
  void afterTheRecoveryKeyClosesADevicesHistoryNoBackdatingChangesARoleOrEndsAGrant() {
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      String thief = history.any(history.powers).device;
      Statement[] all = history.scene.records.toArray(Statement[]::new);
      List<Hash> forGood = List.of(history.scene.founding.id());
      history.scene.sign(
          "root",
          history.scene.founding,
          new Action.Remove(history.scene.id(thief), List.of(), forGood, false),
          all);
      Map<String, Role> before = history.roles();
      List<Hash> unended = history.unendedGrants();
      history.powers.removeIf(power -> !power.device.equals(thief));
      for (int step = 0; step < 12; step++) {
        history.act(history.any(history.powers), history.any(NAMES));
      }
      assertThat(history.unendedGrants()).as("seed %d", seed).isEqualTo(unended);
      assertThat(history.roles()).as("seed %d", seed).isEqualTo(before).doesNotContainKey(thief);
    }
  }

  /** Its removals may have been honest ones, made at sea. */
  @Test
  void afterTheRecoveryKeyRemovesADeviceBackdatingCanOnlySuspend() {
    int suspensions = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      Scene scene = history.scene;
      String thief = history.any(history.powers).device;
      scene.remove("root", scene.founding, thief, scene.records.toArray(Statement[]::new));
      Map<String, Role> before = history.roles();
      List<Hash> unended = history.unendedGrants();
      history.powers.removeIf(power -> !power.device.equals(thief));
      for (int step = 0; step < 12; step++) {
        history.act(history.any(history.powers), history.any(NAMES));
      }
      Map<String, Role> after = history.roles();
      assertThat(history.unendedGrants()).as("seed %d", seed).isEqualTo(unended);
      assertThat(after).as("seed %d", seed).doesNotContainKey(thief);
      assertThat(before.keySet()).as("seed %d", seed).containsAll(after.keySet());
      for (String name : before.keySet()) {
        if (after.containsKey(name)) {
          assertThat(before.get(name).includes(after.get(name))).as("seed %d", seed).isTrue();
        } else {
          assertThat(scene.suspended()).as("seed %d", seed).contains(name);
          suspensions++;
        }
      }
    }
    assertThat(suspensions).isGreaterThan(SEEDS / 20);
  }

  @Test
  void aThiefThatAnAdministratorRemovedNeverGetsItselfOrAPuppetIn() {
    List<String> gang = List.of("thief", "puppet", "dummy");
    for (int seed = 0; seed < SEEDS; seed++) {
      History history = new History(seed);
      Scene scene = history.scene;
      Statement[] all = scene.records.toArray(Statement[]::new);
      Statement boss = scene.add("root", scene.founding, "boss", Role.ADMIN, all);
      Statement thief = scene.add("boss", boss, "thief", Role.ADMIN);
      scene.remove("boss", boss, "thief", thief);
      history.powers.clear();
      history.powers.add(new Power("thief", thief));
      for (int step = 0; step < 16; step++) {
        String target = history.random.nextInt(4) == 0 ? "boss" : history.any(gang);
        history.act(history.any(history.powers), target);
      }
      assertThat(history.roles().keySet()).as("seed %d", seed).noneMatch(gang::contains);

      // A revocation is public, so the gang can cite that of the remover.
      Power power = history.any(history.powers);
      Action citing =
          Action.Remove.ofRevoked(scene.id("boss"), List.of(), List.of(), scene.revocation("boss"));
      scene.sign(power.device, power.grant, citing, power.grant);
      assertThat(history.roles().keySet()).as("seed %d", seed).noneMatch(gang::contains);
    }
  }
}
