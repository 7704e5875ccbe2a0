package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undo and redo. {@code -Dundo.seeds=N} runs more seeds. */
class UndoTest {
  private static final String START =
      "{'n':5,'list':[{'k':'a'},{'k':'b'},{'k':'c'}],'map':{'x':1},'text':'the 🚢 is sound'}";

  private final Office office = new Office(1);
  private final Tablet me = Tablet.join(office, "me");
  private final Tablet mate = Tablet.join(office, "mate");

  private static JsonElement json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private void start() {
    mate.report().put(json(START).getAsJsonObject());
    meet();
  }

  private void meet() {
    me.pullFrom(mate);
    mate.pullFrom(me);
  }

  private void assertBothShow(String pointer, String expected) {
    meet();
    assertThat(Json.print(me.report().get(pointer).orElseThrow()))
        .isEqualTo(Json.print(json(expected)));
    assertThat(mate.report().json()).isEqualTo(me.report().json());
  }

  /** The refusal must write nothing. */
  private void assertRefused(Reason reason, Runnable undo) {
    List<Hash> heads = me.report().heads();
    assertThatExceptionOfType(UndoRefusedException.class)
        .isThrownBy(undo::run)
        .extracting(UndoRefusedException::reason)
        .isEqualTo(reason);
    assertThat(me.report().heads()).isEqualTo(heads);
  }

  private List<Hash> type(int at, String keys, Runnable afterEach) {
    List<Hash> changes = new ArrayList<>();
    for (String key : keys.chars().mapToObj(Character::toString).toList()) {
      changes.add(me.report().edit(edit -> edit.splice("/text", at + changes.size(), 0, key)));
      afterEach.run();
    }
    return changes;
  }

  @Test
  void aBurstOfKeysIsOneStepThoughAShipmateTypedBetweenThem() {
    start();
    mate.report().edit(edit -> edit.splice("/text", 14, 0, ". Keel "));
    meet();
    List<Hash> keys =
        type(
            9,
            "not ",
            () -> {
              mate.report().edit(edit -> edit.splice("/text", edit.length("/text"), 0, "x"));
              meet();
            });
    me.report().undo(keys);
    assertBothShow("/text", "'the 🚢 is sound. Keel xxxx'");
    assertThat(me.report().canUndo()).isFalse();
    me.report().redo();
    assertBothShow("/text", "'the 🚢 is not sound. Keel xxxx'");
    assertThat(me.report().conflicts()).isEmpty();
  }

  @Test
  void typingIsNotTakenOutOfASentenceThatAShipmateHasChanged() {
    start();
    List<Hash> keys = type(9, "not ", () -> {});
    meet();
    mate.report().edit(edit -> edit.splice("/text", 11, 0, "W"));
    meet();
    assertRefused(Reason.CHANGED, () -> me.report().undo(keys));
    assertBothShow("/text", "'the 🚢 is noWt sound'");
  }

  @Test
  void aRefusedStepIsDroppedForGoodAndTheNextUndoTakesTheOneBefore() {
    start();
    me.report().edit(edit -> edit.set("/n", 6));
    me.report().edit(edit -> edit.set("/map/x", "mine"));
    meet();
    mate.report().edit(edit -> edit.set("/map/x", "later"));
    meet();
    assertRefused(Reason.CHANGED, me.report()::undo);
    me.crash();
    assertThat(me.report().canRedo()).isFalse();
    me.report().undo();
    assertBothShow("/n", "5");
    assertBothShow("/map/x", "'later'");
  }

