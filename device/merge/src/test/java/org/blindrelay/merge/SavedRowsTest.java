package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Rollback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One device saves a whole list, while another edits one of its rows. */
class SavedRowsTest extends TwoDevices {
  /** Ways to make row number n recognisable. */
  private static final List<BiConsumer<JsonObject, Integer>> NAMINGS =
      List.of(
          (row, n) -> row.addProperty("id", n),
          (row, n) -> row.addProperty("frame", "F" + n),
          (row, n) -> row.addProperty("name", Character.toString('a' + n % 26).repeat(1 + n / 26)),
          (row, n) -> {
            row.addProperty("tank", "T" + n % 3);
            row.addProperty("frame", "F" + n / 3);
          });

  /** The last column is where the noted row ends up, or -1 if the saved list does not have it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'frame':'F0','mm':12},{'frame':'F1','mm':12} | {'frame':'F1','mm':9} | 1 | 0
          {'frame':'F0','mm':12},{'frame':'F1','mm':12} | {'frame':'F1','mm':9} | 0 | -1
          {'frame':'F0','mm':12},{'frame':'F1','mm':12} | {'frame':'F9','mm':12},{'frame':'F0','mm':9},{'frame':'F1','mm':12} | 0 | 1
          {'frame':'F0','mm':12},{'frame':'F1','mm':11} | {'frame':'F1','mm':12},{'frame':'F2','mm':11} | 1 | 0
          {'frame':'F0','mm':12},{'frame':'F1','mm':11} | {'frame':'F1','mm':11},{'frame':'F0','mm':12} | 0 | 1
          {'frame':'F0','mm':12} | {'frame':'F9','mm':12} | 0 | -1
          {'id':1,'text':'dent'} | {'id':2,'text':'dent'} | 0 | -1
          {'id':1,'mm':12},{'id':2,'mm':11} | {'id':1.0,'mm':12.0},{'id':2e0,'mm':11.00} | 1 | 1
          {'at':1,'mm':[12]},{'at':2,'mm':[11]} | {'at':2.0,'mm':[11.0]},{'at':1.0,'mm':[12.0]} | 1 | 0
          {'id':1,'text':'dent'},{'id':2,'text':'rust'} | {'id':2,'text':'dent'},{'id':1,'text':'hole'} | 0 | 1
          {'at':1,'is':'sound'},{'at':2,'is':'pitted'} | {'at':1,'is':'pitted'},{'at':2,'is':'cracked'} | 1 | 1
          {'at':1,'mm':12},{'at':2,'mm':11} | {'at':1,'mm':11},{'at':2,'mm':12} | 0 | 0
          {'at':1,'mm':12},{'at':2,'mm':11} | {'at':2,'mm':12} | 0 | -1
          {'at':1,'mm':12},{'at':2,'mm':12} | {'at':2,'mm':9} | 1 | 0
          {'mm':12},{'mm':12},{'mm':12},{'mm':12} | {'mm':9},{'mm':12},{'mm':8},{'mm':12} | 1 | 1
          {'mm':12},{'mm':11},{'mm':10} | {'mm':9},{'mm':11},{'mm':10} | 0 | 0
          {'part':'bow','mm':12},{'part':'aft','mm':12} | {'part':'keel','mm':12},{'part':'aft','mm':12} | 0 | -1
          {'text':'dent','rank':1} | {'text':'hole','rank':1} | 0 | 0
          {'text':'dent','rank':1},{'text':'rust','rank':1} | {'text':'deep rust','rank':1} | 1 | 0
          """)
  void aNoteStaysOnItsRow(String before, String saved, int noted, int expected) {
    start("{'l':[" + before + "]}");
    a.put("{'l':[" + saved + "]}");
    JsonArray wanted = rows(a);
    b.edit(edit -> edit.set("/l/" + noted + "/note", "here"));
    merged();
    if (expected >= 0) {
      wanted.get(expected).getAsJsonObject().addProperty("note", "here");
    }
    assertThat(Json.print(rows(a))).isEqualTo(Json.print(wanted));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'mm':12,'part':'bow'} | {'mm':12,'part':'aft'} | {'mm':12,'note':'CRACKED','part':'bow'}
          {'at':1,'mm':12}       | {'at':2,'mm':12}       | {'at':1,'mm':12,'note':'CRACKED'}
          {'mm':12,'part':'bow'} | {'mm':12,'part':'aft'} | {'part':'bow'}
          ['bow',12,0]           | ['aft',12,0]           | ['bow',12,7]
          """)
  void anEditOfARowThatWasOnlyGuessedToBeTheSameIsAConflict(
      String row, String saved, String noted) {
    for (String chosen : List.of(saved, noted)) {
      start("{'l':[" + row + "]}");
      a.put("{'l':[" + saved + "]}");
      b.put("{'l':[" + noted + "]}");
      merged();
      a.edit(edit -> edit.set("/port", "Oslo"));
      assertThat(a.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0");
      List<String> rows =
          a.conflicts().get(0).values().stream().map(each -> Json.print(each.value())).toList();
      assertThat(rows).contains(Device.quoted(saved), Device.quoted(noted));

      a.resolveForGood(rows.indexOf(Device.quoted(chosen)));
      assertThat(merged()).isEqualTo("{'l':[" + chosen + "],'port':'Oslo'}");
      assertThat(b.conflicts()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'id':7", "'name':'bow'", "'frame':'F12'"})
  void anEditOfARowWithANameIsNoConflict(String name) {
    start("{'l':[{" + name + ",'mm':12}]}");
    a.put("{'l':[{" + name + ",'mm':9}]}");
    b.edit(edit -> edit.set("/l/0/note", "CRACKED"));
    assertThat(merged()).contains("9", "CRACKED");
    assertThat(a.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatTwoSavesWroteAnewIsAConflict(boolean savesAgain) {
    start("{'l':[{'frame':'F1','tank':'T3'}]}");
    a.put("{'l':[{'frame':'F2','tank':'T3'}]}");
    b.put("{'l':[{'frame':'F3','tank':'T3'}]}");
    if (savesAgain) {
      a.put("{'l':[{'frame':'F4','tank':'T3'}],'port':'Oslo'}");
    }
    merged();

    assertThat(a.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
    a.resolveForGood(1);
    merged();
    assertThat(rows(b)).hasSize(1);
    assertThat(b.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoWhoEachRemoveACopyOfARowDoNotLoseIt(int other) {
    start("{'l':[{'frame':'F1','tank':'T3'}]}");
    a.put("{'l':[{'frame':'F2','tank':'T3'}]}");
    b.put("{'l':[{'frame':'F3','tank':'T3'}]}");
    merged();
    a.resolve(a.conflicts().get(0), 1);
    b.resolve(b.conflicts().get(other), 1);
    merged();

    assertThat(rows(a)).hasSize(1 - other);
    assertThat(a.conflicts()).hasSize(2 * other);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSavesOfARowAreAConflictBesideALikeRow(boolean comesLater) {
    String like = "{'frame':'F9','tank':'T3'}";
    String rest = comesLater ? "]}" : "," + like + "]}";
    start("{'l':[{'frame':'F1','tank':'T3'}" + rest);
    a.put("{'l':[{'frame':'F2','tank':'T3'}" + rest);
    b.put("{'l':[{'frame':'F3','tank':'T3'}" + rest);
    merged();
    if (comesLater) {
      b.patch("{'op':'add','path':'/l/-','value':" + like + "}");
    }
    merged();

    assertThat(a.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
    a.resolveForGood(0);
    a.undo(a.edit(edit -> edit.set("/port", "Oslo")));
    merged();
    assertThat(rows(b)).hasSize(3);
    assertThat(b.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[11.5,9.8]", "[{'at':'top','mm':11.5}]"})
  void twoSavesOfARowWithOneLabelAndAListAreAConflict(String readings) {
    String report = "{'l':[{'readings':" + readings + ",'tank':'T1'}]}";
    start(report);
    a.put(report.replace("T1", "T2"));
    b.put(report.replace("T1", "T3"));
    merged();

    assertThat(a.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
    a.resolveForGood(0);
    assertThat(a.json()).contains("readings");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowDoesNotReturnBesideItsLaterVersionWithoutAConflict(boolean isSynced) {
    start("{'l':[{'frame':'F1','tank':'T3'}]}");
    Change save = a.put("{'l':[{'frame':'F2','tank':'T3'}]}");
    merged();
    b.put("{'l':[{'frame':'F3','tank':'T3'}]}");
    if (isSynced) {
      merged();
    }
    a.undo(save);
    merged();
    if (isSynced) {
      assertThat(a.refusal).isEqualTo(UndoRefusedException.Reason.CHANGED);
      assertThat(b.json()).contains("F3");
    } else {
      assertThat(b.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
      b.resolveForGood(1);
    }
    assertThat(rows(b)).hasSize(1);
    assertThat(b.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void removingEitherCopyAfterAnUndoLosesNoRow(int index) {
    start("{'l':[{'frame':'F1','tank':'T3'}]}");
    a.undo(a.edit(edit -> edit.remove("/l/0")));
    b.put("{'l':[{'frame':'F3','tank':'T3'}]}");
    merged();
    b.resolve(
        b.conflicts().stream()
            .filter(each -> each.pointer().equals("/l/" + index))
            .findFirst()
            .orElseThrow(),
        1);
    String kept = rows(b).get(0).toString();
    merged();

    assertThat(rows(a) + a.conflicts().toString()).contains(kept);
  }

  @Test
  void copiesThatNoLongerShareAValueAreNotBothLost() {
    start("{'l':[{'frame':'F1','tank':'T3'}]}");
    a.put("{'l':[{'frame':'F2','tank':'T3'}]}");
    a.put("{'l':[{'frame':'F2','tank':'T4'}]}");
    b.put("{'l':[{'frame':'F3','tank':'T3'}]}");
    merged();
    a.resolve(a.conflicts().get(0), 1);
    b.resolve(b.conflicts().get(1), 1);
    merged();

    assertThat(a.conflicts().toString()).contains("F2", "F3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op':'add','path':'/l/0/note','value':'deep'}",
        "{'op':'replace','path':'/l/0','value':{'state':'open','what':'hole'}}"
      })
  void aRestoredRowIsNoCopyOfALikeOneThatAShipmateEdits(String edit) {
    start("{'l':[{'state':'open','what':'crack'},{'state':'open','what':'rust'}]}");
    Rollback back = a.wayBack();
    a.patch("{'op':'remove','path':'/l/0'}");
    merged();
    a.edit(a.confirm(back));
    b.patch(edit);
    merged();

    assertThat(rows(a)).hasSize(2);
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void differentRowsThatWereSavedApartAreNoCopiesOnceTheyShareAValue() {
    String list = "{'l':[{'frame':'F1','tank':'T1'},{'frame':'F2','tank':'T2'}]}";
    start(list);
    a.put(list.replace("F1", "F5"));
    b.put(list.replace("F2", "F6"));
    merged();
    a.edit(edit -> List.of("/l/0/by", "/l/1/by").forEach(member -> edit.set(member, "Ada")));
    merged();

    assertThat(rows(a)).hasSize(2);
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void aRowShowsOnceOrInConflictAmongSavesUndosAndReturns() {
    Seeds.forEach(200, this::relabelAtRandom);
  }

  /** Rows of one ship, and each of its own tank, get new frames. */
  private void relabelAtRandom(Random random) {
    List<Device> devices =
        Device.sharing(
            3,
            "{'l':[{'frame':'F0','ship':'S1','tank':'T1'},{'frame':'F1','ship':'S1','tank':'T2'}]}");
    Rollback back = devices.get(0).wayBack();
    List<String> story = new ArrayList<>();
    for (int step = 2, last = 4 + random.nextInt(10); step < last; step++) {
      Device device = devices.get(random.nextInt(3));
      JsonObject value = device.document.value();
      JsonArray rows = value.getAsJsonArray("l");
      rows.get(random.nextInt(rows.size())).getAsJsonObject().addProperty("frame", "F" + step);
      int kind = random.nextInt(6);
      if (kind < 3) {
        Hash save = device.commit(null, edit -> edit.put(value));
        if (kind == 0) {
          Device other = devices.get(random.nextInt(3));
          other.pull(device);
          device.undo(save);
        }
      } else if (kind == 3) {
        device.commit(null, device.confirm(back));
      } else {
        device.pull(devices.get(random.nextInt(3)));
      }
      story.add(devices.indexOf(device) + " takes step " + kind + ": " + device.json() + "\n");
    }
    Device.syncAll(devices);
    a = devices.get(0);
    b = devices.get(1);
    merged();

    List<String> tanks = new ArrayList<>();
    rows(a).forEach(row -> tanks.add(row.getAsJsonObject().get("tank").getAsString()));
    story.add(a.json() + Device.offers(a.conflicts()));
    assertThat(tanks).as("%s", story).contains("T1", "T2");
    for (int i = 0; i < tanks.size(); i++) {
      assertThat(Device.offers(a.conflicts()).contains("/l/" + i + " removed"))
          .as("%s", story)
          .isEqualTo(tanks.indexOf(tanks.get(i)) != tanks.lastIndexOf(tanks.get(i)));
    }
  }

