package org.blindrelay.reconcile;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/** Finds what a quorum's receipts prove: the items that each names, or needs by way of others. */
public final class ReceiptWalk {
  private static final int MAX_REMEMBERED_ITEMS = 8192;

  private final SpaceStore space;
  private final Function<Hash, @Nullable List<Hash>> needs;
  private final LongPredicate matters;
  private final Map<Hash, Long> positions = new LruMap<>(MAX_REMEMBERED_ITEMS);
  private final Map<Hash, List<Hash>> read = new LruMap<>(MAX_REMEMBERED_ITEMS);
  private boolean metGap;

  /**
   * @param needs as {@link #needsOf}
   * @param matters the positions in the log through which to go on
   */
  public ReceiptWalk(
      SpaceStore space, Function<Hash, @Nullable List<Hash>> needs, LongPredicate matters) {
    this.space = space;
    this.needs = needs;
    this.matters = matters;
  }

  public ReceiptWalk(SpaceStore space, LongPredicate matters) {
    this(space, id -> needsOf(space, id), matters);
  }

  /** No proof leads through a snapshot, which other devices may never get. */
  public static List<Hash> needsOf(Item item) {
    return item.isCache() ? List.of() : item.needs();
  }

  /** Null if the item cannot be read. */
  public static @Nullable List<Hash> needsOf(SpaceStore space, Hash item) {
    byte[] body = space.body(item);
    if (body == null) {
      return null;
    }
    try {
      return Bundle.isBundle(body)
          ? BundleHeader.ofStored(space.id(), body).needs()
          : needsOf(Item.parseStored(space.id(), body));
    } catch (FormatException e) {
      space.markDamaged(item);
      return null;
    }
  }

  /** The positions of the proved items. It follows each receipt to at most so many. */
  public BitSet proved(ReceiptQuorum quorum, int limit) {
    BitSet common = null;
    for (ReceiptQuorum.Signed signed : quorum.getSignedList()) {
      BitSet past = pastOf(Wire.hashes(signed.getReceipt().getIds()), limit);
      if (common != null) {
        past.and(common);
      }
      common = past;
    }
    return common == null ? new BitSet() : common;
  }

  private BitSet pastOf(List<Hash> ids, int limit) {
    BitSet past = new BitSet();
    Deque<Hash> next = new ArrayDeque<>(ids);
    for (int left = limit; left > 0 && !next.isEmpty(); ) {
      Hash id = next.remove();
      int position = Math.toIntExact(positions.computeIfAbsent(id, space::heldPosition));
      metGap |= position == 0;
      if (position != 0 && !past.get(position) && matters.test(position)) {
        left--;
        past.set(position);
        next.addAll(read.computeIfAbsent(id, this::readNeeds));
      }
    }
    return past;
  }

  private List<Hash> readNeeds(Hash item) {
    List<Hash> ids = needs.apply(item);
    metGap |= ids == null;
    return ids == null ? List.of() : ids;
  }

  /** Whether it has come to an item that is not here, behind which more may be proved. */
  boolean metGap() {
    return metGap;
  }
}
