package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.Revision;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three devices edit, undo, redo, restart and sync at random. Each edit writes a word that no other
 * has, so the model is the words that each change added and took away. {@code -Dundo.seeds=N} runs
 * more seeds.
 */
@Tag("slow")
class UndoModelTest {
  private static final Pattern WORD = Pattern.compile("W[0-9]+");
  private static final int STEPS = 24;

  /** A change, with the words that its author saw at its place before and after it. */
  private record Fact(Hash change, String place, List<String> before, List<String> after) {
    List<String> added() {
      return without(after, before);
    }

    List<String> removed() {
      return without(before, after);
    }
  }

  private record Inspector(String name, Tablet tablet, Deque<Fact> done, Deque<Fact> undone) {
    Document report() {
      return tablet.report();
    }
  }

  private final Office office = new Office(1);
  private final List<Inspector> crew = List.of(inspector("anna"), inspector("bo"), inspector("cy"));
  private final List<Fact> facts = new ArrayList<>();
  private final List<String> story = new ArrayList<>();

  /** What each edit took out of the value, even if a conflict went on offering it. */
  private final Map<Hash, List<String>> erased = new HashMap<>();

  private Inspector inspector(String name) {
    return new Inspector(name, Tablet.join(office, name), new ArrayDeque<>(), new ArrayDeque<>());
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("undo.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theUndoOfAFieldIsExactOrRefused(int seed) {
    run(new Random(seed), List.of("/a", "/b"), List.of("\"#\""));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soIsThatOfASentenceOrAListItem(int seed) {
    run(new Random(seed), List.of(seed % 2 == 0 ? "/text" : "/list"), List.of());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soIsThatOfAnObjectOrAList(int seed) {
    run(new Random(seed), List.of("/a"), List.of("\"#\"", "{\"#\":true}", "[\"#\"]"));
  }

  private void run(Random random, List<String> places, List<String> values) {
    String start = "{'a':'W900','text':'W901. W902. ','list':['W903','W904']}";
    Hash first = office.report(office.admin).put(start.replace('\'', '"'));
    syncAll();
    places.forEach(place -> facts.add(new Fact(first, place, List.of(), seen(crew.get(0), place))));
    for (int step = 0; step < STEPS; step++) {
      Inspector one = crew.get(random.nextInt(crew.size()));
      int choice = random.nextInt(10);
      if (choice < 3) {
        Inspector other = crew.get((crew.indexOf(one) + 1 + random.nextInt(2)) % crew.size());
        story.add(one.name + " pulls from " + other.name);
        one.tablet.restart();
        one.tablet.pullFrom(other.tablet);
      } else if (choice < 6 && !one.done.isEmpty()) {
        takeBack(one, one.report()::undo, one.done, one.undone);
      } else if (choice < 7 && !one.undone.isEmpty()) {
        takeBack(one, one.report()::redo, one.undone, one.done);
      } else {
        String place = places.get(random.nextInt(places.size()));
        Consumer<Transaction> edit = edit(one, place, "W" + step, values, random);
        List<String> shown = shown(one, place);
        Fact fact = write(one, place, () -> one.report().edit(edit));
        erased.put(fact.change, without(shown, shown(one, place)));
        one.done.push(fact);
        one.undone.clear();
      }
      story.add("    " + one.report().json());
      places.forEach(place -> check(one, place));
    }
    syncAll();
    crew.forEach(one -> places.forEach(place -> check(one, place)));
    assertThat(crew.stream().map(each -> each.report().json()).distinct()).hasSize(1);
    assertThat(crew.stream().map(each -> each.report().conflicts()).distinct()).hasSize(1);
  }

  private void syncAll() {
    crew.forEach(one -> crew.forEach(other -> one.tablet.pullFrom(other.tablet)));
  }

  private static Consumer<Transaction> edit(
      Inspector one, String place, String word, List<String> values, Random random) {
    List<String> shown = shown(one, place);
    int at = random.nextInt(shown.size() + 1);
    boolean removes = at < shown.size() && random.nextBoolean();
    if (place.equals("/text")) {
      int from = shown.subList(0, at).stream().mapToInt(each -> each.length() + 2).sum();
      return removes
          ? edit -> edit.splice(place, from, shown.get(at).length() + 2, "")
          : edit -> edit.splice(place, from, 0, word + ". ");
    } else if (place.equals("/list")) {
      return removes
          ? edit -> edit.remove(place + "/" + at)
          : edit -> edit.insert(place, at, new JsonPrimitive(word));
    }
    JsonElement value = Json.parse(values.get(random.nextInt(values.size())).replace("#", word));
    return removes ? edit -> edit.remove(place) : edit -> edit.set(place, value);
  }

  private Fact write(Inspector one, String place, Supplier<Hash> write) {
    List<String> before = seen(one, place);
    JsonObject rest = rest(one, place);
    Fact fact = new Fact(write.get(), place, before, seen(one, place));
    facts.add(fact);
    story.add(one.name + " adds " + fact.added() + " and removes " + fact.removed());
    assertThat(rest(one, place)).as(this::story).isEqualTo(rest);
    return fact;
  }

  private void takeBack(Inspector one, Supplier<Hash> undo, Deque<Fact> from, Deque<Fact> to) {
    Fact edit = from.pop();
    List<Hash> heads = one.report().heads();
    story.add(one.name + " takes back " + edit.before + " to " + edit.after);
    try {
      Fact back = write(one, edit.place, undo);
      to.push(back);
      assertThat(back.after).as(this::story).containsAll(edit.removed());
      assertThat(back.added()).as(this::story).isSubsetOf(edit.before);
      assertThat(back.removed()).as(this::story).isSubsetOf(edit.after);
      if (edit.after.equals(back.before) && conflicts(one, edit.place).isEmpty()) {
        assertThat(back.after).as(this::story).isEqualTo(edit.before);
      }
    } catch (UndoRefusedException refusal) {
      story.add("    refused: " + refusal.reason());
      assertThat(one.report().heads()).isEqualTo(heads);
      if (heads.equals(List.of(edit.change))) {
        assertThat(refusal.reason())
            .as(this::story)
            .isNotEqualTo(UndoRefusedException.Reason.CHANGED);
      }
    }
  }

  /** Nothing is written unasked, and no word is lost, made up, or doubled without a conflict. */
  private void check(Inspector one, String place) {
    List<Hash> known = one.report().history().stream().map(Revision::id).toList();
    assertThat(known).isSubsetOf(facts.stream().map(Fact::change).toList());
    Set<String> written = new HashSet<>();
    List<String> removed = new ArrayList<>();
    for (Fact fact : facts) {
      if (fact.place.equals(place) && known.contains(fact.change)) {
        written.addAll(fact.added());
        removed.addAll(fact.removed());
        removed.addAll(erased.getOrDefault(fact.change, List.of()));
      }
    }
    List<String> kept = without(List.copyOf(written), removed);
    assertThat(seen(one, place)).as(this::story).containsAll(kept).isSubsetOf(written);
    if (conflicts(one, place).isEmpty()) {
      assertThat(shown(one, place)).as(this::story).doesNotHaveDuplicates();
    }
    assertThat(one.report().canUndo()).isEqualTo(!one.done.isEmpty());
    assertThat(one.report().canRedo()).isEqualTo(!one.undone.isEmpty());
  }

  private String story() {
    return String.join("\n", story);
  }

  private static JsonObject rest(Inspector one, String place) {
    JsonObject value = one.report().read();
    value.remove(place.substring(1));
    return value;
  }

  /** The words that show at a place, and then those that only its conflicts offer. */
  private static List<String> seen(Inspector one, String place) {
    List<String> words = new ArrayList<>(shown(one, place));
    conflicts(one, place).stream()
        .flatMap(conflict -> conflict.values().stream())
        .flatMap(outcome -> words(outcome.value()).stream())
        .filter(word -> !words.contains(word))
        .forEach(words::add);
    return words;
  }

  private static List<Conflict> conflicts(Inspector one, String place) {
    return one.report().conflicts().stream()
        .filter(conflict -> conflict.pointer().startsWith(place))
        .toList();
  }

  private static List<String> shown(Inspector one, String place) {
    return one.report().get(place).map(UndoModelTest::words).orElse(List.of());
  }

  private static List<String> words(JsonElement value) {
    return WORD.matcher(value.toString()).results().map(MatchResult::group).toList();
  }

  private static List<String> without(List<String> words, List<String> others) {
    List<String> left = new ArrayList<>(words);
    others.forEach(left::remove);
    return left;
  }
}
