package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.access.Role.READER;
import static org.blindrelay.access.Role.WRITER;
import static org.blindrelay.client.Roster.device;
import static org.blindrelay.client.Roster.member;
import static org.blindrelay.client.Roster.personRole;
import static org.blindrelay.client.Roster.teamRole;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.People;
import org.blindrelay.client.Revision;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

class StaffingTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;

  private static RosterPlan plan(Core by, Roster.Row... rows) {
    return by.with(parts -> parts.staffing.plan(new Roster(List.of(rows))));
  }

  static RosterPlan apply(Core by, Roster.Row... rows) {
    String code = plan(by, rows).code();
    return by.with(parts -> parts.staffing.apply(new Roster(List.of(rows)), code)).plan();
  }

  static Map<String, Role> members(Core device, String space) {
    Map<String, Role> roles = new TreeMap<>();
    device
        .with(parts -> parts.membership(device.spaceId(space)).members())
        .forEach(member -> roles.put(member.name(), member.role()));
    roles.remove("admin");
    return roles;
  }

  static List<People.Person> people(Core device) {
    return device.with(parts -> parts.staffing.people());
  }

  @Test
  void aPlanWarnsOfANameThatIsSpeltInTwoWays() {
    assertThat(
            plan(
                    admin,
                    Roster.member("Ida", "NORTH."),
                    Roster.teamRole("north", "Aurora", Role.WRITER))
                .warnings())
        .containsExactly(
            "The team 'north' is not the team 'NORTH.'. If they are one, spell them alike.",
            "The space 'Aurora' is not the space 'aurora'. If they are one, spell them alike.");
  }

  @Test
  void aRosterThatRemovesManyIsAppliedOnlyWithTheirNumber() {
    int many = RosterPlan.USUAL_MOST_REMOVED + 1;
    List<Roster.Row> rows = new ArrayList<>();
    for (int i = 0; i < many; i++) {
      office.enrol("tablet-" + i);
      rows.add(Roster.device("inspector-" + i, "tablet-" + i));
      rows.add(Roster.personRole("inspector-" + i, "aurora", Role.WRITER));
    }
    apply(admin, rows.toArray(Roster.Row[]::new));
    Roster.Row left = Roster.member("inspector-0", "north");
    RosterPlan plan = plan(admin, left);

    assertThat(plan.warnings()).anyMatch(warning -> warning.contains("removes 21 devices"));
    assertThatThrownBy(() -> apply(admin, left)).hasMessageContaining("removes 21 devices");
    assertThat(members(admin, "aurora")).hasSize(many);
    admin.with(parts -> parts.staffing.apply(new Roster(List.of(left)), plan.code(), many));
    assertThat(members(admin, "aurora")).isEmpty();
  }

  @Test
  void afterAnyRunOfRostersEachSpaceHasWhatTheLastOneSays() {
    Random random = new Random(38);
    for (int i = 0; i < 8; i++) {
      office.enrol("d" + i);
    }
    for (int round = 0; round < 25; round++) {
      List<Roster.Row> rows = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        rows.add(device("p" + i / 2, "d" + i));
        rows.add(member("p" + i / 2, "t" + i % 2));
      }
      for (String space : List.of("aurora", "s" + round / 8, "*")) {
        rows.add(
            teamRole(
                "t" + random.nextInt(3),
                space,
                List.of(READER, WRITER, Role.ADMIN).get(random.nextInt(3))));
        rows.add(
            personRole("p" + random.nextInt(6), space, random.nextBoolean() ? READER : WRITER));
      }
      rows.removeIf(row -> random.nextInt(4) == 0);
      apply(admin, rows.toArray(Roster.Row[]::new));
      if (round % 10 == 0) {
        admin.createSpace("new" + round);
      }
      assertThat(plan(admin, rows.toArray(Roster.Row[]::new)).steps()).isEmpty();
      for (SpaceState space : admin.with(parts -> parts.spaces.list())) {
        assertThat(members(admin, space.name()))
            .as("round " + round)
            .isEqualTo(expected(rows, space.name()));
      }
    }
  }

  private static Map<String, Role> expected(List<Roster.Row> rows, String space) {
    Map<String, Role> roles = new TreeMap<>();
    for (Roster.Row owned : rows) {
      for (Roster.Row role : rows) {
        if (!owned.device().isEmpty()
            && List.of(space, "*").contains(role.space())
            && (role.team().isEmpty()
                ? role.person().equals(owned.person())
                : rows.contains(member(owned.person(), role.team())))) {
          roles.merge(owned.device(), role.role(), (a, b) -> a.includes(b) ? a : b);
        }
      }
    }
    return roles;
  }

  @Test
  void aDroppedPersonGetsNoNewKeyAndADeviceOfNobodysKeepsItsRole() {
    Core tablet = office.member("tablet", WRITER);
    office.member("unlisted", READER);
    apply(
        admin, device("p", "tablet"), device("chief", "admin"), personRole("p", "aurora", WRITER));
    assertThat(apply(admin).warnings()).singleElement().asString().contains("admin of chief");
    assertThat(members(admin, "aurora")).containsOnlyKeys("unlisted");
    office.carry(admin, tablet);
    assertThat(office.hasKey(tablet, office.context(admin).epoch())).isFalse();
  }

  @Test
  void aCodeConfirmsOnlyTheStepsThatWereShown() {
    office.enrol("tablet");
    Roster roster = new Roster(List.of(device("p", "tablet")));
    String code = admin.with(parts -> parts.staffing.plan(roster)).code();
    admin.grant(office.space, Map.of("tablet", WRITER));
    assertThatThrownBy(() -> admin.with(parts -> parts.staffing.apply(roster, code)))
        .hasMessageContaining("Plan it again");
    assertThat(people(admin)).isEmpty();
  }

  @Test
  void aRefusalInOneSpaceTakesBackTheWholeRoster() {
    office.member("tablet", WRITER);
    admin.run(() -> admin.keyring().setFollowed(office.space, false));
    assertThatThrownBy(() -> apply(admin, device("p", "tablet"), personRole("p", "andes", WRITER)))
        .hasMessageContaining("In aurora");
    assertThat(people(admin)).isEmpty();
    assertThatThrownBy(() -> admin.spaceId("andes")).hasMessageContaining("no space");
  }

  @Test
  void revokingAPersonReachesADeviceThatTheRosterHadDropped() {
    office.enrol("tablet");
    office.enrol("laptop");
    apply(admin, device("p", "tablet"), device("p", "laptop"));
    Roster.Row[] rows = {device("p", "tablet"), personRole("p", "*", READER)};
    apply(admin, rows);
    List<EnrolledDevice> revoked = admin.with(parts -> parts.staffing.revoke("p", Erase.NO));
    assertThat(revoked)
        .allMatch(EnrolledDevice::revoked)
        .map(EnrolledDevice::name)
        .containsExactly("laptop", "tablet");
    assertThat(people(admin)).isEmpty();
    assertThat(apply(admin, rows).warnings()).singleElement().asString().contains("was revoked");
    admin.createSpace("borealis");
    assertThat(members(admin, "borealis")).isEmpty();
  }

  @Test
  void aReaderSeesWhoseEarlierEditsWereAndADeviceNeverChangesHands() {
    Core tablet = office.member("tablet", WRITER);
    Core reader = office.member("reader", READER);
    office.write(tablet, "hull");
    office.carry(tablet, admin);
    apply(admin, device("p", "tablet"));
    office.carry(admin, reader);
    assertThat(office.report(reader).history()).map(Revision::person).containsExactly("p");
    assertThatThrownBy(() -> plan(admin, device("q", "tablet")))
        .hasMessageContaining("belongs to p");
    admin.run(() -> admin.workspace().staffing.rename("p", "q"));
    office.carry(admin, reader);
    assertThat(office.report(reader).history()).map(Revision::person).containsExactly("q");
    assertThat(plan(admin, device("q", "tablet")).steps()).isEmpty();
  }

  @Test
  void administratorsWhoDisagreeLeaveTheLesserRightUntilOneSpeaksAgain() {
    Core second = office.administrator("second");
    apply(admin, personRole("p", "*", WRITER));
    apply(second, personRole("p", "*", READER));
    office.carryDirectory(admin, second);
    office.carryDirectory(second, admin);
    assertThat(people(admin)).isEqualTo(people(second));
    assertThat(people(admin).get(0).roles()).isEqualTo(Map.of("*", READER));
    apply(admin, personRole("p", "*", WRITER));
    office.carryDirectory(admin, second);
    assertThat(people(second).get(0).roles()).isEqualTo(Map.of("*", WRITER));
  }

  @Test
  void aRevokedAdministratorsLateRosterMakesNoDefaultMember() {
    office.enrol("early");
    office.enrol("accomplice");
    Core thief = office.administrator("thief");
    apply(thief, device("p", "early"), personRole("p", "*", READER));
    office.carryDirectory(thief, admin);
    Office.revoke(admin, "thief");
    apply(thief, device("q", "accomplice"), personRole("q", "*", READER));
    office.carryDirectory(thief, admin);
    admin.createSpace("borealis");
    assertThat(members(admin, "borealis")).containsOnlyKeys("early");
  }

  @Test
  void malformedFactsArePassedOver() {
    Hash directory = admin.organization().directory();
    Map<Fact, String> facts =
        Map.of(
            new Fact(Fact.Kind.OWNER, "no id", ""), "p",
            new Fact(Fact.Kind.TEAM_ROLE, "t", "*"), "9",
            new Fact(Fact.Kind.MEMBER, "sound", "t"), Fact.YES);
    admin.run(() -> Facts.record(admin.workspace(), directory, directory, facts));
    admin.createSpace("borealis");
    assertThat(people(admin)).map(People.Person::name).containsExactly("sound");
  }
}
