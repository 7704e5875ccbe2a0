package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * After every step of a random voyage, compares all that says "saved" or "up to date" with the
 * servers' disks: a document's status, the device's, its files, freeing and erasing.
 */
@Tag("slow")
class SavedPropertyTest {
  /** More with {@code -Dseeds}. */
  private static final int SEEDS = Integer.getInteger("seeds", 16);

  private static final int STEPS = 40;

  private static final Set<String> CASES =
      Set.of(
          "from one replica",
          "saved no more",
          "up to date",
          "freed",
          "not freed",
          "erased",
          "not erased");

  private final Set<String> seen = new TreeSet<>();

  @Test
  void nothingIsCalledSavedWithoutTwoCopiesAndAllAgreeOnTheRest() {
    for (int seed = 1; seed <= SEEDS || (seed <= 8 * SEEDS && !seen.equals(CASES)); seed++) {
      Voyage voyage = new Voyage(seed);
      assertThatCode(voyage::run).as("%s", voyage.story).doesNotThrowAnyException();
    }
    assertThat(seen).isEqualTo(CASES);
  }

  /** A document with one bundle. */
  private record Report(String name, Tablet author, Item bundle, Ledger.Entry photo) {
    ByteString body() {
      return Wire.bytes(bundle.encoded());
    }
  }

  private final class Voyage {
    private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 20 * MILLI);
    private final Hash space = quay.found(quay.anna, quay.ben);
    private final List<Report> reports = new ArrayList<>();
    private final List<Frame> receipts = new ArrayList<>();
    private final Map<Tablet, Set<Report>> onceSaved = new HashMap<>();
    private final Map<Tablet, Set<Report>> doubted = new HashMap<>();
    private final List<String> story = new ArrayList<>();
    private final Random random;
    private final Runnable restore;
    private boolean losesUploads;

    Voyage(int seed) {
      random = new Random(seed);
      story.add("seed " + seed);
      quay.world.tablets.forEach(quay::upToDate);
      quay.scheduler.sleep(3 * SECOND);
      restore = quay.backUp();
      quay.loses = (from, frame) -> keep(from.other(), frame);
      if (random.nextBoolean()) {
        Uplink.subscribe(quay.ben.run());
      }
    }

    /** Keeps every receipt, as a courier might. Returns whether the frame is lost. */
    private boolean keep(Socket to, Frame frame) {
      if (frame.hasReceipt() && quay.world.tabletOf(to.program()) != null) {
        receipts.add(frame);
      }
      return losesUploads && frame.getPut().getItemsCount() > 0;
    }

    void run() {
      for (int step = 0; step < STEPS; step++) {
        step(quay.world.tablets.get(random.nextInt(3)));
        quay.world.tablets.forEach(this::check);
      }
      erase(quay.anna);
    }

    private void step(Tablet tablet) {
      int kind = random.nextInt(20);
      story.add(tablet + " " + kind);
      if (kind < 4) {
        write(tablet, random.nextBoolean());
      } else if (kind < 13) {
        sync(tablet);
      } else if (kind < 14) {
        int survivor = random.nextInt(3);
        long until = quay.scheduler.now() + (1 + random.nextInt(12)) * SECOND;
        quay.world.servers.stream()
            .filter(server -> server.node() != survivor && server.program().isAlive())
            .forEach(server -> server.kill(until));
      } else if (kind < 15) {
        new Meeting(tablet.run()).dial(tablet.equals(quay.anna) ? quay.ben : quay.anna);
        quay.scheduler.sleep(SECOND);
      } else if (kind < 17) {
        quay.world.rolledBackAt = quay.scheduler.now();
        restore.run();
        sync(tablet);
      } else if (kind < 19) {
        new FileReceipts(core(tablet)).read(() -> Quay.file(receipts));
      } else if (tablet.run().subscription == null) {
        free(tablet);
      }
    }

    private void write(Tablet tablet, boolean withPhoto) {
      String name = "report" + reports.size();
      try {
        if (withPhoto) {
          document(tablet, name).attach("photo", quay.scheduler.bytes(2000));
        } else {
          document(tablet, name).put("{}");
        }
      } catch (BlindrelayException e) {
        assertThat(core(tablet).following().coverage().isBehind(space)).as("%s", e).isTrue();
        return;
      }
      core(tablet).seal();
      long position =
          stored(tablet).positions(core(tablet).keyring().topic(space, name), 0, 1).get(0);
      Ledger.Entry photo =
          withPhoto ? quay.world.ledger.get(stored(tablet).entry(position - 1).id()) : null;
      reports.add(
          new Report(name, tablet, core(tablet).verifiedStore().item(space, position), photo));
    }

