package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Store.POSITION_BYTES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Invariant;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.jspecify.annotations.Nullable;

/**
 * One space's items, indexed by arrival, by id and by topic, and its parts.
 *
 * <p>The arrival log only grows, unless {@link LogOrder} mends it, and an item's body and index
 * rows are written in one batch. An item whose body is damaged keeps its place in the log: it is
 * still <em>known</em>, but no longer <em>held</em>, until it is added again or proves sound after
 * all. A mark of damage deletes nothing, since the fault may pass and the copy may be the last. It
 * takes only what a verifier has passed, and parts, whose ids are computed from their bytes. The
 * author's rights are for the caller to check.
 */
public final class SpaceStore {
  static final byte DAMAGED_ITEM = 0;
  private static final byte DAMAGED_PART = 1;
  private static final byte GIVEN_UP_PART = 2;
  private static final byte[] EMPTY = {};
  private static final int CACHE_FILTER_BITS = 2048;

  /** One lookup in the index costs about as much as scanning so many rows. */
  private static final int ROWS_PER_LOOKUP = 32;

  private final Store store;
  private final Engine engine;
  private final Hash id;
  private final LogTails tails;
  private final TopicIndex topics;
  private final LogTail tail = new LogTail();

  /** Has a bit set for each item that is only a cache. Null until it is first needed. */
  private @Nullable BitSet cacheFilter;

  /** Stands for the space in keys. Zero until something is written. */
  private int number;

  private Cursor end = Cursor.START;
  private long feedPosition;
  private boolean grewSinceTidy;

  /** Whether any item has been moved in the log. */
  private boolean hasMoved;

  SpaceStore(Store store, Hash id, LogTails tails) {
    this.store = store;
    this.engine = store.engine();
    this.id = id;
    this.tails = tails;
    this.topics = new TopicIndex(this, engine, store.isServers);
    byte[] head = engine.get(INDEX, headKey());
    if (head != null) {
      Decoder in = new Decoder(head);
      number = in.varint(Integer.MAX_VALUE);
      end = Cursor.decode(in);
      feedPosition = in.varint();
      hasMoved = in.remaining() > 0;
    }
  }

  public Hash id() {
    return id;
  }

  /** The end of the arrival log. */
  public Cursor end() {
    return end;
  }

  /** Whether the log passes through that place, so that a reader may go on from it. */
  public boolean passes(Cursor cursor) {
    if (cursor.position() <= 0 || cursor.position() >= end.position()) {
      return cursor.equals(Cursor.START) || cursor.equals(end);
    }
    return entry(cursor.position()).after().equals(cursor);
  }

  /** The entries after a position. */
  public List<LogEntry> log(long after, int limit) {
    List<LogEntry> entries = new ArrayList<>();
    if (after >= end.position() || limit <= 0) {
      return entries;
    }
    long last = after + Math.min(limit, end.position() - after);
    if (last == end.position()) {
      extendTail(after);
    }
    if (isInTail(after + 1)) {
      for (long position = after + 1; position <= last; position++) {
        entries.add(entry(position));
      }
    } else {
      for (byte[] row : logRows(after, last)) {
        entries.add(LogEntry.decode(after + 1 + entries.size(), new Decoder(row)));
      }
      if (!store.isServers && entries.size() != last - after) {
        throw gap("has a gap");
      }
    }
    return entries;
  }

  private List<byte[]> logRows(long after, long last) {
    List<byte[]> rows = new ArrayList<>();
    engine.scan(INDEX, logKey(after + 1), logKey(last + 1), (key, value) -> rows.add(value));
    return rows;
  }

  /** Keeps all that follows a position in memory, if there is room. */
  private void extendTail(long after) {
    if (tails.hasMemory() && end.position() - after <= LogTail.MAX_ENTRIES) {
      long last = end.position() - tail.count();
      List<byte[]> rows = after < last ? logRows(after, last) : List.of();
      if (rows.size() == last - after) {
        tail.prepend(rows);
      }
      tails.used(tail);
    }
  }

