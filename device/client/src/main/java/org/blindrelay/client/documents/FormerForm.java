package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.forms.InternalPlace;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.edit.Document;

/**
 * A form that a report named before its present one.
 *
 * @param version the merge of all changes whose authors had not seen the move
 * @param move the edit of {@link Form#KEY} that ended it
 */
record FormerForm(Form form, FixedVersion version, Change move) {
  /** Whether {@link #allIn} may find any. This keeps no history in memory. */
  static boolean mayBeIn(Past past) {
    Set<Object> written = new HashSet<>();
    past.forEach(
        change ->
            edits(change)
                .filter(edit -> Form.KEY.equals(edit.path().prefix(1).key))
                .forEach(
                    edit ->
                        written.add(
                            edit.kind() == Operation.Kind.SET ? edit.value() : change.id())));
    return written.size() > 1;
  }

  /** A form that is not on this device says nothing. */
  static List<FormerForm> allIn(FixedVersion present, List<Change> past) {
    List<FormerForm> found = new ArrayList<>();
    StoredForms forms = new StoredForms(present.documents(), present.host(), present.space());
    boolean isFirst = true;
    for (Change change : past) {
      if (!namesForm(change)) {
        continue;
      }
      if (!isFirst) {
        Document before = without(change, past);
        FixedVersion version =
            new FixedVersion(
                before.value(),
                before.attachments(),
                present.documents(),
                present.host(),
                present.space());
        if (!Objects.equals(version.value().get(Form.KEY), present.value().get(Form.KEY))
            && forms.has(version.value())) {
          found.add(new FormerForm(Objects.requireNonNull(version.form()), version, change));
        }
      }
      isFirst = false;
    }
    return found;
  }

  /** The places at which what is {@code going} out may show something that it kept in. */
  List<String> shownIn(JsonObject going, List<Change> past) {
    List<Emptying> places =
        InternalPlace.allIn(going, form).stream()
            .map(place -> new Emptying(place, past::forEach))
            .collect(toList());
    if (places.isEmpty()) {
      return List.of();
    }
    Set<Hash> aware = awareOf(move, past);
    Document merged = new Document();
    for (Change change : past) {
      merged.apply(change);
      Set<List<String>> edited =
          edits(change).map(edit -> Pointer.tokens(edit.path().toString())).collect(toSet());
      places.stream()
          .filter(place -> edited.stream().anyMatch(place::overlaps))
          .forEach(place -> place.follow(change, merged, aware.contains(change.id())));
    }
    return places.stream()
        .filter(place -> place.leavesAnyIn(going))
        .map(place -> place.internal.place())
        .collect(toList());
  }

  /** Another move that was made apart is held in it, or each would hide the form from the other. */
  private static Document without(Change move, List<Change> past) {
    Set<Hash> aware = awareOf(move, past);
    Set<Hash> seen = History.of(past).pastOf(List.of(move.id()));
    Document merged = new Document();
    for (Change change : past) {
      if (!aware.contains(change.id())) {
        boolean isRival =
            !seen.contains(change.id()) && !change.dependencies().isEmpty() && namesForm(change);
        merged.apply(isRival ? change.withHeld(true) : change);
      }
    }
    return merged;
  }

  private static boolean namesForm(Change change) {
    return !change.held() && ChangeSummary.places(change.plaintext()).contains("/" + Form.KEY);
  }

  private static Stream<Operation> edits(Change change) {
    return change.held()
        ? Stream.empty()
        : ChangeSummary.operations(change.plaintext()).stream()
            .filter(operation -> operation.kind().isInValue());
  }

  private static Set<Hash> awareOf(Change move, List<Change> past) {
    Set<Hash> aware = new HashSet<>(Set.of(move.id()));
    for (Change change : past) {
      if (change.dependencies().stream().anyMatch(aware::contains)) {
        aware.add(change.id());
      }
    }
    return aware;
  }
}
