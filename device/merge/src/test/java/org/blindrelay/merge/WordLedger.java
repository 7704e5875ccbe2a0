package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;

/**
 * Judges a document whose texts are made of words that were each written once. It knows no merge
 * rule: only what each author could see before an act and after it.
 */
final class WordLedger {
  static final Pattern WORD = Pattern.compile("w[0-9]+ ");
  private static final Pattern ROW_NUMBER = Pattern.compile(":([0-9]+)");

  /** An edit, a choice or a going back. */
  static final class Act {
    /** Whether it is a choice or a going back, which write old words anew. */
    final boolean rewrites;

    Hash change;

    /** False while it is undone. */
    boolean stands = true;

    /** What it overwrites or removes, and the text that it types in. Rows are named by number. */
    String clears = "nothing";

    String typesIn = "nothing";

    /** The words that need not be shown or offered while it stands. */
    final Set<String> replaced = new HashSet<>();

    /** Those of them that it took out of the value, and that must not show again. */
    private final Set<String> removed = new HashSet<>();

    Act(boolean rewrites) {
      this.rewrites = rewrites;
    }
  }

  /** The words in a device's value, and those in its value or in an outcome of a conflict. */
  record View(String json, List<String> shown, List<String> offered) {
    View(Device device) {
      this(device.json(), words(device.json()), words(device.view()));
    }

    /** More than one if the word's row shows twice. */
    long textsWith(String word) {
      return Stream.of(json.split("'")).filter(text -> text.contains(word)).count();
    }
  }

  private record Birth(Act act, String place) {
    String row() {
      return place.substring(0, place.lastIndexOf('/'));
    }
  }

  final List<Act> acts = new ArrayList<>();
  private final Map<String, Birth> births = new TreeMap<>();

  /** Those that an undo, a choice or a going back wrote anew, which overrules a removal. */
  private final Set<String> restored = new HashSet<>();

  /** Those that someone saw twice, and chose or confirmed. */
  private final Set<String> keptTwice = new HashSet<>();

  /** The rows that someone saw twice, and chose or confirmed. Each copy may get a word back. */
  private final Set<String> rowsKeptTwice = new HashSet<>();

  /** The broken words of each merged text that someone chose or confirmed as it read. */
  private final Set<String> keptFragments = new HashSet<>(Set.of(""));

  /** Those of each text that some device has shown. A choice excuses no others. */
  private final Set<String> shownFragments = new HashSet<>();

  static List<String> words(Object printable) {
    return WORD.matcher(printable.toString()).results().map(MatchResult::group).toList();
  }

  String newWord(Act act, String place) {
    String word = "w" + (births.size() + 1) + " ";
    births.put(word, new Birth(act, place));
    return word;
  }

  /** Call it once the act's change is made. */
  void add(Act act, Device author, View before) {
    View after = new View(author);
    births.forEach(
        (word, birth) -> {
          boolean wasOffered = before.offered.contains(word);
          // What was out of sight need not come back over later typing, or a later choice.
          boolean isAimedAt =
              (birth.place + "/").startsWith(act.clears + "/")
                  || (!wasOffered && (act.rewrites || birth.place.equals(act.typesIn)));
          if (List.of(act.clears, act.typesIn).contains(birth.place)
              && after.textsWith(word) < before.textsWith(word)) {
            act.replaced.add(word);
          }
          if (!after.shown.contains(word)
              && ((isAimedAt && author.log.containsKey(birth.act.change))
                  || before.shown.contains(word)
                  || (wasOffered && !after.offered.contains(word)))) {
            act.replaced.add(word);
          }
          if (!act.rewrites && before.shown.contains(word) && !after.offered.contains(word)) {
            act.removed.add(word);
          }
        });
    acts.add(act);
  }

  /** Notes that someone asked for this value, or for these words in it. */
  void restore(List<String> wanted) {
    restored.addAll(wanted);
  }

  void keepDoubles(String json) {
    repeated(words(json)).forEach(keptTwice::add);
    repeated(ROW_NUMBER.matcher(json).results().map(row -> "/tanks/" + row.group(1)).toList())
        .forEach(rowsKeptTwice::add);
  }

