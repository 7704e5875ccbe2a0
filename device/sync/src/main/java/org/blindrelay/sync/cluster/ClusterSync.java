package org.blindrelay.sync.cluster;

import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Invariant;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.Deadline;
import org.blindrelay.sync.Moved;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncOutcome;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.attachments.Covered;
import org.blindrelay.sync.attachments.FreedAttachments;
import org.blindrelay.sync.attachments.FreedCheck;
import org.blindrelay.sync.crew.CrewSync;
import org.blindrelay.sync.crew.Muster;
import org.blindrelay.sync.download.ClusterIntake;
import org.blindrelay.sync.download.NewestFirst;
import org.blindrelay.sync.download.Prefetch;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.sync.upload.AttachmentBacklog;
import org.blindrelay.sync.upload.Reminders;
import org.blindrelay.sync.upload.Upload;
import org.jspecify.annotations.Nullable;

/**
 * The port sync. On each link it first moves the bulk both ways, and then runs one {@link Pass}
 * after another, until a pass needs nothing but its answers. Usually the first is the last. A
 * backlog of attachments waits for the first pass, and then makes a second bulk.
 *
 * <p>Every call and every task of the loop must run inside {@code SyncHost.transact}.
 */
public final class ClusterSync {
  public static final SyncProblem LATE =
      SyncProblem.of(SyncProblem.Kind.TIMED_OUT, "the sync ran out of time");
  public static final String SLOW_LINK =
      "the link's round trip is too long to prove that nothing newer has been saved";
  public static final String SLOW_ROUNDS =
      "receiving and storing the news takes too long to prove that nothing newer has been saved;"
          + " this device's disk, its processor or its link is too slow";
  private static final String TOO_MANY_SPACES =
      "reading every space takes too long to prove that nothing newer has been saved; have this"
          + " device follow fewer";
  private static final SyncProblem RELOCATED =
      SyncProblem.of(
          SyncProblem.Kind.NO_LINK,
          "the organization has moved to another cluster, which this sync did not reach");
  private static final int UNTOLD_TROUBLE_MILLIS = 3000;

  /**
   * A whole sync leaves a status at its end. A bulk or a partial sync, which may never end, leaves
   * one this often.
   */
  private static final int BULK_STATUS_MILLIS = 30_000;

  /** An online device also leaves one before it sends more files than this. */
  private static final int STATUS_FIRST_BYTES = 256 << 10;

  private static final int MIN_BULK_BYTES = 32 * 1024;

  /** What a small sync takes besides its round trips. */
  private static final int USUAL_MILLIS = 100;

  /** On one link. A single refusal often passes, and is not worth a handshake. */
  private static final int MAX_ROUNDS_MISSING_REPLICA = 2;

  /** How long a caller with no timeout waits for a stopped partition, once the rest is synced. */
  private static final int PATIENCE_MILLIS = 15_000;

  private static final String CUT_OFF = "it cannot reach the other replicas";

  /** How a partial sync fails. No caller sees it, since a whole sync follows. */
  private static final List<SyncProblem> FELL_SHORT =
      List.of(SyncProblem.of(SyncProblem.Kind.NO_QUORUM, "it takes a whole sync"));

  /** A moment by both of the device's clocks. */
  public record Moment(Instant time, long nanos) {}

  /**
   * What the sync runs on.
   *
   * @param lastReading the moment at which the loop last told the time
   * @param wallClock only dates results
   */
  public record Environment(
      Loop loop, Dialer dialer, Supplier<Moment> lastReading, Supplier<Instant> wallClock) {}

  /**
   * What a connection that outlives the sync lends to it.
   *
   * @param only if set, the sync is a {@link PartialPass} that reads these spaces. It has sufficed
   *     if it ends with no problem.
   * @param named the spaces that the last whole sync had to leave
   * @param isAwaited whether a caller waits for the result, and would wait for those spaces too
   */
  public record Lasting(
      Connector connector,
      Arrivals arrivals,
      BooleanSupplier keptUp,
      @Nullable Set<Hash> only,
      SetAside setAside,
      Set<Hash> named,
      boolean isAwaited) {}

