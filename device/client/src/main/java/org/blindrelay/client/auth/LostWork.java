package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.quarantine.Attestation;
import org.blindrelay.client.auth.quarantine.LateBundles;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Brings back saved bundles and records that a removal has left out because a restore made them
 * look late. Such a removal has a mark, which shows that restored replicas dated it. Any device
 * with receipts from before the restore publishes them, and an admin then admits what they prove.
 */
public final class LostWork {
  private final AuthContext auth;
  private final Quarantine holds;
  private final Hash space;
  private final SpaceAccess access;

  LostWork(AuthContext auth, Hash space) {
    this.auth = auth;
    this.holds = auth.holds;
    this.space = space;
    this.access = auth.verifiedStore.access(space);
  }

  /** As {@link #mend()}, but loads no access records unless the cluster has ever been restored. */
  public static boolean mend(AuthContext auth, Hash space) {
    return auth.holds.attestations.isRestored() && new LostWork(auth, space).mend();
  }

  /** For the overruled ids of a removal that settles this case, and with it the device's others. */
  List<Hash> markFor(OpenCase open) {
    Set<OpenCase> cases = new LinkedHashSet<>(holds.cases(access).of(open.device()));
    cases.add(open);
    return holds.attestations.isRestored()
        ? cases.stream().map(this::mark).collect(toList())
        : List.of();
  }

  private Hash mark(OpenCase open) {
    return mark(open.decision(auth.trust.list()));
  }

  private static Hash mark(Hash decision) {
    return Domain.RESTORED.begin().id(decision).hash();
  }

  /** Whether it has the mark of a revocation that has been annulled since. */
  private boolean marksPastTerm(Action.Remove remove) {
    return auth.trust.list().pastTerms(remove.device()).stream()
        .anyMatch(term -> remove.overruled().contains(mark(term)));
  }

  /** The cases that a removal has settled by the word of restored replicas, its own first. */
  private List<OpenCase> settledBy(AccessRecord removal) {
    Action.Remove remove = (Action.Remove) removal.action();
    PublicKey device = remove.device();
    Action.Demotion closes = remove.closes();
    OpenCase own =
        closes == null
            ? OpenCase.revoked(device)
            : new OpenCase(OpenCase.Kind.DEMOTED, device, closes.grant());
    Predicate<OpenCase> isMarked =
        open ->
            remove.overruled().contains(mark(open))
                || (open.kind() == OpenCase.Kind.REVOKED && marksPastTerm(remove));
    if (remove.overruled().isEmpty() || !isMarked.test(own)) {
      return List.of();
    }
    Set<OpenCase> cases = new LinkedHashSet<>(List.of(own, OpenCase.revoked(device)));
    access.rights().allGrants(device).forEach(each -> cases.add(OpenCase.demoted(device, each)));
    access.rights().removals().forEach(each -> cases.add(OpenCase.suspended(device, each)));
    return cases.stream().filter(isMarked).collect(toList());
  }

  /** Proves what it can, and as an admin admits it. Returns whether it recorded anything. */
  private boolean mend() {
    if (space.equals(auth.organization.directory())
        || auth.verifiedStore.isAccessDamaged(space)
        || access.rights().removals().stream().allMatch(each -> settledBy(each).isEmpty())) {
      return false;
    }
    Object before = access.stamp();
    mend(undercutRecords());
    mend(heldBundles());
    return !before.equals(access.stamp());
  }

  /** Takes items, each with all the settled cases that it must have come before. */
  private void mend(Map<Hash, List<OpenCase>> items) {
    Map<OpenCase, List<Hash>> byCase = new LinkedHashMap<>();
    items.forEach(
        (id, cases) ->
            cases.forEach(open -> byCase.computeIfAbsent(open, key -> new ArrayList<>()).add(id)));
    Set<Hash> saved = new TreeSet<>();
    byCase.values().forEach(saved::addAll);
    long generation = holds.attestations.generation();
    byCase.forEach(
        (open, ids) -> {
          List<Hash> own = new ArrayList<>(ids);
          own.removeIf(id -> !open.device().equals(authorOf(id)));
          new Proving(auth, space).prove(open, own);
          Attestation attestation = holds.attestations.of(access, open);
          ids.stream()
              .filter(id -> !attestation.provesBefore(generation, id))
              .forEach(saved::remove);
        });
    if (!saved.isEmpty() && isUndisputedAdmin()) {
      auth.membership(space).recordAdmissions(saved);
    }
  }

