package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.access.Role.READER;
import static org.blindrelay.access.Role.WRITER;
import static org.blindrelay.client.Roster.device;
import static org.blindrelay.client.Roster.member;
import static org.blindrelay.client.Roster.personRole;
import static org.blindrelay.client.Roster.teamRole;
import static org.blindrelay.client.auth.StaffingTest.apply;
import static org.blindrelay.client.auth.StaffingTest.members;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.Form;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Administrators found spaces and move people, each unaware of the others. */
class RivalSpacesTest {
  private static final Roster.Row[] CREW = {
    device("ann", "tablet"), member("ann", "north"), teamRole("north", "cygnus", WRITER)
  };

  private final HeadOffices offices = new HeadOffices(1);
  private final Core first = offices.first;
  private final Core second = offices.second;
  private final Core tablet = offices.office.enrol("tablet");

  RivalSpacesTest() {
    offices.syncAll();
  }

  private static void write(Core by, Hash space, String name) {
    by.documents().document(by, space, name).put("{\"hull\":\"sound\"}");
    by.seal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTwinWithTheWorkHasTheNameEverywhereAndTheCrewStaysInBoth(boolean isFirsts) {
    apply(first, CREW);
    apply(second, CREW);
    Core busy = isFirsts ? first : second;
    Hash used = busy.spaceId("cygnus");
    List.of("a", "b", "c").forEach(name -> write(busy, used, name));
    offices.syncAll();
    offices.sync(tablet);

    for (Core each : List.of(first, second, offices.third, tablet)) {
      assertThat(each.spaceId("cygnus")).isEqualTo(used);
      assertThat(each.spaceId(Names.qualified("cygnus", used))).isEqualTo(used);
    }
    for (Core each : offices.all) {
      assertThat(apply(each, CREW).steps()).isEmpty();
      assertThat(each.status().notices()).singleElement().asString().startsWith("Two spaces");
    }
  }

  @Test
  void grantsAreNotWork() {
    Hash used = first.createSpace("cygnus");
    write(first, used, "report");
    Hash empty = second.createSpace("cygnus");
    for (int i = 0; i < 5; i++) {
      second.grant(empty, Map.of("tablet", i % 2 == 0 ? READER : WRITER));
    }
    offices.syncAll();

    offices.all.forEach(each -> assertThat(each.spaceId("cygnus")).isEqualTo(used));
  }

  @Test
  void aTwinWithOnlyFormsIsEmptyAndYieldsToTheCrews() {
    apply(first, CREW);
    Hash used = first.spaceId("cygnus");
    write(first, used, "report");
    new StoredForms(second.documents(), second, second.createSpace("cygnus"))
        .publish(Form.parse("{\"$id\":\"f\",\"properties\":{\"a\":{\"type\":\"string\"}}}"));
    second.seal();
    offices.syncAll();

    offices.all.forEach(each -> assertThat(each.spaceId("cygnus")).isEqualTo(used));
  }

  @Test
  void aSpaceInUseYieldsOnlyOnceItsTwinHasNoOtherReader() {
    Hash closed = first.createSpace("cygnus");
    write(first, closed, "claim");
    Hash open = second.createSpace("cygnus");
    second.grant(open, Map.of("tablet", READER));
    List.of("a", "b", "c").forEach(name -> write(second, open, name));
    offices.syncAll();
    assertThat(first.spaceId("cygnus")).isEqualTo(closed);

    first.grant(closed, Map.of("tablet", READER));
    offices.syncAll();
    offices.all.forEach(each -> assertThat(each.spaceId("cygnus")).isEqualTo(open));
  }

  @Test
  void ofTwoEmptyTwinsTheOneWithFewerMembersHasTheName() {
    Hash closed = first.createSpace("cygnus");
    second.grant(second.createSpace("cygnus"), Map.of("tablet", READER));
    offices.syncAll();

    offices.all.forEach(each -> assertThat(each.spaceId("cygnus")).isEqualTo(closed));
  }

  @Test
  void theNameComesBackWithAVoyagesWorkAndDoesNotFollowEachNewLead() {
    apply(first, CREW);
    offices.sync(first);
    offices.sync(tablet);
    Hash sailed = tablet.spaceId("cygnus");
    apply(second, CREW);
    Hash ashore = second.spaceId("cygnus");
    write(second, ashore, "note");
    offices.syncAll();
    assertThat(first.spaceId("cygnus")).isEqualTo(ashore);

    List.of("a", "b", "c").forEach(name -> write(tablet, sailed, name));
    offices.sync(tablet);
    offices.syncAll();
    offices.sync(tablet);
    for (Core each : List.of(first, second, offices.third, tablet)) {
      assertThat(each.spaceId("cygnus")).isEqualTo(sailed);
    }

    List.of("d", "e", "f").forEach(name -> write(second, ashore, name));
    offices.syncAll();
    offices.all.forEach(each -> assertThat(each.spaceId("cygnus")).isEqualTo(sailed));
  }

  @Test
  void aTwinThatHasYieldedCannotDrawTheNameToOtherReaders() {
    Hash closed = first.createSpace("cygnus");
    write(first, closed, "claim");
    Hash open = second.createSpace("cygnus");
    second.grant(open, Map.of("tablet", WRITER));
    offices.syncAll();
    offices.sync(tablet);
    List.of("a", "b", "c").forEach(name -> write(tablet, open, name));
    offices.sync(tablet);
    offices.syncAll();

    offices.all.forEach(each -> assertThat(each.spaceId("cygnus")).isEqualTo(closed));
  }

  @Test
  void aRosterCanTellTwinsApart() {
    apply(first, CREW);
    apply(second, CREW);
    offices.syncAll();
    String other = first.with(parts -> parts.spaces.list()).get(2).name();

    apply(first, CREW[0], CREW[1], CREW[2], personRole("ann", other, READER));
    assertThat(members(first, "cygnus")).containsEntry("tablet", WRITER);
    assertThat(members(first, other)).containsEntry("tablet", READER);
  }

  @Test
  void aSpaceKeepsItsNameFromOneWhoseFounderIsNotItsAdmin() {
    Hash aurora = offices.office.space;
    Core outsider = offices.office.enrol("outsider");
    first.with(parts -> parts.administration.promote("outsider"));
    first.remove(aurora, "outsider");
    offices.office.carryDirectory(first, outsider);
    Hash copy = outsider.with(RivalSpacesTest::foundRegardless);
    for (int i = 0; i < 30; i++) {
      write(outsider, copy, "filler " + i);
    }
    Office.deliver(outsider, Office.items(outsider, copy), first);
    offices.syncAll();

    assertThat(first.spaceId("aurora")).isEqualTo(aurora);
  }

  private static Hash foundRegardless(AuthContext auth) {
    Founding founding =
        Founding.of(
            "aurora",
            auth.identity,
            auth.directory.requireAdministrator(),
            auth.organization.recovery(),
            auth.directory.administrators(),
            device -> false,
            auth.random);
    return auth.recorder.publish(founding.record(), founding.wraps(), new Batch());
  }

  @Test
  void anAdministratorWhoLacksASpaceIsToldAndDoesNotFoundItAgain() {
    Core late = offices.office.administrator("late");
    second.createSpace("deneb");
    apply(first, device("ann", "tablet"), personRole("ann", "*", READER));
    offices.syncAll();
    offices.sync(late);

    assertThat(late.status().notices()).anyMatch(each -> each.contains("lacks the space deneb"));
    RosterPlan plan = apply(late, device("ann", "tablet"), personRole("ann", "deneb", WRITER));
    assertThat(plan.warnings()).anyMatch(each -> each.contains("lacks the space deneb"));
    assertThat(plan.steps()).noneMatch(step -> step.kind() == RosterPlan.Kind.CREATE_SPACE);
    assertThatThrownBy(() -> late.createSpace("deneb")).hasMessageContaining("already is");

    second.with(parts -> parts.administration.promote("late"));
    offices.sync(second);
    offices.sync(late);
    assertThat(late.status().notices()).noneMatch(each -> each.contains("lacks the space"));
  }

  @Test
  void twoMovesOfOnePersonGiveNeitherShipUntilARosterDecides() {
    apply(first, moved("north"));
    offices.syncAll();
    apply(first, moved("south"));
    apply(second, moved("east"));
    offices.syncAll();

    for (Core each : offices.all) {
      assertThat(each.status().notices())
          .anyMatch(notice -> notice.contains("ann different"))
          .anyMatch(notice -> notice.contains("In borealis, tablet of ann has the role writer"))
          .anyMatch(notice -> notice.contains("In cygnus, tablet of ann has the role writer"));
    }
    apply(second, moved("south", "east"));
    offices.syncAll();
    assertThat(first.status().notices()).isEmpty();
  }

  private static Roster.Row[] moved(String... teams) {
    List<Roster.Row> rows = new ArrayList<>(List.of(device("ann", "tablet")));
    List.of(teams).forEach(team -> rows.add(member("ann", team)));
    Map.of("north", "aurora", "south", "borealis", "east", "cygnus")
        .forEach((team, ship) -> rows.add(teamRole(team, ship, WRITER)));
    return rows.toArray(Roster.Row[]::new);
  }
}
