package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncOptions.History;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ben was removed long ago, and his last edit is held. Anna joins the ship's long history. */
class DigestStoriesTest {
  /** More than come unasked. */
  private static final int NEWER_REPORTS = 50;

  private Quay quay;
  private Hash space;

  private void start(FormatLevel level) {
    quay = new Quay(1, new Scenario(Scenario.Host.HONEST, 3, 1, 1, 3, 0, 0, 0), 20 * MILLI, level);
    space = quay.found(quay.ben);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.ben);
    report(quay.ben, "old").put("{\"kept\": 1}");
    quay.upToDate(quay.ben);
    quay.upToDate(quay.admin);
    report(quay.ben, "old").edit(edit -> edit.set("/late", 1));
    core(quay.admin).remove(space, quay.ben.name);
    quay.upToDate(quay.admin);
    quay.sync(quay.ben);
    for (int i = 0; i < NEWER_REPORTS; i++) {
      report(quay.admin, "newer-" + i).put("{}");
      core(quay.admin).seal();
    }
    quay.grant(space, quay.anna);
    quay.upToDate(quay.admin);
    core(quay.anna).following().setLongHistory(JoinClaims.LONG_HISTORY_ITEMS);
    sync(History.NEWEST);
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void aDigestComesWithTheFirstDocumentThatNeedsIt(FormatLevel level) {
    start(level);
    assertThat(lackedDigests(quay.anna)).hasSize(level == FormatLevel.V0_6 ? 1 : 0);

    assertThat(report(quay.anna, "old").exists()).isFalse();
    sync(History.NEWEST);

    checkOldReport();
  }

  @Test
  void withoutItTheDocumentDoesNotShowAndTheNextSyncAsksAgain() {
    start(FormatLevel.V0_6);
    quay.alters =
        frame ->
            frame.getGet().getParts().isEmpty()
                ? frame
                : frame.toBuilder()
                    .setGet(frame.getGet().toBuilder().setParts(Wire.bytes(Hash.ZERO)))
                    .build();
    assertThat(report(quay.anna, "old").exists()).isFalse();
    sync(History.NEWEST);
    assertThat(report(quay.anna, "old").warnings()).anyMatch(one -> one.contains("former member"));

    quay.alters = frame -> frame;
    sync(History.NEWEST);

    checkOldReport();
  }

  @Test
  void theHistoryBringsTheRestForItsShipmates() {
    start(FormatLevel.V0_6);
    sync(History.ALL);
    assertThat(lackedDigests(quay.anna)).isEmpty();
    checkOldReport();
  }

  @Test
  void aRemovedTabletGetsItWithItsRemoval() {
    start(FormatLevel.V0_6);
    assertThat(core(quay.ben).verifiedStore().access(space).digestParts()).hasSize(1);
    assertThat(lackedDigests(quay.ben)).isEmpty();
  }

  private void checkOldReport() {
    assertThat(report(quay.anna, "old").json()).isEqualTo("{\"kept\":1}");
    assertThat(report(quay.anna, "old").held()).hasSize(1);
  }

  private void sync(History history) {
    assertThat(quay.sync(quay.anna, SyncOptions.defaults().withHistory(history)).problems())
        .isEmpty();
  }

  private List<Hash> lackedDigests(Tablet tablet) {
    VerifiedStore store = core(tablet).verifiedStore();
    return core(tablet)
        .transact(() -> store.missingParts(space, store.access(space).digestParts()));
  }

  private Document report(Tablet tablet, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }
}
