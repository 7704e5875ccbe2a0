package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.stream.IntStream;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.internal.Office;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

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

  @Test
  void typingIsTakenOutFromBetweenAShipmatesWords() {
    start();
    List<Hash> keys = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      int at = 9 + i;
      String key = "not ".substring(i, i + 1);
      keys.add(me.report().edit(edit -> edit.splice("/text", at, 0, key)));
    }
    me.report().edit(edit -> edit.splice("/text", 0, 4, ""));
    meet();
    mate.report().edit(edit -> edit.splice("/text", 7, 0, "W"));
    assertBothShow("/text", "'🚢 is noWt sound'");
    me.report().undo(keys);
    assertBothShow("/text", "'🚢 is Wsound'");
    me.report().undo();
    assertBothShow("/text", "'the 🚢 is Wsound'");
    me.report().redo();
    me.report().redo();
    assertBothShow("/text", "'🚢 is noWt sound'");
  }

  @Test
  void aShipmatesLaterWriteStaysAndAConcurrentOneWins() {
    start();
    me.report().edit(edit -> edit.set("/map/x", "mine"));
    meet();
    mate.report().edit(edit -> edit.set("/map/x", "later"));
    meet();
    me.report().undo();
    assertBothShow("/map/x", "'later'");
    for (int i = 0; i < 6; i++) {
      String theirs = "theirs " + i;
      me.report().edit(edit -> edit.set("/map/x", "mine"));
      mate.report().edit(edit -> edit.set("/map/x", theirs));
      meet();
      me.report().undo();
      assertBothShow("/map/x", "'" + theirs + "'");
      assertThat(me.report().conflicts()).isEmpty();
    }
  }

  @Test
  void aWriteOverAStringThatRacedAnIncrementIsUndone() {
    start();
    me.report().edit(edit -> edit.increment("/n", 1));
    mate.report().edit(edit -> edit.set("/n", "see log"));
    meet();
    me.report().edit(edit -> edit.set("/n", 7));
    me.report().undo();
    assertBothShow("/n", "'see log'");
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void whenBothAuthorsUndoTheFirstValueReturns(boolean writeAtOnce, boolean undoAtOnce) {
    start();
    me.report().edit(edit -> edit.set("/n", 11));
    if (!writeAtOnce) {
      meet();
    }
    mate.report().edit(edit -> edit.set("/n", 10));
    meet();
    me.report().undo();
    if (!undoAtOnce) {
      assertBothShow("/n", "10");
    }
    mate.report().undo();
    office.carry(mate.core, me.core);
    me.restart();
    assertBothShow("/n", "5");
    assertThat(me.report().conflicts()).isEmpty();
    assertThat(me.report().canUndo()).isFalse();
    me.report().redo();
    assertBothShow("/n", "11");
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
    List<Conflict.Value> others = me.report().conflicts().get(0).values().subList(1, 3);
    me.report().undo();
    assertBothShow("/n", others.get(0).value().toString());
    assertThat(mate.report().conflicts().get(0).values()).hasSize(2).contains(others.get(1));
  }

  @Test
  void undoingAWriteThatSettledAConflictBringsBothValuesBack() {
    start();
    me.report().edit(edit -> edit.set("/n", 11));
    mate.report().edit(edit -> edit.set("/n", 10));
    meet();
    List<JsonElement> rivals = rivals(me);
    me.report().edit(edit -> edit.set("/n", rivals.get(0)));
    me.report().undo();
    assertBothShow("/n", rivals.get(0).toString());
    assertThat(rivals(mate)).hasToString(rivals.toString());
  }

  private static List<JsonElement> rivals(Tablet tablet) {
    return tablet.report().conflicts().get(0).values().stream().map(Conflict.Value::value).toList();
  }

  @Test
  void anEarlierEditOfAnItemIsUndoneInItsCopyThoughAShipmateHasEditedThat() {
    start();
    me.report().edit(edit -> edit.set("/list/0/k", "mine"));
    me.report().edit(edit -> edit.remove("/list/0"));
    me.report().undo();
    meet();
    mate.report().edit(edit -> edit.set("/list/0/note", "theirs"));
    meet();
    me.report().undo();
    assertBothShow("/list/0", "{'k':'a','note':'theirs'}");
  }

  @Test
  void anUndoIsStillKnownForOneWithoutItsPrivateRow() {
    start();
    me.report().edit(edit -> edit.set("/n", 1));
    me.report().edit(edit -> edit.set("/n", 2));
    me.report().undo();
    Batch batch = new Batch();
    batch.deleteAll(me.disk, PRIVATE, Rows.REVERSAL.key().toBytes());
    me.disk.write(batch);
    me.restart();
    me.report().undo();
    assertBothShow("/n", "5");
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
  void aMoveGoesBackWithAShipmatesEditAndARemovalReturnsWithOne() {
    start();
    me.report().edit(edit -> edit.remove("/list/1"));
    mate.report().edit(edit -> edit.set("/list/1/k", "B"));
    me.report().edit(edit -> edit.move("/list", 0, 1));
    meet();
    me.report().undo();
    mate.report().edit(edit -> edit.set("/list/1/k", "A"));
    assertBothShow("/list", "[{'k':'A'},{'k':'c'}]");
    me.report().undo();
    assertBothShow("/list", "[{'k':'A'},{'k':'B'},{'k':'c'}]");
  }

  @Test
  void whatAShipmateBuiltOnKeepsTheirPart() {
    start();
    me.report().edit(edit -> edit.set("/text", "replaced"));
    me.report().edit(edit -> edit.set("/new", json("{'mine':1}")));
    me.report().edit(edit -> edit.insert("/list", 3, json("{'mine':1}")));
    meet();
    mate.report().edit(edit -> edit.splice("/text", 8, 0, "!"));
    mate.report().edit(edit -> edit.set("/new/theirs", "2"));
    mate.report().edit(edit -> edit.set("/list/3/theirs", "3"));
    meet();
    IntStream.range(0, 3).forEach(i -> me.report().undo());
    assertBothShow("/list/3", "{'theirs':'3'}");
    assertBothShow("/new", "{'theirs':'2'}");
    assertBothShow("/text", "'replaced!'");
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
        asWithoutSnapshots(Document::undo);
        undone.push(now);
        assertThat(withoutMarks(report)).isEqualTo(before.pop());
      } else if (choice < 5 && !undone.isEmpty()) {
        asWithoutSnapshots(Document::redo);
        before.push(now);
        assertThat(withoutMarks(report)).isEqualTo(undone.pop());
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

  private void asWithoutSnapshots(Consumer<Document> step) {
    Tablet copy = me.backup();
    copy.report().read();
    Batch batch = new Batch();
    batch.deleteAll(copy.disk, PRIVATE, Rows.SNAPSHOT.key().toBytes());
    copy.disk.write(batch);
    step.accept(copy.report());
    step.accept(me.report());
    assertThat(me.report().json()).isEqualTo(copy.report().json());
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
