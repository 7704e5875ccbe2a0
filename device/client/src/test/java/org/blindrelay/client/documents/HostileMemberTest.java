package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.client.documents.snapshots.PublishedSnapshots;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.SnapshotIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class HostileMemberTest {
  @ParameterizedTest
  @EnumSource
  void honestDevicesAgreeAndWorkOnWhenAWriter(Misdeed misdeed) {
    Vandal vandal = new Vandal(1);
    Jury jury = new Jury(vandal);

    misdeed.commit(vandal);

    JsonObject report = jury.deliberate().report().read();
    if (misdeed != Misdeed.DOES_NOT_PARSE) {
      assertThat(report.get("n").getAsLong()).isEqualTo(1000 + 1_000_000L * edits(misdeed));
    }
  }

  /** How many of the vandal's tallies are valid edits, however oddly they were sent. */
  private static int edits(Misdeed misdeed) {
    return switch (misdeed) {
      case FOLLOWS_A_CHANGE_WITH_A_DANGLING_ONE,
          SEALS_A_CHANGE_THRICE,
          FORKS_ITS_CHAIN,
          NAMES_WRAPS_THAT_NOBODY_HAS,
          NAMES_A_WRONG_EPOCH_OR_GRANT ->
          1;
      case DEPENDS_ON_A_BUNDLE_THAT_IT_DOES_NOT_NAME -> 2;
      case MAKES_MANY_HEADS -> 1200;
      default -> 0;
    };
  }

  /** One head follows them all, and names none of their bundles. */
  @Test
  void anEditNeedsEveryBundleOfItsPastHoweverManyAreUnrelated() {
    Vandal vandal = new Vandal(1);
    vandal.office.carry(vandal.own.core, vandal.honest.core);
    List<Hash> heads = vandal.heads();
    for (int i = 0; i < 2200; i++) {
      Change change = vandal.change(heads, new byte[0]);
      assertThat(vandal.offer(vandal.bundle(change), vandal.honest.core)).isTrue();
      heads = List.of(change.id());
    }

    vandal.honest.report().edit(edit -> edit.set("/text", "cracked"));
    vandal.honest.core.seal();

    List<Bundle> bundles = vandal.honest.bundles();
    Set<Hash> needed = new HashSet<>(List.of(bundles.get(bundles.size() - 1).id()));
    for (int i = bundles.size() - 1; i >= 0; i--) {
      assertThat(needed.contains(bundles.get(i).id())).as("bundle %d is needed", i).isTrue();
      needed.addAll(bundles.get(i).needs());
    }
    assertThat(vandal.honest.report().read().get("text").getAsString()).isEqualTo("cracked");
  }

  static LongStream seeds() {
    return LongStream.range(0, 6L * Integer.getInteger("fuzz.scale", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyDoWhenMisdeedsHonestWorkAndARemovalAreMixed(long seed) {
    Vandal vandal = new Vandal(seed);
    Jury jury = new Jury(vandal);
    Office office = vandal.office;
    List<Misdeed> misdeeds = List.of(Misdeed.values());
    int removalAt = vandal.random.nextInt(8);
    for (int step = 0; step < 6; step++) {
      misdeeds.get(vandal.random.nextInt(misdeeds.size())).commit(vandal);
      Core target = vandal.random.nextBoolean() ? vandal.honest.core : office.admin;
      for (Item item : vandal.signed) {
        if (vandal.random.nextInt(4) > 0) {
          vandal.offer(item, target);
        }
      }
      if (step == removalAt) {
        office.admin.remove(vandal.space, "vandal");
      }
      if (vandal.honest.report().exists()) {
        vandal.honest.report().edit(Misdeed::touchEverything);
      }
      office.carry(vandal.honest.core, vandal.own.core);
    }

    jury.deliberate();
  }

  @Test
  void aWaitingChangeThatWasSealedTwiceKeepsItsEffectAcrossASnapshot() {
    Vandal vandal = new Vandal(1);
    Change late = vandal.change(vandal.heads(), new byte[0]);
    Change waiting = vandal.change(List.of(late.id()), vandal.tally());
    Bundle kept = vandal.bundle(waiting);
    vandal.office.carry(vandal.own.core, vandal.office.admin);
    vandal.office.admin.remove(vandal.space, "vandal");
    vandal.bundle(kept.id(), List.of(), waiting);
    Tablet honest = vandal.honest;
    honest.pullFrom(vandal.own);
    honest.count(1100);
    honest.restart();

    vandal.offer(vandal.bundle(late), honest.core);

    assertThat(honest.report().read().get("n").getAsLong()).isEqualTo(1_001_100);
  }

  // index-7
  @Test
  void aChangeThatWasSealedTwiceLosesItsEffectOnceBothCopiesAreHeld() {
    Vandal vandal = new Vandal(1);
    Office office = vandal.office;
    var deputy = office.member("deputy", Role.ADMIN);
    Change tally = vandal.change(vandal.heads(), vandal.tally());
    office.carry(vandal.own.core, office.admin);
    Tablet honest = vandal.honest;
    vandal.bundle(tally, vandal.change(List.of(tally.id()), new byte[0]));
    honest.pullFrom(vandal.own);
    honest.report().edit(edit -> edit.set("/text", "deck"));
    honest.core.seal();
    assertThat(vandal.offer(vandal.bundle(tally), office.admin)).isTrue();
    office.admin.remove(vandal.space, "vandal");
    deputy.remove(vandal.space, "vandal");
    honest.pullFrom(vandal.own);
    office.carry(office.admin, honest.core);
    assertThat(honest.report().read().get("n").getAsLong()).isEqualTo(1_000_000);
    office.carry(deputy, honest.core);
    assertThat(Jury.replayed(honest.report()).get("n").getAsLong()).isZero();
    assertThat(honest.report().read().get("n").getAsLong()).isZero();
  }

  @Test
  void removingTheMakerOfAUselessKeyLetsTheHistoryBeExportedAgain() {
    Vandal vandal = new Vandal(1);
    Misdeed.WRITES_UNDER_A_KEY_THAT_NOBODY_HAS.commit(vandal);
    vandal.honest.pullFrom(vandal.own);
    Document report = vandal.honest.report();
    assertThatThrownBy(() -> report.exportHistory(OutputStream.nullOutputStream()))
        .hasMessageContaining("waits for a key");

    vandal.office.carry(vandal.own.core, vandal.office.admin);
    vandal.office.admin.remove(vandal.space, "vandal");
    vandal.honest.pullFrom(vandal.own);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.exportHistory(out);

    assertThat(new ExportReader(new ByteArrayInputStream(out.toByteArray()), null).read().value())
        .isEqualTo(report.read());
  }

  @Test
  void andLetsASnapshotBePublishedThatOthersFindTrue() {
    Vandal vandal = new Vandal(1);
    Misdeed.WRITES_UNDER_A_KEY_THAT_NOBODY_HAS.commit(vandal);
    vandal.office.admin.remove(vandal.space, "vandal");
    Tablet honest = vandal.honest;
    honest.pullFrom(vandal.own);
    honest.count(3);
    honest.core.seal();
    DocumentSource source =
        new DocumentSource(
            honest.core.documents().shared, new Address(vandal.space, vandal.report));
    ChangeContext context = vandal.office.context(honest.core);
    assertThat(
            honest.core.transact(
                () -> new PublishedSnapshots(source).publish(context, honest.core.signer())))
        .isTrue();
    assertThat(honest.report().warnings()).noneMatch(line -> line.contains("key"));

    Tablet auditor = Tablet.join(vandal.office, "auditor");
    auditor.pullFrom(honest);
    auditor.keepUp();
    assertThat(auditor.report().snapshots())
        .extracting(SnapshotInfo::verdict)
        .containsExactly(SnapshotInfo.Verdict.TRUE);
  }

  @Test
  void aChangeThatWaitedWhenASnapshotWasMadeTakesEffectOnIt() {
    Vandal vandal = new Vandal(1);
    Change withheld = vandal.change(vandal.heads(), new byte[0]);
    vandal.bundle(vandal.change(List.of(withheld.id()), vandal.tally()));
    Map<Hash, Part> parts = new HashMap<>();
    SnapshotHeader header = vandal.snapshot(part -> parts.put(part.id(), part));

    var fetched =
        SnapshotBody.read(
            header, vandal.key(), ids -> ids.stream().map(parts::get).toList(), name -> true);
    fetched.apply(
        org.blindrelay.merge.Change.of(
            withheld.id(), vandal.context.author(), withheld.dependencies(), new byte[0]));
    assertThat(fetched.get("/n").orElseThrow().getAsInt()).isEqualTo(1_000_000);
  }

  @Test
  void aSnapshotUnderARecordThatIsNoEpochIsCalledFalse() {
    Vandal vandal = new Vandal(1);
    SnapshotHeader truth = vandal.snapshot(part -> {});
    SnapshotHeader lie =
        new SnapshotHeader(
            truth.document(),
            vandal.context.grant(),
            truth.access(),
            truth.frontier(),
            truth.bundleCount(),
            truth.changeCount(),
            truth.manifestName(),
            truth.manifest());
    vandal.snapshotHeader(SnapshotIndex.topicOf(vandal.report), lie.needs(), lie.encode(Hash.ZERO));

    vandal.honest.pullFrom(vandal.own);

    assertThat(vandal.honest.report().warnings())
        .singleElement()
        .asString()
        .contains("vandal published");
  }

  @Test
  void aKeptChangeThatSecretlyFollowsAUselessKeyKeepsNobodyFromBeingUpToDate() {
    Vandal vandal = new Vandal(1);
    Misdeed.WRITES_UNDER_A_KEY_THAT_NOBODY_HAS.commit(vandal);
    Change locked = ((Bundle) vandal.signed.get(1)).changes().get(0);
    Bundle bait = vandal.bundle(vandal.change(List.of(locked.id()), vandal.tally()));
    vandal.offer(bait, vandal.office.admin);
    vandal.office.admin.remove(vandal.space, "vandal");

    vandal.office.carry(vandal.own.core, vandal.honest.core);
    vandal.office.carry(vandal.office.admin, vandal.honest.core);

    assertThat(vandal.honest.core.missingKeys(vandal.space)).isEmpty();
  }
}
