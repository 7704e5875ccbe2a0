package org.blindrelay.membership.trust;

import java.util.Random;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.trust.OwnStore.Backup;
import org.blindrelay.membership.trust.OwnStore.State;
import org.blindrelay.membership.trust.Premises.Found;
import org.blindrelay.wire.control.Origin;
import org.jspecify.annotations.Nullable;

/**
 * Decides which store a node runs on, for one start of the node. Thread-safe.
 *
 * <p>A node opens only its own store: the one whose id its folder names. Without that it writes
 * nothing, and answers no replica. It takes an empty store, or one that it finds and that is no
 * other cluster's, for its own in four ways:
 *
 * <ul>
 *   <li>The cluster has answered that it has no {@link Dependents}.
 *   <li>The operator says, once, that the cluster is new.
 *   <li>The operator's confirmation of a restore names it.
 *   <li>The operator says that it takes the place of a restored one.
 * </ul>
 */
public final class StoreTrust {
  /** What the node has found in its store's place. */
  public enum Holding {
    OWN,
    NONE,
    OTHER,
    /** Another cluster's, which it never takes. */
    FOREIGN,
    OUT_OF_REACH
  }

  private final int self;
  private final Premises premises;
  private final Random random;

  private volatile ClusterConfig charter;
  private volatile @Nullable OwnStore own;
  private volatile Holding holding = Holding.OUT_OF_REACH;
  private volatile long vouchedVersion = Long.MAX_VALUE;
  private Found found = Found.OUT_OF_REACH;

  /** The id that what was found gets if it becomes the node's own. */
  private volatile long offeredId;

  public StoreTrust(int self, ClusterConfig charter, Premises premises, Random random) {
    this.self = self;
    this.charter = charter;
    this.premises = premises;
    this.random = random;
    look();
  }

  /** Call it before the store is opened, and again afterwards: a disk may be mounted meanwhile. */
  public synchronized Holding look() {
    Found now = premises.look();
    OwnStore named = premises.ownStore();
    if (!now.equals(found) || offeredId == 0) {
      offeredId = newId(random);
    }
    found = now;
    own = named;
    holding =
        switch (now.kind()) {
          case STORE ->
              named != null && named.id() == now.id()
                  ? Holding.OWN
                  : premises.isOfAnotherCluster(charter.map().cluster())
                      ? Holding.FOREIGN
                      : Holding.OTHER;
          case NOTHING -> Holding.NONE;
          case OUT_OF_REACH -> Holding.OUT_OF_REACH;
        };
    return holding;
  }

  /** Never zero, which stands for no label. */
  public static long newId(Random random) {
    return random.nextLong() | 1;
  }

  /** Whether the last look found nothing, or another store. */
  public boolean lacksStore() {
    return mayTakeUp() || holding == Holding.FOREIGN;
  }

  private boolean mayTakeUp() {
    return holding == Holding.NONE || holding == Holding.OTHER;
  }

  /** Whether the cluster's answers could let it take another store. */
  public boolean isMapVouchedFor() {
    return vouchedVersion < Long.MAX_VALUE;
  }

  /** Takes what the other nodes have just answered, and the newest map that they showed. */
  public synchronized void replaceIfUnneeded(ClusterMap map, FailureDetector heard) {
    look();
    if (mayTakeUp()
        && isMapVouchedFor()
        && map.generation() == charter.map().generation()
        && map.version() >= charter.version()
        && Dependents.of(self, map, heard).isEmpty()) {
      takeUp();
    }
  }

  /** A crash between any two steps leaves the node without a store, as it was. */
  private void takeUp() {
    boolean isNew = holding == Holding.NONE;
    premises.label(offeredId);
    premises.keep(new OwnStore(self, offeredId, isNew ? State.EMPTY : State.RESTORED));
    if (isNew) {
      premises.makeStore();
    }
    look();
  }

  /**
   * Takes the operator's word that the cluster is new. Returns whether it is used up, which it is
   * not while another store, or none, may yet be mounted.
   */
  public synchronized boolean begin() {
    if (look() == Holding.NONE && (own == null || is(State.EMPTY))) {
      takeUp();
    }
    OwnStore store = own;
    if (holding == Holding.OWN && store != null && store.state() == State.EMPTY) {
      keep(store.in(State.WHOLE));
    }
    return holding == Holding.OWN;
  }

