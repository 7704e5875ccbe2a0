package org.blindrelay.sync.crew;

import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptCount;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.receipts.Receipts;
import org.blindrelay.sync.receipts.UnheardDecisions;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Boarding;
import org.blindrelay.wire.CrewNote.Log;
import org.blindrelay.wire.CrewNote.Tidings;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/**
 * One space of a sync, while a shipmate carries it or hands over what it has just synced. The
 * shipmate's word only ever spares requests. Its receipts are counted as a courier's are, and all
 * else stands or falls by the device's own signed read.
 */
final class Ride {
  /** In one note. Any others are offered to the cluster. */
  static final int MAX_IDS = 8192;

  private static final class Listed {
    final Pull.Target target;
    final List<Long> prefixes = new ArrayList<>();
    long position;

    Listed(Pull.Target target, long position) {
      this.target = target;
      this.position = position;
    }
  }

  final Shipmate carrier;

  /** The carrier's, or zero for a handover. */
  final long ticket;

  final Haul haul;
  private final SyncHost host;
  private final Acks acks;
  private final Hash space;
  private final Map<ByteString, Listed> logs = new LinkedHashMap<>();
  private final IdsByPrefix unlisted;
  private final Set<Hash> awaited = new LinkedHashSet<>();
  private final Set<Hash> unsentThere = new HashSet<>();

  /** Receipts that came before the access records that their signers knew. */
  private final List<ReceiptQuorum> early = new ArrayList<>();

  private @Nullable Object earlyTriedAt;
  private Tidings.Stage stage = Tidings.Stage.WORKING;
  private long serial;
  private long activity;
  private boolean hasHeard;
  private boolean takesAll;
  private boolean knowsLog;

  Ride(CrewSync sync, Shipmate carrier, long ticket, Hash space) {
    this.host = sync.host;
    this.acks = sync.findings.acks;
    this.carrier = carrier;
    this.ticket = ticket;
    this.space = space;
    this.haul = new Haul(sync, carrier, space, false);
    haul.takeFewAttachments();
    this.unlisted = new IdsByPrefix(store(), space);
    ClusterMap map = host.map();
    for (int node : map.partitionOf(space).members()) {
      Pull.Target target = new Pull.Target(space, map.nodes().get(node).key(), null);
      ReadMark mark = target.mark(store());
      if (mark != null && ticket != 0) {
        // Once the log has grown, a mark that was never saved would call for trees.
        store().space(space).saveMark(target.source(), mark);
        logs.put(Wire.bytes(target.source()), new Listed(target, 0));
        unlisted.includeAllBut(mark.listed());
      }
    }
  }

  /** Asks for the ride, or asks again since the device has gained more to send. */
  void board() {
    serial = ++carrier.lastSerial;
    stage = Tidings.Stage.WORKING;
    awaited.clear();
    SpaceStore stored = store().space(space);
    List<LogEntry> unsent =
        host.outbox().entries(space).stream()
            .filter(entry -> !haul.brought.contains(entry.id()) && takesReceipts(entry))
            .map(entry -> stored.position(entry.id()))
            .filter(position -> position != 0)
            .map(stored::entry)
            .sorted(Comparator.comparing(LogEntry::isAttachment).thenComparing(LogEntry::position))
            .limit(MAX_IDS)
            .collect(toList());
    List<Hash> attachments = new ArrayList<>();
    unsent.forEach(entry -> (entry.isAttachment() ? attachments : awaited).add(entry.id()));
    Boarding.Builder boarding =
        Boarding.newBuilder()
            .setSpace(Wire.bytes(space))
            .setTicket(ticket)
            .setSerial(serial)
            .setEnd(stored.end().position())
            .addAllWeights(unsent.stream().map(LogEntry::bytes).collect(toList()))
            .setUnsentText(Wire.bytes(awaited))
            .setUnsentAttachments(Wire.bytes(attachments));
    logs.forEach(
        (replica, log) -> {
          ReadMark mark = log.target.mark(store());
          if (mark != null) {
            log.position = mark.cursor().position();
            log.prefixes.clear();
            boarding.addLogs(Log.newBuilder().setReplica(replica).setFrom(Pull.place(mark)));
          }
        });
    carrier.tell(CrewNote.newBuilder().setBoarding(boarding));
  }

  /** Work that had receipts before may have been lost since, and these may be those very ones. */
  private boolean takesReceipts(Entry entry) {
    return entry.state() == Outbox.State.UNSENT
        && entry.kind() != Outbox.Kind.CACHE
        && Receipts.of(store().engine(), entry.id()).isEmpty();
  }

