package org.blindrelay.sync.attachments;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Says, for each {@link AttachmentHeader} in a device's logs, whether its parts are here, and if
 * not, why. A header gets its row in the write that stores it. Call it inside a transaction.
 *
 * <p>A header without its parts is no copy of anything, so it is never uploaded, and never keeps a
 * space from being freed.
 */
public final class AttachmentIndex {
  private static final byte[] LAST_ARRIVAL = PrivateRow.LAST_ARRIVAL.key();

  /** Where an attachment's parts are. Each state has a copy of its rows under a prefix. */
  public enum State {
    HELD(PrivateRow.ATTACHMENT_HELD),
    /** The next sync fetches it, or moves it to one of the next two. */
    WANTED(PrivateRow.ATTACHMENT_WANTED),
    /** The budget or a policy leaves it on the cluster. */
    LEFT(PrivateRow.ATTACHMENT_LEFT),
    /** Its document did not show it. */
    UNUSED(PrivateRow.ATTACHMENT_UNUSED);

    final PrivateRow rows;

    State(PrivateRow rows) {
      this.rows = rows;
    }
  }

  /**
   * One attachment.
   *
   * @param arrival rises with each attachment that this device learns of, or fetches on demand
   * @param content see {@link #contentOf}
   */
  public record Row(
      Hash space,
      Topic document,
      Hash id,
      State state,
      long arrival,
      int bytes,
      boolean isPreview,
      Hash content) {}

  private final VerifiedStore verifiedStore;

  /** By space, every document with an unused attachment, and perhaps others. */
  private @Nullable Map<Hash, Set<Topic>> withUnused;

  /** Each is negative until it is first asked for. */
  private long heldBytes = -1;

  private long wantedFiles = -1;

  public AttachmentIndex(VerifiedStore verifiedStore) {
    this.verifiedStore = verifiedStore;
  }

  /** What a header and a document's reference to the same parts have in common. */
  public static Hash contentOf(Collection<Hash> roots) {
    return new Encoder().ids(new TreeSet<>(roots)).hash();
  }

  /** A whole file's size as its header gives it. All parts but the last count as full ones. */
  public static int sizeOf(VerifiedStore verifiedStore, Hash space, List<Hash> roots) {
    List<Hash> parts = verifiedStore.reachableParts(space, roots);
    byte[] last = verifiedStore.store().space(space).part(parts.get(parts.size() - 1));
    return (parts.size() - 1) * Part.MAX_BYTES + (last == null ? Part.MAX_BYTES : last.length);
  }

  /**
   * Adds to the write that stores an item. A bundle or an access record may bring an unused
   * attachment back.
   */
  public Batch adding(Item item, boolean withParts, Batch batch) {
    if (item instanceof AttachmentHeader header) {
      if (find(header) == null) {
        put(batch, rowOf(header, withParts ? State.HELD : State.WANTED, nextArrival(batch)));
      }
      return batch;
    }
    Set<Topic> documents = withUnused().getOrDefault(item.space(), Set.of());
    for (Topic topic : item.topics().contains(Topic.ACCESS) ? documents : item.topics()) {
      if (documents.contains(topic)) {
        scan(State.UNUSED.rows.begin(item.space(), topic))
            .forEach(row -> move(batch, row, State.WANTED, row.arrival));
      }
    }
    return batch;
  }

  private Map<Hash, Set<Topic>> withUnused() {
    if (withUnused == null) {
      withUnused = new HashMap<>();
      rows(State.UNUSED).forEach(this::noteUnused);
    }
    return withUnused;
  }

  private void noteUnused(Row row) {
    withUnused().computeIfAbsent(row.space, unused -> new TreeSet<>()).add(row.document);
  }

  long nextArrival(Batch batch) {
    byte[] last = engine().get(PRIVATE, LAST_ARRIVAL);
    long next = last == null ? 1 : new Decoder(last).varint() + 1;
    batch.put(PRIVATE, LAST_ARRIVAL, new Encoder().varint(next).toBytes());
    return next;
  }

