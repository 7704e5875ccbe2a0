package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.quarantine.Attestation;
import org.blindrelay.client.auth.quarantine.LateBundles;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.client.auth.quarantine.OpenCases;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.CutoffProof;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the bundles that a removal names, so that it keeps all that is in effect here.
 *
 * <p>The newest may never reach the cluster. So the list goes back to an <em>anchor</em>: a saved
 * bundle that all the listed ones follow, or else the founding record. A device that has the anchor
 * can tell exactly which of its bundles are kept; see {@link Quarantine}.
 */
final class KeptBundles {
  private static final int MAX_HEADS = CutoffProof.MAX_HEADS;
  private static final int MAX_LISTED = 2048;

  private final AuthContext auth;
  private final SpaceStore store;
  private final Predicate<ChangeContext> among;

  KeptBundles(AuthContext auth, Hash space) {
    this(auth, space, context -> true);
  }

  /** Chooses only among the bundles that were written under some grants. */
  KeptBundles(AuthContext auth, Hash space, Predicate<ChangeContext> among) {
    this.among = among;
    this.auth = auth;
    this.store = auth.verifiedStore.store().space(space);
  }

  /**
   * All of a device's bundles but the late ones, readable here or not. If this device lacks the
   * space's bundles, or could not read it, the replicas' heads are named.
   */
  List<Hash> before(PublicKey device, Collection<Hash> late, Collection<Hash> replicasHeads) {
    if (!auth.coverage.isBehind(store.id())
        && auth.verifiedStore.access(store.id()).isMember(auth.identity.id())
        && replicasHeads.stream().allMatch(store::knows)) {
      return requireNonNull(of(List.of(device), late, OpenCase.revoked(device)).get(device));
    }
    List<Hash> listed = new ArrayList<>(replicasHeads);
    listed.subList(0, Math.max(0, listed.size() - MAX_HEADS)).clear();
    if (listed.size() > 1) {
      listed.add(store.id());
    }
    return listed;
  }

  Map<PublicKey, List<Hash>> of(Collection<PublicKey> devices) {
    SpaceAccess access = auth.verifiedStore.access(store.id());
    Set<Hash> leftOut = new KeyGaps(auth, access).hopelessBundles(devices);

    devices.forEach(device -> leaveOutUndated(device, leftOut));
    return of(devices, leftOut, null);
  }

  /** Confirming a removal that failed does not accept what may have come since. */
  private void leaveOutUndated(PublicKey device, Set<Hash> leftOut) {
    SpaceAccess access = auth.verifiedStore.access(store.id());
    OpenCases<Attestation> cases = auth.holds.cases(access);
    for (OpenCase open : cases.of(device)) {
      long firstUndated = auth.holds.late.of(store.id(), open).firstUndated();
      if (open.kind() == OpenCase.Kind.SUSPENDED
          && firstUndated != LateBundles.NONE
          && !cases.verdict(open).isDated()) {
        StoredBundles.forEach(
            store,
            firstUndated - 1,
            (id, header) -> {
              if (header.context().author().equals(device)
                  && auth.keyring.isUnsettled(id, header)) {
                leftOut.add(id);
              }
            });
      }
    }
  }

  private Map<PublicKey, List<Hash>> of(
      Collection<PublicKey> devices, Collection<Hash> leftOut, @Nullable OpenCase dated) {
    Quarantine.Doubts doubts = auth.holds.doubts(auth.verifiedStore.access(store.id()), dated);
    Map<PublicKey, Set<Hash>> heads = heads(devices, leftOut, doubts::covers);
    BitSet unsaved = auth.outbox.saved().unsavedPositions(store.id());
    List<Hash> damaged = damaged();
    Map<PublicKey, List<Hash>> kept = new TreeMap<>();
    heads.forEach(
        (device, own) -> {
          own.addAll(damaged);
          kept.put(device, backToAnchor(own, unsaved));
        });
    return kept;
  }

  /** The newest heads of those of a device's bundles that pass a test. */
  List<Hash> headsOf(PublicKey device, Predicate<Hash> test) {
    Set<Hash> heads = heads(List.of(device), Set.of(), (id, header) -> !test.test(id)).get(device);
    return Chunks.last(new ArrayList<>(requireNonNull(heads)), MAX_HEADS);
  }

  /** For each device, the heads of its bundles in effect, short of those left out or after one. */
  private Map<PublicKey, Set<Hash>> heads(
      Collection<PublicKey> devices,
      Collection<Hash> leftOut,
      BiPredicate<Hash, BundleHeader> isHeld) {
    Map<PublicKey, Set<Hash>> heads = new TreeMap<>();
    devices.forEach(device -> heads.put(device, new LinkedHashSet<>()));
    Set<Hash> dropped = new HashSet<>(leftOut);
    StoredBundles.forEach(
        store,
        0,
        (id, header) -> {
          Set<Hash> own = heads.get(header.context().author());
          if (own == null || !among.test(header.context()) || isHeld.test(id, header)) {
            return;
          }
          if (dropped.contains(id) || dropped.contains(header.previous())) {
            dropped.add(id);
          } else {
            own.remove(header.previous());
            own.add(id);
          }
        });
    return heads;
  }

  /** Any of these may be the device's, and naming another's does no harm. */
  private List<Hash> damaged() {
    List<Hash> damaged = new ArrayList<>();
    for (Store.Damage each : auth.verifiedStore.store().damage(MAX_HEADS)) {
      if (each.space().equals(store.id()) && !each.isPart() && !store.isCache(each.id())) {
        damaged.add(each.id());
      }
    }
    return damaged;
  }

  /** Walks back from the heads, newest first, since a bundle is stored after its previous one. */
  private List<Hash> backToAnchor(Set<Hash> heads, BitSet unsaved) {
    NavigableSet<Long> branches = new TreeSet<>();
    heads.forEach(head -> branches.add(store.position(head)));
    while (branches.size() > MAX_HEADS) {
      branches.pollFirst();
    }
    List<Hash> listed = new ArrayList<>();
    long founding = store.position(store.id());
    while (!branches.isEmpty() && listed.size() < MAX_LISTED) {
      long position = branches.last();
      branches.remove(position);
      listed.add(store.entry(position).id());
      if (position == founding || (branches.isEmpty() && !unsaved.get(Math.toIntExact(position)))) {
        return listed;
      }
      branches.add(Math.max(founding, previous(position)));
    }
    branches.descendingSet().forEach(position -> listed.add(store.entry(position).id()));
    return listed;
  }

  /** The position of the author's previous bundle, or 0. */
  private long previous(long position) {
    byte[] body = store.body(position);
    Hash previous =
        body != null && Bundle.isBundle(body)
            ? BundleHeader.ofStored(store.id(), body).previous()
            : null;
    return previous == null ? 0 : store.position(previous);
  }
}
