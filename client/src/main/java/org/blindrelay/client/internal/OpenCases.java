package org.blindrelay.client.internal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * A space's {@link OpenCase open cases} at one moment, with a verdict on each, and the rights that
 * are left once the records that came late, and the removals that may have, are discounted. Those
 * rights decide only what is held, and never who is a member.
 */
final class OpenCases<V extends Verdict> {
  private final SpaceAccess access;
  private final Map<OpenCase, V> verdicts = new LinkedHashMap<>();
  private final Map<PublicKey, List<OpenCase>> byDevice = new HashMap<>();
  private final Set<Hash> discounted = new HashSet<>();
  private Rights rights;

  /** A discounted removal suspends its target, whose records may have come late in turn. */
  OpenCases(SpaceAccess access, Trust trust, Function<OpenCase, V> judge) {
    this.access = access;
    this.rights = access.rights();
    trust.unremovedOrSelf(access).forEach(device -> add(OpenCase.revoked(device), judge));
    for (AccessRecord removal : rights.removals()) {
      AccessRecord grant = access.record(removal.authority());
      if (mayBeLate(removal)
          || (mayBeLate(grant) && trust.strangers(access).contains(removal.author()))) {
        discounted.add(removal.id());
      }
    }
    for (int before = -1; before != discounted.size(); ) {
      before = discounted.size();
      rights = access.rightsWithout(discounted);
      OpenCase.in(access, rights).forEach(open -> add(open, judge));
    }
  }

  /** Of a record that needs an admin. */
  boolean mayBeLate(AccessRecord record) {
    return of(record.author()).stream()
        .anyMatch(open -> reaches(open, record) && verdict(open).mayBeLate(record.id()));
  }

  private boolean reaches(OpenCase open, AccessRecord record) {
    return record.founds() || open.reaches(access, record.authority());
  }

  private void add(OpenCase open, Function<OpenCase, V> judge) {
    if (!verdicts.containsKey(open)) {
      verdicts.put(open, judge.apply(open));
      byDevice.computeIfAbsent(open.device(), device -> new ArrayList<>()).add(open);
      discounted.addAll(lateRecords(open));
    }
  }

  /** In order of arrival. */
  List<Hash> lateRecords(OpenCase open) {
    List<Hash> late = adminRecordsBy(access, open.device());
    late.removeIf(id -> !verdict(open).isLate(id) || !reaches(open, access.record(id)));
    return late;
  }

  /** A device's records that need an admin, in order of arrival. */
  static List<Hash> adminRecordsBy(SpaceAccess access, PublicKey device) {
    List<Hash> ids = new ArrayList<>();
    for (AccessRecord record :
        Recorder.everHad(access, device, Role.ADMIN) ? access.records() : List.<AccessRecord>of()) {
      if (record.author().equals(device) && record.action().requires() == Role.ADMIN) {
        ids.add(record.id());
      }
    }
    return ids;
  }

  Rights rights() {
    return rights;
  }

  Set<OpenCase> all() {
    return verdicts.keySet();
  }

  List<OpenCase> of(PublicKey device) {
    return byDevice.getOrDefault(device, List.of());
  }

  V verdict(OpenCase open) {
    return requireNonNull(verdicts.get(open));
  }
}
