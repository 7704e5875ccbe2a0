package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.auth.StaffingTest.apply;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Roster;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three administrators, who are often offline, apply rosters. Once all have synced, the merged
 * roster gives nobody more than one of them did, whoever holds more is named to every
 * administrator, and the last roster settles everything in one run.
 */
class RivalRostersPropertyTest {
  private static final List<String> ROLES = List.of("", "reader", "writer", "approver", "admin");
  private static final List<String> PEOPLE = List.of("ann", "bob", "cai");
  private static final List<String> TEAMS = List.of("north", "south", "east");

  /** By person or team, and then by team or space, a rank in {@link #ROLES}. */
  private record Position(Map<List<String>, Integer> entries) {
    int rank(String person, String space) {
      int rank = own(person, space);
      for (String team : TEAMS) {
        rank = Math.max(rank, entry(person, team) == 0 ? 0 : own(team, space));
      }
      return rank;
    }

    private int own(String holder, String space) {
      return Math.max(entry(holder, space), entry(holder, "*"));
    }

    private int entry(String holder, String what) {
      return entries.getOrDefault(List.of(holder, what), 0);
    }

    Position edited(Random random, List<String> spaces) {
      Map<List<String>, Integer> next = new HashMap<>(entries);
      for (int left = 1 + random.nextInt(2); left > 0; left--) {
        String person = pick(random, PEOPLE);
        if (random.nextInt(3) == 0) {
          String moved = pick(random, TEAMS);
          TEAMS.forEach(team -> next.put(List.of(person, team), team.equals(moved) ? 1 : 0));
        } else {
          String holder = random.nextBoolean() ? person : pick(random, TEAMS);
          next.put(List.of(holder, pick(random, spaces)), Math.max(0, random.nextInt(6) - 1));
        }
      }
      return new Position(next);
    }

    Roster.Row[] rows() {
      List<Roster.Row> rows = new ArrayList<>();
      PEOPLE.forEach(person -> rows.add(Roster.device(person, person + "-tablet")));
      entries.forEach(
          (key, rank) -> {
            String person = PEOPLE.contains(key.get(0)) ? key.get(0) : "";
            String team = person.isEmpty() ? key.get(0) : "";
            if (rank > 0) {
              rows.add(
                  TEAMS.contains(key.get(1))
                      ? Roster.member(person, key.get(1))
                      : Roster.Row.of(person, "", "", team, key.get(1), ROLES.get(rank)));
            }
          });
      return rows.toArray(Roster.Row[]::new);
    }
  }

  private static <T> T pick(Random random, List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  /** The first three once failed. */
  static LongStream seeds() {
    return LongStream.concat(
        LongStream.of(22, 113, 178), LongStream.rangeClosed(1, Long.getLong("rosterSeeds", 8)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rivalRostersGiveNoMoreThanOneOfThemAndTheLastSettlesAll(long seed) {
    Random random = new Random(seed);
    HeadOffices offices = new HeadOffices(seed);
    Map<String, PublicKey> devices = new TreeMap<>();
    PEOPLE.forEach(
        each -> devices.put(each, offices.office.enrol(each + "-tablet").identity().id()));
    List<String> spaces = new ArrayList<>(List.of("*", "aurora"));
    Position last = new Position(Map.of());
    apply(offices.first, last.rows());
    offices.syncAll();

    for (int round = 0; round < 5; round++) {
      if (round % 2 == 0) {
        spaces.add("ship" + round);
      }
      Map<Core, Position> own = new HashMap<>();
      List<Position> applied = new ArrayList<>();
      for (int steps = 2 + random.nextInt(4); steps > 0; steps--) {
        Core by = pick(random, offices.all);
        Position base = own.isEmpty() ? last : own.getOrDefault(by, applied.get(0));
        Position next = base.edited(random, spaces);
        boolean isOnline = random.nextInt(3) == 0;
        if (isOnline) {
          offices.sync(by);
        }
        apply(by, next.rows());
        if (isOnline) {
          offices.sync(by);
        }
        own.put(by, next);
        applied.add(next);
      }
      offices.syncAll();
      checkNames(offices);
      devices.forEach((person, device) -> checkMerged(offices, person, device, applied));

      last = applied.get(applied.size() - 1);
      apply(pick(random, offices.all), last.rows());
      offices.syncAll();
      checkSettled(offices, devices, last);
    }
  }

  private static List<SpaceState> spacesOf(Core device) {
    return device.with(parts -> parts.spaces.list());
  }

  private static void checkNames(HeadOffices offices) {
    for (SpaceState space : spacesOf(offices.first)) {
      offices.all.forEach(each -> assertThat(each.spaceId(space.name())).isEqualTo(space.id()));
    }
  }

  private static void checkMerged(
      HeadOffices offices, String person, PublicKey device, List<Position> applied) {
    Core admin = offices.first;
    Entitlements merged = admin.with(parts -> parts.staffing.known().entitlements);
    Function<Hash, Integer> due =
        space ->
            rank(
                merged.in(space.toString()).get(device),
                merged.approversIn(space.toString()).contains(device));
    assertThat(applied)
        .as("the roster that gives %s as much as the merged one", person)
        .anyMatch(roster -> isWithin(admin, due, roster, person));
    if (applied.stream()
        .noneMatch(
            roster -> isWithin(admin, space -> held(admin, space, device), roster, person))) {
      for (Core each : offices.all) {
        assertThat(each.status().notices())
            .anyMatch(notice -> notice.contains(person) || notice.startsWith("More "));
      }
    }
  }

  private static boolean isWithin(
      Core admin, Function<Hash, Integer> ranks, Position roster, String person) {
    return spacesOf(admin).stream()
        .allMatch(
            space -> ranks.apply(space.id()) <= roster.rank(person, Names.base(space.name())));
  }

  private static void checkSettled(
      HeadOffices offices, Map<String, PublicKey> devices, Position last) {
    for (Core admin : offices.all) {
      for (SpaceState space : spacesOf(admin)) {
        devices.forEach(
            (person, device) ->
                assertThat(ROLES.get(held(admin, space.id(), device)))
                    .as("%s in %s", person, space.name())
                    .isEqualTo(ROLES.get(last.rank(person, Names.base(space.name())))));
      }
      Roster roster = new Roster(List.of(last.rows()));
      assertThat(admin.with(parts -> parts.staffing.plan(roster)).steps()).isEmpty();
      assertThat(admin.status().notices()).allMatch(each -> each.startsWith("Two spaces"));
    }
  }

  private static int held(Core admin, Hash space, PublicKey device) {
    return admin.with(
        parts ->
            rank(
                parts.verifiedStore.access(space).rights().role(device),
                parts.keyring.approvals().maySign(space, device)));
  }

  private static int rank(Role role, boolean signs) {
    return role == null ? 0 : ROLES.indexOf(role == Role.WRITER && signs ? "approver" : "" + role);
  }
}
