package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.auth.quarantine.Attestation;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.client.auth.quarantine.OpenCases;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;

/**
 * Publishes the receipts that this device keeps, for items that a decision about their author would
 * hold although they were saved before it. Receipts decide nothing until a record has them.
 */
final class Proving {
  private final AuthContext auth;
  private final Quarantine holds;
  private final Hash space;
  private final SpaceAccess access;
  private final PublicKey self;

  Proving(AuthContext auth, Hash space) {
    this.auth = auth;
    this.holds = auth.holds;
    this.space = space;
    this.access = auth.verifiedStore.access(space);
    this.self = auth.identity.id();
  }

  /** Proves what it can of the items that the replicas call late, and returns the rest. */
  List<Hash> unlessProved(OpenCase open, Collection<Hash> calledLate) {
    prove(open, calledLate);
    Attestation attestation = holds.attestations.of(access, open);
    boolean restored = holds.attestations.isRestored();
    List<Hash> late = new ArrayList<>(calledLate);
    late.removeIf(id -> isProvable(id) && attestation.proves(id, restored));
    return late;
  }

  /** Proves what it can of all that the open cases hold. Returns whether it recorded anything. */
  boolean proveHeldWork() {
    Object before = access.stamp();
    OpenCases<Attestation> cases = holds.cases(access);
    for (OpenCase open : cases.all()) {
      Attestation attestation = cases.verdict(open);
      if (attestation.isInForce()) {
        List<Hash> items = OpenCases.adminRecordsBy(access, open.device());
        for (Hash id : holds.held(space)) {
          ChangeContext context =
              StoredBundles.contextOf(auth.verifiedStore.store().space(space), id);
          if (context != null && context.author().equals(open.device())) {
            items.add(id);
          }
        }
        items.removeIf(id -> !attestation.mayBeLate(id));
        prove(open, items);
      }
    }
    return !before.equals(access.stamp());
  }

  /** Whether receipts would keep, through a restore, each bundle that is not known to be late. */
  boolean canProveAllEarlyWork(OpenCase open) {
    Set<Hash> late = holds.late.of(space, open).late();
    List<Hash> heads =
        new ArrayList<>(
            new KeptBundles(auth, space).headsOf(open.device(), id -> !late.contains(id)));
    proofs(open, heads).forEach(proof -> heads.removeAll(proof.bundles()));
    return heads.isEmpty();
  }

  /** Records the receipts for those of the device's items that no record proves yet. */
  void prove(OpenCase open, Collection<Hash> items) {
    if (items.isEmpty() || !canPublish()) {
      return;
    }
    Attestation attestation = holds.attestations.of(access, open);
    List<Hash> wanted = new ArrayList<>(items);
    wanted.removeIf(id -> !isProvable(id) || attestation.proves(id, false));
    for (Action.Proof proof : proofs(open, wanted)) {
      if (!isRecorded(proof)) {
        AccessRecord anyGrant = access.rights().allGrants(self).get(0);
        auth.recorder.record(space, anyGrant.id(), proof, Wrapping.NONE, new Batch());
      }
    }
  }

  /** A former member can, since its own grant may be what looks late. */
  private boolean canPublish() {
    return !space.equals(auth.organization.directory())
        && !auth.verifiedStore.isAccessDamaged(space)
        && !auth.trust.list().isRevoked(self)
        && !access.rights().allGrants(self).isEmpty()
        && access.rights().suspension(self) == null;
  }

  private List<Action.Proof> proofs(OpenCase open, List<Hash> items) {
    Hash decision = open.decision(auth.trust.list());
    List<Action.Proof> proofs = new ArrayList<>();
    for (Era era : items.isEmpty() ? List.<Era>of() : erasThatKnew(open)) {
      proofs.addAll(
          auth.outbox
              .receipts()
              .prove(space, open.device(), decision, open.record(), items, era.map()));
    }
    return proofs;
  }

  /** At any level, though only a notice of level 0.7 makes others pass over the rest. */
  private List<Era> erasThatKnew(OpenCase open) {
    List<Era> eras = new ArrayList<>(holds.attestations.eras());
    if (eras.size() > 1) {
      Attestation attestation = holds.attestations.of(access, open);
      eras.subList(1, eras.size()).removeIf(former -> !attestation.isDatedBy(former.number()));
    }
    return eras;
  }

  /** A proof may not count, and would then be recorded at every round. */
  private boolean isRecorded(Action.Proof proof) {
    return access.testimonyOn(proof.device()).stream()
        .anyMatch(
            record ->
                record.action() instanceof Action.Proof other
                    && other.decision().equals(proof.decision())
                    && other.bundles().equals(proof.bundles())
                    && other.records().equals(proof.records())
                    && Arrays.equals(other.receipts(), proof.receipts()));
  }

  /** Only bundles and admins' records can lose their effect. */
  private boolean isProvable(Hash id) {
    return !access.has(id) || access.record(id).action().requires() == Role.ADMIN;
  }
}
