package org.blindrelay.sync.background;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncOutcome;
import org.blindrelay.sync.SyncProblem;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a device that syncs in the background connects, syncs, hangs up and waits. Call it
 * from its loop, unless a method says otherwise. The loop need not hold the device's lock.
 */
public final class Background {
  /**
   * At first. It is under the time after which a connection syncs by itself, with no result to
   * show.
   */
  private static final int RENEW_MILLIS = 25_000;

  /** Lets a burst of edits share a bundle, and a burst of arrivals a report. */
  private static final int GATHER_MILLIS = 10;

  /** Lets a run of pushes share the sync that confirms them. */
  private static final int MIN_CONFIRM_MILLIS = 500;

  private static final int MAX_CONFIRM_MILLIS = 5000;

  /** On a slow link or a busy cluster, that sync waits this many times as long as the last took. */
  private static final int CONFIRM_PAUSE_FACTOR = 5;

  /** Twice round a space's replicas. */
  private static final int MAX_FAILED_DIALS = 6;

  /** What it is doing. */
  public enum State {
    /** No connection and no timer. */
    OFFLINE,
    /** A sync is running, and the device is not known to be up to date. */
    SYNCING,
    /** Connected, with no sync running. An edit, a push, a lost link or a timer starts one. */
    UP_TO_DATE,
    /** A sync is running, though nothing has happened since the last. */
    RENEWING,
    /**
     * After a failure. It has no connection, and only its timer, an edit or the user ends the wait.
     */
    WAITING
  }

  /**
   * What to show the user.
   *
   * @param currentAsOf later than {@code asOf} after a renewal, or if the link is too slow for
   *     leases
   * @param nextAttempt when the wait ends, while it is {@link State#WAITING}
   * @param problems why the latest sync failed, until one completes
   * @param restSyncedAsOf set if that sync left only the spaces that they name
   */
  public record Status(
      State state,
      @Nullable Instant asOf,
      @Nullable Instant currentAsOf,
      @Nullable Instant nextAttempt,
      List<SyncProblem> problems,
      @Nullable Instant restSyncedAsOf) {
    public boolean restIsSynced() {
      return restSyncedAsOf != null;
    }

    /** The spaces whose work no sync would save just now. */
    public Set<Hash> heldUp() {
      List<SyncProblem> causes = new ArrayList<>(restIsSynced() ? problems : List.of());
      causes.removeIf(cause -> cause.kind() == SyncProblem.Kind.MISSING_KEY);
      return SyncProblem.spaces(causes);
    }
  }

  /** What it needs from the device. */
  public interface Host {
    /** Whether the user wants it to sync. */
    boolean isOnline();

    boolean isMetered();

    boolean hasUnsealed();

    /** Counts the reasons to sync at once, such as edits, but for sealed work in some spaces. */
    long countUnsent(Set<Hash> butFor);

    /** Whether anything is not saved, such as what one replica has pushed. */
    boolean hasUnsaved(Set<Hash> butFor);

    /** The time to show the user. */
    Instant now();

    Connection connect(SyncObserver observer);
  }

  /** A {@link LiveSync}, wherever it runs. */
  public interface Connection {
    /** Starts {@link LiveSync#syncUnattended}, and tells the ending how it went. */
    void sync(boolean leases, boolean retry, Ending ending);

    /** See {@link LiveSync#syncPartly}. {@code done} may be called on any thread. */
    void syncPartly(boolean confirmPushes, Consumer<Boolean> done);

    /** See {@link LiveSync#edited}. */
    void edited();

    /** See {@link LiveSync#dialSparingly}. */
    void dialSparingly();

    boolean isOpen();

    void close();
  }

  /** Hears how a sync ended, on any thread. */
  public interface Ending {
    /** See {@link SyncOutcome}. {@code asOf} is null unless the device is up to date. */
    void ended(
        @Nullable Instant asOf,
        @Nullable Instant currentAsOf,
        @Nullable Instant restSyncedAsOf,
        List<SyncProblem> problems);

    /** Another sync would now end differently, since a partition has stopped or is back. */
    void outdated();

    default void failed(List<SyncProblem> problems) {
      ended(null, null, null, problems);
    }
  }