  private final SyncHost host;
  private final Environment environment;
  private final SyncRequest options;
  private final Consumer<SyncOutcome> done;
  private final Findings findings;
  private final Tally tally;
  private final Acks acks;
  private final boolean staysOnline;

  /** Whether pushes have kept the device current, so that there is no bulk to download. */
  private final BooleanSupplier keptUp;

  private final @Nullable Set<Hash> only;
  private final long bytesSentBefore;
  private final long bytesReceivedBefore;
  private final Connector connector;
  private final Rounds rounds;
  private final Deadline deadline;
  private final SetAside setAside;
  private final Set<Hash> named;
  private boolean isAwaited;

  /** What it had to leave when it had synced all the rest, until that is seen to be back. */
  private List<SyncProblem> left = List.of();

  /** When the round that synced all the rest began. */
  private @Nullable Instant leftAsOf;

  private long patientUntil = Long.MAX_VALUE;

  /** How long to rest after the round that has just failed. A new edit gets its try at once. */
  private long restMillis;

  /** The round of a pause that an edit ends, and what follows that. */
  private @Nullable Round pause;

  /** The round of the last pause after a failure. */
  private @Nullable Round rest;

  private Runnable afterPause = () -> {};
  private final Set<SyncProblem> troubles = new LinkedHashSet<>();
  private @Nullable PartialPass partialPass;

  /** Without leases, this is when the last round began. */
  private @Nullable Moment completed;

  private @Nullable Instant currentAsOf;

  /** The cluster of its last link, on whose word all those moments rest. */
  private @Nullable PublicKey cluster;

  private @Nullable Hash generation;

  private long troubledAt;
  private long progressWhenTroubled = -1;
  private int notEnrolledReplies;
  private int roundsMissingReplica;
  private final long startedAt;
  private Stage stage = Stage.CONNECTING;
  private boolean onlyCaches;
  private Loop.Timer statusTimer = () -> {};
  private @Nullable CrewSync crew;

  /** Whether a restore may have come between the last complete sync and this link. */
  private boolean checksFreed;

  /**
   * A read of all replicas brings no bodies, and a brief link has no time to ask for them. So every
   * other such link begins with as few replicas as will do, whatever went wrong before.
   */
  private boolean asksFewAgain;

  /** Seals the device's changes, and connects. {@code done} is called once. */
  public static ClusterSync start(
      SyncHost host, Environment environment, SyncRequest options, Consumer<SyncOutcome> done) {
    ClusterSync sync = new ClusterSync(null, host, environment, options, done);
    sync.connector.start(sync.rounds);
    sync.saveSeal(); // While the link opens.
    return sync;
  }

  /** Starts on a connection that outlives the sync, whose owner passes on its events. */
  public static ClusterSync over(
      Lasting lasting,
      SyncHost host,
      Environment environment,
      SyncRequest options,
      Consumer<SyncOutcome> done) {
    ClusterSync sync = new ClusterSync(lasting, host, environment, options, done);
    sync.saveSeal();
    if (sync.connector.isConnected()) {
      sync.rounds.connected();
    }
    return sync;
  }

  private ClusterSync(
      @Nullable Lasting lasting,
      SyncHost host,
      Environment environment,
      SyncRequest options,
      Consumer<SyncOutcome> done) {
    Loop loop = environment.loop;
    this.host = host;
    this.environment = environment;
    this.startedAt = loop.nowMillis();
    this.options = options;
    this.done = done;
    this.findings =
        new Findings(
            host, lasting != null ? lasting.arrivals : new Arrivals(host), options.listener());
    this.keptUp = lasting != null ? lasting.keptUp : () -> false;
    this.only = lasting != null ? lasting.only : null;
    this.tally = findings.tally;
    this.acks = findings.acks;
    acks.seal();
    this.staysOnline = lasting != null;
    this.connector =
        lasting != null ? lasting.connector : new Connector(host, loop, environment.dialer);
    this.rounds = new Rounds(host, loop, tally, connector, staysOnline, new LinkEvents());
    this.setAside = lasting != null ? lasting.setAside : new SetAside(host, loop, new Alone());
    this.named = lasting != null ? lasting.named : Set.of();
    this.isAwaited = lasting == null || lasting.isAwaited;
    setAside.setAwaited(isAwaited);
    this.bytesSentBefore = connector.bytesSent();
    this.bytesReceivedBefore = connector.bytesReceived();
    this.deadline = new Deadline(loop, options.timeout(), rounds::progress, this::timedOut);
    host.syncActivity().started(this);
    joinCrew();
    leaveStatusLater();
  }

