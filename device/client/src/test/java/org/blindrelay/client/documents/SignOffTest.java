package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.SignOff.State.AMENDED;
import static org.blindrelay.client.SignOff.State.SIGNED;
import static org.blindrelay.client.SignOff.State.UNSIGNED;
import static org.blindrelay.client.SignOff.State.WITHDRAWN;

import com.google.gson.JsonPrimitive;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.Roster;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.auth.Staffing;
import org.blindrelay.client.auth.keys.Sealed;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.issue.Appointment;
import org.blindrelay.client.issue.IssuedReader;
import org.blindrelay.client.issue.Seal;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SignOffTest {
  private static final String APPROVED = "{\"mm\":11.5}";

  private final Office office = new Office(1);
  private final Tablet tablet = Tablet.join(office, "rita");
  private final Core rita = tablet.core;
  private final Core ben = office.member("ben", Role.WRITER);

  SignOffTest() {
    appoint(office.admin, "rita", true);
    office.report(ben).put(APPROVED);
    settle();
  }

  // stamp-3
  @Test
  void aSignOffSettlesTheSentencesThatItSawMergedAndNoLaterOnes() {
    office.report(ben).put("{\"notes\":\"Checked the vent.\"}");
    settle();
    addSentencesApart(" Pump works.", " Mesh is whole.");
    assertThat(office.report(ben).conflicts()).hasSize(1);

    // As a release does whose rules find no conflict here.
    office.report(rita).edit(edit -> TextMark.SIGN_OFF.add(edit, "earlier"));
    settle();
    assertThat(office.report(ben).conflicts()).isEmpty();
    sign(rita, "");
    settle();
    assertThat(of(ben).state()).isEqualTo(SIGNED);

    addSentencesApart(" Flap sticks.", " Flap is free.");
    assertThat(office.report(ben).conflicts()).isNotEmpty();
  }

  @Test
  void aSignOffSettlesNothingAboutWordsThatWereHeldFromItsSigner() {
    office.report(ben).put("{\"notes\":\"Plate is 12 mm.\"}");
    settle();
    office.report(ben).edit(edit -> edit.splice("/notes", 9, 2, "9"));
    office.report(rita).edit(edit -> edit.splice("/notes", 9, 2, "8"));
    office.carry(ben, rita);
    office.report(rita).edit(edit -> edit.set("/mm", 8));
    office.admin.remove(office.space, "ben");
    office.settle(office.admin, rita);
    sign(rita, "");
    office.settle(office.admin, rita);
    office.admitAll(office.admin);
    office.settle(office.admin, rita);
    assertThat(office.report(rita).conflicts()).isNotEmpty();
  }

  private void addSentencesApart(String bens, String ritas) {
    office.report(ben).edit(edit -> edit.splice("/notes", 17, 0, bens));
    office.report(rita).edit(edit -> edit.splice("/notes", 17, 0, ritas));
    settle();
  }

  @Test
  void anEditFromSeaIsAnAmendmentUntilASignOffWithAReasonTakesItIn() {
    office.report(ben).put("{\"mm\":7.9}");
    SignOff first = sign(rita, "");
    assertThat(of(rita).state()).isEqualTo(SIGNED);
    settle();

    for (Core device : List.of(rita, ben, office.admin)) {
      assertThat(of(device).state()).isEqualTo(AMENDED);
      assertThat(of(device).current()).isEqualTo(first);
      assertThat(of(device).read(first.id()).value()).hasToString(APPROVED);
      assertThat(of(device).amendments(first.id()))
          .containsExactly(new Difference("/mm", new JsonPrimitive(11.5), new JsonPrimitive(7.9)));
    }
    assertThatThrownBy(() -> sign(rita, " ")).hasMessageContaining("give a reason");
    SignOff second = sign(rita, "Measured again");
    settle();
    assertThat(of(ben).state()).isEqualTo(SIGNED);
    assertThat(of(ben).current()).isEqualTo(second);
    assertThat(of(ben).list()).extracting(SignOff::replaced).containsExactly(true, false);
    assertThat(of(ben).read(first.id()).value()).hasToString(APPROVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDeletionThatMissedASignOffIsAConflictUntilItIsDecided(int choice) {
    sign(rita, "");
    office.report(ben).delete();
    settle();

    assertThat(office.report(rita).conflicts())
        .hasSize(1)
        .isEqualTo(office.report(ben).conflicts());
    office.report(ben).resolve(office.report(ben).conflicts().get(0).id(), choice);
    settle();
    assertThat(office.report(rita).conflicts()).isEmpty();
    assertThat(of(rita).state()).isEqualTo(choice == 0 ? AMENDED : SIGNED);
  }

  @Test
  void itIsRefusedToAWriterForAnUnseenEditAndBesideAConflict() {
    assertThatThrownBy(() -> sign(ben, "")).hasMessageContaining("approver");
    office.report(rita).overwrite("{\"mm\":9}");
    List<Hash> seen = office.report(rita).heads();
    office.report(ben).put("{\"mm\":8}");
    settle();

    assertThatThrownBy(() -> of(rita).sign(seen, "")).hasMessageContaining("has changed since");
    assertThatThrownBy(() -> sign(rita, "")).hasMessageContaining("has a conflict");
    assertThat(of(rita).list()).isEmpty();
  }

  @Test
  void twoSignOffsMadeApartBothShowAndTheLosingValueIsNotCalledSigned() {
    office.report(rita).overwrite("{\"mm\":9}");
    office.report(office.admin).overwrite("{\"mm\":8}");
    List<SignOff> both = List.of(sign(rita, ""), sign(office.admin, ""));
    settle();

    assertThat(of(ben).list()).containsExactlyInAnyOrderElementsOf(both).isEqualTo(of(rita).list());
    assertThat(of(ben).state()).isEqualTo(AMENDED);
    assertThatThrownBy(of(ben)::current).hasMessageContaining("different versions");
  }

  @Test
  void signingAgainMakesNoSecondOneAndNoEditTakesOneAway() {
    office.report(rita).attach("bow.jpg", new byte[] {1, 2});
    List<Hash> seen = office.report(rita).heads();
    SignOff signed = of(rita).sign(seen, "");
    assertThat(List.of(of(rita).sign(seen, ""), sign(rita, ""))).containsOnly(signed);
    office.report(rita).undo();
    assertThat(of(rita).amendments(signed.id()))
        .extracting(Difference::pointer)
        .containsExactly("attachment:bow.jpg");
    office.report(rita).delete();

    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    of(rita).attachment(signed.id(), "bow.jpg", photo);
    assertThat(photo.toByteArray()).containsExactly(1, 2);
    assertThat(of(rita).state()).isEqualTo(AMENDED);
  }

  @Test
  void theSignedVersionStaysAsItWasWhenEditsAreHeldOrAdmitted() {
    office.report(ben).put("{\"mm\":7.9}");
    office.carry(ben, rita);
    SignOff with = sign(rita, "");
    office.admin.remove(office.space, "ben");
    office.settle(office.admin, rita);
    assertThat(of(rita).state()).isEqualTo(AMENDED);
    SignOff without = sign(rita, "Its author has left");
    office.admitAll(office.admin);
    office.settle(office.admin, rita);

    assertThat(of(office.admin).read(with.id()).value()).hasToString("{\"mm\":7.9}");
    assertThat(of(office.admin).read(without.id()).value()).hasToString(APPROVED);
    assertThat(of(office.admin).state()).isEqualTo(AMENDED);
  }

  @Test
  void aWithdrawalKeepsTheSignOffsThatTheAdminHadAndNoOthers() {
    SignOff kept = sign(rita, "");
    settle();
    appoint(office.admin, "rita", false);
    office.report(rita).overwrite("{}");
    SignOff late = sign(rita, "At sea");
    settle();
    assertThatThrownBy(() -> sign(rita, "Again")).hasMessageContaining("approver");
    appoint(office.admin, "rita", true);
    settle();

    assertThat(of(ben).list()).extracting(SignOff::withdrawn).containsExactly(false, true);
    assertThat(of(ben).current()).isEqualTo(kept);
    assertThat(office.report(ben).json()).isEqualTo("{}");
    assertThatThrownBy(() -> of(ben).issue(late.id(), new ByteArrayOutputStream()))
        .hasMessageContaining("withdrawn");
    sign(rita, "Again");
    assertThat(of(rita).state()).isEqualTo(SIGNED);
  }

  @Test
  void aKeptSignOffCountsThoughARestoredTabletBundlesItAgain() {
    sign(rita, "");
    Core restored = tablet.backup().core;
    settle();
    appoint(office.admin, "rita", false);
    restored.documents().document(restored, office.space, "other").put("{\"n\":1}");
    office.settle(restored, ben, office.admin);

    for (Core device : List.of(restored, ben, office.admin)) {
      assertThat(of(device).state()).isEqualTo(SIGNED);
    }
  }

  @Test
  void aReplacedSignOffStaysReplacedWhenTheOneAfterItIsWithdrawn() {
    sign(office.admin, "");
    appoint(office.admin, "ben", true);
    settle();
    appoint(office.admin, "rita", false);
    office.report(rita).overwrite("{\"mm\":9}");
    sign(rita, "At sea");
    office.carry(rita, ben);
    office.report(ben).overwrite("{\"mm\":7.9}");
    SignOff last = sign(ben, "The gauge was wrong");
    office.report(ben).overwrite(APPROVED);
    settle();

    assertThat(of(office.admin).state()).isEqualTo(AMENDED);
    assertThat(of(office.admin).current().id()).isEqualTo(last.id());
  }

  @Test
  void theHostCannotTellWhomANoteAppointsOrWhetherItWithdraws() {
    appoint(office.admin, "ben", true);
    appoint(office.admin, "ben", false);
    List<Item> items = Office.items(office.admin, office.space);
    List<String> notes =
        items.stream()
            .skip(items.size() - 2)
            .map(item -> HexFormat.of().formatHex(item.encoded()))
            .toList();

    assertThat(notes).noneMatch(note -> note.contains(ben.identity().id().toString()));
    assertThat(notes.get(0)).hasSameSizeAs(notes.get(1));
  }

  @Test
  void anAppointmentEndsWithARemovalAndARemovedAdminMakesNone() {
    Core chief = office.member("chief", Role.ADMIN);
    office.admin.remove(office.space, "chief");
    office.admin.remove(office.space, "rita");
    office.admin.grant(office.space, Map.of("rita", Role.WRITER));
    appoint(chief, "ben", true);
    office.carry(chief, ben);
    sign(ben, "");
    settle();

    assertThat(of(office.admin).state()).isEqualTo(WITHDRAWN);
    assertThat(List.of(of(rita).maySign(), of(ben).maySign())).containsOnly(false);
  }

  @Test
  void aSignOffByAnAdminWhoWasDemotedMeanwhileIsHeld() {
    office.admin.grant(office.space, Map.of("ben", Role.ADMIN));
    settle();
    office.admin.grant(office.space, Map.of("ben", Role.WRITER));
    office.admin.caughtUp(office.space);
    sign(ben, "");
    settle();

    assertThat(of(rita).state()).isEqualTo(UNSIGNED);
    assertThat(office.report(rita).held()).hasSize(1);
  }

  @Test
  void aSealThatAWriterMakesOrThatIsOfAnotherDocumentHasNoEffect() {
    forge(ben, "report");
    forge(office.admin, "another");
    settle();
    assertThat(of(rita).state()).isEqualTo(WITHDRAWN);

    forge(office.admin, "report");
    assertThat(of(office.admin).state()).isEqualTo(SIGNED);
  }

  @Test
  void noClockIsTooWrongToSignWith() {
    rita.setClock(() -> Instant.MAX);
    office.admin.setClock(() -> Instant.MIN);
    sign(rita, "");
    sign(office.admin, "");
    settle();
    assertThat(of(ben).list()).hasSize(2);
    assertThat(of(ben).state()).isEqualTo(SIGNED);
  }

  @Test
  void aSnapshotKeepsThatItWasSigned() {
    sign(rita, "");
    for (int i = 0; i < 3000; i++) {
      office.report(rita).edit(edit -> edit.increment("/mm", 1));
    }
    rita.seal();
    tablet.keepUp();
    tablet.restart();
    tablet.report().read();

    assertThat(tablet.decrypted()).isLessThan(3000);
    assertThat(of(tablet.core).state()).isEqualTo(AMENDED);
  }

  /** As 0.6.0 signed when it had another's seal without the edits before that. */
  @Test
  void aSealDoesNotReplaceOneThatItListsAndDoesNotFollow() {
    office.report(rita).edit(edit -> edit.set("/mm", 7));
    SignOff corrected = sign(rita, "");
    forge(office.admin, office.report(rita).name(), List.of(corrected.id()));
    settle();
    assertThat(of(ben).list()).hasSize(2).noneMatch(each -> each.replaced() || each.withdrawn());
    assertThat(of(ben).state()).isEqualTo(SignOff.State.SIGNED);
  }

  private void forge(Core device, String name) {
    forge(device, name, List.of());
  }

  private void forge(Core device, String name, List<Hash> replaces) {
    Document report = office.report(device);
    Seal seal =
        new Seal(
            office.space,
            name,
            device.identity().id(),
            office.space,
            "rita",
            Instant.EPOCH,
            "",
            report.heads(),
            List.of(),
            Seals.versionOf(APPROVED, Map.of()),
            Hash.ZERO,
            replaces);
    String text = Base64.getEncoder().encodeToString(seal.sign(device.signer()));
    report.edit(edit -> TextMark.SIGN_OFF.add(edit, text));
  }

  private void appoint(Core admin, String name, boolean appointed) {
    admin.run(() -> Approvals.set(admin.workspace(), office.space, name, appointed));
  }

  private SignOff sign(Core device, String reason) {
    return of(device).sign(office.report(device).heads(), reason);
  }

  private SignOffs of(Core device) {
    return office.report(device).signOffs();
  }

  private void settle() {
    office.settle(office.admin, rita, ben);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDemotedAdminsSignOffThatTheReplicasCallLateStaysHeld(boolean isRemoved) {
    Core admin = office.admin;
    admin.grant(office.space, Map.of("ben", Role.ADMIN));
    settle();
    admin.grant(office.space, Map.of("ben", Role.WRITER));
    sign(ben, "");
    Hash late = last(ben).id();
    office.carry(admin, ben);
    other(ben).put("{\"n\":1}");
    settle();
    admin.run(
        () ->
            admin
                .removals()
                .due()
                .forEach(due -> admin.removals().complete(due, List.of(late), List.of())));
    if (isRemoved) {
      admin.remove(office.space, "ben");
    } else {
      admin.caughtUp(office.space);
    }
    settle();

    assertThat(of(rita).state()).isEqualTo(UNSIGNED);
    assertThat(other(rita).json()).isEqualTo("{\"n\":1}");
  }

  @Test
  void aRevokedAdminNeitherAppointsNorWithdrawsWhereThatIsKnown() {
    Core chief = office.member("chief", Role.ADMIN);
    sign(rita, "");
    settle();
    Office.revoke(office.admin, "chief");
    Office.inform(office.admin, rita);
    appoint(chief, "ben", true);
    appoint(chief, "rita", false);
    office.carry(chief, ben);
    other(ben).put("{}");
    other(ben).signOffs().sign(other(ben).heads(), "");
    office.carry(ben, rita);

    assertThat(of(rita).state()).isEqualTo(SIGNED);
    assertThat(other(rita).signOffs().state()).isEqualTo(WITHDRAWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWithdrawalThatFailsVoidsNothingButStopsSigningUntilAnAdminDecides(boolean appointed) {
    Core chief = office.member("chief", Role.ADMIN);
    sign(rita, "");
    appoint(chief, "rita", false);
    office.admin.remove(office.space, "chief");
    office.carry(chief, office.admin);
    settle();

    assertThat(of(ben).state()).isEqualTo(SIGNED);
    assertThat(of(rita).maySign()).isFalse();
    assertThat(office.admin.status().notices()).anyMatch(each -> each.contains("rita"));

    appoint(office.admin, "rita", appointed);
    settle();
    assertThat(of(ben).state()).isEqualTo(SIGNED);
    assertThat(of(rita).maySign()).isEqualTo(appointed);
    assertThat(office.admin.status().notices()).isEmpty();
  }

  // logline-3, logline-4
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdminsWordDoesNotFallWithAnothersThatSaidTheSame(boolean appointed) {
    Core chief = office.member("chief", Role.ADMIN);
    Core master = office.member("master", Role.ADMIN);
    Core signer = appointed ? ben : rita;
    appoint(chief, signer.identity().name(), appointed);
    office.carry(chief, office.admin);
    appoint(office.admin, signer.identity().name(), appointed);
    office.carry(office.admin, ben);
    sign(signer, "");
    master.remove(office.space, "chief");
    office.carry(master, office.admin);
    settle();

    assertThat(of(office.admin).state()).isEqualTo(appointed ? SIGNED : WITHDRAWN);
  }

  // logline-5
  @ParameterizedTest
  @ValueSource(strings = {"chief", "mate", "chief mate"})
  void aSignOffCountsWhileAnyAppointmentThatItsSignerHadStands(String removed) {
    Core chief = office.member("chief", Role.ADMIN);
    Core mate = office.member("mate", Role.ADMIN);
    for (Core admin : List.of(chief, mate)) {
      appoint(admin, "ben", true);
      office.carry(admin, ben);
    }
    SignOff made = sign(ben, "");
    List<String> names = List.of(removed.split(" "));
    names.forEach(name -> office.admin.remove(office.space, name));
    appoint(office.admin, "ben", true); // This one came too late for that sign-off.
    settle();

    assertThat(of(rita).state()).isEqualTo(names.size() == 1 ? SIGNED : WITHDRAWN);
    if (names.size() == 1) {
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      of(rita).issue(made.id(), file);
      assertThat(new IssuedReader(new ByteArrayInputStream(file.toByteArray())).read().signer())
          .isEqualTo("ben");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWithdrawalEndsAnAppointmentThatItsAdminHasNotHeardOf(boolean withdrewBefore) {
    if (withdrewBefore) {
      appoint(office.admin, "ben", true);
      appoint(office.admin, "ben", false);
    }
    Core chief = office.member("chief", Role.ADMIN);
    appoint(chief, "ben", true);
    appoint(office.admin, "ben", false);
    office.settle(chief, office.admin, ben);

    assertThat(of(ben).maySign()).isFalse();
  }

  @Test
  void aWithdrawalKeepsASignOffWhereItsApproversLaterWorkHasNotCome() {
    sign(rita, "");
    settle();
    other(rita).put("{}");
    office.carry(rita, office.admin);
    appoint(office.admin, "rita", false);
    Office.deliver(office.admin, List.of(last(office.admin)), ben);

    assertThat(of(ben).state()).isEqualTo(SIGNED);
  }

  @Test
  void itIsUnknownWhileAWithdrawalByTheLastReleaseCannotBeTraced() {
    sign(rita, "");
    settle();
    other(rita).put("{}");
    Appointment withdrawal =
        new Appointment(Hash.ZERO, rita.identity().id(), "rita", true, List.of(last(rita).id()));
    office.admin.with(
        parts -> {
          byte[] sealed =
              Sealed.APPOINTMENT.seal(
                  parts.keys.key(office.space, office.space), withdrawal.padded(), office.random);
          Action note =
              new Action.Note(
                  List.of(office.space),
                  new Encoder().id(withdrawal.commitment()).raw(sealed).toBytes());
          return parts.recorder.record(office.space, note, Wrapping.NONE, new Batch());
        });
    office.carry(office.admin, ben);
    assertThat(of(ben).state()).isEqualTo(SignOff.State.UNKNOWN);
    assertThatThrownBy(of(ben)::current).hasMessageContaining("sync");

    settle();
    assertThat(of(ben).state()).isEqualTo(SIGNED);
  }

  @Test
  void anApproverWhoWasAReaderForAWhileCanBeAppointedAgain() {
    office.admin.grant(office.space, Map.of("rita", Role.READER));
    office.admin.caughtUp(office.space);
    office.admin.grant(office.space, Map.of("rita", Role.WRITER));
    settle();
    assertThat(of(rita).maySign()).isFalse();

    appoint(office.admin, "rita", true);
    settle();
    assertThat(sign(rita, "").withdrawn()).isFalse();
  }

  @Test
  void aReportIsIssuedUnderTheCorrectedName() {
    Roster roster =
        new Roster(
            List.of(
                Roster.device("Smyth", "ben"), Roster.personRole("Smyth", "aurora", Role.WRITER)));
    office.admin.with(parts -> parts.staffing.apply(roster, parts.staffing.plan(roster).code()));
    appoint(office.admin, "ben", true);
    for (String name : List.of("Smith", "Smithe", "Smythe")) {
      office.admin.run(
          () -> {
            Staffing staffing = office.admin.workspace().staffing;
            staffing.rename(staffing.people().get(0).name(), name);
          });
      settle();
      office.report(ben).put("{\"by\":\"" + name + "\"}");
      assertThat(issued(ben, sign(ben, "Renamed").id()).signer()).isEqualTo(name + " (ben)");
    }
  }

  // tiller-3
  @Test
  void aNameThatAnEarlierReleaseCorrectedIsSignedWithOnceTheAdminHasSynced() {
    appointBenAndRenameHimAsBefore();
    assertThatThrownBy(() -> sign(ben, "")).hasMessageContaining("approver add");

    assertThat(office.admin.caughtUp(office.space)).isTrue();
    assertThat(office.admin.caughtUp(office.space)).isFalse();
    settle();
    assertThat(issued(ben, sign(ben, "").id()).signer()).isEqualTo("Smith (ben)");
  }

  @Test
  void aSyncRenewsNoAppointmentThatIsWithdrawnOrAnothers() {
    Core other = office.member("other", Role.ADMIN);
    appointBenAndRenameHimAsBefore();
    office.settle(office.admin, other);
    assertThat(other.caughtUp(office.space)).isFalse();

    appoint(other, "ben", false);
    office.settle(office.admin, other);
    assertThat(office.admin.caughtUp(office.space)).isFalse();
  }

  private void appointBenAndRenameHimAsBefore() {
    office.nameOwnerInSpace(ben, "Smyth");
    appoint(office.admin, "ben", true);
    office.nameOwnerInSpace(ben, "Smith");
    settle();
  }

  @Test
  void aSealReplacesTheOtherVersionsInItsPastThoughItListsNone() {
    office.report(rita).overwrite("{\"mm\":9}");
    SignOff first = sign(rita, "");
    office.report(rita).overwrite(APPROVED);
    settle();
    forge(office.admin, "report");
    office.report(office.admin).overwrite("{\"mm\":9}");
    settle();

    assertThat(of(ben).state()).isEqualTo(AMENDED);
    assertThat(of(ben).current().id()).isNotEqualTo(first.id());
  }

  @Test
  void theFirstSignatureOfAVersionIsIssuedAndASealNamesItsSignOff() {
    for (int mm = 0; mm < 8; mm++) {
      office.report(rita).overwrite("{\"mm\":" + mm + "}");
      SignOff first = sign(rita, "Measured");
      settle();
      IssuedReport second = issued(office.admin, sign(office.admin, "").id());
      settle();

      assertThat(of(ben).current()).isEqualTo(first);
      assertThat(issued(ben, second.seal()).device()).isEqualTo(second.device());
    }
  }

  // windlass-3
  @Test
  void theFirstLayoutChoosesAsTheFourthReleaseDidAmongItsOwnSignatures() {
    Core chief = office.member("chief", Role.ADMIN);
    settle();
    for (int mm = 0; mm < 8; mm++) {
      String name = "survey-" + mm;
      Function<Core, Document> survey = on -> on.documents().document(on, office.space, name);
      Function<Core, Hash> sign =
          survey.andThen(each -> each.signOffs().sign(each.heads(), "").id());
      survey.apply(rita).put("{}");
      Hash first = sign.apply(rita);
      office.carry(rita, office.admin);
      Hash second = sign.apply(office.admin);
      office.carry(office.admin, chief);
      Hash third = sign.apply(chief);
      office.carry(chief, office.admin);
      settle();
      for (Item item : Office.items(ben, office.space)) {
        if (item instanceof Bundle made) {
          copyAsOfTheFourthRelease(made, rita, first);
          copyAsOfTheFourthRelease(made, office.admin, second);
        }
      }

      assertThat(survey.apply(ben).signOffs().current(SignOffs.Layout.FIRST).id())
          .isNotEqualTo(third)
          .isEqualTo(Collections.max(List.of(first, second)));
      assertThat(survey.apply(rita).signOffs().current(SignOffs.Layout.FIRST).id())
          .isEqualTo(first);
    }
  }

  private void copyAsOfTheFourthRelease(Bundle made, Core signer, Hash signOff) {
    if (made.changes().stream().anyMatch(change -> change.id().equals(signOff))) {
      BundleBuilder again = new BundleBuilder(made.context(), null);
      made.changes().forEach(change -> again.add(change, List.of(), List.of()));
      Office.deliver(signer, List.of(again.seal(signer.signer(), FormatVersion.V0_4)), ben);
    }
  }

  @Test
  void aVersionWithVeryManyHeldEditsIsSignedAndStaysAsItWas() {
    for (int i = 0; i < 19_000; i++) {
      office.report(ben).edit(edit -> edit.increment("/mm", 1));
    }
    office.carry(ben, rita);
    office.report(rita).edit(edit -> edit.increment("/mm", 1));
    office.admin.remove(office.space, "ben");
    office.settle(office.admin, rita);
    SignOff signed = sign(office.admin, "");
    office.admitAll(office.admin);

    assertThat(of(office.admin).read(signed.id()).value()).hasToString("{\"mm\":12.5}");
  }

  @Test
  void aSignedReportKeepsAFormThatIsHeldLaterButNoOtherIsSignedUnderIt() {
    Core chief = office.member("chief", Role.ADMIN);
    Form form =
        Form.parse(
            "{\"$id\":\"gauge\",\"title\":\"Gauge\",\"type\":\"object\",\"properties\":{\"mm\":{\"type\":\"number\"}}}");
    new StoredForms(chief.documents(), chief, office.space).publish(form);
    office.carry(chief, rita);
    office.report(rita).overwrite("{\"$form\":\"" + form.id() + "\",\"mm\":7.9}");
    SignOff signed = sign(rita, "");
    office.admin.remove(office.space, "chief");
    settle();

    assertThat(office.report(ben).problems()).isEmpty();
    assertThat(issued(ben, signed.id()).value()).isEqualTo(office.report(ben).read());
    assertThatThrownBy(() -> sign(office.admin, "")).hasMessageContaining("space held");
  }

  @Test
  void aFileDoesNotClaimToReplaceASignOffThatNeverCounted() {
    appoint(office.admin, "rita", false);
    sign(rita, "");
    settle();
    office.report(office.admin).overwrite("{}");
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    of(office.admin).issue(sign(office.admin, "").id(), file);

    assertThat(file.toString(UTF_8)).doesNotContain("signed before");
  }

  private IssuedReport issued(Core device, Hash signOff) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    of(device).issue(signOff, file);
    return new IssuedReader(new ByteArrayInputStream(file.toByteArray())).read();
  }

  private Document other(Core device) {
    return device.documents().document(device, office.space, "other");
  }

  private Item last(Core device) {
    List<Item> items = Office.items(device, office.space);
    return items.get(items.size() - 1);
  }
}
