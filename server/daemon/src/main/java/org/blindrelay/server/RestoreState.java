package org.blindrelay.server;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Origin;

/** What a running node knows of its store's past, and of the operator's word on it. Thread-safe. */
final class RestoreState {
  static final Duration IDLE_AFTER = Duration.ofDays(1);
  private static final Duration NOTE_RUN_EVERY = Duration.ofMinutes(10);

  /** The operator speaks of one moment: the node may get a twin later. */
  static final Duration VOUCH_LASTS = Duration.ofMinutes(1);

  final FsyncNote fsyncNote;
  private final NodeDirectory node;
  private final RestoreMark mark;
  private final Object marking = new Object();
  private volatile ClusterConfig clusterConfig;
  private volatile long votesFromVersion;
  private volatile boolean unproven;
  private volatile boolean idle;
  private volatile boolean unexplained;
  private volatile boolean lacksStore;
  private volatile boolean lostRows;
  private volatile long vouchedUntilNanos = System.nanoTime();

  private volatile Origin origin;

  private Instant notedRun = Instant.EPOCH;

  RestoreState(NodeDirectory node, ClusterConfig clusterConfig) {
    this.node = node;
    this.fsyncNote = new FsyncNote(node);
    this.mark = new RestoreMark(node);
    this.clusterConfig = clusterConfig;
    this.votesFromVersion = mark.isSet() ? Long.MAX_VALUE : 0;
    this.unproven = mark.isUnproven();
    this.unexplained = new Founding(node).isUnexplained();
    this.lacksStore = new Founding(node).lacksStore();
    this.lostRows = Files.exists(node.lostRows());
    this.origin = mark.origin();
    this.idle = Files.exists(node.lastRun()) && isIdleAt(Instant.now());
  }

  private boolean isIdleAt(Instant now) {
    return lastRun().isBefore(now.minus(IDLE_AFTER));
  }

  private Instant lastRun() {
    try {
      return Instant.parse(Disk.read(node.lastRun()).strip());
    } catch (DateTimeParseException | BlindrelayException damaged) {
      return Instant.EPOCH;
    }
  }

  void learn(ClusterConfig newer) {
    clusterConfig = newer;
  }

  /** Lets a node that was restored from a backup vote, once it has this version of the map. */
  void vouchedFor(long version) {
    synchronized (marking) {
      mark.clear();
    }
    votesFromVersion = Math.min(votesFromVersion, version);
  }

  long votesFromVersion() {
    return votesFromVersion;
  }

  boolean isUnproven() {
    return unproven;
  }

  /**
   * Takes whether a replica waits for a confirmation, as one may that began empty in an earlier
   * run.
   */
  Origin origin(boolean unconfirmed) {
    return unconfirmed && !idle ? origin.toBuilder().setBlank(true).build() : origin;
  }

  /** Whether all this is about another store than the one that would now be opened. */
  boolean isOfAnotherStore() {
    synchronized (marking) {
      return mark.isStoreUnjudged();
    }
  }

  void storeOpened(int number) {
    synchronized (marking) {
      mark.storeOpened(number);
    }
    unexplained = new Founding(node).isUnexplained();
    lacksStore = new Founding(node).lacksStore();
  }

  /** The map can come before the charter, which alone says who is recalled. */
  boolean mayStandInFor(long generation, int number) {
    ClusterConfig known = clusterConfig;
    return lacksStore && (known.map().generation() < generation || known.recalls(number));
  }

  boolean isEmptinessUnexplained() {
    return unexplained;
  }

  /**
   * Takes the operator's word that the cluster is new. A store that is known to be lost stays
   * unproven.
   */
  void explainEmptiness() {
    if (unexplained) {
      new Founding(node).explained();
    }
    unexplained = false;
    lacksStore = false;
  }

  boolean wasIdle() {
    return idle;
  }

  /** The store has found that it lacks rows which it had fsynced. */
  void lostRows() {
    lostRows = true;
    Disk.write(node.lostRows(), "");
  }

  /** Takes the operator's word for the disk, unless the node knows better. */
  boolean trustDisk() {
    if (!takesVouch()) {
      return false;
    }
    Log.line("the operator has vouched for this node's disk");
    idle = false;
    vouchedUntilNanos = System.nanoTime() + VOUCH_LASTS.toNanos();
    return true;
  }

  boolean isDiskVouchedFor() {
    return System.nanoTime() - vouchedUntilNanos < 0 && !hasGoneBack();
  }

  boolean takesVouch() {
    return !unproven && !unexplained && !hasGoneBack() && !fsyncNote.isCopy();
  }

  boolean hasGoneBack() {
    return fsyncNote.isStoreOld() || lostRows;
  }

  boolean isConfirmed() {
    return confirms(clusterConfig);
  }

  long confirmedGeneration() {
    ClusterConfig known = clusterConfig;
    return confirms(known) ? known.map().generation() : Long.MAX_VALUE;
  }

  boolean wasLostSafely(int number) {
    return clusterConfig.lostSafely().contains(number);
  }

  boolean isNamedAdministrator(PublicKey device) {
    ClusterConfig known = clusterConfig;
    return confirms(known) && device.equals(known.confirmed().administrator());
  }

  private boolean confirms(ClusterConfig known) {
    return known.confirmed().covers(origin);
  }

  /**
   * The node votes in all that it holds, and knows who is revoked. Only the first call after a loss
   * waits for the disk.
   */
  void recovered() {
    synchronized (marking) {
      if (unproven) {
        mark.proven();
      }
      explainEmptiness();
      fsyncNote.caughtUp();
      if (lostRows) {
        Disk.delete(node.lostRows());
      }
      unproven = false;
      lostRows = false;
      idle = false;
      origin = origin.toBuilder().setBlank(false).build();
    }
  }

  /**
   * Call it every few seconds. A store that still counts as idle must do so after a restart too.
   */
  void noteRun() {
    noteRun(Instant.now());
  }

  synchronized void noteRun(Instant now) {
    // A clock that was wrong at the start may have been set since.
    if (idle && !isIdleAt(now) && now.isAfter(lastRun())) {
      idle = false;
    }
    if (!idle && Duration.between(notedRun, now).abs().compareTo(NOTE_RUN_EVERY) > 0) {
      notedRun = now;
      try {
        Disk.write(node.lastRun(), now + "\n");
      } catch (BlindrelayException e) {
        Log.warn(String.valueOf(e.getMessage()));
      }
    }
  }
}