  private boolean leavesStatus() {
    return !isPartial() && !options.accessOnly() && !onlyCaches;
  }

  private void leaveStatusLater() {
    if (leavesStatus() || isPartial()) {
      statusTimer = environment.loop.after(BULK_STATUS_MILLIS, this::leaveStatusInBulk);
    }
  }

  private void leaveStatusInBulk() {
    if (stage == Stage.BULK || isPartial()) {
      leaveStatusMeanwhile();
    }
    leaveStatusLater();
  }

  private void leaveStatusMeanwhile() {
    tally.makeDurable();
    connector.leaveStatus(false, environment.wallClock.get());
  }

  /** A device that pushes have kept current has no bulk to share. */
  private void joinCrew() {
    Muster muster = host.syncActivity().muster();
    if (muster != null
        && crew == null
        && !isPartial()
        && !options.accessOnly()
        && !keptUp.getAsBoolean()) {
      crew = muster.enrol(environment.loop, findings);
    }
  }

  private void leaveCrew() {
    if (crew != null) {
      crew.leave();
    }
  }

  /** If the disk fails here, the caller never gets the sync, and so cannot abandon it. */
  private void saveSeal() {
    try {
      tally.makeDurable();
    } catch (RuntimeException e) {
      abandon();
      throw e;
    }
  }

  public boolean isPartial() {
    return only != null;
  }

  /** See {@link NewestFirst#readsHistory}. */
  public boolean readsHistory() {
    return findings.newestFirst.readsHistory();
  }

  /** Lets a partial sync take on a new edit, and one that only waits for a stopped partition. */
  public void edited() {
    if (partialPass != null && stage == Stage.PARTIAL) {
      partialPass.edited();
    } else if (isPaused()
        && (host.hasUnsealed() || (stage == Stage.WAITING && !acks.pending(false).isEmpty()))) {
      endPause();
    }
  }

  /** There is something to read, or to try again. A sync that only waits goes to it. */
  public void wake() {
    if (stage == Stage.WAITING && isPaused()) {
      endPause();
    }
  }

  private boolean isPaused() {
    return pause != null && pause.equals(rounds.current());
  }

  private void endPause() {
    pause = null;
    sealEdits();
    rounds.next().soon(afterPause);
  }

  /** A sync that cannot end for now must not keep later edits from being saved. */
  private void sealEdits() {
    if (staysOnline && host.hasUnsealed()) {
      acks.seal();
      tally.makeDurable();
    }
  }

  private final class Alone implements SetAside.Owner {
    @Override
    public Connector connector() {
      return connector;
    }

    @Override
    public void due() {
      wake();
    }
  }

  /** False while the text that came when the device was away may still be on its way. */
  public boolean hasReadText() {
    return stage != Stage.BULK || !findings.textFirst || keptUp.getAsBoolean();
  }

  /** Its present round, if that has moved more than a live edit's would. */
  public @Nullable Round bulkRound() {
    Round round = rounds.current();
    return round != null && round.bytes() > MIN_BULK_BYTES ? round : null;
  }

  /** Its present round, if that waits for the cluster, and the sync has outlasted a usual one. */
  public @Nullable Round slowRound() {
    Round round = rounds.current();
    if (round == null || round.equals(rest) || stage == Stage.WAITING || stage == Stage.CACHES) {
      return null;
    }
    long usual = USUAL_MILLIS + Rounds.ROUND_TRIPS_OF_A_SYNC * round.roundTripMillis;
    return round.wasHeld || round.nowMillis() - startedAt > usual ? round : null;
  }

  public Tally tally() {
    return tally;
  }

  public Rounds rounds() {
    return rounds;
  }

