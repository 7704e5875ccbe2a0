package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.receipts.LossProofs;
import org.blindrelay.wire.ContradictedReceipts;
import org.jspecify.annotations.Nullable;

/**
 * The cases that this device has kept of a host lacking work that it had signed for. Thread-safe.
 */
public final class HostLosses {
  /**
   * One case, whose receipts have been checked.
   *
   * @param signedAt the host's own clock on those receipts
   * @param denied whether a later quorum has signed that it lacked the item. Otherwise only the
   *     device says so.
   * @param restore the generation of the confirmed restore that followed the receipts, or zero
   * @param proof all of it as text, for {@link #check}
   */
  public record Case(
      PublicKey cluster,
      Hash space,
      Hash item,
      @Nullable Instant signedAt,
      boolean denied,
      long restore,
      String proof) {}

  private final Core core;

  HostLosses(Core core) {
    this.core = core;
  }

  /** At most one for each space and generation of the cluster. */
  public List<Case> list() {
    return core.with(
        parts ->
            new LossProofs(parts.engine)
                .all().stream()
                    .map(one -> judge(parts, one))
                    .filter(Optional::isPresent)
                    .map(Optional::get)
                    .collect(toList()));
  }

  /** Checks any device's proof. Throws unless one of the organization's clusters signed it. */
  public Case check(String proof) {
    byte[] encoded;
    try {
      encoded = Base64.getDecoder().decode(proof.trim());
    } catch (IllegalArgumentException e) {
      throw new BlindrelayException("That is no proof of a loss.", e);
    }
    return core.with(parts -> judge(parts, LossProofs.parse(encoded)))
        .orElseThrow(
            () ->
                new BlindrelayException(
                    "That proves nothing: no cluster of this organization signed its receipts."));
  }

  public void forget() {
    core.run(() -> new LossProofs(core.workspace().engine).forget());
  }

  private static Optional<Case> judge(Workspace parts, ContradictedReceipts proof) {
    return parts.holds.attestations.eras().stream()
        .map(Era::map)
        .filter(map -> LossProof.hasReceipts(proof, map, parts.verifiedStore.verifier()))
        .findFirst()
        .map(map -> caseOf(proof, map));
  }

  private static Case caseOf(ContradictedReceipts proof, ClusterMap map) {
    return new Case(
        map.cluster(),
        Wire.hash(proof.getSpace()),
        Wire.hash(proof.getItem()),
        KnownDecisions.timeOf(proof.getReceipts()).orElse(null),
        LossProof.hasDenials(proof, map),
        LossProof.followsRestore(proof) ? proof.getGeneration() : 0,
        Base64.getEncoder().encodeToString(proof.toByteArray()));
  }
}
