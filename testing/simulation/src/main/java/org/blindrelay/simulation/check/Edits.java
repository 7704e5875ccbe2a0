package org.blindrelay.simulation.check;

import static java.util.Objects.requireNonNull;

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

/** P2 and P3, judged from the marks of the edits that documents have {@link Shown}. */
public final class Edits {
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

  /** By mark, the containers of marks that the edit's author had in the value, with those marks. */
  private final Map<String, Map<String, Set<String>>> startedFrom = new HashMap<>();

  /** The marks that all of a device's removals and demotions must keep. */
  private final Map<Removal, Set<String>> removals = new HashMap<>();

  private final Map<Set<String>, JsonObject> states = new HashMap<>();

  /** Call it before the edit, which may survive even if making it fails. */
  public Edit begin(Place place, PublicKey author, Shown before) {
    Edit edit = new Edit("e" + byMark.size(), place, author, before.marks());
    byMark.put(edit.mark, edit);
    startedFrom.put(edit.mark, before.plain().containers());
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

  public boolean hadRemoval(Hash space) {
    return removals.keySet().stream().anyMatch(removal -> removal.space.equals(space));
  }

  /** The edits inside those items. */
  public Set<Edit> within(List<Ledger.Entry> items) {
    return within(items, Set.of());
  }

  /** The same, less the edits that those changes made. */
  public Set<Edit> within(List<Ledger.Entry> items, Set<Hash> except) {
    Set<Edit> edits = new HashSet<>();
    for (Ledger.Entry entry : items) {
      for (Change change : entry.item() instanceof Bundle b ? b.changes() : List.<Change>of()) {
        if (byChange.containsKey(change.id()) && !except.contains(change.id())) {
          edits.add(byChange.get(change.id()));
        }
      }
    }
    return edits;
  }

  /** Checks what a device shows. */
  public void shown(String device, Place place, Shown shown) {
    Set<String> marks = shown.marks();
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
    checkOffered(device, shown);
    Set<String> untrailed = new TreeSet<>(marks);
    for (List<String> trail : shown.trails()) {
      if (new HashSet<>(trail).size() != trail.size()) {
        throw new Violation("P3: " + device + " applied an edit twice: " + trail);
      }
      trail.forEach(untrailed::remove);
    }
    if (!untrailed.isEmpty()) {
      throw new Violation("saved work: " + device + " hides part of " + untrailed);
    }
    JsonObject value = shown.value();
    JsonObject other = states.putIfAbsent(marks, value);
    if (other != null && !other.equals(value)) {
      throw new Violation("P3: " + device + " shows " + value + ", and another showed " + other);
    }
  }

  /**
   * The marks, in order, that a document lacks of those edits to it. An edit is excused if it may
   * be held, and is among those that the document reports as held.
   */
  public Set<String> unshown(Set<Edit> edits, Place place, Shown shown, Set<Edit> reported) {
    Set<String> unshown = new TreeSet<>();
    edits.stream()
        .filter(edit -> edit.place.equals(place) && !(mayBeHeld(edit) && reported.contains(edit)))
        .forEach(edit -> unshown.add(edit.mark));
    unshown.removeAll(shown.marks());
    return unshown;
  }

  private void checkOffered(String device, Shown shown) {
    Map<String, Set<String>> all = shown.containers();
    Map<String, Set<String>> plain = shown.plain().containers();
    all.forEach(
        (pointer, marks) -> {
          for (String mark : pointer.equals(Shown.MARKS) ? Set.<String>of() : marks) {
            if (!plain.getOrDefault(pointer, Set.of()).contains(mark)
                && !mayBeCovered(mark, pointer, all)
                && (pointer.equals(Shown.TRAIL) || !mayBeCovered(mark, Shown.MARKS, all))) {
              throw new Violation(
                  "saved work: " + device + " shows " + mark + " only in a conflict");
            }
          }
        });
  }

  /**
   * Only work that was held can be written over unseen, with whatever was built into it. That takes
   * another edit, which found no such container and so made it anew.
   */
  private boolean mayBeCovered(String mark, String pointer, Map<String, Set<String>> containers) {
    Set<String> builtInto = new HashSet<>(Set.of(mark));
    builtInto.addAll(requireNonNull(startedFrom.get(mark)).getOrDefault(pointer, Set.of()));
    return builtInto.stream().map(byMark::get).anyMatch(this::mayBeHeld)
        && requireNonNull(containers.get(pointer)).stream()
            .filter(other -> !builtInto.contains(other))
            .anyMatch(other -> !requireNonNull(startedFrom.get(other)).containsKey(pointer));
  }

  private boolean mayBeHeld(Edit edit) {
    Set<String> kept = removals.get(new Removal(edit.place.space, edit.author));
    return kept != null && !kept.contains(edit.mark);
  }
}