  /** An admission that is itself discounted would be made again at every round. */
  private boolean isUndisputedAdmin() {
    PublicKey self = auth.identity.id();
    return access.rights().role(self) == Role.ADMIN
        && holds.cases(access).rights().role(self) == Role.ADMIN
        && holds.cases(access).of(self).isEmpty();
  }

  private Map<Hash, List<OpenCase>> undercutRecords() {
    Map<Hash, List<OpenCase>> records = new LinkedHashMap<>();
    for (AccessRecord record : access.records()) {
      if (!access.rights().stands(record.id()) && !holds.hasOpenCase(access, record.author())) {
        records.put(record.id(), ifAllMarked(settledAgainst(record)));
      }
    }
    return records;
  }

  private Map<Hash, List<OpenCase>> heldBundles() {
    Map<Hash, List<OpenCase>> bundles = new LinkedHashMap<>();
    for (Hash id : holds.held(space)) {
      BundleHeader header = StoredBundles.headerOf(store(), id);
      if (header != null
          && !holds.hasOpenCase(access, header.context().author())
          && holds.cases(access).against(header.context().grant()).isEmpty()) {
        bundles.put(id, ifAllMarked(settledAgainst(id, header)));
      }
    }
    return bundles;
  }

  /** For each removal that holds a bundle, the cases that it has marked. */
  private List<List<OpenCase>> settledAgainst(Hash bundle, BundleHeader header) {
    ChangeContext context = header.context();
    List<List<OpenCase>> byRemoval = new ArrayList<>();
    for (AccessRecord removal : access.rights().endings(context.author(), context.grant())) {
      if (!holds.kept.keeps(space, removal.id(), bundle)) {
        byRemoval.add(settledBy(removal, open -> concerns(open, bundle, header)));
      }
    }
    // A writer of 0.3.0 spoke for the work under a grant, and not for the grant.
    access.lineOf(context.grant()).forEach(grant -> byRemoval.addAll(settledAgainst(grant)));
    return byRemoval;
  }

  private List<List<OpenCase>> settledAgainst(AccessRecord record) {
    return access.rights().undercutBy(record).stream()
        .map(removal -> settledBy(removal, open -> open.reaches(access, record.authority())))
        .collect(toList());
  }

  /** None, if any of the removals has no mark. */
  private static List<OpenCase> ifAllMarked(List<List<OpenCase>> byRemoval) {
    return byRemoval.contains(List.<OpenCase>of())
        ? List.of()
        : byRemoval.stream().flatMap(List::stream).distinct().collect(toList());
  }

  /** Its own case, and those of the others that matter. */
  private List<OpenCase> settledBy(AccessRecord removal, Predicate<OpenCase> matters) {
    List<OpenCase> cases = settledBy(removal);
    List<OpenCase> mattering = new ArrayList<>(cases);
    mattering.removeIf(open -> !open.equals(cases.get(0)) && !matters.test(open));
    Action.Remove remove = (Action.Remove) removal.action();
    if (!cases.isEmpty() && marksPastTerm(remove)) {
      // Receipts from after the reinstatement show no revocation either. They know of the removal.
      mattering.add(OpenCase.suspended(remove.device(), removal));
    }
    return mattering;
  }

  /** What a decision's author had seen is traced only while its case is open. */
  private boolean concerns(OpenCase open, Hash bundle, BundleHeader header) {
    open.kept(access)
        .forEach(head -> holds.kept.trace(store(), requireNonNull(open.record()), head));
    return holds.concerns(access, open, bundle, header);
  }

  private @Nullable PublicKey authorOf(Hash id) {
    return LateBundles.authorOf(auth.verifiedStore.item(space, store().position(id)));
  }

  private SpaceStore store() {
    return auth.verifiedStore.store().space(space);
  }
}
