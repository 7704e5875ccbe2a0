package org.blindrelay.sync.background;

import java.util.LinkedHashSet;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.ClusterIntake;
import org.blindrelay.sync.download.Download;
import org.blindrelay.wire.Read;

/**
 * The reading half of {@link Overtaking}. It reads every space once, and has the replicas push over
 * its link. From then on it reads a quorum of the spaces that have news. It takes no lease and no
 * attachment's parts, and leaves all that is unusual to the next whole sync.
 */
final class PriorityRead {
  /** Lets a run of pushes share a read. */
  private static final int GAP_MILLIS = 100;

  /** The second replica may not have had a pushed item when it was read. */
  private static final int CONFIRM_MILLIS = 1000;

  private final SyncHost host;
  private final Findings findings;
  private final Set<Hash> watched = new LinkedHashSet<>();
  private final Set<Hash> withNews = new LinkedHashSet<>();
  private long nextAt = Long.MIN_VALUE;
  private long confirmAt = Long.MIN_VALUE;
  private boolean isRunning;

  PriorityRead(SyncHost host, Arrivals arrivals, SyncObserver listener) {
    this.host = host;
    this.findings = new Findings(host, arrivals, listener);
    findings.leavesAttachments = true;
  }

  void pushed(Hash space) {
    withNews.add(space);
  }

  /** Pushes may have been lost. */
  void watchAfresh() {
    watched.clear();
  }

  void roundEnded() {
    isRunning = false;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** The spaces to read now. A full disk is left to the sync, which can make room. */
  Set<Hash> due(long now) {
    if (isRunning || now < nextAt) {
      return Set.of();
    }
    nextAt = now + GAP_MILLIS;
    if (now >= confirmAt) {
      confirmAt = now + CONFIRM_MILLIS;
      withNews.addAll(host.outbox().saved().spacesWithUnconfirmed());
    }
    Set<Hash> spaces = host.following().spaces();
    spaces.add(Notice.inboxOf(host.signer().publicKey()));
    spaces.removeIf(space -> watched.contains(space) && !withNews.contains(space));
    return spaces.isEmpty() || host.verifiedStore().store().engine().hasRoom() ? spaces : Set.of();
  }

  void start(Round round, Set<Hash> spaces, Runnable done) {
    isRunning = true;
    watched.addAll(spaces);
    withNews.clear();
    round.yieldsWhenFull = true;
    new Reading(round, spaces, done).download.start();
  }

  private final class Reading implements Download.Events {
    private final Round round;
    private final ClusterIntake intake;
    private final Download download;
    private final Runnable done;

    Reading(Round round, Set<Hash> spaces, Runnable done) {
      this.round = round;
      this.done = done;
      this.intake = new ClusterIntake(round, findings, false);
      Read.Builder options = Read.newBuilder().setQuorumOnly(true).setWatch(true);
      this.download = new Download(round, intake, spaces, null, options, this);
    }

    @Override
    public void fetching(long bytes) {}

    @Override
    public void done() {
      round.soon(this::finish);
    }

    private void finish() {
      if (!intake.isOutdated()) {
        download.spaces().stream()
            .filter(read -> read.copies().isEmpty())
            .forEach(read -> read.vouch(false));
      }
      host.afterDownload();
      findings.tally.makeDurable();
      if (!round.troubles.isEmpty()) {
        download.spaces().stream()
            .filter(read -> !read.isComplete())
            .forEach(read -> withNews.add(read.space()));
        nextAt = round.nowMillis() + Math.max(CONFIRM_MILLIS, round.retryAfterMillis);
      }
      isRunning = false;
      done.run();
    }
  }
}
