package org.blindrelay.sync.files;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.ReceiptCount;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.receipts.NodeKeys;
import org.blindrelay.sync.receipts.Receipts;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.Outbox.State;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.wire.BadNews;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Revocations;

/**
 * Acks work from a courier's receipts, by the same count as a sync. The courier is not trusted: its
 * map may name only nodes that the operator endorsed, and is not kept. Acked items stay in the
 * outbox until a sync completes. Call it without the lock.
 */
public final class FileReceipts {
  private final SyncHost host;
  private final Set<String> problems = new LinkedHashSet<>();

  private long attachments;

  public FileReceipts(SyncHost host) {
    this.host = host;
  }

  /** Throws {@link FormatException}, having acked nothing, if any of it is forged or foreign. */
  public FileOutcome read(Supplier<Frames> file) {
    takeNotices(file);
    Set<Hash> unsaved = host.transact(() -> unsaved().keySet());
    Set<Hash> awaited = new HashSet<>(unsaved);
    host.transact(this::queuedAttachments).forEach(entry -> awaited.add(entry.id()));
    ClusterMap known = host.map();
    ClusterMap map = known;
    boolean skipped = false;
    BadNews.Builder news = BadNews.newBuilder();
    Set<Hash> outdated = new HashSet<>();
    Batch keys = new Batch();
    Map<Hash, ReceiptCount> counts = new HashMap<>();
    List<ReceiptCount.Ack> found = new ArrayList<>();
    try (Frames reader = file.get()) {
      for (Frame frame = reader.next(); frame != null; frame = reader.next()) {
        int node = frame.getNode();
        if (frame.hasMapUpdate()) {
          ClusterMap carried =
              MapCodec.decode(frame.getMapUpdate().toByteArray()).withLaterEndorsementsOf(known);
          host.transact(() -> checkNotLeft(carried));
          known.checkVouchesFor(carried, number -> isOutdated(known, carried, number));
          map = carried;
          news.mergeFrom(frame.getBadNews());
          NodeKeys.keep(keys, carried, known);
          counts.clear();
        } else if (isOutdated(known, map, node)) {
          skipped = true;
        } else {
          Receipt receipt = frame.getReceipt();
          Hash space = Wire.hash(receipt.getSpace());
          ClusterMap signedUnder = map;
          ReceiptCount count =
              counts.computeIfAbsent(space, id -> new ReceiptCount(signedUnder, id));
          for (ReceiptCount.Ack ack : count.add(node, receipt, awaited::contains)) {
            if (generationOf(ack) < known.generation()) {
              outdated.addAll(ack.items());
            } else {
              ack.items().forEach(awaited::remove);
              found.add(ack);
            }
          }
        }
      }
    }
    if (skipped && map.generation() < known.generation()) {
      outdated.addAll(awaited);
    } else if (skipped && awaited.stream().anyMatch(unsaved::contains)) {
      problems.add(
          "some receipts are from a node that has left the cluster or changed its key; sync, or have the file delivered again");
    }
    if (outdated.stream().filter(awaited::contains).anyMatch(unsaved::contains)) {
      problems.add(
          "some receipts are from before the cluster was restored or lost replicas; sync, or have the file delivered again");
    }
    problems.addAll(host.transact(() -> new BadNewsIntake(host).take(news.build())));
    long changes = host.transact(() -> ack(found, keys, known));
    return new FileOutcome(changes, attachments, List.copyOf(problems));
  }

  /** They say under which cluster the receipts count. */
  private void takeNotices(Supplier<Frames> file) {
    try (Frames reader = file.get()) {
      for (Frame frame = reader.next(); frame != null; frame = reader.next()) {
        Revocations notices = frame.getKnownRevocations();
        if (notices.getEntriesCount() > 0) {
          host.transact(
              () -> {
                host.revocations().takeReinstatements(notices);
                return true;
              });
        }
      }
    }
  }

  private static long generationOf(ReceiptCount.Ack ack) {
    return ack.receipts().values().stream().mapToLong(KnownDecisions::generationOf).max().orElse(0);
  }

