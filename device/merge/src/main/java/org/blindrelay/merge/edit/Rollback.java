package org.blindrelay.merge.edit;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.ConflictedVersionException;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.Row;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * The edit that gives a document the value and the attachments of one of its past versions. It
 * writes only what differs, so concurrent edits of everything else survive it.
 */
public final class Rollback implements Consumer<Transaction> {
  private final JsonObject value;
  private final Map<String, byte[]> attachments;

  /** By the very elements of the value. */
  private final IdentityHashMap<JsonElement, Lineage> lineages = new IdentityHashMap<>();

  /**
   * Where the version shows a merge that was in conflict, such as a mixed text or a doubled row.
   */
  private final List<String> unsettled = new ArrayList<>();

  /**
   * The edit throws {@link ConflictedVersionException} rather than write a merge that was in
   * conflict in that version.
   */
  public Rollback(Document version, Past past) {
    this(version);
    Location root = new Location(version.state().wholeValue());
    for (Finding finding : version.findingsEvenIfDeleted(past, path -> true)) {
      Conflict conflict = finding.conflict();
      if (!finding.isOfFile() && showsMerge(conflict, root)) {
        unsettled.add(conflict.pointer());
      }
    }
  }

  private Rollback(Document version) {
    value = version.value();
    attachments = version.attachments();
    noteLineages(value, new Location(version.state().wholeValue()), version.history);
  }

  /** Goes back to what a version shows, whatever conflicts it had. */
  public static Rollback confirmed(Document version) {
    return new Rollback(version);
  }

  /** One of several plain values is no merge: somebody wrote it. */
  private static boolean showsMerge(Conflict conflict, Location root) {
    if (conflict.values().get(0).removed()) {
      return false;
    }
    Slot slot = root.require(conflict.pointer()).slot();
    return conflict.kind() != Conflict.Kind.VALUE
        || slot.writes().isEmpty()
        || !slot.winner().value().isPlain();
  }

  private void noteLineages(JsonElement part, @Nullable Location place, History history) {
    if (place != null && part instanceof JsonObject object) {
      object.asMap().forEach((key, member) -> noteLineages(member, place.child(key), history));
    } else if (place != null && part instanceof JsonArray rows) {
      for (int i = 0; i < rows.size(); i++) {
        if (Row.of(rows.get(i)).needsLineage()) {
          lineages.put(rows.get(i), Lineage.of(place.slot().list().itemAt(i), history));
        }
        noteLineages(rows.get(i), place.item(i), history);
      }
    }
  }

  @Override
  public void accept(Transaction transaction) {
    Editor.of(transaction).atomically(() -> putValue(transaction));
    Map<String, byte[]> present = new TreeMap<>();
    Attachments.list(Editor.of(transaction).state())
        .forEach((name, file) -> present.put(name, file.reference()));
    present.keySet().stream()
        .filter(name -> !attachments.containsKey(name))
        .forEach(transaction::detach);
    attachments.forEach(
        (name, reference) -> {
          if (!Arrays.equals(reference, present.get(name))) {
            Attachments.attach(transaction, name, reference);
          }
        });
  }

  private void putValue(Transaction transaction) {
    Editor editor = Editor.of(transaction);
    transaction.undelete();
    new Differ(editor, lineages).update(editor.root(), value);
    Set<Path> written = new HashSet<>();
    editor
        .operations()
        .forEach(
            each -> written.add(new PathHistory.Step(each, editor.node(), false, null).target()));
    for (String pointer : unsettled) {
      if (written.contains(editor.root().require(pointer).path)) {
        throw new ConflictedVersionException(pointer);
      }
    }
  }
}
