package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.SignedCutoff;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whose word decides what is held of a revoked device's work, and whose does not. */
class AttestationTest {
  private Office office;
  private Core admin;
  private Core lost;
  private Core mate;
  private Core reader;

  AttestationTest() {
    staff(new Office(4));
  }

  private void staff(Office given) {
    office = given;
    admin = office.admin;
    lost = office.member("lost", Role.WRITER);
    mate = office.member("mate", Role.WRITER);
    reader = office.member("reader", Role.READER);
  }

  @Test
  void aMemberCannotForgeTheReplicasWord() throws Exception {
    Signatories replicas = new Signatories(office, mate);
    Hash saved = write("saved");
    revokeAndTell();
    Action.Dating real = replicas.dating(lost, List.of(saved), 0, 1);
    List<byte[]> emptied = new ArrayList<>();
    for (byte[] cutoff : real.cutoffs()) {
      emptied.add(
          SignedCutoff.parseFrom(cutoff).toBuilder()
              .setBundles(Wire.bytes(List.<Hash>of()))
              .build()
              .toByteArray());
    }
    Action.Dating ofAnother = replicas.dating(reader, List.of(), 0, 1);

    for (Action forged :
        List.of(
            replicas.dating(lost, List.of(), 0),
            replicas.dating(lost, List.of(), 1, 1),
            new Signatories(office).dating(lost, List.of(), 0, 1),
            new Action.Dating(real.device(), real.decision(), emptied),
            new Action.Dating(real.device(), real.decision(), ofAnother.cutoffs()),
            new Action.Dating(real.device(), real.decision(), List.of(new byte[] {1, 2})))) {
      replicas.record(reader, forged);
      office.carry(reader, mate);
      assertThat(office.fields(mate)).containsExactly("saved");
    }
  }

  @Test
  void aMembersWordHidesNothingThatAnotherKnowsToBeSaved() {
    Signatories replicas = new Signatories(office, mate, reader);
    write("saved");
    revokeAndTell();
    replicas.record(reader, word(replicas, List.of(), false));

    office.settle(reader, mate);

    assertThat(office.fields(mate)).containsExactly("saved");
    assertThat(office.fields(reader)).containsExactly("saved");
  }

  @ParameterizedTest
  @CsvSource({
    "V0_3,0,mate,false,1",
    "V0_3,0,mate,true,1",
    "V0_3,1,mate,false,1",
    "V0_3,1,reader,true,1",
    "V0_3,1,mate,true,2",
    "V0_5,0,mate,false,1",
    "V0_5,0,mate,true,1",
    "V0_5,1,mate,false,1",
    "V0_5,1,reader,true,1",
    "V0_5,1,mate,true,1"
  })
  void onlyAWritersWordAfterARestoreAddsToTheReplicas(
      FormatVersion rules, long generation, String by, boolean ofLostWork, int shown) {
    staff(new Office(4, rules));
    Signatories replicas = new Signatories(office, generation, mate, reader);
    Hash saved = write("saved");
    Hash late = write("late");
    revokeAndTell();
    replicas.record(reader, replicas.dating(lost, List.of(saved), 0, 2));
    replicas.record(by.equals("mate") ? mate : reader, word(replicas, List.of(late), ofLostWork));

    office.settle(reader, mate);

    assertThat(office.fields(mate)).contains("saved").hasSize(shown);
    assertThat(office.fields(reader)).isEqualTo(office.fields(mate));
  }

  @Test
  void theReplicasWordHoldsNothingWhereWhatItNamesIsMissing() {
    Signatories replicas = new Signatories(office, mate);
    write("saved");
    revokeAndTell();
    office.write(lost, "also saved");
    replicas.record(mate, replicas.dating(lost, List.of(last(lost).id()), 0, 1));

    assertThat(office.fields(mate)).containsExactly("saved");
  }

  @Test
  void aRevokedDeviceThatReadsTheSameItemsShowsTheSame() {
    Signatories replicas = new Signatories(office, mate, lost);
    Hash saved = write("saved");
    write("late");
    revokeAndTell();
    replicas.record(mate, replicas.dating(lost, List.of(saved), 0, 1));

    Office.inform(admin, lost);
    office.carry(mate, lost);

    assertThat(office.fields(lost)).containsExactly("saved");
  }

  @Test
  void aForkIsHeldWhetherItCameBeforeTheRemovalOrAfter() {
    Core twin = office.twin(lost);
    office.write(lost, "kept");
    Item kept = last(lost);
    office.write(lost, "named");
    office.carry(lost, admin);
    admin.run(() -> admin.outbox().saved().vouchForAll(office.space));
    admin.remove(office.space, "lost");
    List<Item> some = Office.items(admin, office.space);
    some.removeIf(item -> item instanceof Bundle && !item.id().equals(kept.id()));
    office.write(twin, "forked");

    office.carry(twin, mate);
    Office.deliver(admin, some, mate);
    Office.deliver(admin, some, reader);
    office.carry(twin, reader);

    assertThat(office.fields(mate)).containsExactly("kept");
    assertThat(office.fields(reader)).containsExactly("kept");
  }

  private Action word(Signatories replicas, List<Hash> heads, boolean ofLostWork) {
    Hash entry = admin.revocations().list().revocationsOf(lost.identity().id()).get(0).id();
    Hash decision = ofLostWork ? replicas.termOf(lost) : entry;
    return new Action.Witness(lost.identity().id(), decision, heads, List.of(), ofLostWork);
  }

  private Hash write(String field) {
    office.write(lost, field);
    office.carry(lost, mate);
    return last(lost).id();
  }

  private Item last(Core device) {
    List<Item> items = Office.items(device, office.space);
    return items.get(items.size() - 1);
  }

  private void revokeAndTell() {
    Office.revoke(admin, "lost");
    Office.inform(admin, mate);
    Office.inform(admin, reader);
  }
}
