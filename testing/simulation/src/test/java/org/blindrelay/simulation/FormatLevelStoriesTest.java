package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.format.FormatLevel.V0_5;
import static org.blindrelay.format.FormatLevel.V0_6;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.blindrelay.access.Action;
import org.blindrelay.access.Raises;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.LevelPlan;
import org.blindrelay.client.Query;
import org.blindrelay.client.auth.LevelRaiser;
import org.blindrelay.client.csv.CsvExport;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.link.NodeLevels;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An organization at level 0.5 with two administrators, and two writers in no directory. */
class FormatLevelStoriesTest {
  private Quay quay;
  private Tablet deputy;
  private Hash space;

  private void found(long seed) {
    Scenario scenario = new Scenario(Scenario.Host.FORGETFUL, 3, 1, 1, 4, 0, 0, 0);
    quay = new Quay(seed, scenario, 10 * MILLI, V0_5);
    deputy = quay.world.tablets.get(3);
    space = quay.found(quay.anna, quay.ben);
    core(quay.admin).with(parts -> parts.administration().promote(deputy.name));
    quay.world.tablets.forEach(quay::upToDate);
  }

  @Test
  void nothingNewIsWrittenUntilTheLevelIsRaised() {
    found(1);
    quay.edit(quay.anna, space, 1);
    settle(quay.world.tablets);
    assertThat(levelRecords(quay.ben)).isZero();

    raise(quay.admin);
    settle(quay.world.tablets);

    assertThat(quay.world.tablets).allMatch(each -> level(each) == V0_6 && levelRecords(each) == 1);
  }

  // garboard-5
  @Test
  void norInASpaceUntilItHasTheRecordThatStopsTheEarlierRelease() {
    found(1);
    raise(quay.admin);
    assertThat(core(quay.admin).levelIn(space)).isEqualTo(V0_5);

    settle(quay.world.tablets);

    assertThat(quay.world.tablets.subList(0, 3))
        .allMatch(each -> core(each).levelIn(space) == V0_6);
  }

  // strake-5
  @Test
  void aSentenceThatAHoldHasMixedIsInDisputeFromThenOn() {
    Edits.Place survey = mixedByAHold();
    Document bens = Reader.open(quay.ben.run(), survey);
    Supplier<Long> disputed =
        () ->
            quay.ben.run().queries().query(space, Query.all()).rows().stream()
                .filter(row -> row.hasConflicts())
                .count();
    assertThat(bens.json()).contains("1152");
    assertThat(bens.conflicts()).isEmpty();
    assertThat(disputed.get()).isOne();

    raise(quay.admin);
    settle(List.of(quay.admin, quay.ben));
    assertThat(disputed.get()).isOne();
    assertThat(Reader.open(quay.admin.run(), survey).conflicts()).isEqualTo(bens.conflicts());

    Hash choice = bens.resolve(bens.conflicts().get(0).id(), 1);
    assertThat(bens.json()).contains("Plate 15 mm.");
    assertThat(disputed.get()).isZero();
    assertThatThrownBy(() -> bens.undo(List.of(choice))).hasMessageContaining("was a conflict");
  }

  // ledger7-5
  @Test
  void beforeThenItIsAProblemThatStopsASignOff() {
    Edits.Place survey = mixedByAHold();
    Document report = Reader.open(quay.admin.run(), survey);
    assertThat(report.problems()).map(Form.Problem::pointer).containsExactly("/notes");
    assertThat(report.disputed()).containsExactly("/notes");
    assertThat(report.versionAt(report.heads()).disputed()).containsExactly("/notes");
    assertThatThrownBy(() -> report.signOffs().sign(report.heads(), ""))
        .hasMessageContainingAll("/notes", "nobody wrote");
    assertThatThrownBy(
            () ->
                CsvExport.query(
                    query -> quay.admin.run().queries().query(space, query),
                    Query.all(),
                    new ByteArrayOutputStream()))
        .hasMessageContaining("CSV cannot mark");

    report.edit(edit -> edit.set("/notes", "Plate 15 mm."));
    assertThat(report.problems()).isEmpty();
    report
        .signOffs()
        .issue(report.signOffs().sign(report.heads(), "").id(), new ByteArrayOutputStream());
  }

