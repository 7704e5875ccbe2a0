package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.sync.SyncProblem;
import org.jspecify.annotations.Nullable;

/**
 * How a sync with the cluster ended.
 *
 * @param asOf the moment of completion by the device's clock, or null if it is not up to date
 * @param completedNanos the same moment by {@link System#nanoTime}
 * @param currentAsOf everything that the device held is saved, and it has every change that was
 *     acked before this moment; or null. It is {@code asOf} if that is set. A link whose round trip
 *     is above 3.5 s gives only this, since it cannot prove "up to date".
 * @param restSyncedAsOf set if it fell short only in the spaces that {@code causes} name, as when a
 *     partition has stopped. In the device's other spaces, all that it held at the start is saved,
 *     and all that was acked before this moment is here. That may be long before the sync's end. It
 *     is neither up to date nor current.
 * @param changesSent changes that were acked
 * @param causes why it is not up to date, each with a kind that a program can act on
 * @param losses proof of each acked item that the host had lost
 * @param leftOut what "up to date" does not cover, in words for the user: spaces that are not
 *     followed, and attachments that were left on the cluster. Usually empty.
 */
public record SyncResult(
    @Nullable Instant asOf,
    long completedNanos,
    @Nullable Instant currentAsOf,
    @Nullable Instant restSyncedAsOf,
    long changesSent,
    long changesReceived,
    long bytesSent,
    long bytesReceived,
    List<SyncProblem> causes,
    List<String> warnings,
    List<Loss> losses,
    List<String> leftOut) {

  /**
   * Whether every change that the device held at the start is saved, none that it has sealed since
   * waits for an ack, and every change in its spaces that was acked before {@link #asOf} is
   * verified and on its disk, but for what is {@link #leftOut}.
   */
  public boolean upToDate() {
    return asOf != null;
  }

  /** Whether it has a {@link #restSyncedAsOf}. Show that time with it. */
  public boolean restIsSynced() {
    return restSyncedAsOf != null;
  }

  /** The messages of the {@link #causes}, for the user. */
  public List<String> problems() {
    return SyncProblem.messages(causes);
  }

  SyncResult with(List<String> moreWarnings, long moreBytesReceived, List<String> notCovered) {
    return with(moreWarnings, moreBytesReceived, notCovered, restSyncedAsOf);
  }

  /** For work that no sync has seen, in a space that {@code causes} may not name. */
  SyncResult withRestUnsynced(String why) {
    return with(List.of(why), 0, leftOut, null);
  }

  private SyncResult with(
      List<String> moreWarnings,
      long moreBytesReceived,
      List<String> notCovered,
      @Nullable Instant restSyncedAsOf) {
    List<String> more = new ArrayList<>(warnings);
    more.addAll(moreWarnings);
    return new SyncResult(
        asOf,
        completedNanos,
        currentAsOf,
        restSyncedAsOf,
        changesSent,
        changesReceived,
        bytesSent,
        bytesReceived + moreBytesReceived,
        causes,
        more,
        losses,
        notCovered);
  }

  /** The outcome of a later sync, with all that both did and told of. */
  SyncResult then(SyncResult later) {
    return new SyncResult(
        later.asOf,
        later.completedNanos,
        later.currentAsOf,
        later.restSyncedAsOf,
        changesSent + later.changesSent,
        changesReceived + later.changesReceived,
        bytesSent + later.bytesSent,
        bytesReceived + later.bytesReceived,
        later.causes,
        Stream.concat(warnings.stream(), later.warnings.stream()).distinct().collect(toList()),
        Stream.concat(losses.stream(), later.losses.stream()).distinct().collect(toList()),
        later.leftOut);
  }
}
