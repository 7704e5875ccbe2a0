package org.blindrelay.simulation.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.simulation.machine.Violation;

/**
 * P2 and P3, judged from what documents show. Each edit leaves a mark of its own under {@link
 * #MARKS} and in the list {@link #TRAIL}, so a document's value tells which edits were applied.
 */
public final class Edits {
  public static final String MARKS = "marks";
  public static final String TRAIL = "trail";

  /** A document. */
  public record Place(Hash space, String name) {}

  /**
   * One edit.
   *
   * @param saw the marks that its author's document showed
   */
  public record Edit(String mark, Place place, PublicKey author, Set<String> saw) {}

  private record Removal(Hash space, PublicKey device) {}

  private final Map<String, Edit> byMark = new HashMap<>();
  private final Map<Hash, Edit> byChange = new HashMap<>();

  /** The marks that all of a device's removals and demotions must keep. */
  private final Map<Removal, Set<String>> removals = new HashMap<>();

  private final Map<Set<String>, JsonObject> states = new HashMap<>();

  public static Set<String> marksOf(JsonObject value) {
    return value.has(MARKS) ? new TreeSet<>(value.getAsJsonObject(MARKS).keySet()) : Set.of();
  }

  /** Call it before the edit, which may survive even if making it fails. */
  public Edit begin(Place place, PublicKey author, JsonObject before) {
    Edit edit = new Edit("e" + byMark.size(), place, author, marksOf(before));
    byMark.put(edit.mark, edit);
    return edit;
  }

  public void made(Edit edit, Hash change) {
    byChange.put(change, edit);
  }

  /** From now on, this device's edits may be held, and so not shown, unless they are kept. */
  public void removed(Hash space, PublicKey device, Set<String> kept) {
    removals
        .computeIfAbsent(new Removal(space, device), key -> new HashSet<>(kept))
        .retainAll(kept);
  }

  public boolean wasRemoved(Hash space, PublicKey device) {
    return removals.containsKey(new Removal(space, device));
  }

  /** The edits inside those items. */
  public Set<Edit> within(List<Ledger.Entry> items) {
    Set<Edit> edits = new HashSet<>();
    for (Ledger.Entry entry : items) {
      for (Change change : entry.item() instanceof Bundle b ? b.changes() : List.<Change>of()) {
        if (byChange.containsKey(change.id())) {
          edits.add(byChange.get(change.id()));
        }
      }
    }
    return edits;
  }

  /** Checks a value that a device shows. */
  public void shown(String device, Place place, JsonObject value) {
    Set<String> marks = marksOf(value);
    for (String mark : marks) {
      Edit edit = byMark.get(mark);
      if (edit == null || !edit.place.equals(place)) {
        throw new Violation("P2: " + device + " shows " + mark + ", which nobody wrote there");
      }
      for (String earlier : edit.saw) {
        if (!marks.contains(earlier) && !mayBeHeld(byMark.getOrDefault(earlier, edit))) {
          throw new Violation("P2: " + device + " shows " + mark + " without " + earlier);
        }
      }
    }
    List<JsonElement> trail = value.has(TRAIL) ? value.getAsJsonArray(TRAIL).asList() : List.of();
    if (new HashSet<>(trail).size() != trail.size()) {
      throw new Violation("P3: " + device + " applied an edit twice: " + trail);
    }
    JsonObject other = states.putIfAbsent(marks, value);
    if (other != null && !other.equals(value)) {
      throw new Violation("P3: " + device + " shows " + value + ", and another showed " + other);
    }
  }

  /**
   * The marks, in order, that a value lacks of those edits to its document. An edit is excused if
   * it may be held, and is among those that the document reports as held.
   */
  public Set<String> unshown(Set<Edit> edits, Place place, JsonObject value, Set<Edit> reported) {
    Set<String> unshown = new TreeSet<>();
    edits.stream()
        .filter(edit -> edit.place.equals(place) && !(mayBeHeld(edit) && reported.contains(edit)))
        .forEach(edit -> unshown.add(edit.mark));
    unshown.removeAll(marksOf(value));
    return unshown;
  }

  private boolean mayBeHeld(Edit edit) {
    Set<String> kept = removals.get(new Removal(edit.place.space, edit.author));
    return kept != null && !kept.contains(edit.mark);
  }
}
