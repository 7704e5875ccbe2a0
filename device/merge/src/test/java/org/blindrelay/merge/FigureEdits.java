package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Random edits of a report whose sentences have figures, which it changes a character at a time.
 */
final class FigureEdits {
  private static final List<String> FIGURES =
      List.of("12", "3/4", "10:30", "1 200", "2027-03-15", "5", "1.5");
  private static final List<String> VERDICTS =
      List.of("sound", "pitted", "cracked", "not sound", "unsound");
  private static final List<String> UNITS = List.of("mm", "cm", "m");

  /** As a user would see one, with whatever a merge has run into it. */
  private static final Pattern SENTENCE = Pattern.compile("\\S(?:[^.]|\\.(?!\\s+S|\\s*$))*+\\.?");

  private static final Pattern DIGIT = Pattern.compile("[0-9]");
  private static final Pattern VERDICT = Pattern.compile("(not |un)?sound|pitted|cracked");
  private static final Pattern UNIT = Pattern.compile("[mc]?m(?=\\.)");

  sealed interface Edit {
    /** One step of a JSON patch, with single quotes. */
    String step();
  }

  /** The cell, if any, is what the user knowingly overwrites, with all that is in it. */
  record Write(String step, String cell) implements Edit {}

  record Splice(String pointer, int at, int erased, String typed) implements Edit {
    boolean erasesSentenceOf(String note) {
      return typed.isEmpty()
          && SENTENCE
              .matcher(note)
              .results()
              .anyMatch(one -> at <= one.start() && one.end() <= at + erased);
    }

    @Override
    public String step() {
      return "{'op':'splice','path':'%s','at':%s,'delete':%s,'insert':'%s'}"
          .formatted(pointer, at, erased, typed);
    }
  }

  private final String rowKey;
  private final int tenthsInRows;
  private int sentences = 6;
  private int rows = 2;

  FigureEdits(String rowKey, int tenthsInRows) {
    this.rowKey = rowKey;
    this.tenthsInRows = tenthsInRows;
  }

  String firstReport() {
    return """
        {'mm':12,'note':'Sa sound at 12 mm. Sb pitted at 3/4 cm. Sc sound at 10:30 m.','tanks':[
          {'id':1,'mm':7,'note':'Sd sound at 125 mm. Se pitted at 5 mm.'},
          {'id':2,'note':'Sf sound at 1 200 mm.'}]}"""
        .replace("'id'", "'" + rowKey + "'");
  }

  /** Null if the edit that it drew would change nothing. */
  Edit next(JsonObject report, Random random) {
    if (random.nextInt(10) >= tenthsInRows) {
      return editMember(report, "", "", random);
    }
    JsonArray tanks = report.getAsJsonArray("tanks");
    if (tanks.isEmpty() || random.nextInt(12) == 0) {
      String pointer = "/tanks/" + random.nextInt(tanks.size() + 1);
      return add(
          pointer, "{'%s':%s,'note':'%s'}".formatted(rowKey, ++rows, sentence(random)), null);
    }
    int index = random.nextBoolean() ? 0 : random.nextInt(tanks.size());
    JsonObject row = tanks.get(index).getAsJsonObject();
    String pointer = "/tanks/" + index;
    String cell = "/tanks/" + row.get(rowKey);
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> remove(pointer, cell);
      case 3 -> move(pointer, "/tanks/" + random.nextInt(tanks.size()));
      default -> editMember(row, pointer, cell, random);
    };
  }

  private Edit editMember(
      JsonObject parent, String parentPointer, String parentCell, Random random) {
    String member = random.nextInt(4) == 0 ? "mm" : "note";
    String pointer = parentPointer + "/" + member;
    String cell = parentCell + "/" + member;
    if (parent.has(member) && random.nextInt(16) == 0) {
      return remove(pointer, cell);
    } else if (member.equals("mm")) {
      return add(pointer, "" + random.nextInt(20), cell);
    } else if (!parent.has(member) || random.nextInt(10) == 0) {
      return add(pointer, "'" + sentence(random) + "'", cell);
    }
    return editNote(parent.get(member).getAsString(), pointer, random);
  }

  private Splice editNote(String note, String pointer, Random random) {
    List<MatchResult> all = SENTENCE.matcher(note).results().toList();
    if (all.isEmpty()) {
      return new Splice(pointer, note.length(), 0, sentence(random));
    }
    MatchResult one = all.get(random.nextBoolean() ? all.size() / 2 : random.nextInt(all.size()));
    int kind = random.nextInt(10);
    return switch (kind) {
      case 0 -> new Splice(pointer, one.start(), 0, sentence(random) + " ");
      case 1 -> new Splice(pointer, one.end(), 0, " " + sentence(random));
      case 2, 3 -> {
        boolean takesNextSpace = one.end() < note.length() && (kind == 2 || one.start() == 0);
        int from = takesNextSpace ? one.start() : Math.max(one.start() - 1, 0);
        yield new Splice(pointer, from, one.end() + (takesNextSpace ? 1 : 0) - from, "");
      }
      default -> editSentence(note, one, kind, pointer, random);
    };
  }

  private static Splice editSentence(
      String note, MatchResult sentence, int kind, String pointer, Random random) {
    Pattern target = kind < 8 ? DIGIT : (kind == 8 ? VERDICT : UNIT);
    int afterLabel = Math.min(sentence.start() + 3, sentence.end());
    List<MatchResult> parts =
        target.matcher(note).region(afterLabel, sentence.end()).results().toList();
    if (parts.isEmpty()) {
      return null;
    }
    MatchResult part = pick(parts, random);
    String old = part.group();
    String digit = "" + random.nextInt(10);
    String now =
        switch (kind) {
          case 4, 5 -> digit;
          case 6 -> random.nextInt(3) == 0 ? "-" + old : old + digit;
          case 7 -> Character.isDigit(note.charAt(part.start() - 1)) ? "" : digit;
          case 8 -> pick(VERDICTS, random);
          default -> pick(UNITS, random);
        };
    return old.equals(now) ? null : smallestSplice(pointer, part.start(), old, now);
  }

  /** Replaces only the characters that differ, as the app does. */
  static Splice smallestSplice(String pointer, int at, String old, String now) {
    int shorter = Math.min(old.length(), now.length());
    int head = 0;
    while (head < shorter && old.charAt(head) == now.charAt(head)) {
      head++;
    }
    int tail = 0;
    while (head + tail < shorter && old.endsWith(now.substring(now.length() - tail - 1))) {
      tail++;
    }
    return new Splice(
        pointer, at + head, old.length() - head - tail, now.substring(head, now.length() - tail));
  }

  private String sentence(Random random) {
    String label = (sentences < 26 ? "S" : "Sz") + (char) ('a' + sentences++ % 26);
    return "%s %s at %s %s."
        .formatted(label, pick(VERDICTS, random), pick(FIGURES, random), pick(UNITS, random));
  }

  private static Write add(String pointer, String value, String cell) {
    return new Write("{'op':'add','path':'%s','value':%s}".formatted(pointer, value), cell);
  }

  private static Write remove(String pointer, String cell) {
    return new Write("{'op':'remove','path':'%s'}".formatted(pointer), cell);
  }

  private static Write move(String from, String to) {
    return new Write("{'op':'move','from':'%s','path':'%s'}".formatted(from, to), null);
  }

  private static <T> T pick(List<T> from, Random random) {
    return from.get(random.nextInt(from.size()));
  }
}
