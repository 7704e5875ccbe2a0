package org.blindrelay.sync.background;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.BothObservers;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncOutcome;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.Waits;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.sync.cluster.SetAside;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Push;
import org.jspecify.annotations.Nullable;

/**
 * A device that stays online. It runs its syncs one at a time over one connection, keeps a {@link
 * Standby}, and stores what the replicas push over either. While that keeps it current, an edit or
 * a push without its item takes only a {@code PartialPass}. Anything else starts a whole sync, and
 * so does a new connection or a while without one. Only a whole sync that was asked for takes
 * leases, and says "up to date".
 *
 * <p>Every call and every task of the loop must run inside {@code SyncHost.transact}.
 */
public final class LiveSync {
  private static final int RENEW_MILLIS = 30_000;

  /** When a node fails, the idle devices that it served spread their syncs over this time. */
  private static final int FAILOVER_SPREAD_MILLIS = 10_000;

  /** The same for those with no standby, to which perhaps nobody pushes meanwhile. */
  private static final int LONE_FAILOVER_SPREAD_MILLIS = 2000;

  /** Lets a burst of pushes, and the three copies of each, share one sync. */
  private static final int GATHER_MILLIS = 10;

  /**
   * How long a pushed bundle of several changes waits for others to share its fsync, its wait at
   * the gateway included. It has waited at its author already, often for weeks. A single change is
   * someone typing, and waits only for a busy disk.
   */
  private static final int BACKLOG_COMMIT_MILLIS = 500;

  /**
   * After an fsync for pushes, the next waits this many times as long, so that edits get the disk.
   */
  private static final int DISK_REST_FACTOR = 9;

  /** A gateway says nothing until it has a whole frame, and a longer one may take its time. */
  private static final int MAX_DOUBTED_BYTES = 16 << 10;

  /**
   * A background sync that is to catch up after a crowd has begun by then, and shows its result.
   */
  private static final int CATCH_UP_MILLIS = 200;

  /** Who wants a sync. */
  private enum Origin {
    /** It tries what is set aside again, and waits for it. */
    CALLER,
    BACKGROUND,
    /** Nobody hears its result. */
    SELF
  }

  /** One wish for a sync. Its timeout counts from when it was made, however long it then waits. */
  private final class Request {
    final SyncRequest options;
    final Consumer<SyncOutcome> done;
    final Origin origin;
    final long madeAt = environment.loop().nowMillis();

    Request(SyncRequest options, Origin origin, Consumer<SyncOutcome> done) {
      this.origin = origin;
      this.options = options;
      this.done = done;
    }

    SyncRequest optionsNow() {
      Duration timeout = options.timeout();
      long waited = environment.loop().nowMillis() - madeAt;
      return timeout == null
          ? options
          : options.withTimeout(Duration.ofMillis(Waits.millis(timeout) - waited));
    }
  }

  private final SyncHost host;
  private final ClusterSync.Environment environment;
  private final SyncObserver listener;
  private final Standby standby;
  private final SetAside setAside;
  private final Waking waking;
  private final Arrivals arrivals;
  private final Tally pushed;
  private final Renewals renewals = new Renewals(RENEW_MILLIS);
  private final Deque<Request> requests = new ArrayDeque<>();

  /** The spaces that the next partial sync is to read. */
  private final Set<Hash> toRead = new LinkedHashSet<>();

  private final Deque<Consumer<Boolean>> awaitingEnd = new ArrayDeque<>();
  private Connector connector;
  private @Nullable ClusterSync running;
  private @Nullable Overtaking overtaking;
  private Loop.@Nullable Timer next;
  private Loop.Timer commit = () -> {};
  private long commitAt = Long.MAX_VALUE;
  private long diskRestsUntil = Long.MIN_VALUE;
  private long startedAt;
  private long changesSynced;

  /** Until then it counts as being edited on. */
  private long editingUntil = Long.MIN_VALUE;

  /** If a node has failed, the time to which the whole sync that this calls for is put off. */
  private long failoverAt = Long.MAX_VALUE;

  /** The spaces that the last whole sync had to leave. */
  private Set<Hash> named = Set.of();

  private Runnable outdated = () -> {};
  private boolean runningUnasked;
  private boolean behind;
  private boolean hasReadsDue;

