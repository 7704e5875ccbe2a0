package org.blindrelay.fleet.record;

import java.util.List;
import java.util.Map;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one device did. A <em>mark</em> is a numbered moment at which the contents of its
 * store were noted, in all its spaces.
 *
 * @param losses what any of its syncs said that the host had lost
 * @param readsDone when it finished the reads that follow its first sync, or 0
 * @param firstUsage the part of {@code usage} up to the end of its first sync
 * @param distinct its part of what had to cross its link in that sync
 * @param cpuNanos spent in the timed phase, on the thread that called the client
 * @param coreWaitNanos how long that thread waited for a core, from its arrival to up to date
 * @param firstCpuNanos how long it ran meanwhile
 */
public record DeviceRecord(
    int device,
    List<SpaceRecord> spaces,
    List<Sync> syncs,
    List<Meeting> meetings,
    List<Read> reads,
    List<String> losses,
    long readsDone,
    DeviceNetwork.Usage usage,
    DeviceNetwork.Usage firstUsage,
    DistinctBytes.Part distinct,
    long cpuNanos,
    long coreWaitNanos,
    long firstCpuNanos) {

  /** Why a device synced. */
  public enum Purpose {
    /** Before time 0, when a live device comes online. */
    ONLINE,
    FIRST,
    SECOND,
    LIVE,
    FINAL
  }

  /**
   * One sync with the cluster.
   *
   * @param failure why it did not reach "up to date", or null if it did
   * @param mark taken just before it; the next mark was taken just after it
   */
  public record Sync(
      Purpose purpose,
      Times times,
      @Nullable String failure,
      int mark,
      long changesSent,
      long changesReceived) {}

  /**
   * A sync's moments.
   *
   * @param lastAck when it last reported an ack, or 0
   * @param lastStore when it last reported an item fsynced, or 0
   * @param completed the moment of completion that the client claims, or 0
   * @param textAcked as {@code lastAck}, of bundles alone
   * @param textStored as {@code lastStore}, of bundles alone
   */
  public record Times(
      long due,
      long started,
      long lastAck,
      long lastStore,
      long completed,
      long returned,
      long textAcked,
      long textStored) {
    /** For a sync without attachments. */
    public Times(
        long due, long started, long lastAck, long lastStore, long completed, long returned) {
      this(due, started, lastAck, lastStore, completed, returned, lastAck, lastStore);
    }
  }

  /** A sync with a shipmate, and the mark that each took after it. */
  public record Meeting(int partner, int mark, int partnersMark) {}

  /**
   * A whole document, as read.
   *
   * @param fields each field's fingerprint
   * @param photos the sum of the photos' fingerprints
   * @param unsentPhotos the fingerprints of the names of those that their authors had not sent
   * @param state a fingerprint of the document's JSON
   */
  public record Read(
      int space,
      long document,
      int mark,
      long counter,
      Map<Integer, Integer> fields,
      long photos,
      List<Integer> unsentPhotos,
      int state) {}
}
