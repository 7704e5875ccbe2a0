package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.receipts.LossProofs;
import org.blindrelay.wire.ContradictedReceipts;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.ReceiptQuorum;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device meets receipts for what its cluster lacks. */
@Tag("slow")
class ForkStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 10 * MILLI);
  private final Tablet anna = quay.anna;
  private final Tablet ben = quay.ben;
  private final Hash space = quay.found(anna, ben);
  private final Fork fork = new Fork(quay.world);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoWhoWereShownDifferentCopiesFindOutOnceTheyHaveMet(boolean byFile) {
    workApart();
    if (byFile) {
      Quay.giveFile(anna, ben, space);
      Quay.giveFile(ben, anna, space);
    } else {
      quay.meet(anna, ben);
    }

    for (Tablet tablet : List.of(anna, ben)) {
      SyncResult result = quay.upToDate(tablet);
      assertThat(result.warnings()).singleElement().asString().contains("two copies");
      assertThat(result.losses()).hasSize(1);
      assertThat(proofs(tablet)).singleElement().matches(this::proves);
      assertThat(quay.upToDate(tablet).warnings()).isEmpty();
    }
    anna.crash(quay.scheduler.now());
    quay.scheduler.sleep(SECOND);
    assertThat(core(anna).status().notices()).singleElement().asString().contains("org losses");
  }

  @Test
  void soDoesOneWhoIsShownFirstOneCopyAndThenTheOther() {
    workApart();
    quay.upToDate(quay.admin);
    fork.showCopy(quay.admin);

    assertThat(quay.upToDate(quay.admin).warnings()).isNotEmpty();
    assertThat(proofs(quay.admin)).singleElement().matches(this::proves);
  }

  @Test
  void aHostThatWillNotSignIsReportedOnTheDevicesWord() {
    workApart();
    quay.meet(anna, ben);
    quay.alters =
        frame ->
            frame.hasStored()
                ? frame.toBuilder().setStored(frame.getStored().toBuilder().clearDenial()).build()
                : frame;

    assertThat(quay.upToDate(ben).warnings()).hasSize(1);
    assertThat(proofs(ben)).singleElement().matches(proof -> proof.getDenialsCount() == 0);
  }

  @Test
  void aDenialProvesNothingAloneOrAgainstOtherReceipts() {
    workApart();
    quay.meet(anna, ben);
    quay.upToDate(ben);
    ContradictedReceipts proof = proofs(ben).get(0);
    ReceiptQuorum.Builder later = proof.getReceipts().toBuilder();
    later.removeSigned(0);

    assertThat(
            List.of(
                proof.toBuilder().removeDenials(0).build(),
                proof.toBuilder().setDenials(0, proof.getDenials(1)).build(),
                proof.toBuilder().setReceipts(later).build(),
                proof.toBuilder().setItem(Wire.bytes(space)).build(),
                proof.toBuilder().setGeneration(7).build()))
        .noneMatch(altered -> LossProof.hasDenials(altered, quay.world.map));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAConfirmedRestoreTheWarningNamesIt(boolean isOwnWork) {
    quay.world.tablets.forEach(quay::upToDate);
    Runnable backup = quay.backUp();
    quay.edit(anna, space, 2);
    quay.upToDate(anna);
    quay.meet(anna, ben);
    quay.comeBackFrom(backup);
    Tablet first = isOwnWork ? anna : ben;

    assertThat(quay.upToDate(first).warnings())
        .singleElement()
        .asString()
        .contains("as generation " + quay.world.map.generation());
    assertThat(proofs(first))
        .singleElement()
        .matches(this::proves)
        .matches(LossProof::followsRestore);
    assertThat(core(first).status().notices()).isEmpty();
  }

  @Test
  void workThatWasUploadedAgainAfterARestoreIsProvedByItsNewReceipts() {
    quay.world.tablets.forEach(quay::upToDate);
    Runnable backup = quay.backUp();
    quay.edit(anna, space, 2);
    quay.upToDate(anna);
    quay.comeBackFrom(backup);
    Runnable rollBack = quay.backUp();
    quay.upToDate(anna);
    assertThat(core(anna).status().notices()).isEmpty();
    rollBack.run();

    assertThat(quay.upToDate(anna).warnings()).hasSize(1);
    assertThat(proofs(anna))
        .singleElement()
        .matches(this::proves)
        .matches(proof -> !LossProof.followsRestore(proof));
    assertThat(core(anna).status().notices()).singleElement().asString().contains("org losses");
  }

  @ParameterizedTest
  @CsvSource({"true,false,false", "true,true,false", "false,false,false", "true,false,true"})
  void aLossInAFreedSpaceIsProved(boolean isOwnWork, boolean isFollowed, boolean isRestore) {
    quay.world.tablets.forEach(quay::upToDate);
    Runnable backup = quay.backUp();
    quay.edit(isOwnWork ? anna : ben, space, 2);
    List.of(ben, anna).forEach(quay::upToDate);
    core(anna).run(core(anna).workspace().eviction(space)::run);
    assertThat(quay.upToDate(anna).warnings()).isEmpty();
    assertThat(proofs(anna)).isEmpty();
    core(anna).run(() -> core(anna).following().coverage().setFollowed(space, isFollowed));
    if (isRestore) {
      quay.comeBackFrom(backup);
    } else {
      backup.run();
    }

    assertThat(quay.upToDate(anna).warnings()).singleElement().asString().contains("freed here");
    assertThat(proofs(anna)).singleElement().matches(this::proves);
    assertThat(core(anna).status().notices()).hasSize(isRestore ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneReplicaThatLagsIsNoFork(int lagging) {
    quay.world.tablets.forEach(quay::upToDate);
    String host = Server.host(lagging);
    quay.loses = (from, frame) -> from.other().program().host().equals(host) && bringsItems(frame);
    quay.edit(anna, space, 2);
    quay.upToDate(anna);
    Quay.giveFile(anna, ben, space);

    assertThat(quay.upToDate(ben).warnings()).isEmpty();
    assertThat(proofs(ben)).isEmpty();
  }

  private static boolean bringsItems(Frame frame) {
    return frame.hasObjects() || (frame.getPut().getItemsCount() > 0 && frame.getSession() != 0);
  }

  private void workApart() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(5 * SECOND);
    fork.begin();
    fork.showCopy(ben);
    assertThat(
            quay.scheduler.await(
                60 * SECOND, () -> quay.world.otherServers.stream().allMatch(Server::isVoting)))
        .isTrue();
    for (Tablet tablet : List.of(anna, ben)) {
      quay.edit(tablet, space, 2);
      assertThat(quay.upToDate(tablet).warnings()).isEmpty();
    }
  }

  private List<ContradictedReceipts> proofs(Tablet tablet) {
    return core(tablet).with(parts -> new LossProofs(parts.engine).all());
  }

  private boolean proves(ContradictedReceipts proof) {
    ClusterMap map = requireNonNull(core(anna).mapForProofs());
    return LossProof.hasReceipts(proof, map, core(anna).verifiedStore().verifier())
        && LossProof.hasDenials(proof, map);
  }
}