  private final Host host;
  private final Loop loop;
  private final Attempts attempts;
  private final Renewals renewals = new Renewals(RENEW_MILLIS);
  private final SyncObserver listener;
  private final AtomicLong changesSent = new AtomicLong();
  private final AtomicLong changesReceived = new AtomicLong();
  private final AtomicBoolean reviewDue = new AtomicBoolean();
  private volatile Status status = new Status(State.OFFLINE, null, null, null, List.of(), null);
  private @Nullable Session session;
  private Loop.Timer timer = () -> {};

  /** Whether a whole sync was asked for that must start later than the running one did. */
  private boolean again;

  /** Whether an access record has come since the last whole sync, which may call for an erasure. */
  private volatile boolean accessChanged;

  /** Whether one has come since the last sync began. Only a sync says if it was left out. */
  private volatile boolean attachmentCame;

  /** Whether the whole sync that is running takes no lease. */
  private boolean renewsUnleased;

  private long movedBeforeSync;

  /** Whether the user has asked for the next whole sync, which then leaves nothing untried. */
  private boolean retry;

  private long unsentAtFailure;
  private long waitsUntil;
  private long syncStartedAt;

  /** How long a push now waits for the sync that confirms it. */
  private long confirmMillis;

  private long confirmAt = Long.MAX_VALUE;

  /** It does nothing before {@link #syncNow}. */
  public Background(Host host, Loop loop, Attempts attempts, SyncObserver listener) {
    this.host = host;
    this.loop = loop;
    this.attempts = attempts;
    this.listener = listener;
  }

  /** Any thread may call. */
  public Status status() {
    return status;
  }

  /** Any thread may call. */
  public long changesSent() {
    return changesSent.get();
  }

  /** Any thread may call. */
  public long changesReceived() {
    return changesReceived.get();
  }

  /** Cuts any wait short. If the device is not online, it hangs up instead. */
  public void syncNow() {
    attempts.reset();
    retry = true;
    start();
  }

  /** Hangs up, and forgets its problems. */
  public void goOffline() {
    hangUp();
    timer.cancel();
    status = new Status(State.OFFLINE, status.asOf, status.currentAsOf, null, List.of(), null);
  }

  /** An edit starts a sync, even during a wait. Any thread may call. */
  public void written() {
    if (reviewDue.compareAndSet(false, true)) {
      loop.execute(() -> loop.after(GATHER_MILLIS, this::review));
    }
  }

  /** Hangs up and waits. Whoever runs the loop calls this if one of its tasks throws. */
  public void failed(List<SyncProblem> problems) {
    if (!host.isOnline()) {
      goOffline();
      return;
    }
    boolean wasBrief = session != null && session.isBrief;
    hangUp();
    if (moved() != movedBeforeSync) {
      attempts.reset();
      wasBrief = false;
    }
    await(
        attempts.failed(loop.nowMillis(), wasBrief, host.isMetered(), problems),
        problems,
        this::start);
  }

  private void await(long millis, List<SyncProblem> problems, Runnable then) {
    Instant next = host.now().plusMillis(millis);
    status = new Status(State.WAITING, status.asOf, status.currentAsOf, next, problems, null);
    waitsUntil = loop.nowMillis() + millis;
    timer.cancel();
    timer = loop.after(millis, then);
  }

  /** A sync writes too, so only what is new since the failure counts. */
  private void endWaitIfEdited() {
    long wait = attempts.millisAfterEdit(loop.nowMillis());
    if (host.countUnsent(Set.of()) > unsentAtFailure && loop.nowMillis() + wait < waitsUntil) {
      await(
          wait,
          status.problems,
          () -> {
            attempts.triedForEdit(loop.nowMillis());
            start();
          });
    }
  }

  private boolean hasUnsent() {
    return host.countUnsent(status.heldUp()) > 0;
  }

  private void review() {
    reviewDue.set(false);
    if (session != null && status.state != State.UP_TO_DATE) {
      session.connection.edited(); // It may be waiting only for attachments, over another link.
    }
    if (status.state == State.UP_TO_DATE) {
      carryOn();
    } else if (status.state == State.RENEWING && hasUnsent()) {
      enter(State.SYNCING);
    } else if (status.state == State.WAITING) {
      endWaitIfEdited();
    }
  }

