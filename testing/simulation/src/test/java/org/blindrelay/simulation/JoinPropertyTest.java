package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.Query;
import org.blindrelay.client.Revision;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncOptions.History;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.coverage.Attachments;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.salvage.Salvage;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Joining;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two tablets join an old space on a metered link, and work in it while all else that can happen to
 * a space does. Each document that they hold whole must show just what it does on a whole device.
 */
@Tag("slow")
class JoinPropertyTest {
  /** More with {@code -Dseeds}, from {@code -Dfirst} on. */
  private static final int SEEDS = Integer.getInteger("seeds", 6);

  private static final int FIRST = Integer.getInteger("first", 1);
  private static final int STEPS = 60;
  private static final int RESTORES = 6;
  private static final int OLDER_COPIES = 3;
  private static final String FORM =
      "{\"$id\": \"deck\", \"properties\": {\"n%d\": {\"type\": \"string\"}}}";
  private static final String PHOTO = "deck";

  /** More than come unasked. */
  private static final int OLD_REPORTS = 54;

  private final Set<String> seen = new TreeSet<>();

  @Test
  void aDocumentThatCameAheadShowsWhatItDoesOnAWholeDevice() {
    for (int seed = FIRST; seed < FIRST + SEEDS; seed++) {
      Voyage voyage = new Voyage(seed);
      assertThatCode(voyage::run).as("%s", voyage.story).doesNotThrowAnyException();
    }
    assertThat(seen)
        .contains(
            "awaited",
            "edited ahead",
            "held ahead",
            "conflict ahead",
            "signed ahead",
            "erased",
            "edit waits",
            "erased at sea",
            "freeing refused after a loss");
  }

  @Test
  void whatARestoreLosesIsHealedOrKeptAndCalledUnsaved() {
    for (int seed = FIRST; seed < FIRST + (SEEDS + 1) / 2; seed++) {
      Voyage voyage = new Voyage(seed);
      assertThatCode(voyage::runThroughRestores).as("%s", voyage.story).doesNotThrowAnyException();
    }
    assertThat(seen)
        .contains(
            "photo healed", "photo kept", "courier after a restore", "removed after a restore");
  }

  @Test
  void shipmatesWithOlderCopiesChangeNoAnswer() {
    for (int seed = FIRST; seed < FIRST + (SEEDS + 2) / 3; seed++) {
      Voyage voyage = new Voyage(seed);
      assertThatCode(voyage::runAmongOlderCopies).as("%s", voyage.story).doesNotThrowAnyException();
    }
  }

  private final class Voyage {
    final List<String> story = new ArrayList<>();
    private final Random random;
    private final Quay quay;
    private final Hash space;
    private final List<Tablet> crew;
    private final List<Tablet> leavers;
    private final List<Tablet> removed = new ArrayList<>();
    private final List<Tablet> joiners;
    private final List<String> names = new ArrayList<>();
    private @Nullable Runnable restore;
    private boolean hasWithdrawn;

    /** By tablet, the names that it has once been refused, since the cluster had them. */
    private final Map<Tablet, Set<String>> taken = new HashMap<>();

    Voyage(int seed) {
      random = new Random(seed);
      story.add("seed " + seed);
      quay = new Quay(seed, new Scenario(Scenario.Host.FORGETFUL, 3, 1, 1, 7, 0, 0, 0), 20 * MILLI);
      List<Tablet> all = quay.world.tablets;
      crew = new ArrayList<>(all.subList(0, 5));
      leavers = new ArrayList<>(all.subList(2, 5));
      joiners = all.subList(5, 7);
      space = quay.found(all.subList(1, 5).toArray(Tablet[]::new));
    }

    private void board() {
      crew.forEach(quay::upToDate);
      for (int i = 0; i < OLD_REPORTS; i++) {
        names.add("report-" + i);
        edit(pick(crew), names.get(i));
        edit(pick(crew), pick(names));
        if (i % 6 == 0) {
          quay.upToDate(pick(crew));
        }
      }
      remove();
      joiners.forEach(each -> core(quay.admin).grant(space, Map.of(each.name, Role.WRITER)));
      joiners.forEach(each -> appoint(each, true));
      compare();
    }

