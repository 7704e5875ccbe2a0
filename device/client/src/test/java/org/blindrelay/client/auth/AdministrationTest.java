package org.blindrelay.client.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdministrationTest {
  private final Office office = new Office(3);
  private final Core admin = office.admin;

  @Test
  void theSameSeedMakesTheSameBytes() {
    List<List<Hash>> runs = new ArrayList<>();
    for (Office each : List.of(office, new Office(3))) {
      each.write(each.member("one", Role.WRITER), "field");
      each.admin.remove(each.space, "one");
      runs.add(Office.items(each.admin, each.space).stream().map(Item::id).toList());
    }
    assertThat(runs.get(0)).isEqualTo(runs.get(1));
  }

  @Test
  void noItemOrCredentialHoldsAName() {
    Core device = office.member("tablet-marker", Role.WRITER);
    List<byte[]> seenByHost = new ArrayList<>(List.of(device.credential()));
    for (Hash space : List.of(office.space, admin.organization().directory())) {
      Office.items(admin, space).forEach(item -> seenByHost.add(item.encoded()));
    }
    assertThat(seenByHost).hasSize(5);
    seenByHost.forEach(
        bytes -> assertThat(new String(bytes, UTF_8)).doesNotContain("marker", "aurora"));
  }

  @Test
  void aSecondAdministratorKnowsTheDevicesAndCanReplaceTheFirst() {
    office.enrol("tablet");
    Core deputy = office.administrator("deputy");
    assertThat(revoke(deputy, "admin")).containsExactly("aurora");
    deputy.grant(office.space, Map.of("tablet", Role.READER));
    Core fresh = Core.request(new MemoryEngine(), office.fork(), 1, "fresh");
    fresh.join(deputy.enroll(fresh.enrolmentRequest()));
    Hash borealis = deputy.createSpace("borealis");
    assertThat(office.memberNames(deputy)).containsExactly("deputy", "tablet");
    assertThat(deputy.verifiedStore().access(borealis).isMember(admin.identity().id())).isFalse();

    office.enrol("backdated");
    office.carryDirectory(admin, deputy);
    office.carryDirectory(deputy, admin);
    assertThat(Office.enrolled(deputy)).containsExactly("admin", "deputy", "fresh", "tablet");
    assertThatThrownBy(() -> admin.createSpace("x")).hasMessageContaining("not an administrator");
  }

  @Test
  void theRecoveryKeyAloneRegainsEverySpaceAndItsDocuments() {
    office.enrol("spare");
    office.write(admin, "old");
    String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
    admin.run(() -> admin.workspace().administration.forgetRecoveryKey());
    assertThatThrownBy(() -> admin.with(parts -> parts.administration.exportRecoveryKey()))
        .hasMessageContaining("not on this device");
    Core root = Core.recover(new MemoryEngine(), office.fork(), 1, kit);
    office.carryDirectory(admin, root);
    office.carry(admin, root);
    revoke(root, "admin");
    root.with(parts -> parts.administration.promote("spare"));
    assertThat(office.memberNames(root)).containsExactly("spare");
    assertThat(office.fields(root)).containsExactly("old");
  }

  @Test
  void aRevokedDeviceCannotBeGrantedOrEnrolledAgainButItsNameIsFree() {
    Core lost = office.member("tablet", Role.WRITER);
    revoke(admin, "tablet");
    Map<String, Role> grant = Map.of("tablet", Role.READER);
    assertThatThrownBy(() -> admin.grant(office.space, grant)).hasMessageContaining("revoked");
    assertThatThrownBy(() -> admin.enroll(lost.enrolmentRequest())).hasMessageContaining("revoked");
    office.member("tablet", Role.READER);
    assertThat(admin.verifiedStore().access(office.space).isMember(lost.identity().id())).isFalse();
    admin.remove(office.space, "tablet");
    assertThat(office.memberNames(admin)).containsExactly("admin");
  }

  @Test
  void aNameThatAReplacementSharesNeitherRevokesNorErasesNorAdmits() {
    Core lost = office.member("tablet", Role.WRITER);
    revoke(admin, "tablet");
    office.write(lost, "forged");
    office.carry(lost, admin);
    Core replacement = office.member("tablet", Role.WRITER);
    String older = "tablet~" + lost.identity().id().brief();
    String newer = "tablet~" + replacement.identity().id().brief();

    assertThatThrownBy(() -> revoke(admin, "tablet")).hasMessageContainingAll(older, newer);
    assertThatThrownBy(
            () ->
                admin.run(
                    () ->
                        admin.workspace().membership(office.space).remove(List.of("tablet"), true)))
        .hasMessageContainingAll(older, newer);
    assertThat(office.memberNames(admin)).containsExactly("admin", newer);
    assertThat(office.held(admin)).extracting(HeldEdits::author).containsExactly(older);
    revoke(admin, newer);
    assertThat(office.memberNames(admin)).containsExactly("admin");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoInvitesTheOneThatIsNotCutIsUsedWhicheverCameFirst(boolean cutComesFirst) {
    Core deputy = office.administrator("deputy");
    revoke(admin, "deputy");
    Engine engine = new MemoryEngine();
    Core tablet = Core.request(engine, office.fork(), 1, "tablet");
    String request = tablet.enrolmentRequest();
    tablet.join((cutComesFirst ? deputy : admin).enroll(request));
    tablet.close();
    Core again = Core.request(engine, office.fork(), 1, "tablet");
    again.join((cutComesFirst ? admin : deputy).enroll(again.enrolmentRequest()));
    Office.inform(admin, again);

    assertThat(again.enrolmentRequest()).isEqualTo(request);
    assertThat(again.revocations().list().shutOutBy(Credential.decode(again.credential())))
        .isNull();
    assertThat(again.status().notices()).isEmpty();
  }

  @Test
  void aGrantThatRacesARevocationIsReportedAndUndone() {
    office.enrol("tablet");
    Core deputy = office.administrator("deputy");
    assertThat(revoke(admin, "tablet")).isEmpty();
    deputy.grant(office.space, Map.of("tablet", Role.WRITER));
    office.carry(deputy, admin);
    assertThat(admin.status().notices()).singleElement().asString().contains("it from aurora");
    Office.finishSync(admin);
    assertThat(admin.status().notices()).isEmpty();
  }

  @Test
  void namesThatTwoAdministratorsGiveAtOnceAreNeverConfused() {
    Core deputy = office.administrator("deputy");
    Core twin = Core.request(new MemoryEngine(), office.fork(), 1, "tablet");
    deputy.enroll(twin.enrolmentRequest());
    office.enrol("tablet");
    Hash own = admin.createSpace("borealis");
    Hash other = deputy.createSpace("borealis");
    office.carryDirectory(deputy, admin);
    Office.deliver(deputy, Office.items(deputy, other), admin);
    assertThat(admin.spaceId("borealis")).isEqualTo(own);
    assertThat(admin.status().notices()).singleElement().asString().contains("Two spaces");
    assertThat(admin.spaceId("borealis~" + other.brief())).isEqualTo(other);
    assertThatThrownBy(() -> admin.grant(own, Map.of("tablet", Role.READER)))
        .hasMessageContaining("Several devices");
    admin.grant(own, Map.of("tablet~" + twin.identity().id().brief(), Role.READER));
    assertThat(admin.verifiedStore().access(own).isMember(twin.identity().id())).isTrue();
  }

  @Test
  void alteredOrMisplacedEnrolmentFilesAreRefused() {
    Core device = Core.request(new MemoryEngine(), office.fork(), 1, "tablet");
    String request = device.enrolmentRequest();
    assertThatThrownBy(() -> admin.enroll(request.replace("tablet", "tablot")))
        .hasMessageContaining("was changed");
    for (String junk :
        List.of("", "null", "[]", "{", "{}", request + "x", admin.organization().toJson())) {
      assertThatThrownBy(() -> admin.enroll(junk)).isInstanceOf(FormatException.class);
    }
    String invite = admin.enroll(request);
    assertThat(admin.enroll(request)).isEqualTo(invite);
    assertThatThrownBy(() -> device.join(invite.replace("Tidewater", "Tidewader")))
        .hasMessageContaining("was changed");
    assertThatThrownBy(() -> office.enrol("other").join(invite))
        .hasMessageContaining("another device");
    assertThatThrownBy(() -> office.enrol("tablet")).hasMessageContaining("already called");
    device.join(invite);
    String foreign = new Office(4).admin.enroll(request);
    assertThatThrownBy(() -> device.join(foreign)).hasMessageContaining("another organization");
  }

  @Test
  void unfitNamesAreRefused() {
    for (String name : List.of("", " a", "a\nb", "a~b", "\ud800", "x".repeat(101), "aurora")) {
      assertThatThrownBy(() -> admin.createSpace(name)).isInstanceOf(BlindrelayException.class);
    }
    assertThat(admin.status().spaces()).isEqualTo(1);
  }

  private static List<String> revoke(Core by, String name) {
    List<String> spaces = Office.revoke(by, name);
    Office.finishSync(by);
    return spaces;
  }
}
