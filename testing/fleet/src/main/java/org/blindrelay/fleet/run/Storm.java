package org.blindrelay.fleet.run;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;

/**
 * The timed phase of this worker's devices. Each gets a thread of its own when it is due, so no
 * device ever waits for another, and a slow system meets the full load.
 */
final class Storm {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Arrival(Tablet tablet, long afterZero) {}

  private final Fleet fleet;
  private final Workload.Storm settings;
  private final List<Tablet> live;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<Tablet> backingOff;
  private final Map<Tablet, LongPredicate> comebacks = new ConcurrentHashMap<>();
  private final Consumer<Violation> violations;
  private final AtomicInteger arrived = new AtomicInteger();
  private final AtomicInteger upToDate = new AtomicInteger();
  private final AtomicInteger finished = new AtomicInteger();
  private final AtomicInteger liveEdits = new AtomicInteger();

  Storm(Fleet fleet, List<Tablet> tablets, Consumer<Violation> violations) {
    this.fleet = fleet;
    this.settings = fleet.workload().storm();
    this.violations = violations;
    this.live = tablets.stream().filter(tablet -> tablet.role().staysOnline()).toList();
    this.backingOff = tablets.stream().filter(tablet -> fleet.backsOff(tablet.number())).toList();
    for (Tablet tablet : tablets) {
      if (fleet.arrives(tablet.number())) {
        arrivals.add(
            new Arrival(tablet, fleet.backsOff(tablet.number()) ? 0 : drawnArrival(tablet)));
      }
    }
    arrivals.sort(Comparator.comparingLong(Arrival::afterZero));
  }

  private long drawnArrival(Tablet tablet) {
    return Workload.nanos(fleet.arrivalSeconds(tablet.number()));
  }

  /** Brings the live devices online. They stay so until {@link #disconnectLiveDevices}. */
  void connectLiveDevices() {
    Tasks.allAtOnce(
        live.stream().filter(tablet -> !fleet.backsOff(tablet.number())).toList(),
        tablet -> {
          tablet.openOnLink();
          if (isInBackground(tablet)) {
            tablet.syncInBackground();
          } else {
            tablet.subscribe();
          }
          tablet.sync(Purpose.ONLINE, Clock.now());
        });
  }

  /** Call it once all servers are down. */
  void beginOutage() {
    Tasks.allAtOnce(
        backingOff,
        tablet -> {
          open(tablet);
          comebacks.put(tablet, tablet.backOff());
        });
  }

  private void open(Tablet tablet) {
    tablet.openOnLink();
    if (fleet.arrives(tablet.number())) {
      tablet.joinCrew();
    }
  }

  private boolean isInBackground(Tablet tablet) {
    return settings.liveInBackground() || !edits(tablet);
  }

  private static boolean edits(Tablet tablet) {
    return tablet.role() == Fleet.Role.LIVE || tablet.role() == Fleet.Role.POSTER;
  }

  void disconnectLiveDevices() {
    Tasks.allAtOnce(live, Tablet::close);
  }

  void run(long zero) {
    try (Tasks devices = Tasks.unbounded()) {
      live.forEach(tablet -> devices.start(() -> play(tablet, () -> stayLive(tablet, zero))));
      for (Arrival arrival : arrivals) {
        long due = zero + arrival.afterZero;
        Clock.sleepUntil(due);
        devices.start(() -> play(arrival.tablet, () -> arrive(arrival.tablet, zero, due)));
      }
      devices.join();
    }
    // Only now can a desk have all that this worker's devices have saved.
    Tasks.allAtOnce(
        live.stream().filter(tablet -> tablet.role() == Fleet.Role.DESK).toList(),
        desk -> Tablets.guard(desk, violations, () -> desk.sync(Purpose.LIVE, Clock.now())));
  }

  String status() {
    return "%s of %d arrived, %s up to date, %s finished; %s live edits"
        .formatted(arrived, arrivals.size(), upToDate, finished, liveEdits);
  }

  private void play(Tablet tablet, Runnable part) {
    long cpu = THREADS.getCurrentThreadCpuTime();
    Workload workload = fleet.workload();
    tablet.network().begin(workload.drops(), workload.draws("drops", tablet.number()));
    Tablets.guard(tablet, violations, part);
    if (!tablet.role().staysOnline()) {
      tablet.stayForCrew();
      tablet.close();
    }
    tablet.account(THREADS.getCurrentThreadCpuTime() - cpu);
  }

  private void arrive(Tablet tablet, long zero, long due) {
    arrived.incrementAndGet();
    long waited = Proc.coreWaitNanos();
    long ran = THREADS.getCurrentThreadCpuTime();
    LongPredicate comeback = comebacks.get(tablet);
    if (comeback == null) {
      open(tablet);
    }
    if (comeback == null ? tablet.sync(Purpose.FIRST, due) : comeback.test(due)) {
      tablet.usedCores(THREADS.getCurrentThreadCpuTime() - ran, Proc.coreWaitNanos() - waited);
      upToDate.incrementAndGet();
      if (comeback == null) {
        tablet.readAfterArrival();
      }
      long again = zero + drawnArrival(tablet) + Workload.nanos(settings.resyncSeconds());
      Clock.sleepUntil(again);
      if (comeback != null) {
        tablet.goOffline(); // A read can be checked only while nothing is pushed.
      }
      if (tablet.sync(Purpose.SECOND, again) && comeback != null) {
        tablet.readAfterArrival();
      }
    }
    finished.incrementAndGet();
  }

  private void stayLive(Tablet tablet, long zero) {
    LongPredicate comeback = comebacks.get(tablet);
    if (comeback != null) {
      boolean unused = comeback.test(zero); // A failure is in the record.
    }
    Draws draws = fleet.workload().draws("live", tablet.number());
    Editor editor = new Editor(fleet, tablet, draws, Long.MAX_VALUE);
    double interval =
        tablet.role() == Fleet.Role.POSTER
            ? fleet.workload().ashore().postIntervalSeconds()
            : settings.liveIntervalSeconds();
    double at = draws.exponential(interval);
    while (edits(tablet) && at < settings.windowSeconds()) {
      long due = zero + Workload.nanos(at);
      Clock.sleepUntil(due);
      tablet.mark(); // The edit depends on what has been pushed since the last sync.
      editor.edit().wasDue(due);
      liveEdits.incrementAndGet();
      if (!settings.liveInBackground()) {
        tablet.sync(Purpose.LIVE, due);
      }
      at += draws.exponential(interval);
    }
    if (isInBackground(tablet)) {
      long end = zero + Workload.nanos(settings.windowSeconds());
      Clock.sleepUntil(end);
      if (edits(tablet)) { // One claim of "up to date" has it all checked.
        tablet.sync(Purpose.LIVE, end);
      }
    }
  }
}
