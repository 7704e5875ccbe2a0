package org.blindrelay.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forms and approvers that are stated once for all spaces. */
@Tag("slow")
class StandardFormsTest extends WithFirm {
  private final Form first = form("'title':'One','properties':{'a':{'type':'string'}}");
  private final Form second = form("'title':'Two','properties':{'a':{'type':'string'}}");

  private RosterPlan apply(String by, Roster.Row... rows) {
    People people = firm.device(by).organization().people().withoutSync();
    Roster roster = new Roster(List.of(rows));
    return people.apply(roster, people.plan(roster).code()).plan();
  }

  private static Roster.Row role(String person, String space, String role) {
    return Roster.Row.of(person, "", "", "", space, role);
  }

  private void promote(String name) {
    firm.enrol(name);
    firm.admin().organization().promote(name);
    firm.settle();
  }

  @Test
  void everySpaceGetsThemEvenOneThatAnotherAdministratorsRosterCreates() {
    promote("chief");
    String noise = new Random(1).longs(20_000).mapToObj(Long::toHexString).collect(joining());
    Form large = Form.parse(first.schema().replace("\"f\"", "\"large\"").replace("One", noise));
    StandardForms all = firm.admin().organization().forms();
    List.of(first, second, second, large).forEach(form -> assertThat(all.publish(form)).isEmpty());
    firm.settle();

    assertThat(firm.device("chief").organization().forms().list()).containsExactly(second, large);
    apply("chief", role("Ida", "boreas", "writer"));
    firm.device("chief").createSpace("cygnus");

    assertThat(firm.ship("chief").forms().list()).containsExactly(first, second, large);
    for (String space : List.of("boreas", "cygnus")) {
      assertThat(firm.device("chief").space(space).forms().list())
          .as(space)
          .containsExactly(second, large);
    }
  }

  @Test
  void aSpaceThatItCannotReachIsNamedAndGetsItAtTheNextTry() {
    firm.admin().createSpace("boreas").unfollow();
    assertThat(firm.admin().organization().forms().publish(first))
        .singleElement()
        .asString()
        .contains("boreas");
    assertThat(firm.ship("admin").forms().list()).containsExactly(first);

    firm.admin().space("boreas").follow();
    assertThat(firm.admin().organization().forms().publish(first)).hasSize(1);
    Core core = Internals.core(firm.admin());
    core.run(() -> core.following().coverage().readFromCluster(core.spaceId("boreas")));
    assertThat(firm.admin().organization().forms().publish(first)).isEmpty();
    assertThat(firm.admin().space("boreas").forms().list()).containsExactly(first);
  }

  @Test
  void aSpaceThatRefusesItCostsNoOtherSpaceItsForm() {
    List<Space> ships = new ArrayList<>();
    for (int ship = 10; ship < 30; ship++) {
      ships.add(firm.admin().createSpace("ship-" + ship));
    }
    Space damaged = ships.remove(7);
    damaged.forms().publish(second);
    Core core = firm.admin().core();
    core.seal();
    List<Item> items = Office.items(core, damaged.id());
    Office.lose(core, damaged.id(), items.get(items.size() - 1).id());

    assertThat(firm.admin().organization().forms().publish(first))
        .singleElement()
        .asString()
        .startsWith("in ")
        .contains("ship-17");
    ships.forEach(ship -> assertThat(ship.forms().list()).containsExactly(first));
  }

  @Test
  void aRetiredFormIsOfferedNoMoreAndItsReportsAreStillSigned() {
    StandardForms all = firm.admin().organization().forms();
    List.of(first, second).forEach(all::publish);
    Forms forms = firm.ship("admin").forms();
    Document report = firm.ship("admin").document("report");
    report.put(json("{'$form':'" + second.id() + "'}"));

    all.retire(second.id());
    assertThat(forms.get("f")).isEqualTo(first);
    // mizzen-5
    assertThat(firm.admin().createSpace("cygnus").forms().list()).containsExactly(first);
    all.retire("f");
    assertThatThrownBy(() -> forms.get("f")).hasMessageContaining("is retired");
    assertThatThrownBy(() -> all.retire("g")).hasMessageContaining("has a form g");
    assertThat(firm.admin().createSpace("boreas").forms().versions()).isEmpty();
    assertThat(report.form()).contains(second);
    assertThat(report.signOffs().sign(report.heads(), "").withdrawn()).isFalse();

    forms.publish(first);
    assertThat(forms.versions()).extracting(Forms.Version::retired).containsExactly(true, false);
  }