  private boolean isInTail(long position) {
    return position <= end.position() && position > end.position() - tail.count();
  }

  /** The entry at a position from 1 to the end. */
  public LogEntry entry(long position) {
    if (isInTail(position)) {
      return tail.entry((int) (end.position() - position), position);
    }
    byte[] value = engine.get(INDEX, logKey(position));
    if (value == null) {
      throw gap("lacks entry " + position);
    }
    return LogEntry.decode(position, new Decoder(value));
  }

  private StoreException gap(String what) {
    String cure = store.isServers ? "" : "; run 'device salvage'";
    return new StoreException("the log of space " + id.brief() + " " + what + cure);
  }

  /** The positions, after the given one, of the items with a topic. */
  public List<Long> positions(Topic topic, long after, int limit) {
    return after < end.position() && limit > 0
        ? topics.positions(topic, after, limit)
        : new ArrayList<>();
  }

  /** Every topic in the space, in order. Costs one seek for each. */
  public List<Topic> topics() {
    return topics(EMPTY, Integer.MAX_VALUE);
  }

  /** The first topics that start with these bytes. */
  public List<Topic> topics(byte[] start, int limit) {
    return topics.topics(start, limit);
  }

  /** The next topics in order. Null if the index had too much to catch up on; ask again. */
  public @Nullable List<Topic> topicsAfter(Topic last, int limit) {
    return topics.topicsAfter(last, limit);
  }

  /** An item's position in the log, or 0 if it is not known. */
  public long position(Hash item) {
    return idRow(item) >> 1;
  }

  public boolean knows(Hash item) {
    return idRow(item) != 0;
  }

  public boolean holds(Hash item) {
    return heldPosition(item) != 0;
  }

  /** An item's position in the log, or 0 if it is not held. */
  public long heldPosition(Hash item) {
    long row = idRow(item);
    return (row & 1) == 0 ? row >> 1 : 0;
  }

  /** Whether an item is known, and only a cache. */
  public boolean isCache(Hash item) {
    if (cacheFilter == null) {
      cacheFilter = readCacheFilter();
    }
    return cacheFilter.get(cacheBit(item)) && engine.get(INDEX, key(Row.CACHE, item)) != null;
  }

  /** Gives up on a space with so many caches that the filter would pass most ids anyway. */
  private BitSet readCacheFilter() {
    BitSet filter = new BitSet();
    byte[] prefix = key(Row.CACHE).toBytes();
    int[] left = {CACHE_FILTER_BITS / 2};
    engine.scan(
        INDEX,
        prefix,
        (key, value) -> {
          filter.set(cacheBit(Store.rest(key, prefix).hash()));
          return --left[0] > 0;
        });
    if (left[0] == 0) {
      filter.set(0, CACHE_FILTER_BITS);
    }
    return filter;
  }

  private static int cacheBit(Hash item) {
    return item.hashCode() & (CACHE_FILTER_BITS - 1);
  }

  /** An item's bytes, or null if it is unknown or damaged. */
  public byte @Nullable [] body(Hash item) {
    long position = position(item);
    return position == 0 ? null : body(position);
  }

  /** The bytes at a position from 1 to the end, or null if they are, or now get, marked damaged. */
  public byte @Nullable [] body(long position) {
    forgetCopy(position);
    return isMarked(position) ? null : orMarkDamaged(read(bodyKey(position)), position);
  }

  /**
   * The item at a position, or null after marking it damaged if it is not what it was. A node's
   * answers rest on this, and never on a parse of {@link #body(long)}, whose rot may be silent.
   */
  public @Nullable Item item(long position) {
    byte[] body = body(position);
    if (body == null) {
      return null;
    }
    Hash expected = entry(position).id();
    Item item = parseOrNull(body);
    if (item == null || !item.id().equals(expected)) {
      markDamaged(expected);
      return null;
    }
    return item;
  }

  /** As {@link #item(long)}, or null if it is unknown. */
  public @Nullable Item item(Hash item) {
    long position = position(item);
    return position == 0 ? null : item(position);
  }

