package org.blindrelay.sync.revocation;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * A device's copy of the revocation list. An entry of its own or from a shipmate counts at once,
 * but until it is acked the cluster has the last word on whether it is late. The cluster has none
 * on an entry that it brings after it has shown a whole list in which the issuer was shut out. Nor
 * has it on one that it once acked: after a restore it may get that back too late.
 */
public final class RevocationStore implements RevocationSync.Holder {
  private static final byte[] UNACKED = PrivateRow.REVOCATION_UNACKED.key();
  private static final byte[] RECENT = PrivateRow.REVOCATION_RECENT.key();
  private static final byte[] WAS_LEVEL = PrivateRow.REVOCATIONS_WERE_LEVEL.key();
  private static final byte[] LATE_HERE = PrivateRow.REVOCATION_LATE.key();
  private static final byte[] TIMELY_HERE = PrivateRow.REVOCATION_TIMELY.key();

  private record Lesser(RevocationList whole, int lacked, RevocationList rest) {}

  private final VerifiedStore verifiedStore;
  private final Engine engine;
  private final Set<Hash> unacked = new HashSet<>();
  private final Set<Hash> recent = new HashSet<>();
  private @Nullable RevocationList list;
  private @Nullable Lesser lesser;
  private Runnable onRelocation = () -> {};

  public RevocationStore(VerifiedStore verifiedStore) {
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
  }

  @Override
  public RevocationList list() {
    if (list == null) {
      unacked.clear();
      unacked.addAll(idsUnder(UNACKED));
      recent.clear();
      recent.addAll(idsUnder(RECENT));
      list =
          RevocationRows.load(engine, verifiedStore.organization())
              .takingAsLate(idsUnder(LATE_HERE))
              .takingAsTimely(idsUnder(TIMELY_HERE));
      if (engine.get(PRIVATE, WAS_LEVEL) == null) {
        list.entries().forEach(entry -> recent.add(entry.id()));
      }
    }
    return list;
  }

  private List<Hash> idsUnder(byte[] prefix) {
    List<Hash> ids = new ArrayList<>();
    engine.scan(PRIVATE, prefix, (key, value) -> ids.add(new Decoder(value).hash()));
    return ids;
  }

  /** The cluster has just shown the same list. */
  void level() {
    if (unacked().isEmpty() && !recent.isEmpty()) {
      Batch batch = new Batch();
      recent.forEach(id -> batch.delete(PRIVATE, key(RECENT, id)));
      engine.write(batch.put(PRIVATE, WAS_LEVEL, new byte[] {1}));
      recent.clear();
    }
  }

