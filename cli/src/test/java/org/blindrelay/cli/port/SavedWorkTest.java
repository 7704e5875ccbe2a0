package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.sync;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.People;
import org.blindrelay.client.Query;
import org.blindrelay.client.Roster;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.junit.jupiter.api.Test;

/** What becomes of a member's work when it is removed, demoted or moved to another ship. */
class SavedWorkTest extends WithPort {
  private static final String SOUND = "{\"weld\":\"sound\"}";
  private static final String CRACKED = "{\"weld\":\"CRACKED\"}";
  private static final String REPAIRED = "{\"weld\":\"repaired\"}";

  // ledger-14
  @Test
  void aRemovalKeepsAnAckedEditThatTheAdministratorHadNotSeen() {
    String space = "unseen";
    Device writer = port.writer(space);
    save(writer, space, CRACKED);

    port.admin.space(space).remove(writer.name());

    sync(port.admin);
    assertThat(port.admin.space(space).held()).isEmpty();
    assertThat(report(port.admin, space).json()).isEqualTo(CRACKED);
  }

  @Test
  void aWithdrawalKeepsAnAckedSignOffThatTheAdministratorHadNotSeen() {
    String space = "signed";
    Device writer = port.writer(space);
    port.admin.space(space).appointApprover(writer.name());
    sync(port.admin);
    save(writer, space, CRACKED);
    report(writer, space).signOffs().sign(report(writer, space).heads(), "");
    sync(writer);

    port.admin.space(space).withdrawApprover(writer.name());

    sync(port.admin);
    assertThat(report(port.admin, space).signOffs().state()).isEqualTo(SignOff.State.SIGNED);
  }

  // bursar-1
  @Test
  void aRemovalKeepsARevokedDevicesAckedEditWhileAGrantWaitsToBeSent() {
    String space = "spare";
    Device lost = port.writer(space);
    Device spare = port.newcomer(space, Role.READER);
    save(lost, space, CRACKED);
    Space office = port.admin.space(space);
    port.admin.organization().revoke(lost.name(), false);
    office.add(spare.name(), Role.WRITER);

    office.remove(lost.name());

    sync(port.admin);
    assertThat(office.held()).isEmpty();
    assertThat(report(port.admin, space).json()).isEqualTo(CRACKED);
  }

  // bursar-5
  @Test
  void aRemovalEndsARevokedAdministratorsLateGrantThatAShipmateBrought() {
    String space = "late-grant";
    Device mate = port.newcomer(space, Role.ADMIN);
    Device cook = port.writer(space);
    Device guest = port.newcomer(space, Role.READER);
    Port.meet(mate, cook, guest);
    port.admin.organization().revoke(mate.name(), false);
    mate.space(space).add(guest.name(), Role.ADMIN);
    visit(cook, mate);
    visit(port.admin, cook);

    port.admin.space(space).remove(mate.name());

    Port.meet(port.admin, guest);
    assertThat(guest.space(space).role()).isEqualTo(Role.READER);
  }

  @Test
  void aRemovalOfSeveralGoesOnWhenItsSyncBringsTheRemovalOfOne() {
    String space = "twice";
    Device mate = port.newcomer(space, Role.ADMIN);
    List<String> leavers = List.of(port.writer(space).name(), port.writer(space).name());
    sync(mate);
    mate.space(space).withoutSync().remove(leavers.get(0));
    sync(mate);

    port.admin.space(space).remove(leavers, false);

    assertThat(port.admin.space(space).members()).noneMatch(one -> leavers.contains(one.name()));
  }

  // purser-3
  @Test
  void theSyncOfARemovalLetsNobodyInAndKeepsAColleaguesSavedWork() {
    String space = "mistaken";
    Device colleague = port.writer(space);
    Device guest = port.newcomer("elsewhere", Role.READER);
    save(colleague, space, CRACKED);
    Space office = port.admin.space(space);
    office.add(guest.name(), Role.READER);

    assertThat(office.remove(List.of(guest.name(), colleague.name()), false)).isTrue();

    sync(guest);
    assertThat(guest.hasSpace(space) && report(guest, space).exists()).isFalse();
    assertThat(report(port.admin, space).json()).isEqualTo(CRACKED);
  }

  @Test
  void aRemovalIsRefusedWhereNoSyncCanRun() {
    String space = "locked";
    Device writer = port.writer(space);
    Space office = port.admin.space(space);

    assertThatThrownBy(() -> port.admin.readTogether(() -> office.remove(writer.name())))
        .hasMessageContaining("cannot run inside");

    assertThat(office.members()).anyMatch(one -> one.name().equals(writer.name()));
  }

