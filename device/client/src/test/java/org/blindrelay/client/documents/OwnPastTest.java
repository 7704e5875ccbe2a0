package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Revision;
import org.blindrelay.client.RevisionValues;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit is told, and merged, by what its author really had. */
class OwnPastTest {
  private Office office = new Office(1);
  private Tablet tablet = Tablet.join(office, "rita");
  private Core rita = tablet.core;
  private Core ben = office.member("ben", Role.WRITER);
  private Core cy = office.member("cy", Role.WRITER);

  @BeforeEach
  void shareAReport() {
    office.report(ben).put("{\"mm\":0}");
    office.settle(ben, rita, cy, office.admin);
  }

  // ledger-11
  @Test
  void theHistoryGivesTheValueThatEachAuthorReplaced() {
    Random random = new Random(11);
    List<Core> crew = List.of(rita, ben, cy);
    List<String> made = new ArrayList<>(List.of("null 0"));
    for (int step = 1; step <= 90; step++) {
      Core one = crew.get(random.nextInt(3));
      Core other = crew.get(random.nextInt(3));
      if (random.nextBoolean() && !one.equals(other)) {
        office.carry(other, one);
      }
      made.add(office.report(one).read().get("mm") + " " + step);
      office.report(one).put("{\"mm\":" + step + "}");
    }
    office.settle(ben, rita, cy);

    assertThat(toldTo(ben)).containsExactlyInAnyOrderElementsOf(made);
  }

  // ledger-11
  @Test
  void soItDoesForIncrementsAndUndos() {
    Random random = new Random(11);
    List<Core> crew = List.of(rita, ben);
    Map<Hash, List<Set<String>>> shown = new HashMap<>();
    for (int step = 1; step <= 300; step++) {
      int one = random.nextInt(2);
      if (random.nextInt(3) == 0) {
        office.carry(crew.get(1 - one), crew.get(one));
      }
      Document report = office.report(crew.get(one));
      Set<String> before = figuresIn(report);
      make(report, random.nextInt(3), 1000 * step)
          .ifPresent(made -> shown.put(made, List.of(before, figuresIn(report))));
    }
    office.settle(ben, rita);
    Map<Hash, List<Difference>> told = new HashMap<>();
    office.report(ben).historyWithValues((revision, found) -> told.put(revision.id(), found));
    shown.forEach(
        (made, figures) -> {
          assertThat(told.get(made)).hasSize(1);
          assertThat(figures.get(0)).contains(String.valueOf(told.get(made).get(0).before()));
          assertThat(figures.get(1)).contains(String.valueOf(told.get(made).get(0).after()));
        });
  }

  private static Optional<Hash> make(Document report, int kind, int figure) {
    try {
      return switch (kind) {
        case 0 -> Optional.of(report.edit(edit -> edit.set("/mm", figure)));
        case 1 -> Optional.of(report.edit(edit -> edit.increment("/mm", 1)));
        default -> report.canUndo() ? Optional.of(report.undo()) : Optional.empty();
      };
    } catch (UndoRefusedException e) {
      return Optional.empty();
    }
  }

  private static Set<String> figuresIn(Document report) {
    Set<String> figures = new HashSet<>(Set.of(report.read().get("mm").toString()));
    report
        .conflicts()
        .forEach(each -> each.values().forEach(v -> figures.add(v.value().toString())));
    return figures;
  }

  // cleat-7
  @Test
  void theHistoryMarksEveryMixAndOnlyWhatWasDisputedThen() {
    Random random = new Random(5);
    office.report(ben).put("{\"t\":\"Bow 0.\",\"rows\":[\"Bow 0.\",\"Bow 0.\"]}");
    office.settle(ben, rita);
    Set<String> written = new HashSet<>(Set.of("Bow 0."));
    List<String> mixes = new ArrayList<>();
    List<String> disputed = new ArrayList<>();
    for (int step = 0; step < 120; step++) {
      if (random.nextInt(4) == 0) {
        office.settle(ben, rita);
      }
      Document report = office.report(random.nextBoolean() ? ben : rita);
      String at = List.of("/t", "/rows/0", "/rows/1").get(random.nextInt(3));
      String figure = String.valueOf(1000 + step);
      boolean isMix = !written.contains(report.get(at).orElseThrow().getAsString());
      boolean wasDisputed = isDisputed(report, at);
      Hash made =
          random.nextInt(4) == 0
              ? report.edit(edit -> edit.set(at, "Bow " + figure + "."))
              : report.edit(edit -> edit.splice(at, 4, 1, figure));
      written.add(report.get(at).orElseThrow().getAsString());
      if (isMix) {
        mixes.add(made + at);
      }
      if (wasDisputed || isDisputed(report, at)) {
        disputed.add(made + at);
      }
    }
    office.settle(ben, rita);
    List<String> told = new ArrayList<>();
    office
        .report(ben)
        .historyWithDisputes(
            each -> each.disputed().forEach(at -> told.add(each.revision().id() + at)));
    assertThat(mixes).isNotEmpty();
    assertThat(told).containsAll(mixes).isSubsetOf(disputed);
  }