  /** Whether a sync completed on this connection, and nothing since then has called for another. */
  private boolean keptUp;

  /** Connects. The listener hears of everything that is acked or stored from now on. */
  public LiveSync(SyncHost host, ClusterSync.Environment environment, SyncObserver listener) {
    this.host = host;
    this.environment = environment;
    this.listener = listener;
    this.arrivals = new Arrivals(host);
    this.pushed = new Tally(arrivals, listener);
    this.standby = new Standby(host, environment.loop(), this::connect);
    this.setAside = new SetAside(host, environment.loop(), new SetAsideEvents());
    this.waking = new Waking(environment.loop(), this::woke);
    this.connector = connect(-1);
  }

  private Connector connect(int avoided) {
    Connector started = new Connector(host, environment.loop(), environment.dialer());
    started.avoid(avoided);
    started.stayOnline();
    started.start(new LinkEvents(started));
    return started;
  }

  /** Runs a whole sync that starts after this call. */
  public void sync(SyncRequest options, Consumer<SyncOutcome> done) {
    queue(new Request(options, Origin.CALLER, done));
  }

  /**
   * The same, but it ends as soon as all is synced that can be. What is set aside stays so, unless
   * it is to {@code retry}. {@code whenOutdated} hears if another sync would end differently.
   */
  public void syncUnattended(
      SyncRequest options, boolean retry, Runnable whenOutdated, Consumer<SyncOutcome> done) {
    outdated = whenOutdated;
    if (retry) {
      setAside.retryAll();
    }
    queue(new Request(options, Origin.BACKGROUND, done));
  }

  private void queue(Request request) {
    SyncRequest options = request.options;
    requests.add(request);
    if (running != null && runningUnasked) {
      running.interrupt();
      running = null;
    } else if (running != null) {
      edited();
    }
    startNext();
    if (options.timeout() != null && requests.contains(request)) {
      environment.loop().after(Waits.millis(options.timeout()), () -> expire(request));
    }
  }

  /**
   * Saves the device's edits by a partial sync, which may also confirm what has been pushed. {@code
   * done} is called when a sync next ends, or at once, and hears false if it takes a whole one.
   */
  public void syncPartly(boolean confirmPushes, Consumer<Boolean> done) {
    if (!mayBePartial()) {
      done.accept(false);
      return;
    }
    if (confirmPushes) {
      hasReadsDue |= toRead.addAll(host.outbox().saved().spacesWithUnconfirmed());
    }
    awaitingEnd.add(done);
    if (running != null) {
      edited();
    }
    startNext();
  }

  private boolean mayBePartial() {
    return keptUp
        && !setAside.isDue()
        && connector.isConnected()
        && renewals.millisLeft(environment.loop().nowMillis(), moved()) > 0;
  }

  private long moved() {
    return changesSynced + pushed.changesReceived;
  }

  /** Saves the device's edits soon. A sync that is running sees to that, if it takes long. */
  public void edited() {
    if (running == null) {
      if (requests.isEmpty() && host.hasUnsealed()) {
        startNext();
      }
      return;
    }
    if (overtaking != null) {
      overtaking.edited();
    }
    if (overtaking == null || !overtaking.takesEdits()) {
      running.edited();
    }
  }

  private void expire(Request waiting) {
    if (requests.remove(waiting)) {
      List<SyncProblem> problems = running == null ? List.of(ClusterSync.LATE) : running.lateness();
      waiting.done.accept(SyncOutcome.failed(problems));
    }
  }

  /** Forgets every request that is under way. A new connection starts a sync. */
  public void reconnect() {
    connector.drop("the spaces to follow have changed");
  }

  /** See {@link Connector#dialSparingly}. */
  public void dialSparingly() {
    connector.dialSparingly();
  }

  /** Tells the listeners of what has been stored so far. */
  public void report() {
    cancelCommit();
    arrivals.report();
  }

  private void cancelCommit() {
    commit.cancel();
    commitAt = Long.MAX_VALUE;
  }

  /** Disconnects, without touching the store. */
  public void stop() {
    cancelCommit();
    if (running != null) {
      running.abandon();
    }
    stopOvertaking();
    setAside.stop();
    waking.stop();
    connector.stop();
    standby.stop();
  }

