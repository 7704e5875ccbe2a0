package org.blindrelay.merge.edit;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.AbstractMap.SimpleEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.conflict.ConflictFinder;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.conflict.Deletion;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.Row;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TextConflict;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;
import org.jspecify.annotations.Nullable;

/** The edit that settles a conflict in favour of one of its values. */
public final class Resolution implements Consumer<Transaction> {
  private static final UnaryOperator<JsonElement> WHOLE = value -> value;

  private final String id;
  private final int choice;
  private final Past past;

  /** The choice is an index into the conflict's values. */
  public Resolution(String id, int choice, Past past) {
    this.id = id;
    this.choice = choice;
    this.past = past;
  }

  @Override
  public void accept(Transaction transaction) {
    begin(transaction, WHOLE);
  }

  /**
   * Settles it with the start of the chosen value, for later pieces of the edit to fill.
   *
   * @param start makes a value into as much of it as is written now
   * @return where the value goes and all of it, or null if none is written whole
   */
  public Map.@Nullable Entry<String, JsonElement> begin(
      Transaction transaction, UnaryOperator<JsonElement> start) {
    Editor editor = Editor.of(transaction);
    List<Finding> all = ConflictFinder.find(editor.state(), editor.history(), past);
    Finding finding =
        all.stream()
            .filter(found -> found.conflict().id().equals(id))
            .findFirst()
            .orElseThrow(
                () ->
                    Pointer.error(
                        id,
                        "is no conflict of this document now; it may be settled, or have changed."
                            + " List the conflicts again"));
    List<Conflict.Value> values = finding.conflict().values();
    if (choice < 0 || choice >= values.size()) {
      throw new BlindrelayException(
          "that conflict has no value " + choice + "; choose from 0 to " + (values.size() - 1));
    }
    Attachments.File covered = finding.file();
    if (covered != null) {
      editor.atomically(
          () -> Attachments.settleCovered(editor, covered, !values.get(choice).removed()));
      return null;
    }
    Conflict.Value chosen = values.get(choice);
    @Nullable String[] pointer = {null};
    editor.atomically(
        () -> {
          if (!WHOLE.equals(start) || !settlesGuess(editor, finding, chosen, all)) {
            pointer[0] = settle(editor, finding, chosen, start);
          }
          if (!finding.isOfFile() && finding.path().length > 0) {
            NamedFiles.bringBack(editor, values.get(0).value(), chosen.value(), past);
          }
        });
    String written = pointer[0];
    return written == null ? null : new SimpleEntry<>(written, chosen.value());
  }

  private @Nullable String settle(
      Editor editor, Finding finding, Conflict.Value chosen, UnaryOperator<JsonElement> start) {
    Conflict conflict = finding.conflict();
    Path path = finding.path();
    if (conflict.kind() == Conflict.Kind.ATTACHMENT) {
      String kept = chosen.value().isJsonArray() ? null : chosen.value().getAsString();
      Attachments.settle(editor, String.valueOf(path.key), kept);
      return null;
    }
    if (path.length == 0) {
      editor.emit(chosen.removed() ? Kind.DELETE : Kind.UNDELETE, path, Value.NULL);
      if (!chosen.removed() && !Json.equal(chosen.value(), editor.root().toJson())) {
        settleBeneath(editor, chosen.value());
      }
      return null;
    }
    if (conflict.kind() == Conflict.Kind.TEXT) {
      settleText(editor, finding, chosen);
      return null;
    }
    String list = Pointer.parent(conflict.pointer());
    Location parent = editor.root().require(list);
    if (conflict.index() >= 0) {
      // Removing it again, now that its edits have been seen, ends the conflict.
      editor.emit(Kind.REMOVE, path, Value.NULL);
      if (chosen.removed()) {
        chooseCopies(editor, parent, conflict);
        return null;
      }
      int index = bringBack(editor, parent, conflict, chosen.value(), start);
      if (Row.of(chosen.value()).needsLineage()) {
        PathHistory pathHistory =
            new PathHistory(List.of(path), Steps.of(past, editor.history(), editor.state().twins));
        Lineage.ofRemoved(path, pathHistory.at(path), editor.history())
            .mark(editor, parent.item(index).path);
      }
      return Pointer.child(list, "" + index);
    } else if (chosen.removed()) {
      editor.remove(parent, path);
      return null;
    }
    editor.set(path, start.apply(chosen.value()));
    return conflict.pointer();
  }

  /** One who declines a row may trust a copy that shows, which a shipmate may be removing. */
  private static void chooseCopies(Editor editor, Location list, Conflict conflict) {
    List<SharedList.Item> items = list.slot().list().shownItems();
    for (int i = 0; i < items.size(); i++) {
      JsonElement row = items.get(i).slot.toJson();
      if (row.isJsonObject()
          && conflict.values().stream().anyMatch(each -> Json.equal(each.value(), row))) {
        GuessMark.addChoice(editor, list.item(i).path);
        return;
      }
    }
  }

  private static void settleText(Editor editor, Finding finding, Conflict.Value chosen) {
    TextConflict text = requireNonNull(finding.text());
    int index = finding.conflict().values().indexOf(chosen);
    text.choose(
        text.wordings.get(index), editor, editor.root().require(finding.conflict().pointer()));
  }

  /**
   * Writes only what differs, and the members that have conflicts, so that shipmates' work in the
   * rest of the row survives. Returns false, and does nothing, unless the conflict is a guess.
   */
  private static boolean settlesGuess(
      Editor editor, Finding finding, Conflict.Value chosen, List<Finding> all) {
    Path path = finding.path();
    if (!finding.isGuess() || !(chosen.value() instanceof JsonObject version)) {
      return false;
    }
    Location row = editor.root().require(finding.conflict().pointer());
    if (!row.is(ValueType.MAP)) {
      return false;
    }
    Set<String> contested = new TreeSet<>();
    for (Finding inner : all) {
      if (inner.path().length > path.length && inner.path().shared(path) == path.length) {
        contested.add(String.valueOf(inner.path().prefix(path.length + 1).key));
      }
    }
    GuessMark.addChoice(editor, path);
    for (String member : contested) {
      if (version.has(member)) {
        editor.set(path.key(member), version.get(member));
      } else {
        editor.remove(row, path.key(member));
      }
    }
    new Differ(editor).update(row, version);
    return true;
  }

  /** Makes the choice inside a restored document that gives it this value. */
  private void settleBeneath(Editor editor, JsonElement whole) {
    List<Finding> all = ConflictFinder.find(editor.state(), editor.history(), past);
    for (Finding inner : all) {
      for (Conflict.Value each : inner.conflict().values()) {
        if (!inner.isOfFile()
            && inner.path().length > 0
            && !each.removed()
            && Json.equal(
                whole,
                Deletion.valueWith(editor.state(), editor.history(), inner.conflict(), each))) {
          settle(editor, inner, each, UnaryOperator.identity());
          return;
        }
      }
    }
    new Differ(editor).update(editor.root(), whole);
  }

  /** Returns its index. It replaces an unedited row with its id, as going back leaves one. */
  private static int bringBack(
      Editor editor,
      Location list,
      Conflict conflict,
      JsonElement row,
      UnaryOperator<JsonElement> start) {
    String id = Row.of(row).id;
    List<SharedList.Item> items = list.slot().list().shownItems();
    for (int i = 0; i < items.size(); i++) {
      if (items.get(i).isUnedited() && Row.of(items.get(i).slot.toJson()).hasId(id)) {
        editor.set(list.item(i).path, start.apply(row));
        return i;
      }
    }
    editor.insert(list, conflict.index(), start.apply(row));
    return conflict.index();
  }
}
