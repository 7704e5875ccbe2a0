package org.blindrelay.client.auth.quarantine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Grant;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * A space's {@link OpenCase open cases} at one moment, with a verdict on each, and the rights that
 * are left once the records that came late, and the removals, grants and admissions that may have,
 * are discounted. Those rights decide only what is held, and never who is a member.
 */
public final class OpenCases<V extends Verdict> {
  private final SpaceAccess access;
  private final Map<OpenCase, V> verdicts = new LinkedHashMap<>();
  private final Map<PublicKey, List<OpenCase>> byDevice = new HashMap<>();
  private final Set<Hash> discounted = new HashSet<>();
  private Rights rights;

  /**
   * A discounted removal suspends its target, whose records may have come late in turn.
   *
   * @param doubts whether a verdict on a revoked device has one of its grants taken for late
   */
  OpenCases(
      SpaceAccess access, Trust trust, Function<OpenCase, V> judge, BiPredicate<V, Hash> doubts) {
    this.access = access;
    this.rights = access.rights();
    trust.unremovedOrSelf(access).forEach(device -> add(OpenCase.revoked(device), judge));
    for (AccessRecord record : verdicts.isEmpty() ? List.<AccessRecord>of() : access.records()) {
      V verdict = verdicts.get(OpenCase.revoked(record.author()));
      if (verdict != null
          && record.action() instanceof Action.Add
          && doubts.test(verdict, record.id())
          && record.grants().stream().anyMatch(grant -> raises(record, grant))) {
        discounted.add(record.id());
      }
    }
    for (AccessRecord removal : rights.removals()) {
      AccessRecord grant = access.record(removal.authority());
      if (mayBeLate(removal)
          || (mayBeLate(grant) && trust.strangers(access).contains(removal.author()))) {
        discounted.add(removal.id());
      }
    }
    rights.admissionsOfRecords().stream()
        .filter(this::mayBeLate)
        .forEach(admission -> discounted.add(admission.id()));
    for (int before = -1; before != discounted.size(); ) {
      before = discounted.size();
      rights = access.rightsWithout(discounted);
      OpenCase.in(access, rights).forEach(open -> add(open, judge));
    }
  }

  /** Discounting a mere demotion would let in what that holds. */
  private boolean raises(AccessRecord record, Grant grant) {
    PublicKey device = grant.device().id();
    List<AccessRecord> earlier = rights.liveGrants(device);
    earlier.removeIf(
        each ->
            each.id().equals(record.id())
                || !access.follows(record.id(), each.id())
                || access.lineOf(each.id()).stream().anyMatch(it -> discounted.contains(it.id())));
    return earlier.isEmpty() || !earlier.stream().allMatch(it -> it.gives(device, grant.role()));
  }

  /** The cases by which a grant, or one on which it rests, is discounted. */
  public List<OpenCase> against(Hash grant) {
    List<OpenCase> cases = new ArrayList<>();
    for (AccessRecord record : access.lineOf(grant)) {
      if (discounted.contains(record.id()) && !record.founds()) {
        of(record.author()).stream().filter(open -> mayBeLate(open, record)).forEach(cases::add);
      }
    }
    return cases;
  }

  /** Whether only discounted records let a device write. */
  boolean isWriterInDoubt(PublicKey device) {
    return mayWrite(access.rights(), device) && !mayWrite(rights, device);
  }

  private static boolean mayWrite(Rights rights, PublicKey device) {
    Role role = rights.role(device);
    return role != null && role.includes(Role.WRITER);
  }

  Set<Hash> discounted() {
    return discounted;
  }

  /** Whether an admin's record stands, and is not in doubt as one that may have come too late. */
  public boolean counts(AccessRecord record) {
    return rights.stands(record.id()) && !mayBeLate(record);
  }

  /** Of a record that needs an admin. */
  boolean mayBeLate(AccessRecord record) {
    return of(record.author()).stream().anyMatch(open -> mayBeLate(open, record));
  }

  private boolean mayBeLate(OpenCase open, AccessRecord record) {
    return reaches(open, record) && verdict(open).mayBeLate(record.id());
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
  public static List<Hash> adminRecordsBy(SpaceAccess access, PublicKey device) {
    List<Hash> ids = new ArrayList<>();
    for (AccessRecord record :
        Recorder.everHad(access, device, Role.ADMIN) ? access.records() : List.<AccessRecord>of()) {
      if (record.author().equals(device) && record.action().requires() == Role.ADMIN) {
        ids.add(record.id());
      }
    }
    return ids;
  }

  public Rights rights() {
    return rights;
  }

  public Set<OpenCase> all() {
    return verdicts.keySet();
  }

  public List<OpenCase> of(PublicKey device) {
    return byDevice.getOrDefault(device, List.of());
  }

  public V verdict(OpenCase open) {
    return requireNonNull(verdicts.get(open));
  }
}
