package org.blindrelay.client.internal;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps work that was saved before a decision about its author, and that a restore has made look
 * late. The same goes for a decision about the admin who gave the author its role. A writer who
 * knew it to be saved says so in a record. If the removal has been recorded by then, a mark in that
 * shows that restored replicas dated it, and an admin admits the work.
 */
final class LostWork {
  private final Workspace workspace;
  private final Quarantine holds;
  private final Hash space;
  private final SpaceAccess access;

  LostWork(Workspace workspace, Hash space) {
    this.workspace = workspace;
    this.holds = workspace.holds;
    this.space = space;
    this.access = workspace.verifiedStore.access(space);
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
    return Domain.RESTORED.begin().id(open.decision(workspace.trust.list())).hash();
  }

  /** The cases that a removal has settled by the word of restored replicas, its own first. */
  List<OpenCase> settledBy(AccessRecord removal) {
    Action.Remove remove = (Action.Remove) removal.action();
    PublicKey device = remove.device();
    Action.Demotion closes = remove.closes();
    OpenCase own =
        closes == null
            ? OpenCase.revoked(device)
            : new OpenCase(OpenCase.Kind.DEMOTED, device, closes.grant());
    if (remove.overruled().isEmpty() || !remove.overruled().contains(mark(own))) {
      return List.of();
    }
    Set<OpenCase> cases = new LinkedHashSet<>(List.of(own, OpenCase.revoked(device)));
    access.rights().allGrants(device).forEach(each -> cases.add(OpenCase.demoted(device, each)));
    access.rights().removals().forEach(each -> cases.add(OpenCase.suspended(device, each)));
    return cases.stream().filter(open -> remove.overruled().contains(mark(open))).collect(toList());
  }

  /** Takes from what the replicas call late all that is known to have come in time. */
  List<Hash> unlessSaved(OpenCase open, Collection<Hash> calledLate) {
    boolean restored = holds.attestations.isRestored();
    List<Hash> late = new ArrayList<>(calledLate);
    if (restored) {
      attest(open, late);
    }
    if (restored || workspace.trust.isRevokerIn(open)) {
      late.removeIf(holds.late.savedBefore(space, open));
    }
    Attestation testimony = holds.attestations.of(access, open);
    late.removeIf(id -> isDatable(id) && testimony.proves(id, restored));
    return late;
  }

  private boolean isDatable(Hash id) {
    return !access.has(id) || access.record(id).action().requires() == Role.ADMIN;
  }

  /** Speaks for a bundle that is about to go up again, as may the grants on which it rests. */
  void lost(Hash bundle) {
    ChangeContext context =
        canMend() && !holds.cases(access).all().isEmpty() ? contextOf(bundle) : null;
    if (context != null) {
      OpenCases<Attestation> cases = holds.cases(access);
      Set<OpenCase> bearing = new LinkedHashSet<>(cases.of(context.author()));
      if (access.has(context.grant())) {
        access.lineOf(context.grant()).stream()
            .filter(grant -> !grant.founds())
            .forEach(grant -> bearing.addAll(cases.of(grant.author())));
      }
      bearing.forEach(open -> attest(open, List.of(bundle)));
    }
  }

  private boolean canMend() {
    return holds.attestations.isRestored() && !workspace.verifiedStore.isAccessDamaged(space);
  }

  private @Nullable ChangeContext contextOf(Hash bundle) {
    byte[] body = workspace.verifiedStore.store().space(space).body(bundle);
    return body == null || !Bundle.isBundle(body)
        ? null
        : BundleHeader.ofStored(space, body).context();
  }

  /** Speaks for held work, and as an admin admits it. Returns whether it recorded anything. */
  boolean mend() {
    if (!canMend()) {
      return false;
    }
    Object before = access.stamp();
    Map<Hash, List<OpenCase>> settled = new LinkedHashMap<>();
    Map<OpenCase, List<Hash>> byCase = new LinkedHashMap<>();
    for (Hash id : holds.held(space)) {
      ChangeContext context = contextOf(id);
      if (context != null) {
        List<OpenCase> cases = new ArrayList<>(holds.cases(access).of(context.author()));
        cases.addAll(holds.cases(access).against(context.grant()));
        if (cases.isEmpty()) {
          cases = settledAgainst(id, context);
          settled.put(id, cases);
        }
        cases.forEach(open -> byCase.computeIfAbsent(open, key -> new ArrayList<>()).add(id));
      }
    }
    byCase.forEach(this::attest);
    PublicKey self = workspace.identity.id();
    // An admission that is itself discounted would be made again at every round.
    if (access.rights().role(self) == Role.ADMIN
        && holds.cases(access).rights().role(self) == Role.ADMIN
        && holds.cases(access).of(self).isEmpty()) {
      admit(settled);
    }
    return !before.equals(access.stamp());
  }