  // purser-5
  @Test
  void withNoSyncARemovalSaysSoAndAWithdrawalOrARosterIsRefused() {
    String space = "adrift";
    String writer = port.writer(space).name();
    Space office = port.admin.space(space);
    People people = port.admin.organization().people();
    Roster.Row owner = Roster.device("inspector", writer);
    Roster listed = new Roster(List.of(owner, Roster.personRole("inspector", space, Role.WRITER)));
    Roster dropped = new Roster(List.of(owner));
    office.appointApprover(writer);
    try (BackgroundSync offline =
        port.admin.syncInBackground(BackgroundOptions.defaults().withOnline(false))) {
      assertThat(offline.state().phase()).isEqualTo(SyncState.Phase.OFFLINE);
      people.apply(listed, people.plan(listed).code());

      assertThatThrownBy(() -> office.withdrawApprover(writer)).hasMessageContaining("not sync");
      assertThatThrownBy(() -> people.apply(dropped, people.plan(dropped).code()))
          .hasMessageContaining("not sync");
      assertThat(office.approvers()).containsExactly(writer);

      office.withoutSync().withdrawApprover(writer);
      assertThat(office.approvers()).isEmpty();
      assertThat(office.remove(writer)).isFalse();
      assertThat(office.members()).noneMatch(one -> one.name().equals(writer));
    }
  }

  @Test
  void anAckedEditStaysWhenTheRemoversUploadBreaksOff() {
    String space = "broken-off";
    Device member = port.writer(space);
    Device author = authorWhoOverwrites(member, space);
    byte[] photo = new byte[3 << 20];
    new Random(1).nextBytes(photo);
    report(author, space).attach("photo.jpg", photo);
    visit(port.admin, author);
    port.admin.space(space).withoutSync().remove(author.name());
    syncUntilAnAccessRecordIsAcked(port.admin);

    sync(member);
    assertThat(member.space(space).members()).noneMatch(one -> one.name().equals(author.name()));
    assertThat(report(member, space).json()).isEqualTo(CRACKED);
    assertThat(member.space(space).held()).isEmpty();
  }

  @Test
  void anAckedEditStaysWhenOnlyTheRemovalIsRead() {
    String space = "access-only";
    Device member = port.writer(space);
    Device author = authorWhoOverwrites(member, space);
    sync(member);
    save(author, space, REPAIRED);
    sync(port.admin);
    port.admin.space(space).withoutSync().remove(author.name());
    sync(port.admin);

    assertThat(member.sync(SYNC.withAccessOnly(true)).problems()).isEmpty();
    assertThat(report(member, space).json()).isEqualTo(CRACKED);
    sync(member);
    assertThat(report(member, space).json()).isEqualTo(REPAIRED);
  }

  @Test
  void aDemotionKeepsAnAckedEditThatTheAdministratorHadNotSeen() {
    String space = "demoted";
    Device writer = port.writer(space);
    Device member = port.writer(space);
    save(writer, space, CRACKED);
    port.admin.space(space).add(writer.name(), Role.READER);
    syncUntilAnAccessRecordIsAcked(port.admin);
    sync(member);
    assertThat(report(member, space).json()).isEqualTo(CRACKED);

    sync(port.admin);
    report(writer, space).put(REPAIRED);
    Port.meet(writer, member, port.admin);
    for (Device device : List.of(writer, member, port.admin)) {
      assertThat(report(device, space).json()).isEqualTo(CRACKED);
      assertThat(report(device, space).status()).isEqualTo(DocumentStatus.HELD);
    }
    assertThatThrownBy(() -> report(writer, space).put(SOUND)).hasMessageContaining("'reader'");
  }

  @Test
  void aDemotedAdministratorsAckedGrantStaysWithTheWorkDoneUnderIt() {
    String space = "deputy";
    Device deputy = port.newcomer(space, Role.ADMIN);
    Device hire = port.newcomer(space, Role.READER);
    sync(deputy);
    deputy.space(space).add(hire.name(), Role.WRITER);
    sync(deputy);
    save(hire, space, CRACKED);
    port.admin.space(space).add(deputy.name(), Role.READER);

    Port.meet(port.admin, deputy, hire);
    assertThat(report(port.admin, space).json()).isEqualTo(CRACKED);
    assertThat(hire.space(space).role()).isEqualTo(Role.WRITER);
    assertThat(deputy.space(space).role()).isEqualTo(Role.READER);
  }

