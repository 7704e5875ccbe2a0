package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.SpaceStore;

/** The keys that this device lacks in a space, and the bundles that wait for them. */
public final class KeyGaps {
  /** The epoch that a change waits for, and the bundles that hold the change. */
  private record Wait(Hash epoch, Set<Hash> bundles) {}

  private final AuthContext auth;
  private final SpaceAccess access;
  private final List<AccessRecord> epochs;

  public KeyGaps(AuthContext auth, SpaceAccess access) {
    this.auth = auth;
    this.access = access;
    this.epochs = new ArrayList<>(access.epochs());
    epochs.removeIf(epoch -> auth.keys.key(access.space(), epoch.id()) != null);
    Collections.reverse(epochs);
  }

  /** The epochs without a key here, newest first. */
  List<Hash> epochs() {
    return epochs.stream().map(AccessRecord::id).collect(toList());
  }

  /**
   * Those that keep this device from being up to date. A removed device's epoch does only if an
   * edit in effect waits for it, so removing a member that made a useless key ends the wait.
   */
  public List<AccessRecord> needed() {
    Set<Hash> awaited = new HashSet<>();
    visitWaiting(
        (bundle, waitsFor) -> {
          if (!auth.keyring.isHeld(bundle.id(), bundle.header())) {
            awaited.addAll(waitsFor);
          }
        });
    List<AccessRecord> needed = new ArrayList<>(epochs);
    needed.removeIf(
        epoch ->
            !epoch.founds()
                && !awaited.contains(epoch.id())
                && !access.rights().isLive(epoch.author(), epoch.authority()));
    return needed;
  }

  /** The authors of the bundles in effect that wait for a key. */
  Set<PublicKey> waitingAuthors() {
    Set<PublicKey> authors = new HashSet<>();
    visitWaiting(
        (bundle, waitsFor) -> {
          if (!auth.keyring.isHeld(bundle.id(), bundle.header())) {
            authors.add(bundle.context().author());
          }
        });
    return authors;
  }

  /**
   * The waiting bundles that a removal of these devices gives up, so that a useless key does not
   * keep everyone waiting: those whose key should have come with its epoch, from an author who is
   * or will be out; and all of a device that is removed again.
   */
  Set<Hash> hopelessBundles(Collection<PublicKey> removed) {
    Rights rights = access.rights();
    List<AccessRecord> own = rights.currentGrants(auth.identity.id());
    Set<Hash> useless = new HashSet<>();
    for (AccessRecord epoch : epochs) {
      if ((removed.contains(epoch.author()) || !rights.isLive(epoch.author(), epoch.authority()))
          && own.stream().anyMatch(grant -> access.follows(epoch.id(), grant.id()))) {
        useless.add(epoch.id());
      }
    }
    Set<Hash> hopeless = new HashSet<>();
    visitWaiting(
        (bundle, waitsFor) -> {
          ChangeContext context = bundle.context();
          if (!Collections.disjoint(useless, waitsFor)
              || !rights.endings(context.author(), context.grant()).isEmpty()) {
            hopeless.add(bundle.id());
          }
        });
    return hopeless;
  }

  /**
   * Follows changes, since an honest one depends only on what its author could read; but only into
   * bundles that the header names, since those are all that a remover is sure to have seen.
   */
  private void visitWaiting(BiConsumer<Bundle, Set<Hash>> visitor) {
    if (epochs.isEmpty()) {
      return;
    }
    SpaceStore store = auth.verifiedStore.store().space(access.space());
    Set<Hash> lacking = new HashSet<>(epochs());
    Map<Hash, Wait> waits = new HashMap<>();
    StoredBundles.forEachItem(
        store,
        store.position(epochs.get(epochs.size() - 1).id()),
        (id, body) -> {
          if (Item.parseStored(store.id(), body) instanceof Bundle bundle) {
            Hash epoch = bundle.context().epoch();
            Set<Hash> named = new HashSet<>(bundle.header().earlierBundles());
            named.add(id);
            Set<Hash> waitsFor = new HashSet<>();
            for (Change change : bundle.changes()) {
              Hash awaited = lacking.contains(epoch) ? epoch : null;
              for (Hash dependency : change.dependencies()) {
                Wait wait = waits.get(dependency);
                if (awaited == null && wait != null && !Collections.disjoint(named, wait.bundles)) {
                  awaited = wait.epoch;
                }
              }
              if (awaited != null) {
                waits.putIfAbsent(change.id(), new Wait(awaited, new HashSet<>()));
                waits.get(change.id()).bundles.add(id);
                waitsFor.add(awaited);
              }
            }
            if (!waitsFor.isEmpty()) {
              visitor.accept(bundle, waitsFor);
            }
          }
        });
  }
}
