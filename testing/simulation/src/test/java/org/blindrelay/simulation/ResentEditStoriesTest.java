package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.gson.JsonPrimitive;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.WriteIds;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tablet is restored or frees a space, and an edit with an id is sent to it again. */
class ResentEditStoriesTest {
  private static final long NEVER = 100_000 * SECOND;

  private final Quay quay = new Quay(Scenario.Host.HONEST, 3, 10 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final List<Hash> seen;
  private final Tablet restored;

  ResentEditStoriesTest() {
    quay.world.tablets.forEach(quay::upToDate);
    core(quay.anna).setFolder(new Encoder().string("first").hash(), true);
    seen = List.of(report(quay.anna).put("{\"defects\": []}"));
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(5 * SECOND);
    restored = new Tablet(quay.world, quay.anna.image().copy(), 5 * MILLI, false);
    quay.world.tablets.add(restored);
    core(restored).setFolder(new Encoder().string("second").hash(), false);
  }

  private Document report(Tablet tablet) {
    return Reader.open(tablet.run(), new Edits.Place(space, "survey"));
  }

  private Hash send(Tablet tablet, List<Hash> version) {
    return report(tablet)
        .editAt(version, "one", edit -> edit.insert("/defects", 0, new JsonPrimitive("crack")));
  }

  private void assertRefusedAfterASync() {
    quay.upToDate(restored);
    assertThatThrownBy(() -> send(restored, seen)).hasMessageContaining("restored");
  }

  // leadline-1
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aFirstTryThatOneReplicaAloneHasIsNotMadeAgain(int node) {
    Server holder = quay.world.servers.get(node);
    List<Server> others = new ArrayList<>(quay.world.servers);
    others.remove(holder);
    Hash first = send(quay.anna, seen);
    others.forEach(server -> server.kill(NEVER));
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), result -> {});
    quay.scheduler.sleep(3 * SECOND);
    quay.anna.crash(NEVER);
    holder.kill(NEVER);
    others.forEach(Server::restartNow);

    assertRefusedAfterASync();

    holder.restartNow();
    quay.awaitVoting();
    quay.scheduler.sleep(5 * SECOND); // Until the others have dialled it.
    quay.upToDate(restored);
    assertThat(send(restored, seen)).isEqualTo(first);
    quay.upToDate(restored);
    quay.upToDate(quay.ben);
    assertThat(report(quay.ben).json()).isEqualTo("{\"defects\":[\"crack\"]}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatIsDeadOrSilentHoldsUpOnlyTheDoubtfulEdit(boolean isDead) {
    if (isDead) {
      quay.world.servers.get(2).kill(NEVER);
    } else {
      // It still serves the bulk of a download, whose silence would hold up any sync.
      quay.loses =
          (from, frame) ->
              Quay.sends(restored, from)
                  && frame.hasList()
                  && !frame.getList().getOptional()
                  && frame.getNode() == 2;
    }
    assertRefusedAfterASync();

    report(restored).editAt(report(restored).heads(), "new", edit -> edit.set("/grade", "B"));
    long start = quay.scheduler.now();
    quay.upToDate(restored);

    assertThat(quay.scheduler.now() - start).isLessThan((isDead ? 1 : 11) * SECOND);
    assertThat(report(restored).status()).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void oneSyncEndsTheDoubtIfAllAnswer() {
    quay.upToDate(restored);

    send(restored, seen);

    assertThat(core(restored).mayLackOwnChanges(space)).isFalse();
  }

  // sextant-2
  @Test
  void soItDoesIfTheLinkHasOneRoundTripLeftForThat() {
    List<Long> askedAt = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (!Quay.sends(restored, from) || !frame.hasList()) {
            return false;
          }
          askedAt.add(quay.scheduler.now());
          return quay.scheduler.now() - askedAt.get(0) >= 10 * MILLI;
        };

    quay.upToDate(restored);

    assertThat(core(restored).mayLackOwnChanges(space)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soItDoesIfOneHasYetToLearnOfTheGrant(int node) {
    Server late = quay.world.servers.get(node);
    quay.loses =
        (from, frame) ->
            from.other().program().equals(late.program())
                && !Quay.sends(quay.admin, from)
                && (frame.hasPut() || frame.hasObjects());
    Hash young = quay.found(quay.anna);
    quay.upToDate(quay.admin);

    quay.upToDate(restored);

    assertThat(core(restored).mayLackOwnChanges(young)).isFalse();
  }

  @Test
  void anUndoThatIsSentAgainToAFreedSpaceIsToldToSyncAndThenGetsItsChange() {
    Core anna = core(quay.anna);
    Document survey = report(quay.anna);
    List<Hash> edit = List.of(survey.edit(steps -> steps.set("/grade", "B")));
    Hash undo = survey.undo(edit, "id");
    quay.upToDate(quay.anna);
    anna.run(() -> anna.workspace().eviction(space).run());
    anna.run(() -> anna.keyring().setFollowed(space, true));

    assertThatThrownBy(() -> survey.undo(edit, "id")).hasMessageContaining("was freed");
    quay.upToDate(quay.anna);
    assertThat(survey.undo(edit, "id")).isEqualTo(undo);
  }

  // tally8-3, tally8-4
  @Test
  void aRestartAtSeaHoldsUpNoWriteUnderAKeyThatASyncBrought() {
    Hash row = send(quay.anna, seen);
    core(quay.admin).remove(space, quay.ben.name);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    Tablet restarted = new Tablet(quay.world, quay.anna.image().copy(), 5 * MILLI, false);
    core(restarted).setClock(() -> Instant.EPOCH.plusSeconds(3600));

    String older = WriteIds.at(Instant.EPOCH);
    report(restarted).editAt(List.of(row), older, edit -> edit.set("/grade", "B"));

    assertThat(report(restarted).get("/grade")).contains(new JsonPrimitive("B"));
  }

  // ledger7-8, ledger7-12
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterARollbackWithNoTraceATryThatWouldDifferWaitsForASync(boolean isUndo) {
    String id = WriteIds.at(Instant.EPOCH);
    Hash row = send(quay.anna, seen);
    Hash removal = report(quay.anna).edit(edit -> edit.remove("/defects/0"));
    quay.upToDate(quay.anna);
    Tablet.Image snapshot = quay.anna.image().copy();
    Function<Tablet, Hash> write =
        tablet ->
            isUndo
                ? report(tablet).undo(List.of(removal), id)
                : report(tablet)
                    .editAt(
                        List.of(removal),
                        id,
                        edit -> edit.insert("/defects", 0, new JsonPrimitive("crack")));
    Hash first = write.apply(quay.anna);
    quay.upToDate(quay.anna);
    Tablet rolledBack = new Tablet(quay.world, snapshot, 5 * MILLI, false);

    core(rolledBack).setClock(() -> Instant.EPOCH.plusSeconds(3600));
    if (!isUndo) {
      core(quay.admin).remove(space, quay.ben.name);
      Quay.giveFile(quay.admin, rolledBack, space);
    }

    assertThatThrownBy(() -> write.apply(rolledBack)).hasMessageContaining("sync, and send it");

    String fresh = WriteIds.at(Instant.EPOCH.plusSeconds(3600));
    report(rolledBack).editAt(List.of(row), fresh, edit -> edit.set("/grade", "B"));
    quay.upToDate(rolledBack);
    assertThat(write.apply(rolledBack)).isEqualTo(first);
  }
}
