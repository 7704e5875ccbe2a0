package org.blindrelay.merge.undo;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.conflict.ConflictFinder;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.text.Range;

/** Where one version of a document has conflicts, by {@linkplain Originals route}. */
final class ConflictedPlaces {
  private final Set<Path> values = new HashSet<>();

  /** Those of the values that show an object or a list. */
  private final Set<Path> containers = new HashSet<>();

  /** The places that have a conflict somewhere inside, or in a part of their text. */
  private final Set<Path> enclosing = new HashSet<>();

  /** For each text, the characters of each conflict in it. */
  private final Map<Path, List<IdRuns>> passages = new HashMap<>();

  private final Set<String> files = new HashSet<>();

  /** Finds those under some of the document's keys, and those of its files and its deletion. */
  ConflictedPlaces(Document version, Predicate<String> keys, Past past, ExcerptReader reader) {
    Predicate<Path> within =
        path -> path.length == 0 || keys.test(requireNonNull(path.prefix(1).key));
    for (Finding finding : version.findingsEvenIfDeleted(past, within)) {
      if (finding.isOfFile()) {
        files.add(Attachments.listed(requireNonNull(finding.path().key)));
      } else if (within.test(finding.path())) {
        add(finding, version, reader);
      }
    }
    // An undo is planned on what is stored, and could bring that to light.
    for (Path text : ConflictFinder.shownTexts(version.state(), version.history)) {
      if (within.test(text)) {
        values.add(reader.routeOf(text));
        enclose(reader.routeOf(text));
      }
    }
  }

  private ConflictedPlaces() {}

  /** Only the conflicts about whole objects and lists. */
  ConflictedPlaces ofContainers() {
    ConflictedPlaces whole = new ConflictedPlaces();
    whole.values.addAll(containers);
    return whole;
  }

  /** As if each of these routes had a conflict inside, which only a write of all of it touches. */
  static ConflictedPlaces inside(Set<Path> routes) {
    ConflictedPlaces places = new ConflictedPlaces();
    routes.forEach(places::enclose);
    return places;
  }

  private void enclose(Path route) {
    for (int length = 0; length <= route.length; length++) {
      enclosing.add(route.prefix(length));
    }
  }

  private void add(Finding finding, Document version, ExcerptReader reader) {
    Path route = reader.routeOf(finding.path());
    enclose(route);
    if (finding.conflict().kind() != Conflict.Kind.TEXT) {
      values.add(route);
      JsonElement shown = finding.conflict().values().get(0).value();
      if (shown.isJsonObject() || shown.isJsonArray()) {
        containers.add(route);
      }
      return;
    }
    Slot slot = requireNonNull(version.state().slotAt(finding.path()));
    IdRuns ids = reader.characters(slot, route);
    for (Range range : slot.disputedRanges(version.history)) {
      int from = range.from();
      int to = range.to();
      // A passage of which nothing shows is known by its neighbours.
      IdRuns passage = from < to ? ids.slice(from, to) : ids.slice(Math.max(from - 1, 0), to + 1);
      if (passage.size() == 0) {
        values.add(route);
      } else {
        passages.computeIfAbsent(route, unused -> new ArrayList<>()).add(passage);
      }
    }
  }

  boolean isEmpty() {
    return enclosing.isEmpty() && files.isEmpty();
  }

  /** Whether each of those places has a conflict here too. */
  boolean containsAll(ConflictedPlaces other) {
    return enclosing.containsAll(other.enclosing) && files.containsAll(other.files);
  }

  /** Whether a conflict is about all of this place, or about something that holds it. */
  boolean covers(Path route) {
    for (int length = 0; length <= route.length && !values.isEmpty(); length++) {
      if (values.contains(route.prefix(length))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a conflict lies at, in or around a place. */
  boolean touches(Path route) {
    return covers(route) || enclosing.contains(route);
  }

  /** Whether a conflict has any of a text's characters from one index up to another. */
  boolean touches(Path route, IdRuns text, int from, int to) {
    return passages.getOrDefault(route, List.of()).stream()
        .anyMatch(
            passage ->
                text.indexOf(passage.get(0)) < to
                    && from <= text.indexOf(passage.get(passage.size() - 1)));
  }

  /** Takes the name that the file was attached as. */
  boolean hasFile(String name) {
    return files.contains(name);
  }
}
