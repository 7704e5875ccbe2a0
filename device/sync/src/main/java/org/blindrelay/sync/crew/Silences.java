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
 * time, so that a pause of this device blames nobody.
 */
final class Silences {
  private static final int CHECK_MILLIS = 250;
  private static final int MAX_SILENT_CARRIER_CHECKS = 6;

  /** Fewer, so that this device's riders have not left by then. */
  private static final int MAX_SILENT_RIDER_CHECKS = 4;

  /** For those that keep talking and bring nothing, though they have no cluster to wait for. */
  private static final int MAX_BARREN_CHECKS = 6;

  /** In and out of one sync. An honest rider boards each space about once. */
  private static final int MAX_BOARDINGS = 4 * CrewSync.MAX_SPACES;

  private record Heard(long bytes, int silentChecks) {}

  private final Loop loop;
  private final CrewSync sync;
  private final Map<Shipmate, Integer> boardings = new HashMap<>();
  private Map<Shipmate, Heard> heard = new HashMap<>();
  private long progress;
  private int barrenChecks;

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
    barrenChecks = awaitsSource && now == progress ? barrenChecks + 1 : 0;
    progress = now;
    boolean isBarren = barrenChecks >= MAX_BARREN_CHECKS;

    Map<Shipmate, Heard> before = heard;
    heard = new HashMap<>();
    ToIntFunction<Shipmate> silence =
        one -> heard.computeIfAbsent(one, unused -> listenTo(one, before.get(one))).silentChecks;
    for (Rider rider : riders) {
      rider.isLate = silence.applyAsInt(rider.shipmate) >= MAX_SILENT_RIDER_CHECKS || isBarren;
    }
    for (Ride ride : rides) {
      if (silence.applyAsInt(ride.carrier) >= MAX_SILENT_CARRIER_CHECKS
          || (isBarren && ride.ticket == 0)) {
        sync.shun(ride.carrier);
      }
    }
    sync.changed();
    start();
  }

  private static Heard listenTo(Shipmate shipmate, @Nullable Heard before) {
    long bytes = shipmate.bytesReceived();
    int silent = before != null && before.bytes == bytes ? before.silentChecks + 1 : 0;
    if (silent == 1) {
      shipmate.send(Frame.newBuilder().setPing(Ping.getDefaultInstance()));
    }
    return new Heard(bytes, silent);
  }
}
