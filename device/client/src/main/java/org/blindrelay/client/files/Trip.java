package org.blindrelay.client.files;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptCount;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Stored;

/**
 * One pass of a courier over a file, on one connection and under one map. It sends the Puts that
 * are not yet delivered, and passes on the receipts that form quorums. Revocations go first, and no
 * grant goes before every notice is acked. Trouble with the connection throws {@link
 * FormatException}.
 */
final class Trip {
  private static final int WINDOW_PUTS = 10;

  /** More than a link's own signs of life. */
  private static final int MIN_PROGRESS_BYTES = 1024;

  private final Delivery delivery;
  private final ClusterMap map;
  private final Line line;
  private final long patienceMillis;
  private final Map<Long, Parcel> open = new HashMap<>();

  /** The file's items so far. */
  private final Set<Hash> seen = new HashSet<>();

  /** The Puts since the last that had items: its parts, which count only once it is acked. */
  private int firstOfRun = 1;

  /** When a wait began, or last showed that it is getting somewhere. */
  private long sinceNanos;

  /** It has left out revocations that an earlier trip delivered. */
  private boolean skippedRevocations;

  private long bytesDelivered;
  private boolean failed;
  private boolean revocationsFailed;
  private boolean lasting = true;

  Trip(Delivery delivery, ClusterMap map, Line line, long patienceMillis) {
    this.delivery = delivery;
    this.map = map;
    this.line = line;
    this.patienceMillis = patienceMillis;
  }

  /** Whether all that failed was refused, rather than lost or put off. */
  boolean wasRefused() {
    return (failed || revocationsFailed) && lasting;
  }

  /** Returns whether everything has now been delivered. */
  boolean run(FrameReader reader, BitSet delivered) {
    boolean pastNotices = false;
    int number = 0;
    for (Frame frame = reader.next(); frame != null; frame = reader.next(), number++) {
      if (number == 0) {
        Hello.Builder hello = frame.getHello().toBuilder().setRelease(Build.VERSION);
        line.send(frame.toBuilder().setHello(hello).setMapVersion(map.version()));
        if (frame.getKnownRevocations().getEntriesCount() > 0) {
          awaitRevocationsAck(number); // Files of version 0.2.0 have them in the first frame.
        }
        continue;
      } else if (frame.hasRevocations()) {
        if (delivered.get(number) && !delivery.repeatsRevocations) {
          skippedRevocations = true;
        } else {
          line.send(frame.toBuilder().setRequest(number));
          delivered.set(number, awaitRevocationsAck(number));
        }
        firstOfRun = number + 1;
        continue;
      } else if (frame.getPut().getFromCluster()) {
        continue;
      }
      Parcel parcel = new Parcel(frame.getPut(), firstOfRun, number, delivered);
      firstOfRun = parcel.unacked.isEmpty() ? firstOfRun : number + 1;
      if (!parcel.notices && !pastNotices) {
        awaitFewerThan(1);
        pastNotices = true;
        if (failed) {
          return false;
        }
      }
      if (!delivered.get(number) && !delivery.hasParts(number)) {
        awaitFewerThan(WINDOW_PUTS);
        open.put((long) number, parcel);
        Put.Builder put = frame.getPut().toBuilder().setEpoch(parcel.quorums.epoch());
        line.send(Frame.newBuilder().setRequest(number).setPut(put));
      }
    }
    awaitFewerThan(1);
    return !failed && !revocationsFailed;
  }

  /** Returns whether they are saved. If not, the work is tried all the same. */
  private boolean awaitRevocationsAck(int request) {
    sinceNanos = System.nanoTime();
    Frame reply = next();
    while (!reply.hasRevocations() && !reply.hasRefusal()) {
      reply = next();
    }
    if (reply.hasRefusal()) {
      check(reply.getRequest() == request && request != 0, Wire.detail(reply.getRefusal()));
      revocationsFailed = true;
      lasting &= Wire.isFinal(reply.getRefusal().getReason());
      delivery.trouble("a revocation is not saved: " + Wire.detail(reply.getRefusal()));
    }
    return reply.hasRevocations();
  }

  private void awaitFewerThan(int limit) {
    sinceNanos = System.nanoTime();
    while (open.size() >= limit) {
      Frame frame = next();
      Parcel parcel = open.get(frame.getRequest());
      if (parcel != null) {
        parcel.heard(frame);
      } else {
        check(!frame.hasRefusal() || frame.getRequest() != 0, Wire.detail(frame.getRefusal()));
      }
    }
  }

