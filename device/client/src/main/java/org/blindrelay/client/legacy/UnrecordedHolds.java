package org.blindrelay.client.legacy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;

/**
 * Tells from an edit's epoch whether work that is or was held showed to its author, where an
 * earlier release did not record that. A device that knows of a removal writes only under an epoch
 * that follows it. Needs the lock.
 */
public final class UnrecordedHolds {
  /** The changes that showed then, and those of which it cannot be told. Others were as now. */
  public record Then(Set<Hash> shown, Set<Hash> doubtful) {
    public static final Then AS_NOW = new Then(Set.of(), Set.of());
  }

  private record Work(ChangeContext context, List<Hash> admissions) {}

  private final DocumentSource source;
  private final Map<Hash, List<Hash>> admissions;
  private final Map<Work, Set<Hash>> changes = new HashMap<>();
  private final Map<Hash, Then> byEpoch = new HashMap<>();

  public UnrecordedHolds(DocumentSource source) {
    this.source = source;
    admissions = UnmarkedEdits.admissionsIn(source, access());
  }

  private SpaceAccess access() {
    return source.shared.verifiedStore().access(source.address.space());
  }

  /** Takes each of the document's bundles, before any question. */
  public void note(Slice slice, boolean isHeld) {
    if (isHeld || admissions.containsKey(slice.bundle())) {
      Work work =
          new Work(slice.header().context(), admissions.getOrDefault(slice.bundle(), List.of()));
      Set<Hash> ids = changes.computeIfAbsent(work, unused -> new HashSet<>());
      slice.changes().forEach(change -> ids.add(change.id()));
    }
  }

  public Then under(Hash epoch) {
    return byEpoch.computeIfAbsent(epoch, this::judge);
  }

  private Then judge(Hash epoch) {
    SpaceAccess access = access();
    Then then = new Then(new HashSet<>(), new HashSet<>());
    changes.forEach(
        (work, ids) -> {
          boolean isKnown = access.has(epoch) && access.has(work.context.grant());
          List<AccessRecord> endings =
              isKnown
                  ? access.rights().endings(work.context.author(), work.context.grant())
                  : List.of();
          if (endings.isEmpty()) {
            then.doubtful.addAll(ids);
          } else if (work.admissions.stream()
                  .anyMatch(admission -> access.follows(epoch, admission))
              || (epoch.equals(work.context.epoch())
                  && endings.stream().allMatch(UnrecordedHolds::takesKeys))) {
            then.shown.addAll(ids);
          } else if (!work.admissions.isEmpty()
              || !endings.stream().allMatch(ending -> access.follows(epoch, ending.id()))) {
            then.doubtful.addAll(ids);
          }
        });
    return then;
  }

  private static boolean takesKeys(AccessRecord ending) {
    return ending.action() instanceof Action.Remove removal && removal.closes() == null;
  }
}