  private void startNext() {
    if (running != null) {
      return;
    }
    Request request = requests.poll();
    toRead.removeIf(setAside::isStopped);
    if (request != null && request.origin == Origin.CALLER) {
      setAside.retryAll();
    }
    runningUnasked = request == null;
    run(
        request != null
            ? request
            : new Request(SyncRequest.defaults().withoutLeases(), Origin.SELF, result -> {}),
        request == null
            && mayBePartial()
            && toRead.stream().allMatch(host.following()::wantsDocuments)
            && toRead.stream().noneMatch(host.following().coverage()::isJoining));
  }

  private void run(Request request, boolean partial) {
    Set<Hash> only = partial ? new LinkedHashSet<>(toRead) : null;
    toRead.clear();
    hasReadsDue = false;
    behind = false;
    failoverAt = Long.MAX_VALUE;
    cancelNext();
    stopOvertaking();
    noteCrowd();
    connector.wake();
    startedAt = environment.loop().nowMillis();
    long sent = connector.bytesSent();
    long received = connector.bytesReceived();
    SyncRequest options =
        request
            .optionsNow()
            .withListener(
                new BothObservers(
                    listener, partial ? new PartialArrivals() : request.options.listener()));
    running =
        ClusterSync.over(
            new ClusterSync.Lasting(
                connector,
                arrivals,
                () -> keptUp,
                only,
                setAside,
                named,
                request.origin == Origin.CALLER),
            host,
            environment,
            options,
            r -> ended(request, r, partial));
    overtaking =
        new Overtaking(
            host,
            environment.loop(),
            running,
            connector,
            standby,
            new PriorityUpload(host, running.tally(), options.listener()),
            new PriorityRead(host, arrivals, new BothObservers(listener, new EarlyArrivals())));
    next =
        environment
            .loop()
            .after(standby.patienceMillis(connector), () -> swapIfSilent(request, sent, received));
  }

  /** A sync that has heard nothing yet has nothing to lose by starting again. */
  private void swapIfSilent(Request request, long sentBefore, long receivedBefore) {
    if (running != null
        && connector.isConnected()
        && connector.bytesReceived() == receivedBefore
        && connector.bytesSent() + connector.unsentBytes() - sentBefore <= MAX_DOUBTED_BYTES
        && standby.isReady()) {
      running.interrupt();
      connector = standby.swap(connector);
      run(request, false);
    }
  }

  private void ended(Request request, SyncOutcome result, boolean partial) {
    running = null;
    stopOvertaking();
    changesSynced += result.moved().changesSent() + result.moved().changesReceived();
    long now = environment.loop().nowMillis();
    if (result.moved().changesSent() > 0) {
      editingUntil = now + RENEW_MILLIS;
    }
    if (partial) {
      behind |= !result.problems().isEmpty();
    } else {
      keptUp = result.isSettled() && !request.options.accessOnly();
      renewals.renewed(now, moved());
      noteNamed(request, result);
    }
    behind |= setAside.isDue();
    keptUp &= !behind;
    pushed.makeDurable();
    request.done.accept(result);
    while (!awaitingEnd.isEmpty()) {
      awaitingEnd.remove().accept(keptUp);
    }
    if (setAside.isDue()) {
      outdated.run();
    }
    if (result.isSettled() && !connector.isCrowded()) {
      standby.tend(connector.gateway(), now - startedAt);
    }
    if (!requests.isEmpty()) {
      environment.loop().execute(this::startNext);
      return;
    }
    connector.rest(!standby.exists());
    startAfter(behind || hasReadsDue ? GATHER_MILLIS : renewals.millisLeft(now, moved()));
  }

  /** Follows the word of the first link's gateway, whichever that now is. */
  private void noteCrowd() {
    if (connector.isCrowded() != renewals.isCrowded()) {
      renewals.setCrowded(connector.isCrowded());
      listener.crowded(connector.isCrowded());
    }
  }

  private void noteNamed(Request request, SyncOutcome result) {
    if (result.isSettled()) {
      Set<Hash> before = named;
      named = result.restIsSynced() ? SyncProblem.spaces(result.problems()) : Set.of();
      if (request.origin != Origin.BACKGROUND && !named.equals(before)) {
        outdated.run();
      }
    }
  }

  private final class SetAsideEvents implements SetAside.Owner {
    @Override
    public Connector connector() {
      return connector;
    }

