package org.blindrelay.sync.crew;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Ping;
import org.jspecify.annotations.Nullable;

/**
 * Notices the shipmates that a sync waits for, and that have stopped. It counts checks rather than
 * time, so that a pause of this device blames nobody, and they count for little while the ship's
 * network is full.
 */
final class Silences {
  private static final int CHECK_MILLIS = 250;
  private static final int MAX_CARRIER_SILENCE = 6 * Crowding.SLOWDOWN;

  /** Fewer, so that this device's riders have not left by then. */
  private static final int MAX_RIDER_SILENCE = 4 * Crowding.SLOWDOWN;

  /** For those that keep talking and bring nothing, though they have no cluster to wait for. */
  private static final int MAX_BARRENNESS = 6 * Crowding.SLOWDOWN;

  /** In and out of one sync. An honest rider boards each space about once. */
  private static final int MAX_BOARDINGS = 4 * CrewSync.MAX_SPACES;

  private record Heard(long bytes, int silence) {}

  private final Loop loop;
  private final CrewSync sync;
  private final Map<Shipmate, Integer> boardings = new HashMap<>();
  private Map<Shipmate, Heard> heard = new HashMap<>();
  private long progress;
  private int barrenness;

  Silences(Loop loop, CrewSync sync) {
    this.loop = loop;
    this.sync = sync;
  }

  void start() {
    loop.after(CHECK_MILLIS, this::checkAll);
  }

  /** Each boarding may cost a read, so one that never ends would keep the sync from ending. */
  void boarded(Shipmate shipmate) {
    if (boardings.merge(shipmate, 1, Integer::sum) > MAX_BOARDINGS) {
      sync.shun(shipmate);
      shipmate.abort();
    }
  }

  private void checkAll() {
    if (sync.hasLeft()) {
      return;
    }
    List<Rider> riders = sync.allRiders();
    riders.removeIf(rider -> rider.isLate || !rider.haul.awaitsReplies());
    List<Ride> rides = sync.openRides();
    long now = sync.findings.tally.progress;
    boolean awaitsSource = !riders.isEmpty() || rides.stream().anyMatch(ride -> ride.ticket == 0);
    boolean isStuck = now == progress && (awaitsSource || !rides.isEmpty());
    barrenness = awaitsSource && isStuck ? barrenness + sync.crowding.weight() : 0;
    progress = now;
    boolean isBarren = barrenness >= MAX_BARRENNESS;

    Map<Shipmate, Heard> before = heard;
    heard = new HashMap<>();
    ToIntFunction<Shipmate> silence =
        one -> heard.computeIfAbsent(one, unused -> listenTo(one, before.get(one))).silence;
    for (Rider rider : riders) {
      rider.isLate = silence.applyAsInt(rider.shipmate) >= MAX_RIDER_SILENCE || isBarren;
    }
    for (Ride ride : rides) {
      if (silence.applyAsInt(ride.carrier) >= MAX_CARRIER_SILENCE
          || (isBarren && ride.ticket == 0)) {
        sync.shun(ride.carrier);
      }
    }
    if (isStuck || heard.values().stream().anyMatch(one -> one.silence > 0)) {
      sync.crowding.look(sync.bystanders());
    }
    sync.changed();
    start();
  }

  private Heard listenTo(Shipmate shipmate, @Nullable Heard before) {
    long bytes = shipmate.bytesReceived();
    if (before == null || before.bytes != bytes) {
      return new Heard(bytes, 0);
    } else if (before.silence == 0) {
      shipmate.send(Frame.newBuilder().setPing(Ping.getDefaultInstance()));
    }
    return new Heard(bytes, before.silence + sync.crowding.weight());
  }
}