  @Test
  void aRefusedRedoLeavesItsEditUndone() {
    start();
    me.report().edit(edit -> edit.set("/n", 6));
    me.report().undo();
    meet();
    mate.report().edit(edit -> edit.set("/n", 7));
    meet();
    assertRefused(Reason.CHANGED, me.report()::redo);
    assertThat(me.report().canRedo()).isFalse();
    assertThat(me.report().canUndo()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whenBothRivalsUndoTheFirstValueReturns(boolean undoAtOnce) {
    start();
    me.report().edit(edit -> edit.set("/n", 11));
    mate.report().edit(edit -> edit.set("/n", 10));
    meet();
    me.report().undo();
    if (!undoAtOnce) {
      meet();
      assertThat(rivals(mate)).containsExactlyInAnyOrder("5 by me", "10 by mate");
    }
    mate.report().undo();
    office.carry(mate.core, me.core);
    me.restart();
    assertBothShow("/n", "5");
    assertThat(me.report().conflicts()).isEmpty();
    assertThat(me.report().canUndo()).isFalse();
  }

  @Test
  void undoingOneOfThreeRivalsLeavesTheOthersWithTheirAuthors() {
    Tablet third = Tablet.join(office, "third");
    start();
    third.pullFrom(me);
    me.report().edit(edit -> edit.set("/map/y", "deeper"));
    me.report().edit(edit -> edit.set("/n", 1));
    mate.report().edit(edit -> edit.set("/n", 2));
    third.report().edit(edit -> edit.set("/n", 3));
    me.pullFrom(third);
    meet();
    me.report().undo();
    meet();
    assertThat(rivals(mate)).containsExactlyInAnyOrder("5 by me", "2 by mate", "3 by third");
  }

  @Test
  void aWriteThatSettledAConflictIsNotUndone() {
    start();
    me.report().edit(edit -> edit.set("/n", 11));
    mate.report().edit(edit -> edit.set("/n", 10));
    meet();
    me.report().edit(edit -> edit.set("/n", 7));
    assertRefused(Reason.MADE_IN_CONFLICT, me.report()::undo);
    assertBothShow("/n", "7");
  }

  private static List<String> rivals(Tablet tablet) {
    return tablet.report().conflicts().get(0).values().stream()
        .map(rival -> rival.value() + " by " + rival.author())
        .toList();
  }

  @Test
  void anEarlierEditOfAnItemIsUndoneInItsCopyThoughAShipmateHasEditedThat() {
    start();
    me.report().edit(edit -> edit.set("/list/0/k", "mine"));
    me.report().edit(edit -> edit.remove("/list/0"));
    me.report().undo();
    me.crash();
    meet();
    mate.report().edit(edit -> edit.set("/list/0/note", "theirs"));
    meet();
    me.report().undo();
    assertBothShow("/list/0", "{'k':'a','note':'theirs'}");
  }

  @Test
  void anUndoIsStillKnownForOneAfterItsSpaceIsFreed() {
    start();
    me.report().edit(edit -> edit.set("/n", 1));
    me.report().edit(edit -> edit.set("/n", 2));
    me.report().undo();
    meet();
    me.freeRows(office.space);
    me.report().undo();
    assertBothShow("/n", "5");
  }

  @Test
  void onlyTheLatestUndosKeepTheirLinks() {
    start();
    Address report = new Address(office.space, me.bundles().get(0).topics().iterator().next());
    DocumentSource source = new DocumentSource(me.core.documents().shared, report);
    IntFunction<Hash> undo = number -> new Encoder().varint(number).hash();
    for (int i = 0; i <= UndoLinks.MAX_UNDOS; i++) {
      Hash id = undo.apply(i);
      me.core.run(() -> new UndoLinks(source).add(id, new byte[10]));
    }
    assertThat(Address.scan(me.disk, PrivateRow.UNDO_LINKS)).hasSize(UndoLinks.MAX_UNDOS);
    assertThat(new UndoLinks(source).of(undo.apply(0))).isNull();
    assertThat(new UndoLinks(source).of(undo.apply(1))).hasSize(10);
    me.core.run(() -> new UndoLinks(source).add(Hash.ZERO, new byte[1 << 20]));
    assertThat(Address.scan(me.disk, PrivateRow.UNDO_LINKS)).hasSize(1);
  }

  @Test
  void onlyOwnIncrementsAreTakenBack() {
    start();
    me.report().edit(edit -> edit.increment("/n", 10));
    mate.report().edit(edit -> edit.increment("/n", 100));
    meet();
    me.report().undo();
    mate.report().edit(edit -> edit.increment("/n", 1000));
    assertBothShow("/n", "1105");
  }

  @Test
  void aMoveGoesBackWithAShipmatesEditAndARemovalBesideOneIsLeftToItsConflict() {
    start();
    me.report().edit(edit -> edit.remove("/list/1"));
    mate.report().edit(edit -> edit.set("/list/1/k", "B"));
    me.report().edit(edit -> edit.move("/list", 0, 1));
    meet();
    me.report().undo();
    mate.report().edit(edit -> edit.set("/list/1/k", "A"));
    assertBothShow("/list", "[{'k':'A'},{'k':'c'}]");
    assertRefused(Reason.IN_CONFLICT, me.report()::undo);
    me.report().resolve(me.report().conflicts().get(0).id(), 1);
    assertThat(me.report().read().getAsJsonArray("list"))
        .containsExactlyInAnyOrder(json("{'k':'A'}"), json("{'k':'B'}"), json("{'k':'c'}"));
  }

  @Test
  void whatAShipmateBuiltOnStaysWhole() {
    start();
    me.report().edit(edit -> edit.set("/text", "replaced"));
    me.report().edit(edit -> edit.set("/new", json("{'mine':1}")));
    me.report().edit(edit -> edit.insert("/list", 3, json("{'mine':1}")));
    me.report().attach("photo", new byte[1]);
    meet();
    mate.report().edit(edit -> edit.splice("/text", 8, 0, "!"));
    mate.report().edit(edit -> edit.set("/new/theirs", "2"));
    mate.report().edit(edit -> edit.set("/list/3/theirs", "3"));
    mate.report().attach("photo", new byte[2]);
    meet();
    IntStream.range(0, 4).forEach(i -> assertRefused(Reason.CHANGED, me.report()::undo));
    assertThat(me.report().canUndo()).isFalse();
  }

  @Test
  void creationDeletionAndAttachmentsAreUndoneAcrossCrashes() {
    me.report().put("{}");
    me.report().attach("photo", "first".getBytes(UTF_8));
    me.report().attach("photo", "second".getBytes(UTF_8));
    me.report().delete();
    me.report().undo();
    me.crash();
    me.report().undo();
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    me.report().attachment("photo", photo);
    assertThat(photo.toString(UTF_8)).isEqualTo("first");
    me.report().undo();
    assertThat(me.report().attachments()).isEmpty();
    me.report().undo();
    me.crash();
    assertThat(me.report().exists()).isFalse();
    assertThat(me.report().canUndo()).isFalse();
    me.report().redo();
    me.report().redo();
    assertThat(me.report().attachments()).containsExactly("photo");
    me.report().put("{\"a\": 1}");
    assertThat(me.report().canRedo()).isFalse();
  }

  @Test
  void aShipmatesEditAndAnUndoneOneAreRefused() {
    start();
    assertThatThrownBy(me.report()::undo).hasMessageContaining("no edit");
    assertThatThrownBy(me.report()::redo).hasMessageContaining("no undo");
    assertThatThrownBy(() -> me.report().undo(me.report().heads()))
        .hasMessageContaining("not this");
    Hash edit = me.report().edit(each -> each.increment("/n", 1));
    me.report().undo(List.of(edit));
    assertThatThrownBy(() -> me.report().undo(List.of(edit))).hasMessageContaining("already");
    assertBothShow("/n", "5");
  }

  @Test
  void askingAfterEachEditReadsNoHistory() {
    start();
    me.count(500);
    me.report().undo();
    assertThat(me.report().canRedo()).isTrue();
    me.count(1);
    for (int round = 0; round < 2; round++) {
      me.report().read();
      long before = me.decrypted();
      assertThat(me.report().canUndo()).isTrue();
      assertThat(me.report().canRedo()).isFalse();
      assertThat(me.decrypted() - before).isLessThan(10);
      me.core.seal();
    }
  }

  @Test
  void aRecentEditOfALongDocumentIsUndoneFromItsSnapshotAndAnOldOneFromItsHistory() {
    start();
    Hash old = me.report().edit(edit -> edit.splice("/text", 0, 4, ""));
    me.count(2000);
    me.core.seal();
    me.count(100);
    me.crash();
    me.report().read();
    long before = me.decrypted();
    me.report().undo();
    me.report().undo();
    me.report().redo();
    assertThat(me.decrypted() - before).isLessThan(400);
    assertBothShow("/n", "2104");
    me.report().undo(List.of(old));
    assertBothShow("/text", "'the 🚢 is sound'");
  }

  @Test
  void anEditJustBeforeASnapshotIsUndoneFromTheSnapshotBeforeThat() {
    start();
    mate.count(5000);
    meet();
    me.report().read();
    me.report().edit(edit -> edit.set("/map/x", "slip"));
    meet();
    mate.count(1100);
    meet();
    me.report().read();
    me.restart();
    me.report().read();
    long before = me.decrypted();
    assertThat(me.report().canUndo()).isTrue();
    assertThat(me.decrypted() - before).isLessThan(10);
    me.report().undo();
    assertThat(me.decrypted() - before).isLessThan(1200);
    assertBothShow("/map/x", "1");
  }

  @Test
  void anUndoBesideAnUnrelatedEditMakesNobodyReadTheHistory() {
    Tablet third = Tablet.join(office, "third");
    start();
    me.count(3000);
    meet();
    third.pullFrom(me);
    third.report().read();
    me.report().edit(edit -> edit.set("/map/x", "slip"));
    me.report().undo();
    mate.report().edit(edit -> edit.set("/map/y", "other"));
    List.of(me, mate).forEach(third::pullFrom);
    third.restart();
    assertThat(third.report().get("/map")).contains(json("{'x':1,'y':'other'}"));
    assertThat(third.report().warnings()).isEmpty();
    assertThat(third.report().conflicts()).isEmpty();
    assertThat(third.decrypted()).isLessThan(10);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("undo.seeds", 25));
  }

  /**
   * A shipmate meanwhile types into a text and a list that this device edits too. A copy of the
   * device that has lost its snapshots must make each step alike, from the whole history.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyMixOfEditsUndosAndRedosRetracesItsStepsAndLosesNoShipmatesWork(int seed) {
    Random random = new Random(seed);
    start();
    // A thousand changes bring a snapshot: never, before the steps, or among them.
    for (int i = seed % 3 == 0 ? 0 : 940 + random.nextInt(60); i > 0; i--) {
      mate.report().edit(edit -> edit.increment("/n", 1));
    }
    meet();
    Deque<String> before = new ArrayDeque<>();
    Deque<String> undone = new ArrayDeque<>();
    int marks = 0;
    for (int step = 0; step < 60; step++) {
      Document report = me.report();
      String now = withoutMarks(report);
      int choice = random.nextInt(10);
      if (choice < 3 && !before.isEmpty()) {
        retrace(Document::undo, before, undone, marks > 0);
      } else if (choice < 5 && !undone.isEmpty()) {
        retrace(Document::redo, undone, before, marks > 0);
      } else if (choice == 5 && seed % 2 == 0) {
        meet();
        mate.report()
            .edit(edit -> edit.splice("/text", random.nextInt(edit.length("/text") + 1), 0, "#"));
        mate.report().edit(edit -> edit.insert("/list", 0, new JsonPrimitive("#")));
        marks += 2;
        meet();
      } else {
        long edit = random.nextLong();
        report.edit(transaction -> edit(transaction, new Random(edit)));
        before.push(now);
        undone.clear();
      }
      assertThat(report.json().chars().filter(c -> c == '#').count()).isEqualTo(marks);
    }
  }

  /** After a refusal, the states on that stack can no longer be reached. */
  private void retrace(
      Consumer<Document> step, Deque<String> from, Deque<String> to, boolean mayRefuse) {
    Tablet copy = me.backup();
    String now = withoutMarks(copy.report());
    Batch batch = new Batch();
    batch.deleteAll(copy.disk, PRIVATE, PrivateRow.SNAPSHOT.key());
    copy.disk.write(batch);
    try {
      step.accept(copy.report());
    } catch (UndoRefusedException refusal) {
      assertThat(mayRefuse).as(refusal.getMessage()).isTrue();
      assertRefused(refusal.reason(), () -> step.accept(me.report()));
      from.clear();
      return;
    }
    step.accept(me.report());
    assertThat(me.report().json()).isEqualTo(copy.report().json());
    assertThat(withoutMarks(me.report())).isEqualTo(from.pop());
    to.push(now);
  }

  private static String withoutMarks(Document report) {
    return report
        .json()
        .replaceAll("\"#\",?|#", "")
        .replace(",]", "]")
        .replace("\"text\":}", "\"text\":\"\"}");
  }

  /** Makes a few random steps, none of which removes a shipmate's mark. */
  private static void edit(Transaction edit, Random random) {
    edit.increment("/n", 1 + random.nextInt(5));
    for (int left = random.nextInt(3); left >= 0; left--) {
      int[] text = edit.get("/text").orElseThrow().getAsString().codePoints().toArray();
      int at = random.nextInt(text.length + 1);
      int items = edit.length("/list");
      String item = "/list/" + random.nextInt(Math.max(items, 1));
      boolean isOwn = edit.get(item).filter(JsonElement::isJsonObject).isPresent();
      String key = "/map/" + "xyz".charAt(random.nextInt(3));
      JsonElement value =
          json(List.of("1", "'s'", "''", "[1,2]", "{'q':[]}", "null").get(random.nextInt(6)));
      switch (random.nextInt(10)) {
        case 0 -> edit.splice("/text", at, 0, "ab🚢".substring(random.nextInt(3)));
        case 1 -> edit.splice("/text", at, at < text.length && text[at] != '#' ? 1 : 0, "");
        case 2 ->
            edit.insert(
                "/list", random.nextInt(items + 1), json("{'k':'" + random.nextInt(3) + "'}"));
        case 3 -> edit.set(key, value);
        case 4 -> edit.get(key).ifPresent(present -> edit.remove(key));
        case 5 -> edit.set("/n", new JsonPrimitive(random.nextInt(9)));
        default -> {
          if (isOwn) {
            editItem(edit, item, random);
          }
        }
      }
    }
  }

  private static void editItem(Transaction edit, String item, Random random) {
    int index = Integer.parseInt(item.substring("/list/".length()));
    switch (random.nextInt(4)) {
      case 0 -> edit.remove(item);
      case 1 -> edit.move("/list", index, random.nextInt(edit.length("/list")));
      case 2 -> edit.set(item + "/k", "v" + random.nextInt(3));
      default -> edit.splice(item + "/k", 0, 0, "t");
    }
  }
}
