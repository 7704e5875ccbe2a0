package org.blindrelay.sync.crew;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.receipts.ReceiptStore;
import org.blindrelay.sync.receipts.Receipts;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Boarding;
import org.blindrelay.wire.CrewNote.Log;
import org.blindrelay.wire.CrewNote.Tidings;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Receipt;

/** A shipmate for whom this sync carries one space, and what it has yet to be told. */
final class Rider {
  /** Each may cost the carrier a read. An honest rider boards again only for riders of its own. */
  private static final int MAX_BOARDINGS = 64;

  private static final int MAX_CURSORS = 4;
  private static final int MAX_IDS_PER_PAGE = 2048;
  private static final int FULL_NOTE_BYTES = Wire.MAX_BATCH_BYTES / 2;

  final Shipmate shipmate;
  final Haul haul;

  /** By replica, how far it has been given the log. */
  final Map<ByteString, Cursor> cursors = new HashMap<>();

  /** Whether nobody waits for its work any longer. That is still taken, if it comes in time. */
  boolean isLate;

  private final SyncHost host;
  private final Hash space;
  private final Deque<Tidings> untold = new ArrayDeque<>();
  private Tidings told = Tidings.getDefaultInstance();
  private long serial;
  private int boardings;

  Rider(CrewSync sync, Shipmate shipmate, Hash space) {
    this.host = sync.host;
    this.shipmate = shipmate;
    this.space = space;
    this.haul = new Haul(sync, shipmate, space, true);
  }

  /** Answers for a device whose sync is over: it has all that it will get, and uploads nothing. */
  static void handOver(SyncHost host, Shipmate shipmate, Boarding boarding) {
    Hash space = Wire.hash(boarding.getSpace());
    Tidings.Builder last = heading(host, space, boarding.getSerial(), Tidings.Stage.ALL_DONE);
    if (shipmate.shares(space)) {
      send(shipmate, onBoarding(host, space, boarding), last.build());
    } else {
      send(shipmate, new ArrayDeque<>(), last.clearEnd().build());
    }
  }

  private static Tidings.Builder heading(
      SyncHost host, Hash space, long serial, Tidings.Stage stage) {
    long end = host.verifiedStore().store().space(space).end().position();
    return Tidings.newBuilder()
        .setSpace(Wire.bytes(space))
        .setSerial(serial)
        .setStage(stage)
        .setEnd(end);
  }

  /** The receipts that the device keeps for the rider's work, and what it will not have sent. */
  private static Deque<Tidings> onBoarding(SyncHost host, Hash space, Boarding boarding) {
    Engine engine = host.verifiedStore().store().engine();
    SpaceStore stored = host.verifiedStore().store().space(space);
    Deque<Tidings> news = new ArrayDeque<>();
    Set<Hash> covered = new HashSet<>();
    for (Hash id : Wire.hashes(boarding.getUnsentText().concat(boarding.getUnsentAttachments()))) {
      Map<Integer, Receipt> pair = covered.contains(id) ? Map.of() : Receipts.of(engine, id);
      if (!pair.isEmpty() && stored.knows(id)) {
        news.add(ofReceipts(pair));
        covered.addAll(namedByAll(pair));
      }
    }
    List<Hash> unsent = new ArrayList<>();
    host.outbox().entries(space).stream()
        .filter(entry -> entry.kind() == Outbox.Kind.ATTACHMENT || boarding.getTicket() == 0)
        .filter(Entry::isToBeSent)
        .forEach(entry -> unsent.add(entry.id()));
    for (List<Hash> some : Chunks.of(unsent, MAX_IDS_PER_PAGE)) {
      news.addFirst(Tidings.newBuilder().setUnsent(Wire.bytes(some)).build());
    }
    return news;
  }

  private static Set<Hash> namedByAll(Map<Integer, Receipt> pair) {
    Iterator<Receipt> receipts = pair.values().iterator();
    Set<Hash> ids = new HashSet<>(Wire.hashes(receipts.next().getIds()));
    receipts.forEachRemaining(one -> ids.retainAll(new HashSet<>(Wire.hashes(one.getIds()))));
    return ids;
  }

  static Tidings ofReceipts(Map<Integer, Receipt> pair) {
    return Tidings.newBuilder().addReceipts(ReceiptStore.quorumOf(pair)).build();
  }

  void boarded(Boarding boarding) {
    check(++boardings <= MAX_BOARDINGS, "it boards without end");
    check(boarding.getLogsCount() <= MAX_CURSORS, "it names too many replicas");
    serial = boarding.getSerial();
    SpaceStore stored = host.verifiedStore().store().space(space);
    ByteString ids = boarding.getUnsentText().concat(boarding.getUnsentAttachments());
    boolean hasNews = !Wire.hashes(ids).stream().allMatch(stored::holds);
    haul.want(hasNews ? boarding.getEnd() : 0, Wire.hashes(boarding.getUnsentAttachments()));
    haul.tryOnly(Listing.newBuilder().setIds(ids).addAllWeights(boarding.getWeightsList()));
    cursors.clear();
    for (Log log : boarding.getLogsList()) {
      Cursor from = Wire.cursor(log.getFrom());
      if (stored.end().position() - from.position() < ReplicaLog.MAX_IDS) {
        cursors.put(log.getReplica(), from);
      }
    }
    untold.addAll(onBoarding(host, space, boarding));
  }

  boolean isAwaited() {
    return !isLate && !haul.hasEnded();
  }

  void add(Tidings news) {
    untold.add(news);
  }

  void add(ReplicaLog log) {
    ByteString replica = Wire.bytes(log.target.source());
    Cursor cursor = cursors.get(replica);
    if (cursor != null) {
      for (List<Hash> ids : Chunks.of(log.after(cursor.position()), MAX_IDS_PER_PAGE)) {
        Log.Builder page = Log.newBuilder().setReplica(replica).setFrom(Wire.place(cursor));
        for (Hash id : ids) {
          page.addPrefixes(id.longAt(0));
          cursor = cursor.then(id);
        }
        add(Tidings.newBuilder().addLogs(page).build());
      }
      cursors.put(replica, cursor);
    }
  }

  /** Sends what is new, if anything is. It may hold back that this device's log has grown. */
  void tell(Tidings.Stage stage, long activity, boolean holdsNews) {
    Tidings.Builder heading = heading(host, space, serial, stage).setActivity(activity);
    boolean holds = holdsNews && stage == Tidings.Stage.WORKING;
    Tidings now = (holds ? heading.setEnd(told.getEnd()) : heading).build();
    if (!untold.isEmpty() || !now.equals(told)) {
      told = now;
      send(shipmate, untold, now);
    }
  }

  /** Only the last note has the stage, so that the rider has all else by then. */
  private static void send(Shipmate to, Deque<Tidings> news, Tidings heading) {
    do {
      Tidings.Builder note = heading.toBuilder();
      for (int bytes = 0; bytes < FULL_NOTE_BYTES && !news.isEmpty(); ) {
        Tidings one = news.remove();
        bytes += one.getSerializedSize();
        note.addAllReceipts(one.getReceiptsList())
            .addAllLogs(one.getLogsList())
            .setAttachments(note.getAttachments().concat(one.getAttachments()))
            .setUnsent(note.getUnsent().concat(one.getUnsent()));
      }
      to.tell(CrewNote.newBuilder().setTidings(news.isEmpty() ? note : note.clearStage()));
    } while (!news.isEmpty());
  }
}
