package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.auth.StaffingTest.apply;

import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.runtime.Core;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An appointment, a demotion and its closing, in each order. */
class DemotedApproverTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core tablet = office.enrol("tablet");

  private RosterPlan give(Core by, String role) {
    return apply(
        by, Roster.device("ann", "tablet"), Roster.Row.of("ann", "", "", "", "aurora", role));
  }

  private SignOff.State sign() {
    office.settle(admin, tablet);
    office.write(tablet, "hull");
    Document report = office.report(tablet);
    report.signOffs().sign(report.heads(), "");
    office.settle(admin, tablet);
    return office.report(admin).signOffs().state();
  }

  @Test
  void aFormerAdminWhoIsMadeAnApproverSigns() {
    give(admin, "admin");
    give(admin, "approver");
    admin.caughtUp(office.space);

    assertThat(sign()).isEqualTo(SignOff.State.SIGNED);
    assertThat(give(admin, "approver").steps()).isEmpty();
    assertThat(admin.caughtUp(office.space)).isFalse();
  }

  @Test
  void afterAnotherAdminsClosingSheIsRefusedUntilHerAppointerSyncs() {
    Core second = office.administrator("second");
    give(admin, "admin");
    give(admin, "approver");
    office.carry(admin, second);
    second.caughtUp(office.space);
    office.carry(second, admin);

    assertThatThrownBy(this::sign).hasMessageContaining("only by an admin or an approver");
    assertThat(admin.status().notices()).anyMatch(each -> each.contains("is no approver"));
    admin.caughtUp(office.space);
    assertThat(sign()).isEqualTo(SignOff.State.SIGNED);
  }

  @Test
  void anAppointmentThatAwaitsItsRenewalIsWithdrawnToo() {
    give(admin, "admin");
    give(admin, "approver");
    admin.with(parts -> parts.membership(office.space).closeDemotions());
    give(admin, "writer");
    admin.caughtUp(office.space);

    assertThatThrownBy(this::sign).hasMessageContaining("only by an admin or an approver");
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin", "reader"})
  void anApproverWhoComesBackAsAWriterSignsNeitherBeforeNorAfterTheClosing(String between) {
    List.of("approver", between, "writer").forEach(role -> give(admin, role));
    assertThatThrownBy(this::sign).hasMessageContaining("only by an admin or an approver");

    admin.caughtUp(office.space);
    assertThatThrownBy(this::sign).hasMessageContaining("only by an admin or an approver");
    assertThat(give(admin, "writer").steps()).isEmpty();
  }
}
