package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.runtime.Core;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two admins give Ben the same role, and the removal of one then arrives from sea (shackle-2). */
class RepeatedGrantTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core ben = office.member("ben", Role.READER);
  private final Core mate = office.member("mate", Role.ADMIN);
  private final Core master = office.member("master", Role.ADMIN);

  static IntStream orders() {
    return IntStream.range(0, 16);
  }

  /** The bits: who is first, whether the second has heard, whom Ben meets first, and the role. */
  @ParameterizedTest
  @MethodSource("orders")
  void theRoleAndTheWorkUnderItStay(int order) {
    Role role = (order & 8) == 0 ? Role.WRITER : Role.ADMIN;
    List<Core> admins = new ArrayList<>(List.of(mate, admin));
    Collections.rotate(admins, order & 1);
    give(admins.get(0), role);
    if ((order & 2) != 0) {
      office.carry(admins.get(0), admins.get(1));
    }
    give(admins.get(1), role);
    Collections.rotate(admins, order >> 2 & 1);
    admins.forEach(each -> office.carry(each, ben));
    office.write(ben, "cracked");

    removeMate();

    assertThat(roleOfBen()).isEqualTo(role);
    for (Core device : List.of(admin, master, ben)) {
      assertThat(office.fields(device)).containsExactly("cracked");
    }
  }

  // purser-1
  @ParameterizedTest
  @ValueSource(strings = {"READER WRITER", "ADMIN", "ADMIN WRITER", "WRITER READER WRITER"})
  void workStaysWhateverRolesTheMateGaveOnTheWay(String roles) {
    Core hire = office.enrol("hire");
    for (String role : roles.split(" ", -1)) {
      Grantee grantee = new Grantee("hire", hire.identity().keys(), Role.valueOf(role));
      mate.run(() -> mate.workspace().membership(office.space).grantOwn(grantee));
    }
    admin.grant(office.space, Map.of("hire", Role.WRITER));
    office.carry(mate, hire);
    office.carry(admin, hire);
    office.write(hire, "cracked");
    office.carry(hire, admin);

    removeMate();

    assertThat(office.fields(admin)).containsExactly("cracked");
  }

  @Test
  void workOnAnAdminsGrantOutlastsADemotionToWriterButNotLaterWorkOneToReader() {
    give(mate, Role.WRITER);
    give(admin, Role.ADMIN);
    office.carry(mate, ben);
    office.write(ben, "cracked");
    office.carry(ben, admin);
    master.remove(office.space, "mate");
    office.carry(master, admin);

    for (Role role : List.of(Role.WRITER, Role.READER)) {
      give(admin, role);
      admin.caughtUp(office.space);
      assertThat(office.fields(admin)).containsExactly("cracked");
    }
    office.write(ben, "late");
    office.carry(ben, admin);

    assertThat(office.fields(admin)).containsExactly("cracked");
  }

  @Test
  void workShowsOnceTheOtherGrantArrives() {
    give(mate, Role.WRITER);
    give(admin, Role.WRITER);
    office.carry(mate, ben);
    office.write(ben, "cracked");
    master.remove(office.space, "mate");
    office.carry(ben, master);
    assertThat(office.fields(master)).isEmpty();
    assertThat(office.held(master)).hasSize(1);

    office.carry(admin, master);

    assertThat(office.fields(master)).containsExactly("cracked");
    assertThat(office.held(master)).isEmpty();
  }

  @Test
  void workFromBeforeTheSecondGrantFallsWithTheFirst() {
    give(mate, Role.WRITER);
    office.carry(mate, ben);
    office.write(ben, "early");
    office.carry(mate, admin);
    give(admin, Role.WRITER);
    office.carry(admin, ben);
    office.write(ben, "later");

    removeMate();

    assertThat(office.fields(admin)).containsExactly("later");
  }

  @Test
  void aGrantFromBeforeADemotionStandsInForNoLaterOne() {
    give(master, Role.WRITER);
    give(master, Role.READER);
    office.carry(master, mate);
    give(mate, Role.WRITER);
    office.carry(mate, ben);
    office.write(ben, "forged");

    removeMate();

    assertThat(office.fields(admin)).isEmpty();
  }

  @Test
  void aRepeatedDemotionStaysThoughItsAdminHadOnceGivenThatRole() {
    give(master, Role.WRITER);
    office.carry(master, mate);
    give(mate, Role.READER);
    office.carry(mate, admin);
    give(admin, Role.READER);

    removeMate();

    assertThat(roleOfBen()).isEqualTo(Role.READER);
  }

  @Test
  void anAdminRepeatsNeitherItselfNorItsOwnRoleAndARosterRepeatsNobody() {
    office.settle(admin, mate);
    int before = Office.items(admin, office.space).size();

    give(admin, Role.READER);
    mate.grant(office.space, Map.of("mate", Role.ADMIN));
    Grantee listed = new Grantee("ben", ben.identity().keys(), Role.READER);
    mate.run(() -> mate.workspace().membership(office.space).grant(List.of(listed)));

    office.settle(admin, mate);
    assertThat(Office.items(admin, office.space)).hasSize(before);
  }

  private void give(Core by, Role role) {
    by.grant(office.space, Map.of("ben", role));
  }

  private void removeMate() {
    master.remove(office.space, "mate");
    office.settle(master, admin, ben);
  }

  private Role roleOfBen() {
    return admin.verifiedStore().access(office.space).rights().role(ben.identity().id());
  }
}