    /** Half of them are cut off within a few round trips, and some lose all that they upload. */
    private void sync(Tablet tablet) {
      boolean accessOnly = random.nextInt(8) == 0;
      Duration timeout = Duration.ofMillis(random.nextBoolean() ? 30 + random.nextInt(150) : 3000);
      core(tablet).following().coverage().setMetered(random.nextInt(3) == 0);
      List<Report> before = held(tablet);
      List<Report> withPhotos =
          before.stream().filter(report -> holdsUnsavedPhoto(tablet, report)).toList();
      List<Report> onTwo = reports.stream().filter(this::isOnTwoServers).toList();
      losesUploads = random.nextInt(4) == 0;
      List<SyncResult> results = new ArrayList<>();
      Uplink.sync(
          tablet.run(),
          SyncOptions.defaults().withTimeout(timeout).withAccessOnly(accessOnly),
          results::add);
      assertThat(quay.scheduler.await(60 * SECOND, () -> !results.isEmpty())).isTrue();
      losesUploads = false;
      if (results.get(0).upToDate() && !accessOnly) {
        seen.add("up to date");
        assertThat(held(tablet)).containsAll(onTwo);
        assertThat(before).allMatch(this::isOnTwoServers);
        assertThat(before).allMatch(report -> isSaved(tablet, report));
        assertThat(withPhotos).noneMatch(report -> holdsUnsavedPhoto(tablet, report));
      }
    }

    private void free(Tablet tablet) {
      Core core = core(tablet);
      boolean allSaved =
          held(tablet).stream()
              .allMatch(report -> isSaved(tablet, report) && !holdsUnsavedPhoto(tablet, report));
      if (succeeds(() -> core.run(() -> core.workspace().eviction(space).run()), "freed")) {
        assertThat(allSaved).as("freed").isTrue();
        core.run(() -> core.keyring().setFollowed(space, true));
        onceSaved.remove(tablet);
        doubted.remove(tablet);
      }
    }

    /** The tablet hears of its removal at sea, or in port. */
    private void erase(Tablet tablet) {
      quay.scheduler.sleep(15 * SECOND);
      core(quay.admin).following().coverage().setMetered(false);
      quay.sync(quay.admin);
      if (core(quay.admin).following().coverage().isBehind(space)) {
        return;
      }
      core(quay.admin).remove(space, tablet.name);
      quay.sync(quay.admin);
      if (random.nextBoolean()) {
        quay.meet(tablet, quay.admin);
      } else {
        quay.sync(tablet);
      }
      Core core = core(tablet);
      boolean allSaved = held(tablet).stream().allMatch(this::wasOnTwoServers);
      if (succeeds(
          () -> core.run(() -> core.workspace().erasure().erase(space, false)), "erased")) {
        assertThat(allSaved).as("erased").isTrue();
      }
    }

    private boolean succeeds(Runnable action, String done) {
      try {
        action.run();
        seen.add(done);
        return true;
      } catch (BlindrelayException refused) {
        seen.add("not " + done);
        return false;
      }
    }

    private void check(Tablet tablet) {
      Set<Report> saved = onceSaved.computeIfAbsent(tablet, unused -> new HashSet<>());
      Set<Report> lost = doubted.computeIfAbsent(tablet, unused -> new HashSet<>());
      List<Report> unsaved = new ArrayList<>();
      for (Report report : held(tablet)) {
        if (isSaved(tablet, report)) {
          assertThat(lost.remove(report) ? isOnTwoServers(report) : wasOnTwoServers(report))
              .as("%s calls %s saved", tablet, report.name)
              .isTrue();
          saved.add(report);
        } else {
          unsaved.add(report);
          if (saved.remove(report) && !isOnTwoServers(report)) {
            lost.add(report);
            seen.add("saved no more");
          }
          if (copies(report) == 1 && !report.author.equals(tablet)) {
            seen.add("from one replica");
          }
        }
      }
      assertThat(core(tablet).status().unackedChanges())
          .as("the status of %s", tablet)
          .isEqualTo(unsaved.stream().mapToLong(report -> report.bundle.changeCount()).sum());
      if (!unsaved.isEmpty()) {
        List<ByteString> inFile = new ArrayList<>();
        new FileOutput(core(tablet), frame -> inFile.addAll(frame.getPut().getItemsList()))
            .write(List.of());
        assertThat(unsaved)
            .as("the file of %s", tablet)
            .allMatch(report -> inFile.contains(report.body()));
      }
    }

    private List<Report> held(Tablet tablet) {
      return reports.stream().filter(report -> stored(tablet).holds(report.bundle.id())).toList();
    }

    /** Whether its text is. */
    private boolean isSaved(Tablet tablet, Report report) {
      DocumentStatus status = document(tablet, report.name).status();
      if (status == DocumentStatus.SAVED && report.photo != null) {
        assertThat(quay.world.durability.hasTwoFsyncs(report.photo)).as("its photo").isTrue();
      }
      return status == DocumentStatus.SAVED
          || (status == DocumentStatus.TEXT_SAVED && report.photo != null);
    }

    private boolean holdsUnsavedPhoto(Tablet tablet, Report report) {
      return document(tablet, report.name).attachmentInfo().stream()
          .anyMatch(file -> file.status() == AttachmentInfo.Status.ON_DEVICE);
    }

    private long copies(Report report) {
      return quay.world.servers.stream().filter(one -> one.canServe(report.body())).count();
    }

    private boolean isOnTwoServers(Report report) {
      return copies(report) >= 2;
    }

    private boolean wasOnTwoServers(Report report) {
      return quay.world.servers.stream().filter(one -> one.everFsynced(report.body())).count() >= 2;
    }

    private Document document(Tablet tablet, String name) {
      return Reader.open(tablet.run(), new Edits.Place(space, name));
    }

    private SpaceStore stored(Tablet tablet) {
      return core(tablet).verifiedStore().store().space(space);
    }
  }
}
