package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;

/**
 * The merge rules, stated over the whole set of facts with no concern for speed. It shares no code
 * with the product: it keeps all history, holds each past as a set, and builds real Fugue trees.
 */
final class Model {
  private enum Kind {
    WRITE,
    REMOVE,
    INCREMENT,
    ADOPT,
    CHARACTER,
    ERASE,
    POSITION
  }

  /** One thing that a change did. A path's steps are keys, and the facts that inserted items. */
  static final class Fact {
    Kind kind;
    List<Object> path;
    JsonElement value;
    Hash change;
    int depth;
    int step;
    Set<Fact> past;

    /** The string adopted, the character erased or the item moved. */
    Fact subject;

    Fact parent;
    boolean leftChild;
    boolean keeps;

    /** For the characters of a string that was written whole, in order. */
    final List<Fact> seed = new ArrayList<>();
  }

  private static final Comparator<Fact> ORDER =
      Comparator.<Fact>comparingInt(fact -> fact.depth)
          .thenComparing(fact -> fact.change)
          .thenComparingInt(fact -> fact.step);

  final Set<Fact> facts = new HashSet<>();
  private Hash change;
  private int depth;

  JsonObject value() {
    return map(List.of());
  }

  void perform(RandomEdits.Edit edit, Hash id, int changeDepth) {
    change = id;
    depth = changeDepth;
    if (edit instanceof RandomEdits.Set set) {
      write(path(set.pointer()), set.value());
    } else if (edit instanceof RandomEdits.Remove remove) {
      List<Object> path = path(remove.pointer());
      keep(path.subList(0, path.size() - 1));
      add(Kind.REMOVE, path, null);
    } else if (edit instanceof RandomEdits.Increment increment) {
      add(Kind.INCREMENT, path(increment.pointer()), new JsonPrimitive(increment.by()));
    } else if (edit instanceof RandomEdits.Insert insert) {
      List<Object> path = path(insert.pointer());
      insert(place(Kind.POSITION, path, positions(path), insert.index()), insert.value());
    } else if (edit instanceof RandomEdits.Move move && move.from() != move.to()) {
      List<Object> path = path(move.pointer());
      List<Fact> shown = positions(path);
      int index = move.to() < move.from() ? move.to() : move.to() + 1;
      place(Kind.POSITION, path, shown, index).subject = shown.get(move.from()).subject;
    } else if (edit instanceof RandomEdits.Splice splice
        && (splice.delete() > 0 || !splice.insert().isEmpty())) {
      splice(path(splice.pointer()), splice);
    }
  }

  private void write(List<Object> path, JsonElement value) {
    Fact write = add(Kind.WRITE, path, value);
    if (value instanceof JsonObject object) {
      object.asMap().forEach((key, child) -> write(child(path, key), child));
    } else if (value instanceof JsonArray array) {
      // A list that is written whole is one chain of right children from the root.
      Fact previous = null;
      for (JsonElement item : array) {
        Fact position = add(Kind.POSITION, path, null);
        position.parent = previous;
        previous = insert(position, item);
      }
    } else if (value.getAsJsonPrimitive().isString()) {
      // A seed ends in a character that never shows.
      for (int codePoint : (value.getAsString() + "\0").codePoints().toArray()) {
        Fact character =
            add(Kind.CHARACTER, path, new JsonPrimitive(Character.toString(codePoint)));
        character.parent = write.seed.isEmpty() ? write : write.seed.get(write.seed.size() - 1);
        write.seed.add(character);
      }
    }
  }

  private Fact insert(Fact position, JsonElement value) {
    position.subject = position;
    write(child(position.path, position), value);
    return position;
  }

  /** Taking from a value that has no write left gives it one, which overwrites nothing. */
  private void keep(List<Object> path) {
    if (!path.isEmpty() && winner(path).isEmpty()) {
      JsonElement value = value(path).orElseThrow();
      add(Kind.WRITE, path, value.isJsonPrimitive() ? new JsonPrimitive("") : value).keeps = true;
    }
  }

  private void splice(List<Object> path, RandomEdits.Splice splice) {
    String shown = value(path).orElseThrow().getAsString();
    if (splice.delete() == shown.codePointCount(0, shown.length())) {
      keep(path);
    }
    Optional<Fact> plain = winner(path).filter(write -> !isText(write));
    if (plain.isPresent()) {
      characters(path).forEach(character -> add(Kind.ERASE, path, null).subject = character);
      add(Kind.ADOPT, path, null).subject = plain.get();
    }
    List<Fact> erased = characters(path).subList(splice.at(), splice.at() + splice.delete());
    int index = splice.at() + (splice.delete() > 1 ? 1 : 0);
    for (int codePoint : splice.insert().codePoints().toArray()) {
      place(Kind.CHARACTER, path, characters(path), index++).value =
          new JsonPrimitive(Character.toString(codePoint));
    }
    erased.forEach(character -> add(Kind.ERASE, path, null).subject = character);
  }

  /** Fugue: a right child of the left neighbour if it has none, else a left child of the next. */
  private Fact place(Kind kind, List<Object> path, List<Fact> shown, int index) {
    Fact left = index == 0 ? null : shown.get(index - 1);
    List<Fact> elements = at(kind, path).toList();
    List<Fact> following = new ArrayList<>();
    children(elements, left, false).forEach(child -> walk(elements, child, following));
    Fact element = add(kind, path, null);
    element.leftChild = !following.isEmpty();
    element.parent = element.leftChild ? following.get(0) : left;
    return element;
  }

