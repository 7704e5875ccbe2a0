package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.Query;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.LeftOut;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a tablet with part of a space may answer, and what it must refuse. */
@Tag("slow")
class HoldingStoriesTest extends LongHistory {
  private Forms forms(Tablet tablet) {
    return new StoredForms(core(tablet).documents(), core(tablet), space);
  }

  private static Form form(String title) {
    return Form.parse(
        "{\"$id\": \"deck\", \"title\": \"%s\", \"properties\": {\"n\": {\"type\": \"string\"}}}"
            .formatted(title));
  }

  private void makeAdmin(Tablet tablet) {
    core(quay.admin).grant(space, Map.of(tablet.name, Role.ADMIN));
    quay.upToDate(quay.admin);
  }

  private SignOff sign(Tablet tablet, String name) {
    Document report = document(tablet, name);
    return report.signOffs().sign(report.heads(), "checked");
  }

  private void revokeAtSea(Tablet tablet) {
    Core admin = core(quay.admin);
    admin.with(parts -> parts.revoker().revoke(tablet.name, Erase.NO));
    ben.run(() -> ben.revocations().queue(admin.revocations().list().entries()));
  }

  private void free(Tablet tablet) {
    Core device = core(tablet);
    quay.upToDate(tablet);
    device.run(() -> device.keyring().setFollowed(space, false));
    quay.upToDate(tablet);
    device.run(() -> device.workspace().eviction(space).run());
  }

  @Test
  void aShipmateWhoLacksAReportDoesNotFreeItsName() {
    write(quay.anna, "tank", "first");
    quay.upToDate(quay.anna);
    for (int i = 0; i < REPORTS; i++) {
      write(quay.anna, "report-" + i, "third");
    }
    quay.upToDate(quay.anna);
    takeNewest();

    Quay.giveFile(quay.admin, quay.ben, space);
    assertThat(leftOut()).singleElement().asString().contains("only its newest");
    assertThatThrownBy(() -> document(quay.ben, "tank").put("{}"))
        .hasMessageContaining("older documents");

    quay.meet(quay.ben, quay.anna);
    assertThat(document(quay.ben, "tank").warnings()).isEmpty();
  }

  @Test
  void aMeetingTakesNothingOffWhatASyncLeftOut() {
    LeftOut ofTheSync = ben.transact(() -> new LeftOut(ben));
    takeNewest();
    quay.meet(quay.ben, quay.anna);
    List<String> names = ben.transact(ofTheSync::names);
    assertThat(names).singleElement().asString().contains("only its newest");
    assertThat(ben.transact(() -> new LeftOut(ben).addedTo(names))).isEqualTo(names);
  }

  @Test
  void aSignOffThatWaitsForItsPastIsNeitherListedNorReplaced() {
    makeAdmin(quay.ben);
    write(quay.anna, TODAY, "corrected");
    quay.upToDate(quay.anna);
    takeNewest();
    sign(quay.admin, TODAY);
    sign(quay.ben, TODAY);
    write(quay.admin, TODAY, "amended");
    ben.seal();
    Quay.handOverWithoutReceipts(quay.ben, quay.admin, space);
    assertThat(document(quay.admin, TODAY).signOffs().list()).hasSize(1);

    sign(quay.admin, TODAY);
    quay.upToDate(quay.admin);
    assertThat(document(quay.admin, TODAY).signOffs().list())
        .filteredOn(each -> !each.replaced())
        .hasSize(2);
  }

  @Test
  void signOffsAreInOneOrderWhateverThatOfTheLog() {
    makeAdmin(quay.ben);
    List<String> names = new ArrayList<>();
    for (int i = REPORTS - 8; i < REPORTS; i++) {
      names.add("report-" + i);
    }
    names.forEach(name -> sign(quay.admin, name));
    names.forEach(name -> write(quay.admin, name, "amended"));
    quay.upToDate(quay.admin);
    takeNewest();
    names.forEach(name -> List.of(quay.ben, quay.admin).forEach(each -> sign(each, name)));
    takeNewest();
    List.of(quay.admin, quay.ben).forEach(quay::upToDate);

    for (String name : names) {
      assertThat(document(quay.ben, name).signOffs().list())
          .isEqualTo(document(quay.admin, name).signOffs().list());
    }
  }

