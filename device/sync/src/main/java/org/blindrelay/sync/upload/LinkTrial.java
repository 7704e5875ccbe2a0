package org.blindrelay.sync.upload;

import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.sync.cluster.Round;

/**
 * Finds out whether an upload that only waits for shipmates has a far better link than they have.
 * Then the link is not one that they share, and nothing is gained by leaving the work to them.
 */
final class LinkTrial {
  private static final int FIRST_WAIT_MILLIS = 10_000;

  /** A replica has handed over the share of a shipmate who has stopped by then. */
  private static final int LONG_SILENCE_MILLIS = 45_000;

  private static final int TRIAL_BYTES = 32 * 1024;
  private static final int TIMES_FASTER = 4;

  private final Round round;
  private final Supplier<List<SpaceUpload>> idleWaiters;
  private long arrivedBytes;
  private long arrivedAt;
  private boolean started;

  /** The least that a trial may take. One that cannot succeed would only load a shared link. */
  private long quickestHopedMillis;

  /** {@code idleWaiters} is empty while the device has anything on its way. */
  LinkTrial(Round round, Supplier<List<SpaceUpload>> idleWaiters) {
    this.round = round;
    this.idleWaiters = idleWaiters;
    this.quickestHopedMillis = round.roundTripMillis / TIMES_FASTER;
  }

  void waitBegan() {
    if (!started) {
      started = true;
      arrivedAt = round.nowMillis();
      watchFor(FIRST_WAIT_MILLIS);
    }
  }

  void shipmateSent(int bytes) {
    arrivedBytes += bytes;
    arrivedAt = round.nowMillis();
  }

  private void watchFor(long millis) {
    arrivedBytes = Part.MAX_BYTES; // One more may be nearly there.
    round.after(millis, () -> tryLink(millis));
  }

  private void tryLink(long watchedMillis) {
    List<SpaceUpload> waiters = idleWaiters.get();
    // The replica hands over the share of a shipmate who has stopped, and to only one device.
    long silence = round.nowMillis() - arrivedAt;
    boolean isLongSilent = silence > LONG_SILENCE_MILLIS;
    if (waiters.isEmpty() || (silence > watchedMillis / 2 && !isLongSilent)) {
      watchFor(watchedMillis);
      return;
    }
    // Silence shows no rate. It must not make the trial ever easier.
    double theirRate =
        isLongSilent
            ? (double) Item.MAX_BYTES / FIRST_WAIT_MILLIS
            : (double) arrivedBytes / watchedMillis;
    if (isFarBetter(quickestHopedMillis, theirRate)) {
      long sentAt = round.nowMillis();
      waiters.get(0).sharing.askIdly(TRIAL_BYTES / Hash.BYTES, () -> judge(theirRate, sentAt));
    }
    watchFor(2 * watchedMillis);
  }

  private void judge(double theirRate, long sentAt) {
    long took = round.nowMillis() - sentAt;
    long sending = Math.max(took - round.roundTripMillis, took / TIMES_FASTER);
    quickestHopedMillis = sending / 2;
    if (isFarBetter(sending, theirRate)) {
      idleWaiters.get().forEach(space -> space.sharing.takeOver());
    }
  }

  private static boolean isFarBetter(long sendingMillis, double theirRate) {
    return TRIAL_BYTES > TIMES_FASTER * theirRate * sendingMillis;
  }
}
