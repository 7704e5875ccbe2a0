package org.blindrelay.client.files;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.blindrelay.client.FileResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.Waits;
import org.blindrelay.wire.BadNews;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * A courier's trips to one gateway after another, until a file is delivered. It needs no key. The
 * receipts that it writes each follow the map under which they were signed.
 */
public final class Delivery {
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(1);
  private static final int FIRST_PATIENCE_MILLIS = 6000;
  private static final int PAUSE_MILLIS = 250;

  /** So that they fit in one frame with the map. */
  private static final int MAX_LACKS = 1024;

  /** A replica may need a moment to fetch a grant or a bundle from its peers. */
  private static final int REFUSED_TRIPS_TO_GIVE_UP = 4;

  /** A node says that the organization has left its cluster. */
  static final class ClosedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Dialer dialer;
  private final FrameWriter out;
  private final @Nullable Duration timeout;
  private final Set<Hash> acked = new HashSet<>();
  private final Set<String> troubles = new LinkedHashSet<>();
  private final Map<Hash, Set<Hash>> lacks = new LinkedHashMap<>();

  /** The Puts of parts alone that a quorum has ever stored, and those that need not go again. */
  private final BitSet partsStored = new BitSet();

  private final BitSet partsInPlace = new BitSet();

  /** The most that one trip has carried since anything was stored. */
  private long mostCarried;

  /** As the cluster has it, so that updates fit; and with the latest endorsements seen. */
  private ClusterMap map;

  private ClusterMap receiptDigests;

  /** A gateway whose list has other entries in between must be shown the file's on each trip. */
  boolean repeatsRevocations;

  private long countedFrom = System.nanoTime();
  private Revocations notices = Revocations.getDefaultInstance();
  private long writtenVersion;
  private long changes;
  private long attachments;

  /** With no timeout, it gives up after a minute without progress. */
  public Delivery(Dialer dialer, ClusterMap map, FrameWriter out, @Nullable Duration timeout) {
    this.dialer = dialer;
    this.map = map;
    this.receiptDigests = map;
    this.out = out;
    this.timeout = timeout;
  }

  public FileResult run(Path file) {
    if (!FrameReader.firstOfSound(file).hasHello()) {
      throw new BlindrelayException(
          file + " holds receipts. Take it back to the device, and run 'file read' there.");
    }
    BitSet delivered = new BitSet();
    int node = ThreadLocalRandom.current().nextInt(map.nodes().size());
    for (int trips = 0, refused = 0; refused < REFUSED_TRIPS_TO_GIVE_UP; trips++) {
      do {
        node = (node + 1) % map.nodes().size();
      } while (map.isGone(node));
      troubles.clear();
      lacks.clear();
      try (Line line = new Line(dialer, map.nodes().get(node));
          FrameReader reader = new FrameReader(file)) {
        Trip trip = new Trip(this, map, line, (long) FIRST_PATIENCE_MILLIS << Math.min(trips, 3));
        if (trip.run(reader, delivered)) {
          break;
        }
        refused = trip.wasRefused() ? refused + 1 : 0;
      } catch (ClosedException e) {
        refused++;
        troubles.add(
            "the organization has left that cluster; deliver the file with the new cluster.json");
      } catch (FormatException e) {
        troubles.add("node " + node + ": " + e.getMessage());
      }
      if (millisLeft() <= PAUSE_MILLIS) {
        troubles.add(
            "the delivery ran out of time; try again, with the host's current cluster.json");
        break;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS));
    }
    writeMap();
    if (!lacks.isEmpty()) {
      out.accept(mapFrame(lacks));
    }
    return new FileResult(FileResult.Kind.RECEIPTS, changes, attachments, List.copyOf(troubles));
  }

  long millisLeft() {
    Duration limit = timeout == null ? IDLE_LIMIT : timeout;
    return Waits.millis(limit) - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - countedFrom);
  }

  void learn(Frame update) {
    ClusterMap newer = MapCodec.apply(map, update.getMapUpdate().toByteArray());
    FormatException.check(newer.version() > map.version(), "its cluster map is older");
    receiptDigests = receiptDigests.follow(newer);
    map = newer;
  }

  /** Takes notices of moving back to the device, which can check them. */
  void carry(Revocations shown) {
    if (shown.getEntriesCount() > notices.getEntriesCount()) {
      notices = shown;
      writtenVersion = 0;
    }
  }

  /** Only a map that receipts were signed under, since a device may refuse an outdated one. */
  private void writeMap() {
    if (writtenVersion != map.version()) {
      writtenVersion = map.version();
      out.accept(mapFrame(Map.of()));
    }
  }

  /** All but receipts rides on this, since version 0.6.0 refuses a frame of another kind. */
  private Frame mapFrame(Map<Hash, Set<Hash>> lacked) {
    byte[] plain = MapCodec.encode(map.withoutGeneration());
    Frame.Builder frame = Frame.newBuilder().setMapUpdate(Wire.bytes(plain));
    if (notices.getEntriesCount() > 0) {
      frame.setKnownRevocations(notices);
    }
    BadNews.Builder news = BadNews.newBuilder().setGeneration(map.generation());
    lacked.forEach(
        (space, ids) ->
            news.addLacks(
                BadNews.Lack.newBuilder()
                    .setSpace(Wire.bytes(space))
                    .setIds(Wire.bytes(new ArrayList<>(ids)))));
    return frame.setBadNews(news).build();
  }

  /** Work was refused, since no quorum has these items that it builds on. */
  void lacksItems(Hash space, Set<Hash> ids) {
    for (Hash id : ids) {
      if (lacks.values().stream().mapToInt(Set::size).sum() < MAX_LACKS) {
        lacks.computeIfAbsent(space, unused -> new LinkedHashSet<>()).add(id);
      }
    }
  }

  boolean hasParts(int number) {
    return partsInPlace.get(number);
  }

  /** A replica may lack the parts in these Puts, so the next trip sends them again. */
  void lacksParts(int from, int to) {
    partsInPlace.clear(from, to);
  }

  /** Only a trip that gets further than those before it counts, or failing ones would never end. */
  void carried(long bytes) {
    if (bytes > mostCarried) {
      progressed();
      mostCarried = bytes;
    }
  }

  void storedParts(int number) {
    partsInPlace.set(number);
    if (!partsStored.get(number)) {
      partsStored.set(number);
      progressed();
    }
  }

  void acked(@Nullable Item item) {
    if (item != null && acked.add(item.id())) {
      changes += item.changeCount();
      attachments += item.attachmentCount();
      progressed();
    }
  }

  void keep(Map<Integer, Receipt> quorum) {
    writeMap();
    quorum.forEach(
        (node, receipt) ->
            out.accept(Frame.newBuilder().setNode(node).setReceipt(receipt).build()));
  }

  void trouble(String message) {
    troubles.add(message);
  }

  private void progressed() {
    mostCarried = 0;
    if (timeout == null) {
      countedFrom = System.nanoTime();
    }
  }
}
