package org.blindrelay.client.documents;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.client.forms.InternalPlace;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.merge.edit.Document;

/**
 * Follows a place that was internal through a history, to tell whether all that is there now was
 * written by people who had seen the new form, and had seen the place empty. Comparing values
 * cannot tell, since a text may be edited, and a choice made again.
 */
final class Emptying {
  final InternalPlace internal;

  private final List<String> tokens;
  private final Past past;

  /** The writes up to the emptying, by {@link UndoMark#tag}, and the nodes of the last of them. */
  private final Set<String> tags = new HashSet<>();

  private final List<Integer> latest = new ArrayList<>();

  /** What it held while it was internal. */
  private final Set<JsonElement> secrets = new HashSet<>();

  private boolean isEmptied = true;

  Emptying(InternalPlace internal, Past past) {
    this.internal = internal;
    this.past = past;
    tokens = Pointer.tokens(internal.place());
  }

  /** Whether this value of the whole history may show something that was internal. */
  boolean leavesAnyIn(JsonObject value) {
    return !isEmptied && mayBeIn(value);
  }

  /** Whether it lies in this place, or this place in it. */
  boolean overlaps(List<String> other) {
    return IntStream.range(0, Math.min(tokens.size(), other.size()))
        .allMatch(i -> tokens.get(i).equals("*") || tokens.get(i).equals(other.get(i)));
  }

  /** Takes the newest change of {@code merged}, which overlaps it. */
  void follow(Change change, Document merged, boolean sawTheMove) {
    int node = merged.changeCount() - 1;
    boolean sawAll = latest.stream().allMatch(other -> merged.history.saw(node, other));
    if (isEmptied && sawTheMove && sawAll && !mayRestore(change)) {
      return;
    }
    latest.removeIf(other -> merged.history.saw(node, other));
    latest.add(node);
    tags.add(UndoMark.tag(change.id()));

    String top = Pointer.child("", tokens.get(0));
    JsonObject part = new JsonObject();
    merged.get(top).ifPresent(value -> part.add(tokens.get(0), value));
    if (!sawTheMove && !internal.hasParts()) {
      internal.valuesIn(part).forEach(secrets::add);
    }
    isEmptied =
        (isEmptied || (sawAll && !PieceMark.isIn(change)))
            && !mayBeIn(part)
            && merged.conflictsUnder(Set.of(top), past).stream()
                .noneMatch(conflict -> overlaps(Pointer.tokens(conflict.pointer())));
  }

  private boolean mayBeIn(JsonObject value) {
    return internal.valuesIn(value).anyMatch(each -> internal.hasParts() || secrets.contains(each));
  }

  private boolean mayRestore(Change change) {
    return ChangeSummary.operations(change.plaintext()).stream()
        .filter(TakeBackMark::is)
        .flatMap(mark -> TakeBackMark.tags(mark).stream())
        .anyMatch(tags::contains);
  }
}
