package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.revocation.Removals;
import org.junit.jupiter.api.Test;

/** What a member shows of a lost device's work, while no removal has settled that. */
class LateWorkTest {
  private final Office office = new Office(9);
  private final Core admin = office.admin;
  private final Hash space = office.space;
  private final Core lost = office.member("lost", Role.WRITER);
  private final Core mate = office.member("mate", Role.READER);

  @Test
  void whatTheReplicasCallLateIsHeldWithoutAnAdmin() {
    Hash saved = write("saved");
    Hash forged = write("forged");
    office.carry(lost, mate);
    revokeAndTellMate();
    assertThat(office.fields(mate)).hasSize(2);

    date(forged);
    assertThat(office.fields(mate)).containsExactly("saved");
    Signatories replicas = new Signatories(office, mate);
    replicas.record(mate, replicas.dating(lost, List.of(saved), 0, 1));
    assertThat(office.fields(mate)).containsExactly("saved");
    assertThat(mate.status().heldChanges()).isEqualTo(1);
    assertThat(mate.<List<Removals.Due>>with(parts -> parts.revokedMembers.due())).isEmpty();
  }

  @Test
  void whatComesAfterTheNewsIsHeldUntilTheReplicasHaveDatedIt() {
    office.write(lost, "shown");
    office.carry(lost, mate);
    revokeAndTellMate();
    date();
    office.write(lost, "saved");
    office.carry(lost, mate);
    assertThat(office.fields(mate)).containsExactly("shown");
    assertThat(office.report(mate).warnings()).singleElement().asString().contains("held");

    date();
    assertThat(office.fields(mate)).as("the replicas may lack it").containsExactly("shown");
    mate.run(() -> mate.outbox().saved().vouchForAll(space));
    date();
    assertThat(office.fields(mate)).containsExactlyInAnyOrder("shown", "saved");
  }

  @Test
  void reorderingTheLogChangesNothingThatIsHeld() {
    office.write(lost, "shown");
    office.carry(lost, mate);
    revokeAndTellMate();
    Hash forged = write("forged");
    office.carry(lost, mate);
    mate.run(() -> mate.workspace().logMending().startOver(space));
    assertThat(office.held(mate)).extracting(HeldEdits::bundle).containsExactly(forged);

    mate.run(() -> mate.outbox().saved().vouchForAll(space));
    date(forged);
    assertThat(office.fields(mate)).containsExactly("shown");
  }

  @Test
  void theRemovalHasTheLastWordAndKeepsWhatWasOnlyUndated() {
    revokeAndTellMate();
    office.write(lost, "saved");
    office.carry(lost, mate);
    office.carry(lost, admin);
    Office.finishSync(admin);
    office.carry(admin, mate);

    assertThat(office.fields(mate)).containsExactly("saved");
  }

  @Test
  void anEditThatARemovalCannotYetBeTracedPastComesWithAWarning() {
    Core twin = office.twin(lost);
    // As an earlier release would, it names the bundle and no more.
    Action removal =
        new Action.Remove(lost.identity().id(), List.of(write("kept")), List.of(), false);
    office.carry(lost, admin);
    admin.with(parts -> parts.recorder.record(space, removal, Wrapping.NONE, new Batch()));
    List<Item> records = Office.items(admin, space);
    records.removeIf(item -> item instanceof Bundle);
    Office.deliver(admin, records, mate);
    office.write(twin, "forked");
    office.carry(twin, mate);
    assertThat(office.report(mate).warnings())
        .singleElement()
        .asString()
        .contains("after a removal");

    office.carry(admin, mate);
    assertThat(office.fields(mate)).containsExactly("kept");
    assertThat(office.report(mate).warnings()).singleElement().asString().contains("held");
  }

  @Test
  void aSuspendedDevicesLaterEditComesWithAWarningAndConfirmingHoldsIt() {
    Core deputy = office.member("deputy", Role.ADMIN);
    office.write(lost, "seen-by-deputy");
    office.carry(lost, deputy);
    office.write(lost, "seen-by-admin");
    office.carry(lost, admin);
    deputy.remove(space, "lost");
    admin.remove(space, "deputy");
    office.carry(deputy, admin);
    office.write(lost, "forged");
    office.carry(lost, admin);
    assertThat(office.report(admin).warnings())
        .singleElement()
        .asString()
        .contains("after a removal");

    admin.remove(space, "lost");
    assertThat(office.fields(admin)).containsExactlyInAnyOrder("seen-by-deputy", "seen-by-admin");
  }

  @Test
  void aForkFromAShipmateIsHeldWhileTheKeptBundlesAreMissing() {
    Core twin = office.twin(lost);
    office.write(lost, "kept");
    office.carry(lost, admin);
    admin.run(() -> admin.outbox().saved().vouchForAll(space));
    admin.remove(space, "lost");
    List<Item> records = Office.items(admin, space);
    records.removeIf(item -> item instanceof Bundle);
    Office.deliver(admin, records, mate);
    office.write(twin, "forked");
    List<Item> items = Office.items(twin, space);
    mate.run(() -> mate.outbox().publish(items.get(items.size() - 1), new Batch()));

    assertThat(office.fields(mate)).isEmpty();
    office.carry(admin, mate);
    assertThat(office.fields(mate)).containsExactly("kept");
  }

  @Test
  void aRevokedAdminCannotAdmitItsOwnLateWork() {
    Core thief = office.member("thief", Role.ADMIN);
    Office.revoke(admin, "thief");
    Office.inform(admin, mate);
    office.write(thief, "forged");
    List<Item> items = Office.items(thief, space);
    Action admit = new Action.Admit(List.of(items.get(items.size() - 1).id()));
    thief.with(parts -> parts.recorder.record(space, admit, Wrapping.NONE, new Batch()));

    office.carry(thief, mate);

    assertThat(office.fields(mate)).isEmpty();
  }

  private Hash write(String field) {
    office.write(lost, field);
    List<Item> items = Office.items(lost, space);
    return items.get(items.size() - 1).id();
  }

  private void revokeAndTellMate() {
    Office.revoke(admin, "lost");
    Office.inform(admin, mate);
  }

  private void date(Hash... late) {
    mate.run(
        () ->
            mate.removals()
                .due()
                .forEach(due -> mate.removals().complete(due, List.of(late), List.of())));
    mate.run(() -> mate.removals().bearWitness());
  }
}
