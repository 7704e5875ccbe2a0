package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A mate makes Rita an admin, she signs, and then the mate's removal arrives. */
class PromotedApproverTest {
  private static final int NOT_APPOINTED = 1;
  private static final int WITHDRAWN = 2;
  private static final int REVOKED = 4;
  private static final int REMOVED = 8;
  private static final int ALSO_PUBLISHES = 16;
  private static final int APPOINTED_AFTERWARDS = 32;

  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core mate = office.member("mate", Role.ADMIN);
  private final Core rita = office.member("rita", Role.WRITER);

  static IntStream cases() {
    return IntStream.range(0, 64);
  }

  // purser-2
  @ParameterizedTest
  @MethodSource("cases")
  void anAdminsSyncRestoresTheSignOffJustIfSheWasAnApproverThroughout(int bits) throws IOException {
    office.report(admin).put("{}");
    if ((bits & NOT_APPOINTED) == 0) {
      appoint(true);
    }
    office.carry(admin, mate);
    mate.grant(office.space, Map.of("rita", Role.ADMIN));
    office.carry(mate, rita);
    Document report = office.report(rita);
    report.signOffs().sign(report.heads(), "");
    if ((bits & ALSO_PUBLISHES) != 0) {
      new StoredForms(rita.documents(), rita, office.space).publish(FormsTest.example("thickness"));
    }
    admin.remove(office.space, "mate");
    if ((bits & WITHDRAWN) != 0) {
      appoint(false);
    }
    if ((bits & APPOINTED_AFTERWARDS) != 0) {
      appoint(true);
    }
    if ((bits & REMOVED) != 0) {
      admin.remove(office.space, "rita");
    }
    if ((bits & REVOKED) != 0) {
      Office.revoke(admin, "rita");
    }
    office.carry(rita, admin);
    assertThat(office.report(admin).signOffs().state()).isEqualTo(SignOff.State.UNSIGNED);

    admin.caughtUp(office.space);

    boolean counts = (bits & ~APPOINTED_AFTERWARDS) == 0;
    assertThat(office.report(admin).signOffs().state())
        .isEqualTo(counts ? SignOff.State.SIGNED : SignOff.State.UNSIGNED);
    assertThat(admin.caughtUp(office.space)).as("it is done once").isFalse();
  }

  private void appoint(boolean appointed) {
    admin.run(() -> Approvals.set(admin.workspace(), office.space, "rita", appointed));
  }
}
