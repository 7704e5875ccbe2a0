package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.jspecify.annotations.Nullable;

/**
 * The spaces of one device, or of one partition on a server. Opening reads one row.
 *
 * <p>Not thread-safe. Whoever owns the engine decides when to sync it, and must do so before
 * telling anyone else what is here. After a failed write or sync, call {@link #reload}.
 */
public final class Store {
  static final int POSITION_BYTES = 5;
  private static final int MAX_NAMESPACE = 0xffff;
  private static final int TIDY_LAG_ENTRIES = 512;
  private static final int MAX_FAILED_READS = 1024;
  private static final String COLD_PARTS = "cold parts";
  private static final int DEVICE_TAIL_BYTES = 1 << 20;
  private static final String COUNTERS = "counters";
  private static final String FORGOTTEN = "forgotten spaces";

  /** A space that grew, and where in the feed it last did. */
  public record FeedEntry(long position, Hash space) {}

  /** An item or part that should be here but cannot be read. */
  public record Damage(Hash space, Hash id, boolean isPart) {}

  private enum Owner {
    SERVER,
    DEVICE,
    /** It writes only such rows as both of the others do. */
    TOOL
  }

  final boolean isServers;
  final boolean isDevices;

  private final Engine engine;
  private final int namespace;
  private final StoreMemory memory;
  private LogTails tails;
  private final Map<Hash, SpaceStore> cache = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, Hash> byStart = new LruMap<>(StoreMemory.MAX_SPACES_EACH);
  private final Deque<Damage> failedReads = new ArrayDeque<>();
  private int logsMended;
  private int spaceCount;
  private long feedEnd;

  /** Null until it is first asked for. */
  private @Nullable Boolean hasColdParts;

  /** Negative until it is first asked for. */
  private int damageCount;

  /** How far a reader may have read the feed. An entry up to there cannot stand for more. */
  private long feedSeen;

  /** Stores with different namespaces, from 0 to 65,535, can share an engine. */
  public Store(Engine engine, int namespace) {
    this(engine, namespace, StoreMemory.ofOneStore(0), Owner.TOOL);
  }

  /** A server's store. It keeps the ends of busy logs in that memory, and indexes topics late. */
  public Store(Engine engine, int namespace, StoreMemory memory) {
    this(engine, namespace, memory, Owner.SERVER);
  }

  /** A device's store. It keeps the ends of the logs that it has lately used in memory. */
  public static Store ofDevice(Engine engine) {
    return new Store(engine, 0, StoreMemory.ofOneStore(DEVICE_TAIL_BYTES), Owner.DEVICE);
  }

  private Store(Engine engine, int namespace, StoreMemory memory, Owner owner) {
    this.isServers = owner == Owner.SERVER;
    this.isDevices = owner == Owner.DEVICE;
    this.engine = engine;
    this.memory = memory;
    this.tails = memory.tails;
    memory.share(namespace);
    this.namespace = namespace;
    reload();
  }

  /** The namespaces that hold anything. Costs one seek for each. */
  public static List<Integer> namespaces(Engine engine) {
    List<Integer> found = new ArrayList<>();
    byte[] from = firstKey(0);
    for (int seen = -1; seen < found.size(); ) {
      seen = found.size();
      engine.scan(
          INDEX,
          from,
          endKey(MAX_NAMESPACE),
          (key, value) -> !found.add((int) new Decoder(key).fixed(2)));
      from = found.isEmpty() ? from : endKey(found.get(found.size() - 1));
    }
    return found;
  }

  /** All of a namespace's rows lie between this key and {@link #endKey}. */
  public static byte[] firstKey(int namespace) {
    return new Encoder().fixed(namespace, 2).toBytes();
  }

  public static byte[] endKey(int namespace) {
    return new Encoder().fixed(namespace, 2).u8(0xff).toBytes();
  }

  /** Whether a row of the index may have a body under the same key. */
  public static boolean mayHaveBody(byte[] key) {
    return key[2] == Row.LOG.tag || key[2] == Row.PART.tag;
  }

  /** The space that a row belongs to. Null if none, or if it goes by a number that is not given. */
  public static @Nullable Hash spaceOf(byte[] key, Map<Integer, Hash> byNumber) {
    try {
      Decoder in = new Decoder(key);
      int tag = (int) (in.fixed(3) & 0xff);
      if (tag == Row.META.tag || tag == Row.FEED.tag) {
        return null;
      } else if (tag == Row.SPACE.tag
          || tag == Row.DAMAGED.tag
          || tag == Row.AWAITED.tag
          || tag == Row.ERASING.tag) {
        return in.hash();
      }
      return byNumber.get(in.varint(Integer.MAX_VALUE));
    } catch (FormatException e) {
      return null; // The key has rotted.
    }
  }

