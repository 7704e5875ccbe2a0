package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.client.Document;
import org.blindrelay.client.Revision;
import org.blindrelay.client.documents.UndoModel.Fact;
import org.blindrelay.client.documents.UndoModel.Kind;
import org.blindrelay.client.internal.Office;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three devices edit, undo, redo and sync at random, and must show what {@link UndoModel} does:
 * after each undo or redo, and when all have synced. In between, a conflict may offer it instead.
 * {@code -Dundo.seeds=N} runs more seeds.
 */
class UndoModelTest {
  private static final List<String> FIELDS = List.of("/a", "/b");
  private static final List<String> SEQUENCES = List.of("/text", "/list");
  private static final int STEPS = 24;

  private record Inspector(String name, Tablet tablet, Deque<Fact> done, Deque<Fact> undone) {
    Document report() {
      return tablet.report();
    }
  }

  private final Office office = new Office(1);
  private final UndoModel model = new UndoModel();
  private final List<Inspector> crew = List.of(inspector("anna"), inspector("bo"), inspector("cy"));
  private final List<String> story = new ArrayList<>();
  private int made;
  private boolean writesContainers;

  private Inspector inspector(String name) {
    return new Inspector(name, Tablet.join(office, name), new ArrayDeque<>(), new ArrayDeque<>());
  }

