package org.blindrelay.server;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.trust.OwnStore.State;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.wire.control.Origin;

/** The signs that a node's own store may be an older copy, and a vouch for it. Thread-safe. */
final class DiskAge {
  static final Duration IDLE_AFTER = Duration.ofDays(1);
  private static final Duration NOTE_RUN_EVERY = Duration.ofMinutes(10);

  /** The operator speaks of one moment: the node may get a twin later. */
  static final Duration VOUCH_LASTS = Duration.ofMinutes(1);

  final FsyncNote fsyncNote;
  private final NodeDirectory node;
  private final StoreTrust trust;
  private volatile boolean idle;
  private volatile long vouchedUntilNanos = System.nanoTime();
  private Instant notedRun = Instant.EPOCH;

  DiskAge(NodeDirectory node, StoreTrust trust) {
    this.node = node;
    this.fsyncNote = new FsyncNote(node);
    this.trust = trust;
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

  /** Takes whether a replica waits for a confirmation. */
  Origin origin(boolean unconfirmed) {
    Origin origin = trust.origin();
    return hasGoneBack() || (unconfirmed && !idle)
        ? origin.toBuilder().setBlank(true).build()
        : origin;
  }

  boolean wasIdle() {
    return idle;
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
    return !trust.needsVouchers() && !hasGoneBack() && !fsyncNote.isCopy();
  }

  boolean hasGoneBack() {
    return fsyncNote.isStoreOld() || trust.is(State.DAMAGED);
  }

  /** The node votes wherever this map makes it a replica, and knows who is revoked. */
  void caughtUp(ClusterMap map) {
    if (trust.caughtUp(map)) {
      fsyncNote.caughtUp();
      idle = false;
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