  private static boolean isDisputed(Document report, String pointer) {
    return report.conflicts().stream().anyMatch(each -> each.pointer().equals(pointer));
  }

  // scuttle-4, scuttle-5
  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4"})
  void soItDoesAmongUndosAndRowsThatShift(int seed) {
    showMergedSentences();
    Random random = new Random(seed);
    office.report(cy).overwrite("{\"rows\":[" + row(0) + "," + row(1) + "]}");
    office.settle(cy, ben, rita);
    Map<Hash, Set<String>> disputed = new HashMap<>();
    for (int step = 2; step < 120; step++) {
      if (random.nextInt(4) == 0) {
        office.settle(ben, rita);
      }
      Document report = office.report(random.nextBoolean() ? ben : rita);
      Set<String> shown = disputedIn(report);
      editRows(report, random, step)
          .ifPresent(
              made -> {
                shown.addAll(disputedIn(report));
                disputed.put(made, shown);
              });
    }
    office.settle(ben, rita);
    List<RevisionValues> told = new ArrayList<>();
    office.report(ben).historyWithDisputes(told::add);
    int mixes = 0;
    for (RevisionValues each : told) {
      Set<String> shown = disputed.getOrDefault(each.revision().id(), Set.of());
      Map<String, String> values = new HashMap<>();
      each.values()
          .forEach(
              at -> values.merge(at.pointer(), at.before() + " " + at.after(), String::concat));
      for (String at : each.disputed()) {
        assertThat(shown).as("marked: %s", values.get(at)).anyMatch(values.get(at)::contains);
      }
      for (String at : values.keySet()) {
        if (shown.stream().anyMatch(text -> isMix(text) && values.get(at).contains(text))) {
          mixes++;
          assertThat(each.disputed()).as("unmarked: %s", values.get(at)).contains(at);
        }
      }
    }
    assertThat(mixes).isPositive();
  }

  private static boolean isMix(String text) {
    return text.matches("\"Bow [0-9]{5,}.*");
  }

  private static String row(int id) {
    return "{\"id\":%d,\"gauge\":{\"t\":\"Bow %d.\"}}".formatted(id, 1000 + id);
  }

  /** As JSON, what shows at each place that has a conflict, or around it if nothing does. */
  private static Set<String> disputedIn(Document report) {
    Set<String> shown = new HashSet<>();
    for (Conflict each : report.conflicts()) {
      String parent = each.pointer().substring(0, each.pointer().lastIndexOf('/'));
      if (!each.pointer().endsWith("/-")) {
        shown.add(report.get(each.pointer()).or(() -> report.get(parent)).orElseThrow().toString());
      }
    }
    return shown;
  }

  private static Optional<Hash> editRows(Document report, Random random, int step) {
    int rows = report.read().getAsJsonArray("rows").size();
    String row = "/rows/" + random.nextInt(Math.max(1, Math.min(rows, 2)));
    String at = row + "/gauge/t";
    String figure = String.valueOf(1000 + step);
    int kind = report.get(at).isEmpty() ? -1 : random.nextInt(12);
    if (kind >= 10) {
      return make(report, 2, 0);
    }
    int length = report.get(at).map(text -> text.getAsString().length()).orElse(0);
    return Optional.of(
        report.edit(
            edit -> {
              switch (kind) {
                case -1 -> edit.insert("/rows", 0, JsonParser.parseString(row(step)));
                case 0 -> edit.remove(row);
                case 1 -> edit.remove(row + "/gauge");
                case 2, 3 -> edit.set(at, "Bow " + figure + ".");
                default -> edit.splice(at, Math.min(4, length), Math.max(0, length - 5), figure);
              }
              if (kind >= 0 && random.nextInt(kind < 2 ? 2 : 8) == 0) {
                edit.insert("/rows", 0, JsonParser.parseString(row(1000 + step)));
              }
            }));
  }

