package org.blindrelay.fleet.run;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.net.Lines;
import org.blindrelay.fleet.net.Traffic;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Fleet.Role;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.PublicKey;

/** This worker's devices, which are whole ships, and the untimed steps before and after a storm. */
final class Tablets implements AutoCloseable {
  private static final SyncOptions PATIENT =
      SyncOptions.defaults().withTimeout(Duration.ofMinutes(30));

  private final Kit kit;
  private final Fleet fleet;
  private final Progress progress;
  private final List<Tablet> all = new ArrayList<>();

  Tablets(Kit kit, Share share, Path dir, Traffic traffic, Progress progress) {
    this.kit = kit;
    this.fleet = kit.fleet();
    this.progress = progress;
    Lines lines = new Lines(fleet, fleet.workload().link());
    Map<Integer, Ship> ships = new HashMap<>();
    for (int device = 0; device < fleet.devices(); device++) {
      if (share.has(fleet.ship(device)) && fleet.role(device) != Role.IDLE) {
        Ship ship = ships.computeIfAbsent(fleet.ship(device), unused -> new Ship(fleet.workload()));
        if (fleet.arrives(device)) {
          ship.expect();
        }
        Path home = dir.resolve(String.valueOf(device));
        all.add(
            new Tablet(
                kit, device, home, new DeviceNetwork(traffic, lines.of(device), ship.lan), ship));
      }
    }
  }

  /** Runs a device's part. Whatever the client throws is a violation. */
  static void guard(Tablet tablet, Consumer<Violation> violations, Runnable part) {
    try {
      part.run();
    } catch (CancellationException stopped) {
      throw stopped;
    } catch (RuntimeException e) {
      StackTraceElement[] trace = e.getStackTrace();
      violations.accept(
          new Violation(
              Violation.Kind.DEVICE_ERROR,
              "device "
                  + tablet.number()
                  + " failed: "
                  + e
                  + (trace.length == 0 ? "" : " at " + trace[0])));
    }
  }

  List<Tablet> all() {
    return all;
  }

  void unpack() {
    kit.unpack(all.stream().collect(toMap(Tablet::number, Tablet::home)));
  }

  /**
   * Shipmates go one after another, and each uploads the snapshots that it decides to publish, so
   * that the next sees them as it would in service.
   */
  void downloadHistory() {
    forEachShipAtSea("syncing the history to", crew -> crew.forEach(Tablets::catchUp));
  }

  /** Fetches what was published after a device's own turn. */
  void downloadTheRest() {
    forEachShipAtSea("finishing the syncs of", crew -> crew.forEach(Tablets::catchUp));
  }

  void sail() {
    forEachShipAtSea("sailing", crew -> Voyage.sail(fleet, crew));
  }

  void prepareLiveDevices() {
    forEachShip(
        "syncing the live devices of",
        t -> t.role().staysOnline(),
        crew -> crew.forEach(Tablets::catchUp));
  }

  /** The bundles that any of these devices was told are saved, by space. */
  Map<Integer, Set<String>> acked() {
    Map<Integer, Set<String>> acked = new HashMap<>();
    for (Tablet tablet : all) {
      tablet
          .acked()
          .forEach(
              (space, ids) -> acked.computeIfAbsent(space, unused -> new HashSet<>()).addAll(ids));
    }
    return acked;
  }

  void compareSamples(Consumer<Violation> violations) {
    forEach(
        "reading every document on the sampled devices",
        all.stream().filter(tablet -> fleet.isSampled(tablet.number())).toList(),
        tablet ->
            visit(
                tablet,
                violations,
                () -> {
                  if (tablet.sync(DeviceRecord.Purpose.FINAL, Clock.now())) {
                    tablet.readEverything();
                  }
                }));
  }

  /** Audits either the devices that take part in the final comparison, or the others. */
  List<DeviceRecord> audit(boolean sampled, Consumer<Violation> violations) {
    Map<PublicKey, Integer> authors = kit.roster().numbers();
    List<DeviceRecord> records = Collections.synchronizedList(new ArrayList<>());
    forEach(
        "auditing the devices' stores",
        all.stream().filter(tablet -> fleet.isSampled(tablet.number()) == sampled).toList(),
        tablet -> visit(tablet, violations, () -> records.add(tablet.audit(authors, violations))));
    return records;
  }

  @Override
  public void close() {
    all.forEach(Tablet::close);
  }

  private void forEachShipAtSea(String step, Consumer<List<Tablet>> action) {
    forEachShip(
        step, tablet -> tablet.role() == Role.RETURNING || tablet.role() == Role.LOST, action);
  }

  private void forEachShip(String step, Predicate<Tablet> who, Consumer<List<Tablet>> action) {
    Collection<List<Tablet>> crews =
        all.stream()
            .filter(who)
            .collect(groupingBy(tablet -> fleet.ship(tablet.number())))
            .values();
    forEach(step + " " + crews.size() + " ships", crews, action);
  }

  private <T> void forEach(String step, Collection<T> items, Consumer<T> action) {
    if (!items.isEmpty()) {
      progress.forEach(step, items, action);
    }
  }

  private static void visit(Tablet tablet, Consumer<Violation> violations, Runnable part) {
    try (tablet) {
      guard(
          tablet,
          violations,
          () -> {
            tablet.openUntimed();
            part.run();
          });
    }
  }

  private static void catchUp(Tablet tablet) {
    try (tablet) {
      tablet.openUntimed();
      do {
        SyncResult result = tablet.syncUntimed(PATIENT);
        if (!result.upToDate()) {
          throw new BlindrelayException(
              "set-up failed: device " + tablet.number() + " cannot sync: " + result.problems());
        }
      } while (Internals.core(tablet.device())
              .transact(Internals.core(tablet.device()).outbox()::unsentItems)
          > 0);
    }
  }
}
