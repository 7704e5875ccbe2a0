package org.blindrelay.client.background;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncState;
import org.blindrelay.client.SyncState.Phase;
import org.blindrelay.client.auth.JoinRound;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Daemons;

/**
 * Has an administrator's background sync answer requests to join, on a thread of its own. On any
 * other device there is no thread.
 */
final class JoinWatch {
  private static final int IDLE_MILLIS = 500;

  private final Core core;
  private final Supplier<Syncer> syncers;
  private final BackgroundSync sync;
  private final Consumer<String> warnings;
  private final Set<String> leftWaiting = new HashSet<>();
  private volatile Phase phase = Phase.OFFLINE;
  private boolean isRunning;
  private boolean hasSynced;

  JoinWatch(Core core, Supplier<Syncer> syncers, BackgroundSync sync, Consumer<String> warnings) {
    this.core = core;
    this.syncers = syncers;
    this.sync = sync;
    this.warnings = warnings;
  }

  /** Hears each new state, on one thread. */
  void follow(SyncState state) {
    phase = state.phase();
    if (!isRunning
        && state.currentAsOf() != null
        && isWanted(parts -> parts.administration.isAdministrator())) {
      isRunning = true;
      Daemons.start("blindrelay-invitations", this::run);
    }
  }

  private boolean isWanted(Predicate<Workspace> test) {
    try {
      return phase != Phase.CLOSED
          && phase != Phase.OFFLINE
          && phase != Phase.WAITING
          && core.with(test::test);
    } catch (BlindrelayException e) {
      return false; // The device is closed or its disk has failed, as the sync's state says.
    }
  }

  private void run() {
    JoinAttendant attendant =
        new JoinAttendant(core, syncers.get(), this::completeSync, this::answered);
    String told = "";
    try {
      while (phase != Phase.CLOSED) {
        try {
          if (isWanted(parts -> parts.inviter.hasAny())) {
            hasSynced = true;
            attendant.attend();
            continue;
          }
        } catch (BlindrelayException e) {
          String warning = "requests to join cannot be answered: " + e.getMessage();
          if (hasSynced && phase != Phase.CLOSED && !warning.equals(told)) {
            told = warning;
            warnings.accept(warning);
          }
        }
        attendant.hangUp();
        Thread.sleep(IDLE_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      attendant.hangUp();
    }
  }

  private void answered(JoinRound.Outcome outcome) {
    if (outcome.state() == JoinProgress.State.WAITING && leftWaiting.add(outcome.device())) {
      warnings.accept(JoinAttendant.whyLeft(outcome));
    }
  }

  /** The sync's own state tells of a sync that fails. */
  private void completeSync() {
    hasSynced = false;
    JoinAttendant.requireComplete(sync.syncAndWait(SyncOptions.defaults()));
    hasSynced = true;
  }
}