  private @Nullable Item parseOrNull(byte[] body) {
    try {
      return Item.parseStored(id(), body);
    } catch (FormatException e) {
      return null;
    }
  }

  /** As {@link #body(long)}, for a reader that verifies it. It may not have come from the disk. */
  public byte @Nullable [] bodyToSend(long position) {
    if (!isInTail(position) || isMarked(position)) {
      return body(position);
    }
    int back = (int) (end.position() - position);
    byte[] body = tails.bodies.get(tail.body(back));
    if (body == null) {
      body = body(position);
      if (body != null) {
        tail.setBody(back, tails.bodies.put(body));
      }
    }
    return body;
  }

  /** Whatever a read of the disk finds, later ones must not contradict it. */
  private void forgetCopy(long position) {
    if (isInTail(position)) {
      tail.setBody((int) (end.position() - position), BodyRing.NONE);
    }
  }

  private boolean isMarked(long position) {
    return store.damageCount() > 0 && isDamaged(entry(position).id());
  }

  /** What the disk now gives for an item that is marked damaged. Nothing vouches for it. */
  public byte @Nullable [] doubtedBody(Hash item) {
    long position = position(item);
    forgetCopy(position);
    return position == 0 ? null : read(bodyKey(position));
  }

  /** Takes the mark off an item whose {@link #doubtedBody} has passed a verifier. */
  public void unmark(Verified verified) {
    Hash item = verified.item().id();
    Batch batch = new Batch();
    putIdRow(batch, item, position(item) << 1);
    writeSound(batch, item, isDamaged(item));
  }

  private byte @Nullable [] orMarkDamaged(byte @Nullable [] body, long position) {
    if (body == null) {
      Hash item = entry(position).id();
      markDamaged(item);
      store.failedToRead(new Store.Damage(id, item, false));
    }
    return body;
  }

  /** Appends an item, or mends a damaged one, in one write with the rest of the batch. */
  public void add(Verified verified, Batch batch) {
    Item item = verified.item();
    Invariant.hold(item.space().equals(id), "an item is stored in its own space");
    long position = position(item.id());
    boolean mends = position != 0 && isDamaged(item.id());
    boolean isNew = position == 0;
    if (isNew) {
      position = append(batch, item.id(), item.encoded().length, item.parts().size());
    } else {
      // One that was given its place while missing had no size, and seemed to have no parts.
      Cursor after = entry(position).after();
      LogEntry entry = new LogEntry(item.id(), after, item.encoded().length, item.parts().size());
      batch.put(INDEX, logKey(position), entry.encode());
      tail.clear();
    }
    if (isNew && store.isDevices) {
      topics.append(batch, item.topics(), position);
    } else {
      topics.add(batch, item.topics(), position);
    }
    if (item.isCache()) {
      batch.put(INDEX, key(Row.CACHE, item.id()), EMPTY);
      if (cacheFilter != null) {
        cacheFilter.set(cacheBit(item.id()));
      }
    }
    putIdRow(batch, item.id(), position << 1);
    writeBody(batch, bodyKey(position), item.encoded(), item.id(), mends);
  }

  /**
   * Puts what an erasure has left of a known item in its place. The log's ids do not change.
   *
   * @param unlisted the topics under which it is no longer to be found. Only a snapshot's can be.
   */
  public void replace(Verified verified, List<Topic> unlisted, Batch batch) {
    Item item = verified.item();
    long position = position(item.id());
    Invariant.hold(position != 0 && !item.erasures().isEmpty(), "only an erasure replaces an item");
    boolean mends = isDamaged(item.id());
    Cursor after = entry(position).after();
    LogEntry entry = new LogEntry(item.id(), after, item.encoded().length, item.parts().size());
    batch.put(INDEX, logKey(position), entry.encode()).delete(INDEX, key(Row.CACHE, item.id()));
    topics.remove(batch, unlisted, position);
    putIdRow(batch, item.id(), position << 1);
    tail.clear();
    byte[] key = bodyKey(position);
    writeSound(batch.delete(BODIES, key).put(BODIES, key, item.encoded()), item.id(), mends);
  }