  /** Whether an item is an attachment's header, and stored without all its parts. */
  public boolean lacksParts(@Nullable Item item) {
    if (item instanceof AttachmentHeader header) {
      Row row = find(header);
      return row == null ? !hasParts(header) : row.state != State.HELD;
    }
    return false;
  }

  boolean hasParts(AttachmentHeader header) {
    return verifiedStore.missingParts(header).isEmpty();
  }

  /** Whether any of its parts are here. Roots come first. */
  boolean isBegun(Row row) {
    Item header = header(row);
    return header != null
        && header.parts().stream().anyMatch(verifiedStore.store().space(row.space)::holdsPart);
  }

  /** Null while it is damaged. */
  public @Nullable Item header(Row row) {
    long position = position(row);
    return position == 0 ? null : verifiedStore.item(row.space, position);
  }

  public long position(Row row) {
    return verifiedStore.store().space(row.space).position(row.id);
  }

  public List<Row> rows(Hash space, Topic document) {
    return scan(PrivateRow.ATTACHMENT.begin(space, document));
  }

  public List<Row> rows(State state) {
    return scan(state.rows.begin());
  }

  public List<Row> rows(State state, Hash space) {
    return scan(state.rows.begin(space));
  }

  public List<Row> rowsNotHeld(Hash space) {
    List<Row> rows = new ArrayList<>();
    EnumSet.complementOf(EnumSet.of(State.HELD)).forEach(state -> rows.addAll(rows(state, space)));
    return rows;
  }

  public boolean hasAny(State state) {
    return hasAny(state.rows.begin());
  }

  public boolean hasAny(Hash space) {
    return hasAny(PrivateRow.ATTACHMENT.begin(space));
  }

  private boolean hasAny(Encoder prefix) {
    List<byte[]> found = new ArrayList<>();
    engine().scan(PRIVATE, prefix.toBytes(), (key, value) -> !found.add(key));
    return !found.isEmpty();
  }

  public long heldBytes() {
    if (heldBytes < 0) {
      heldBytes = bytesOf(rows(State.HELD));
    }
    return heldBytes;
  }

  public long wantedFiles() {
    if (wantedFiles < 0) {
      wantedFiles = rows(State.WANTED).stream().filter(row -> !row.isPreview).count();
    }
    return wantedFiles;
  }

  /** The spaces whose share of some rows comes to no more than so many bytes. */
  static Set<Hash> spacesWithUpTo(long bytes, List<Row> rows) {
    Map<Hash, Long> sums = new HashMap<>();
    rows.forEach(row -> sums.merge(row.space, (long) row.bytes, Long::sum));
    sums.values().removeIf(sum -> sum > bytes);
    return sums.keySet();
  }

  public static long bytesOf(Collection<Row> rows) {
    return rows.stream().mapToLong(Row::bytes).sum();
  }

  /** Another sync may have moved it since the row was read. Returns whether it has moved now. */
  boolean move(Row row, State state, boolean asNewest) {
    Row now = find(row.space, row.document, row.id);
    if (now == null || now.state == state) {
      return false;
    }
    Batch batch = new Batch();
    move(batch, now, state, asNewest ? nextArrival(batch) : now.arrival);
    engine().write(batch);
    return true;
  }

  private void move(Batch batch, Row row, State state, long arrival) {
    batch.delete(PRIVATE, key(row.state.rows, row));
    count(row, -1);
    put(
        batch,
        new Row(
            row.space,
            row.document,
            row.id,
            state,
            arrival,
            row.bytes,
            row.isPreview,
            row.content));
  }

  /** Deletes an attachment's parts. The caller must know that it is saved. */
  void evict(Row row, State state) {
    Item header = header(row);
    if (header != null && move(row, state, false)) {
      verifiedStore
          .reachableParts(header)
          .forEach(new PartUses(verifiedStore.store(), row.space)::drop);
    }
  }

