package org.blindrelay.client.internal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.internal.LateBundles.Dating;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.SpaceStore;

/**
 * A space's {@link OpenCase open cases} at one moment, with what is known of each, and the rights
 * that are left once the records that came late, and the removals that may have, are discounted.
 * Those rights decide only what is held here, and never who is a member.
 */
final class OpenCases {
  /** Finds the bundles of a device, from a position on, that did not come from the cluster. */
  interface Carried {
    List<Hash> since(long position, PublicKey author);
  }

  private final Carried carried;
  private final Map<OpenCase, Set<Hash>> waiting = new HashMap<>();
  private final SpaceAccess access;
  private final SpaceStore store;
  private final Map<OpenCase, Dating> datings = new LinkedHashMap<>();
  private final Map<PublicKey, List<OpenCase>> byDevice = new HashMap<>();
  private Rights rights;

  /** A discounted removal suspends its target, whose records may have come late in turn. */
  OpenCases(SpaceAccess access, SpaceStore store, Trust trust, LateBundles late, Carried carried) {
    this.carried = carried;
    this.access = access;
    this.store = store;
    this.rights = access.rights();
    Set<Hash> discounted = new HashSet<>();
    trust.unremoved(access).forEach(device -> add(OpenCase.revoked(device), late, discounted));
    for (AccessRecord removal : rights.removals()) {
      AccessRecord grant = access.record(removal.authority());
      if (isUndated(removal)
          || (isUndated(grant) && trust.strangers(access).contains(removal.author()))) {
        discounted.add(removal.id());
      }
    }
    for (int before = -1; before != discounted.size(); ) {
      before = discounted.size();
      rights = access.rightsWithout(discounted);
      OpenCase.in(rights).forEach(open -> add(open, late, discounted));
    }
  }

  /** Whether a revoked device's record has come since the news, and may be late. */
  private boolean isUndated(AccessRecord record) {
    return of(record.author()).stream().anyMatch(open -> mayBeLate(open, record.id()));
  }

  private void add(OpenCase open, LateBundles late, Set<Hash> discounted) {
    if (!datings.containsKey(open)) {
      Dating dating = late.of(access.space(), open);
      datings.put(open, dating);
      if (open.kind() == OpenCase.Kind.SUSPENDED && dating.firstUndated() != LateBundles.NONE) {
        waiting.put(open, new HashSet<>(carried.since(dating.firstUndated(), open.device())));
      }
      byDevice.computeIfAbsent(open.device(), device -> new ArrayList<>()).add(open);
      dating.late().stream().filter(access::has).forEach(discounted::add);
    }
  }

  Rights rights() {
    return rights;
  }

  Set<OpenCase> all() {
    return datings.keySet();
  }

  List<OpenCase> of(PublicKey device) {
    return byDevice.getOrDefault(device, List.of());
  }

  /** The items that count as late in a case. */
  Set<Hash> late(OpenCase open) {
    Set<Hash> late = new HashSet<>(dating(open).late());
    if (!open.concernsBundles(access)) {
      late.removeIf(id -> !access.has(id));
    }
    return late;
  }

  boolean isLate(OpenCase open, Hash item) {
    return dating(open).late().contains(item);
  }

  /**
   * Whether an item is late, or is to be taken for that until it is dated. All of a revoked
   * device's are, and those of a suspended one that a shipmate has brought. One that was only
   * fetched has no position.
   */
  boolean mayBeLate(OpenCase open, Hash item) {
    long position = store.position(item);
    return isLate(open, item)
        || position == 0
        || (open.kind() == OpenCase.Kind.REVOKED && position >= firstUndated(open))
        || waiting.getOrDefault(open, Set.of()).contains(item);
  }

  long firstUndated(OpenCase open) {
    return dating(open).firstUndated();
  }

  /** Stands for all that is taken for late only for want of a date. */
  Set<Hash> undated() {
    Set<Hash> undated = new HashSet<>();
    waiting.values().forEach(undated::addAll);
    for (OpenCase open : all()) {
      if (open.kind() == OpenCase.Kind.REVOKED && firstUndated(open) != LateBundles.NONE) {
        undated.add(new Encoder().id(open.device()).varint(firstUndated(open)).hash());
      }
    }
    return undated;
  }

  boolean holdsAny() {
    return !undated().isEmpty() || all().stream().anyMatch(open -> !late(open).isEmpty());
  }

  private Dating dating(OpenCase open) {
    return requireNonNull(datings.get(open));
  }
}