  /** Makes a sync that has not yet connected upload snapshots, and do nothing else. */
  public void sendOnlyCaches() {
    onlyCaches = true;
    leaveCrew();
  }

  /** Makes it end once all is synced that can be, and not wait for a stopped partition. */
  public void waitForNoPartition() {
    isAwaited = false;
  }

  /** Ends the sync with no result, and without touching the store. */
  public void abandon() {
    stopWork();
    disconnect();
  }

  private void stopWork() {
    stage = Stage.ENDED;
    statusTimer.cancel();
    host.syncActivity().ended(this, tally.progress > 0);
    rounds.end();
    deadline.cancel();
    leaveCrew();
    setAside.setAwaited(false);
  }

  private void disconnect() {
    if (!staysOnline) {
      setAside.stop();
      connector.stop();
    }
  }

  /** Tells the listener of what has been stored so far. */
  public void report() {
    tally.makeDurable();
  }

  /** Ends the sync with no result, but tells the listener of what has been stored. */
  public void interrupt() {
    abandon();
    report();
  }

  private final class LinkEvents implements Rounds.Events {
    @Override
    public void connected() {
      forgetFormerCluster();
      cluster = host.map().cluster();
      generation = Restores.generationOf(host.map());
      findings.forgetPositionsIfOutdated();
      findings.covered =
          isPartial() ? host.outbox().cache().asLastKnown().without(named) : Covered.NOTHING;
      findings.leavesAttachments = keptUp.getAsBoolean();
      if (only != null) {
        setAside.tell(findings);
        startPartialPass(only);
        return;
      }
      setAside.release(findings);
      acks.reconnected(
          connector.linksAreShort(), !options.accessOnly() && rounds.linksLastFewRoundTrips());
      checksFreed = !keptUp.getAsBoolean() || !named.isEmpty();
      if (!checksFreed) {
        acks.trustSpacesUnread();
      }
      asksFewAgain = !asksFewAgain && rounds.linksLastFewRoundTrips();
      findings.asksAll = !asksFewAgain && (findings.asksAll || rounds.pacing.hasStalled());
      if (onlyCaches) {
        sendCaches();
      } else {
        joinCrew();
        moveBulk();
      }
    }

    @Override
    public void outdated() {
      if (completed != null) {
        finish();
      } else if (isPartial()) {
        giveUp(FELL_SHORT);
      } else {
        connected();
      }
    }

    @Override
    public void lost(String reason, boolean notEnrolled) {
      roundsMissingReplica = 0;
      troubles.removeIf(trouble -> trouble.kind() == SyncProblem.Kind.NO_LINK);
      troubles.add(SyncProblem.noLink(reason));
      troubled();
      if (completed != null) {
        finish();
      } else if (isPartial()) {
        giveUp(FELL_SHORT);
      } else if (notEnrolled && ++notEnrolledReplies == 2) {
        giveUp(
            List.of(
                SyncProblem.of(
                    SyncProblem.Kind.NOT_ACCEPTED,
                    "the cluster does not accept this device: " + reason)));
      } else {
        connector.wake();
        enter(Stage.CONNECTING);
      }
    }
  }

  private void enter(Stage next) {
    Invariant.hold(stage != Stage.ENDED, "a sync that has ended does nothing more");
    Invariant.hold(completed == null || next == Stage.CACHES, "only caches follow completion");
    stage = next;
    if (staysOnline && (next == Stage.PARTIAL || next == Stage.BULK) && hasManyFilesToSend()) {
      leaveStatusMeanwhile(); // Later it would wait behind them.
    }
  }

  private boolean hasManyFilesToSend() {
    return acks.pending(false).stream().mapToLong(Entry::attachmentBytes).sum()
        > STATUS_FIRST_BYTES;
  }

  private void startPartialPass(Set<Hash> spaces) {
    enter(Stage.PARTIAL);
    partialPass =
        new PartialPass(
            rounds,
            findings,
            spaces,
            sufficed ->
                finish(
                    sufficed && named.containsAll(acks.heldUp().keySet())
                        ? List.of()
                        : FELL_SHORT));
    partialPass.start();
  }

