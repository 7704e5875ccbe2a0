package org.blindrelay.sync.cluster;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.link.LineWaits;
import org.blindrelay.sync.upload.Upload;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * One sync's use of its link. At most one round runs at a time: it gets the link's frames, and ends
 * with the link.
 */
public final class Rounds implements Connector.Events {
  private static final int MIN_PROGRESS_BYTES = 4096;

  /** A round that fails again and again is over sooner. One frame on a thin link is not. */
  private static final int LONG_ROUND_MILLIS = 20_000;

  /** An offer, an upload and two reads. */
  static final int ROUND_TRIPS_OF_A_SYNC = 4;

  /** One break is more likely a node's restart. */
  private static final int MIN_BRIEF_LINKS = 2;

  public interface Events {
    void connected();

    void lost(String reason, boolean notEnrolled);

    /** The round has ended, because some of its spaces have moved, or the disk has filled. */
    void outdated();
  }

  final Pacing pacing = new Pacing();
  private final SyncHost host;
  private final Loop loop;
  private final Tally tally;
  private final Connector connector;
  private final boolean staysOnline;
  private final Events events;
  private final LineWaits turns;
  private @Nullable Round current;

  /** The round before, for as long as it {@link Round#hasTail}. */
  private @Nullable Round tail;

  private boolean fetchedAny;
  private int dropsSinceFetch;
  private long answeredAt;
  private long lastLongTransferAt;
  private boolean wasAnswered;
  private boolean droppedSinceAnswer;
  private long connectedAt = Long.MAX_VALUE;
  private int briefLinksInARow;

  public Rounds(
      SyncHost host,
      Loop loop,
      Tally tally,
      Connector connector,
      boolean staysOnline,
      Events events) {
    this.staysOnline = staysOnline;
    this.host = host;
    this.loop = loop;
    this.tally = tally;
    this.connector = connector;
    this.events = events;
    this.turns = new LineWaits(connector.monitor);
    this.answeredAt = loop.nowMillis();
    connector.onMapChange(this::mapChanged);
  }

  private void mapChanged() {
    if (current != null && current.isOutdated()) {
      end();
      events.outdated();
    }
  }

  public @Nullable Round current() {
    return current;
  }

  /** Whether links keep breaking. One break is more likely a node's end. */
  public boolean linkHasDropped() {
    return dropsSinceFetch > 1 || connector.linksAreShort();
  }

  /** Whether the last links brought answers, but broke before a whole sync could have run. */
  boolean linksLastFewRoundTrips() {
    return briefLinksInARow >= MIN_BRIEF_LINKS;
  }

  public Upload.Manner manner(Round round, boolean queries) {
    return new Upload.Manner(
        pacing.receiptWaitMillis(round),
        queries,
        !droppedSinceAnswer,
        pacing.isAtQuota(),
        staysOnline);
  }

  /** Ends the running round, and begins another. */
  public Round next() {
    Round last = current;
    if (last != null && last.hasTail) {
      current = null;
    }
    end();
    tail = last != null && last.hasTail ? last : null;
    Round next = new Round(host, loop, tally, connector);
    current = next;
    return next;
  }

  /**
   * Whether the round before is still storing streams, which are then not to be asked for again.
   */
  boolean hasTail() {
    return tail != null;
  }

  private void endTail() {
    if (tail != null) {
      tail.end();
      tail = null;
    }
  }

  public void end() {
    endTail();
    if (current != null) {
      current.end();
      current = null;
    }
  }

  @Override
  public void connected() {
    connectedAt = loop.nowMillis();
    events.connected();
  }

  @Override
  public void received(Frame frame) {
    Round round = current;
    if (round == null) {
      return;
    }
    if (frame.hasObjects() && !round.isMetered && host.following().coverage().isMetered()) {
      connector.drop("the link has become metered"); // Attachments are already on their way.
      return;
    }
    if (frame.hasObjects()
        && round.yieldsWhenFull
        && !host.verifiedStore().store().engine().hasRoom()) {
      end();
      events.outdated();
      return;
    }
    if (frame.hasAnswer()) {
      endTail();
    }
    long progress = tally.progress;
    try {
      if (frame.hasPulse()) {
        answeredAt = frame.getPulse().getHolding() ? loop.nowMillis() : answeredAt;
        round.wasHeld |= frame.getPulse().getHolding();
        round.reachedGateway |= frame.getPulse().getHolding() || connector.monitor.isAllDelivered();
        if (frame.getPulse().getOthersAgree()) {
          round.downForAll.addAll(frame.getPulse().getUnreachableList());
        }
        frame.getPulse().getUnreachableList().forEach(round::unreachable);
      } else if (connector.calls.deliver(frame)) {
        answeredAt = loop.nowMillis();
        round.reachedGateway = true;
        wasAnswered = true;
        fetchedAny |= frame.hasObjects();
        // Parts count too, or a long attachment would look like no progress.
        tally.progress +=
            frame.hasObjects() && frame.getSerializedSize() > MIN_PROGRESS_BYTES ? 1 : 0;
      }
    } catch (FormatException e) {
      connector.drop("it sent a malformed reply: " + e.getMessage());
      return;
    }
    if (tally.progress != progress) {
      connector.madeProgress();
    }
  }

  @Override
  public void lost(String reason, boolean notEnrolled) {
    end();
    if (answeredAt > connectedAt) {
      long needed = ROUND_TRIPS_OF_A_SYNC * connector.roundTripMillis();
      briefLinksInARow = loop.nowMillis() - connectedAt < needed ? briefLinksInARow + 1 : 0;
    }
    connectedAt = Long.MAX_VALUE;
    dropsSinceFetch += fetchedAny ? 1 : 0;
    droppedSinceAnswer = wasAnswered;
    events.lost(reason, notEnrolled);
  }

  /** Rises whenever the sync gets anywhere, if only part of the way through a frame or a line. */
  long progress() {
    Round round = current;
    if (round != null && connector.monitor.movedAt() - round.startedAt > LONG_ROUND_MILLIS) {
      lastLongTransferAt = connector.monitor.movedAt();
    }
    return turns.progress(tally.progress + lastLongTransferAt);
  }

  /** Doubts a gateway that keeps pulsing while nothing moves and a request goes unanswered. */
  public void watchForStall(Round round, @Nullable Upload upload) {
    watchForStall(
        round,
        () -> upload == null ? 0 : upload.bytesInFlight(),
        () -> upload == null || !upload.awaitsOnlyReceipts());
  }

  public void watchForStall(
      Round round, LongSupplier bytesInFlight, BooleanSupplier awaitsReplies) {
    long seen = activeAt();
    long quiet = loop.nowMillis() - Math.max(seen, round.startedAt);
    long limit =
        pacing.stallMillis(bytesInFlight.getAsLong()) + connector.monitor.promisedPulseMillis();
    boolean stalled = quiet >= limit && awaitsReplies.getAsBoolean();
    round.after(
        quiet < limit ? limit - quiet : limit,
        () -> watchForStall(round, bytesInFlight, awaitsReplies));
    if (stalled) {
      pacing.stalled();
      connector.doubt("requests go unanswered", () -> activeAt() == seen);
    }
  }

  /** When the link last brought a reply, or was seen to move bytes. */
  public long activeAt() {
    return Math.max(answeredAt, connector.monitor.movedAt());
  }
}