  /** With no sync running, starts the one that is due, or sets the timer for the next. */
  private void carryOn() {
    long now = loop.nowMillis();
    boolean unsent = hasUnsent();
    if (!unsent
        && confirmAt == Long.MAX_VALUE
        && (attachmentCame || host.hasUnsaved(status.heldUp()))) {
      confirmAt = now + confirmMillis;
    }
    long untilRenewal = renewals.millisLeft(now, moved());
    Session over = requireNonNull(session);
    long due = Math.min(now + untilRenewal, renewals.isCrowded() ? Long.MAX_VALUE : confirmAt);
    if (!again && !unsent && now < due) {
      enter(State.UP_TO_DATE);
      timer.cancel();
      timer = loop.after(due - now, this::carryOn);
    } else if (!host.isOnline() || !over.connection.isOpen()) {
      start();
    } else if (again || accessChanged || untilRenewal == 0) {
      // A renewal proves nothing new, so it holds up no writer. A slow link tries again to prove
      // it.
      boolean leases = again || accessChanged || !status.problems.isEmpty();
      sync(over, again || unsent ? State.SYNCING : State.RENEWING, leases);
    } else {
      syncPartly(over, unsent ? State.SYNCING : State.RENEWING, now >= confirmAt);
    }
  }

  /** A running sync goes on over the next link. */
  private void linkLost() {
    if (status.state == State.UP_TO_DATE) {
      start();
    }
    doubtLink();
  }

  /**
   * The link may no longer be one over which it can be up to date, so it has to prove that anew.
   */
  private void doubtLink() {
    again |= renewsUnleased;
    if (status.state == State.RENEWING) {
      enter(State.SYNCING);
    }
  }

  private void start() {
    if (!host.isOnline()) {
      goOffline();
    } else if (session == null || !session.connection.isOpen()) {
      hangUp();
      session = new Session();
      sync(session, State.SYNCING, true);
    } else if (status.state == State.UP_TO_DATE) {
      sync(session, State.RENEWING, true);
    } else {
      again = true;
    }
  }

  private void begin(State state) {
    timer.cancel();
    attachmentCame = false;
    movedBeforeSync = moved();
    syncStartedAt = loop.nowMillis();
    enter(state);
  }

  /** The status keeps the times of the last whole sync. */
  private void syncPartly(Session over, State state, boolean confirmPushes) {
    begin(state);
    if (confirmPushes) {
      confirmAt = Long.MAX_VALUE;
    }
    over.connection.syncPartly(
        confirmPushes,
        sufficed ->
            over.decide(
                () -> {
                  again |= !sufficed;
                  afterSync();
                }));
  }

  private void sync(Session over, State state, boolean leases) {
    begin(state);
    again = false;
    renewsUnleased = !leases;
    confirmAt = Long.MAX_VALUE;
    if (state == State.RENEWING || !leases) {
      timer = loop.after(ReceiptDigests.LEASE_CAP_MILLIS, this::doubtLink);
    }
    boolean retries = retry;
    retry = false;
    over.connection.sync(leases, retries, over);
  }

  private void ended(
      @Nullable Instant asOf,
      @Nullable Instant currentAsOf,
      @Nullable Instant restSyncedAsOf,
      List<SyncProblem> problems) {
    renewsUnleased = false;
    if (currentAsOf == null && restSyncedAsOf == null) {
      giveUp(problems);
      return;
    }
    attempts.succeeded();
    requireNonNull(session).isBrief = false;
    accessChanged = false;
    renewals.renewed(loop.nowMillis(), moved());
    status =
        new Status(
            status.state,
            asOf != null ? asOf : status.asOf,
            currentAsOf != null ? currentAsOf : status.currentAsOf,
            null,
            problems,
            restSyncedAsOf);
    afterSync();
  }

  private void afterSync() {
    long pause = CONFIRM_PAUSE_FACTOR * (loop.nowMillis() - syncStartedAt);
    confirmMillis = Math.max(MIN_CONFIRM_MILLIS, Math.min(pause, MAX_CONFIRM_MILLIS));
    carryOn();
  }