  @Test
  void aRemovedAdminsRetirementIsHeld() {
    firm.ship("admin").forms().publish(first);
    firm.enrol("rita");
    firm.ship("admin").add("rita", Role.ADMIN);
    firm.settle();
    firm.ship("rita").forms().retire("f");
    firm.writers("ben");
    firm.ship("admin").forms().publish(first);
    firm.settle();

    firm.ship("rita").forms().retire("f");
    firm.meet("rita", "ben");
    firm.ship("admin").withoutSync().remove("rita");
    firm.meet("ben", "admin");

    assertThat(firm.ship("ben").forms().get("f")).isEqualTo(first);
  }

  @Test
  void aRosterWithNoApproverLeavesThoseAppointedByHand() {
    firm.writers("t1");
    firm.ship("admin").appointApprover("t1");
    apply("admin", Roster.device("Ida", "t1"), role("Ida", Firm.SHIP, "writer"));
    assertThat(firm.ship("admin").approvers()).containsExactly("t1");
  }

  @Test
  void anApproverIsWithdrawnOnlyAfterASyncAndADifferenceIsReported() {
    firm.writers("t1");
    apply("admin", Roster.device("Ida", "t1"), role("Ida", "*", "approver"));
    assertThat(firm.admin().createSpace("boreas").approvers()).containsExactly("t1");
    assertThat(firm.admin().organization().people().list().get(0).approves()).containsExactly("*");

    People people = new People(firm.admin().core(), () -> false);
    Roster lesser = new Roster(List.of(Roster.device("Ida", "t1"), role("Ida", "*", "writer")));
    assertThatThrownBy(() -> people.apply(lesser, people.plan(lesser).code()))
        .hasMessageContaining("could not sync");
    firm.ship("admin").withoutSync().withdrawApprover("t1");
    assertThat(firm.admin().status().notices())
        .anyMatch(notice -> notice.contains("t1 of Ida is no approver"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void afterAnyRunOfRostersJustTheLastOnesApproversMaySign(int seed) {
    Random random = new Random(seed);
    List<String> roles = List.of("reader", "writer", "approver", "admin");
    List<String> tablets = List.of("t0", "t1", "t2");
    tablets.forEach(firm::enrol);
    promote("chief");
    for (int round = 0; round < 8; round++) {
      List<Roster.Row> rows = new ArrayList<>(List.of(role("Spare", "*", "approver")));
      Map<String, Integer> ranks = new TreeMap<>();
      for (String tablet : tablets) {
        rows.add(Roster.device("of " + tablet, tablet));
        for (String space : List.of(Firm.SHIP, "*")) {
          int rank = random.nextInt(6) - 2;
          if (rank >= 0) {
            rows.add(role("of " + tablet, space, roles.get(rank)));
            ranks.merge(tablet, rank, Math::max);
          }
        }
      }
      String by = random.nextBoolean() ? "admin" : "chief";
      apply(by, rows.toArray(Roster.Row[]::new));
      firm.meet("chief", "admin");
      if (random.nextInt(4) == 0) {
        firm.salvage(by);
      }

      assertThat(apply("admin", rows.toArray(Roster.Row[]::new)).steps()).isEmpty();
      ranks.forEach(
          (tablet, rank) -> {
            firm.meet(tablet, "admin");
            assertThat(firm.ship(tablet).maySign()).as(tablet + rows).isEqualTo(rank >= 2);
          });
    }
  }

  @Test
  void besideTheReleaseBeforeNothingIsRetiredAndNoRosterHasApprovers() {
    Core admin = new Office(1, FormatLevel.OLDEST).admin;
    StandardForms all = new StandardForms(admin);
    assertThat(all.publish(first)).isEmpty();
    assertThatThrownBy(() -> all.retire("f")).hasMessageContaining("org level 0.6");
    Roster roster = new Roster(List.of(role("Ida", "*", "approver")));
    assertThatThrownBy(() -> new People(admin, () -> true).plan(roster))
        .hasMessageContaining("org level 0.6");
    assertThat(all.list()).containsExactly(first);
  }
}