    @Override
    public void probed() {
      if (running == null) {
        connector.rest(!standby.exists());
      }
    }

    @Override
    public void due() {
      if (running == null) {
        fellBehind();
        outdated.run();
      } else {
        running.wake();
      }
    }
  }

  /** Only a sync finds out quickly whether the first link is dead. The standby may be too. */
  private void woke() {
    if (running == null) {
      if (standby.exists()) {
        standby.redialLater();
      }
      fellBehind();
    } else {
      running.wake();
    }
  }

  private void stopOvertaking() {
    if (overtaking != null) {
      overtaking.stop();
      overtaking = null;
    }
  }

  private void fellBehind() {
    if (!behind && running == null) {
      startAfter(GATHER_MILLIS);
    }
    behind = true;
    keptUp = false;
    if (running != null) {
      running.wake();
    }
  }

  private boolean isIdle() {
    return running == null
        && !behind
        && !hasReadsDue
        && (keptUp || isFailoverDue())
        && environment.loop().nowMillis() >= editingUntil;
  }

  private boolean isFailoverDue() {
    return failoverAt != Long.MAX_VALUE;
  }

  /** An edit, a push or a call for a sync ends the wait. */
  private void failOverWithin(int millis) {
    long now = environment.loop().nowMillis();
    failoverAt = Math.min(failoverAt, now + host.random().nextInt(millis));
    startAfter(Math.max(0, failoverAt - now));
    keptUp = false;
  }

  private void readSoon(Hash space) {
    if (!behind && !hasReadsDue && running == null) {
      startAfter(GATHER_MILLIS);
    }
    hasReadsDue = true;
    toRead.add(space);
    if (running != null) {
      running.wake();
    }
  }

  /** In a crowd an edit often needs a backlog that was not pushed. It waits for the next sync. */
  private void readUnlessCrowded(Hash space) {
    if (connector.isCrowded()) {
      toRead.add(space);
    } else {
      readSoon(space);
    }
  }

  private void startAfter(long millis) {
    cancelNext();
    next = environment.loop().after(millis, this::startNext);
  }

  private void cancelNext() {
    if (next != null) {
      next.cancel();
    }
  }

  /** Hears one connector, which may be the standby at one time and the first at another. */
  private final class LinkEvents implements Connector.Events {
    private final Connector source;

    LinkEvents(Connector source) {
      this.source = source;
    }

    private boolean isStandby() {
      return !source.equals(connector);
    }

    @Override
    public void connected() {
      if (isStandby()) {
        standby.connected(source, running != null);
        tellOvertaking(Connector.Events::connected);
        return;
      }
      listener.connected();
      noteCrowd();
      keptUp = false;
      if (running != null) {
        running.rounds().connected();
      } else {
        startNext();
      }
    }

    @Override
    public void received(Frame frame) {
      if (frame.hasPush()) {
        pushed(frame.getPush());
        frame.getPush().getMoreList().forEach(LiveSync.this::pushed);
      } else if (isStandby()) {
        if (overtaking != null && frame.getPulse().getUnreachableCount() > 0) {
          overtaking.replicaLost();
        }
        tellOvertaking(events -> events.received(frame));
      } else {
        if (!frame.getPulse().getUnreachableList().stream().allMatch(setAside::knowsUnreachable)) {
          replicaLost();
        }
        if (running != null) {
          running.rounds().received(frame);
        } else {
          connector.calls.deliver(frame); // A probe's answer.
        }
      }
    }

    @Override
    public void crowdChanged() {
      if (isStandby()) {
        return;
      }
      noteCrowd();
      if (connector.isCrowded()) {
        return;
      } else if (running != null) {
        fellBehind();
      } else if (!behind) {
        startAfter(CATCH_UP_MILLIS);
      }
    }

    /**
     * That node may have been pushing. In a crowd the turn that is to come sees to that, or every
     * online device would fetch its backlogs at once.
     */
    private void replicaLost() {
      if (connector.isCrowded()) {
        return;
      } else if (isIdle()) {
        failOverWithin(standby.isReady() ? FAILOVER_SPREAD_MILLIS : LONE_FAILOVER_SPREAD_MILLIS);
      } else if (running == null || running.isPartial()) {
        fellBehind();
      }
    }