  private void startPass() {
    enter(Stage.PASSES);
    new Pass(rounds, findings, options, staysOnline, new PassEvents()).start();
  }

  private final class PassEvents implements Pass.Events {
    private final Instant began = environment.wallClock.get();
    private final boolean wasTextFirst = findings.textFirst;

    @Override
    public void completing() {
      Invariant.hold(stage == Stage.PASSES, "only a pass completes a sync");
      Invariant.hold(tally.isDurable(), "a sync completes with all that it stored fsynced");
      completed = options.leases() ? environment.lastReading.get() : new Moment(began, 0);
    }

    @Override
    public void completed(Round last) {
      setAside.askedAll(last);
      setAside.keepRefused(acks.refused);
      Muster muster = host.syncActivity().muster();
      if (muster != null && !options.accessOnly() && !keptUp.getAsBoolean()) {
        muster.synced();
      }
      enter(Stage.CACHES);
      Round round = rounds.next();
      if (checksFreed && !options.accessOnly()) {
        List<Hash> spaces = host.following().coverage().spacesBehind();
        Runnable next =
            () -> new FreedAttachments(rounds.next(), ClusterSync.this::sendCaches).start(spaces);
        new FreedCheck(round, acks, rounds.manner(round, false).receiptWaitMillis(), next).start();
      } else {
        sendCaches();
      }
    }

    @Override
    public void incomplete(Round round, List<SyncProblem> problems) {
      setAside.askedAll(round);
      setAside.keepRefused(acks.refused);
      currentAsOf = null;
      left = problems;
      leftAsOf = began;
      enter(Stage.WAITING);
      if (isAwaited && !acks.setAside.isEmpty()) {
        awaitStopped();
      } else {
        finish(problems);
      }
    }

    @Override
    public void late(Round round) {
      currentAsOf = began;
      left = List.of();
      if (rounds.pacing.triesOneRead(round)) {
        startPass();
      } else if (rounds.pacing.waitedForAnswers(round)) {
        round.whenDrained(ClusterSync.this::startPass); // One that comes later moves no cursor.
      } else if (!rounds.pacing.leaseRanOut(round)) {
        if (rounds.pacing.triesNewLink()) {
          connector.drop("its answers come too late");
        } else {
          giveUp(List.of(SyncProblem.of(SyncProblem.Kind.TOO_SLOW, SLOW_LINK)));
        }
      } else if (rounds.pacing.isAlwaysLate(round)) {
        String why = rounds.pacing.readsManySpaces() ? TOO_MANY_SPACES : SLOW_ROUNDS;
        giveUp(List.of(SyncProblem.of(SyncProblem.Kind.TOO_SLOW, why)));
      } else {
        troubles.add(
            SyncProblem.of(
                SyncProblem.Kind.TOO_SLOW,
                "the link is too slow: answers come after their leases have run out"));
        startPass();
      }
    }

    @Override
    public void unfinished(Round round) {
      troubledBy(round);
      findings.asksAll |= !round.troubles.isEmpty();
      setAside.askedAll(round);
      if (round.troubles.isEmpty() && acks.setAside.isEmpty()) {
        left = List.of();
      }
      if (round.troubles.isEmpty()
          && wasTextFirst
          && !findings.textFirst
          && AttachmentBacklog.existsIn(acks.pending(false))) {
        moveBulk();
      } else if (round.troubles.isEmpty()) {
        startPass();
      } else if (setsAside(round)) {
        startPass();
      } else if (round.gatewayCutOff) {
        leaveGateway(round);
      } else {
        // The replica that it cannot reach may be sound, and make a quorum at another gateway.
        Runnable next =
            round.missedReplica && ++roundsMissingReplica == MAX_ROUNDS_MISSING_REPLICA
                ? () -> connector.drop(CUT_OFF)
                : ClusterSync.this::startPass;
        pauseAfter(round, rounds.pacing.backOffMillis(round), next);
      }
    }

    @Override
    public void failed(List<SyncProblem> problems) {
      currentAsOf = null;
      giveUp(problems);
    }
  }