  @Test
  void aMovedInspectorsWorkArrivesHeldAndOneAdmissionRestoresIt() {
    String oldShip = "old-ship";
    Device inspector = port.writer(oldShip);
    Device reader = port.newcomer(oldShip, Role.READER);
    save(port.writer("new-ship"), "new-ship", SOUND);
    save(inspector, oldShip, SOUND);
    report(inspector, oldShip).put(CRACKED);
    report(inspector, oldShip).attach("photo.jpg", new byte[200_000]);
    sync(port.admin);
    Space office = port.admin.space(oldShip);
    office.withoutSync().remove(inspector.name());
    port.admin.space("new-ship").add(inspector.name(), Role.WRITER);
    sync(port.admin);

    sync(inspector);
    assertThat(report(inspector, "new-ship").json()).isEqualTo(SOUND);
    assertThat(inspector.status().unackedChanges()).isZero();

    sync(reader);
    Document shown = report(reader, oldShip);
    assertThat(shown.json()).isEqualTo(SOUND);
    assertThat(shown.held()).extracting(HeldEdits::author).containsOnly(inspector.name());
    assertThat(shown.warnings()).singleElement().asString().contains("held", inspector.name());
    assertThat(reader.status().heldChanges()).isEqualTo(2);

    admitAll(office);
    // scuttle-1: the edits are on the servers, but what gives them effect is not.
    assertThat(report(port.admin, oldShip).status()).isEqualTo(DocumentStatus.ON_DEVICE);
    Port.meet(port.admin, reader);
    assertThat(report(port.admin, oldShip).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(shown.status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(shown.json()).isEqualTo(CRACKED);
    assertThat(shown.attachments()).containsExactly("photo.jpg");
    assertThat(shown.warnings()).isEmpty();
  }

  @Test
  void aRemovedDeviceHearsOfTheAdmissionOfItsOwnWorkOnly() {
    String space = "heard";
    Device[] leavers = {port.writer(space), port.writer(space)};
    save(leavers[0], space, SOUND);
    Port.meet(leavers[1], port.admin);
    Space office = port.admin.space(space);
    for (Device leaver : leavers) {
      report(leaver, space).overwrite(CRACKED);
      office.withoutSync().remove(leaver.name());
    }
    sync(port.admin);
    sync(leavers[0]);
    sync(port.admin);
    admitAll(office);
    sync(port.admin);
    for (Device leaver : List.of(leavers[0], leavers[1], leavers[0], leavers[1])) {
      sync(leaver);
    }
    assertThat(report(leavers[0], space).json()).isEqualTo(CRACKED);
    assertThat(report(leavers[0], space).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(report(leavers[1], space).status()).isEqualTo(DocumentStatus.HELD);
  }

  @Test
  void itLacksNoKeyOfTheEpochsThatCameWithTheAdmission() {
    String space = "complete";
    Device leaver = port.writer(space);
    report(leaver, space).put(CRACKED);
    Space office = port.admin.space(space);
    office.withoutSync().remove(leaver.name());
    sync(port.admin);
    sync(leaver);
    sync(port.admin);
    port.writer(space);
    admitAll(office);
    sync(port.admin);
    sync(leaver);
    sync(leaver);

    assertThat(report(leaver, space).status()).isEqualTo(DocumentStatus.SAVED);
    assertThat(leaver.space(space).query(Query.all()).warnings().toString()).doesNotContain("key");
  }

  @Test
  void anEditMadeWhileWorkIsHeldDoesNotOverwriteItInSilence() {
    String space = "meanwhile";
    Device leaver = port.writer(space);
    Device mate = port.writer(space);
    save(leaver, space, SOUND);
    sync(port.admin);
    report(leaver, space).put(CRACKED);
    leaver.space(space).document("new").put("{\"frame\":\"bent\"}");
    Space office = port.admin.space(space);
    office.withoutSync().remove(leaver.name());
    Port.meet(port.admin, leaver, mate);
    assertThatThrownBy(() -> mate.space(space).document("new").read()).hasMessageContaining("held");
    mate.space(space).document("new").put("{\"deck\":\"dry\"}");
    save(mate, space, REPAIRED);

    admitAll(office);
    assertThat(office.document("new").read().keySet()).containsExactly("deck", "frame");
    assertThat(office.document("report").conflicts())
        .flatExtracting(Conflict::values)
        .extracting(value -> value.value().getAsString())
        .containsExactlyInAnyOrder("CRACKED", "repaired");
  }

  /** The member saves "sound", and then a new writer saves "CRACKED". */
  private Device authorWhoOverwrites(Device member, String space) {
    Device author = port.writer(space);
    save(member, space, SOUND);
    save(author, space, CRACKED);
    return author;
  }

  private static void visit(Device guest, Device host) {
    try (PeerServer server =
        host.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      guest.syncWithPeer("127.0.0.1:" + server.port(), SYNC);
    }
  }

  private void admitAll(Space office) {
    sync(port.admin);
    office.admit(office.held().stream().map(HeldEdits::bundle).toList());
  }

  private static void syncUntilAnAccessRecordIsAcked(Device device) {
    SyncListener losesTheLink =
        new SyncListener() {
          @Override
          public void acked(Item item) {
            if (item instanceof Statement) {
              throw new IllegalStateException("the link is lost");
            }
          }
        };
    assertThatThrownBy(() -> device.sync(SYNC.withListener(losesTheLink)))
        .hasMessageContaining("the link is lost");
  }

  private static void save(Device device, String space, String json) {
    sync(device);
    report(device, space).overwrite(json);
    sync(device);
  }

  private static Document report(Device device, String space) {
    return device.space(space).document("report");
  }
}
