package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import org.blindrelay.merge.WordLedger.Act;

/** Makes random steps of a JSON Patch, in single quotes, that edit a report by whole words. */
final class WordEdits {
  private final WordLedger ledger;

  /** The member that numbers the rows. Unless it is {@code id}, the merge sees rows without ids. */
  private final String rowKey;

  private final boolean editsRows;
  private int rows;

  WordEdits(WordLedger ledger, String rowKey, boolean editsRows) {
    this.ledger = ledger;
    this.rowKey = rowKey;
    this.editsRows = editsRows;
  }

  String firstReport(Act act) {
    String notes = ledger.newWord(act, "/notes") + ledger.newWord(act, "/notes");
    return "{'notes':'%s','tanks':[%s,%s]}"
        .formatted(notes, newRow(act, "note", "state"), newRow(act, "note"));
  }

  String next(JsonObject report, Act act, Random random) {
    return editsRows
        ? editRows(report.getAsJsonArray("tanks"), act, random)
        : editText("/notes", "/notes", report.get("notes"), act, random);
  }

  private String newRow(Act act, String... members) {
    StringBuilder row = new StringBuilder("{'" + rowKey + "':" + ++rows);
    for (String member : members) {
      row.append(
          ",'%s':'%s'".formatted(member, ledger.newWord(act, "/tanks/" + rows + "/" + member)));
    }
    return row + "}";
  }

  private String editRows(JsonArray tanks, Act act, Random random) {
    if (tanks.isEmpty() || random.nextInt(12) == 0) {
      return "{'op':'add','path':'/tanks/%s','value':%s}"
          .formatted(random.nextInt(tanks.size() + 1), newRow(act, "note"));
    }
    int index = random.nextBoolean() ? 0 : random.nextInt(tanks.size());
    JsonObject row = tanks.get(index).getAsJsonObject();
    String pointer = "/tanks/" + index;
    String place = "/tanks/" + row.get(rowKey);
    int kind = random.nextInt(10);
    if (kind < 3) {
      return remove(pointer, place, act);
    } else if (kind == 3) {
      return "{'op':'move','from':'%s','path':'/tanks/%s'}"
          .formatted(pointer, random.nextInt(tanks.size()));
    }
    String member = random.nextInt(3) == 0 ? "state" : "note";
    return kind == 4 && row.has(member)
        ? remove(pointer + "/" + member, place + "/" + member, act)
        : editText(pointer + "/" + member, place + "/" + member, row.get(member), act, random);
  }

  private static String remove(String pointer, String place, Act act) {
    act.clears = place;
    return "{'op':'remove','path':'%s'}".formatted(pointer);
  }

  private String editText(String pointer, String place, JsonElement text, Act act, Random random) {
    if (text == null || random.nextInt(3) == 0) {
      act.clears = place;
      return "{'op':'add','path':'%s','value':'%s'}".formatted(pointer, ledger.newWord(act, place));
    }
    act.typesIn = place;
    List<MatchResult> words = WordLedger.WORD.matcher(text.getAsString()).results().toList();
    int word = random.nextInt(words.size() + 1);
    int at = word < words.size() ? words.get(word).start() : text.getAsString().length();
    boolean erases = word < words.size() && random.nextInt(3) == 0;
    return "{'op':'splice','path':'%s','at':%s,'delete':%s,'insert':'%s'}"
        .formatted(
            pointer,
            at,
            erases ? words.get(word).end() - at : 0,
            erases ? "" : ledger.newWord(act, place));
  }
}