  private static Stream<String> repeated(List<String> all) {
    return all.stream().filter(each -> Collections.frequency(all, each) > 1);
  }

  /** Call it after every step, or a later choice would excuse a text that had no conflict. */
  void show(JsonObject value, List<Conflict> conflicts) {
    List<String> calmTexts = calmTexts(value, conflicts);
    requireWholeWords(calmTexts);
    requireNoDoubles(calmTexts);
    fragmentsIn(value).forEach(shownFragments::add);
    // Only a text conflict says that its outcomes are mixed.
    conflicts.stream()
        .filter(conflict -> conflict.kind() != Conflict.Kind.TEXT)
        .flatMap(conflict -> conflict.values().stream())
        .flatMap(outcome -> fragmentsIn(outcome.value()))
        .filter(broken -> !broken.isEmpty())
        .forEach(broken -> require(shownFragments.contains(broken), "offered unseen", broken));
  }

  void keepTexts(JsonElement chosen) {
    fragmentsIn(chosen).filter(shownFragments::contains).forEach(keptFragments::add);
  }

  private static Stream<String> fragmentsIn(JsonElement value) {
    return calmTexts(value, List.of()).stream().map(WordLedger::fragmentsOf);
  }

  private static String fragmentsOf(String text) {
    return WORD.matcher(text).replaceAll("").strip();
  }

  private static List<String> calmTexts(JsonElement value, List<Conflict> conflicts) {
    List<String> texts = new ArrayList<>();
    addCalmTexts(value, "", conflicts.stream().map(Conflict::pointer).toList(), texts);
    return texts;
  }

  private void requireWholeWords(List<String> calmTexts) {
    calmTexts.forEach(text -> require(keptFragments.contains(fragmentsOf(text)), "garbled", text));
  }

  private void requireNoDoubles(List<String> calmTexts) {
    List<String> calm = words(calmTexts);
    births.forEach(
        (word, birth) -> {
          long copies =
              rowsKeptTwice.contains(birth.row())
                  ? calmTexts.stream().filter(text -> text.contains(word)).count()
                  : 1;
          boolean isDoubled = Collections.frequency(calm, word) > copies;
          require(!isDoubled || keptTwice.contains(word), "doubled", word);
        });
  }

  /** Throws unless the document is right, given every act. */
  void check(JsonObject value, List<Conflict> conflicts) {
    List<String> offered = words(List.of(value, Device.offers(conflicts)));
    List<String> calmTexts = calmTexts(value, conflicts);
    requireWholeWords(calmTexts);
    requireNoDoubles(calmTexts);
    List<String> calm = words(calmTexts);
    List<Act> standing = acts.stream().filter(act -> act.stands).toList();
    births.forEach(
        (word, birth) -> {
          boolean isDue =
              birth.act.stands && standing.stream().noneMatch(act -> act.replaced.contains(word));
          boolean isGone =
              !birth.act.stands || standing.stream().anyMatch(act -> act.removed.contains(word));
          require(!isDue || offered.contains(word), "lost", word);
          require(!isGone || !calm.contains(word) || restored.contains(word), "returned", word);
        });
  }

  /** Collects the strings that lie in no conflict. */
  private static void addCalmTexts(
      JsonElement value, String pointer, List<String> conflicts, List<String> texts) {
    if (conflicts.contains(pointer)) {
      return;
    }
    if (value instanceof JsonObject object) {
      object
          .asMap()
          .forEach((key, member) -> addCalmTexts(member, pointer + "/" + key, conflicts, texts));
    } else if (value instanceof JsonArray rows) {
      for (int i = 0; i < rows.size(); i++) {
        addCalmTexts(rows.get(i), pointer + "/" + i, conflicts, texts);
      }
    } else if (Json.isString(value)) {
      texts.add(value.getAsString());
    }
  }

  static void require(boolean isRight, String fault, Object about) {
    if (!isRight) {
      throw new IllegalStateException(fault + ": " + about);
    }
  }
}
