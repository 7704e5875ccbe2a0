package org.blindrelay.sync.receipts;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.reconcile.ReceiptWalk;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/**
 * Which of a device's items its kept receipts prove. A receipt for an item proves all that it
 * needs, so only the heads of the rest have to be asked about.
 */
public final class ProvedItems {
  /** Names a mark that lists the proved positions of this device's log. No source has this id. */
  private static final Hash PROVED = new Encoder().string("proved").hash();

  /** Bounds what one round reads of a long history. Later syncs take the rest. */
  static final int MAX_ITEMS_AT_ONCE = 4096;

  private static final int MAX_CACHED_NEEDS = 32;
  private static final int MAX_ATTACHMENTS_PASSED = 256;

  private final VerifiedStore verifiedStore;

  /** The needs of unproved items, noted as they arrive so that a sync reads none of them again. */
  private final Map<Hash, List<Hash>> needs = new LruMap<>(MAX_ITEMS_AT_ONCE);

  ProvedItems(VerifiedStore verifiedStore) {
    this.verifiedStore = verifiedStore;
    verifiedStore.observe(item -> remember(item.id(), ReceiptWalk.needsOf(item)));
  }

  private void remember(Hash item, @Nullable List<Hash> ids) {
    if (ids != null && ids.size() <= MAX_CACHED_NEEDS) {
      needs.put(item, ids);
    }
  }

  private @Nullable List<Hash> needsOf(SpaceStore space, Hash item) {
    List<Hash> ids = needs.remove(item);
    return ids != null ? ids : ReceiptWalk.needsOf(space, item);
  }

  PositionSet in(Hash space) {
    ReadMark mark = verifiedStore.store().space(space).mark(PROVED);
    return mark == null ? new PositionSet() : mark.listed();
  }

  /** The newest proved item that is no attachment, unless very many of those follow it. */
  @Nullable Hash last(Hash id) {
    SpaceStore space = verifiedStore.store().space(id);
    BitSet positions = new BitSet();
    in(id).forEachRun((first, count) -> positions.set((int) first, Math.toIntExact(first + count)));
    int at = positions.length() - 1;
    for (int left = MAX_ATTACHMENTS_PASSED; at > 0 && left > 0; left--) {
      LogEntry entry = space.entry(at);
      if (!entry.isAttachment()) {
        return entry.id();
      }
      at = positions.previousSetBit(at - 1);
    }
    return null;
  }

  /** Up to so many positions that these receipts prove, and none that is kept does. */
  BitSet addedBy(Hash id, ReceiptQuorum quorum, int limit) {
    SpaceStore space = verifiedStore.store().space(id);
    PositionSet proved = in(id);
    return new ReceiptWalk(
            space, item -> needsOf(space, item), position -> !proved.contains(position))
        .proved(quorum, limit);
  }

  void add(Hash space, BitSet positions) {
    PositionSet proved = in(space);
    positions.stream().forEach(proved::add);
    verifiedStore.store().space(space).saveMark(PROVED, new ReadMark(Cursor.START, proved));
  }

  /** The newest of the unproved items, but for those at some positions, in order of arrival. */
  List<Hash> unproved(Hash id, PositionSet except, boolean withNewAttachments) {
    SpaceStore space = verifiedStore.store().space(id);
    long end = space.end().position();
    PositionSet others = in(id);
    others.addAll(except);
    Map<Long, Integer> runs = new TreeMap<>(Comparator.reverseOrder());
    PositionSet.upTo(end, others).forEachRun(runs::put);
    List<LogEntry> entries = new ArrayList<>();
    runs.forEach(
        (first, count) -> {
          int taken = Math.min(count, MAX_ITEMS_AT_ONCE - entries.size());
          entries.addAll(0, space.log(first + count - 1 - taken, taken));
        });
    // No decision rests on an attachment's proof, so it is not looked at again.
    BitSet attachments = new BitSet();
    entries.stream()
        .filter(LogEntry::isAttachment)
        .forEach(entry -> attachments.set(Math.toIntExact(entry.position())));
    if (!attachments.isEmpty() && in(id).size() > 0) {
      add(id, attachments);
    }
    entries.removeIf(entry -> entry.isAttachment() && !withNewAttachments);
    return entries.stream().map(LogEntry::id).collect(toList());
  }

  /**
   * The heads of the unproved items that replicas have listed, as many as an ask may name. An inbox
   * has no records, and gets no receipts.
   */
  public List<Hash> unprovedHeads(Hash id, PositionSet listed) {
    SpaceStore space = verifiedStore.store().space(id);
    if (!space.knows(id)) {
      return List.of();
    }
    Set<Hash> heads = new LinkedHashSet<>();
    for (Hash item : unproved(id, PositionSet.upTo(space.end().position(), listed), false)) {
      List<Hash> ids = needsOf(space, item);
      remember(item, ids);
      if (ids != null) {
        ids.forEach(heads::remove);
        heads.add(item);
      }
    }
    return Chunks.last(new ArrayList<>(heads), Wire.MAX_UNPROVED_IDS);
  }
}
