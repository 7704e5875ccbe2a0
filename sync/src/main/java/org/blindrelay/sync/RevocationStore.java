package org.blindrelay.sync;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * A device's copy of the revocation list. An entry of its own or from a shipmate counts at once,
 * but until it is acked the cluster has the last word on whether it is late.
 */
public final class RevocationStore implements RevocationSync.Holder {
  private static final byte[] UNACKED = {'V', 'u'};

  private final Holdings holdings;
  private final Engine engine;
  private final Set<Hash> unacked = new HashSet<>();
  private @Nullable RevocationList list;

  public RevocationStore(Holdings holdings) {
    this.holdings = holdings;
    this.engine = holdings.store().engine();
  }

  @Override
  public RevocationList list() {
    if (list == null) {
      unacked.clear();
      engine.scan(PRIVATE, UNACKED, (key, value) -> unacked.add(new Decoder(value).hash()));
      list = RevocationRows.load(engine, holdings.organization());
    }
    return list;
  }

  /** Forgets what is cached in memory. */
  public void reload() {
    list = null;
  }

  /** The entries that the cluster has yet to ack, in the list's order. */
  public List<RevocationEntry> unacked() {
    List<RevocationEntry> all = list().entries();
    List<RevocationEntry> waiting = new ArrayList<>(unacked.isEmpty() ? List.of() : all);
    waiting.removeIf(entry -> !unacked.contains(entry.id()));
    return waiting;
  }

  /** Stores and queues entries that this device has made or checked. */
  public void queue(List<RevocationEntry> entries) {
    Batch batch = new Batch();
    entries.forEach(entry -> batch.put(PRIVATE, unackedKey(entry), entry.id().toBytes()));
    add(entries, batch);
    entries.forEach(entry -> unacked.add(entry.id()));
  }

  void takeFromShipmate(Revocations message) {
    queue(RevocationWire.fromDevice(message, list(), holdings.verifier()));
  }

  @Override
  public void take(List<RevocationEntry> fromCluster) {
    RevocationList known = list();
    add(
        RevocationWire.verified(
            fromCluster,
            entry -> known.lacks(entry) || (entry.isLate() && unacked.contains(entry.id())),
            known,
            holdings.verifier()),
        new Batch());
  }

  /** Takes the entry with which a gateway has turned this device away, if there is one. */
  void turnedAway(Refusal refusal) {
    try {
      List<RevocationEntry> proof = RevocationWire.entries(proofIn(refusal), list());
      take(proof);
      acked(proof);
    } catch (FormatException e) {
      // The refusal is reported all the same, and a forged proof shows nothing more.
    }
  }

  static Revocations proofIn(Refusal refusal) {
    return refusal.getRevocation().isEmpty()
        ? Revocations.getDefaultInstance()
        : Revocations.newBuilder().addEntries(refusal.getRevocation()).build();
  }

  void acked(List<RevocationEntry> entries) {
    Batch batch = new Batch();
    for (RevocationEntry entry : entries) {
      if (unacked.remove(entry.id())) {
        batch.delete(PRIVATE, unackedKey(entry));
      }
    }
    if (!batch.writes().isEmpty()) {
      engine.write(batch);
    }
  }

  private void add(List<RevocationEntry> entries, Batch batch) {
    if (!entries.isEmpty()) {
      RevocationList grown = list().with(entries);
      engine.write(RevocationRows.put(batch, entries));
      list = grown;
    }
  }

  private static byte[] unackedKey(RevocationEntry entry) {
    return new Encoder().raw(UNACKED).id(entry.id()).toBytes();
  }
}
