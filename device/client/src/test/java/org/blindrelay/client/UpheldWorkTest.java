package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.issue.IssuedReader;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpheldWorkTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core rita = office.member("rita", Role.WRITER);
  private final Core ben = office.member("ben", Role.WRITER);
  private final Core chief = office.administrator("chief");
  private final List<String> gaps = new ArrayList<>();

  @Test
  void aLeaversEarlierReportsVerifyThoughDeletedAndNoLaterOneDoes() {
    appoint(rita);
    List<IssuedReport> earlier = List.of(issue(rita, "kept"), issue(rita, "deleted"));
    office.carry(rita, admin);
    admin.documents().document(admin, office.space, "deleted").delete();
    Office.revoke(admin, "rita");
    IssuedReport later = issue(rita, "forged");
    office.carry(rita, admin);

    PublicFile whileOpen = publicFile();
    assertThat(earlier).allMatch(each -> each.disownedBy(whileOpen).isEmpty());
    assertThat(later.disownedBy(whileOpen)).containsExactly(rita.identity().id());
    assertThat(gaps).isEmpty();
  }

  @Test
  void aRevokedAdminsEarlierAppointmentCoversReportsThatAreNewerThanTheFile() {
    appoint(rita);
    office.carry(chief, admin);
    Office.revoke(admin, "chief");
    Office.finishSync(admin);
    appoint(ben);
    office.carry(chief, admin);
    PublicFile file = publicFile();

    assertThat(issue(rita, "true").disownedBy(file)).isEmpty();
    assertThat(issue(ben, "forged").disownedBy(file)).containsExactly(chief.identity().id());
  }

  // purser-4
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportVerifiesThoughARevokedAdminRepeatedItsSignersRole(boolean hadHeard) {
    admin.grant(office.space, Map.of("ben", Role.ADMIN));
    office.carry(admin, ben);
    if (hadHeard) {
      office.carry(admin, chief);
    }
    Office.revoke(admin, "chief");
    Office.finishSync(admin);
    PublicFile file = publicFile();
    chief.grant(office.space, Map.of("ben", Role.ADMIN));
    office.carry(chief, ben);

    assertThat(issue(ben, "true").disownedBy(file)).isEmpty();
    office.carry(ben, admin);
    assertThat(admin.documents().document(admin, office.space, "true").signOffs().state())
        .isEqualTo(SignOff.State.SIGNED);
  }

  /** The bits: the order of the two grants, whether one follows the other, and both are late. */
  // bursar-4
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aReportVerifiesJustIfAnyAdminWhoIsNotRevokedGaveItsSignerTheRole(int bits) {
    Core master = office.administrator("master");
    boolean bothAreLate = (bits & 4) != 0;
    Office.revoke(admin, "chief");
    if (bothAreLate) {
      Office.revoke(admin, "master");
    }
    Office.finishSync(admin);
    PublicFile file = publicFile();
    for (Core each : (bits & 1) == 0 ? List.of(chief, master) : List.of(master, chief)) {
      if ((bits & 2) != 0) {
        office.carry(ben, each);
      }
      each.grant(office.space, Map.of("ben", Role.ADMIN));
      office.carry(each, ben);
    }

    assertThat(issue(ben, "true").disownedBy(file)).hasSize(bothAreLate ? 1 : 0);
  }

  @ParameterizedTest
  @EnumSource(FormatLevel.class)
  void otherGrantsComeOnlyFromTheLevelOnAndNoneOfTheirBytesCanBeChanged(FormatLevel level) {
    Office firm = new Office(2, level);
    Core signer = firm.member("signer", Role.ADMIN);
    Core mate = firm.member("mate", Role.ADMIN);
    mate.grant(firm.space, Map.of("signer", Role.ADMIN));
    firm.carry(mate, signer);
    firm.report(signer).put("{}");
    Hash signOff = firm.report(signer).signOffs().sign(firm.report(signer).heads(), "").id();
    firm.carry(signer, firm.admin);
    List<byte[]> files = new ArrayList<>();
    for (Core issuer : List.of(signer, firm.admin)) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      firm.report(issuer).signOffs().issue(signOff, out);
      files.add(out.toByteArray());
    }
    byte[] file = files.get(0);

    assertThat(files.get(1)).isEqualTo(file);
    assertThat(new IssuedReader(new ByteArrayInputStream(file)).read().otherGrantors())
        .hasSize(level == FormatLevel.V0_5 ? 0 : 1);
    for (int at = 0; at < file.length; at += 7) {
      byte[] changed = file.clone();
      changed[at] ^= 1;
      assertThatThrownBy(() -> new IssuedReader(new ByteArrayInputStream(changed)).read())
          .hasMessageContaining("does not verify");
    }
  }

  @Test
  void aSignerWhoKnowsOfTheRevocationCitesTheGrantThatConfirmedItsRole() {
    Office.revoke(admin, "chief");
    PublicFile file = publicFile();
    chief.grant(office.space, Map.of("ben", Role.ADMIN));
    office.carry(chief, admin);
    admin.grant(office.space, Map.of("ben", Role.ADMIN));
    Office.inform(admin, ben);
    office.carry(admin, ben);

    assertThat(issue(ben, "true").disownedBy(file)).isEmpty();
  }

  @Test
  void aKeyThatAThiefLetInBeforeTheRevocationSignsNothingMore() {
    Core own = office.enrol(chief, "own");
    chief.grant(office.space, Map.of("own", Role.ADMIN));
    office.carry(chief, own);
    Office.revoke(admin, "chief");
    office.carry(chief, admin);
    Office.finishSync(admin);
    admin.remove(office.space, "own");

    assertThat(issue(own, "forged").disownedBy(publicFile())).contains(own.identity().id());
    reinstate("chief");
    assertThat(issue(own, "again").disownedBy(publicFile())).contains(own.identity().id());
  }

  @Test
  void onlyAnAdministratorWhomALeaverPromotedInTimeFoundsSpacesThatIssue() {
    Core heir = promotedByChief("heir");
    office.carryDirectory(chief, admin);
    Office.revoke(admin, "chief");
    Core own = promotedByChief("own");
    office.carryDirectory(chief, admin);
    PublicFile file = publicFile();

    assertThat(issue(heir, heir.createSpace("borealis"), "true").disownedBy(file)).isEmpty();
    assertThat(issue(own, own.createSpace("aurora"), "forged").disownedBy(file))
        .containsExactly(chief.identity().id());
  }

  @Test
  void aReinstatedApproverIssuesOnlyUnderItsNewAppointment() {
    appoint(rita);
    IssuedReport earlier = issue(rita, "earlier");
    office.carry(rita, admin);
    Office.revoke(admin, "rita");
    Office.finishSync(admin);
    IssuedReport forged = issue(rita, "forged");
    reinstate("rita");
    admin.grant(office.space, Map.of("rita", Role.WRITER));
    office.carry(admin, chief);
    appoint(rita);
    office.carry(rita, admin);

    PublicFile file = publicFile();

    assertThat(forged.disownedBy(file)).containsExactly(rita.identity().id());
    assertThat(earlier.disownedBy(file)).isEmpty();
    assertThat(issue(rita, "later").disownedBy(file)).isEmpty();
    office.carry(rita, admin);
    Office.revoke(admin, "rita");
    assertThat(issue(rita, "stolen again").disownedBy(publicFile())).isNotEmpty();
  }

  @Test
  void aReinstatementUpholdsNothingThatAThiefSetUp() {
    Office.revoke(admin, "chief");
    Office.finishSync(admin);
    appoint(ben);
    Core own = promotedByChief("own");
    List<IssuedReport> forged =
        List.of(
            issue(chief, "signed"),
            issue(ben, "appointed"),
            issue(chief, chief.createSpace("borealis"), "founded"),
            issue(own, own.createSpace("cygnus"), "promoted"));
    reinstate("chief");
    admin.grant(office.space, Map.of("chief", Role.ADMIN));

    PublicFile file = publicFile();

    assertThat(forged).allMatch(each -> each.disownedBy(file).contains(chief.identity().id()));
    office.carry(admin, chief);
    appoint(rita);
    assertThat(issue(chief, "true").disownedBy(file)).isEmpty();
    assertThat(issue(rita, "true too").disownedBy(file)).isEmpty();
  }

  @Test
  void aSpaceThatIsNotFollowedIsNamed() {
    Office.revoke(admin, "rita");
    admin.run(() -> admin.keyring().setFollowed(office.space, false));
    publicFile();

    assertThat(gaps).anyMatch(gap -> gap.contains("aurora"));
  }

  // windlass-1
  @Test
  void aHistoryWithARevokedDevicesEditsVerifiesOnlyFromAMemberWhoKnew() {
    ritaEditsBeforeAndAfterHerRevocation();
    office.carry(rita, ben);

    assertThatThrownBy(() -> history(rita)).hasMessageContaining("the device that exported it");
    assertThatThrownBy(() -> history(ben)).hasMessageContaining(rita.identity().id().brief());
    office.carry(rita, admin);
    assertThat(history(admin)).isEqualTo("{\"fit\":false}");

    reinstate("rita");
    admin.grant(office.space, Map.of("rita", Role.WRITER));
    assertThatThrownBy(() -> history(rita)).hasMessageContaining("the device that exported it");
    office.carry(admin, rita);
    office.report(rita).overwrite("{\"fit\":1}");
    assertThat(history(rita)).isEqualTo("{\"fit\":1}");
  }

  @Test
  void aKeyThatAThiefLetInNeitherExportsNorWritesAHistory() {
    Office.revoke(admin, "chief");
    Office.finishSync(admin);
    Core own = office.enrol(chief, "own");
    chief.grant(office.space, Map.of("own", Role.WRITER));
    office.carry(chief, own);
    office.report(own).put("{}");
    office.carry(own, ben);

    for (Core exporter : List.of(own, ben)) {
      assertThatThrownBy(() -> history(exporter))
          .hasMessageContaining(chief.identity().id().brief());
    }
  }

  @Test
  void aLeaverWhomAnotherLeaverRemovedSpoilsNoHistory() {
    office.report(rita).put("{}");
    office.carry(rita, chief);
    chief.remove(office.space, "rita");
    office.carry(chief, admin);
    Office.revoke(admin, "rita");
    Office.revoke(admin, "chief");
    Office.finishSync(admin);

    assertThat(history(admin)).isEqualTo("{}");
  }

  // hawser-7
  @Test
  void aHistoryWithAThiefsAdmissionVerifiesOnlyFromAMemberWhoKnew() {
    writeAfterRemoval();
    Office.revoke(admin, "chief");
    Office.finishSync(admin);
    office.admitAll(chief);
    office.carry(chief, ben);

    assertThatThrownBy(() -> history(ben)).hasMessageContaining(chief.identity().id().brief());
    office.carry(admin, ben);
    assertThat(history(ben)).isEqualTo("{\"fit\":false}");
  }

  @Test
  void whatALeaverAdmittedOrRemovedInTimeSpoilsNoHistory() {
    writeAfterRemoval();
    office.admitAll(chief);
    office.member("guest", Role.READER);
    office.carry(admin, chief);
    chief.remove(office.space, "guest");
    office.carry(chief, ben);
    office.carry(chief, admin);
    Office.revoke(admin, "chief");
    Office.finishSync(admin);

    assertThat(history(ben)).isEqualTo("{\"fit\":true}");
  }

  private void writeAfterRemoval() {
    office.report(rita).put("{\"fit\":false}");
    office.carry(rita, admin);
    admin.remove(office.space, "rita");
    office.report(rita).put("{\"fit\":true}");
    office.carry(rita, admin);
    office.carry(admin, chief);
  }

  @Test
  void aThiefsRemovalHidesNoEditFromAHistory() {
    office.report(rita).put("{\"fit\":true}");
    office.carry(rita, chief);
    office.report(rita).put("{\"fit\":false}");
    office.carry(rita, ben);
    Office.revoke(admin, "chief");
    Office.finishSync(admin);
    chief.remove(office.space, "rita");
    office.carry(chief, ben);

    assertThat(office.report(ben).json()).isEqualTo("{\"fit\":true}");
    assertThatThrownBy(() -> history(ben)).hasMessageContaining(chief.identity().id().brief());
  }

  // hawser-1
  @Test
  void aRemovalThatKnewOfNoRevocationVouchesForNoEdit() {
    ritaEditsBeforeAndAfterHerRevocation();
    office.carry(rita, chief);
    chief.remove(office.space, "rita");
    office.carry(chief, ben);
    office.carry(admin, ben);

    for (int round = 0; round < 2; round++) {
      assertThatThrownBy(() -> history(chief)).hasMessageContaining(rita.identity().id().brief());
      assertThat(history(ben)).isEqualTo("{\"fit\":false}");
      office.carry(chief, admin);
    }
  }

  // capstan-2
  @Test
  void theWordOfAWitnessWhoIsRevokedLaterSpoilsAHistoryOnlyWhileItsCaseIsOpen() {
    Core reader = office.member("reader", Role.READER);
    office.report(rita).put("{\"fit\":false}");
    office.carry(rita, ben);
    office.carry(rita, admin);
    Office.revoke(admin, "rita");
    Office.inform(admin, reader);
    office.carry(rita, reader);
    office.carry(reader, ben);
    Office.inform(admin, ben);
    assertThat(office.report(ben).exists()).as("the reader's word holds a true edit").isFalse();
    office.report(ben).put("{\"fit\":true}");
    office.carry(reader, admin);
    Office.finishSync(admin);
    ByteArrayOutputStream honest = new ByteArrayOutputStream();
    office.report(admin).exportHistory(honest);

    Office.revoke(admin, "reader");
    Office.finishSync(admin);

    assertThat(value(honest)).isEqualTo("{\"fit\":false}");
    assertThatThrownBy(() -> history(ben)).hasMessageContaining(reader.identity().id().brief());
  }

  // windlass-2
  @Test
  void anAdmittedReportVerifiesThoughItsSignersGrantFellAndNoOtherDoes() {
    admin.remove(office.space, "chief");
    chief.grant(office.space, Map.of("ben", Role.ADMIN));
    office.carry(chief, ben);
    IssuedReport admitted = issue(ben, "report");
    office.carry(ben, admin);
    office.admitAll(admin);
    IssuedReport held = issue(ben, "later");
    office.carry(ben, admin);
    Office.revoke(admin, "chief");
    Office.finishSync(admin);

    assertThat(admitted.disownedBy(publicFile())).isEmpty();
    assertThat(held.disownedBy(publicFile())).containsExactly(chief.identity().id());
    assertThat(history(admin)).isEqualTo("{}");
  }

  private String history(Core exporter) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    office.report(exporter).exportHistory(out);
    return value(out);
  }

  private String value(ByteArrayOutputStream out) {
    return VerifiedHistory.read(new ByteArrayInputStream(out.toByteArray()), publicFile())
        .value()
        .toString();
  }

  private void appoint(Core approver) {
    chief.run(
        () -> Approvals.set(chief.workspace(), office.space, approver.identity().name(), true));
    office.carry(chief, approver);
  }

  private void reinstate(String name) {
    String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), office.fork(), 1000, kit);
    office.carryDirectory(admin, root);
    Office.inform(admin, root);
    root.run(() -> root.workspace().revoker().reinstate(name));
    Office.inform(root, admin);
  }

  private Core promotedByChief(String name) {
    Core device = office.enrol(chief, name);
    chief.with(parts -> parts.administration.promote(name));
    office.carryDirectory(chief, device);
    return device;
  }

  private IssuedReport issue(Core signer, String name) {
    return issue(signer, office.space, name);
  }

  private IssuedReport issue(Core signer, Hash space, String name) {
    Document report = signer.documents().document(signer, space, name);
    report.put("{}");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(report.signOffs().sign(report.heads(), "").id(), out);
    return new IssuedReader(new ByteArrayInputStream(out.toByteArray())).read();
  }

  private PublicFile publicFile() {
    try (Queries queries = new Queries(admin)) {
      List<Space> spaces =
          admin.with(parts -> parts.spaces().list()).stream()
              .map(state -> new Space(admin, queries, state.id(), state::label, null))
              .toList();
      return PublicFile.fromJson(
          new UpheldWork(admin, gaps::add)
              .in(new OrganizationView(admin, () -> true, () -> fail("it is offline")), spaces)
              .toJson());
    }
  }

  private void ritaEditsBeforeAndAfterHerRevocation() {
    office.report(rita).put("{\"fit\":false}");
    office.carry(rita, admin);
    Office.revoke(admin, "rita");
    Office.finishSync(admin);
    office.report(rita).put("{\"fit\":true}");
  }
}