  /** The deletion tells the engine that a damaged copy's room can be given back. */
  private void writeBody(Batch batch, byte[] key, byte[] body, Hash object, boolean mends) {
    writeSound((mends ? batch.delete(BODIES, key) : batch).put(BODIES, key, body), object, mends);
  }

  /** Records that an item belongs here but is unreadable, giving it a place if it has none. */
  public void markDamaged(Hash item) {
    long row = idRow(item);
    if ((row & 1) == 0) {
      Batch batch = new Batch();
      long position = row == 0 ? append(batch, item, 0, 0) : row >> 1;
      putIdRow(batch, item, position << 1 | 1);
      writeDamaged(batch, item, DAMAGED_ITEM);
    }
  }

  /** As {@link #markDamaged}, for an item that is known to be an access record or a notice. */
  public void markRecordDamaged(Hash item) {
    markDamaged(item);
    Batch batch = new Batch();
    topics.add(batch, List.of(Topic.ACCESS), position(item));
    engine.write(batch);
  }

  /** Whether the item at a position is an access record or a notice, even if it is damaged. */
  public boolean isRecord(long position) {
    return positions(Topic.ACCESS, position - 1, 1).contains(position);
  }

  /** A part's children, even if it is damaged now, or null if it has never been here. */
  public @Nullable List<Hash> partChildren(Hash part) {
    byte[] row = number == 0 ? null : engine.get(INDEX, key(Row.PART, part));
    return row == null ? null : new Decoder(row).hashes();
  }

  public boolean holdsPart(Hash part) {
    return partChildren(part) != null && !isDamaged(part);
  }

  /**
   * A part's bytes, or null if it is unknown or cold, or after marking it damaged. One that was
   * marked is read again, and loses its mark if it is sound.
   */
  public byte @Nullable [] part(Hash part) {
    byte[] body = number == 0 ? null : read(key(Row.PART, part));
    if (!isDamaged(part) || knows(part)) {
      return orMarkDamaged(body, part);
    } else if (body == null || !Part.isEncodingOf(part, body)) {
      return null;
    }
    writeSound(new Batch(), part, true);
    return body;
  }

  private byte @Nullable [] orMarkDamaged(byte @Nullable [] body, Hash part) {
    if (body == null && holdsPart(part) && new ColdParts(store, id).packOf(part) == null) {
      markPartDamaged(part);
      store.failedToRead(new Store.Damage(id, part, true));
    }
    return body;
  }

  /**
   * Stores a part. If it was marked damaged, an item needs it, and may have been stored without
   * knowing of its children. So those that are not here take over the mark.
   */
  public void addPart(Part part) {
    addPart(part, null);
  }

  /** The same, with the device whose quota is charged for it; see {@link PartUses#chargeFor}. */
  public void addPart(Part part, @Nullable PublicKey payer) {
    boolean mends = isDamaged(part.id());
    if (mends && partChildren(part.id()) == null) {
      byte kind = isGivenUp(part.id()) ? GIVEN_UP_PART : DAMAGED_PART;
      part.children().stream()
          .filter(child -> !holdsPart(child) && !isDamaged(child))
          .forEach(child -> writeDamaged(numbered(new Batch()), child, kind));
    }
    Batch batch = numbered(new Batch());
    if (store.hasColdParts()) {
      new ColdParts(store, id).forget(batch, part.id());
    }
    byte[] key = key(Row.PART, part.id());
    Encoder row = new Encoder().ids(part.children());
    batch.put(
        INDEX, key, (payer == null ? row : row.id(payer).varint(part.encoded().length)).toBytes());
    writeBody(batch, key, part.encoded(), part.id(), mends);
  }

  /** Reads every item and part, so that those without a readable body are marked damaged. */
  public void markUnreadable() {
    for (long position = 1; position <= end.position(); position++) {
      body(position);
    }
    new PartUses(store, id).partsAfter(null, Integer.MAX_VALUE).forEach(this::part);
  }