  // scuttle-5
  @Test
  void theMarkFollowsItsRowWhenAnotherIsAddedAbove() {
    office.report(ben).put("{\"rows\":[" + row(0) + "," + row(1) + "]}");
    office.settle(ben, rita);
    office.report(rita).edit(edit -> edit.splice("/rows/1/gauge/t", 4, 4, "8"));
    office.report(ben).edit(edit -> edit.splice("/rows/1/gauge/t", 4, 4, "9"));
    office.settle(ben, rita);
    office
        .report(ben)
        .edit(
            edit -> {
              edit.remove("/rows/0/gauge");
              edit.remove("/rows/1/gauge");
              edit.insert("/rows", 0, JsonParser.parseString(row(2)));
            });
    List<String> told = new ArrayList<>();
    office.report(ben).historyWithDisputes(each -> told.addAll(each.disputed()));
    assertThat(told).containsExactly("/rows/2/gauge");
  }

  // scuttle-4
  @Test
  void anEditThatWasUndoneDisputesNoOverwrite() {
    office.report(ben).put("{\"t\":\"Plate 7 mm.\"}");
    office.settle(ben, rita);
    office.report(rita).edit(edit -> edit.splice("/t", 6, 1, "8"));
    office.report(rita).undo();
    office.report(ben).edit(edit -> edit.set("/t", "Plate 9 mm."));
    office.settle(ben, rita);
    office.report(rita).edit(edit -> edit.splice("/t", 6, 1, "5"));
    office.report(rita).historyWithDisputes(each -> assertThat(each.disputed()).isEmpty());
  }

  @Test
  void aPastVersionNamesThePlacesThatWereDisputedThen() {
    Random random = new Random(5);
    office.report(ben).put("{\"t\":\"Plate 0 mm.\"}");
    office.settle(ben, rita);
    List<List<Hash>> versions = new ArrayList<>();
    List<List<String>> disputed = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      Document report = office.report(random.nextBoolean() ? ben : rita);
      String digit = String.valueOf(step % 10);
      switch (random.nextInt(4)) {
        case 0 -> office.settle(ben, rita);
        case 1 -> report.edit(edit -> edit.set("/mm", Integer.parseInt(digit)));
        default -> report.edit(edit -> edit.splice("/t", 6, 1, digit));
      }
      versions.add(report.heads());
      disputed.add(report.conflicts().stream().map(Conflict::pointer).distinct().toList());
    }
    office.settle(ben, rita);
    Document report = office.report(ben);
    disputed.add(report.conflicts().stream().map(Conflict::pointer).distinct().toList());
    versions.add(List.of(report.delete()));

