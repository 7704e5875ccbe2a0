package org.blindrelay.client.sync;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.sync.Outbox.Entry;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Vouching;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * The port sync: rounds of upload and download, until one round needs nothing but its answers.
 *
 * <p>A round with nothing to upload takes read leases. The sync completes only if that round's
 * signed answers named nothing that is not now on disk, and the leases still stand after the fsync.
 * A round gives its leases up as soon as it has to fetch, so no bulk transfer holds one, and no
 * round both holds leases and waits for receipts.
 *
 * <p>Every call and every task of the loop must run inside {@link SyncHost#transact}.
 */
public final class ClusterSync {
  private static final int MIN_LEASE_MILLIS = 250;
  private static final int LEASE_ROUND_TRIPS = 4;
  private static final int LEASE_MILLIS_PER_SPACE = 1;

  /** Allows for clocks whose rates differ, and for the resolution of ours. */
  private static final double LEASE_USABLE_SHARE = 0.9;

  private static final int LEASE_MARGIN_MILLIS = 10;
  private static final int MIN_BACKOFF_MILLIS = 20;
  private static final int MAX_BACKOFF_MILLIS = 500;
  private static final int MIN_RECEIPT_WAIT_MILLIS = 600;
  private static final int MIN_STALL_MILLIS = 3000;
  private static final int SLOWEST_LINK_BYTES_PER_MILLI = 8;
  private static final int MIN_LINGER_MILLIS = 20;
  private static final int MAX_DOUBLINGS = 4;
  private static final String CUT_OFF = "it cannot reach the other replicas";

  /** A moment by both of the device's clocks. */
  public record Moment(Instant time, long nanos) {}

  /**
   * What the sync runs on.
   *
   * @param lastReading the moment at which the loop last told the time
   */
  public record Environment(Loop loop, Dialer dialer, Supplier<Moment> lastReading) {}

  private final SyncHost host;
  private final Environment environment;
  private final Loop loop;
  private final SyncOptions options;
  private final Consumer<SyncResult> done;
  private final Tally tally;
  private final Acks acks;
  private final Audits audits;
  private final Pushes pushes;
  private final Connector.Events events = new LinkEvents();
  private final boolean staysOnline;
  private final long bytesSentBefore;
  private final long bytesReceivedBefore;
  private final Connector connector;
  private final Deadline deadline;
  private final Set<Hash> closedSpaces = new LinkedHashSet<>();
  private final Set<String> troubles = new LinkedHashSet<>();
  private @Nullable Round round;
  private @Nullable Moment completed;
  private Set<Hash> givenUp = Set.of();
  private int connections;
  private int notEnrolledReplies;
  private int failedRounds;
  private int lateRounds;
  private int stalls;
  private long usefulFrames;
  private boolean finished;
  private boolean onlyCaches;

  /** Seals the device's changes, and connects. {@code done} is called once. */
  public static ClusterSync start(
      SyncHost host, Environment environment, SyncOptions options, Consumer<SyncResult> done) {
    ClusterSync sync = new ClusterSync(null, new Pushes(), host, environment, options, done);
    sync.connector.start(sync.events);
    return sync;
  }

  /** Starts on a connection that outlives the sync, whose owner passes on its events. */
  static ClusterSync over(
      Connector connector,
      Pushes pushes,
      SyncHost host,
      Environment environment,
      SyncOptions options,
      Consumer<SyncResult> done) {
    ClusterSync sync = new ClusterSync(connector, pushes, host, environment, options, done);
    if (connector.isConnected()) {
      sync.events.connected();
    }
    return sync;
  }

  private ClusterSync(
      @Nullable Connector lasting,
      Pushes pushes,
      SyncHost host,
      Environment environment,
      SyncOptions options,
      Consumer<SyncResult> done) {
    this.pushes = pushes;
    this.host = host;
    this.environment = environment;
    this.loop = environment.loop;
    this.options = options;
    this.done = done;
    this.tally = new Tally(host.holdings().store().engine(), options.listener());
    this.acks = new Acks(host, tally, options.listener());
    this.audits = new Audits(host.holdings().store().engine());
    acks.seal();
    this.staysOnline = lasting != null;
    this.connector = lasting != null ? lasting : new Connector(host, loop, environment.dialer);
    this.bytesSentBefore = connector.bytesSent();
    this.bytesReceivedBefore = connector.bytesReceived();
    this.deadline = new Deadline(loop, options.timeout(), tally, this::timedOut);
  }

  Connector.Events events() {
    return events;
  }

  /** Makes a sync that has not yet connected upload snapshots, and do nothing else. */
  void sendOnlyCaches() {
    onlyCaches = true;
  }

  /** Ends the sync with no result, and without touching the store. */
  public void abandon() {
    finished = true;
    endRound();
    deadline.cancel();
    if (!staysOnline) {
      connector.stop();
    }
  }

  /** Ends the sync with no result, but tells the listener of what has been stored. */
  void interrupt() {
    abandon();
    tally.makeDurable();
  }

  private final class LinkEvents implements Connector.Events {
    @Override
    public void connected() {
      connections++;
      acks.doubtConfirmed();
      if (onlyCaches) {
        sendCaches();
      } else if (pushes.keptUp) {
        uploadFirst();
      } else {
        startRound();
      }
    }

    @Override
    public void received(Frame frame) {
      Round current = round;
      if (current == null) {
        return;
      }
      try {
        if (frame.hasPulse()) {
          usefulFrames += frame.getPulse().getHolding() ? 1 : 0;
          frame.getPulse().getUnreachableList().forEach(current::unreachable);
        } else if (connector.calls.deliver(frame)) {
          usefulFrames++;
          // Parts count too, or a long attachment would look like no progress.
          tally.progress += frame.hasObjects() && frame.getSerializedSize() > 4096 ? 1 : 0;
        }
      } catch (FormatException e) {
        connector.drop("it sent a malformed reply: " + e.getMessage());
      }
    }

    @Override
    public void lost(String reason, boolean notEnrolled) {
      endRound();
      troubles.removeIf(trouble -> trouble.startsWith("no link"));
      troubles.add("no link to the cluster; last tried " + reason);
      if (completed != null) {
        finish();
      } else if (notEnrolled && ++notEnrolledReplies == 2) {
        giveUp(List.of("the cluster does not accept this device: " + reason));
      }
    }
  }

  private Set<Hash> spaces() {
    Set<Hash> spaces = host.following().spaces();
    spaces.add(Notice.inboxOf(host.signer().publicKey()));
    return spaces;
  }

  /** A removed device cannot fetch what is damaged, and is up to date without it. */
  private List<Store.Damage> damageIn(Set<Hash> spaces) {
    Set<Hash> open = new LinkedHashSet<>(spaces);
    open.removeAll(closedSpaces);
    return Repairs.damage(host, open);
  }

  private Round newRound() {
    endRound();
    Round next = new Round(host, loop, tally, connector);
    round = next;
    return next;
  }

  private void endRound() {
    if (round != null) {
      round.end();
      round = null;
    }
  }

  private void startRound() {
    new Pass(newRound()).start();
  }

  /** A read beside the upload would take no lease, and find little that has not been pushed. */
  private void uploadFirst() {
    List<Entry> pending = acks.pending(false);
    if (pending.isEmpty()) {
      startRound();
      return;
    }
    Round first = newRound();
    Runnable next =
        () -> {
          acks.forgetRejections();
          if (first.gatewayCutOff) {
            connector.drop(CUT_OFF);
          } else {
            startRound();
          }
        };
    send(first, pending, () -> first.soon(next));
  }

  private void send(Round current, List<Entry> entries, Runnable next) {
    Upload upload = new Upload(current, acks, entries, receiptWaitMillis(current), next);
    upload.start();
    watchForStall(current, upload);
  }

  private long receiptWaitMillis(Round current) {
    long base = MIN_RECEIPT_WAIT_MILLIS + 2L * LEASE_ROUND_TRIPS * current.roundTripMillis;
    return base << Math.min(failedRounds, MAX_DOUBLINGS);
  }

  /** Drops a gateway that keeps pulsing while a request goes unanswered. */
  private void watchForStall(Round current, Upload upload) {
    long frames = usefulFrames;
    long bytes = connector.bytesReceived();
    long wait = MIN_STALL_MILLIS + upload.bytesInFlight() / SLOWEST_LINK_BYTES_PER_MILLI;
    long millis = wait << Math.min(stalls, MAX_DOUBLINGS);
    current.after(
        millis,
        () -> {
          // Pulses alone stay under a byte a millisecond.
          if (usefulFrames != frames || connector.bytesReceived() - bytes > millis) {
            watchForStall(current, upload);
          } else {
            stalls++;
            connector.drop("requests go unanswered");
          }
        });
  }

  /** One round, from its requests to the decision of what comes next. */
  private final class Pass implements Download.Events {
    private final Round current;
    private final Set<Hash> spaces = spaces();
    private final List<Store.Damage> damage = damageIn(spaces);
    private final ClusterIntake intake = new ClusterIntake(host, tally, audits, connections > 1);
    private final long progressBefore = tally.progress;
    private final Download download;
    private final Upload upload;
    private final int leaseMillis;
    private long sentAt;
    private boolean leased;
    private int jobsLeft = 3;

    Pass(Round current) {
      this.current = current;
      List<Entry> pending = acks.pending(false);
      Topic topic = options.accessOnly() ? Topic.ACCESS : null;
      Map<Hash, List<Hash>> held = acks.hints();
      pushes.addTo(held);
      download = new Download(current, intake, spaces, topic, held, this);
      upload = new Upload(current, acks, pending, receiptWaitMillis(current), this::done);
      long lease = MIN_LEASE_MILLIS + LEASE_ROUND_TRIPS * current.roundTripMillis;
      lease += (long) LEASE_MILLIS_PER_SPACE * spaces.size();
      lease = Math.min(Vouching.LEASE_CAP_MILLIS, lease << Math.min(lateRounds, MAX_DOUBLINGS));
      leaseMillis = pending.isEmpty() && damage.isEmpty() ? (int) lease : 0;
    }

    void start() {
      leased = leaseMillis > 0;
      sentAt = loop.nowMillis();
      current.onEnd(this::release);
      download.start(leaseMillis, staysOnline);
      upload.start();
      new Repairs(current, intake, this::done).start(damage);
      watchForStall(current, upload);
    }

    @Override
    public void fetching() {
      release();
    }

    private void release() {
      if (leased) {
        leased = false;
        connector.send(
            Frame.newBuilder().setRelease(Release.newBuilder().setNonce(download.nonce())));
      }
    }

    @Override
    public void done() {
      if (--jobsLeft == 0) {
        current.soon(this::decide);
      }
    }

    private void decide() {
      host.afterDownload();
      closedSpaces.clear();
      download.spaces().stream()
          .filter(SpaceDownload::isTurnedAway)
          .forEach(each -> closedSpaces.add(each.space()));
      boolean settled =
          upload.allAcked() && spaces.containsAll(spaces()) && acks.pending(false).isEmpty();
      boolean complete = download.spaces().stream().allMatch(SpaceDownload::isComplete);
      if (settled && complete && leaseMillis > 0 && needsAudit()) {
        acks.doubtConfirmed();
        startRound();
        return;
      }
      if (leased && settled && complete && damageIn(spaces).isEmpty()) {
        acks.retireConfirmed();
        tryToComplete();
        return;
      }
      release();
      tally.makeDurable();
      if (!settled || !giveUpOnDamage()) {
        retry();
      }
    }

    private boolean needsAudit() {
      Map<Hash, Long> unsent = new HashMap<>();
      acks.pending(true).forEach(cache -> unsent.merge(cache.space(), 1L, Long::sum));
      boolean any = false;
      for (SpaceDownload each : download.spaces()) {
        any |=
            !acks.refused.containsKey(each.space())
                && each.needsAudit(unsent.getOrDefault(each.space(), 0L));
      }
      return any;
    }

    private void tryToComplete() {
      List<String> problems = lastingProblems();
      tally.makeDurable();
      long usable = (long) (leaseMillis * LEASE_USABLE_SHARE) - LEASE_MARGIN_MILLIS;
      boolean inTime = loop.nowMillis() - sentAt <= usable;
      if (inTime && problems.isEmpty()) {
        completed = environment.lastReading.get();
      }
      release();
      download.spaces().stream()
          .filter(SpaceDownload::isAllOnTwoReplicas)
          .forEach(each -> acks.markOnTwoReplicas(each.space()));
      if (!problems.isEmpty()) {
        giveUp(problems);
      } else if (!inTime) {
        lateRounds++;
        troubles.add("the link is too slow: answers come after their leases have run out");
        startRound();
      } else if (download.spaces().stream().anyMatch(SpaceDownload::awaitsStaleReplica)) {
        current.after(MIN_LINGER_MILLIS + current.roundTripMillis, ClusterSync.this::sendCaches);
      } else {
        sendCaches();
      }
    }

    /** What no further round can mend. */
    private List<String> lastingProblems() {
      List<String> problems = new ArrayList<>(acks.refused.values());
      for (Hash space : spaces) {
        List<String> missing = host.missingKeys(space);
        if (!missing.isEmpty() && host.following().isMember(space)) {
          problems.addAll(missing);
        }
      }
      return problems;
    }

    /**
     * Ends the sync if all else is done, and two rounds in a row could not get the same objects.
     */
    private boolean giveUpOnDamage() {
      Set<Hash> lacking = new LinkedHashSet<>(intake.unobtained().keySet());
      List<String> problems = new ArrayList<>(intake.unobtained().values());
      for (Store.Damage one : damageIn(spaces)) {
        if (lacking.add(one.id())) {
          String what = (one.isPart() ? "part " : "item ") + one.id();
          problems.add(what + " of space " + host.describe(one.space()) + " is damaged everywhere");
        }
      }
      boolean again = !lacking.isEmpty() && lacking.equals(givenUp);
      givenUp = lacking;
      if (again && download.spaces().stream().allMatch(SpaceDownload::isExhausted)) {
        problems.addAll(lastingProblems());
        giveUp(problems);
      }
      return finished;
    }

    private void retry() {
      troubles.clear();
      troubles.addAll(current.troubles);
      boolean progressed = tally.progress != progressBefore;
      if (progressed) {
        connector.madeProgress();
      }
      if (current.troubles.isEmpty()) {
        startRound();
      } else if (current.gatewayCutOff) {
        connector.drop(CUT_OFF);
      } else {
        long backoff = (long) MIN_BACKOFF_MILLIS << Math.min(failedRounds++, MAX_DOUBLINGS + 1);
        long delay = Math.max(Math.min(backoff, MAX_BACKOFF_MILLIS), current.retryAfterMillis);
        newRound().after(Round.retryDelay(delay, host.random()), ClusterSync.this::startRound);
      }
    }
  }

  /** Snapshots go up after completion, since nobody waits for them. One try is enough. */
  private void sendCaches() {
    List<Entry> caches = acks.pending(true);
    if (caches.isEmpty()) {
      finish();
      return;
    }
    send(newRound(), caches, this::cachesSent);
  }

  private void cachesSent() {
    acks.retireConfirmed();
    finish();
  }

  private void timedOut() {
    if (round != null) {
      troubles.addAll(round.troubles);
    }
    List<String> problems = new ArrayList<>(List.of("the sync ran out of time"));
    problems.addAll(troubles);
    giveUp(problems);
  }

  private void giveUp(List<String> problems) {
    finish(completed == null ? problems : List.of());
  }

  private void finish() {
    finish(List.of());
  }

  private void finish(List<String> problems) {
    if (finished) {
      return;
    }
    abandon();
    host.holdings().store().tidy();
    tally.makeDurable();
    done.accept(
        new SyncResult(
            completed == null ? null : completed.time,
            completed == null ? 0 : completed.nanos,
            tally.changesSent,
            tally.changesReceived,
            connector.bytesSent() - bytesSentBefore,
            connector.bytesReceived() - bytesReceivedBefore,
            List.copyOf(problems),
            List.copyOf(acks.warnings),
            List.copyOf(acks.losses)));
  }
}
