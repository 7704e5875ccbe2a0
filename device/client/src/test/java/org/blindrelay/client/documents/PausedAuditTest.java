package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.SnapshotInfo.Verdict;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.snapshots.PublishedSnapshots;
import org.blindrelay.client.documents.snapshots.Upkeep;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Item;
import org.blindrelay.store.ForwardingEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A document of so many bundles that auditing or publishing its snapshot takes several steps. */
@Tag("slow")
class PausedAuditTest {
  private static final int BUNDLES = PublishedSnapshots.MIN_CHANGES;

  private final Office office = new Office(1);
  private final Tablet author = Tablet.join(office, "author", 1);
  private final Tablet latecomer = Tablet.join(office, "latecomer");
  private final Tablet publisher = Tablet.join(office, "publisher");
  private final Tablet auditor = Tablet.join(office, "auditor");

  @BeforeEach
  void writeTheHistory() {
    author.count(0);
    latecomer.pullFrom(author);
    author.count(BUNDLES - 1);
    publisher.pullFrom(author);
  }

  @Test
  void anAuditDoesNotListTheDocumentsBundlesAgainAtEachStep() {
    publishWhile(() -> {});
    AtomicLong rows = new AtomicLong();
    ForwardingEngine counting =
        new ForwardingEngine(auditor.disk) {
          @Override
          public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
            super.scan(
                table,
                from,
                to,
                (key, value) -> rows.incrementAndGet() > 0 && visitor.row(key, value));
          }
        };
    auditor.core = Core.open(counting, office.fork(), Integer.MAX_VALUE);
    office.carry(publisher.core, auditor.core);
    assertThat(auditor.report().exists()).isTrue();

    rows.set(0);
    auditor.keepUp();
    assertThat(rows.get()).isLessThan(3 * BUNDLES);
    assertThat(onlySnapshot(auditor).verdict()).isEqualTo(Verdict.TRUE);
  }

  @Test
  void whatArrivesBetweenStepsJoinsANewSnapshotButNotTheAuditOfOne() {
    publishWhile(() -> sendOneMoreChange(publisher));
    assertThat(onlySnapshot(publisher).changes())
        .isGreaterThan(BUNDLES + 1)
        .isEqualTo(publisher.report().read().get("n").getAsLong() + 1);

    office.carry(publisher.core, auditor.core);
    while (auditor.core.transact(auditor.core.documents()::afterSync)) {
      sendOneMoreChange(auditor);
    }
    assertThat(onlySnapshot(auditor).verdict()).isEqualTo(Verdict.TRUE);
  }

  @Test
  void anAuditSurvivesTheLossOfItsLatestSteps() {
    publishWhile(() -> {});
    office.carry(publisher.core, auditor.core);
    assertThat(auditor.report().exists()).isTrue();
    for (int step = 0; step < 3; step++) {
      assertThat(auditor.core.transact(auditor.core.documents()::afterSync)).isTrue();
      if (step == 0) {
        auditor.disk.sync();
      }
    }
    auditor.disk.crash(0); // As when a write fails: the process lives, and the rows are gone.
    auditor.core.run(auditor.core.documents()::reload);
    auditor.keepUp();
    assertThat(onlySnapshot(auditor).verdict()).isEqualTo(Verdict.TRUE);
  }

  private void publishWhile(Runnable betweenSteps) {
    Upkeep upkeep = publisher.core.documents().upkeep;
    publisher.core.run(upkeep::takeUpDue);
    while (publisher.core.transact(() -> upkeep.step(true))) {
      betweenSteps.run();
    }
  }

  private void sendOneMoreChange(Tablet receiver) {
    latecomer.count(1);
    List<Item> items = Office.items(latecomer.core, office.space);
    Office.deliver(latecomer.core, items.subList(items.size() - 1, items.size()), receiver.core);
  }

  private static SnapshotInfo onlySnapshot(Tablet tablet) {
    List<SnapshotInfo> snapshots = tablet.report().snapshots();
    assertThat(snapshots).hasSize(1);
    return snapshots.get(0);
  }
}