  private void enter(State state) {
    status =
        new Status(
            state, status.asOf, status.currentAsOf, null, status.problems, status.restSyncedAsOf);
  }

  private void hangUp() {
    if (session != null) {
      session.connection.close();
      session = null;
      renewals.setCrowded(false);
    }
  }

  /** Unlike {@link #failed} it reads the device, which may throw. */
  private void giveUp(List<SyncProblem> problems) {
    failed(problems);
    boolean hasUntriedEdits =
        host.hasUnsealed()
            && problems.stream().noneMatch(one -> one.kind() == SyncProblem.Kind.DEVICE_ERROR);
    unsentAtFailure = hasUntriedEdits ? 0 : host.countUnsent(Set.of());
    if (status.state == State.WAITING) {
      endWaitIfEdited();
    }
  }

  private long moved() {
    return changesSent.get() + changesReceived.get();
  }

  /** One connection, which it hears from that connection's thread. */
  private final class Session implements SyncObserver, Ending {
    final Connection connection = host.connect(this);
    private int failedDials;
    private long giveUpAt;

    /** Whether it gives up after a few dials. One that keeps a link for a while goes on. */
    private boolean isBrief = attempts.isBrief(loop.nowMillis());

    private boolean hasLink;
    private int lostLinks;

    Session() {
      if (isBrief) {
        loop.after(Attempts.BRIEF_MILLIS, () -> decide(this::endBriefAttempt));
        if (host.isMetered()) {
          connection.dialSparingly();
        }
      }
    }

    private void endBriefAttempt() {
      isBrief &= !hasLink;
      if (isBrief) {
        giveUp(List.of(SyncProblem.noLink("a few nodes, and none answered")));
      }
    }

    @Override
    public void ended(
        @Nullable Instant asOf,
        @Nullable Instant currentAsOf,
        @Nullable Instant restSyncedAsOf,
        List<SyncProblem> problems) {
      decide(() -> Background.this.ended(asOf, currentAsOf, restSyncedAsOf, problems));
    }

    @Override
    public void outdated() {
      decide(Background.this::start);
    }

    /** What a connection says after it has been hung up on counts for nothing. */
    void decide(Runnable decision) {
      loop.execute(
          () -> {
            if (equals(session)) {
              decision.run();
            }
          });
    }

    @Override
    public void acked(Item item) {
      changesSent.addAndGet(item.changeCount());
      listener.acked(item);
    }

    @Override
    public void stored(Item item) {
      changesReceived.addAndGet(item.changeCount());
      if (!item.isContent() && !item.isCache()) {
        accessChanged = true;
      }
      if (item instanceof AttachmentHeader) {
        attachmentCame = true;
      }
      written();
      listener.stored(item);
    }

    @Override
    public void downloaded(AttachmentHeader attachment) {
      listener.downloaded(attachment);
    }

    @Override
    public void warning(String message) {
      listener.warning(message);
    }

    @Override
    public void connected() {
      decide(
          () -> {
            failedDials = 0;
            hasLink = true;
          });
      listener.connected();
    }

    @Override
    public void disconnected(String reason) {
      decide(() -> dialFailed(reason));
      listener.disconnected(reason);
    }

    @Override
    public void crowded(boolean now) {
      decide(
          () -> {
            renewals.setCrowded(now);
            if (status.state == State.UP_TO_DATE) {
              carryOn();
            }
          });
    }

    private void dialFailed(String reason) {
      hasLink = false;
      if (++failedDials == MAX_FAILED_DIALS) {
        giveUpAt = loop.nowMillis() + attempts.searchMillis();
      }
      if (isBrief && ++lostLinks >= Attempts.briefDials(host.isMetered())) {
        giveUp(List.of(SyncProblem.noLink(reason)));
      } else if (failedDials < MAX_FAILED_DIALS || loop.nowMillis() < giveUpAt) {
        linkLost();
      } else {
        attempts.searchedInVain();
        giveUp(List.of(SyncProblem.noLink(reason)));
      }
    }
  }
}