  private Edits.Place mixedByAHold() {
    found(1);
    Edits.Place survey = new Edits.Place(space, "survey");
    Reader.open(quay.admin.run(), survey).put("{\"notes\": \"Plate 12 mm.\"}");
    settle(quay.world.tablets);
    Reader.open(quay.anna.run(), survey).edit(edit -> edit.splice("/notes", 6, 2, "92"));
    List.of(quay.anna, quay.ben).forEach(quay::upToDate);
    Reader.open(quay.ben.run(), survey).edit(edit -> edit.splice("/notes", 6, 2, "15"));
    core(quay.admin).remove(space, quay.anna.name);
    settle(List.of(quay.admin, quay.ben));
    return survey;
  }

  @Test
  void itTravelsByShipmateAndByFile() {
    found(1);
    raise(quay.admin);

    quay.meet(quay.admin, quay.anna);
    Quay.giveFile(quay.anna, quay.ben, space);

    assertThat(List.of(level(quay.anna), level(quay.ben), level(deputy)))
        .containsExactly(V0_6, V0_6, V0_5);
    List.of(quay.ben, deputy).forEach(quay::upToDate);
    assertThat(level(deputy)).isEqualTo(V0_6);
  }

  @Test
  void onlyAnAdministratorRaisesItAndNobodyLowersIt() {
    found(1);
    assertThatThrownBy(() -> raise(quay.anna)).hasMessageContaining("not an administrator");
    raise(quay.admin);
    assertThatThrownBy(() -> core(quay.admin).with(parts -> new LevelRaiser(parts).check(V0_5)))
        .hasMessageContaining("never goes down");
  }

  @Test
  void aRaiseOutlastsItsIssuersRevocation() {
    found(1);
    raise(deputy);
    quay.upToDate(deputy);
    revokeDeputy();

    settle(honest());

    assertThat(honest()).allMatch(each -> level(each) == V0_6);
  }

  @Test
  void aRevokedAdministratorsRaiseStopsNobody() {
    found(1);
    revokeDeputy();
    quay.upToDate(quay.admin);
    raise(deputy);
    quay.meet(deputy, quay.anna);

    settle(List.of(quay.anna, quay.admin, quay.ben));

    assertThat(honest()).allMatch(each -> level(each) == V0_5 && levelRecords(each) == 0);
  }

  @Test
  void norDoesOneThatAShipmateBringsInMidSync() {
    found(1);
    revokeDeputy();
    quay.upToDate(quay.admin);
    raise(deputy);
    Core anna = core(quay.anna);
    List<RevocationEntry> news = new ArrayList<>(core(deputy).revocations().unacked());
    quay.upToDate(quay.anna);
    quay.loses =
        (from, frame) -> {
          if (frame.hasAnswer() && Quay.sends(quay.anna, from.other())) {
            anna.run(() -> anna.revocations().queue(news));
            news.clear();
          }
          return false;
        };

    settle(List.of(quay.anna, quay.admin, quay.ben));

    assertThat(news).isEmpty();
    assertThat(honest()).allMatch(each -> level(each) == V0_5 && levelRecords(each) == 0);
  }

  @Test
  void aRaiseThatARestoredClusterTakesForLateIsSignedAgain() {
    found(1);
    Runnable backup = quay.backUp();
    raise(deputy);
    List.of(deputy, quay.admin).forEach(quay::upToDate);
    quay.comeBackFrom(backup);
    Core key = quay.recoveryDevice();
    RevocationEntry revocation =
        RevocationEntry.sign(
            key.organization(),
            key.signer(),
            key.with(parts -> parts.identity.credential()),
            0,
            RevocationEntry.Revoke.keeping(deputy.id, Erase.NO, List.of()).get(0));
    core(quay.ben).run(() -> core(quay.ben).revocations().queue(List.of(revocation)));
    quay.upToDate(quay.ben);

    settle(honest());

    assertThat(core(quay.anna).revocations().list().entries())
        .anyMatch(entry -> entry.isLate() && Raises.levelOf(entry) > 0);
    assertThat(honest()).allMatch(each -> level(each) == V0_6);
  }