  private void awaitStopped() {
    long now = environment.loop.nowMillis();
    patientUntil = Math.min(patientUntil, now + PATIENCE_MILLIS);
    if (options.timeout() == null && now >= patientUntil) {
      finish(left);
      return;
    }
    Round idle = rounds.next();
    pause = idle;
    afterPause =
        () -> {
          connector.wake();
          setAside.release(findings);
          moveBulk();
        };
    if (options.timeout() == null) {
      idle.after(patientUntil - now, () -> finish(left));
    }
    connector.rest(true);
    edited();
    if (setAside.isDue()) {
      wake();
    }
  }

  /** Returns whether what troubled a round has been set aside, so that the rest can go on. */
  private boolean setsAside(Round troubled) {
    restMillis = staysOnline && host.hasUnsealed() ? 0 : setAside.restMillis();
    sealEdits();
    return setAside.learn(troubled, findings);
  }

  private void leaveGateway(Round failed) {
    if (restMillis == 0) {
      connector.drop(CUT_OFF);
    } else {
      pauseAfter(failed, 0, () -> connector.drop(CUT_OFF));
    }
  }

  private void pauseAfter(Round failed, long leastMillis, Runnable next) {
    Round idle = rounds.next();
    rest = idle;
    pause = failed.stalls.isEmpty() && failed.retryAfterMillis > 0 ? null : idle;
    afterPause = next;
    idle.after(Math.max(leastMillis, restMillis), next);
  }

  /**
   * Uploads, and prefetches meanwhile while the disk has room. A revocation must go first, which
   * only a pass sees to.
   */
  private void moveBulk() {
    if (crew != null
        && crew.isWorthwhile()
        && hasRoom()
        && host.revocations().unacked().isEmpty()) {
      enter(Stage.BULK);
      crew.moveBulk(rounds, this::bulkMoved);
      return;
    }
    leaveCrew();
    List<Entry> pending = acks.pending(false);
    if (pending.isEmpty() || !host.revocations().unacked().isEmpty()) {
      startPass();
      return;
    }
    enter(Stage.BULK);
    Round round = rounds.next();
    round.yieldsWhenFull = hasRoom();
    Set<Hash> spaces =
        options.accessOnly() || !round.yieldsWhenFull
            ? new LinkedHashSet<>()
            : host.following().spaces();
    spaces.removeAll(findings.stopped);
    Set<Hash> written = new LinkedHashSet<>(spaces);
    written.retainAll(pending.stream().map(Entry::space).collect(toSet()));
    ClusterIntake intake = new ClusterIntake(round, findings, rounds.linkHasDropped());
    Prefetch prefetch =
        new Prefetch(round, intake, written, findings, () -> round.soon(() -> bulkMoved(round)));
    Upload upload = send(round, pending, () -> round.soon(prefetch::stop));
    prefetch.start(keptUp.getAsBoolean() ? Set.of() : spaces, upload);
  }

  private boolean hasRoom() {
    return host.verifiedStore().store().engine().hasRoom();
  }

  private void bulkMoved(Round round) {
    acks.forgetRejections();
    host.afterDownload();
    if (!hasRoom()) {
      if (!options.accessOnly()) {
        acks.vouchInSpacesUnread();
        host.outbox().cache().trim(findings.confirmed());
      }
      tally.makeDurable(); // The pass may fail, and must not take the acks with it.
    }
    if ((round.gatewayCutOff || !round.stalls.isEmpty())
        && (setsAside(round) || setAside.isCertainOf(round))) {
      startPass(); // Only a pass shows which other partitions serve.
    } else if (round.gatewayCutOff) {
      troubledBy(round);
      leaveGateway(round);
    } else {
      startPass();
    }
  }

  private Upload send(Round round, List<Entry> entries, Runnable next) {
    Upload upload = new Upload(round, acks, entries, rounds.manner(round, !findings.asksAll), next);
    // On a full disk the pass that ends "text first" may fail in its download.
    if (findings.textFirst && hasRoom()) {
      upload.leaveBacklog();
    }
    upload.start();
    rounds.watchForStall(round, upload);
    return upload;
  }