  /** Sets the one task to run in the transaction that stores a notice of moving. */
  public void onRelocation(Runnable task) {
    onRelocation = task;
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

  /**
   * The list without the reinstatements that the cluster has yet to ack. It is the very same object
   * if there are none, and otherwise for as long as neither changes.
   */
  public RevocationList withSavedReinstatements() {
    List<RevocationEntry> unsaved = unacked();
    unsaved.removeIf(entry -> !(entry.content() instanceof RevocationEntry.Reinstate));
    if (lesser == null || !lesser.whole.equals(list()) || lesser.lacked != unsaved.size()) {
      lesser = new Lesser(list(), unsaved.size(), list().without(unsaved));
    }
    return lesser.rest;
  }

  /** Stores and queues entries that this device has made or checked. */
  public void queue(List<RevocationEntry> entries) {
    Batch batch = new Batch();
    for (RevocationEntry entry : entries) {
      byte[] copy = new Encoder().id(entry.id()).raw(entry.encoded()).toBytes();
      batch.put(PRIVATE, key(UNACKED, entry.id()), copy);
    }
    add(entries, batch);
    entries.forEach(entry -> unacked.add(entry.id()));
  }

  public void takeFromShipmate(Revocations message) {
    queue(RevocationWire.fromDevice(message, list(), verifiedStore.verifier()));
  }

  /** All that is taken from a shipmate who is shut out, or from a seed. */
  public void takeReinstatements(Revocations message) {
    List<RevocationEntry> entries = RevocationWire.entries(message, list());
    entries.replaceAll(list()::judged);
    queue(RevocationWire.reinstatements(entries, list(), verifiedStore.verifier()));
  }

  @Override
  public void take(List<RevocationEntry> fromCluster) {
    RevocationList known = list();
    List<RevocationEntry> news =
        RevocationWire.verified(
            fromCluster,
            entry -> known.lacks(entry) || (entry.isLate() && unacked.contains(entry.id())),
            known,
            verifiedStore.verifier());
    RevocationList grown = known.with(news);
    Batch batch = new Batch();
    List<Hash> late = new ArrayList<>();
    for (RevocationEntry entry : news) {
      RevocationEntry against = known.against(entry);
      if (against != null
          && !recent.contains(against.id())
          && grown.isInForce(against)
          && (unacked.contains(entry.id()) || !known.hasAsTimely(entry.id()))) {
        late.add(entry.id());
        put(batch, LATE_HERE, entry.id());
      }
    }
    add(news, batch);
    list = list().takingAsLate(late);
    takeLateMarks(fromCluster);
  }

  /**
   * Where the cluster has cause to call an acked entry late, takes its mark, so that the lists can
   * agree. The entry counts here as it did before.
   */
  private void takeLateMarks(List<RevocationEntry> fromCluster) {
    RevocationList known = list();
    List<RevocationEntry> marked = new ArrayList<>(fromCluster);
    marked.removeIf(entry -> !entry.isLate() || !known.marksOtherwise(entry));
    if (marked.isEmpty()) {
      return;
    }
    RevocationList theirs = known.asMarked();
    marked =
        RevocationWire.verified(
            marked, entry -> theirs.against(entry) != null, known, verifiedStore.verifier());
    Batch batch = new Batch();
    List<Hash> timely = new ArrayList<>();
    for (RevocationEntry entry : marked) {
      if (known.hasAsTimely(entry.id()) && !isDatedOnlyByFormerCluster(entry, theirs)) {
        timely.add(entry.id());
        put(batch, TIMELY_HERE, entry.id());
      }
    }
    add(marked, batch);
    list = list().takingAsTimely(timely);
  }

  /**
   * Whether the device has just come from a cluster that was left before the entry's issuer was
   * shut out, and so took the entry in ignorance.
   */
  private boolean isDatedOnlyByFormerCluster(RevocationEntry entry, RevocationList list) {
    RevocationEntry against = list.against(entry);
    return against != null
        && list.relocations().firstToKnowOf(List.of(against)) > 0
        && new Restores(engine).hasRelocated();
  }

  /** Takes the entry with which a gateway has turned this device away, if there is one. */
  public void turnedAway(Refusal refusal) {
    try {
      List<RevocationEntry> proof = RevocationWire.entries(proofIn(refusal), list());
      if (!proof.isEmpty()) {
        new Restores(engine).turnedAway(refusal);
      }
      take(proof);
      acked(proof);
    } catch (FormatException e) {
      // The refusal is reported all the same, and a forged proof shows nothing more.
    }
  }

  public static Revocations proofIn(Refusal refusal) {
    return refusal.getRevocation().isEmpty()
        ? Revocations.getDefaultInstance()
        : Revocations.newBuilder().addEntries(refusal.getRevocation()).build();
  }

  void acked(List<RevocationEntry> entries) {
    Batch batch = new Batch();
    for (RevocationEntry entry : entries) {
      if (unacked.remove(entry.id())) {
        batch.delete(PRIVATE, key(UNACKED, entry.id()));
      }
    }
    if (!batch.writes().isEmpty()) {
      engine.write(batch);
    }
  }

  private void add(List<RevocationEntry> entries, Batch batch) {
    if (!entries.isEmpty()) {
      RevocationList grown = list().with(entries);
      entries.forEach(entry -> put(batch, RECENT, entry.id()));
      engine.write(RevocationRows.put(batch, entries));
      entries.forEach(entry -> recent.add(entry.id()));
      list = grown;
      if (entries.stream().anyMatch(RevocationEntry::takesRecoveryKey)) {
        onRelocation.run();
      }
    }
  }

  /**
   * Writes an unreadable row of the list again: a mark from its key, and an entry that has no ack
   * from the copy in its mark. Returns false if such an entry is lost.
   */
  public static boolean mend(byte[] key, Engine engine, Batch batch) {
    if (key.length != UNACKED.length + Hash.BYTES) {
      return true;
    }
    Hash id = new Decoder(key, UNACKED.length, Hash.BYTES).hash();
    if (!RevocationRows.isOne(key)) {
      batch.put(PRIVATE, key, id.toBytes());
      return true;
    }
    byte[] mark = key(UNACKED, id);
    byte[] copy = engine.getUnlessDamaged(PRIVATE, mark);
    if (copy != null && copy.length > Hash.BYTES) {
      batch.put(PRIVATE, key, Arrays.copyOfRange(copy, Hash.BYTES, copy.length));
      return true;
    }
    List<byte[]> marks = new ArrayList<>();
    engine.scanKeys(PRIVATE, mark, Keys.successor(mark), marks::add);
    return marks.isEmpty();
  }

  private static void put(Batch batch, byte[] prefix, Hash id) {
    batch.put(PRIVATE, key(prefix, id), id.toBytes());
  }

  private static byte[] key(byte[] prefix, Hash id) {
    return new Encoder().raw(prefix).id(id).toBytes();
  }
}
