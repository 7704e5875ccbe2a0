package org.blindrelay.client.auth.quarantine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Suspension;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.client.auth.quarantine.Attestation.Source;
import org.blindrelay.client.auth.quarantine.Attestation.Word;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.CutoffProof;
import org.blindrelay.reconcile.ReceiptProof;
import org.blindrelay.reconcile.ReceiptProof.Validity;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records that make up a {@link Attestation}, and passes over those that do not count.
 */
public final class Attestations {
  private static final int MAX_CACHED_PROOFS = 1024;

  private final VerifiedStore verifiedStore;
  private final Trust trust;
  private final KeptMarks kept;
  private final Supplier<@Nullable ClusterMap> cluster;
  private final Map<Hash, Optional<CutoffProof>> proofs = new LruMap<>(MAX_CACHED_PROOFS);
  private final Map<Hash, ReceiptProof> receipts = new LruMap<>(MAX_CACHED_PROOFS);
  private boolean hasChecked;
  private int checkedWithNotices;
  private @Nullable ClusterMap checkedUnder;

  Attestations(
      VerifiedStore verifiedStore,
      Trust trust,
      KeptMarks kept,
      Supplier<@Nullable ClusterMap> cluster) {
    this.verifiedStore = verifiedStore;
    this.trust = trust;
    this.kept = kept;
    this.cluster = cluster;
  }

  /** Whether the map under which the replicas' signatures were checked has been replaced. */
  @SuppressWarnings("ReferenceEquality") // A map may be large, and is asked for at each bundle.
  boolean forgetIfStale() {
    boolean stale =
        hasChecked && (checkedUnder != cluster.get() || checkedWithNotices != notices());
    if (stale) {
      forget();
    }
    return stale;
  }

  void forget() {
    proofs.clear();
    receipts.clear();
    hasChecked = false;
  }

  private int notices() {
    return trust.list().relocations().nextNumber();
  }

  private List<Era> erasForChecks() {
    hasChecked = true;
    checkedUnder = cluster.get();
    checkedWithNotices = notices();
    return eras();
  }

  /** Whether the cluster has ever come back from backups, or has taken the place of another. */
  public boolean isRestored() {
    return generation() > 0;
  }

  public long generation() {
    ClusterMap map = cluster.get();
    return map == null ? 0 : trust.list().relocations().eraOf(map).order(map.generation());
  }

  /** The clusters whose signatures date work, the present one first. */
  public List<Era> eras() {
    ClusterMap map = cluster.get();
    return map == null ? List.of() : trust.list().relocations().eras(map);
  }

  public Attestation of(SpaceAccess access, OpenCase open) {
    Hash decision = open.decision(trust.list());
    List<Word> words = new ArrayList<>();
    for (AccessRecord record : access.testimonyOn(open.device())) {
      if (record.action() instanceof Action.Dating dating && dating.decision().equals(decision)) {
        proofIn(access, record, dating)
            .ifPresent(
                proof -> {
                  Source source = proof.restored() ? Source.RESTORED_REPLICAS : Source.REPLICAS;
                  words.add(
                      traced(
                          access, record, source, proof.epoch(), proof.bundles(), proof.records()));
                });
      } else if (record.action() instanceof Action.Proof proof
          && proof.decision().equals(decision)) {
        words.add(receiptsIn(access, open, record, proof));
      } else if (record.action() instanceof Action.Witness witness
          && (witness.lost() ? List.of(decision) : groundsOf(open)).contains(witness.decision())
          && mayWitness(access, open, record.author(), witness.lost())) {
        words.add(
            witness.lost()
                ? traced(access, record, Source.WRITER, 0, witness.bundles(), List.of())
                : traced(access, record, Source.MEMBER, 0, witness.bundles(), witness.records()));
      }
    }
    return new Attestation(access, kept, decision, words, trust.list().relocations());
  }

