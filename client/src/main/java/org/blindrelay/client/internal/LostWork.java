package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.jspecify.annotations.Nullable;

/**
 * Keeps work that was saved before a decision about its author, and that a restore has made look
 * late. A writer who knew it to be saved says so in a record. If the removal has been recorded by
 * then, a mark in that shows that restored replicas dated it, and an admin admits the work.
 */
final class LostWork {
  private final Workspace workspace;
  private final Holds holds;
  private final Hash space;
  private final SpaceAccess access;

  LostWork(Workspace workspace, Hash space) {
    this.workspace = workspace;
    this.holds = workspace.holds;
    this.space = space;
    this.access = workspace.holdings.access(space);
  }

  /** For the overruled ids of a removal that settles this case, and no other of the device's. */
  List<Hash> markFor(OpenCase open) {
    return holds.testimonies.isRestored() && holds.cases(access).of(open.device()).size() <= 1
        ? List.of(mark(open))
        : List.of();
  }

  private Hash mark(OpenCase open) {
    return Domain.RESTORED.begin().id(open.decision(workspace.trust.list())).hash();
  }

  /** The case that a removal has settled by the word of restored replicas, if it has. */
  @Nullable OpenCase settledBy(AccessRecord removal) {
    Action.Remove remove = (Action.Remove) removal.action();
    Action.Demotion closes = remove.closes();
    OpenCase open =
        closes == null
            ? OpenCase.revoked(remove.device())
            : new OpenCase(OpenCase.Kind.DEMOTED, remove.device(), closes.grant());
    return !remove.overruled().isEmpty() && remove.overruled().contains(mark(open)) ? open : null;
  }

  /** Takes from what the replicas call late all that is known to have come in time. */
  List<Hash> unlessSaved(OpenCase open, Collection<Hash> calledLate) {
    boolean restored = holds.testimonies.isRestored();
    List<Hash> late = new ArrayList<>(calledLate);
    if (restored) {
      attest(open, late);
    }
    if (restored || workspace.trust.isRevokerIn(open)) {
      late.removeIf(holds.late.savedBefore(space, open));
    }
    Testimony testimony = holds.testimonies.of(access, open);
    late.removeIf(id -> isDatable(id) && testimony.proves(id, restored));
    return late;
  }

  private boolean isDatable(Hash id) {
    return !access.has(id) || access.record(id).action().requires() == Role.ADMIN;
  }

  /** Speaks for a bundle that is about to go up again. */
  void lost(Hash bundle) {
    ChangeContext context =
        canMend() && !holds.cases(access).all().isEmpty() ? contextOf(bundle) : null;
    if (context != null) {
      holds.cases(access).of(context.author()).forEach(open -> attest(open, List.of(bundle)));
    }
  }

  private boolean canMend() {
    return holds.testimonies.isRestored() && !workspace.holdings.isAccessDamaged(space);
  }

  private @Nullable ChangeContext contextOf(Hash bundle) {
    byte[] body = workspace.holdings.store().space(space).body(bundle);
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
        List<OpenCase> cases = holds.cases(access).of(context.author());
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
    List<OpenCase> cases = new ArrayList<>();
    for (AccessRecord removal : rights.endings(context.author(), context.grant())) {
      if (!holds.kept.keeps(space, removal.id(), bundle)) {
        OpenCase open = settledBy(removal);
        if (open == null || !rights.stands(context.grant())) {
          return List.of();
        }
        cases.add(open);
      }
    }
    return cases;
  }

  private void admit(Map<Hash, List<OpenCase>> settled) {
    Map<OpenCase, Testimony> testimony = new HashMap<>();
    settled.values().stream()
        .flatMap(List::stream)
        .distinct()
        .forEach(open -> testimony.put(open, holds.testimonies.of(access, open)));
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
    if (lost.isEmpty()
        || !holds.testimonies.mayWitness(access, open, workspace.identity.id(), true)) {
      return;
    }
    Testimony testimony = holds.testimonies.of(access, open);
    if (!lost.stream().allMatch(id -> testimony.proves(id, true))) {
      List<Hash> heads = new KeptBundles(workspace, space).headsOf(open.device(), wasSaved);
      Hash decision = open.decision(workspace.trust.list());
      Action word = new Action.Witness(open.device(), decision, heads, List.of(), true);
      workspace.recorder.record(space, word, Wrapping.NONE, new Batch());
    }
  }
}