  /**
   * For the write that erases a header, which may also be the one that brings it.
   *
   * @param was null if it cannot be read
   */
  public void erase(@Nullable Item was, Item now, Batch batch) {
    List<Row> rows = new ArrayList<>();
    if (was instanceof AttachmentHeader header) {
      rows.add(rowOf(header, State.HELD, 0));
    } else if (was == null) {
      rows.addAll(scan(PrivateRow.ATTACHMENT.begin(now.space())));
      rows.removeIf(row -> !row.id.equals(now.id()));
    }
    for (Row row : rows) {
      AttachmentCache.noteRoom(batch);
      batch.delete(PRIVATE, key(PrivateRow.ATTACHMENT, row));
      for (State state : State.values()) {
        batch.delete(PRIVATE, key(state.rows, row));
      }
      reload();
    }
  }

  /** For the write that empties a space. Call {@link #reload} after it. */
  private void forget(Hash space, Batch batch) {
    batch.deleteAll(engine(), PRIVATE, PrivateRow.ATTACHMENT.begin(space).toBytes());
    for (State state : State.values()) {
      batch.deleteAll(engine(), PRIVATE, state.rows.begin(space).toBytes());
    }
  }

  /** Makes a space's rows anew from its log, for a salvage. */
  public void rebuild(Hash space) {
    Batch old = new Batch();
    forget(space, old);
    engine().write(old);
    reload();
    SpaceStore stored = verifiedStore.store().space(space);
    for (long position = 1; position <= stored.end().position(); position++) {
      Item item =
          stored.entry(position).isAttachment() ? verifiedStore.item(space, position) : null;
      if (item != null) {
        boolean held = verifiedStore.missingParts(item).stream().allMatch(stored::isDamaged);
        engine().write(adding(item, held, new Batch()));
      }
    }
  }

  /** Forgets what is in memory. */
  public void reload() {
    withUnused = null;
    heldBytes = -1;
    wantedFiles = -1;
  }

  public @Nullable Row find(AttachmentHeader header) {
    return find(header.space(), header.document(), header.id());
  }

  private @Nullable Row find(Hash space, Topic document, Hash id) {
    byte[] key = PrivateRow.ATTACHMENT.key(space, document, id);
    byte[] value = engine().get(PRIVATE, key);
    return value == null ? null : decode(key, value);
  }

  private static Row rowOf(AttachmentHeader header, State state, long arrival) {
    Hash content = contentOf(header.parts());
    return new Row(
        header.space(),
        header.document(),
        header.id(),
        state,
        arrival,
        header.contentBytes(),
        header.isPreview(),
        content);
  }

  private void put(Batch batch, Row row) {
    Encoder value = new Encoder().string(row.state.name()).varint(row.arrival).varint(row.bytes);
    byte[] encoded = value.u8(row.isPreview ? 1 : 0).id(row.content).toBytes();
    batch
        .put(PRIVATE, key(PrivateRow.ATTACHMENT, row), encoded)
        .put(PRIVATE, key(row.state.rows, row), encoded);
    count(row, 1);
    if (row.state == State.UNUSED) {
      noteUnused(row);
    }
  }

  private void count(Row row, long sign) {
    if (heldBytes >= 0 && row.state == State.HELD) {
      heldBytes += sign * row.bytes;
    } else if (wantedFiles >= 0 && row.state == State.WANTED && !row.isPreview) {
      wantedFiles += sign;
    }
  }

  private List<Row> scan(Encoder prefix) {
    List<Row> rows = new ArrayList<>();
    engine().scan(PRIVATE, prefix.toBytes(), (key, value) -> rows.add(decode(key, value)));
    return rows;
  }

  private static Row decode(byte[] key, byte[] value) {
    Decoder ids = new Decoder(key, 2, key.length - 2);
    Decoder in = new Decoder(value);
    return new Row(
        ids.hash(),
        ids.topic(),
        ids.hash(),
        State.valueOf(in.string()),
        in.varint(),
        in.varint(Integer.MAX_VALUE),
        in.u8() == 1,
        in.hash());
  }

  private static byte[] key(PrivateRow kind, Row row) {
    return kind.key(row.space, row.document, row.id);
  }

  private Engine engine() {
    return verifiedStore.store().engine();
  }
}
