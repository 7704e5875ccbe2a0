package org.blindrelay.fleet.rig;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.Device;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.rig.guest.TabletMain.Synced;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;

/** Checks a crew's claims of "up to date" against its stores, the nodes and the survey. */
final class Audit {
  private final Stage stage;
  private final Survey survey;
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Set<Hash>> held = new ConcurrentHashMap<>();

  private Audit(Stage stage, Survey survey) {
    this.stage = stage;
    this.survey = survey;
  }

  /** Returns the violations. */
  static List<String> of(Stage stage, Survey survey, List<Synced> crew) {
    Audit audit = new Audit(stage, survey);
    crew.forEach(one -> one.problems().forEach(problem -> audit.fail(one.tablet(), problem)));
    if (audit.violations.isEmpty()) {
      Tasks.forEach(crew, one -> audit.checkStore(one, crew));
      audit.held.forEach(audit::checkSaved);
      List<Integer> byCompletion =
          crew.stream()
              .sorted(Comparator.comparingLong(Synced::completed))
              .map(Synced::tablet)
              .toList();
      Tasks.forEach(
          Survey.readers(stage.kit().fleet(), byCompletion).entrySet(),
          reader -> audit.checkDocuments(reader.getKey(), reader.getValue()));
    }
    return audit.violations.stream().sorted().toList();
  }

  private void checkStore(Synced one, List<Synced> crew) {
    try (Device device = stage.open(one.tablet())) {
      List<Entry> entries = Entry.in(stage.kit(), one.tablet(), device, one.items());
      for (Entry entry : entries) {
        held.computeIfAbsent(entry.space(), unused -> ConcurrentHashMap.newKeySet())
            .add(entry.id());
      }
      List<Integer> spaces = stage.kit().fleet().follows(one.tablet());
      lacks(survey, one, crew, Holdings.of(entries), spaces)
          .forEach(what -> fail(one.tablet(), "it was up to date without " + what));
      AttachmentProgress photos = device.attachmentProgress();
      if (photos.toFetch() + photos.toSend() > 0) {
        fail(one.tablet(), "it was up to date with photos to move: " + photos);
      }
    }
  }

  /** It must hold what was ashore, and all that was brought by those up to date no later. */
  static Collection<String> lacks(
      Survey survey, Synced one, List<Synced> crew, Holdings holdings, List<Integer> spaces) {
    List<Holdings> owed = new ArrayList<>(List.of(survey.ashore()));
    crew.stream()
        .filter(other -> other.completed() <= one.completed())
        .forEach(other -> owed.add(requireNonNull(survey.brought().get(other.tablet()))));
    Set<String> lacks = new TreeSet<>();
    spaces.forEach(space -> owed.forEach(each -> lacks.addAll(holdings.lacks(each, space))));
    return lacks;
  }

  /** A killed node may have been one of the two that hold an item. */
  private void checkSaved(int space, Set<Hash> items) {
    Map<Hash, Integer> lacking = new HashMap<>();
    stage
        .missing(stage.kit().roster().spaceId(space), List.copyOf(items))
        .forEach(missing -> missing.forEach(id -> lacking.merge(id, 1, Integer::sum)));
    long unsaved = lacking.values().stream().filter(n -> n > ClusterMap.REPLICAS - 2).count();
    if (unsaved > 0) {
      violations.add(unsaved + " items of space " + space + " are not on two nodes");
    }
  }

  /** One more sync brings what later shipmates saved. */
  private void checkDocuments(int tablet, Set<Integer> spaces) {
    try (Device device = stage.open(tablet)) {
      Stage.catchUp(device);
      for (int space : spaces) {
        if (Survey.read(device, space) != requireNonNull(survey.readings().get(space))) {
          fail(tablet, "it reads space " + space + " wrongly");
        }
      }
    }
  }

  private void fail(int tablet, String problem) {
    violations.add("tablet " + tablet + ": " + problem);
  }
}