  /** Forgets everything that is cached in memory. */
  public void reload() {
    cache.clear();
    hasColdParts = null;
    damageCount = -1;
    byte[] counters = meta(COUNTERS);
    Decoder in = new Decoder(counters == null ? new byte[2] : counters);
    spaceCount = in.varint(Integer.MAX_VALUE);
    feedEnd = in.varint();
    feedSeen = feedEnd;
  }

  /** From now on every answer comes from the rows, so that a repair sees what they say. */
  void dropTails() {
    if (tails.hasMemory()) {
      tails = new LogTails(0);
      cache.clear();
    }
  }

  public Engine engine() {
    return engine;
  }

  /** Returns a space, empty if unknown. Do not keep it across {@link #tidy} or {@link #reload}. */
  public SpaceStore space(Hash id) {
    SpaceStore space = cache.get(id);
    if (space == null) {
      space = new SpaceStore(this, id, tails);
      cache.put(id, space);
    }
    return space;
  }

  /** The ids of all spaces that hold anything. */
  public List<Hash> spaces() {
    List<Hash> spaces = new ArrayList<>();
    byte[] prefix = key(Row.SPACE).toBytes();
    engine.scan(INDEX, prefix, (key, value) -> spaces.add(rest(key, prefix).hash()));
    return spaces;
  }

  /** The first space, or the first whose id follows the given one. Null if there is none. */
  public @Nullable Hash spaceAfter(@Nullable Hash last) {
    List<Hash> next = new ArrayList<>();
    byte[] prefix = key(Row.SPACE).toBytes();
    engine.scan(
        INDEX,
        last == null ? prefix : Keys.after(key(Row.SPACE).id(last).toBytes()),
        Keys.after(prefix),
        (key, value) -> !next.add(rest(key, prefix).hash()));
    return next.isEmpty() ? null : next.get(0);
  }

  /** A space whose id starts with these eight bytes, or null. It may since have been forgotten. */
  public @Nullable Hash spaceStartingWith(long start) {
    Hash known = byStart.get(start);
    if (known == null) {
      byte[] prefix = key(Row.SPACE).toBytes();
      engine.scan(
          INDEX,
          key(Row.SPACE).fixed(start, Long.BYTES).toBytes(),
          (key, value) -> {
            byStart.put(start, rest(key, prefix).hash());
            return false;
          });
      known = byStart.get(start);
    }
    return known;
  }

  /** The spaces that grew after a place in the feed, each once, oldest first. */
  public List<FeedEntry> feed(long after, int limit) {
    feedSeen = feedEnd;
    List<FeedEntry> entries = new ArrayList<>();
    byte[] prefix = key(Row.FEED).toBytes();
    if (after < feedEnd) {
      engine.scan(
          INDEX,
          feedKey(after + 1),
          Keys.after(prefix),
          (key, value) -> {
            long position = rest(key, prefix).fixed(POSITION_BYTES);
            entries.add(new FeedEntry(position, Hash.fromBytes(value)));
            return entries.size() < limit;
          });
    }
    return entries;
  }

  /** Rises whenever items move in a log, after which positions from before mean nothing. */
  public int logsMended() {
    return logsMended;
  }

  void countMendedLog() {
    logsMended++;
  }

  public long feedEnd() {
    return feedEnd;
  }

  /** Lists what was found unreadable and has not been stored again. */
  public List<Damage> damage(int limit) {
    return damageAfter(null, limit);
  }

  /** The same, from the first or after the given one. */
  public List<Damage> damageAfter(@Nullable Damage last, int limit) {
    byte[] prefix = key(Row.DAMAGED).toBytes();
    byte[] from =
        last == null ? prefix : Keys.after(key(Row.DAMAGED).id(last.space).id(last.id).toBytes());
    return damage(from, Keys.after(prefix), limit);
  }

  List<Damage> damage(byte[] from, byte[] to, int limit) {
    List<Damage> damage = new ArrayList<>();
    if (damageCount() == 0) {
      return damage;
    }
    byte[] prefix = key(Row.DAMAGED).toBytes();
    engine.scan(
        INDEX,
        from,
        to,
        (key, value) -> {
          Decoder in = rest(key, prefix);
          damage.add(new Damage(in.hash(), in.hash(), value[0] != SpaceStore.DAMAGED_ITEM));
          return damage.size() < limit;
        });
    return damage;
  }

  /** Takes the object whose read failed longest ago, or null if none is left. */
  public @Nullable Damage takeFailedRead() {
    return failedReads.poll();
  }

  /** Notes an object that is worth reading again soon. */
  public void failedToRead(Damage object) {
    if (failedReads.size() < MAX_FAILED_READS) {
      failedReads.add(object);
    }
  }

  /** How many objects {@link #damage} would list. Only the first call reads their rows. */
  public int damageCount() {
    if (damageCount < 0) {
      int[] rows = {0};
      engine.scan(INDEX, key(Row.DAMAGED).toBytes(), (key, value) -> ++rows[0] > 0);
      damageCount = rows[0];
    }
    return damageCount;
  }

