package org.blindrelay.client.legacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.SeenMark;

/**
 * Works out which admitted changes an earlier release's edit may have covered unseen. Version 0.1
 * wrote no {@link SeenMark}s, so an edit counts as blind if its epoch follows the removal that held
 * them, and does not follow their admission.
 */
public final class UnmarkedEdits {
  /** An admitted bundle's changes to the document. */
  private record Admitted(ChangeContext context, List<Hash> admissions, List<String> runs) {}

  private final DocumentSource source;
  private List<Admitted> admitted = List.of();
  private Map<Hash, List<Hash>> admissions = Map.of();
  private byte[] accessVersion = {};
  private long position;

  public UnmarkedEdits(DocumentSource source) {
    this.source = source;
  }

  /** The runs that an earlier release's edit may have missed. Nearly always there are none. */
  public List<String> missedBy(ChangeContext edit) {
    SpaceAccess access = source.shared.verifiedStore().access(source.address.space());
    refresh(access);
    List<String> runs = new ArrayList<>();
    for (Admitted work : admitted) {
      ChangeContext held = work.context;
      if (!held.author().equals(edit.author())
          && access.has(edit.epoch())
          && access.has(held.grant())
          && work.admissions.stream().noneMatch(each -> access.follows(edit.epoch(), each))
          && access.rights().endings(held.author(), held.grant()).stream()
              .anyMatch(removal -> access.follows(edit.epoch(), removal.id()))) {
        runs.addAll(work.runs);
      }
    }
    return runs;
  }

  private void refresh(SpaceAccess access) {
    byte[] version = source.accessVersion();
    long end = version.length == 0 ? 0 : source.store().end().position();
    if (Arrays.equals(version, accessVersion) && end == position) {
      return;
    }
    Map<Hash, List<Hash>> now = admissionsIn(source, access);
    if (!now.equals(admissions)) {
      admitted = now.isEmpty() ? List.of() : read(now);
      admissions = now;
    }
    accessVersion = version;
    position = end;
  }

  /** The records that admit each of the document's bundles. */
  static Map<Hash, List<Hash>> admissionsIn(DocumentSource source, SpaceAccess access) {
    Map<Hash, List<Hash>> found = new HashMap<>();
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Admit admit && access.rights().stands(record.id())) {
        for (Hash bundle : admit.bundles()) {
          if (source.isOfThisDocument(bundle)) {
            found.computeIfAbsent(bundle, unused -> new ArrayList<>(1)).add(record.id());
          }
        }
      }
    }
    return found;
  }

  /** A run is named by depths, which take the history up to it, though no key. */
  private List<Admitted> read(Map<Hash, List<Hash>> bundles) {
    Map<Hash, Integer> depths = new HashMap<>();
    List<Admitted> found = new ArrayList<>();
    source.visit(
        0,
        (bundle, slice) -> {
          if (slice != null) {
            slice.changes().forEach(change -> note(change, depths));
            History.checkSize((long) Replay.ID_BYTES * depths.size());
            List<Hash> records = bundles.get(bundle);
            if (records != null) {
              found.add(new Admitted(slice.header().context(), records, runs(slice, depths)));
            }
          }
          return found.size() < bundles.size();
        });
    return found;
  }

  private static void note(Change change, Map<Hash, Integer> depths) {
    int depth = 0;
    for (Hash dependency : change.dependencies()) {
      depth = Math.max(depth, 1 + depths.getOrDefault(dependency, 0));
    }
    depths.put(change.id(), depth);
  }

  private static List<String> runs(Slice slice, Map<Hash, Integer> depths) {
    List<String> runs = new ArrayList<>();
    List<Change> changes = slice.changes();
    for (int first = 0, last = 0; last < changes.size(); last++) {
      Hash id = changes.get(last).id();
      if (last + 1 == changes.size() || !changes.get(last + 1).dependencies().contains(id)) {
        int from = depths.getOrDefault(changes.get(first).id(), 0);
        runs.add(
            SeenMark.run(slice.header().context().author(), from, depths.getOrDefault(id, 0), id));
        first = last + 1;
      }
    }
    return runs;
  }
}
