package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.BlindEdits.Cover;
import org.blindrelay.merge.Conflict.Kind;
import org.blindrelay.merge.CoveredWork.Site;
import org.blindrelay.merge.Suspects.AtSlot;
import org.blindrelay.merge.Suspects.GoneItem;
import org.blindrelay.merge.Suspects.Suspect;
import org.jspecify.annotations.Nullable;

/**
 * Lists a document's conflicts. A walk over the state finds the places that may have one, and only
 * if something was removed at one of them is the history read.
 */
final class ConflictFinder {
  private static final int ID_DIGITS = 16;

  /** A conflict, its place, and the file that it offers if that is not listed. */
  record Finding(Conflict conflict, Path path, Attachments.@Nullable File file) {}

  private final History history;
  private final List<Finding> found = new ArrayList<>();

  /** The places whose removal is reported, which covers all that was removed inside them. */
  private final Set<Path> removals = new HashSet<>();

  private ConflictFinder(History history) {
    this.history = history;
  }

  /** Without a past, it leaves out the conflicts and values that only the history can tell. */
  static List<Finding> find(State state, History history, @Nullable Past past) {
    ConflictFinder finder = new ConflictFinder(history);
    if (past != null && state.isDeleted()) {
      finder.examineDeletion(state, past);
      return finder.found;
    }
    List<Suspect> suspects = Suspects.in(state.wholeValue(), history);
    List<Path> places = new ArrayList<>();
    for (Suspect suspect : suspects) {
      if (past != null && !suspect.editors().isEmpty()) {
        places.add(suspect.path());
      }
    }
    Map<Cover, Site> covers = new LinkedHashMap<>();
    for (Cover cover : past == null ? List.<Cover>of() : state.blind.covers(history, past)) {
      Site site = Site.of(cover.place(), state.value);
      covers.put(cover, site);
      places.addAll(List.of(cover.place(), site.path()));
    }
    Recall recall = past == null ? null : state.recall(places, history, past);
    suspects.forEach(suspect -> finder.examine(suspect, recall));
    if (recall != null) {
      covers.forEach((cover, site) -> finder.examine(cover, site, state.blind, recall));
    }
    Attachments.contested(state).forEach(finder::examine);
    if (past != null) {
      state.blind.files().forEach(covered -> finder.examine(covered, state));
    }
    return finder.found;
  }

  private void examineDeletion(State state, Past past) {
    int edit = Deletion.unseenEdit(state, history, past);
    if (edit >= 0) {
      Conflict.Value whole = candidate(state.wholeValue().toJson(), edit);
      Conflict.Value deletion = removal(history.latest(state.deleters()));
      report(Kind.REMOVED, Path.ROOT, "", -1, List.of(deletion, whole));
    }
  }

  /** Joins any other conflict over the same value, since settling one would settle both. */
  private void examine(Cover cover, Site site, BlindEdits blind, Recall recall) {
    CoveredWork work = CoveredWork.find(cover, site, blind, recall, history);
    if (work == null) {
      return;
    }
    Slot slot = site.slot();
    Kind kind = slot == null ? Kind.REMOVED : Kind.VALUE;
    List<Conflict.Value> values = new ArrayList<>();
    for (Finding other : List.copyOf(found)) {
      if (other.path().equals(site.path()) && other.conflict().kind() != Kind.TEXT) {
        found.remove(other);
        kind = other.conflict().kind();
        values.addAll(other.conflict().values());
      }
    }
    if (values.isEmpty()) {
      values.add(slot == null ? removal(cover.node()) : candidate(slot.toJson(), cover.node()));
    }
    if (work.meant() != null) {
      values.add(candidate(work.meant(), cover.node()));
    }
    values.add(candidate(work.value(), work.editor()));
    report(kind, site.path(), site.pointer(), site.index(), values);
  }

  private void examine(CoveredFile covered, State state) {
    Attachments.File file = covered.file();
    if (Attachments.list(state).values().stream().noneMatch(f -> f.value().equals(file.value()))) {
      Path path = Path.ROOT.key(file.key());
      List<Conflict.Value> values =
          List.of(
              removal(covered.remover()), candidate(new JsonPrimitive(file.name()), file.node()));
      String id = id(Kind.REMOVED, path, values);
      Conflict conflict = new Conflict(id, Kind.REMOVED, "attachment:" + file.name(), -1, values);
      found.add(new Finding(conflict, path, file));
    }
  }

  private void examine(List<Attachments.File> files) {
    List<Conflict.Value> values = new ArrayList<>();
    JsonArray all = new JsonArray();
    for (Attachments.File file : files) {
      values.add(candidate(new JsonPrimitive(file.listedName()), file.node()));
      all.add(file.listedName());
    }
    values.add(candidate(all, files.get(0).node()));
    String name = files.get(0).name();
    report(Kind.ATTACHMENT, Path.ROOT.key(name), "attachment:" + name, -1, values);
  }