  @Test
  void nodesThatAreBehindOrSilentAreNamedAndHoldItUp() {
    found(1);
    quay.world.network.tap(
        (from, frame) -> {
          if (frame.getNewestLevel() == 0 || from.program().equals(node(0).program())) {
            return List.of(frame);
          }
          return from.program().equals(node(1).program())
              ? List.of(frame.toBuilder().clearNewestLevel().build())
              : List.of();
        });

    NodeLevels nodes = askNodes();

    assertThat(nodes.behind()).singleElement().asString().startsWith("node 1 ");
    assertThat(nodes.unknown()).singleElement().asString().startsWith("node 2 ");
    assertThatThrownBy(() -> raise(quay.admin, nodes.behind(), List.of(), true))
        .hasMessageContaining("node 1");
    assertThatThrownBy(() -> raise(quay.admin, List.of(), nodes.unknown(), false))
        .hasMessageContaining("node 2");
    assertThat(level(quay.admin)).isEqualTo(V0_5);
    raise(quay.admin, List.of(), nodes.unknown(), true);
    assertThat(level(quay.admin)).isEqualTo(V0_6);
  }

  @Test
  void aMapThatTheDeviceLacksMayHideANode() {
    found(1);
    quay.world.decided(quay.world.map.edit().build());
    quay.world.servers.forEach(Server::configure);
    quay.backUp().run();

    assertThat(askNodes().unknown()).hasSize(3).allMatch(why -> why.contains("newer map"));
  }

  static IntStream seeds() {
    IntStream thatOnceFailed = IntStream.of(53, 63, 193, 227, 298, 311, 320);
    return IntStream.concat(thatOnceFailed, IntStream.range(0, Integer.getInteger("seeds", 15)));
  }

