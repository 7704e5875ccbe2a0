package org.blindrelay.sync;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * The items that this device must get acked: its own, and those from shipmates.
 *
 * <p>An item enters in the same write that stores it. It leaves only when a sync that saw it acked
 * completes. Until then no saved cursor need cover it, and a host that lost it would go unnoticed,
 * so every new connection offers it again.
 */
public final class Outbox {
  private static final int PREFIX = 'o';

  /** Bounds the cost of a status. Items further past the mark count as unsaved. */
  private static final int MAX_RECEIPT_LOOKUPS = 256;

  /** In the order of upload. */
  enum Kind {
    NOTICE,
    ACCESS,
    BUNDLE,
    CACHE
  }

  /**
   * One item.
   *
   * @param saved whether the cluster has had it, so that it is only being confirmed
   */
  record Entry(Hash space, Hash id, Kind kind, int changes, boolean saved) {
    static Entry of(Item item, boolean saved) {
      return new Entry(item.space(), item.id(), kindOf(item), item.changeCount(), saved);
    }

    private static Kind kindOf(Item item) {
      if (item instanceof Statement) {
        return item.topics().contains(Topic.ACCESS) ? Kind.ACCESS : Kind.CACHE;
      }
      return item instanceof Notice ? Kind.NOTICE : Kind.BUNDLE;
    }

    Entry withSaved(boolean now) {
      return new Entry(space, id, kind, changes, now);
    }
  }

  private final Holdings holdings;

  public Outbox(Holdings holdings) {
    this.holdings = holdings;
  }

  /** Stores and queues an item that this device made. Its parts must have been added. */
  public void publish(Item item, Batch alsoWrite) {
    addNotices(item);
    holdings.addOwn(item, queue(item, alsoWrite));
  }

  /** Stores and queues an item from a shipmate, who may never reach the cluster. */
  void relay(Verified verified) {
    Item item = verified.item();
    addNotices(item);
    holdings.admit(verified, item.isCache() ? new Batch() : queue(item, new Batch()));
  }

  /** Queues a stored item that the cluster had, but now may not. */
  void doubt(Hash space, Hash id) {
    long position = holdings.store().space(space).position(id);
    if (position != 0 && !contains(space, id)) {
      Item item = holdings.item(space, position);
      if (item != null && !item.isCache()) {
        addNotices(item);
        engine().write(put(new Batch(), Entry.of(item, true)));
      }
    }
  }

  /** Queues all of a space's access records, since the cluster denies one of them. */
  void doubtAccessRecords(Hash space) {
    SpaceStore stored = holdings.store().space(space);
    for (long position : stored.positions(Topic.ACCESS, 0, Integer.MAX_VALUE)) {
      doubt(space, stored.entry(position).id());
    }
  }

  /**
   * Makes a damaged notice again from its grant, since only its recipient can fetch it. If no
   * queued grant needs it, it is dropped.
   */
  @Nullable Item remake(Entry notice) {
    for (Entry entry : entries()) {
      long position = holdings.store().space(entry.space).position(entry.id);
      Item grant =
          entry.kind == Kind.ACCESS && position != 0 ? holdings.item(entry.space, position) : null;
      for (Notice remade : grant == null ? List.<Notice>of() : notices(grant)) {
        if (remade.id().equals(notice.id)) {
          holdings.admit(holdings.verifier().verify(remade), new Batch());
          return remade;
        }
      }
    }
    remove(List.of(notice));
    return null;
  }

  /** Whether the entry has been marked as saved, by now. */
  boolean isSaved(Entry entry) {
    return scan(key(entry.space, entry.id)).stream().anyMatch(Entry::saved);
  }

  boolean contains(Hash space, Hash id) {
    return engine().get(PRIVATE, key(space, id)) != null;
  }

  /**
   * Call it before queueing the item, so that no crash leaves a grant without its notices. One that
   * is here already is queued too: it may have come from the only replica that has it.
   */
  private void addNotices(Item item) {
    for (Notice notice : notices(item)) {
      holdings.admit(holdings.verifier().verify(notice), queue(notice, new Batch()));
      doubt(notice.space(), notice.id());
    }
  }

  /** The notices that must be acked before an item's grants. */
  private static List<Notice> notices(Item item) {
    List<Notice> notices = new ArrayList<>();
    if (item instanceof Statement record && record.isAccessRecord()) {
      for (PublicKey grantee : SpaceAccess.grantees(record)) {
        notices.add(new Notice(grantee, record.space(), record.id()));
      }
    }
    return notices;
  }