  @Test
  void anEditThatIsAckedDuringTheSyncIsInTheNewestReports() {
    List<SyncResult> results = new ArrayList<>();
    Topic topic = core(quay.anna).documents().topicOf(core(quay.anna), space, TODAY);
    Uplink.sync(quay.ben.run(), NEWEST, results::add);
    assertThat(
            quay.scheduler.await(
                9 * SECOND, () -> ben.following().ahead().find(space, topic) != null))
        .isTrue();
    quay.loses = (from, frame) -> frame.hasRead() && Quay.sends(quay.ben, from) && !isOfOne(frame);
    write(quay.anna, TODAY, "third");
    write(quay.anna, "brand new", "first");
    quay.upToDate(quay.anna);
    assertThat(results).isEmpty();
    quay.loses = (from, frame) -> false;

    assertThat(quay.scheduler.await(90 * SECOND, () -> !results.isEmpty())).isTrue();
    assertThat(results.get(0).upToDate()).isTrue();
    assertThat(document(quay.ben, TODAY).read().keySet()).hasSize(3);
    assertThat(document(quay.ben, "brand new").exists()).isTrue();
  }

  @Test
  void inAQuietSpaceTheLastRoundAsksForNoNews() {
    List<Frame> sent = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.ben, from) && frame.hasRead() && !isOfOne(frame)) {
            sent.clear();
          }
          return Quay.sends(quay.ben, from) && !sent.add(frame);
        };
    takeNewest();
    assertThat(sent).filteredOn(Frame::hasRead).hasSize(1);
    assertThat(sent).noneMatch(Frame::hasLocate);
  }

  /** Whether it lists documents, and is no pass's read. */
  private static boolean isOfOne(Frame frame) {
    return !frame.getRead().getWithReceipts();
  }

  @Test
  void aFetchThatASyncOvertakesHasWhatThatPassedOver() {
    String name = "register";
    Document register = document(quay.anna, name);
    for (int i = 0; i < 24; i++) {
      String page = Base64.getEncoder().encodeToString(quay.scheduler.bytes(75_000));
      register.edit(edit -> edit.set("/page", page));
      core(quay.anna).seal();
    }
    quay.upToDate(quay.anna);
    takeNewest();
    assertThat(document(quay.ben, name).warnings()).isNotEmpty();

    Tablet.Run run = quay.ben.run();
    Pausable loop = new Pausable(run.newSyncLoop(() -> {}));
    quay.loses =
        (from, frame) -> {
          loop.isPaused |= frame.hasGet() && Quay.sends(quay.ben, from);
          return false;
        };
    Lookups lookups =
        new Lookups(
            ben,
            loop,
            done -> {
              quay.scheduler.await(90 * SECOND, () -> done.getAsBoolean() || loop.isPaused);
              if (loop.isPaused) {
                quay.loses = (from, frame) -> false;
                write(quay.anna, name, "cracked");
                quay.upToDate(quay.anna);
                takeNewest();
                loop.resume();
              }
              quay.scheduler.await(90 * SECOND, done);
            },
            quay.world.network.dialer(run.program),
            space,
            Duration.ofSeconds(60));
    assertThat(lookups.getAhead(ben.documents().topicOf(ben, space, name))).isNull();
    takeNewest();
    assertThat(document(quay.ben, name).read().keySet()).contains("cracked");
  }

  /** Stands for a download that takes long. */
  private static final class Pausable implements Loop {
    boolean isPaused;
    private final Loop loop;
    private final List<Runnable> waiting = new ArrayList<>();

    Pausable(Loop loop) {
      this.loop = loop;
    }

    void resume() {
      isPaused = false;
      waiting.forEach(loop::execute);
    }

    @Override
    public void execute(Runnable task) {
      if (isPaused) {
        waiting.add(task);
      } else {
        loop.execute(task);
      }
    }

    @Override
    public Timer after(long delayMillis, Runnable task) {
      return loop.after(delayMillis, task);
    }

    @Override
    public long nowMillis() {
      return loop.nowMillis();
    }
  }

  @Test
  void aReportThatWaitsForTheHistoryDoesNotGoBackToAnOlderValue() {
    write(quay.anna, TODAY, "third");
    quay.upToDate(quay.anna);
    takeNewest();
    for (Item item : Quay.inOrder(quay.admin, space)) { // A download that broke off.
      ben.run(
          () ->
              ben.verifiedStore().admit(ben.verifiedStore().verifier().verify(item), new Batch()));
    }
    write(quay.ben, TODAY, "fourth");
    takeNewest();
    revokeAtSea(quay.anna);

    assertThatThrownBy(document(quay.ben, TODAY)::read).hasMessageContaining("former member");
    assertThatThrownBy(document(quay.ben, TODAY)::status).hasMessageContaining("former member");
    assertThat(quay.ben.run().queries().query(space, Query.all()).rows())
        .noneMatch(row -> row.name().equals(TODAY));
  }

  @Test
  void formsThatWaitForTheHistoryAreNotListedOrChosen() {
    makeAdmin(quay.anna);
    quay.upToDate(quay.anna);
    forms(quay.anna).publish(form("2026"));
    quay.upToDate(quay.anna);
    takeNewest();
    assertThat(forms(quay.ben).versions()).hasSize(1);

    revokeAtSea(quay.anna);
    assertThatThrownBy(forms(quay.ben)::versions).hasMessageContaining("former member");
    assertThatThrownBy(() -> forms(quay.ben).get("deck")).hasMessageContaining("former member");
  }

  @Test
  void inAFreedSpaceNoFormIsRetiredOrPublishedAndNoNameTaken() {
    forms(quay.admin).publish(form("2026"));
    makeAdmin(quay.ben);
    free(quay.ben);
    StoredForms forms = new StoredForms(ben.documents(), ben, space);
    assertThatThrownBy(() -> forms.retireIfAny("deck")).hasMessageContaining("unfollowed");

    ben.run(() -> ben.keyring().setFollowed(space, true));
    assertThatThrownBy(() -> forms.publish(form("2027"))).hasMessageContaining("sync");
    assertThatThrownBy(() -> document(quay.ben, TODAY).put("{}")).hasMessageContaining("sync");

    quay.upToDate(quay.ben);
    forms.publish(form("2027"));
    assertThat(forms.get("deck").title()).isEqualTo("2027");
  }

  @Test
  void aReportIsNotSignedInASpaceThatIsBehindButCanBeEdited() {
    Core admin = core(quay.admin);
    admin.run(() -> admin.keyring().setFollowed(space, false));
    admin.run(() -> admin.keyring().setFollowed(space, true));
    write(quay.admin, TODAY, "third");
    assertThatThrownBy(() -> sign(quay.admin, TODAY)).hasMessageContaining("may have more");

    quay.upToDate(quay.admin);
    sign(quay.admin, TODAY);
  }

  @Test
  void aSalvageOfTheRowThatSaysSoLeavesItJoining() {
    takeNewest();
    Engine engine = ben.verifiedStore().store().engine();
    byte[] row = PrivateRow.BEHIND.key(space);
    Batch batch = new Batch().delete(PRIVATE, row);
    ben.run(() -> Coverage.followAgain(row, engine, batch));
    ben.run(() -> engine.write(batch));
    assertThat(leftOut()).singleElement().asString().contains("only its newest");
  }
}
