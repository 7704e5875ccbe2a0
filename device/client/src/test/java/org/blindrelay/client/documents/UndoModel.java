package org.blindrelay.client.documents;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;

/**
 * What a document should show: the merge of the edits that are not undone, as if the others had
 * never been made. It shares no code with the product, and an undo is only a switch in it.
 *
 * <p>Every character and list item is unique, so it is known by what it is.
 */
final class UndoModel {
  private static final Pattern PART = Pattern.compile("(key|item|text)[0-9]+");

  enum Kind {
    WRITE,
    REMOVE,
    INCREMENT,
    ADD,
    DROP,
    /** Removes one of two copies, which leaves the element. */
    DROP_DOUBLE
  }

  /**
   * One edit of a field, or of the elements of a text or list.
   *
   * @param past the changes that its author had
   */
  record Fact(Hash change, int depth, Set<Hash> past, Kind kind, String field, String value) {}

  /** An undo or a redo. */
  record Switch(Hash change, Fact fact) {}

  final List<Fact> facts = new ArrayList<>();
  final List<Switch> switches = new ArrayList<>();

  /** The field's value in its {@link #plain} form, or "none", on a device with these changes. */
  String field(String field, Set<Hash> known) {
    List<Fact> live = live(field, known);
    return live.stream()
        .filter(fact -> fact.kind == Kind.WRITE)
        .max(Comparator.comparingInt(Fact::depth).thenComparing(Fact::change))
        .map(fact -> outcome(fact, live))
        .orElse(live.isEmpty() ? "none" : "" + sum(live));
  }

  /** What the field would be, for each of the writes that nobody has overwritten. */
  Set<String> outcomes(String field, Set<Hash> known) {
    List<Fact> live = live(field, known);
    return live.stream()
        .filter(fact -> fact.kind == Kind.WRITE)
        .map(fact -> outcome(fact, live))
        .collect(toSet());
  }

  /** Whether an increment stands, while the field shows no number. */
  boolean hidesIncrement(String field, Set<Hash> known) {
    return live(field, known).stream().anyMatch(fact -> fact.kind == Kind.INCREMENT)
        && !isNumber(field(field, known));
  }

  /** Whether the field has competing edits that are not undone. */
  boolean isContested(String field, Set<Hash> known) {
    int outcomes = outcomes(field, known).size();
    return outcomes > 1
        || hidesIncrement(field, known)
        || (outcomes == 0 && !live(field, known).isEmpty())
        || live(field, known).stream().filter(fact -> fact.value.contains("text")).count() > 1;
  }

  /** JSON as it is; but of objects, lists and shared texts, only their parts in order. */
  static String plain(String json) {
    List<String> parts = PART.matcher(json).results().map(MatchResult::group).sorted().toList();
    return parts.isEmpty() ? json : parts.toString();
  }

  static boolean isNumber(String json) {
    return json.matches("[0-9]+");
  }

  /** Objects that are written at once are one object, and so are lists, and shared texts. */
  private static String outcome(Fact write, List<Fact> live) {
    Matcher part = PART.matcher(write.value);
    if (part.find()) {
      Stream<String> values = live.stream().map(Fact::value);
      return plain(values.filter(value -> value.contains(part.group(1))).collect(joining()));
    }
    return isNumber(write.value) ? "" + (number(write) + sum(live)) : write.value;
  }

  private static int sum(List<Fact> live) {
    return live.stream().filter(f -> f.kind == Kind.INCREMENT).mapToInt(UndoModel::number).sum();
  }

  Set<String> elements(String field, Set<Hash> known) {
    Set<String> elements = new TreeSet<>();
    standing(field, known).filter(f -> f.kind == Kind.ADD).forEach(f -> elements.add(f.value));
    standing(field, known).filter(f -> f.kind == Kind.DROP).forEach(f -> elements.remove(f.value));
    return elements;
  }

  private static int number(Fact fact) {
    return Integer.parseInt(fact.value);
  }

  private List<Fact> live(String field, Set<Hash> known) {
    List<Fact> overwrites = standing(field, known).filter(f -> f.kind != Kind.INCREMENT).toList();
    return standing(field, known)
        .filter(fact -> fact.kind != Kind.REMOVE)
        .filter(fact -> overwrites.stream().noneMatch(later -> later.past.contains(fact.change)))
        .toList();
  }

  private Stream<Fact> standing(String field, Set<Hash> known) {
    return facts.stream()
        .filter(fact -> fact.field.equals(field) && known.contains(fact.change))
        .filter(
            fact ->
                switches.stream()
                            .filter(s -> s.fact.equals(fact) && known.contains(s.change))
                            .count()
                        % 2
                    == 0);
  }
}