  @Test
  void twoVersionsOfARowThatComeBackAreAConflict() {
    start("{'l':[{'mm':12,'part':'bow'}]}");
    Rollback first = a.wayBack();
    a.edit(edit -> edit.set("/l/0/mm", 9));
    Rollback second = a.wayBack();
    a.edit(edit -> edit.remove("/l/0"));
    merged();
    a.edit(a.confirm(first));
    b.edit(b.confirm(second));
    merged();

    assertThat(a.conflicts()).extracting(Conflict::pointer).containsExactly("/l/0", "/l/1");
    a.resolve(a.conflicts().get(0), 0);
    assertThat(rows(a)).hasSize(2);
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void likeRowsThatTwoSavesAddAreNoConflict() {
    start("{'l':[{'frame':'F1','tank':'T1'}]}");
    a.put("{'l':[{'frame':'F2','tank':'T3'}]}");
    b.put("{'l':[{'frame':'F3','tank':'T3'}]}");
    merged();

    assertThat(rows(a)).hasSize(2);
    assertThat(a.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aChoiceOfAGuessedRowLeavesAShipmatesWorkInItAlone(int choice) {
    String row = "{'l':[{'mm':12,'ok':true,'part':'bow','sub':[{'id':1,'x':1}]}]}";
    start(row);
    a.put(row.replace("12", "11"));
    b.edit(edit -> edit.set("/l/0/note", "crack"));
    merged();
    a.resolveForGood(choice);
    assertThat(a.conflicts()).isEmpty();
    String chosen = a.json();
    b.edit(
        edit -> {
          edit.remove("/l/0/ok");
          edit.set("/l/0/sub/0/x", 2);
        });

    assertThat(merged()).isEqualTo(chosen.replace("'ok':true,", "").replace("'x':1", "'x':2"));
  }

  @Test
  void oppositeChoicesOfAGuessedRowAreAConflictThatOffersBoth() {
    start("{'l':[{'mm':12,'part':'bow'}]}");
    a.put("{'l':[{'mm':12,'part':'aft'}]}");
    b.edit(edit -> edit.set("/l/0/note", "crack"));
    merged();
    a.resolve(a.conflicts().get(0), 1);
    b.resolve(b.conflicts().get(0), 2);
    List<String> chosen = List.of("/l/0 " + rows(a).get(0), "/l/0 " + rows(b).get(0));
    merged();

    assertThat(Device.offers(a.conflicts())).containsAll(chosen);
  }

  @Test
  void choicesAmongGuessesGiveOneStateInAnyOrder() {
    Seeds.forEach(300, this::guessAndChoose);
  }

  private void guessAndChoose(Random random) {
    List<Device> devices = Device.sharing(3, "{'l':[{'a':0,'b':0,'c':0,'d':0,'e':0}]}");
    for (int step = 1; step < 25; step++) {
      Device device = devices.get(random.nextInt(3));
      JsonObject value = device.document.value();
      value.getAsJsonArray("l").get(0).getAsJsonObject().addProperty("a", step);
      List<Conflict> conflicts = device.conflicts();
      int kind = random.nextInt(5);
      if (kind == 0) {
        device.edit(edit -> edit.put(value));
      } else if (kind == 1) {
        device.edit(edit -> edit.set("/l/0/b", random.nextInt(9)));
      } else if (kind == 2 && !conflicts.isEmpty()) {
        Conflict conflict = conflicts.get(0);
        int choice = random.nextInt(conflict.values().size());
        device.resolve(conflict, choice);
        assertThat(device.document.get(conflict.pointer()))
            .contains(conflict.values().get(choice).value());
        assertThat(device.conflicts())
            .noneMatch(left -> left.pointer().startsWith(conflict.pointer()));
      } else {
        device.pull(devices.get(random.nextInt(3)));
      }
    }
    a = devices.get(0);
    b = devices.get(1);
    devices.forEach(a::pull);
    b.pull(devices.get(2));
    merged();
  }

  @Test
  void aGuessThatCrossesAdmittedWorkIsAConflictToo() {
    start("{'l':[{'mm':12,'part':'bow'}]}");
    a.receive(Device.held(b.edit(edit -> edit.set("/l/0/note", "CRACKED"))));
    a.commit(
        null, edit -> edit.put(Json.parseObject(Device.quoted("{'l':[{'mm':12,'part':'aft'}]}"))));
    b.pull(a);
    assertThat(Device.offers(b.conflicts()))
        .contains(Device.quoted("/l/0 {'mm':12,'note':'CRACKED','part':'bow'}"));
  }

  @Test
  void guessesGiveOneStateInAnyOrderAndCanBeSettled() {
    Seeds.forEach(200, this::guessAtRandom);
  }

  private void guessAtRandom(Random random) {
    List<Device> devices = Device.sharing(3, "{'l':[{'a':0,'b':0,'c':0}]}");
    for (int step = 1; step < 20; step++) {
      Device device = devices.get(random.nextInt(3));
      JsonObject value = device.document.value();
      JsonObject row = value.getAsJsonArray("l").get(0).getAsJsonObject();
      row.addProperty(random.nextBoolean() ? "a" : "b", step);
      switch (random.nextInt(6)) {
        case 0 -> device.edit(edit -> edit.set("/l/0", row));
        case 1 -> device.edit(edit -> edit.increment("/l/0/c", 1));
        case 2 -> device.edit(edit -> edit.set("/l/0/d", random.nextInt(9)));
        case 3 -> device.edit(edit -> edit.put(value));
        default -> device.pull(devices.get(random.nextInt(3)));
      }
    }
    a = devices.get(0);
    b = devices.get(1);
    devices.forEach(a::pull);
    b.pull(devices.get(2));
    merged();
    for (int left = 50; left > 0 && !a.conflicts().isEmpty(); left--) {
      a.resolve(a.conflicts().get(0), 1);
    }
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void everyRowKeepsItsNoteWhenHalfOfThousandsChange() {
    start(frames(0, 12));
    a.put(frames(1, 9));
    b.edit(edit -> IntStream.range(1, 3000).forEach(i -> edit.set("/l/" + i + "/note", "F" + i)));
    merged();
    assertThat(rows(a))
        .hasSize(2999)
        .allMatch(row -> row.getAsJsonObject().get("frame").equals(noteOf(row)));
  }

  @Test
  void anEditToALongTextSurvivesASaveThatChangesThousandsOfOtherWords() {
    start("{'t':''}");
    a.edit(edit -> edit.splice("/t", 0, 0, readings("sound")));
    merged();
    a.put("{'t':'" + readings("pitted") + "'}");
    b.put("{'t':'" + readings("sound").replace("F700 ", "F700b ") + "'}");
    merged();
    assertThat(a.string("/t")).isEqualTo(readings("pitted").replace("F700 ", "F700b "));
  }

  @Test
  void anEditToARowThatASaveKeptNeverLandsOnAnotherOrVanishes() {
    Seeds.forEach(400, this::saveWhileEveryRowIsNoted);
  }

  private void saveWhileEveryRowIsNoted(Random random) {
    BiConsumer<JsonObject, Integer> naming = NAMINGS.get(random.nextInt(NAMINGS.size()));
    int count = 1 + random.nextInt(random.nextBoolean() ? 4 : 40);
    List<JsonObject> rows = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      rows.add(row(naming, n, random));
    }
    start(document(rows));
    b.edit(edit -> IntStream.range(0, count).forEach(n -> edit.set("/l/" + n + "/note", n)));
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    for (int step = random.nextInt(2 * count); step >= 0 && !numbers.isEmpty(); step--) {
      int at = random.nextInt(numbers.size());
      switch (random.nextInt(5)) {
        case 0 -> numbers.remove(at);
        case 1 -> numbers.add(random.nextInt(numbers.size()), numbers.remove(at));
        case 2 -> {
          numbers.add(at, rows.size());
          rows.add(row(naming, rows.size(), random));
        }
        default -> rows.set(numbers.get(at), row(naming, numbers.get(at), random));
      }
    }
    List<JsonObject> saved = numbers.stream().map(rows::get).toList();
    a.put(document(saved));
    numbers.stream().filter(n -> n < count).forEach(n -> rows.get(n).addProperty("note", n));
    assertThat(merged()).isEqualTo(document(saved));
  }

  private static JsonObject row(BiConsumer<JsonObject, Integer> naming, int n, Random random) {
    JsonObject row = new JsonObject();
    naming.accept(row, n);
    row.addProperty("mm", 9 + random.nextInt(4));
    row.addProperty("state", random.nextBoolean() ? "sound" : "pitted");
    return row;
  }

  private static String document(List<JsonObject> rows) {
    return Json.print(Json.parse("{\"l\":" + rows + "}")).replace('"', '\'');
  }

  private static String frames(int first, int everyOther) {
    return IntStream.range(first, 3000)
        .mapToObj(i -> "{'frame':'F" + i + "','mm':" + (i % 2 == 0 ? 12 : everyOther) + "}")
        .collect(Collectors.joining(",", "{'l':[", "]}"));
  }

  private static String readings(String state) {
    return IntStream.range(0, 1500)
        .mapToObj(i -> "F" + i + " is " + state + ". ")
        .collect(Collectors.joining());
  }

  private static JsonArray rows(Device device) {
    return device.document.value().getAsJsonArray("l");
  }

  private static JsonElement noteOf(JsonElement row) {
    return row.getAsJsonObject().get("note");
  }
}
