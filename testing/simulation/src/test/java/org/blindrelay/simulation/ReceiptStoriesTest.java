package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.Revision;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.ReceiptProof;
import org.blindrelay.reconcile.ReceiptProof.Validity;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.ReceiptContext;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who comes to hold receipts for the author's work, and what those prove. */
class ReceiptStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 4, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet author = quay.anna;
  private final Tablet reader = quay.ben;
  private final Tablet writer = quay.world.tablets.get(3);
  private final Hash space = quay.found(author, writer);

  ReceiptStoriesTest() {
    core(admin).grant(space, Map.of(reader.name, Role.READER));
    quay.world.tablets.forEach(quay::upToDate);
  }

  @Test
  void theAuthorAndAReaderCanProveWorkAfterOneSyncEach() {
    Hash report = write(3);
    assertThat(provedBy(author)).isEmpty();
    List.of(author, reader).forEach(quay::upToDate);

    assertThat(List.of(provedBy(author), provedBy(reader))).containsOnly(List.of(report));
  }

  @Test
  void aHistorySaysWhenTheReplicasFirstHadEachChange() {
    Document report = core(author).documents().document(core(author), space, "timed");
    report.put("{\"n\": 1}");
    assertThat(report.history().get(0).storedBy()).isNull();
    List.of(author, reader).forEach(quay::upToDate);
    Instant first = calendar();
    quay.world.scheduler.sleep(5_000_000);
    report.put("{\"n\": 2}");
    List.of(author, reader).forEach(quay::upToDate);

    for (Tablet tablet : List.of(author, reader)) {
      List<Revision> all =
          core(tablet).documents().document(core(tablet), space, "timed").history();
      assertThat(all.get(0).storedBy()).isBetween(first.minusSeconds(4), first);
      assertThat(all.get(1).storedBy()).isBetween(first.plusSeconds(5), calendar());
    }
  }

  private Instant calendar() {
    return Instant.ofEpochSecond(
        TaskLoop.START_UNIX_SECONDS + quay.world.scheduler.now() / 1_000_000);
  }

  @Test
  void soCanAMemberWhoseUnsignedBulkBroughtIt() {
    Hash report = write(3);
    quay.upToDate(author);
    quay.edit(writer, space, 1);
    List<Frame> frames = record();
    quay.upToDate(writer);

    assertThat(provedBy(writer)).containsExactly(report);
    assertThat(askedAbout(frames)).contains(report).hasSizeLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soCanAReaderWhoseCursorNoLongerFitsOneReplicasLog(int reordered) {
    Runnable restore = quay.backUp();
    quay.edit(writer, space, 1);
    write(1);
    List.of(writer, author, reader).forEach(quay::upToDate);
    Runnable restoreFirstOrder = quay.backUp();
    restore.run();
    quay.upToDate(author);
    Server server = quay.world.servers.get(reordered);
    var inAnotherOrder = server.disk().backUp();
    restoreFirstOrder.run();
    server.replaceDisk(inAnotherOrder, quay.scheduler.now());
    quay.awaitVoting();
    Hash report = write(1);
    List.of(author, reader).forEach(quay::upToDate);

    assertThat(provedBy(reader)).contains(report);
  }

  @Test
  void eachReceiptOfAProofMustCoverTheWork() {
    Hash first = write(1);
    quay.upToDate(author);
    ReceiptQuorum.Signed earlier = quorumIn(proofs(author, null).get(0)).getSigned(0);
    Hash second = write(1);
    quay.upToDate(author);
    ReceiptQuorum.Builder mixed = quorumIn(proofs(author, null).get(0)).toBuilder();
    mixed.setSigned(mixed.getSigned(1).getNode() == earlier.getNode() ? 1 : 0, earlier);
    byte[] receipts = mixed.build().toByteArray();
    Action.Proof proof = new Action.Proof(author.id, Hash.ZERO, List.of(), List.of(), receipts);

    assertThat(validity(author, naming(proof, first))).isEqualTo(Validity.VALID);
    assertThat(validity(author, naming(proof, second))).isEqualTo(Validity.INVALID);
  }

  @Test
  void aSyncWithNothingNewAsksForNoReceiptAndGetsNone() {
    write(3);
    List.of(author, reader).forEach(quay::upToDate);
    List<Frame> frames = record();
    // A replica that no sync has read yet lists the work as new, once.
    for (int left = ClusterMap.REPLICAS;
        left > 0 && (frames.isEmpty() || listsAny(frames));
        left--) {
      assertThat(askedAbout(frames)).isEmpty();
      frames.clear();
      quay.upToDate(reader);
    }

    assertThat(askedAbout(frames)).isEmpty();
    assertThat(frames.stream().flatMap(frame -> frame.getAnswer().getListingsList().stream()))
        .isNotEmpty()
        .allMatch(listing -> listing.getContext().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptsGoWithTheWorkFromShipmateToShipmate(boolean byFile) {
    Hash report = write(2);
    quay.upToDate(author);
    write(1);
    BiConsumer<Tablet, Tablet> hand = byFile ? this::handFile : quay::meet;
    hand.accept(author, reader);
    hand.accept(reader, writer);

    assertThat(provedBy(writer)).containsExactly(report);
  }

  @Test
  void theyAlsoFollowWorkThatWasHandedOverBeforeItWasSaved() {
    Hash report = write(1);
    quay.meet(author, reader);
    quay.upToDate(author);
    quay.meet(author, reader);
    assertThat(provedBy(reader)).containsExactly(report);

    write(1);
    List<Frame> frames = record();
    quay.meet(author, reader);
    assertThat(frames).noneMatch(Frame::hasAskReceipts);
  }

  @Test
  void aCouriersReceiptsProveTheWorkAndItsGrant() {
    Hash report = write(1);
    quay.meet(author, writer);
    List<Frame> frames = record();
    quay.upToDate(writer);
    frames.removeIf(frame -> !frame.hasReceipt());
    new FileReceipts(core(author)).read(() -> Quay.file(frames));

    Action.Proof proof = proofs(author, null).get(0);
    Hash grant =
        core(admin)
            .with(
                parts ->
                    core(admin)
                        .verifiedStore()
                        .access(space)
                        .rights()
                        .allGrants(author.id)
                        .get(0)
                        .id());
    assertThat(proof.bundles()).containsExactly(report);
    assertThat(validity(author, naming(proof, grant))).isEqualTo(Validity.VALID);
  }

  @Test
  void aFileHasNoReceiptsThatLaterOnesMakeNeedless() {
    for (int i = 0; i < 5; i++) {
      write(1);
      quay.upToDate(author);
    }

    assertThat(fileOf(author).stream().mapToInt(frame -> frame.getPut().getReceiptsCount()).sum())
        .isBetween(1, 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"REVOKE", "DEMOTE"})
  void workThatIsSavedAfterTheDecisionIsNotProvedEvenOnceThatIsSettled(Decision decision) {
    Hash report = write(1);
    List.of(author, writer).forEach(quay::upToDate);
    Action.Proof timely = proofs(writer, null).get(0);
    decision.makeUnsettled(quay, author, admin, space);
    Hash record =
        decision == Decision.REVOKE
            ? null
            : core(admin)
                .with(
                    parts ->
                        core(admin)
                            .verifiedStore()
                            .access(space)
                            .rights()
                            .allGrants(author.id)
                            .get(1)
                            .id());
    Hash late = write(1);
    quay.meet(author, writer);
    write(1);
    quay.meet(author, reader);
    quay.edit(writer, space, 1);
    List.of(writer, admin, reader, writer).forEach(quay::upToDate);

    assertThat(bundlesOn(writer)).hasSize(3);
    assertThat(proofs(writer, record)).flatMap(Action.Proof::bundles).containsExactly(report);
    assertThat(validity(writer, naming(timely, late))).isEqualTo(Validity.INVALID);
    assertThat(proofs(writer, admin.id, null, bundlesOn(writer).subList(1, 3)))
        .isNotEmpty()
        .allMatch(genuine -> validity(writer, naming(genuine, late), record) == Validity.INVALID);
  }

  @Test
  void aProofTakesTwoUnalteredReceipts() {
    write(1);
    List.of(author, reader).forEach(quay::upToDate);
    Action.Proof proof = proofs(reader, null).get(0);
    ReceiptQuorum quorum = quorumIn(proof);
    ReceiptQuorum.Signed first = quorum.getSigned(0);
    ByteString unaware =
        ReceiptContext.newBuilder().setRecords(Wire.bytes(space)).build().toByteString();

    assertThat(
            List.of(
                quorum.toBuilder().clearSigned(),
                quorum.toBuilder().removeSigned(1),
                quorum.toBuilder().setSigned(1, first),
                quorum.toBuilder()
                    .setSigned(1, first.toBuilder().setNode(quorum.getSigned(1).getNode())),
                quorum.toBuilder()
                    .setSigned(
                        0,
                        first.toBuilder()
                            .setReceipt(first.getReceipt().toBuilder().setContext(unaware)))))
        .map(
            forged ->
                new Action.Proof(
                    author.id, Hash.ZERO, proof.bundles(), List.of(), forged.build().toByteArray()))
        .allMatch(forged -> validity(reader, forged) == Validity.INVALID);
    assertThat(validity(writer, proof)).isEqualTo(Validity.INCOMPLETE);
  }

  @Test
  void aReceiptFromAReadAcksNothing() {
    write(1);
    quay.meet(author, writer);
    List.of(writer, reader).forEach(quay::upToDate);
    List<Frame> frames =
        quorumIn(proofs(reader, null).get(0)).getSignedList().stream()
            .map(
                each ->
                    Frame.newBuilder()
                        .setNode(each.getNode())
                        .setReceipt(each.getReceipt())
                        .build())
            .toList();

    assertThatThrownBy(() -> new FileReceipts(core(author)).read(() -> Quay.file(frames)))
        .hasMessageContaining("wrongly signed");
  }

  /** The uploads in sync files from before 0.4.0 ask for no context. */
  @Test
  void workThatWasSavedWithoutAContextIsProvedLater() {
    boolean[] isUpgraded = {false};
    quay.world.network.tap((from, frame) -> List.of(isUpgraded[0] ? frame : notAsking(frame)));
    List<Frame> frames = record();
    Hash report = write(2);
    List.of(author, reader).forEach(quay::upToDate);
    assertThat(frames)
        .anyMatch(Frame::hasReceipt)
        .allMatch(frame -> frame.getReceipt().getContext().isEmpty());
    assertThat(List.of(provedBy(author), provedBy(reader))).containsOnly(List.of());

    isUpgraded[0] = true;
    quay.upToDate(reader);
    assertThat(provedBy(reader)).containsExactly(report);
  }

  private static Frame notAsking(Frame frame) {
    Frame.Builder earlier = frame.toBuilder();
    if (frame.hasPut()) {
      earlier.setPut(frame.getPut().toBuilder().clearWithContext());
    } else if (frame.hasRead()) {
      earlier.setRead(frame.getRead().toBuilder().clearWithReceipts());
    }
    return earlier.build();
  }

  @Test
  void receiptsOutliveFreeingThoughTheWorkComesBackLaterInTheLog() {
    quay.upToDate(reader);
    Runnable restore = quay.backUp();
    Hash report = write(1);
    List.of(author, reader, admin).forEach(quay::upToDate);
    core(reader).run(() -> core(reader).workspace().eviction(space).run());
    restore.run();
    quay.edit(writer, space, 3);
    List.of(writer, admin).forEach(quay::upToDate);
    Decision.REVOKE.makeUnsettled(quay, author, admin, space);
    core(reader).run(() -> core(reader).following().coverage().setFollowed(space, true));
    quay.upToDate(reader);

    assertThat(provedBy(reader)).containsExactly(report);
  }

  /** Returns the author's last bundle. */
  private Hash write(int bundles) {
    quay.edit(author, space, bundles);
    List<Hash> all = bundlesOn(author);
    return all.get(all.size() - 1);
  }

  private List<Hash> bundlesOn(Tablet tablet) {
    return Quay.inOrder(tablet, space).stream()
        .filter(
            item -> item instanceof Bundle bundle && bundle.context().author().equals(author.id))
        .map(Item::id)
        .toList();
  }

  /** The frames that tablets send and get from now on. */
  private static boolean listsAny(List<Frame> frames) {
    return frames.stream()
        .flatMap(frame -> frame.getAnswer().getListingsList().stream())
        .anyMatch(listing -> !listing.getIds().isEmpty());
  }

  private List<Frame> record() {
    List<Frame> frames = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (quay.world.tabletOf(from.program()) != null
              || quay.world.tabletOf(from.other().program()) != null) {
            frames.add(frame);
          }
          return List.of(frame);
        });
    return frames;
  }

  private static List<Hash> askedAbout(List<Frame> frames) {
    return frames.stream()
        .flatMap(frame -> frame.getRead().getAsksList().stream())
        .flatMap(ask -> Wire.hashes(ask.getUnproved()).stream())
        .toList();
  }

  private List<Frame> fileOf(Tablet tablet) {
    List<Frame> file = new ArrayList<>();
    new FileOutput(core(tablet), file::add).write(List.of(space));
    return file;
  }

  private void handFile(Tablet from, Tablet to) {
    List<Frame> file = fileOf(from);
    assertThat(new FileIntake(core(to), "stick", () -> Quay.file(file)).read().problems())
        .isEmpty();
  }

  /** The heads of the author's bundles that a tablet could prove against its revocation. */
  private List<Hash> provedBy(Tablet tablet) {
    List<Action.Proof> proofs = proofs(tablet, null);
    assertThat(proofs).allMatch(proof -> validity(tablet, proof) == Validity.VALID);
    return proofs.stream().flatMap(proof -> proof.bundles().stream()).toList();
  }

  private List<Action.Proof> proofs(Tablet tablet, @Nullable Hash record) {
    return proofs(tablet, author.id, record, bundlesOn(tablet));
  }

  private List<Action.Proof> proofs(
      Tablet tablet, PublicKey device, @Nullable Hash record, List<Hash> items) {
    return core(tablet)
        .transact(
            () ->
                core(tablet)
                    .outbox()
                    .receipts()
                    .prove(space, device, Hash.ZERO, record, items, quay.world.map));
  }

  private Action.Proof naming(Action.Proof proof, Hash item) {
    return new Action.Proof(author.id, Hash.ZERO, List.of(item), List.of(), proof.receipts());
  }

  private Validity validity(Tablet tablet, Action.Proof proof) {
    return validity(tablet, proof, null);
  }

  private Validity validity(Tablet tablet, Action.Proof proof, @Nullable Hash record) {
    return core(tablet)
        .transact(
            () ->
                ReceiptProof.check(
                    core(tablet).verifiedStore(), space, proof, record, quay.world.map))
        .validity();
  }

  private static ReceiptQuorum quorumIn(Action.Proof proof) {
    try {
      return ReceiptQuorum.parseFrom(proof.receipts());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
