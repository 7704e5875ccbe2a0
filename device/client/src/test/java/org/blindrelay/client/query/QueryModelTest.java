package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult.Row;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries, counts and the feed against brute force. {@code -Dquery.seeds=N} runs more seeds. */
@Tag("slow")
class QueryModelTest {
  private static final List<String> NAMES = names(90);

  private Random random;
  private Office office;
  private Inspector inspector;
  private Core mate;
  private Warehouse warehouse;
  private boolean mateIsMember = true;
  private MemoryEngine backup;
  private int restores;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("query.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersEqualBruteForceAfterAnyEventsAndCrashes(int seed) {
    start(seed);
    mate = office.member("mate", Role.WRITER);
    NAMES.subList(3, 75).forEach(name -> inspector.document(name).put(Model.document(random)));
    backup = inspector.disk.copy();
    for (int step = 0; step < 150; step++) {
      act();
      if (random.nextInt(3) == 0) {
        check(NAMES, 2, 1 + random.nextInt(70));
      }
    }
    assertThat(inspector.feedRestarts).isLessThanOrEqualTo(restores);
    assertThat(warehouse.feedRestarts).isLessThanOrEqualTo(restores);
  }

  @Test
  void answersEqualBruteForceAcrossBlocksAndAnInterruptedBuild() {
    start(1);
    List<String> names = names(9000);
    names.forEach(name -> inspector.document(name).put(Model.document(random)));
    interruptThrice();
    check(names, 12, 700);
    inspector.queries.drop(office.space, Model.INDEXES.get(0).name());
    inspector.queries.declare(office.space, Model.INDEXES.get(0));
    interruptThrice();
    check(names, 4, 700);
    names.subList(2000, 8500).forEach(name -> inspector.document(name).delete());
    check(names, 6, 300);
  }

  @Test
  void editsThatWaitedForAKeyAreIndexedWhenItComes() {
    random = new Random(2);
    office = new Office(2);
    office.member("mate", Role.WRITER);
    Core deputy = office.member("deputy", Role.ADMIN);
    inspector = new Inspector(office, "inspector");
    warehouse = new Warehouse(inspector, 2);
    deputy.remove(office.space, "mate");
    edit(deputy);
    office.carry(deputy, inspector.core);
    assertThat(inspector.queries.query(office.space, Query.all()))
        .matches(result -> result.total() == 0 && result.warnings().toString().contains("key"));
    assertThat(inspector.queries.query(Queries.ALL_SPACES, Query.all()).warnings()).hasSize(1);
    office.settle(office.admin, deputy, inspector.core);
    assertThat(inspector.queries.names(office.space)).isNotEmpty();
    check(NAMES, 2, 10);
  }

  /** Indexes a little, with rising progress, and crashes. */
  private void interruptThrice() {
    for (int round = 1; round < 4; round++) {
      int steps = 1 + round;
      Catalogs catalogs = new Catalogs(inspector.core);
      List<Integer> percents = new ArrayList<>();
      BooleanSupplier stop =
          () -> {
            catalogs.progress().forEach(progress -> percents.add(progress.percent()));
            return percents.size() == steps;
          };
      assertThat(catalogs.answerUnless(stop, office.space, catalog -> 1)).isEmpty();
      assertThat(percents).isSorted().doesNotHaveDuplicates().allMatch(p -> p > 0 && p < 100);
      assertThat(catalogs.progress()).isEmpty();
      inspector.crash(random);
    }
  }

  private void start(int seed) {
    random = new Random(seed);
    office = new Office(seed);
    inspector = new Inspector(office, "inspector");
    warehouse = new Warehouse(inspector, seed);
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(i -> "d" + i).toList();
  }