  static IntStream seeds() {
    IntStream onceFailed = IntStream.of(175, 254, 273);
    return IntStream.concat(IntStream.range(0, Integer.getInteger("undo.seeds", 100)), onceFailed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void fieldsAreAsIfTheUndoneEditsHadNeverBeenMade(int seed) {
    run(new Random(seed), FIELDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soAreTheCharactersOfATextAndTheItemsOfAList(int seed) {
    run(new Random(seed), List.of(SEQUENCES.get(seed % 2)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soAreConflictsOverObjectsListsTextsAndIncrements(int seed) {
    writesContainers = true;
    run(new Random(seed), FIELDS.subList(0, 1));
  }

  private void run(Random random, List<String> places) {
    Hash first = crew.get(0).report().put("{\"a\": 12, \"text\": \"xy\", \"list\": [\"x\",\"y\"]}");
    model.facts.add(new Fact(first, 0, Set.of(), Kind.WRITE, "/a", "12"));
    for (String place : SEQUENCES) {
      model.facts.add(new Fact(first, 0, Set.of(), Kind.ADD, place, "x"));
      model.facts.add(new Fact(first, 0, Set.of(), Kind.ADD, place, "y"));
    }
    syncAll();
    for (int step = 0; step < STEPS; step++) {
      Inspector one = crew.get(random.nextInt(crew.size()));
      int choice = random.nextInt(10);
      if (choice < 3) {
        Inspector other = crew.get((crew.indexOf(one) + 1 + random.nextInt(2)) % crew.size());
        story.add(one.name + " pulls from " + other.name);
        one.tablet.pullFrom(other.tablet);
      } else if (choice < 6 && !one.done.isEmpty()) {
        flip(one, "undoes", one.report().undo(), one.done, one.undone);
      } else if (choice < 7 && !one.undone.isEmpty()) {
        flip(one, "redoes", one.report().redo(), one.undone, one.done);
      } else {
        edit(one, places.get(random.nextInt(places.size())), random);
      }
      story.add("    " + one.report().json());
      checkRightOrInConflict(one);
    }
    syncAll();
    crew.forEach(this::check);
    assertThat(crew.stream().map(each -> each.report().json()).distinct()).hasSize(1);
  }

  /** Until no device has anything new, which must not take long. */
  private void syncAll() {
    for (int round = 0; round < 4; round++) {
      crew.forEach(one -> crew.forEach(other -> one.tablet.pullFrom(other.tablet)));
      if (crew.stream().map(each -> each.report().heads()).distinct().count() == 1) {
        return;
      }
    }
    throw new AssertionError("the devices go on writing");
  }

  private void flip(Inspector one, String verb, Hash change, Deque<Fact> from, Deque<Fact> to) {
    to.push(from.pop());
    model.switches.add(new UndoModel.Switch(change, to.peek()));
    story.add(one.name + " " + verb + " " + to.peek().kind() + " " + to.peek().value());
    check(one);
  }

  private void edit(Inspector one, String place, Random random) {
    JsonElement present = one.report().get(place).orElse(null);
    int choice = random.nextInt(6);
    made++;
    if (SEQUENCES.contains(place)) {
      editSequence(one, place, random);
    } else if (choice < 2 && present instanceof JsonPrimitive value && value.isNumber()) {
      commit(one, Kind.INCREMENT, place, "" + made, edit -> edit.increment(place, made));
    } else if (choice == 2 && present != null) {
      commit(one, Kind.REMOVE, place, "", edit -> edit.remove(place));
    } else if (writesContainers && choice != 3) {
      writeContainer(one, place, random);
    } else {
      String value = choice == 3 ? "\"note " + made + "\"" : "" + made * 1000;
      commit(one, Kind.WRITE, place, value, edit -> edit.set(place, Json.parse(value)));
    }
  }

  private void writeContainer(Inspector one, String place, Random random) {
    String value =
        List.of("{\"key#\":true}", "[\"item#\"]", "text# ", "#000")
            .get(random.nextInt(4))
            .replace("#", "" + made);
    Consumer<Transaction> write =
        edit -> {
          if (value.startsWith("text")) {
            edit.set(place, "");
            edit.splice(place, 0, 0, value);
          } else {
            edit.set(place, Json.parse(value));
          }
        };
    commit(one, Kind.WRITE, place, value, write);
  }

  private void editSequence(Inspector one, String place, Random random) {
    List<String> shown = elements(one, place);
    boolean isText = place.equals("/text");
    int at = random.nextInt(shown.size() + 1);
    String fresh = Character.toString('@' + made);
    if (at < shown.size() && random.nextBoolean()) {
      Consumer<Transaction> drop =
          isText ? edit -> edit.splice(place, at, 1, "") : edit -> edit.remove(place + "/" + at);
      boolean isDouble = Collections.frequency(shown, shown.get(at)) > 1;
      commit(one, isDouble ? Kind.DROP_DOUBLE : Kind.DROP, place, shown.get(at), drop);
    } else {
      Consumer<Transaction> add =
          isText
              ? edit -> edit.splice(place, at, 0, fresh)
              : edit -> edit.insert(place, at, new JsonPrimitive(fresh));
      commit(one, Kind.ADD, place, fresh, add);
    }
  }

  private void commit(
      Inspector one, Kind kind, String place, String value, Consumer<Transaction> edit) {
    Set<Hash> past = depths(one).keySet();
    Hash change = one.report().edit(edit);
    Fact fact = new Fact(change, depths(one).get(change), past, kind, place, value);
    model.facts.add(fact);
    one.done.push(fact);
    one.undone.clear();
    story.add(one.name + ": " + kind + " " + place + " " + value);
  }

  private void check(Inspector one) {
    Set<Hash> known = depths(one).keySet();
    String how = String.join("\n", story);
    for (String field : FIELDS) {
      assertThat(one.report().get(field).map(UndoModelTest::plain).orElse("none"))
          .as("%s on %s after%n%s%n", field, one.name, how)
          .isEqualTo(model.field(field, known));
      List<String> offered = new ArrayList<>();
      one.report().conflicts().stream()
          .filter(conflict -> conflict.pointer().equals(field))
          .forEach(conflict -> conflict.values().forEach(each -> offered.add(plain(each.value()))));
      var offers = assertThat(offered).as("conflict on %s after%n%s%n", one.name, how);
      if (!model.isContested(field, known)) {
        offers.isEmpty();
      } else if (model.outcomes(field, known).size() > 1) {
        offers.containsAll(model.outcomes(field, known));
      }
      if (model.hidesIncrement(field, known)) {
        offers.anyMatch(UndoModel::isNumber);
      }
    }
    for (String place : SEQUENCES) {
      assertThat(elements(one, place))
          .as("%s on %s after%n%s%n", place, one.name, how)
          .containsExactlyInAnyOrderElementsOf(model.elements(place, known));
    }
  }

  /** A device that has undone nothing writes no correction, and may have to wait for one. */
  private void checkRightOrInConflict(Inspector one) {
    Set<Hash> known = depths(one).keySet();
    String how = String.join("\n", story);
    for (String field : FIELDS) {
      assertThat(outcomes(one, field).map(value -> value.map(UndoModelTest::plain).orElse("none")))
          .as("%s on %s after%n%s%n", field, one.name, how)
          .contains(model.field(field, known));
    }
    for (String place : SEQUENCES) {
      assertThat(outcomes(one, place).flatMap(Optional::stream).map(UndoModelTest::elements))
          .as("%s on %s after%n%s%n", place, one.name, how)
          .anySatisfy(
              each ->
                  assertThat(each)
                      .containsExactlyInAnyOrderElementsOf(model.elements(place, known)));
    }
  }

  /** What shows at a place, and what the conflicts there and over its members offer. */
  private static Stream<Optional<JsonElement>> outcomes(Inspector one, String place) {
    return Stream.concat(
        Stream.of(one.report().get(place), withoutRemovableMembers(one, place)),
        one.report().conflicts().stream()
            .filter(conflict -> conflict.pointer().equals(place))
            .flatMap(conflict -> conflict.values().stream())
            .map(each -> Optional.of(each.value()).filter(value -> !each.removed())));
  }

  private static Optional<JsonElement> withoutRemovableMembers(Inspector one, String place) {
    Optional<JsonElement> value = one.report().get(place).map(JsonElement::deepCopy);
    if (value.orElse(null) instanceof JsonObject object) {
      one.report().conflicts().stream()
          .filter(conflict -> conflict.pointer().startsWith(place + "/"))
          .filter(conflict -> conflict.values().stream().anyMatch(each -> each.removed()))
          .forEach(conflict -> object.remove(conflict.pointer().substring(place.length() + 1)));
    }
    return value;
  }

  private static String plain(JsonElement value) {
    return UndoModel.plain(Json.print(value));
  }

  private static List<String> elements(Inspector one, String place) {
    return elements(one.report().get(place).orElseThrow());
  }

  private static List<String> elements(JsonElement value) {
    return value.isJsonArray()
        ? value.getAsJsonArray().asList().stream().map(JsonElement::getAsString).toList()
        : value.getAsString().chars().mapToObj(Character::toString).toList();
  }

  private static Map<Hash, Integer> depths(Inspector one) {
    Map<Hash, Integer> depths = new HashMap<>();
    for (Revision revision : one.report().history()) {
      depths.put(
          revision.id(),
          1 + revision.dependencies().stream().mapToInt(depths::get).max().orElse(-1));
    }
    return depths;
  }
}