  /** Records that a part belongs here but is unreadable. */
  public void markPartDamaged(Hash part) {
    if (!isDamaged(part)) {
      writeDamaged(numbered(new Batch()), part, DAMAGED_PART);
    }
  }

  /** The same, for a part without which its bundle was acked. No reader waits for it. */
  public void markPartGivenUp(Hash part) {
    writeDamaged(numbered(new Batch()), part, GIVEN_UP_PART);
  }

  public boolean isGivenUp(Hash part) {
    byte[] mark = engine.get(INDEX, damageKey(part));
    return mark != null && mark[0] == GIVEN_UP_PART;
  }

  private void writeDamaged(Batch batch, Hash object, byte kind) {
    boolean wasDamaged = isDamaged(object);
    engine.write(batch.put(INDEX, damageKey(object), new byte[] {kind}));
    store.countDamage(wasDamaged ? 0 : 1);
  }

  /** Writes a batch after which the object need not be fetched again. */
  void writeSound(Batch batch, Hash object, boolean wasDamaged) {
    engine.write(wasDamaged ? batch.delete(INDEX, damageKey(object)) : batch);
    store.countDamage(wasDamaged ? -1 : 0);
  }

  /** Whether an item or part belongs here but is unreadable. */
  public boolean isDamaged(Hash object) {
    return store.damageCount() > 0 && engine.get(INDEX, damageKey(object)) != null;
  }

  /** The first of what is marked damaged in this space. */
  public List<Store.Damage> damage(int limit) {
    if (store.damageCount() == 0) {
      return new ArrayList<>();
    }
    byte[] prefix = store.key(Row.DAMAGED).id(id).toBytes();
    return store.damage(prefix, Keys.after(prefix), limit);
  }

  /** How far another store's log has been read, or null if it never was. */
  public @Nullable ReadMark mark(FixedBytes<?> source) {
    byte[] row = number == 0 ? null : engine.get(INDEX, key(Row.CURSOR, source));
    return row == null ? null : ReadMark.decode(row);
  }

  public @Nullable Cursor cursor(FixedBytes<?> source) {
    ReadMark mark = mark(source);
    return mark == null ? null : mark.cursor();
  }

  /** Records that everything before a place in another store's log has been added here. */
  public void saveMark(FixedBytes<?> source, ReadMark mark) {
    saveMark(source, mark, Batch.recomputable());
  }

  /** The same in a batch, which may ask for an fsync. */
  public void saveMark(FixedBytes<?> source, ReadMark mark, Batch batch) {
    if (number != 0) {
      engine.write(batch.put(INDEX, key(Row.CURSOR, source), mark.encode()));
    }
  }

  /** The same, for a reader that does not care what the other store lacks. */
  public void saveCursor(FixedBytes<?> source, Cursor cursor) {
    saveMark(source, new ReadMark(cursor, new PositionSet()));
  }

  public void forgetMark(FixedBytes<?> source) {
    engine.write(Batch.recomputable().delete(INDEX, key(Row.CURSOR, source)));
  }

  /** The Merkle tree over the ids of all known items, brought up to the end of the log. */
  public SetTree tree() {
    SetTree tree = new SetTree(this, engine);
    tree.fold();
    return tree;
  }

  void foldTreeIfBehind(int entries) {
    if (grewSinceTidy && end.position() >= entries) {
      SetTree tree = new SetTree(this, engine);
      if (tree.lag() >= entries) {
        tree.fold();
      }
    }
    grewSinceTidy = false;
  }

  /** What stands for the space in the keys of most of its rows, or 0 while it has none. */
  public int number() {
    return number;
  }

  Encoder key(Row row) {
    return store.key(row).varint(number);
  }

  private byte[] key(Row row, FixedBytes<?> suffix) {
    return key(row).id(suffix).toBytes();
  }