  /** None, if anything holds the bundle but marked removals. */
  private List<OpenCase> settledAgainst(Hash bundle, ChangeContext context) {
    Rights rights = access.rights();
    List<List<OpenCase>> byRemoval = new ArrayList<>();
    for (AccessRecord removal : rights.endings(context.author(), context.grant())) {
      if (!holds.kept.keeps(space, removal.id(), bundle)) {
        byRemoval.add(settledBy(removal, open -> concerns(open, bundle, context)));
      }
    }
    for (AccessRecord grant : access.lineOf(context.grant())) {
      for (AccessRecord removal : rights.undercutBy(grant)) {
        byRemoval.add(settledBy(removal, open -> open.reaches(access, grant.authority())));
      }
    }
    return byRemoval.contains(List.<OpenCase>of())
        ? List.of()
        : byRemoval.stream().flatMap(List::stream).distinct().collect(toList());
  }

  /** Its own case, and those of the others that matter. */
  private List<OpenCase> settledBy(AccessRecord removal, Predicate<OpenCase> matters) {
    List<OpenCase> cases = settledBy(removal);
    return cases.stream()
        .filter(open -> open.equals(cases.get(0)) || matters.test(open))
        .collect(toList());
  }

  /** What a decision's author had seen is traced only while its case is open. */
  private boolean concerns(OpenCase open, Hash bundle, ChangeContext context) {
    SpaceStore store = workspace.verifiedStore.store().space(space);
    open.kept(access).forEach(head -> holds.kept.trace(store, requireNonNull(open.record()), head));
    return holds.concerns(access, open, bundle, context);
  }

  private void admit(Map<Hash, List<OpenCase>> settled) {
    Map<OpenCase, Attestation> testimony = new HashMap<>();
    settled.values().stream()
        .flatMap(List::stream)
        .distinct()
        .forEach(open -> testimony.put(open, holds.attestations.of(access, open)));
    List<Hash> saved = new ArrayList<>();
    settled.forEach(
        (id, cases) -> {
          if (!cases.isEmpty()
              && testimony.entrySet().stream()
                  .allMatch(
                      each -> !cases.contains(each.getKey()) || each.getValue().proves(id, true))) {
            saved.add(id);
          }
        });
    if (!saved.isEmpty()) {
      workspace.membership(space).admit(saved);
    }
  }

  /** Names those of these bundles that were saved when this device heard, unless a record does. */
  private void attest(OpenCase open, List<Hash> items) {
    Predicate<Hash> wasSaved = holds.late.savedBefore(space, open);
    Set<Hash> lost = new HashSet<>(items);
    lost.removeIf(id -> access.has(id) || !wasSaved.test(id));
    PublicKey self = workspace.identity.id();
    if (lost.isEmpty()
        || !holds.attestations.mayWitness(access, open, self, true)
        || holds.cases(access).isWriterInDoubt(self)) {
      return;
    }
    Attestation testimony = holds.attestations.of(access, open);
    Set<PublicKey> authors = new TreeSet<>();
    for (Hash id : lost) {
      ChangeContext context = contextOf(id);
      if (!testimony.proves(id, false) && !holds.hasWord(access, testimony, id)) {
        authors.add(context == null ? open.device() : context.author());
      }
    }
    for (PublicKey author : authors) {
      List<Hash> heads = new KeptBundles(workspace, space).headsOf(author, wasSaved);
      Hash decision = open.decision(workspace.trust.list());
      Action word = new Action.Witness(open.device(), decision, heads, List.of(), true);
      workspace.recorder.record(space, word, Wrapping.NONE, new Batch());
    }
  }
}