  /** Takes a newer charter, whose confirmation may name what the node has offered. */
  public void learn(ClusterConfig newer) {
    charter = newer;
    if (lacksStore()) {
      takeUpIfNamed();
    }
  }

  private synchronized void takeUpIfNamed() {
    look();
    if (mayTakeUp() && charter.confirmed().names(offeredId)) {
      takeUp();
    }
  }

  /**
   * Takes the operator's word that the store in place replaces the restored one. It counts as one
   * more restore, which no earlier confirmation covers. Returns whether there was such a store.
   */
  public synchronized boolean adopt() {
    boolean displaced = look() == Holding.OTHER && awaitsRestoredStore();
    if (displaced) {
      takeUp();
    }
    return displaced;
  }

  /** A store that was restored and has yet to be read is not given up for a disk that is late. */
  private boolean awaitsRestoredStore() {
    return is(State.RESTORED);
  }

  /** The folder is older than the machine remembers the node to be, so it is a backup. */
  public synchronized void folderIsOld() {
    OwnStore store = own;
    if (store != null && !store.isReplacement()) {
      keep(store.in(State.RESTORED));
    }
  }

  /** The store has found that it lacks rows which it had fsynced. No earlier word covers that. */
  public synchronized void lostRows() {
    OwnStore store = own;
    if (store != null && !store.isReplacement()) {
      keep(new OwnStore(self, store.id(), State.DAMAGED, timeOf(charter), Backup.NONE));
    }
  }

  /**
   * The node votes wherever this map makes it a replica, and knows who is revoked. Returns whether
   * that counts. Only the first call after a loss writes anything.
   */
  public synchronized boolean caughtUp(ClusterMap map) {
    OwnStore store = own;
    ClusterConfig known = charter;
    if (store == null
        || map.version() < votesFromVersion()
        || map.generation() != known.map().generation()) {
      return false;
    }
    if (store.state() != State.WHOLE || confirms(known)) {
      keep(new OwnStore(self, store.id(), State.WHOLE, timeOf(known), Backup.NONE));
    }
    return true;
  }

  private static long timeOf(ClusterConfig known) {
    return known.confirmed().at().toEpochMilli();
  }

  private void keep(OwnStore next) {
    premises.keep(next);
    own = next;
  }

  /** Whether the node's map may be as old as its store, so that others must vouch for it. */
  public boolean needsVouchers() {
    OwnStore store = own;
    return holding != Holding.OWN || store == null || store.isReplacement();
  }

  /** The voters have shown that this version was the newest, or the operator has confirmed. */
  public synchronized void vouchedFor(long version) {
    vouchedVersion = Math.min(vouchedVersion, version);
  }

  /** The oldest version of the map under which the node may start to vote. */
  public long votesFromVersion() {
    return needsVouchers() ? vouchedVersion : 0;
  }

  /** Whether the store that the folder names is in this state. */
  public boolean is(State state) {
    OwnStore store = own;
    return store != null && store.state() == state;
  }

  /** Whether the operator has accepted what this store lacks, and it has not caught up since. */
  public boolean isConfirmed() {
    return confirms(charter);
  }

  /** The generation from which that holds, if any. */
  public long confirmedGeneration() {
    ClusterConfig known = charter;
    return confirms(known) ? known.map().generation() : Long.MAX_VALUE;
  }

  public boolean isNamedAdministrator(PublicKey device) {
    ClusterConfig known = charter;
    return confirms(known) && device.equals(known.confirmed().administrator());
  }

  private boolean confirms(ClusterConfig known) {
    OwnStore store = own;
    return holding == Holding.OWN
        && store != null
        && known.confirmed().names(store.id())
        && timeOf(known) != store.usedConfirmation();
  }

  /** The newest that it has learnt. */
  public ClusterConfig charter() {
    return charter;
  }

  /** The store that a confirmation would name, and whether the node is current by its folder. */
  public Origin origin() {
    OwnStore store = own;
    if (store == null || (lacksStore() && !awaitsRestoredStore())) {
      return Origin.newBuilder().setName(offeredId).setBlank(true).build();
    }
    return Origin.newBuilder()
        .setName(store.id())
        .setBlank(holding != Holding.OWN || !is(State.WHOLE) || isConfirmed())
        .addAllGone(store.backup().gone())
        .addAllHeld(store.backup().held())
        .build();
  }
}