  private void check(List<String> names, int queries, int pageRows) {
    List<Runnable> checks = new ArrayList<>();
    List<Row> truth = inspector.truth(names);
    for (int i = 0; i < queries; i++) {
      Query query = Model.query(random);
      checks.add(() -> inspector.checkQuery(truth, query, pageRows));
      checks.add(() -> warehouse.checkQuery(truth, query, pageRows));
      checks.add(() -> inspector.checkCounts(truth, random.nextBoolean() ? "a" : "tags", query));
    }
    if (random.nextBoolean()) {
      checks.add(() -> inspector.checkFeed(truth, pageRows));
    }
    warehouse.act();
    checks.forEach(Runnable::run);
    warehouse.checkFeed(truth, pageRows);
    assertThat(inspector.queries.names(office.space))
        .isEqualTo(truth.stream().map(Row::name).sorted().toList());
  }

  private void act() {
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> edit(inspector.core);
      case 4, 5, 6, 7 -> editIfMember();
      case 8, 9 -> carrySome(mate, inspector.core);
      case 10 -> carrySome(office.admin, inspector.core);
      case 11 -> office.settle(office.admin, inspector.core, mate);
      case 12 -> inspector.crash(random);
      case 13 -> changeMembership();
      case 14 -> admit();
      case 15 -> ackEverything();
      case 16 -> changeIndexes();
      case 17 -> damageAskAndRepair();
      case 18 -> backup = inspector.disk.copy();
      default -> {
        restores++;
        inspector.reopen(backup.copy());
      }
    }
  }

  private void editIfMember() {
    if (mate.with(parts -> parts.spaces().current(office.space).role() != null)) {
      edit(mate);
    }
  }

  private void edit(Core device) {
    for (int left = random.nextInt(4); left >= 0; left--) {
      String name = NAMES.get(random.nextInt(random.nextBoolean() ? 5 : NAMES.size()));
      Document document = device.documents().document(device, office.space, name);
      switch (document.exists() ? random.nextInt(5) : 0) {
        case 0 -> document.overwrite(Model.document(random));
        case 1 -> document.delete();
        case 2 -> document.edit(edit -> edit.set("/notes", "rust, hum"));
        default -> document.edit(edit -> edit.set("/a", Model.scalar(random)));
      }
    }
  }

  /** A sync that may be cut short. */
  private void carrySome(Core from, Core to) {
    List<Item> items = Office.items(from, office.space);
    Office.deliver(from, items.subList(0, Math.max(0, items.size() - random.nextInt(3))), to);
  }

  private void changeMembership() {
    if (mateIsMember) {
      office.admin.remove(office.space, "mate");
    } else {
      office.admin.grant(office.space, Map.of("mate", Role.WRITER));
    }
    mateIsMember = !mateIsMember;
  }

  private void admit() {
    office.carry(mate, office.admin);
    List<Hash> held =
        office.admin.with(parts -> parts.membership(office.space).held()).stream()
            .map(HeldEdits::bundle)
            .filter(bundle -> random.nextBoolean())
            .toList();
    if (!held.isEmpty()) {
      office.admin.run(() -> office.admin.workspace().membership(office.space).admit(held));
    }
  }

  /** Leaves what a completed sync does. */
  private void ackEverything() {
    inspector.core.seal();
    inspector.core.run(
        () -> {
          inspector.core.outbox().erase(office.space);
          store().saveCursor(Hash.ZERO, store().end());
        });
  }

  private void changeIndexes() {
    Index index = Model.pick(random, Model.INDEXES);
    inspector.queries.drop(office.space, index.name());
    if (random.nextBoolean()) {
      inspector.queries.names(office.space);
    }
    inspector.queries.declare(office.space, index);
  }

  private void damageAskAndRepair() {
    List<Item> items = Office.items(inspector.core, office.space);
    Item item = items.get(items.size() - 1 - random.nextInt(3));
    if (item instanceof Bundle) {
      Office.lose(inspector.core, office.space, item.id());
      inspector.reopen(inspector.disk);
      assertThat(inspector.queries.query(office.space, Query.all()).warnings())
          .anyMatch(warning -> warning.contains("damaged"));
      assertThat(inspector.queries.query(Queries.ALL_SPACES, Query.all()).warnings())
          .anyMatch(warning -> warning.matches("in aurora: .*damaged.*"));
      Office.deliver(inspector.core, List.of(item), inspector.core);
    }
  }

  private SpaceStore store() {
    return inspector.core.verifiedStore().store().space(office.space);
  }
}