  /**
   * What a member's word must name to count, the best first: the case's record, or a revocation
   * that is in force. Its term would not do, since one that proves void has the same as the next.
   */
  public List<Hash> groundsOf(OpenCase open) {
    Hash record = open.record();
    RevocationList list = trust.list();
    return record != null
        ? List.of(record)
        : list.revocationsOf(open.device()).stream()
            .sorted(Comparator.comparing(entry -> list.against(entry) != null))
            .map(RevocationEntry::id)
            .collect(toList());
  }

  private Optional<CutoffProof> proofIn(
      SpaceAccess access, AccessRecord record, Action.Dating dating) {
    List<Era> eras = erasForChecks();
    return proofs.computeIfAbsent(
        record.id(), id -> Optional.ofNullable(CutoffProof.of(access.space(), dating, eras)));
  }

  /** Receipts that do not check out name nothing, and are awaited: more items or a map may help. */
  private Word receiptsIn(
      SpaceAccess access, OpenCase open, AccessRecord record, Action.Proof proof) {
    List<Era> eras = erasForChecks();
    ReceiptProof checked = receipts.get(record.id());
    if (!eras.isEmpty() && (checked == null || checked.validity() == Validity.INCOMPLETE)) {
      checked = ReceiptProof.check(verifiedStore, access.space(), proof, open.record(), eras);
      receipts.put(record.id(), checked);
    }
    RevocationList list = trust.list();
    long oldest = list.relocations().firstToKnowOf(list.revocationsOf(open.device()));
    return checked != null && checked.validity() == Validity.VALID && checked.generation() >= oldest
        ? traced(
            access, record, Source.RECEIPTS, checked.generation(), proof.bundles(), proof.records())
        : new Word(record, Source.UNCHECKED, 0, List.of(), List.of(record.id()));
  }

  /**
   * A word for lost work lasts, so it takes one who could write the same, and a space that its
   * release, 0.3.0, can open. Any other takes a member, or one whom only revoked devices have put
   * out. A demotion holds nothing without the replicas. Nor does a suspension that is all that is
   * left of a thief's discounted removal.
   */
  public boolean mayWitness(SpaceAccess access, OpenCase open, PublicKey author, boolean lost) {
    if (author.equals(open.device()) || trust.distrusts(access, author)) {
      return false;
    }
    return lost
        ? access.isFoundedBefore(FormatVersion.V0_4)
            && Recorder.grantOf(access, author, Role.WRITER) != null
        : open.kind() != OpenCase.Kind.DEMOTED
            && !(mayBeThiefs(access, open)
                && access.rights().takesEffect(requireNonNull(open.record())))
            && grantOfWitness(access, author) != null;
  }

  /** Whether the case is a suspension, by the removal of a device that may be a thief's. */
  public boolean mayBeThiefs(SpaceAccess access, OpenCase open) {
    return open.kind() == OpenCase.Kind.SUSPENDED
        && trust.distrusts(access, access.record(requireNonNull(open.record())).author());
  }

  public @Nullable Hash grantOfWitness(SpaceAccess access, PublicKey device) {
    Rights rights = access.rights();
    Suspension suspension = rights.suspension(device);
    for (AccessRecord grant : rights.allGrants(device)) {
      if (rights.stands(grant.id())
          && rights.endings(device, grant.id()).stream().allMatch(this::isByRevoked)
          && (suspension == null || isByRevoked(suspension.removal()))) {
        return grant.id();
      }
    }
    return null;
  }

  private boolean isByRevoked(AccessRecord removal) {
    return trust.list().isRevoked(removal.author());
  }

  private Word traced(
      SpaceAccess access,
      AccessRecord record,
      Source source,
      long version,
      List<Hash> bundles,
      List<Hash> records) {
    SpaceStore space = verifiedStore.store().space(access.space());
    List<Hash> here = new ArrayList<>();
    List<Hash> missing = new ArrayList<>();
    records.forEach(head -> (access.has(head) ? here : missing).add(head));
    bundles.stream().filter(head -> !kept.trace(space, record.id(), head)).forEach(missing::add);
    return new Word(record, source, version, here, missing);
  }
}