    @Override
    public void lost(String reason, boolean notEnrolled) {
      boolean mayWait = isIdle() && source.lostWorkingGateway();
      if (isStandby()) {
        tellOvertaking(events -> events.lost(reason, notEnrolled));
        standbyLost(mayWait);
      } else if (mayWait && standby.isReady()) {
        connector.stop();
        connector = standby.promote();
        connector.rest(true);
        noteCrowd();
        failOverWithin(FAILOVER_SPREAD_MILLIS);
      } else {
        listener.disconnected(reason);
        if (running != null) {
          running.rounds().lost(reason, notEnrolled);
        }
      }
    }

    private void standbyLost(boolean mayWait) {
      if (source.foundNoRoom()) {
        standby.doWithout();
      } else if (mayWait) {
        standby.redialLater();
      } else {
        standby.lost();
      }
      if (running == null && !standby.exists()) {
        connector.rest(true);
      }
      if (isFailoverDue() && isIdle()) {
        failOverWithin(LONE_FAILOVER_SPREAD_MILLIS);
      }
    }
  }

  private void tellOvertaking(Consumer<Connector.Events> event) {
    Connector.Events events = overtaking == null ? null : overtaking.events();
    if (events != null) {
      event.accept(events);
    }
  }

  /** Whether an item brings work that only a whole sync does, as an access record does. */
  private boolean takesWholeSync(Item item) {
    return item instanceof Bundle bundle
        ? host.removals().isInQuestion(item.space(), bundle.context().author())
        : !item.isContent() && !item.isCache();
  }

  private final class PartialArrivals implements SyncObserver {
    @Override
    public void stored(Item item) {
      if (takesWholeSync(item)) {
        fellBehind();
      }
    }
  }

  /** What has overtaken a sync leaves the same work for the next as its push would have. */
  private final class EarlyArrivals implements SyncObserver {
    @Override
    public void stored(Item item) {
      if (takesWholeSync(item)) {
        fellBehind();
      } else if (item instanceof AttachmentHeader) {
        readSoon(item.space());
      }
    }
  }

  private void pushed(Push push) {
    try {
      Hash space = Wire.hash(push.getSpace());
      if (host.verifiedStore().store().space(space).holds(Wire.hash(push.getId()))
          || !host.following().coverage().isFollowed(space)) {
        return;
      }
      if (overtaking != null) {
        overtaking.pushed(space);
      }
      if (isFailoverDue()) {
        fellBehind();
      }
      if (!host.following().isMember(space)) {
        fellBehind();
      } else if (push.getItem().isEmpty()) {
        readSoon(space); // It may be an access record.
      } else if (!take(space, push.getItem().toByteArray())) {
        readUnlessCrowded(space);
      }
    } catch (FormatException e) {
      fellBehind();
    }
  }

  /** Returns whether it could store a pushed item as it is. */
  private boolean take(Hash space, byte[] encoded) {
    VerifiedStore verifiedStore = host.verifiedStore();
    Verified verified = verifiedStore.verifier().verify(space, encoded);
    Item item = verified.item();
    if (takesWholeSync(item)) {
      fellBehind();
      return false;
    }
    if (!(item instanceof Bundle)
        || host.following().coverage().isJoining(space) // No read of its log would confirm it.
        || !item.needs().stream().allMatch(verifiedStore.store().space(space)::knows)) {
      return false;
    }
    verifiedStore.add(verified, host.outbox().attachments().adding(item, false, new Batch()));
    pushed.stored(item);
    commitPushes(
        item.changeCount() == 1
            ? diskRestsUntil
            : environment.loop().nowMillis() + BACKLOG_COMMIT_MILLIS - Wire.BACKLOG_PUSH_MILLIS);
    return true;
  }

  /** Pushes that have arrived by then share an fsync. */
  private void commitPushes(long at) {
    if (at < commitAt) {
      cancelCommit();
      commitAt = at;
      long now = environment.loop().nowMillis();
      commit = environment.loop().after(at > now ? at - now : 0, this::commitPushes);
    }
  }

  private void commitPushes() {
    long began = environment.loop().nowMillis();
    report();
    long now = environment.loop().nowMillis();
    diskRestsUntil = now + Math.min(DISK_REST_FACTOR * (now - began), BACKLOG_COMMIT_MILLIS);
  }
}
