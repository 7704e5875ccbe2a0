package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;

/**
 * What a document should show: the merge of the edits that are not undone, as if the others had
 * never been made. It shares no code with the product, and an undo is only a switch in it.
 *
 * <p>Every character and list item is unique, so it is known by what it is.
 */
final class UndoModel {
  enum Kind {
    WRITE,
    REMOVE,
    INCREMENT,
    ADD,
    DROP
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

  /** The field's value as JSON, or "none", on a device that has these changes. */
  String field(String field, Set<Hash> known) {
    List<Fact> live = live(field, known);
    int sum =
        live.stream()
            .filter(fact -> fact.kind == Kind.INCREMENT)
            .mapToInt(fact -> Integer.parseInt(fact.value))
            .sum();
    return live.stream()
        .filter(fact -> fact.kind == Kind.WRITE)
        .max(Comparator.comparingInt(Fact::depth).thenComparing(Fact::change))
        .map(fact -> fact.value.startsWith("\"") ? fact.value : "" + (number(fact) + sum))
        .orElse(live.isEmpty() ? "none" : "" + sum);
  }

  /** Whether the field has competing edits that are not undone. */
  boolean isContested(String field, Set<Hash> known) {
    List<Fact> live = live(field, known);
    long writes = live.stream().filter(fact -> fact.kind == Kind.WRITE).count();
    return writes > 1
        || (live.size() > writes && (writes == 0 || field(field, known).startsWith("\"")));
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