    void runThroughRestores() {
      board();
      for (int i = 0; i < RESTORES; i++) {
        step(pick(joiners));
        keepLastCopies(pick(joiners));
      }
      compare();
      finish();
    }

    void runAmongOlderCopies() {
      board();
      for (int i = 0; i < OLDER_COPIES; i++) {
        Tablet joiner = pick(joiners);
        forms(quay.admin).publish(Form.parse(FORM.formatted(random.nextInt(3))));
        quay.upToDate(quay.admin);
        meetAnOlderCopy(joiner);
        String name = name();
        buildOnNews(joiner, name, name);
        attempt(() -> SignOffClaims.sign(joiner.run(), document(joiner, name)));
        handOverToAnOlderCopy(joiner);
        attempt(() -> SignOffClaims.sign(quay.admin.run(), document(quay.admin, name)));
        step(joiner);
        compare();
      }
      finish();
    }

    /** The admin lacks a report, which is too old by now to come unasked. */
    private void meetAnOlderCopy(Tablet joiner) {
      Tablet colleague = crew.get(1);
      List<String> earlier = List.copyOf(names);
      names.add(0, "report-" + names.size());
      edit(colleague, names.get(0));
      quay.upToDate(colleague);
      earlier.forEach(name -> edit(colleague, name));
      quay.upToDate(colleague);
      sync(joiner);
      checkNoNameIsFreed(joiner);
      sendFile(quay.admin, joiner);
      checkNoNameIsFreed(joiner);
    }

    private Forms forms(Tablet tablet) {
      return new StoredForms(core(tablet).documents(), core(tablet), space);
    }

    void run() {
      board();
      for (int step = 0; step < STEPS; step++) {
        step(pick(joiners));
        checkNothingIsShortInSilence(pick(random.nextBoolean() ? joiners : crew));
        joiners.forEach(this::checkNoNameIsFreed);
      }
      compare();
      finish();
    }