  /** The next frame of a wait. Throws if it ends the trip. */
  private Frame next() {
    long left = patienceMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
    left = Math.min(left, delivery.millisLeft());
    Frame frame = left > 0 ? line.next(left) : null;
    if (frame == null) {
      throw new FormatException("no quorum of replicas answered in time");
    }
    delivery.carry(frame.getKnownRevocations());
    if (frame.hasRefusal() && frame.hasKnownRevocations()) {
      throw new Delivery.ClosedException();
    } else if (frame.hasMapUpdate()) {
      delivery.learn(frame);
      throw new FormatException("the cluster's map has changed");
    } else if (frame.getRefusal().getReason() == Refusal.Reason.UNAUTHENTICATED) {
      delivery.repeatsRevocations = true;
      check(!skippedRevocations, Wire.detail(frame.getRefusal()));
      throw new BlindrelayException(
          ("the cluster does not accept that file (" + Wire.detail(frame.getRefusal()) + ").")
              + " Its writer is revoked or of another organization, or it was altered.");
    }
    noteProgress(frame);
    return frame;
  }

  /** A link that moves bytes is only slow, and a gateway that holds requests is only busy. */
  private void noteProgress(Frame frame) {
    long bytes = frame.getPulse().getReceivedBytes();
    boolean moved = bytes - bytesDelivered >= MIN_PROGRESS_BYTES;
    if (moved) {
      bytesDelivered = bytes;
      delivery.carried(bytes);
    }
    if (moved || frame.getPulse().getHolding() || open.containsKey(frame.getRequest())) {
      sinceNanos = System.nanoTime();
    }
  }

  /** One Put, until its items are acked or, if it has none, a quorum has stored its parts. */
  private final class Parcel {
    final Hash space;
    final Quorums quorums;
    final Map<Hash, Item> unacked = new HashMap<>();
    final boolean notices;
    private final ReceiptCount receipts;
    private final int first;
    private final int number;
    private final BitSet delivered;
    private final Set<Integer> storedBy = new HashSet<>();
    private final Set<Integer> failedAt = new HashSet<>();
    private final Set<Hash> missing = new HashSet<>();

    Parcel(Put put, int first, int number, BitSet delivered) {
      this.space = Wire.hash(put.getSpace());
      this.quorums = new Quorums(map, map.partitionNumber(space));
      this.receipts = new ReceiptCount(map, space);
      this.first = first;
      this.number = number;
      this.delivered = delivered;
      for (ByteString encoded : put.getItemsList()) {
        Item item = Item.parseStored(space, encoded.toByteArray());
        unacked.put(item.id(), item);
        seen.add(item.id());
      }
      this.notices = unacked.values().stream().anyMatch(item -> item instanceof Notice);
    }

    void heard(Frame reply) {
      int slot = quorums.members().indexOf(reply.getNode());
      Stored stored = reply.hasReceipt() ? reply.getReceipt().getStored() : reply.getStored();
      if (reply.hasReceipt()) {
        receipt(reply);
      }
      if (!open.containsKey((long) number)) {
        return;
      } else if (reply.hasRefusal()) {
        Refusal.Reason reason = reply.getRefusal().getReason();
        check(reason != Refusal.Reason.WRONG_EPOCH, Wire.detail(reply.getRefusal()));
        fail(slot, Wire.detail(reply.getRefusal()), Wire.isFinal(reason));
      } else if (!stored.getMissingItems().isEmpty() || !stored.getMissingParts().isEmpty()) {
        delivery.lacksParts(first, number);
        missing.addAll(Wire.hashes(stored.getMissingItems()));
        fail(slot, "it builds on work that neither the cluster nor the file has", true);
      } else if (unacked.isEmpty() && storedBy.add(slot) && quorums.canForm(storedBy::contains)) {
        open.remove((long) number);
        delivery.storedParts(number);
      }
    }

    private void receipt(Frame reply) {
      for (ReceiptCount.Ack ack :
          receipts.add(
              reply.getNode(),
              reply.getReceipt().toBuilder().clearStored().build(),
              unacked::containsKey)) {
        ack.items().forEach(id -> delivery.acked(unacked.remove(id)));
        delivery.keep(ack.receipts());
        if (unacked.isEmpty()) {
          open.remove((long) number);
          delivered.set(first, number + 1);
        }
      }
    }

    private void fail(int slot, String cause, boolean forGood) {
      failedAt.add(slot);
      if (!quorums.canForm(other -> !failedAt.contains(other))) {
        open.remove((long) number);
        failed = true;
        lasting &= forGood;
        missing.removeAll(seen);
        delivery.lacksItems(space, missing);
        delivery.trouble("work in space " + space.brief() + " was refused: " + cause);
      }
    }
  }
}