  /**
   * Snapshots and reminders go up after completion, since nobody waits for them. One try is enough.
   */
  private void sendCaches() {
    enter(Stage.CACHES);
    List<Entry> entries = acks.pending(true);
    Reminders reminders = new Reminders(host);
    if (completed != null) {
      entries.addAll(reminders.takeDue(completed.time));
    }
    if (entries.isEmpty()) {
      finish();
      return;
    }
    Round round = rounds.next();
    send(round, entries, () -> cachesSent(round.troubles.isEmpty() && reminders.acked()));
  }

  private void cachesSent(boolean more) {
    acks.retireConfirmed(false);
    if (more) {
      sendCaches();
    } else {
      finish();
    }
  }

  private void timedOut() {
    // A round since the one that synced the rest may have found that the cluster lacks some of it.
    boolean restStands = !left.isEmpty() && !acks.doubtsAnyOutside(SyncProblem.spaces(left));
    giveUp(restStands ? left : lateness());
  }

  /** Why its rounds have lately got nowhere, once that has lasted long enough to tell the user. */
  public List<String> delays() {
    if (stage == Stage.WAITING) {
      return SyncProblem.messages(left);
    }
    boolean lasts = troubledAt - startedAt >= UNTOLD_TROUBLE_MILLIS;
    return lasts && tally.progress == progressWhenTroubled
        ? SyncProblem.messages(troubles)
        : List.of();
  }

  private void troubledBy(Round round) {
    troubles.clear();
    troubles.addAll(round.troubles);
    troubled();
  }

  private void troubled() {
    troubledAt = environment.loop.nowMillis();
    progressWhenTroubled = tally.progress;
  }

  /** Why it has not completed so far. */
  public List<SyncProblem> lateness() {
    Set<SyncProblem> problems = new LinkedHashSet<>(List.of(LATE));
    problems.addAll(acks.heldUp().values());
    problems.addAll(troubles);
    Round round = rounds.current();
    if (round != null) {
      problems.addAll(round.troubles);
    }
    connector
        .advice()
        .forEach(advice -> problems.add(SyncProblem.of(SyncProblem.Kind.NO_LINK, advice)));
    return List.copyOf(problems);
  }

  private void giveUp(List<SyncProblem> problems) {
    finish(completed == null ? problems : List.of());
  }

  private void finish() {
    finish(List.of());
  }

  /** A restore also ends the word of unfinished rounds. Returns whether the device has moved. */
  private boolean forgetFormerCluster() {
    if (!Restores.generationOf(host.map()).equals(generation)) {
      currentAsOf = null;
      left = List.of();
    }
    boolean hasLeft = cluster != null && !cluster.equals(host.map().cluster());
    if (hasLeft) {
      completed = null;
      setAside.retryAll();
    }
    return hasLeft;
  }

  private void finish(List<SyncProblem> found) {
    if (stage == Stage.ENDED) {
      return;
    }
    List<SyncProblem> problems = new ArrayList<>(found);
    if (forgetFormerCluster()) {
      problems.add(RELOCATED);
    }
    if (acks.doubtsAnyOutside(Set.of())) {
      currentAsOf = null; // A later round has found that the cluster lacks something.
    }
    boolean restIsSynced = !left.isEmpty() && problems.equals(left);
    if (restIsSynced && stage != Stage.WAITING) {
      setAside.retryStalled(); // It ran out of time in the middle of that.
    }
    stopWork();
    try {
      if (completed == null) {
        host.removals().bearWitness();
      }
      host.verifiedStore().store().tidy();
      tally.makeDurable();
      if (leavesStatus()) {
        connector.leaveStatus(
            completed != null || currentAsOf != null, environment.wallClock.get());
      }
    } finally {
      disconnect();
    }
    done.accept(
        new SyncOutcome(
            options.leases() ? completed : null,
            completed == null ? currentAsOf : completed.time,
            restIsSynced ? leftAsOf : null,
            new Moved(
                tally.changesSent,
                tally.changesReceived,
                connector.bytesSent() - bytesSentBefore,
                connector.bytesReceived() - bytesReceivedBefore),
            List.copyOf(problems),
            List.copyOf(acks.warnings),
            List.copyOf(acks.losses)));
  }
}