  void heard(Tidings tidings) {
    if (tidings.getSerial() != serial) {
      return;
    }
    hasHeard = true;
    if (tidings.getEnd() > 0 && !knowsLog) {
      knowsLog = true;
      haul.tryAllAttachments();
    }
    stage = tidings.getStage() == Tidings.Stage.UNRECOGNIZED ? stage : tidings.getStage();
    activity = tidings.getActivity();
    haul.want(tidings.getEnd(), Wire.hashes(tidings.getAttachments()));
    if (unsentThere.size() < ReplicaLog.MAX_IDS) {
      unsentThere.addAll(Wire.hashes(tidings.getUnsent()));
    }
    for (ReceiptQuorum quorum : tidings.getReceiptsList()) {
      // An attachment's parts may come after its receipts.
      quorum
          .getSignedList()
          .forEach(
              signed -> Wire.hashes(signed.getReceipt().getIds()).forEach(unsentThere::remove));
      if (!count(quorum) && early.size() < MAX_IDS) {
        early.add(quorum);
      }
    }
    for (Log page : tidings.getLogsList()) {
      Listed log = logs.get(page.getReplica());
      if (log != null
          && log.prefixes.size() < ReplicaLog.MAX_IDS
          && page.getFrom().getPosition() == log.position + log.prefixes.size()) {
        log.prefixes.addAll(page.getPrefixesList());
      }
    }
  }

  /** Returns false if it cannot count yet. */
  private boolean count(ReceiptQuorum quorum) {
    if (!UnheardDecisions.areNoneIn(quorum, host, space)) {
      return false;
    }
    Map<Hash, @Nullable Entry> entries = new HashMap<>();
    Predicate<Hash> isUnsent = id -> entries.computeIfAbsent(id, this::unsent) != null;
    ClusterMap map = host.map();
    ReceiptCount count =
        new ReceiptCount(
            map.cluster(),
            new Quorums(map, map.partitionNumber(space)),
            space,
            host.verifiedStore().verifier());
    List<ReceiptCount.Ack> found = new ArrayList<>();
    try {
      for (ReceiptQuorum.Signed signed : quorum.getSignedList()) {
        Receipt receipt = signed.getReceipt();
        if (KnownDecisions.generationOf(receipt) >= map.generation()
            && Wire.hashes(receipt.getIds()).stream().anyMatch(isUnsent)) {
          found.addAll(count.add(signed.getNode(), receipt, isUnsent));
        }
      }
    } catch (FormatException e) {
      return true; // Forged, or signed under another map. Either way the items stay unacked.
    }
    for (ReceiptCount.Ack ack : found) {
      List<Entry> acked = new ArrayList<>();
      for (Hash id : ack.items()) {
        Entry entry = entries.remove(id);
        if (entry != null) {
          acked.add(entry);
        }
      }
      acks.ackedElsewhere(acked, ack.receipts());
    }
    return true;
  }

  private void countEarly() {
    Object stamp = early.isEmpty() ? null : host.verifiedStore().access(space).stamp();
    if (!Objects.equals(stamp, earlyTriedAt)) {
      earlyTriedAt = stamp;
      early.removeIf(this::count);
    }
  }

  private @Nullable Entry unsent(Hash id) {
    Entry entry = host.outbox().entry(space, id);
    return entry != null && takesReceipts(entry) ? entry : null;
  }

  /**
   * Returns false if the carrier has failed: it cannot supply its log, or has not saved the work.
   */
  boolean advance() {
    if (stage != Tidings.Stage.WORKING && !takesAll) {
      takesAll = true;
      haul.takeAllAttachments();
    }
    haul.advance(true);
    countEarly();
    if (haul.hasEnded()) {
      return false;
    } else if (haul.hasText()) {
      for (Listed log : logs.values()) {
        if (!log.prefixes.isEmpty()) {
          List<Hash> ids = unlisted.complete(log.prefixes);
          int passed = ReplicaLog.follow(store(), log.target, log.position, ids);
          log.prefixes.subList(0, passed).clear();
          log.position += passed;
        }
      }
    }
    if (isTextDone()) {
      awaited.removeIf(id -> acks.isSettled(id) || unsent(id) == null);
      passOverListed();
      if (ticket != 0 && !awaited.isEmpty()) {
        return false;
      }
      haul.brought.removeAll(unsentThere);
      acks.presume(haul.brought);
      haul.brought.clear();
    }
    return true;
  }

  long activity() {
    return activity;
  }

  boolean hasHeard() {
    return hasHeard;
  }

  /** A carrier has no receipts for what it found on the cluster. Its listings speak for those. */
  private void passOverListed() {
    if (awaited.isEmpty()) {
      return;
    }
    PositionSet listed = new PositionSet();
    for (Listed log : logs.values()) {
      ReadMark mark = log.target.mark(store());
      if (mark != null) {
        listed.addAll(mark.listed());
      }
    }
    for (Hash id : List.copyOf(awaited)) {
      long position = store().space(space).position(id);
      if (listed.contains(position)) {
        awaited.remove(id);
        Item item = host.verifiedStore().item(space, position);
        if (item != null && haul.isAnothers(item)) {
          haul.brought.add(id);
        }
      }
    }
  }

  boolean isTextDone() {
    return stage != Tidings.Stage.WORKING && haul.hasText();
  }

  boolean isAllDone() {
    return hasHeardAll() && haul.hasAll();
  }

  /** Whether the rest can be had although the carrier's sync has moved on. */
  boolean hasHeardAll() {
    return stage == Tidings.Stage.ALL_DONE;
  }

  void end() {
    haul.end();
    if (ticket != 0) {
      carrier.tell(CrewNote.newBuilder().setLeaving(Wire.bytes(space)));
    }
  }

  private Store store() {
    return host.verifiedStore().store();
  }
}
