package org.blindrelay.merge.undo;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.blindrelay.merge.undo.VersionExcerpt.File;
import org.jspecify.annotations.Nullable;

/** The {@link Inverse} of an edit for a whole document: its value, its files and its deletion. */
final class DocumentInverse {
  private record FileChange(String listedName, @Nullable File before, @Nullable File after) {
    boolean isIn(ConflictedPlaces conflicts) {
      return (before != null && conflicts.hasFile(before.name()))
          || (after != null && conflicts.hasFile(after.name()));
    }
  }

  private final @Nullable MapInverse value;
  private final List<FileChange> files = new ArrayList<>();
  private final boolean wasDeleted;
  private final boolean leftDeleted;

  /** All that the edit left, if it created the document or restored it from deletion. */
  private final @Nullable VersionExcerpt created;

  DocumentInverse(VersionExcerpt before, VersionExcerpt after) {
    value = MapInverse.between(before.value(), after.value());
    Set<String> names = new TreeSet<>(before.files().keySet());
    names.addAll(after.files().keySet());
    for (String name : names) {
      if (!areAlike(before.files().get(name), after.files().get(name))) {
        files.add(new FileChange(name, before.files().get(name), after.files().get(name)));
      }
    }
    wasDeleted = before.isDeleted();
    leftDeleted = after.isDeleted();
    created = wasDeleted && !leftDeleted ? after : null;
  }

  boolean isEmpty() {
    return value == null && files.isEmpty() && wasDeleted == leftDeleted;
  }

  /** As {@link Inverse#wasMadeIn}. */
  boolean wasMadeIn(ConflictedPlaces conflicts) {
    return (value != null && value.wasMadeIn(conflicts, Path.ROOT))
        || files.stream().anyMatch(file -> file.isIn(conflicts));
  }

  /** As {@link Inverse#standsBesideRivals}. */
  boolean standsBesideRivals(VersionExcerpt now, Predicate<Slot.Write> isOwn) {
    return value != null
        && files.isEmpty()
        && !wasDeleted
        && !leftDeleted
        && !now.isDeleted()
        && value.standsBesideRivals(now.value(), isOwn);
  }

  /** As {@link Inverse#apply}. */
  VersionExcerpt apply(VersionExcerpt now, UndoTarget target) {
    if (target.conflicts().covers(Path.ROOT)) {
      throw new UndoRefusedException(Reason.IN_CONFLICT);
    }
    if (now.isDeleted() != leftDeleted
        || (!wasDeleted && now.isDeletedByOthers())
        || (created != null && !hasSameContent(now, created))) {
      throw new UndoRefusedException(Reason.CHANGED);
    }
    Members members = value == null ? now.value() : value.apply(now.value(), target);
    Map<String, File> attached = new TreeMap<>(now.files());
    files.forEach(file -> putBack(file, attached, target));
    if (wasDeleted != leftDeleted) {
      target.steps().addSmall(wasDeleted ? Transaction::delete : Transaction::undelete);
    }
    return new VersionExcerpt(members, attached, wasDeleted, now.isDeletedByOthers());
  }

  private static void putBack(FileChange change, Map<String, File> attached, UndoTarget target) {
    String name = change.listedName;
    File present = attached.remove(name);
    if (change.isIn(target.conflicts())) {
      throw new UndoRefusedException(Reason.IN_CONFLICT);
    } else if (!areAlike(present, change.after) || (present != null && !present.isOwn())) {
      throw new UndoRefusedException(Reason.CHANGED);
    }
    File old = change.before;
    if (old == null) {
      target.steps().addSmall(edit -> edit.detach(name));
    } else {
      target.steps().addSmall(edit -> Attachments.attach(edit, name, old.reference().toBytes()));
      attached.put(name, old);
    }
  }

  /** Deleting the document again must not hide what others have done in it. */
  private static boolean hasSameContent(VersionExcerpt one, VersionExcerpt other) {
    return Json.equal(one.value().toJson(), other.value().toJson())
        && one.files().size() == other.files().size()
        && one.files().entrySet().stream()
            .allMatch(file -> areAlike(file.getValue(), other.files().get(file.getKey())));
  }

  private static boolean areAlike(@Nullable File one, @Nullable File other) {
    return Objects.equals(
        one == null ? null : one.reference(), other == null ? null : other.reference());
  }
}