  private void examine(Suspect suspect, @Nullable Recall recall) {
    Path path = suspect.path();
    boolean isRecalled = recall != null && !suspect.editors().isEmpty();
    for (int length = 1; length < path.length; length++) {
      isRecalled &= !removals.contains(path.prefix(length));
    }
    Removed removed = null;
    if (recall != null && isRecalled) {
      removed =
          suspect instanceof GoneItem
              ? Removed.item(path, suspect.editors(), recall, history)
              : Removed.value(path, suspect.editors(), recall, history);
    }
    if (suspect instanceof AtSlot at) {
      examine(at, removed);
    } else if (suspect instanceof GoneItem item && removed != null && removed.isChanged()) {
      Sequence positions = item.list().sequence();
      int index =
          positions.contains(removed.position()) ? positions.indexOf(removed.position()) : 0;
      List<Conflict.Value> values = List.of(removal(removed), whole(removed));
      report(Kind.REMOVED, path, item.listPointer() + "/-", index, values);
    }
  }

  private void examine(AtSlot at, @Nullable Removed removed) {
    Slot slot = at.slot();
    TextReview review = at.review();
    if (!slot.isVisible()) {
      if (removed != null && removed.isChanged()) {
        report(
            Kind.REMOVED, at.path(), at.pointer(), -1, List.of(removal(removed), whole(removed)));
      }
      return;
    }
    List<Conflict.Value> values = new ArrayList<>();
    // Each distinct value with its latest writer, the winner first.
    Map<Value, Integer> written = new LinkedHashMap<>();
    for (int i = slot.writes().size() - 1; i >= 0; i--) {
      written.putIfAbsent(slot.writes().get(i).value(), slot.writes().get(i).node());
    }
    if (written.size() > 1 || !at.editors().isEmpty()) {
      written.forEach((value, node) -> values.add(candidate(slot.toJson(value), node)));
    }
    List<Container> survivors = slot.survivors();
    boolean isOffered =
        removed != null
            && !Json.equal(removed.value(), slot.toJson())
            && (removed.isChanged() || written.isEmpty());
    // The whole value stands for what is left of it, unless that is what shows.
    for (Container survivor : survivors) {
      if (removed != null && survivors.size() == 1 && !written.isEmpty()) {
        break;
      }
      List<Integer> writers = new ArrayList<>();
      survivor.forEachWriter(writers::add);
      values.add(candidate(survivor.toJson(), history.latest(writers)));
    }
    if (removed != null && isOffered) {
      if (review != null && !review.stranded.isEmpty()) {
        values.add(candidate(new JsonPrimitive(review.overwritten()), review.overwrite));
      }
      values.add(whole(removed));
      if (written.isEmpty()) {
        values.add(removal(removed));
      }
    }
    Kind kind = isOffered && written.isEmpty() ? Kind.REMOVED : Kind.VALUE;
    if (!report(kind, at.path(), at.pointer(), -1, values)) {
      examineText(at);
    }
  }

  private void examineText(AtSlot at) {
    TextReview review = at.review();
    if (review != null && !review.clashes.isEmpty()) {
      List<Conflict.Value> values = new ArrayList<>();
      List<Integer> sides = new ArrayList<>();
      for (TextReview.Version version : review.versions()) {
        values.add(candidate(new JsonPrimitive(version.text()), version.node()));
        sides.add(version.node());
      }
      values.add(0, candidate(at.slot().toJson(), history.latest(sides)));
      report(Kind.TEXT, at.path(), at.pointer(), -1, values);
    }
  }

  /** Reports nothing, and returns false, unless the values differ. */
  private boolean report(
      Kind kind, Path path, String pointer, int index, List<Conflict.Value> values) {
    Set<String> printed = new HashSet<>();
    List<Conflict.Value> distinct = new ArrayList<>(values);
    distinct.removeIf(value -> !printed.add(value.removed() ? "" : Json.print(value.value())));
    if (distinct.size() < 2) {
      return false;
    }
    found.add(
        new Finding(
            new Conflict(id(kind, path, distinct), kind, pointer, index, distinct), path, null));
    if (kind == Kind.REMOVED) {
      removals.add(path);
    }
    return true;
  }

  private String id(Kind kind, Path path, List<Conflict.Value> values) {
    Encoder name = new Encoder().string(kind.name());
    for (Path step = path; step.length > 0; step = step.prefix(step.length - 1)) {
      if (step.key != null) {
        name.u8(0).string(step.key);
      } else {
        name.u8(1).id(history.ids.id(Ids.node(step.item))).varint(Ids.code(step.item));
      }
    }
    values.forEach(value -> name.id(value.change()));
    return Domain.SNAPSHOT.begin().raw(name.toBytes()).hash().toString().substring(0, ID_DIGITS);
  }

  private Conflict.Value candidate(JsonElement value, int node) {
    return new Conflict.Value(value, false, history.ids.author(node), history.ids.id(node));
  }

  private Conflict.Value whole(Removed removed) {
    return candidate(removed.value(), removed.editor());
  }

  private Conflict.Value removal(Removed removed) {
    return removal(removed.remover());
  }

  private Conflict.Value removal(int node) {
    return new Conflict.Value(
        JsonNull.INSTANCE, true, history.ids.author(node), history.ids.id(node));
  }
}