  /** Call it once a write has marked one more object as damaged, or one fewer. */
  void countDamage(int change) {
    if (damageCount >= 0) {
      damageCount += change;
    }
  }

  /** Whether any part here has ever had its bytes in a cold tier. */
  public boolean hasColdParts() {
    if (hasColdParts == null) {
      hasColdParts = isServers && meta(COLD_PARTS) != null;
    }
    return hasColdParts;
  }

  void noteColdParts(Batch batch) {
    if (!hasColdParts()) {
      putMeta(batch, COLD_PARTS, new byte[0]);
      hasColdParts = true;
    }
  }

  public byte @Nullable [] meta(String name) {
    return engine.get(INDEX, key(Row.META).string(name).toBytes());
  }

  public Batch putMeta(Batch batch, String name, byte[] value) {
    return batch.put(INDEX, key(Row.META).string(name).toBytes(), value);
  }

  public Batch deleteMeta(Batch batch, String name) {
    return batch.delete(INDEX, key(Row.META).string(name).toBytes());
  }

  /** Deletes every row of a space, by {@link #forget} and {@link #sweep}. Only devices do this. */
  public void erase(Hash id, Batch batch) {
    forget(id, batch);
    sweep();
  }

  /**
   * Deletes the rows of the spaces that were forgotten, and returns whether there were any.
   * Deleting overwrites, so on a disk that is short of room it syncs after each few megabytes.
   */
  public boolean sweep() {
    byte[] numbers = meta(FORGOTTEN);
    if (numbers == null) {
      return false;
    }
    KeyOrder.require(engine);
    Runnable makeRoom = () -> Deletion.makeRoom(engine);
    for (Decoder in = new Decoder(numbers); in.remaining() > 0; ) {
      long number = in.varint();
      for (Engine.Table table : List.of(Engine.Table.BODIES, INDEX)) {
        for (Row row : EnumSet.range(Row.LOG, Row.ROOT)) {
          Deletion.inPages(engine, table, key(row).varint(number).toBytes(), key -> true, makeRoom);
        }
      }
    }
    engine.write(deleteMeta(new Batch(), FORGOTTEN));
    return true;
  }

  /**
   * Empties a space in one small write with the rest of the batch. What is added to it later gets a
   * new number, so its old rows are out of reach until {@link #sweep} deletes them.
   */
  public void forget(Hash id, Batch batch) {
    byte[] earlier = meta(FORGOTTEN);
    Encoder numbers = new Encoder().raw(earlier == null ? new byte[0] : earlier);
    putMeta(batch, FORGOTTEN, numbers.varint(space(id).number()).toBytes());
    batch.deleteAll(engine, INDEX, key(Row.DAMAGED).id(id).toBytes());
    batch.deleteAll(engine, INDEX, key(Row.AWAITED).id(id).toBytes());
    engine.write(batch.delete(INDEX, key(Row.SPACE).id(id).toBytes()));
    cache.remove(id);
    damageCount = -1;
  }

  /** Does put-off work: brings lagging Merkle trees up to date, and trims the cache. */
  public void tidy() {
    int limit = memory.spacesEach();
    if (byStart.size() > limit) {
      byStart.clear();
    }
    Iterator<SpaceStore> spaces = cache.values().iterator();
    while (spaces.hasNext()) {
      spaces.next().foldTreeIfBehind(TIDY_LAG_ENTRIES);
      if (cache.size() > limit) {
        spaces.remove();
      }
    }
  }

  Encoder key(Row row) {
    return new Encoder(80).fixed(namespace, 2).u8(row.tag);
  }

  static Decoder rest(byte[] key, byte[] prefix) {
    return new Decoder(key, prefix.length, key.length - prefix.length);
  }

  int nextSpaceNumber(Batch batch) {
    spaceCount++;
    putCounters(batch);
    return spaceCount;
  }

  /** Moves a space to the end of the feed, and returns its new place. */
  long advanceFeed(Batch batch, Hash space, long oldPosition) {
    // A server also gives out the feed's end unread, so there only the last entry can stay.
    if (oldPosition > feedSeen && (isDevices || oldPosition == feedEnd)) {
      return oldPosition;
    }
    if (oldPosition != 0) {
      batch.delete(INDEX, feedKey(oldPosition));
    }
    feedEnd++;
    putCounters(batch.put(INDEX, feedKey(feedEnd), space.toBytes()));
    return feedEnd;
  }

  private byte[] feedKey(long position) {
    return key(Row.FEED).fixed(position, POSITION_BYTES).toBytes();
  }

  private void putCounters(Batch batch) {
    putMeta(batch, COUNTERS, new Encoder().varint(spaceCount).varint(feedEnd).toBytes());
  }
}