    private void step(Tablet joiner) {
      int kind = random.nextInt(112);
      story.add(joiner + " " + kind);
      if (kind < 22) {
        edit(joiner, name());
      } else if (kind < 40) {
        edit(pick(crew), name());
      } else if (kind < 50) {
        quay.sync(pick(crew));
      } else if (kind < 62) {
        sync(joiner);
      } else if (kind < 68) {
        attempt(() -> SignOffClaims.sign(joiner.run(), document(joiner, name())));
      } else if (kind < 71) {
        attempt(() -> document(joiner, name()).undo());
      } else if (kind < 78) {
        breakOff(joiner);
      } else if (kind < 81) {
        remove();
      } else if (kind < 83) {
        admit();
      } else if (kind < 86) {
        erase();
      } else if (kind < 88) {
        loseData();
      } else if (kind < 90) {
        quay.meet(joiners.get(0), joiners.get(1));
      } else if (kind < 92) {
        sendFile(joiner, pick(crew));
      } else if (kind < 94) {
        salvage(joiner);
      } else if (kind < 95) {
        quay.meet(joiner, pick(crew));
      } else if (kind < 96) {
        freeAndFollow(joiner);
      } else if (kind < 97) {
        appoint(joiner, false);
      } else if (kind < 101) {
        handOverToAnOlderCopy(joiner);
      } else if (kind < 104) {
        eraseAtSea(joiner);
      } else if (kind < 107) {
        freeAfterALoss(joiner);
      } else if (kind < 109) {
        syncWithEarlierNodes(joiner);
      } else {
        compare();
      }
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    /** Mostly one of the last few, on which all work at once. */
    private String name() {
      if (random.nextInt(12) == 0) {
        names.add("report-" + names.size());
      }
      return pick(random.nextInt(4) == 0 ? names : names.subList(names.size() - 3, names.size()));
    }

    private Document document(Tablet tablet, String name) {
      return core(tablet).documents().document(core(tablet), space, name);
    }

    private boolean attempt(Runnable action) {
      try {
        action.run();
        return true;
      } catch (BlindrelayException e) {
        assertThat(e).hasMessageNotContaining("damaged");
        return false;
      }
    }

    private void edit(Tablet tablet, String name) {
      Document report = document(tablet, name);
      boolean isAwaited = isAwaited(report);
      String text = name + " by " + tablet + " " + random.nextInt(1000);
      boolean isMade =
          attempt(
              () ->
                  report.edit(
                      edit -> {
                        edit.set("/field" + random.nextInt(6), text);
                        if (edit.get("/count").isEmpty()) {
                          edit.set("/count", new JsonPrimitive(0));
                        }
                        edit.increment("/count", 1);
                      }));
      assertThat(isMade && isAwaited).isFalse();
      if (isMade && isJoining(tablet)) {
        seen.add("edited ahead");
      }
      if (random.nextBoolean()) {
        core(tablet).seal();
      }
    }

    private static boolean isAwaited(Document report) {
      return report.warnings().stream().anyMatch(each -> each.contains("older documents"));
    }

    private boolean isJoining(Tablet tablet) {
      return core(tablet).transact(() -> core(tablet).following().coverage().isJoining(space));
    }

    private void meter(Tablet joiner) {
      Following following = core(joiner).following();
      core(joiner).run(() -> following.setLongHistory(JoinClaims.LONG_HISTORY_ITEMS));
      core(joiner).run(() -> following.coverage().setMetered(true));
    }

    private SyncResult sync(Tablet joiner) {
      meter(joiner);
      return quay.sync(joiner);
    }

    /** A sync that may have got as far as the log ends in a power cut, or a server's. */
    private void breakOff(Tablet joiner) {
      meter(joiner);
      History history = random.nextInt(4) == 0 ? History.ALL : History.NEWEST;
      Uplink.sync(joiner.run(), SyncOptions.defaults().withHistory(history), result -> {});
      quay.scheduler.sleep(random.nextInt(300) * MILLI);
      if (random.nextBoolean()) {
        pick(quay.world.servers).kill(quay.scheduler.now() + SECOND);
        quay.scheduler.sleep(random.nextInt(300) * MILLI);
      }
      joiner.crash(quay.scheduler.now());
      quay.scheduler.sleep(2 * SECOND);
      quay.awaitVoting();
    }

    /** Its last edits then arrive, and are held. */
    private void remove() {
      if (!leavers.isEmpty()) {
        Tablet leaver = leavers.remove(0);
        crew.remove(leaver);
        removed.add(leaver);
        edit(leaver, name());
        quay.upToDate(leaver);
        quay.upToDate(quay.admin);
        edit(leaver, name());
        edit(leaver, name());
        core(quay.admin).remove(space, leaver.name);
        quay.upToDate(quay.admin);
        quay.sync(leaver);
      }
    }

    private void admit() {
      quay.upToDate(quay.admin);
      Core admin = core(quay.admin);
      List<Hash> held = admin.transact(() -> admin.keyring().heldBundles(space));
      if (!held.isEmpty()) {
        attempt(() -> admin.run(() -> admin.workspace().admit(space, held.subList(0, 1))));
      }
    }

    private void appoint(Tablet joiner, boolean appointed) {
      quay.upToDate(quay.admin);
      hasWithdrawn |= !appointed;
      Core admin = core(quay.admin);
      admin.run(() -> Approvals.set(admin.workspace(), space, joiner.name, appointed));
    }

    private void erase() {
      String name = name();
      settle();
      if (document(quay.admin, name).exists()
          && Erasures.erase(quay.admin.run(), space, List.of(name))) {
        seen.add("erased");
        checkErased(name);
      }
    }

    private void checkErased(String name) {
      Topic topic = core(quay.admin).documents().topicOf(core(quay.admin), space, name);
      Sought sought = new Sought(quay.world.ledger, space, Set.of(topic), List.of());
      Set<String> leftOnAWholeDevice = sought.on(quay.admin.image().disk());
      settle();
      joiners.forEach(
          each -> assertThat(sought.on(each.image().disk())).isSubsetOf(leftOnAWholeDevice));
    }

    private void loseData() {
      if (restore == null) {
        restore = quay.backUp();
      } else {
        restore.run();
        quay.world.rolledBackAt = quay.scheduler.now();
        restore = null;
      }
    }

    private void sendFile(Tablet from, Tablet to) {
      List<Frame> file = new ArrayList<>();
      new FileOutput(core(from), file::add).write(List.of(space));
      attempt(() -> new FileIntake(core(to), "stick", () -> Quay.file(file)).read());
    }

    /** It loses a row that lies beside the log, as if that had rotted. */
    private void salvage(Tablet joiner) {
      joiner.crash(quay.scheduler.now() + SECOND);
      Engine engine = joiner.image().disk().open(new Program(quay.scheduler, "bench", 1));
      PrivateRow kind =
          pick(List.of(PrivateRow.AHEAD_BUNDLE, PrivateRow.AHEAD_DOCUMENT, PrivateRow.JOINING));
      List<byte[]> keys = new ArrayList<>();
      engine.scan(Engine.Table.PRIVATE, kind.key(space), (key, value) -> keys.add(key));
      if (!keys.isEmpty()) {
        engine.write(new Batch().delete(Engine.Table.PRIVATE, pick(keys)));
      }
      Salvage.run(engine, new Random(1), false);
      engine.sync();
      quay.scheduler.sleep(2 * SECOND);
      checkNothingIsShortInSilence(joiner);
      joiner.crash(quay.scheduler.now() + SECOND); // What a reader found is then forgotten.
      quay.scheduler.sleep(2 * SECOND);
      if (sync(joiner).upToDate()) {
        checkNoneIsDamaged(joiner);
      }
    }

    /** Whoever it has met, a name that the cluster told it of is in use, or is refused. */
    private void checkNoNameIsFreed(Tablet joiner) {
      Core device = core(joiner);
      Set<String> known = taken.computeIfAbsent(joiner, unused -> new HashSet<>());
      for (String name : names) {
        Topic topic = device.documents().topicOf(device, space, name);
        Engine engine = device.verifiedStore().store().engine();
        if (device.transact(() -> new Joining(engine, space).has(topic))) {
          known.add(name);
        } else if (known.remove(name) && quay.world.rolledBackAt <= 0) {
          Document report = document(joiner, name);
          assertThat(report.exists() || report.isErased() || !report.warnings().isEmpty())
              .as("%s is free on %s", name, joiner)
              .isTrue();
        }
      }
    }

    private void checkNoneIsDamaged(Tablet tablet) {
      names.forEach(name -> attempt(() -> document(tablet, name).exists()));
    }

    /** Whatever a document says that it lacks, its space's lists say too, and it is not erased. */
    private void checkNothingIsShortInSilence(Tablet tablet) {
      Queries queries = tablet.run().queries();
      List<String> some = new ArrayList<>(names.subList(names.size() - 6, names.size()));
      some.add(names.get(story.size() % OLD_REPORTS));
      for (String name : some) {
        Document report = document(tablet, name);
        String warnings = report.warnings().toString();
        boolean isDamaged = warnings.contains("damaged");
        if (isDamaged || warnings.contains("not arrived")) {
          note("edit waits", !isDamaged);
          assertThat(List.of(queries.warnings(space), queries.changes(space, null, 1).warnings()))
              .as("%s on %s", name, tablet)
              .allMatch(all -> all.toString().matches(".*(damaged|not arrived|lacks a key).*"));
          Core device = core(tablet);
          Topic topic = device.documents().topicOf(device, space, name);
          attempt(
              () ->
                  assertThat(
                          device.transact(
                              () ->
                                  device
                                      .documents()
                                      .erased()
                                      .whyNotAsJudged(space, topic, report.heads())))
                      .isNotNull());
        } else if (isAwaited(report) && !report.exists() && !report.isDeleted()) {
          List<ThrowingCallable> reads =
              List.of(
                  report::heads,
                  report::held,
                  report.signOffs()::list,
                  report.signOffs()::state,
                  () -> report.attachmentHistory("photo"));
          reads.forEach(read -> assertThatThrownBy(read).hasMessageContaining("older documents"));
        }
      }
    }

    /** A colleague edits two reports in one bundle, which only the joiner then gets. */
    private void buildOnNews(Tablet joiner, String one, String other) {
      Tablet colleague = crew.get(1);
      quay.upToDate(colleague);
      for (String name : List.of(one, other)) {
        attempt(() -> document(colleague, name).edit(edit -> edit.set("/news", name())));
      }
      quay.upToDate(colleague);
      sync(joiner);
      edit(joiner, other);
    }

    private void handOverToAnOlderCopy(Tablet joiner) {
      buildOnNews(joiner, name(), name());
      sendFile(joiner, quay.admin);
      checkNothingIsShortInSilence(quay.admin);
      names.forEach(name -> checkSignOffsAreMerged(document(quay.admin, name)));
    }

    private void checkSignOffsAreMerged(Document report) {
      if (report.exists()) {
        assertThat(report.history().stream().map(Revision::id))
            .containsAll(report.signOffs().list().stream().map(SignOff::id).toList());
      }
    }

    /** The admin has not seen all edits of the report, and the joiner hears of it by a file. */
    private void eraseAtSea(Tablet joiner) {
      String name = name();
      settle();
      if (document(quay.admin, name).exists()) {
        buildOnNews(joiner, name, name());
        Erasures.erase(quay.admin.run(), space, List.of(name));
        sendFile(quay.admin, joiner);
        core(joiner).afterDownload();
        note("erased at sea", document(joiner, name).isErased());
        checkNoneIsDamaged(joiner);
        settle();
        Erasures.erase(quay.admin.run(), space, List.of());
        checkErased(name);
      }
    }

    /** It frees the space only if the host has all that came ahead, however that came. */
    private void freeAfterALoss(Tablet joiner) {
      Core device = core(joiner);
      Runnable backUp = quay.backUp();
      buildOnNews(joiner, name(), name());
      if (random.nextBoolean()) {
        sync(joiner);
      }
      backUp.run();
      quay.world.rolledBackAt = quay.scheduler.now();
      device.run(() -> device.keyring().setFollowed(space, false));
      if (sync(joiner).upToDate()) {
        boolean hostHasAll = device.transact(() -> new JoinClaims(joiner.run()).hostHasAll(space));
        boolean isFreed = attempt(() -> device.run(() -> device.workspace().eviction(space).run()));
        assertThat(isFreed && !hostHasAll).isFalse();
        note("freeing refused after a loss", !hostHasAll);
      }
      device.run(() -> device.keyring().setFollowed(space, true));
    }

    /**
     * The joiner gets an edit and a photo, which the host then loses, and hears of that somehow.
     */
    private void keepLastCopies(Tablet joiner) {
      String name = name();
      settle();
      Runnable backUp = quay.backUp();
      Document report = document(crew.get(1), name);
      if (!attempt(() -> report.attach(PHOTO, quay.scheduler.bytes(70_000)))) {
        return;
      }
      quay.upToDate(crew.get(1));
      sync(joiner);
      boolean isFollowed = random.nextInt(4) > 0;
      core(joiner).run(() -> core(joiner).keyring().setFollowed(space, isFollowed));
      boolean getsHeader = random.nextInt(3) > 0;
      List<Hash> roots =
          core(crew.get(1)).documents().attachmentRoots(core(crew.get(1)), space, name, PHOTO);
      fetch(joiner, name, roots, getsHeader);
      if (random.nextBoolean()) {
        sync(joiner);
      }
      quay.world.rolledBackAt = quay.scheduler.now();
      int way = random.nextInt(3);
      boolean isAnnounced = !getsHeader || way == 1 || random.nextBoolean();
      if (!isAnnounced) {
        backUp.run();
      } else {
        restore = null;
        quay.comeBackFrom(backUp);
      }
      story.add(
          "follows " + isFollowed + ", header " + getsHeader + ", way " + way + ", " + isAnnounced);
      boolean isRemoved = way == 0;
      if (isRemoved) {
        quay.upToDate(quay.admin);
        core(quay.admin).remove(space, joiner.name);
        quay.upToDate(quay.admin);
        note("removed after a restore", isJoining(joiner));
      }
      if (way != 1 || !sendsCourier(joiner, name)) {
        sync(joiner);
      }
      boolean hostHasPhoto = checkLastCopies(joiner, name, roots);
      assertThat(hostHasPhoto || !getsHeader || way < 2).as("healed by a sync").isTrue();
      if (isRemoved) {
        quay.upToDate(crew.get(1));
        sync(joiner);
        assertThat(
                core(joiner).transact(() -> core(joiner).outbox().saved().countUnsavedAhead(space)))
            .as("once a colleague has healed it")
            .isZero();
      }
      core(joiner).run(() -> core(joiner).outbox().cache().setBudget(Long.MAX_VALUE));
      core(joiner).run(() -> core(joiner).keyring().setFollowed(space, true));
      if (isRemoved) {
        core(quay.admin).grant(space, Map.of(joiner.name, Role.WRITER));
      }
      settle();
      attempt(() -> document(crew.get(1), name).edit(edit -> edit.detach(PHOTO)));
      settle();
    }

    private void fetch(Tablet joiner, String name, List<Hash> roots, boolean getsHeader) {
      Core device = core(joiner);
      quay.loses =
          (from, frame) ->
              !getsHeader && Quay.sends(joiner, from) && !frame.getGet().getItems().isEmpty();
      new Attachments(device, (of, limit) -> quay.lookUp(joiner, of), new TimeLimit(null))
          .fetch(space, device.documents().topicOf(device, space, name), roots);
      quay.loses = (from, frame) -> false;
      joiner.crash(quay.scheduler.now() + SECOND); // The last one fetched is spared until then.
      quay.scheduler.sleep(2 * SECOND);
    }

    /** A colleague who lacks the lost edit takes the joiner's next one to the cluster. */
    private boolean sendsCourier(Tablet joiner, String name) {
      quay.upToDate(quay.admin);
      edit(joiner, name);
      core(joiner).seal();
      sendFile(joiner, quay.admin);
      List<Frame> receipts = new ArrayList<>();
      receipts.add(
          Frame.newBuilder().setMapUpdate(Wire.bytes(MapCodec.encode(quay.world.map))).build());
      quay.loses =
          (from, frame) ->
              frame.hasReceipt() && Quay.sends(quay.admin, from.other()) && !receipts.add(frame);
      quay.sync(quay.admin);
      quay.loses = (from, frame) -> false;
      boolean savesAny =
          new FileReceipts(core(joiner)).read(() -> Quay.file(receipts)).changes() > 0;
      note("courier after a restore", savesAny && isJoining(joiner));
      return savesAny;
    }

    /** What the host lacks is not evicted or called saved. Returns whether it has the photo. */
    private boolean checkLastCopies(Tablet joiner, String name, List<Hash> roots) {
      Core device = core(joiner);
      boolean hostHasPhoto =
          quay.world.ledger.entries().stream()
              .filter(entry -> Set.copyOf(entry.item().parts()).equals(Set.copyOf(roots)))
              .anyMatch(
                  entry -> quay.world.servers.stream().anyMatch(one -> one.canServe(entry.body())));
      device.run(() -> device.outbox().cache().setBudget(0L));
      device.run(device.outbox().cache()::trim);
      if (!hostHasPhoto) {
        assertThat(device.transact(() -> device.verifiedStore().missingParts(space, roots)))
            .isEmpty();
      }
      note(hostHasPhoto ? "photo healed" : "photo kept", isJoining(joiner));
      if (!device.transact(() -> new JoinClaims(joiner.run()).hostHasAll(space))) {
        assertThat(device.<Long>with(parts -> parts.standing().status().unackedChanges()))
            .isPositive();
        attempt(
            () -> assertThat(document(joiner, name).status()).isEqualTo(DocumentStatus.ON_DEVICE));
      }
      return hostHasPhoto;
    }

    /** Nodes of 0.5.0 cannot say which documents have changed. */
    private void syncWithEarlierNodes(Tablet joiner) {
      quay.alters =
          frame ->
              frame.getLocate().hasContents()
                  ? frame.toBuilder()
                      .setLocate(frame.getLocate().toBuilder().clearContents())
                      .build()
                  : frame;
      sync(joiner);
      quay.alters = frame -> frame;
    }

    private void freeAndFollow(Tablet joiner) {
      Core device = core(joiner);
      device.run(() -> device.keyring().setFollowed(space, false));
      sync(joiner);
      attempt(() -> device.run(() -> device.workspace().eviction(space).run()));
      device.run(() -> device.keyring().setFollowed(space, true));
      sync(joiner);
    }

    private void settle() {
      for (int round = 0; round < 2; round++) {
        removed.forEach(quay::sync); // Their held edits may be lost, and on no other whole device.
        crew.forEach(quay::upToDate);
        joiners.forEach(each -> assertThat(sync(each).problems()).isEmpty());
      }
      quay.upToDate(quay.admin);
    }

    private void compare() {
      settle();
      joiners.forEach(this::compare);
    }

    private void compare(Tablet other) {
      List<String> whole = new ArrayList<>();
      for (String name : names) {
        Document report = document(other, name);
        if (isAwaited(report)) {
          seen.add("awaited");
          assertThat(document(quay.admin, name).heads()).as(name).isNotEmpty();
        } else if (report.warnings().stream().anyMatch(each -> each.contains("withdrawn"))) {
          // Only the log tells which sign-offs the withdrawal of an approver keeps.
          assertThat(hasWithdrawn).isTrue();
          assertThat(report.json()).isEqualTo(document(quay.admin, name).json());
        } else {
          assertThat(shown(report))
              .as("%s on %s", name, other)
              .isEqualTo(shown(document(quay.admin, name)));
          whole.add(name);
        }
      }
      assertThat(forms(other).versions()).isEqualTo(forms(quay.admin).versions());
      assertThat(rows(other, whole)).isEqualTo(rows(quay.admin, whole));
      assertThat(other.run().queries().warnings(space).isEmpty()).isEqualTo(!isJoining(other));
      for (String name : isJoining(other) ? whole : List.<String>of()) {
        Document report = document(other, name);
        if (report.exists()) {
          note("held ahead", !report.held().isEmpty());
          note("conflict ahead", !report.conflicts().isEmpty());
          note("signed ahead", !report.signOffs().list().isEmpty());
        }
      }
    }

    private void note(String what, boolean isSo) {
      if (isSo) {
        seen.add(what);
      }
    }

    private List<Object> shown(Document report) {
      if (!report.exists()) {
        return List.of(report.isErased());
      }
      return List.of(
          report.json(),
          report.heads(),
          report.status(),
          report.warnings(),
          report.conflicts(),
          Set.copyOf(report.held()),
          SignOffClaims.summary(report),
          report.history().stream().map(each -> each.id() + " " + each.held()).toList());
    }

    private List<String> rows(Tablet tablet, List<String> among) {
      return tablet.run().queries().query(space, Query.all()).rows().stream()
          .filter(row -> among.contains(row.name()))
          .map(Object::toString)
          .toList();
    }

    /** The log then has edits before those that they follow, and so has a copy of it. */
    private void finish() {
      quay.upToDate(joiners.get(0));
      assertThat(
              quay.sync(joiners.get(0), SyncOptions.defaults().withHistory(History.ALL)).problems())
          .isEmpty();
      quay.meet(joiners.get(1), joiners.get(0));
      compare();
      for (Tablet joiner : joiners) {
        assertThat(isJoining(joiner)).isFalse();
        Quay.inOrder(joiner, space);
        Engine engine = core(joiner).verifiedStore().store().engine();
        for (PrivateRow row :
            List.of(
                PrivateRow.AHEAD_BUNDLE, PrivateRow.AHEAD_DOCUMENT, PrivateRow.JOINING_DOCUMENT)) {
          assertThat(row.values(engine, space)).as("%s", row).isEmpty();
        }
        names.forEach(name -> attempt(() -> document(joiner, name).undo()));
      }
      compare();
    }
  }
}