  /** Both administrators raise whenever they like, among edits, restores and a revocation. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyoneEndsAtOneLevelAndASavedRaiseIsNeverLost(int seed) {
    found(seed);
    Random dice = new Random(new Random(seed).nextLong());
    List<Tablet> all = quay.world.tablets;
    Set<Tablet> hasSavedRaise = new HashSet<>();
    Runnable backup = quay.backUp();
    boolean anyRaise = false;
    boolean adminRaised = false;
    boolean isRevoked = false;
    boolean isRestored = false;
    for (int step = 0; step < 25; step++) {
      Tablet one = all.get(dice.nextInt(all.size()));
      Tablet other = all.get((all.indexOf(one) + 1 + dice.nextInt(3)) % all.size());
      boolean knowsItIsOut = core(one).with(parts -> parts.revoker().isShutOut());
      switch (dice.nextInt(10)) {
        case 0, 1 -> {
          if (!knowsItIsOut && (one == quay.admin || one == deputy)) {
            adminRaised |= one == quay.admin && level(one) == V0_5;
            anyRaise = true;
            raise(one);
          }
        }
        case 2 -> quay.edit(honest().get(dice.nextInt(3)), space, 1);
        case 3 -> quay.meet(one, other);
        case 4 -> {
          if (one != deputy && other != deputy) {
            Quay.giveFile(one, other, space);
          }
        }
        case 5 -> {
          if (!isRevoked && dice.nextBoolean()) {
            isRevoked = true;
            revokeDeputy();
          } else {
            isRestored = true;
            quay.comeBackFrom(backup);
            backup = quay.backUp();
          }
        }
        default -> {
          if (quay.sync(one).upToDate() && level(one) == V0_6) {
            hasSavedRaise.add(one);
          }
        }
      }
      assertThat(hasSavedRaise).allMatch(each -> level(each) == V0_6);
      if (!anyRaise) {
        assertThat(all).allMatch(each -> level(each) == V0_5 && levelRecords(each) == 0);
      }
    }

    List<Tablet> left = isRevoked ? honest() : all;
    settle(left);

    assertThat(hasSavedRaise).allMatch(each -> level(each) == V0_6);
    boolean isSaved = left.stream().anyMatch(each -> level(each) == V0_6);
    assertThat(isSaved || !(adminRaised || (anyRaise && !isRevoked))).isTrue();
    if (isSaved && level(quay.admin) == V0_5) {
      // A restore lost it, its issuer's revocation came back first, and no administrator had it.
      assertThat(isRevoked && isRestored && !adminRaised).isTrue();
      raise(quay.admin);
      settle(left);
    }
    assertThat(left).allMatch(each -> level(each) == (isSaved ? V0_6 : V0_5));
    assertThat(left).allMatch(each -> !isSaved || levelRecords(each) > 0);
    assertThat(left.stream().map(this::items).distinct()).hasSize(1);
  }

  private Set<Hash> items(Tablet tablet) {
    return Set.copyOf(Quay.inOrder(tablet, space).stream().map(Item::id).toList());
  }

  private void settle(List<Tablet> tablets) {
    tablets.forEach(quay::sync);
    tablets.forEach(quay::sync);
    tablets.forEach(quay::upToDate);
  }

  private List<Tablet> honest() {
    return List.of(quay.admin, quay.anna, quay.ben);
  }

  private Server node(int number) {
    return quay.world.servers.get(number);
  }

  private NodeLevels askNodes() {
    List<NodeLevels> asking = new ArrayList<>();
    Tablet.Run run = quay.admin.run();
    TaskLoop loop = run.newSyncLoop(() -> {});
    loop.execute(
        () ->
            asking.add(
                new NodeLevels(
                    run.core.map(), V0_6, loop, quay.world.network.dialer(run.program))));
    assertThat(quay.scheduler.await(60 * SECOND, () -> !asking.isEmpty() && asking.get(0).isDone()))
        .isTrue();
    return asking.get(0);
  }

  private void revokeDeputy() {
    core(quay.admin).with(parts -> parts.revoker().revoke(deputy.name, Erase.NO));
  }

  @Test
  void erasedChangesThatWereSealedAgainGoOnceTheLevelIsRaised() {
    found(1);
    Edits.Place memo = new Edits.Place(space, "memo");
    Reader.open(quay.anna.run(), memo).put("{}");
    Tablet.Image copy = quay.anna.image().copy();
    settle(quay.world.tablets);
    assertThat(Erasures.erase(quay.admin.run(), space, List.of("memo"))).isTrue();
    quay.anna.restore(copy, quay.scheduler.now());
    quay.scheduler.sleep(SECOND);
    while (quay.anna.run().bundleLimit < 2) {
      quay.anna.crash(quay.scheduler.now());
      quay.scheduler.sleep(SECOND);
    }
    quay.edit(quay.anna, space, 1);
    settle(quay.world.tablets);
    assertThat(Reader.open(quay.ben.run(), memo).held()).hasSize(1);
    assertThat(levelRecords(quay.ben)).isZero();

    raise(quay.admin);
    settle(quay.world.tablets);
    quay.grant(space, deputy);
    settle(quay.world.tablets);

    for (Tablet tablet : quay.world.tablets) {
      assertThat(Reader.open(tablet.run(), memo).held()).isEmpty();
    }
  }

  private static void raise(Tablet by) {
    raise(by, List.of(), List.of(), false);
  }

  private static void raise(Tablet by, List<String> behind, List<String> unknown, boolean force) {
    LevelPlan plan = new LevelPlan(V0_5, V0_6, List.of(), behind, unknown);
    core(by).run(() -> new LevelRaiser(core(by).workspace()).raise(plan, force));
  }

  private static FormatLevel level(Tablet tablet) {
    return core(tablet).level();
  }

  private long levelRecords(Tablet tablet) {
    return core(tablet)
        .with(
            parts ->
                parts.verifiedStore.access(space).records().stream()
                    .filter(record -> record.action() instanceof Action.Level)
                    .count());
  }
}