  private Fact add(Kind kind, List<Object> path, JsonElement value) {
    Fact fact = new Fact();
    fact.kind = kind;
    fact.path = path;
    fact.value = value;
    fact.change = change;
    fact.depth = depth;
    fact.step = facts.size();
    fact.past = Set.copyOf(facts);
    facts.add(fact);
    return fact;
  }

  private List<Object> path(String pointer) {
    List<Object> path = List.of();
    for (String token : pointer.substring(1).split("/", -1)) {
      boolean isIndex = Character.isDigit(token.charAt(0));
      path = child(path, isIndex ? positions(path).get(Integer.parseInt(token)).subject : token);
    }
    return path;
  }

  private static List<Object> child(List<Object> path, Object step) {
    return Stream.concat(path.stream(), Stream.of(step)).toList();
  }

  private static boolean startsWith(List<Object> path, List<Object> prefix) {
    return path.size() >= prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }

  private Stream<Fact> at(Kind kind, List<Object> path) {
    return facts.stream().filter(fact -> fact.kind == kind && fact.path.equals(path));
  }

  private boolean stands(Fact fact) {
    return facts.stream()
        .noneMatch(
            other ->
                (other.kind == Kind.WRITE || other.kind == Kind.REMOVE)
                    && !other.keeps
                    && startsWith(fact.path, other.path)
                    && other.past.contains(fact));
  }

  private Optional<Fact> winner(List<Object> path) {
    return at(Kind.WRITE, path).filter(this::stands).max(ORDER);
  }

  private boolean isText(Fact write) {
    return write.value.equals(new JsonPrimitive(""))
        || at(Kind.ADOPT, write.path).anyMatch(adopt -> adopt.subject == write);
  }

  private Optional<JsonElement> value(List<Object> path) {
    List<Fact> increments = at(Kind.INCREMENT, path).filter(this::stands).toList();
    int sum = increments.stream().mapToInt(increment -> increment.value.getAsInt()).sum();
    Fact winner = winner(path).orElse(null);
    if (winner == null) {
      return Stream.of(
              Optional.of(map(path)).filter(map -> !map.isEmpty()),
              Optional.of(list(path)).filter(list -> !list.isEmpty()),
              Optional.of(text(path)).filter(text -> !text.getAsString().isEmpty()),
              Optional.of(new JsonPrimitive(sum)).filter(unused -> !increments.isEmpty()))
          .<JsonElement>flatMap(Optional::stream)
          .findFirst();
    }
    if (winner.value instanceof JsonPrimitive scalar) {
      JsonElement plain = scalar.isNumber() ? new JsonPrimitive(scalar.getAsInt() + sum) : scalar;
      return Optional.of(isText(winner) ? text(path) : plain);
    }
    return Optional.of(winner.value.isJsonObject() ? map(path) : list(path));
  }

  private JsonObject map(List<Object> path) {
    Set<String> keys = new TreeSet<>();
    for (Fact fact : facts) {
      if (fact.path.size() > path.size()
          && startsWith(fact.path, path)
          && fact.path.get(path.size()) instanceof String key) {
        keys.add(key);
      }
    }
    JsonObject map = new JsonObject();
    keys.forEach(key -> value(child(path, key)).ifPresent(value -> map.add(key, value)));
    return map;
  }

  private JsonArray list(List<Object> path) {
    JsonArray list = new JsonArray();
    positions(path).forEach(position -> list.add(value(child(path, position.subject)).get()));
    return list;
  }

  private JsonPrimitive text(List<Object> path) {
    StringBuilder text = new StringBuilder();
    characters(path).forEach(character -> text.append(character.value.getAsString()));
    return new JsonPrimitive(text.toString());
  }

  private List<Fact> positions(List<Object> path) {
    List<Fact> all = inOrder(at(Kind.POSITION, path).toList(), null);
    return all.stream()
        .filter(
            position ->
                stands(position.subject)
                    && at(Kind.REMOVE, child(path, position.subject)).findAny().isEmpty()
                    && all.stream()
                        .noneMatch(
                            other ->
                                other.subject == position.subject
                                    && ORDER.compare(other, position) > 0))
        .toList();
  }

  private List<Fact> characters(List<Object> path) {
    List<Fact> elements = at(Kind.CHARACTER, path).toList();
    List<Fact> all = inOrder(elements, null);
    at(Kind.ADOPT, path)
        .map(adopt -> adopt.subject)
        .distinct()
        .sorted(ORDER)
        .forEachOrdered(seed -> all.addAll(inOrder(elements, seed)));
    at(Kind.ERASE, path).forEach(erase -> all.remove(erase.subject));
    all.removeIf(character -> character.value.getAsString().equals("\0") || !stands(character));
    return all;
  }

  private static List<Fact> inOrder(List<Fact> elements, Fact root) {
    List<Fact> ordered = new ArrayList<>();
    children(elements, root, false).forEach(child -> walk(elements, child, ordered));
    return ordered;
  }

  private static void walk(List<Fact> elements, Fact element, List<Fact> ordered) {
    children(elements, element, true).forEach(child -> walk(elements, child, ordered));
    ordered.add(element);
    children(elements, element, false).forEach(child -> walk(elements, child, ordered));
  }

  private static List<Fact> children(List<Fact> elements, Fact parent, boolean left) {
    return elements.stream()
        .filter(element -> element.parent == parent && element.leftChild == left)
        .sorted(ORDER)
        .toList();
  }
}