  private long append(Batch batch, Hash item, int bytes, int partCount) {
    numbered(batch);
    end = end.then(item);
    feedPosition = store.advanceFeed(batch, id, feedPosition);
    grewSinceTidy = true;
    byte[] entry = new LogEntry(item, end, bytes, partCount).encode();
    if (tails.hasMemory()) {
      tail.append(entry);
      tails.used(tail);
    }
    putHead(batch.put(INDEX, logKey(end.position()), entry));
    return end.position();
  }

  Batch numbered(Batch batch) {
    if (number == 0) {
      number = store.nextSpaceNumber(batch);
      putHead(batch);
    }
    return batch;
  }

  private void putHead(Batch batch) {
    Encoder head = end.encode(new Encoder().varint(number)).varint(feedPosition);
    batch.put(INDEX, headKey(), (hasMoved ? head.u8(1) : head).toBytes());
  }

  /** Writes the entries after a place in another order. See {@link LogOrder}. */
  void rewriteLog(Cursor kept, List<LogEntry> entries, Batch batch) {
    Map<Long, Long> moves = new HashMap<>();
    Cursor after = kept;
    for (LogEntry old : entries) {
      after = after.then(old.id());
      long position = after.position();
      LogEntry entry = new LogEntry(old.id(), after, old.bytes(), old.partCount());
      batch.put(INDEX, logKey(position), entry.encode());
      if (position != old.position()) {
        moves.put(old.position(), position);
        batch.put(INDEX, movedKey(position), bodyKey(old.position()));
        putIdRow(batch, old.id(), position << 1 | (idRow(old.id()) & 1));
      }
    }
    topics.move(batch, moves);
    end = after;
    hasMoved = true;
    tail.clear();
    putHead(batch);
    engine.write(batch);
  }

  boolean hasMoved() {
    return hasMoved;
  }

  /** For {@link LogRepair}, which has deleted all that followed, and every body that had moved. */
  void endAt(Cursor last) {
    end = last;
    hasMoved = false;
    Batch batch = new Batch();
    putHead(batch);
    engine.write(batch);
  }

  /** A body stays where it was first written. */
  byte[] bodyKey(long position) {
    byte[] moved = hasMoved ? engine.get(INDEX, movedKey(position)) : null;
    return moved == null ? logKey(position) : moved;
  }

  private byte[] movedKey(long position) {
    return key(Row.MOVED).fixed(position, POSITION_BYTES).toBytes();
  }

  /** Twice the item's position, plus one if it is damaged. Zero if it is unknown. */
  private long idRow(Hash item) {
    if (store.damageCount() == 0 || end.position() == 0) {
      int back = tail.find(item);
      if (back >= 0) {
        return (end.position() - back) << 1;
      } else if (tail.count() == end.position()) {
        return 0;
      }
    }
    Long known = tail.idRow(item);
    return known != null ? known : lookUpIdRow(item);
  }

  /** Once lookups have cost as much as reading the whole log would, that is read instead. */
  private long lookUpIdRow(Hash item) {
    byte[] value = engine.get(INDEX, key(Row.ID, item));
    long row = value == null ? 0 : new Decoder(value).varint();
    if (tails.hasMemory()) {
      if ((long) tail.rememberIdRow(item, row) * ROWS_PER_LOOKUP >= end.position() - tail.count()) {
        extendTail(0);
      }
      tails.used(tail);
    }
    return row;
  }

  private void putIdRow(Batch batch, Hash item, long row) {
    tail.forgetIdRow(item);
    batch.put(INDEX, key(Row.ID, item), new Encoder(10).varint(row).toBytes());
  }

  private byte @Nullable [] read(byte[] key) {
    return engine.getUnlessDamaged(BODIES, key); // The caller marks it, and it is fetched again.
  }

  private byte[] headKey() {
    return store.key(Row.SPACE).id(id).toBytes();
  }

  private byte[] damageKey(Hash object) {
    return store.key(Row.DAMAGED).id(id).id(object).toBytes();
  }

  private byte[] logKey(long position) {
    return key(Row.LOG).fixed(position, POSITION_BYTES).toBytes();
  }
}
