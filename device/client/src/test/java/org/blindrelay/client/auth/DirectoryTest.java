package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.client.Roster;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory follows the revocation list, whatever its own records say. */
class DirectoryTest {
  private final Office office = new Office(7);
  private final Core admin = office.admin;
  private final Hash directory = admin.organization().directory();

  @Test
  void aDeviceWhosePromotionIsCutGoesOnWithItsEnrolment() {
    Core promoter = office.administrator("promoter");
    Core tablet = office.enrol("promoted");
    office.carryDirectory(office.admin, promoter);
    Office.revoke(office.admin, "promoter");
    promoter.with(parts -> parts.administration.promote("promoted"));
    office.carryDirectory(promoter, tablet);

    Office.inform(office.admin, tablet);

    assertThat(tablet.<Boolean>with(parts -> parts.revoker().isShutOut())).isFalse();
  }

  @Test
  void aDeviceStaysListedWhenItsReinstatedEnrollerIsRevokedAgain() {
    Core enroller = office.administrator("enroller");
    String kit = office.admin.with(parts -> parts.administration.exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, kit);
    office.carryDirectory(office.admin, root);
    office.enrol(enroller, "hers");
    Office.revoke(root, "enroller");
    Office.finishSync(root);
    office.carryDirectory(enroller, root);
    root.run(() -> root.workspace().revoker().reinstate("enroller"));
    assertThat(Office.enrolled(root)).contains("hers");

    Office.revoke(root, "enroller");

    assertThat(Office.enrolled(root)).contains("hers");
  }

  @Test
  void aRevocationIsNothingButItsEntry() {
    office.administrator("deputy");
    List<Item> before = Office.items(admin, directory);
    Office.revoke(admin, "deputy");

    assertThat(Office.items(admin, directory)).hasSameSizeAs(before);
  }

