package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.auth.quarantine.Attestation;
import org.blindrelay.client.auth.quarantine.LateBundles.Belief;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.client.auth.quarantine.OpenCases;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.CutoffProof;
import org.blindrelay.store.Batch;

/**
 * Turns what this device knows of a space's open cases into records, since only those decide what
 * is shown. It records nothing while they already show what it takes to be right, and would after a
 * restore.
 */
final class Witnessing {
  private final AuthContext auth;
  private final Hash space;
  private final PublicKey self;

  Witnessing(AuthContext auth, Hash space) {
    this.auth = auth;
    this.space = space;
    this.self = auth.identity.id();
  }

  /** A device asks once at most, since it may never get all that the answer names. */
  boolean lacksProof(OpenCase open) {
    SpaceAccess access = access();
    if (!canRecord() || !access.isMember(self) || !cases().all().contains(open)) {
      return false;
    }
    Attestation attestation = cases().verdict(open);
    boolean anyLate =
        auth.holds.late.of(space, open).late().stream().anyMatch(id -> isAtStake(open, id));
    return (anyLate || attestation.hasMembersWord() || auth.holds.late.hasUnproved(space, open))
        && !attestation.isDated()
        && !attestation.hasProofBy(self)
        && !(attestation.hasProof() && auth.coverage.isBehind(space));
  }

  /** An item that cannot be read here may be. */
  private boolean isAtStake(OpenCase open, Hash item) {
    BundleHeader bundle = StoredBundles.headerOf(auth.verifiedStore.store().space(space), item);
    return bundle == null || open.reaches(access(), bundle);
  }

  /** Call it once the replicas have answered. An admin's closing will itself name the work. */
  void dated(OpenCase open) {
    boolean closes =
        open.kind() == OpenCase.Kind.DEMOTED && access().rights().role(self) == Role.ADMIN;
    if (!closes
        && cases().all().contains(open)
        && !cases().verdict(open).hasProof()
        && !auth.holds.late.hasUnproved(space, open)
        && !new Proving(auth, space).canProveAllEarlyWork(open)) {
      auth.holds.late.noteUnproved(space, open);
    }
  }

  void proved(OpenCase open, Action.Dating dating) {
    if (lacksProof(open)) {
      auth.recorder.record(space, dating, Wrapping.NONE, new Batch());
    }
  }

  /**
   * Begins to hold what may be late, and keeps what it is sure of from others' holds. Returns
   * whether it recorded anything.
   */
  boolean testify() {
    boolean spoke =
        testify(
            cases().all(),
            open ->
                cases().verdict(open).isInForce() ? holdsSureWork(open) : belief(open).hasDoubts());
    return new Proving(auth, space).proveHeldWork() || spoke;
  }

  /** Only keeps what it is sure of from others' holds. */
  void answer() {
    testify(cases().all(), open -> cases().verdict(open).isInForce() && holdsSureWork(open));
    new Proving(auth, space).proveHeldWork();
  }

  /** Only begins to hold, before anybody can read an item of that device's that has just come. */
  boolean doubt(PublicKey device, Hash item) {
    return testify(
        cases().of(device),
        open -> !cases().verdict(open).isInForce() && belief(open).mayBeLate(item));
  }

  private boolean testify(Collection<OpenCase> some, Predicate<OpenCase> isNeeded) {
    Object before = access().stamp();
    for (OpenCase open : new ArrayList<>(some)) {
      if (mayTestify(open) && isNeeded.test(open) && canRecord()) {
        testify(open);
      }
    }
    return !before.equals(access().stamp());
  }

  private boolean mayTestify(OpenCase open) {
    return cases().all().contains(open)
        && !cases().verdict(open).isDated()
        && auth.holds.attestations.mayWitness(access(), open, self, false);
  }

  private boolean holdsSureWork(OpenCase open) {
    Predicate<Hash> isSure = sureIn(open);
    Attestation attestation = cases().verdict(open);
    List<Hash> items = OpenCases.adminRecordsBy(access(), open.device());
    auth.membership(space).held().stream()
        .filter(held -> held.authorId().equals(open.device()))
        .forEach(held -> items.add(held.bundle()));
    return items.stream().anyMatch(id -> attestation.mayBeLate(id) && isSure.test(id));
  }

  /** What may be a thief's removal takes away nothing that was here before it, saved or not. */
  private Predicate<Hash> sureIn(OpenCase open) {
    Belief belief = belief(open);
    return auth.holds.attestations.mayBeThiefs(access(), open)
        ? id -> !belief.mayBeLate(id)
        : belief::isSure;
  }

  private void testify(OpenCase open) {
    Predicate<Hash> isSure = sureIn(open);
    List<Hash> records = OpenCases.adminRecordsBy(access(), open.device());
    records.removeIf(isSure.negate());
    Action word =
        new Action.Witness(
            open.device(),
            auth.holds.attestations.groundsOf(open).get(0),
            new KeptBundles(auth, space).headsOf(open.device(), isSure),
            Chunks.last(access().newestOf(records), CutoffProof.MAX_HEADS),
            false);
    Hash grant = auth.holds.attestations.grantOfWitness(access(), self);
    if (grant != null && !hasGiven(open, word)) {
      auth.recorder.record(space, grant, word, Wrapping.NONE, new Batch());
    }
  }

  /** A word may fail to keep all that it is meant to, and would then be given at every round. */
  private boolean hasGiven(OpenCase open, Action word) {
    return access().testimonyOn(open.device()).stream()
        .anyMatch(record -> record.author().equals(self) && record.action().equals(word));
  }

  /** The directory has no bundles to hold. */
  private boolean canRecord() {
    return !space.equals(auth.organization.directory())
        && !auth.trust.list().isRevoked(self)
        && !auth.verifiedStore.isAccessDamaged(space);
  }

  private Belief belief(OpenCase open) {
    return auth.holds.late.belief(space, open);
  }

  private OpenCases<Attestation> cases() {
    return auth.holds.cases(access());
  }

  private SpaceAccess access() {
    return auth.verifiedStore.access(space);
  }
}