    List<List<String>> told = new ArrayList<>();
    report.readVersions(versions, version -> told.add(version.disputed()));
    assertThat(told)
        .isEqualTo(disputed)
        .contains(List.of())
        .anyMatch(places -> places.contains("/t"));
    assertThat(versions.stream().map(at -> report.versionAt(at).disputed())).isEqualTo(disputed);
  }

  // plumb-2, cleat-7, taffrail-1
  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4"})
  void everyReaderMarksJustWhatTheListingOfConflictsHas(int seed) {
    Random random = new Random(seed);
    office.report(ben).put("{\"rows\":[" + row(0) + "," + row(1) + "]}");
    office.settle(ben, rita);
    Set<Boolean> met = new HashSet<>();
    Map<Hash, Boolean> editsOfDisputes = new HashMap<>();
    try (Readers readers = new Readers(ben, office.space, office.report(ben))) {
      for (int step = 2; step < 80; step++) {
        Document report = office.report(random.nextBoolean() ? ben : rita);
        String at = "/rows/0/gauge/t";
        switch (random.nextInt(8)) {
          case 0, 1 -> office.settle(ben, rita);
          case 2 -> {
            List<Revision> all = report.history();
            Hash version = all.get(1 + random.nextInt(all.size() - 1)).id();
            report.edit(report.backToDespiteConflicts(List.of(version)));
          }
          case 3 -> {
            if (report.get(at).isPresent()) {
              boolean was = isDisputed(report, at);
              Hash made = report.edit(edit -> edit.splice(at, 0, 0, "Aft: "));
              editsOfDisputes.put(made, was || isDisputed(report, at));
            }
          }
          default -> editRows(report, random, step);
        }
        boolean isDisputed = !office.report(ben).conflicts().isEmpty();
        met.add(isDisputed);
        assertThat(readers.marks())
            .allSatisfy((reader, mark) -> assertThat(mark).as(reader).isEqualTo(isDisputed));
      }
    }
    office.settle(ben, rita);
    assertThat(marksToldTo(ben)).containsAllEntriesOf(editsOfDisputes);
    assertThat(met).hasSize(2);
  }

  // cleat-7, taffrail-1
  @Test
  void theHistoryMarksAnEditJustIfItsAuthorSawAConflictThere() {
    Random random = new Random(7);
    Map<Hash, Boolean> saw = new HashMap<>();
    for (int step = 0; step < 300; step++) {
      if (random.nextInt(3) == 0) {
        office.settle(ben, rita);
      }
      Document report = office.report(random.nextBoolean() ? ben : rita);
      int length = report.get("/t").map(text -> text.getAsString().length()).orElse(0);
      int kind = length < 2 ? 0 : random.nextInt(6);
      String words = "Bow " + step + ". ";
      boolean was = length > 0 && isDisputed(report, "/t");
      Hash made =
          report.edit(
              edit -> {
                switch (kind) {
                  case 0 -> edit.set("/t", words);
                  case 1 -> edit.remove("/t");
                  case 2, 3 -> edit.splice("/t", 0, 1, "");
                  default -> edit.splice("/t", 0, 0, words);
                }
              });
      saw.put(made, was || isDisputed(report, "/t"));
    }
    office.settle(ben, rita);

    assertThat(marksToldTo(ben)).containsAllEntriesOf(saw);
  }

  private Map<Hash, Boolean> marksToldTo(Core reader) {
    Map<Hash, Boolean> told = new HashMap<>();
    office
        .report(reader)
        .historyWithDisputes(each -> told.put(each.revision().id(), !each.disputed().isEmpty()));
    return told;
  }

  // cleat-7, taffrail-1
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theHistoryMarksAConflictThatOnlyThePastTells(boolean isRemoved) {
    office.report(ben).put("{\"t\":\"Plate not sound.\"}");
    office.settle(ben, rita);
    office.report(rita).edit(edit -> edit.splice("/t", 6, 4, isRemoved ? "quite " : ""));
    office
        .report(ben)
        .edit(isRemoved ? edit -> edit.remove("/t") : edit -> edit.set("/t", "Keel."));
    office.settle(ben, rita);
    Hash made = office.report(rita).edit(edit -> edit.splice("/t", 0, 0, "Aft: "));

    Map<Hash, List<String>> told = new HashMap<>();
    office
        .report(rita)
        .historyWithDisputes(each -> told.put(each.revision().id(), each.disputed()));
    assertThat(told.get(made)).containsExactly("/t");
  }

  // ledger-11
  @ParameterizedTest
  @CsvSource({"1000, 1", "1001, 0"})
  void anUndoBesideMoreIncrementsThanItCanNameIsToldWithoutFigures(int increments, int told) {
    office.report(rita).edit(edit -> edit.set("/mm", 198_000));
    office.report(ben).edit(edit -> edit.set("/mm", 5000));
    for (int i = 0; i < increments; i++) {
      office.report(ben).edit(edit -> edit.increment("/mm", 2));
    }
    office.settle(ben, rita);
    office.report(rita).undo();

    assertThat(toldTo(rita)).doesNotContain("198000 0").hasSize(3 + increments + told);
  }

  // ledger-11
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void soIsWhatMayBeSuchAnUndoByAnEarlierRelease(boolean isIncremented) {
    office.report(rita).edit(edit -> edit.set("/mm", 198_000));
    office.report(rita).edit(edit -> edit.set("/mm", 0));
    office.report(ben).edit(edit -> edit.set("/mm", 5000));
    if (isIncremented) {
      office.report(ben).edit(edit -> edit.increment("/mm", 2));
    }
    carryAsOfTheFourthRelease(rita, ben);

    assertThat(toldTo(ben)).contains("0 198000", "0 5000");
    assertThat(toldTo(ben).contains("198000 0")).isEqualTo(!isIncremented);
  }

  // cleat-5
  @Test
  void undoingAnIncrementByZeroTakesBackNoOtherEdit() {
    Document report = office.report(ben);
    report.put("{\"mm\":12.50}");
    report.edit(edit -> edit.increment("/mm", 0));

    assertThatThrownBy(report::undo).hasMessageContaining("changed nothing");
    assertThat(report.json()).isEqualTo("{\"mm\":12.50}");
  }

  // index-7
  @Test
  void aHeldCopyOfAnEditInEffectDoesNotMakeItUnseen() {
    office.report(rita).overwrite("{\"mm\":2,\"remark\":\"wrong tank\"}");
    Core restored = tablet.backup().core;
    office.report(rita).edit(edit -> edit.set("/a", 1));
    office.settle(rita, ben, office.admin);
    office.report(restored).edit(edit -> edit.set("/b", 1));
    office.carry(restored, cy);
    office.report(cy).edit(edit -> edit.set("/c", 1));
    office.admin.remove(office.space, "rita");
    office.settle(office.admin, cy, ben);

    office
        .report(ben)
        .edit(
            edit -> {
              edit.set("/mm", 3);
              edit.remove("/remark");
            });
    office.settle(ben, office.admin);
    assertThat(office.report(office.admin).conflicts()).isEmpty();
    office.report(ben).undo();
    assertThat(office.report(ben).read().get("mm").getAsInt()).isEqualTo(2);
    assertThat(office.report(ben).conflicts()).isEmpty();
  }

  // hawser-8
  @ParameterizedTest
  @CsvSource({"0", "1"})
  void aHeldCopyOfAnEditInEffectIsNotReportedAsHeld(int late) {
    office.report(rita).overwrite("{\"mm\":2}");
    office.report(rita).edit(edit -> edit.set("/saved", 1));
    Core restored = tablet.backup().core;
    office.report(rita).edit(edit -> edit.set("/a", 1));
    office.settle(rita, office.admin, cy);
    if (late > 0) {
      office.report(restored).edit(edit -> edit.set("/late", 1));
    }
    office.carry(restored, cy);
    office.admin.remove(office.space, "rita");
    office.settle(office.admin, cy);

    var bundle = cy.with(parts -> parts.keyring.heldBundles(office.space)).get(0);
    List<String> edits = cy.with(parts -> parts.describe(office.space, bundle));
    assertThat(edits).hasSize(late).allMatch(line -> line.contains("/late"));
    assertThat(office.report(cy).held()).hasSize(late).allMatch(held -> held.changes() == 1);
    assertThat(office.report(cy).warnings()).filteredOn(one -> one.contains("held")).hasSize(late);
  }

  /** A removed tablet's folder is restored now and then, and some of its bundles are admitted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void anEditIsReportedAsHeldJustIfItDoesNotShow(int seed) {
    Random random = new Random(seed);
    Core admin = office.admin;
    admin.remove(office.space, "rita");
    List<Tablet> copies = new ArrayList<>(List.of(tablet));
    for (int step = 0; step < 30; step++) {
      Tablet copy = copies.get(random.nextInt(copies.size()));
      String field = "/f" + step + "x";
      copy.core.documents().document(copy.core, office.space, "log" + step).put("{}");
      copy.core
          .documents()
          .document(copy.core, office.space, "log" + step)
          .edit(edit -> edit.set(field, 1));
      switch (random.nextInt(3)) {
        case 0 -> copies.add(copy.backup());
        case 1 -> office.carry(copy.core, admin);
        default -> {}
      }
    }
    copies.forEach(copy -> office.carry(copy.core, admin));
    List<Hash> held = admin.with(parts -> parts.keyring.heldBundles(office.space));
    held.removeIf(bundle -> random.nextInt(3) > 0);
    admin.run(() -> admin.workspace().membership(office.space).admit(held));

    String listed =
        admin.with(
            parts ->
                parts.keyring.heldBundles(office.space).stream()
                    .map(bundle -> parts.describe(office.space, bundle))
                    .toList()
                    .toString());
    for (int step = 0; step < 30; step++) {
      Document log = admin.documents().document(admin, office.space, "log" + step);
      assertThat(listed.contains("/f" + step + "x")).as("log%s", step).isEqualTo(!log.exists());
      assertThat(log.held().isEmpty()).as("log%s", step).isEqualTo(log.exists());
      assertThat(log.exists() && log.status() == DocumentStatus.HELD).isFalse();
    }
  }

  // ledger-11
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theHistoryCountsWorkAsItWasHeldForEachAuthor(boolean increments, boolean admits) {
    office.report(rita).overwrite("{\"mm\":50,\"tank\":2}");
    office.carry(rita, cy);
    office.report(cy).edit(edit -> edit.set("/tank", 3));
    office.admin.remove(office.space, "rita");
    office.settle(office.admin, cy, ben);
    office
        .report(ben)
        .edit(increments ? edit -> edit.increment("/mm", 1) : edit -> edit.set("/mm", 1));
    office.settle(office.admin, cy, ben);
    if (admits) {
      office.admitAll(office.admin);
      office.settle(office.admin, cy, ben);
    }
    String shown = office.report(cy).read().get("mm").toString();
    office.report(cy).edit(edit -> edit.set("/mm", 7));
    assertThat(toldTo(cy)).hasSize(admits ? 6 : 4).endsWith("2 3", "0 1", shown + " 7");
  }

  // ledger-11
  @Test
  void theHistoryKeepsTheFigureThatWasIncrementedBeforeItWasHeld() {
    office.report(rita).overwrite("{\"mm\":50}");
    office.carry(rita, cy);
    office.report(cy).edit(edit -> edit.increment("/mm", 1));
    office.admin.remove(office.space, "rita");
    office.settle(office.admin, cy, ben);
    assertThat(toldTo(ben)).containsExactly("null 0", "50 51");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void soItDoesIfAnEarlierReleaseMadeTheIncrementOrItGivesNoFigure(
      boolean hasNewKey, boolean admits) {
    office.report(rita).overwrite("{\"mm\":50}");
    carryAsOfTheFourthRelease(rita, cy, ben);
    if (hasNewKey) {
      office.member("dot", Role.WRITER);
      office.admin.remove(office.space, "dot");
      office.carry(office.admin, cy);
      office.carry(office.admin, ben);
    }
    office.report(cy).edit(edit -> edit.increment("/mm", 1));
    carryAsOfTheFourthRelease(cy, ben);
    office.admin.remove(office.space, "rita");
    office.settle(office.admin, ben);
    if (admits) {
      office.admitAll(office.admin);
      office.settle(office.admin, ben);
    }

    List<String> expected = new ArrayList<>(List.of("null 0", "0 50", "50 51"));
    expected.removeIf(
        each -> (each.equals("0 50") && !admits) || (each.equals("50 51") && hasNewKey));
    assertThat(toldTo(ben)).isEqualTo(expected);
  }

  private void carryAsOfTheFourthRelease(Core author, Core... readers) {
    List<Item> items = Office.items(author, office.space);
    Bundle written = (Bundle) items.get(items.size() - 1);
    BundleBuilder again = new BundleBuilder(written.context(), null);
    written.changes().forEach(change -> again.add(change, List.of(), List.of()));
    List<Item> sealed = List.of(again.seal(author.signer(), FormatVersion.V0_4));
    List.of(readers).forEach(reader -> Office.deliver(author, sealed, reader));
  }

  private List<String> toldTo(Core reader) {
    List<String> told = new ArrayList<>();
    office
        .report(reader)
        .historyWithValues(
            (revision, found) -> found.forEach(at -> told.add(at.before() + " " + at.after())));
    return told;
  }

  /** Starts again at the last format level at which two edits of one sentence both show. */
  private void showMergedSentences() {
    office = new Office(1, FormatLevel.V0_6);
    tablet = Tablet.join(office, "rita");
    rita = tablet.core;
    ben = office.member("ben", Role.WRITER);
    cy = office.member("cy", Role.WRITER);
    shareAReport();
  }
}