  @Test
  void anOlderBuildsNoteThatOvertakesItsEntryCostsNoSpace() {
    Core deputy = office.administrator("deputy");
    Core third = office.administrator("third");
    office.carryDirectory(admin, deputy);
    revokeAsOlderBuildsDid(deputy, admin);
    office.carryDirectory(deputy, third);
    Office.finishSync(third);

    assertThat(list(third).isRevoked(admin.identity().id())).isTrue();
    office.write(third, "accepted");
    assertThat(office.fields(third)).containsExactly("accepted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstAtTheClusterStaysAnAdministrator(boolean loserIsAnOlderBuild) {
    Core loser = office.administrator("loser");
    Core third = office.administrator("third");
    office.carryDirectory(admin, loser);
    Office.revoke(admin, "loser");
    Office.finishSync(admin);
    Office.revoke(loser, "admin");
    if (loserIsAnOlderBuild) {
      revokeAsOlderBuildsDid(loser, admin);
    }
    Office.inform(admin, third);
    RevocationEntry late = list(third).judged(list(loser).entries().get(0));
    third.run(() -> third.revocations().take(List.of(late)));
    office.carryDirectory(loser, third);
    for (int sync = 0; sync < 2; sync++) {
      office.carryDirectory(admin, third);
      Office.finishSync(third);
      office.carryDirectory(third, admin);
    }

    assertThat(isAdministrator(admin)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reinstatingAnAdministratorListsItsDevicesAgain(boolean thiefIsAnOlderBuild) {
    Core thief = office.administrator("thief");
    office.enrol("tablet");
    Office.revoke(thief, "admin");
    if (thiefIsAnOlderBuild) {
      revokeAsOlderBuildsDid(thief, admin);
    }
    String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), office.fork(), 1, kit);
    Office.inform(thief, root);
    office.carryDirectory(admin, root);
    office.carryDirectory(thief, root);
    assertThat(Office.enrolled(root)).containsExactly("admin", "thief");

    Office.revoke(root, "thief");
    root.run(() -> root.workspace().revoker().reinstate("admin"));
    assertThat(Office.enrolled(root)).containsExactly("admin", "tablet", "thief");
  }

  @Test
  void aCutAppointmentIsNeitherTakenBackNorInTheWayOfANewOne() {
    Core deputy = office.administrator("deputy");
    Core lost = office.enrol("lost");
    Core tablet = office.enrol("tablet");
    office.carryDirectory(admin, deputy);
    promote(deputy, lost);
    promote(lost, tablet);
    Office.revoke(admin, "lost");
    Office.inform(admin, tablet);
    office.carryDirectory(lost, admin);
    Office.finishSync(admin);

    tablet.join(admin.enroll(tablet.enrolmentRequest()));
    office.carryDirectory(admin, tablet);
    assertThat(list(admin).shutOutBy(tablet.identity().credential())).isNull();
    promote(admin, tablet);
    assertThat(isAdministrator(tablet)).isTrue();
  }

  @Test
  void aThiefsLateNoteRevokesAndEnrolsNobody() {
    Core thief = office.administrator("thief");
    Core tablet = office.enrol(thief, "tablet");
    office.carryDirectory(thief, admin);
    Office.revoke(admin, "thief");
    revokeAsOlderBuildsDid(thief, tablet);
    Core spy = office.enrol(thief, "spy");
    promote(thief, spy);
    office.enrol(spy, "other-spy");
    office.carryDirectory(spy, admin);
    admin.run(() -> admin.removals().matchDirectory());

    assertThat(list(admin).isRevoked(tablet.identity().id())).isFalse();
    assertThat(Office.enrolled(admin)).containsExactly("admin", "tablet", "thief");
    Office.finishSync(admin);
    assertThat(admin.verifiedStore().access(directory).isMember(spy.identity().id())).isFalse();
  }

  @Test
  void aNoteThatTheRevokerSawCountsEvenIfItReachesTheClusterLate() {
    Core deputy = office.administrator("deputy");
    Core third = office.administrator("third");
    office.enrol(deputy, "tablet");
    office.carryDirectory(deputy, admin);
    Office.revoke(admin, "deputy");
    Office.inform(admin, third);
    Office.finishSync(third);
    office.carryDirectory(admin, third);

    assertThat(Office.enrolled(third)).contains("tablet");
  }

  /** What versions up to 0.2.0 put in the directory. */
  private void revokeAsOlderBuildsDid(Core by, Core device) {
    Identity target = device.identity();
    by.run(
        () -> {
          Workspace parts = by.workspace();
          if (parts.verifiedStore.access(directory).isMember(target.id())) {
            parts.membership(directory).removeDevices(List.of(target.id()), false);
          }
          DirectoryEntry entry = new DirectoryEntry(target.name(), target.keys(), null, true);
          parts.engine.write(parts.directory.put(entry, new Batch()));
        });
  }

  private void promote(Core by, Core device) {
    by.with(parts -> parts.administration.promote(device.identity().name()));
    office.carryDirectory(by, device);
  }

  private static boolean isAdministrator(Core device) {
    return device.with(parts -> parts.administration.isAdministrator());
  }

  private static RevocationList list(Core device) {
    return device.with(parts -> parts.revocations.list());
  }

  @Test
  void aReinstatedAdministratorFollowsTheRosterUntilItIsPromoted() {
    office.administrator("found");
    String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
    Core root = Core.recover(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, kit);
    office.carryDirectory(admin, root);
    Office.revoke(root, "found");
    Office.finishSync(root);
    root.run(() -> root.workspace().revoker().reinstate("found"));

    StaffingTest.apply(
        root,
        Roster.device("trainee", "found"),
        Roster.personRole("trainee", "borealis", Role.READER));
    root.createSpace("cygnus");
    assertThat(StaffingTest.members(root, "borealis")).containsEntry("found", Role.READER);
    assertThat(StaffingTest.members(root, "cygnus")).isEmpty();

    root.with(parts -> parts.administration.promote("found"));
    root.createSpace("dorado");
    assertThat(StaffingTest.members(root, "dorado")).containsEntry("found", Role.ADMIN);
  }
}
