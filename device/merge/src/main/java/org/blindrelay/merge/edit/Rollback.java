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
import java.util.function.Function;
import org.blindrelay.format.Hash;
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
 * The way back to the value and the attachments of one of a document's past versions. It sets only
 * the fields that differ or have since come into conflict, so concurrent edits of the others
 * survive it.
 */
public final class Rollback {
  private final JsonObject value;
  private final Map<String, byte[]> attachments;

  /** By the very elements of the value. */
  private final IdentityHashMap<JsonElement, Lineage> lineages = new IdentityHashMap<>();

  /** The digests of the places that had a conflict in the version. */
  private final Set<Hash> disputed = new HashSet<>();

  /**
   * Where the version shows a merge that was in conflict, such as a mixed text or a doubled row.
   */
  private final List<String> unsettled = new ArrayList<>();

  public Rollback(Document version, Past past) {
    value = version.value();
    attachments = version.attachments();
    Location root = version.root();
    noteLineages(value, root, version.history);
    for (Finding finding : version.findingsEvenIfDeleted(past, path -> true)) {
      if (!finding.isOfFile()) {
        disputed.add(finding.path().digest(version.history));
        if (showsMerge(finding.conflict(), root)) {
          unsettled.add(finding.conflict().pointer());
        }
      }
    }
  }

  /**
   * The edit of a document with this past. It throws {@link ConflictedVersionException} rather than
   * write a merge that was in conflict in the version.
   */
  public Consumer<Transaction> edit(Past past) {
    return edit(editor -> new Overwrites.OfGoingBack(editor, past, disputed), false);
  }

  /** The same, but it goes back to what the version shows, whatever conflicts that had. */
  public Consumer<Transaction> confirmed(Past past) {
    return edit(editor -> new Overwrites.OfGoingBack(editor, past, disputed), true);
  }

  Consumer<Transaction> edit(Function<Editor, Overwrites> overwrites, boolean isConfirmed) {
    return transaction -> {
      Editor editor = Editor.of(transaction);
      editor.atomically(
          () -> {
            transaction.undelete();
            new Differ(editor, lineages, overwrites.apply(editor)).update(editor.root(), value);
            refuseIfWritten(isConfirmed ? List.of() : unsettled, editor);
          });
      putAttachments(transaction);
    };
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

  private void putAttachments(Transaction transaction) {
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

  private static void refuseIfWritten(List<String> pointers, Editor editor) {
    Set<Path> written = new HashSet<>();
    editor
        .operations()
        .forEach(
            each -> written.add(new PathHistory.Step(each, editor.node(), false, null).target()));
    for (String pointer : pointers) {
      if (written.contains(editor.root().require(pointer).path)) {
        throw new ConflictedVersionException(pointer);
      }
    }
  }
}
