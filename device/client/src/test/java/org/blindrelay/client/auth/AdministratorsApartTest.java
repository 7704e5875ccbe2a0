package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.access.Role.ADMIN;
import static org.blindrelay.access.Role.READER;
import static org.blindrelay.access.Role.WRITER;
import static org.blindrelay.client.Roster.device;
import static org.blindrelay.client.Roster.member;
import static org.blindrelay.client.Roster.personRole;
import static org.blindrelay.client.Roster.teamRole;
import static org.blindrelay.client.auth.StaffingTest.apply;
import static org.blindrelay.client.auth.StaffingTest.members;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.Roster;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two administrators change people and spaces, each unaware of the other. */
class AdministratorsApartTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core laptop = office.enrol("laptop");
  private final Core tablet = office.enrol("tablet");
  private final Core second = office.administrator("second");

  private void meet() {
    for (int round = 0; round < 2; round++) {
      carryAll(admin, second);
      carryAll(second, admin);
    }
  }

  private void carryAll(Core from, Core to) {
    Office.inform(from, to);
    office.carryDirectory(from, to);
    from.with(parts -> parts.spaces.list())
        .forEach(space -> Office.deliver(from, Office.items(from, space.id()), to));
  }

  private static List<String> told(Core device) {
    return device.status().notices();
  }

  private static void rename(Core by, String name, String newName) {
    by.run(() -> by.workspace().staffing.rename(name, newName));
  }

  private static List<String> revoke(Core by, String person) {
    return by.with(parts -> parts.staffing.revoke(person, Erase.NO)).stream()
        .map(EnrolledDevice::name)
        .toList();
  }

  @Test
  void bothAreToldOfALeaverInANewSpaceUntilItIsRemoved() {
    apply(admin, device("ann", "laptop"), personRole("ann", "*", READER));
    meet();
    apply(admin);
    second.createSpace("cygnus");
    meet();
    assertThat(told(admin))
        .isEqualTo(told(second))
        .singleElement()
        .asString()
        .contains("In cygnus, laptop of ann has the role reader");
    apply(second);
    meet();
    assertThat(told(admin)).isEmpty();
    assertThat(members(admin, "cygnus")).containsOnlyKeys("second");
  }

  @Test
  void whoeverKnowsOfALeaverGivesItNoKey() {
    apply(admin, device("ann", "laptop"));
    meet();
    apply(admin);
    second.grant(office.space, Map.of("laptop", READER));
    meet();
    Hash epoch = admin.with(parts -> parts.recorder.rotate(office.space));
    office.settle(admin, laptop, second);
    assertThat(office.hasKey(laptop, epoch)).isFalse();
    assertThatThrownBy(() -> second.grant(office.space, Map.of("laptop", WRITER)))
        .hasMessageContaining("has dropped laptop");
    apply(admin, device("ann", "laptop"), personRole("ann", "aurora", READER));
    office.settle(admin, laptop);
    assertThat(office.hasKey(laptop, epoch)).isTrue();
  }

  @Test
  void bothAreToldOfTheGreaterOfTwoRightsAndOfAMemberThatIsLacking() {
    apply(admin, device("ann", "tablet"), personRole("ann", "*", ADMIN));
    second.createSpace("cygnus");
    meet();
    assertThat(told(second))
        .singleElement()
        .asString()
        .contains("cygnus, tablet of ann has no role");
    apply(admin, device("ann", "tablet"));
    meet();
    apply(admin, device("ann", "tablet"), personRole("ann", "aurora", ADMIN));
    apply(second, device("ann", "tablet"), personRole("ann", "aurora", READER));
    meet();
    assertThat(told(admin))
        .isEqualTo(told(second))
        .singleElement()
        .asString()
        .contains("has the role admin, but the roster gives it the role reader");
  }

  @Test
  void aDeviceThatOneDropsStaysDroppedThoughTheOtherListsItAgain() {
    Roster.Row[] rows = {device("ann", "laptop"), personRole("ann", "*", READER)};
    apply(admin, rows);
    meet();
    apply(admin, rows[1]);
    apply(second, rows[1]);
    apply(second, rows);
    meet();
    second.createSpace("cygnus");
    assertThat(members(second, "cygnus")).containsOnlyKeys("second");
  }

  @Test
  void aRenameTakesAlongADeviceThatItDidNotKnowOf() {
    apply(admin, device("Lee", "tablet"));
    meet();
    apply(admin, device("Lee", "tablet"), device("Lee", "laptop"));
    rename(second, "Lee", "Berg");
    meet();
    assertThat(revoke(second, "Berg")).containsExactly("laptop", "tablet");
  }

  @Test
  void soDoesARenameByTheLastReleaseButNotTheDeviceOfALaterNamesake() {
    apply(admin, device("Lee", "tablet"));
    meet();
    apply(admin, device("Lee", "tablet"), device("Lee", "laptop"));
    Hash directory = admin.organization().directory();
    Map<Fact, String> renamed = Map.of(Fact.owner(tablet.identity().id()), "Berg");
    second.run(() -> Facts.record(second.workspace(), directory, directory, renamed));
    meet();
    office.enrol("desk");
    apply(admin, device("Lee", "desk"));
    assertThat(revoke(admin, "Berg")).containsExactly("laptop", "tablet");
  }

  @Test
  void aRenameBringsBackNoTeamAndFreesTheOldName() {
    apply(admin, device("Lee", "laptop"), member("Lee", "hq"), teamRole("hq", "*", READER));
    meet();
    apply(admin, device("Lee", "laptop"), teamRole("hq", "*", READER));
    rename(second, "Lee", "Berg");
    meet();
    admin.createSpace("cygnus");
    assertThat(members(admin, "cygnus")).containsOnlyKeys("second");
    apply(admin, device("Berg", "laptop"), device("Lee", "tablet"), personRole("Lee", "*", READER));
    assertThat(members(admin, "cygnus")).containsOnlyKeys("second", "tablet");
    assertThat(revoke(admin, "Lee")).containsExactly("tablet");
  }

  @Test
  void aDeviceThatItsPersonsRevocationMissedIsNamedAndGetsNothing() {
    apply(admin, device("ann", "tablet"));
    meet();
    revoke(admin, "ann");
    Roster.Row[] rows = {device("ann", "laptop"), personRole("ann", "*", READER)};
    apply(second, rows);
    meet();
    assertThat(told(admin)).anyMatch(each -> each.contains("their device laptop"));
    assertThatThrownBy(() -> apply(second, rows)).hasMessageContaining("'people revoke' again");
    second.createSpace("cygnus");
    assertThat(members(second, "cygnus")).containsOnlyKeys("second");
    assertThat(revoke(second, "ann")).contains("laptop");
    assertThat(told(second)).noneMatch(each -> each.contains("their device"));
  }

  @Test
  void aDeviceThatWasGivenToTwoPeopleIsRevokedWithEither() {
    apply(admin, device("ann", "tablet"));
    apply(second, device("bob", "tablet"), device("bob", "laptop"));
    meet();
    assertThat(revoke(admin, "bob")).containsExactly("laptop", "tablet");
  }

  /**
   * The model keeps each administrator's roster, and merges them entry by entry. If that gives a
   * person more than each did, the person has only what both gave.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void afterRandomWorkApartBothAreToldOfJustTheRolesThatAreWrong(int seed) {
    Random random = new Random(seed);
    Map<String, String> names = new TreeMap<>(Map.of("laptop", "p", "tablet", "q"));
    Map<String, Integer> agreed = new HashMap<>(Map.of("laptop listed", 1, "tablet listed", 1));
    apply(admin, rows(agreed, names));
    meet();
    Map<String, List<Map<String, Integer>>> clashes = new TreeMap<>();
    for (int round = 0; round < 12; round++) {
      Map<String, Integer> stated = new HashMap<>();
      Map<String, List<Map<String, Integer>>> rivals = new TreeMap<>();
      for (Core by : List.of(admin, second)) {
        Map<String, Integer> own = new HashMap<>(agreed);
        Set<String> changed = new HashSet<>();
        for (int steps = random.nextInt(4); steps > 0; steps--) {
          String device = random.nextBoolean() ? "laptop" : "tablet";
          String entry = device + List.of(" listed", " aurora", " *").get(random.nextInt(3));
          int value = random.nextInt(entry.endsWith("listed") ? 2 : 4);
          if (value != own.getOrDefault(entry, 0)) {
            own.put(entry, value);
            changed.add(entry);
            clashes.keySet().stream()
                .flatMap(each -> Stream.of(each + " aurora", each + " *"))
                .filter(each -> own.getOrDefault(each, 0) > 0)
                .forEach(changed::add);
            apply(by, rows(own, names));
          } else if (by.equals(second)) {
            rename(by, names.get(device), names.get(device) + "x");
            names.put(device, names.get(device) + "x");
          }
        }
        if (round % 4 == 0 && by.equals(second)) {
          by.createSpace("s" + round);
        }
        changed.forEach(entry -> stated.merge(entry, own.get(entry), Math::min));
        names.keySet().stream()
            .filter(each -> changed.contains(each + " aurora") || changed.contains(each + " *"))
            .forEach(each -> rivals.computeIfAbsent(each, key -> new ArrayList<>()).add(own));
      }
      agreed.putAll(stated);
      clashes.putAll(rivals);
      rivals.forEach(
          (device, rosters) -> {
            if (rosters.stream().anyMatch(roster -> covers(roster, agreed, device))) {
              clashes.remove(device);
            }
          });
      meet();
      for (Core by : List.of(admin, second)) {
        assertThat(told(by))
            .as("round " + round)
            .map(each -> each.replaceAll(" (has|different) .*", ""))
            .containsExactlyInAnyOrderElementsOf(wrongRoles(agreed, clashes, names));
      }
    }
  }

  private static int rank(Map<String, Integer> roster, String device, String space) {
    return Math.max(
        roster.getOrDefault(device + " *", 0), roster.getOrDefault(device + " " + space, 0));
  }

  private static boolean covers(
      Map<String, Integer> one, Map<String, Integer> other, String device) {
    return Stream.of("aurora", "*")
        .allMatch(space -> rank(one, device, space) >= rank(other, device, space));
  }

  private List<String> wrongRoles(
      Map<String, Integer> roster,
      Map<String, List<Map<String, Integer>>> clashes,
      Map<String, String> names) {
    List<String> wrong = new ArrayList<>();
    clashes.keySet().forEach(device -> wrong.add("Two administrators gave " + names.get(device)));
    for (SpaceState space : admin.with(parts -> parts.spaces.list())) {
      names.forEach(
          (device, person) -> {
            int due =
                roster.get(device + " listed")
                    * clashes.getOrDefault(device, List.of()).stream()
                        .map(rival -> rank(rival, device, space.name()))
                        .reduce(rank(roster, device, space.name()), Math::min);
            if (members(admin, space.name()).get(device) != role(due)) {
              wrong.add("In " + space.name() + ", " + device + " of " + person);
            }
          });
    }
    return wrong;
  }

  private static Role role(int rank) {
    return Arrays.asList(null, READER, WRITER, ADMIN).get(rank);
  }

  private static Roster.Row[] rows(Map<String, Integer> roster, Map<String, String> names) {
    List<Roster.Row> rows = new ArrayList<>();
    roster.forEach(
        (entry, value) -> {
          String[] words = entry.split(" ", 2);
          String person = names.get(words[0]);
          if (value > 0) {
            rows.add(
                words[1].equals("listed")
                    ? device(person, words[0])
                    : personRole(person, words[1], role(value)));
          }
        });
    return rows.toArray(Roster.Row[]::new);
  }
}
