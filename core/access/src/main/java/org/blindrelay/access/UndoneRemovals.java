package org.blindrelay.access;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The removals that fail, and the grants that they suspend all the same. The records cannot tell a
 * thief's removal of a colleague from a colleague's removal of a thief, so both stick until an
 * administrator decides. Every answer depends only on the set of records.
 *
 * <p>A grant is <em>in doubt</em> if an unanswered removal would undercut it or its authority. A
 * removal is <em>answered</em> by a grant that follows it, is not in doubt, and makes its target an
 * administrator again. So a suspended device can bring in neither itself nor an accomplice.
 */
final class UndoneRemovals {
  private final RecordGraph graph;
  private final Function<AccessRecord, List<Hash>> undercutters;
  private final Map<PublicKey, List<Hash>> byTarget = new HashMap<>();
  private final Set<Hash> answered = new HashSet<>();

  /** For each grant in doubt, a removal that is to blame. */
  private final Map<Hash, Hash> doubted = new HashMap<>();

  /**
   * Judges every record in the graph.
   *
   * @param undercutters the removals, effective or not, that would undercut a record
   */
  UndoneRemovals(
      RecordGraph graph,
      List<AccessRecord> failed,
      Function<AccessRecord, List<Hash>> undercutters) {
    this.graph = graph;
    this.undercutters = undercutters;
    for (AccessRecord removal : failed) {
      PublicKey target = ((Action.Remove) removal.action()).device();
      byTarget.computeIfAbsent(target, id -> new ArrayList<>(1)).add(removal.id());
    }
    judgeAll();
  }

  /** Judges the graph's newest record, which is no removal. */
  void add(AccessRecord record) {
    if (!isEmpty() && judge(record)) {
      judgeAll();
    }
  }

  boolean isEmpty() {
    return byTarget.isEmpty();
  }

  /** A removal that suspends the role that a standing record gave a device, or null. */
  @Nullable Hash suspender(PublicKey device, Hash grant) {
    for (Hash removal : byTarget.getOrDefault(device, List.of())) {
      if (graph.wouldEnd(removal, grant)) {
        return removal;
      }
    }
    return doubted.get(grant);
  }

  /** An answer can clear an earlier grant, which may answer another removal in turn. */
  private void judgeAll() {
    for (boolean again = !isEmpty(); again; ) {
      again = false;
      doubted.clear();
      for (AccessRecord record : graph.records()) {
        again |= judge(record);
      }
    }
  }

  /** Whether an unanswered removal would undercut an administrator's record, or its authority. */
  boolean putsInDoubt(AccessRecord record) {
    return doubter(record) != null;
  }

  private @Nullable Hash doubter(AccessRecord record) {
    Hash blamed = doubted.get(record.authority());
    for (Hash removal : undercutters.apply(record)) {
      blamed = blamed == null && !answered.contains(removal) ? removal : blamed;
    }
    return blamed;
  }

  /** Returns whether the record answers a removal that had no answer yet. */
  private boolean judge(AccessRecord record) {
    if (!(record.action() instanceof Action.Add)) {
      return false;
    }
    Hash blamed = doubter(record);
    if (blamed != null) {
      doubted.put(record.id(), blamed);
      return false;
    }
    boolean answers = false;
    for (Grant grant : record.grants()) {
      for (Hash removal : byTarget.getOrDefault(grant.device().id(), List.of())) {
        answers |=
            grant.role() == Role.ADMIN
                && graph.follows(record.id(), removal)
                && answered.add(removal);
      }
    }
    return answers;
  }
}
