package org.blindrelay.access;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;

/**
 * The access records that admins have admitted. No removal that an admission follows undercuts a
 * record that it names. An admission counts only once it is found to stand without its own help, so
 * a removed admin cannot use one to come back.
 */
final class AdmittedRecords {
  private final RecordGraph graph;
  private final Set<AccessRecord> admissions = new LinkedHashSet<>();
  private final Map<Hash, List<Hash>> admissionsOf = new HashMap<>();
  private final Set<Hash> counted = new HashSet<>();

  AdmittedRecords(RecordGraph graph) {
    this.graph = graph;
  }

  /** Returns whether the record admits any record in its past. */
  boolean add(AccessRecord record) {
    if (record.action() instanceof Action.Admit admit) {
      for (Hash id : admit.bundles()) {
        AccessRecord named = graph.find(id);
        if (named != null
            && named.action().requires() == Role.ADMIN
            && graph.follows(record.id(), id)) {
          admissionsOf.computeIfAbsent(id, key -> new ArrayList<>(1)).add(record.id());
          admissions.add(record);
        }
      }
    }
    return admissions.contains(record);
  }

  /** All that name a record, whether they count or not. */
  Set<AccessRecord> admissions() {
    return Collections.unmodifiableSet(admissions);
  }

  void countNone() {
    counted.clear();
  }

  /** Returns whether any admission counts that did not before. */
  boolean count(Predicate<AccessRecord> stands) {
    List<Hash> standing = new ArrayList<>();
    admissions.stream().filter(stands).forEach(admission -> standing.add(admission.id()));
    return counted.addAll(standing);
  }

  boolean survives(Hash record, Hash removal) {
    return admissionsOf.getOrDefault(record, List.of()).stream()
        .anyMatch(admission -> counted.contains(admission) && graph.follows(admission, removal));
  }
}