  /** Whether the device knows that a node of the courier's map has gone, or has a newer key. */
  private static boolean isOutdated(ClusterMap known, ClusterMap carried, int node) {
    return node >= 0
        && node < Math.min(known.nodes().size(), carried.nodes().size())
        && (known.isGone(node)
            || carried.nodes().get(node).serial() < known.nodes().get(node).serial());
  }

  private boolean checkNotLeft(ClusterMap map) {
    if (host.revocations().list().relocations().hasLeft(map.cluster())) {
      throw new BlindrelayException(
          "Those receipts are from the cluster that the organization has left, so they save nothing."
              + " Have the file delivered with the new cluster.json.");
    }
    return true;
  }

  private long ack(List<ReceiptCount.Ack> found, Batch keys, ClusterMap known) {
    checkNotLeft(known); // A notice of moving may have come meanwhile.
    Engine engine = host.verifiedStore().store().engine();
    if (!found.isEmpty() && !keys.writes().isEmpty()) {
      engine.write(keys);
    }
    SyncObserver nobody = new SyncObserver() {};
    Tally tally = new Tally(new Arrivals(host), nobody);
    Acks acks = new Acks(host, tally, nobody);
    Map<Hash, Entry> unsaved = unsaved();
    for (ReceiptCount.Ack ack : found) {
      List<Entry> entries =
          ack.items().stream().filter(unsaved::containsKey).map(unsaved::get).collect(toList());
      boolean lost = entries.stream().anyMatch(entry -> entry.state() == State.LOST);
      if (entries.removeIf(entry -> mayBeLost(entry, engine))) {
        problems.add(
            lost
                ? "the host has lost work that it had; only a sync saves that again"
                : "some work had receipts before this device was upgraded, or before a sync missed"
                    + " it on the cluster; only a sync can confirm that it is still there");
      }
      Set<Entry> early = new HashSet<>(acks.ackedByCourier(entries, ack.receipts()));
      if (entries.removeIf(early::contains)) {
        problems.add(
            "this device or a shipmate has lost a role, so the cluster may have held its work; sync, or meet a shipmate who has heard of that");
      }
      attachments +=
          entries.stream()
              .filter(entry -> entry.kind() == Outbox.Kind.ATTACHMENT && !entry.isPreview())
              .count();
    }
    found.forEach(ack -> new Restores(engine).heardOf(generationOf(ack)));
    for (Hash space : host.following().spaces()) {
      if (host.outbox().saved().countUnsavedAhead(space) > 0) {
        problems.add(
            ("documents in space " + host.describe(space))
                + " follow edits that the host may have lost; only a sync can save those");
      }
    }
    noteDelivered(found);
    return tally.changesSent;
  }

  /** What was delivered before a restore that these receipts tell of goes into files again. */
  private void noteDelivered(List<ReceiptCount.Ack> found) {
    Map<Hash, Long> delivered = new HashMap<>();
    found.forEach(ack -> ack.items().forEach(id -> delivered.put(id, generationOf(ack))));
    long newest = delivered.values().stream().max(Long::compare).orElse(0L);
    for (Entry entry : queuedAttachments()) {
      Long generation = delivered.get(entry.id());
      if (generation != null) {
        host.outbox().noteDelivered(entry, generation);
      }
      host.outbox().forgetDeliveryBefore(entry, newest);
    }
  }

  private List<Entry> queuedAttachments() {
    List<Entry> entries = host.outbox().entries();
    entries.removeIf(entry -> entry.kind() != Outbox.Kind.ATTACHMENT);
    return entries;
  }

  /** If so, these may be the very receipts that the host has since broken. */
  private static boolean mayBeLost(Entry entry, Engine engine) {
    return entry.state() == State.DOUBTED
        || entry.state() == State.LOST
        || !Receipts.of(engine, entry.id()).isEmpty();
  }

  private Map<Hash, Entry> unsaved() {
    Map<Hash, Entry> unsaved = new HashMap<>();
    for (Entry entry : host.outbox().saved().uncovered()) {
      if (entry.state() != State.ACKED) {
        unsaved.put(entry.id(), entry);
      }
    }
    return unsaved;
  }
}