  private Batch queue(Item item, Batch batch) {
    boolean held = holdings.store().space(item.space()).holds(item.id());
    return held ? batch : put(batch, Entry.of(item, false));
  }

  public long unackedChanges() {
    return unackedChanges(entries());
  }

  public long unackedChanges(Hash space) {
    return unackedChanges(entries(space));
  }

  private static long unackedChanges(List<Entry> entries) {
    return entries.stream().filter(entry -> !entry.saved).mapToLong(Entry::changes).sum();
  }

  /**
   * The positions in a space's log of the items that are not known to be on two replicas: those
   * that wait for an ack, and those that came from the cluster since two replicas last listed all.
   */
  public BitSet unsavedPositions(Hash space) {
    SpaceStore stored = holdings.store().space(space);
    Cursor mark = stored.cursor(Acks.ON_TWO_REPLICAS);
    long marked = mark == null ? 0 : mark.position();
    BitSet unsaved = new BitSet();
    unsaved.set(1, Math.toIntExact(stored.end().position() + 1));
    unsaved.clear(0, Math.toIntExact(marked + 1));
    List<Entry> entries = entries(space);
    Map<Hash, Long> recent = new HashMap<>();
    stored
        .log(marked, entries.size() + MAX_RECEIPT_LOOKUPS)
        .forEach(each -> recent.put(each.id(), each.position()));
    for (Entry entry : entries) {
      Long known = recent.remove(entry.id);
      unsaved.set(Math.toIntExact(known != null ? known : stored.position(entry.id)), !entry.saved);
    }
    // An acked item leaves the outbox even if a shipmate's newer one holds the mark back.
    recent.forEach(
        (id, position) -> unsaved.set(Math.toIntExact(position), !Receipts.exist(engine(), id)));
    unsaved.clear(0);
    return unsaved;
  }

  /** Counts bundles, access records and notices. */
  public long unackedItems() {
    return entries().stream().filter(entry -> !entry.saved && entry.kind != Kind.CACHE).count();
  }

  /** Whether any of a space's work has yet to be acked, or to be covered by a complete sync. */
  public boolean awaitsCluster(Hash space) {
    return entries(space).stream().anyMatch(entry -> entry.kind != Kind.CACHE);
  }

  boolean holdsBundles(Hash space) {
    return entries(space).stream().anyMatch(entry -> entry.kind == Kind.BUNDLE);
  }

  /** If an unreadable row was an entry, queues its item again as unacked. */
  public void requeue(byte[] key) {
    if (key[0] == PREFIX) {
      Decoder ids = new Decoder(key, 1, key.length - 1);
      Entry entry = new Entry(ids.hash(), ids.hash(), Kind.BUNDLE, 0, false);
      long position = holdings.store().space(entry.space).position(entry.id);
      Item item = position == 0 ? null : holdings.item(entry.space, position);
      engine().write(put(new Batch(), item == null ? entry : Entry.of(item, false)));
    }
  }

  /** Forgets a space's items, acked or not. */
  public void erase(Hash space) {
    remove(entries(space));
  }

  void remove(List<Entry> entries) {
    if (!entries.isEmpty()) {
      Batch batch = new Batch();
      entries.forEach(entry -> batch.delete(PRIVATE, key(entry.space, entry.id)));
      engine().write(batch);
    }
  }

  Batch put(Batch batch, Entry entry) {
    Encoder value = new Encoder().string(entry.kind.name()).varint(entry.changes);
    return batch.put(PRIVATE, key(entry.space, entry.id), value.u8(entry.saved ? 1 : 0).toBytes());
  }

  /** All entries, grouped by space. */
  List<Entry> entries() {
    return scan(new Encoder().u8(PREFIX).toBytes());
  }

  private List<Entry> entries(Hash space) {
    return scan(new Encoder().u8(PREFIX).id(space).toBytes());
  }

  private List<Entry> scan(byte[] prefix) {
    List<Entry> entries = new ArrayList<>();
    engine()
        .scan(
            PRIVATE,
            prefix,
            (key, value) -> {
              Decoder ids = new Decoder(key, 1, key.length - 1);
              Decoder in = new Decoder(value);
              Kind kind = Kind.valueOf(in.string());
              return entries.add(
                  new Entry(ids.hash(), ids.hash(), kind, in.varint(Item.MAX_BYTES), in.u8() == 1));
            });
    return entries;
  }

  private static byte[] key(Hash space, Hash id) {
    return new Encoder().u8(PREFIX).id(space).id(id).toBytes();
  }

  private Engine engine() {
    return holdings.store().engine();
  }
}
