package org.blindrelay.chaos.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Space;
import org.blindrelay.client.files.FrameReader;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.server.Disk;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;

/**
 * Seldom reaches the cluster. It sends its work, and its shipmates', by a courier whose map may be
 * old, and it reads the receipts late, out of order and more than once. What they ack is recorded
 * as any other ack, and so is held to P1 and P4.
 */
final class Remote extends Extra {
  static final String NAME = "remote";

  private static final int KEPT_RECEIPTS = 4;

  private record Trip(long since, Path receipts) {}

  private final String firstMap;
  private final List<Trip> trips = new ArrayList<>();

  Remote(Setting setting) {
    super(setting, setting.open(NAME));
    firstMap = presentMap();
  }

  private String presentMap() {
    return ClusterMapJson.print(Internals.core(tablet.device()).map());
  }

  @Override
  void act(Random random) {
    int percent = random.nextInt(100);
    if (percent < 30) {
      sendCourier(random);
    } else if (percent < 65 && !trips.isEmpty()) {
      readReceipts(pick(trips, random));
    } else if (percent < 85) {
      visitShipmate(random);
    } else if (percent < 90) {
      tablet.sync(pick(LIMITS, random));
    } else {
      compareViews();
    }
  }

  private void sendCourier(Random random) {
    try {
      Path stick = Files.createDirectories(setting.homes().stick());
      Trip trip = new Trip(record.now(), stick.resolve("receipts-" + record.now()));
      Path work = stick.resolve("work-" + trip.since);
      tablet.device().files().write(work);
      tablet.takeStock();
      String map = random.nextBoolean() ? firstMap : presentMap();
      Courier.deliver(work, map, trip.receipts, pick(LIMITS, random));
      handToShipmate(work, pick(setting.shipmates(), random));
      Files.delete(work);
      trips.add(trip);
      if (trips.size() > KEPT_RECEIPTS) {
        Files.delete(trips.remove(0).receipts);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void handToShipmate(Path work, Tablet peer) {
    if (peer.turn.tryLock()) {
      try {
        peer.device().files().read(work);
        peer.takeStock();
      } finally {
        peer.turn.unlock();
      }
    }
  }

  /** Reading a file has no listener, so the outbox is compared before and after. */
  private void readReceipts(Trip trip) {
    Map<String, Space> spaces = tablet.spaces();
    Map<String, BitSet> acked = new HashMap<>();
    spaces.forEach((name, space) -> acked.put(name, unsaved(space)));
    tablet.device().files().read(trip.receipts);
    long at = record.now();
    acked.forEach(
        (name, positions) -> {
          Space space = tablet.device().space(name);
          positions.andNot(unsaved(space));
          if (!positions.isEmpty()) {
            int first = positions.nextSetBit(0);
            List<Item> items = new ArrayList<>();
            space.inventory(first - 1L, items::add);
            List<Hash> saved =
                positions.stream().mapToObj(position -> items.get(position - first).id()).toList();
            saved.forEach(id -> record.add(new Acked(at, trip.since, NAME, name, id.toString())));
            record.add(new Viewed(at, NAME, name, "receipts", withoutTwoSigners(saved, trip)));
          }
        });
  }

  /** The second replica is seldom slow enough for a reader to miss what only one has signed. */
  private static List<String> withoutTwoSigners(List<Hash> saved, Trip trip) {
    Map<Hash, Set<Integer>> signers = new HashMap<>();
    try (FrameReader file = new FrameReader(trip.receipts)) {
      for (Frame frame = file.next(); frame != null; frame = file.next()) {
        for (Hash id : Wire.hashes(frame.getReceipt().getIds())) {
          signers.computeIfAbsent(id, unused -> new HashSet<>()).add(frame.getNode());
        }
      }
    }
    return saved.stream()
        .filter(id -> signers.getOrDefault(id, Set.of()).size() < 2)
        .map(id -> id.brief() + " is saved without two replicas' receipts")
        .toList();
  }

  private BitSet unsaved(Space space) {
    Core core = Internals.core(tablet.device());
    return core.transact(() -> core.outbox().saved().unsavedPositions(space.id()));
  }

  @Override
  void end() {
    trips.clear();
    Disk.deleteTree(setting.homes().stick());
  }
}
