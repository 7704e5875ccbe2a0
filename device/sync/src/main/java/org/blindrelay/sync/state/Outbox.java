package org.blindrelay.sync.state;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.attachments.AttachmentCache;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.receipts.ReceiptStore;
import org.blindrelay.sync.receipts.Receipts;
import org.jspecify.annotations.Nullable;

/**
 * The items that this device must get acked: its own, and those from shipmates.
 *
 * <p>An item enters in the same write that stores it. It leaves only when a sync that saw it acked
 * completes. Until then no saved cursor need cover it, and a host that lost it would go unnoticed,
 * so every new connection offers it again.
 */
public final class Outbox {

  /** Bounds the outbox, which is read whole. The next round takes the next so many. */
  private static final int MAX_CONFIRMED_AT_ONCE = 16_384;

  /** In the order of upload. */
  public enum Kind {
    NOTICE,
    ACCESS,
    BUNDLE,
    ATTACHMENT,
    CACHE
  }

  /** What is left to do for an item. {@link Saved} says whether it is saved. */
  public enum State {
    /** This device's own, or a shipmate's. */
    UNSENT,
    /** The cluster had it, but now may not. Earlier versions also wrote this for an ack. */
    DOUBTED,
    ACKED,
    /** A quorum lacks what the cluster had. */
    LOST,
    /** It came from the cluster, and needs only receipts. */
    UNCONFIRMED;

    /** Whether the cluster is taken to lack it, so that its ack is news. */
    boolean isToBeSent() {
      return this == UNSENT || this == LOST;
    }
  }

  /** By the number that a row holds. */
  private static final List<State> STATES =
      List.of(State.UNSENT, State.DOUBTED, State.ACKED, State.LOST, State.UNCONFIRMED);

  /**
   * One queued item.
   *
   * @param vouchedIn for an unsent item, the generation of a quorum whose word for it came by way
   *     of a shipmate or an earlier listing
   */
  public record Entry(
      Hash space,
      Hash id,
      Kind kind,
      int changes,
      int attachmentBytes,
      boolean isPreview,
      State state,
      @Nullable Hash vouchedIn) {
    public static Entry of(Item item, State state) {
      int bytes = item instanceof AttachmentHeader header ? header.contentBytes() : 0;
      boolean isPreview = item instanceof AttachmentHeader header && header.isPreview();
      return new Entry(
          item.space(), item.id(), kindOf(item), item.changeCount(), bytes, isPreview, state, null);
    }

    private static Kind kindOf(Item item) {
      if (item instanceof Statement) {
        return item.topics().contains(Topic.ACCESS) ? Kind.ACCESS : Kind.CACHE;
      } else if (item instanceof AttachmentHeader) {
        return Kind.ATTACHMENT;
      }
      return item instanceof Notice ? Kind.NOTICE : Kind.BUNDLE;
    }

    public Entry with(State now) {
      return new Entry(space, id, kind, changes, attachmentBytes, isPreview, now, null);
    }

    Entry vouchedIn(@Nullable Hash generation) {
      return new Entry(space, id, kind, changes, attachmentBytes, isPreview, state, generation);
    }

    public boolean isContent() {
      return kind == Kind.BUNDLE || kind == Kind.ATTACHMENT;
    }

    public boolean isToBeSent() {
      return state.isToBeSent();
    }
  }

  private final VerifiedStore verifiedStore;
  private final PublicKey self;
  private final Ahead ahead;
  private final Saved saved;
  private final ReceiptStore receipts;
  private final AttachmentIndex attachments;
  private final AttachmentCache cache;

  /** The document whose attachments go up first. */
  private Topic urgent = Topic.ACCESS;

  public Outbox(
      VerifiedStore verifiedStore, PublicKey self, Supplier<@Nullable ClusterMap> cluster) {
    this.verifiedStore = verifiedStore;
    this.self = self;
    this.ahead = new Ahead(verifiedStore, cluster);
    this.saved = new Saved(verifiedStore, this, self, cluster);
    this.receipts = new ReceiptStore(verifiedStore);
    this.attachments = new AttachmentIndex(verifiedStore);
    this.cache = new AttachmentCache(verifiedStore, attachments, saved, cluster);
  }

  public AttachmentIndex attachments() {
    return attachments;
  }

  public AttachmentCache cache() {
    return cache;
  }

  /** Has a document's attachments go up before any others, also in a sync that is running. */
  public void sendFirst(Topic document) {
    urgent = document;
  }

  public Topic urgent() {
    return urgent;
  }

  /**
   * By kind, and then as they came. Attachments go by their {@link #rank}, and then by author, this
   * device first.
   */
  public List<Entry> inOrderOfUpload(Collection<Entry> entries) {
    record Ranked(Entry entry, int rank, PublicKey payer, long position) {}
    Map<Hash, Set<Hash>> first = new HashMap<>();
    return entries.stream()
        .map(
            entry ->
                new Ranked(
                    entry,
                    rank(entry, first),
                    payer(entry),
                    verifiedStore.store().space(entry.space).position(entry.id)))
        .sorted(
            Comparator.comparing((Ranked one) -> one.entry.kind)
                .thenComparing(Ranked::rank)
                .thenComparing(one -> !one.payer.equals(self))
                .thenComparing(Ranked::payer)
                .thenComparing(one -> one.entry.space)
                .thenComparing(Ranked::position))
        .map(Ranked::entry)
        .collect(toList());
  }

  /** Whose quota an entry may meet: the author's for an attachment that is to be sent. */
  public PublicKey payer(Entry entry) {
    long position =
        entry.kind == Kind.ATTACHMENT && entry.isToBeSent()
            ? verifiedStore.store().space(entry.space).position(entry.id)
            : 0;
    return position != 0
            && verifiedStore.item(entry.space, position) instanceof AttachmentHeader header
        ? header.author()
        : self;
  }

  /** The urgent ones, previews, the rest, and those that need only be confirmed. */
  private int rank(Entry entry, Map<Hash, Set<Hash>> urgentBySpace) {
    if (entry.kind != Kind.ATTACHMENT) {
      return 0;
    } else if (entry.state == State.ACKED) {
      return 3;
    }
    Set<Hash> first =
        urgentBySpace.computeIfAbsent(
            entry.space,
            space ->
                attachments.rows(space, urgent).stream()
                    .map(AttachmentIndex.Row::id)
                    .collect(toSet()));
    return first.contains(entry.id) ? 0 : entry.isPreview ? 1 : 2;
  }

  public ReceiptStore receipts() {
    return receipts;
  }

  public Ahead ahead() {
    return ahead;
  }

  public Saved saved() {
    return saved;
  }

  /** Stores and queues an item that this device made. Its parts must have been added. */
  public void publish(Item item, Batch alsoWrite) {
    addNotices(item);
    verifiedStore.addOwn(item, queue(item, null, attachments.adding(item, true, alsoWrite)));
  }

  /** Stores and queues an item from a shipmate, who may never reach the cluster. */
  public void relay(Verified verified) {
    Item item = verified.item();
    addNotices(item);
    Batch batch = attachments.adding(item, false, new Batch());
    boolean goesUp = !item.isCache() && !(item instanceof AttachmentHeader);
    verifiedStore.admit(verified, goesUp ? queue(item, ahead.listedIn(item), batch) : batch);
  }

  /**
   * Queues an attachment whose last part has come from a shipmate, unless the cluster listed it.
   */
  public void carry(AttachmentHeader header) {
    Hash vouchedIn = saved.takeWordFor(header.id());
    if (!contains(header.space(), header.id())
        && !saved.wasVouchedFor(header.space(), header.id())) {
      if (wasLost(header.space(), header.id())) {
        queueAgain(header.space(), header.id(), State.LOST);
      } else {
        queueAgain(header.space(), header.id(), State.UNSENT, vouchedIn);
      }
    }
  }

  boolean wasLost(Hash space, Hash header) {
    return engine().get(PRIVATE, PrivateRow.LOST_ATTACHMENT.key(space, header)) != null;
  }

  /** Notes which of these headers were once saved, for when their parts come from a shipmate. */
  public void rememberLost(Hash space, PositionSet headers) {
    SpaceStore stored = verifiedStore.store().space(space);
    headers.forEachRun(
        (first, count) -> {
          for (long position = first; position < first + count; position++) {
            Hash id = stored.entry(position).id();
            if (saved.takeWordFor(id) != null || saved.wasVouchedFor(space, id)) {
              engine()
                  .write(
                      new Batch()
                          .put(PRIVATE, PrivateRow.LOST_ATTACHMENT.key(space, id), new byte[0]));
            }
          }
        });
  }

  /** Queues a stored item that the cluster had, but now may not, unless it is queued. */
  public void doubt(Hash space, Hash id) {
    if (!contains(space, id)) {
      queueAgain(space, id, State.DOUBTED);
    }
  }

  /** A quorum has not listed a stored item, so whatever was said of it before no longer counts. */
  public void unlisted(Hash space, Hash id) {
    State state = state(space, id);
    if (state == null || !state.isToBeSent()) {
      queueAgain(space, id, State.DOUBTED);
    }
  }

  /** A quorum lacks an item, and was asked after this entry was read. */
  public void denied(Entry asked) {
    if (asked.vouchedIn != null && asked.equals(entry(asked.space, asked.id))) {
      engine().write(put(new Batch(), asked.vouchedIn(null)));
    }
  }

  /** Has every sync offer a saved item, since no cursor would show that the host has lost it. */
  public void keepOffering(Hash space, Hash id) {
    if (!contains(space, id) && saved.wasVouchedFor(space, id)) {
      queueAgain(space, id, State.ACKED);
    }
  }

  /** Queues the unconfirmed items among these, so that receipts save them. */
  public void confirm(Hash space, BitSet unvouched) {
    saved
        .unconfirmed(space, unvouched)
        .limit(MAX_CONFIRMED_AT_ONCE)
        .collect(toList())
        .forEach(entry -> queueAgain(space, entry.id, State.UNCONFIRMED));
  }

  private void queueAgain(Hash space, Hash id, State state) {
    queueAgain(space, id, state, null);
  }

  private void queueAgain(Hash space, Hash id, State state, @Nullable Hash vouchedIn) {
    long position = verifiedStore.store().space(space).position(id);
    Item item = position == 0 ? null : verifiedStore.item(space, position);
    if (item != null && !item.isCache() && !attachments.lacksParts(item)) {
      addNotices(item);
      engine().write(put(new Batch(), Entry.of(item, state).vouchedIn(vouchedIn)));
      saved.recount(space);
    }
  }

  /** Queues all of a space's access records, since the cluster denies one of them. */
  public void doubtAccessRecords(Hash space) {
    SpaceStore stored = verifiedStore.store().space(space);
    for (long position : stored.positions(Topic.ACCESS, 0, Integer.MAX_VALUE)) {
      doubt(space, stored.entry(position).id());
    }
  }

  /**
   * Makes a damaged notice again from its grant, since only its recipient can fetch it. If no
   * queued grant needs it, it is dropped.
   */
  public @Nullable Item remake(Entry notice) {
    for (Entry entry : entries()) {
      long position = verifiedStore.store().space(entry.space).position(entry.id);
      Item grant =
          entry.kind == Kind.ACCESS && position != 0
              ? verifiedStore.item(entry.space, position)
              : null;
      for (Notice remade : grant == null ? List.<Notice>of() : notices(grant)) {
        if (remade.id().equals(notice.id)) {
          verifiedStore.admit(verifiedStore.verifier().verify(remade), new Batch());
          return remade;
        }
      }
    }
    remove(List.of(notice));
    return null;
  }

  /** Null unless the item is queued. */
  public @Nullable State state(Hash space, Hash id) {
    Entry entry = entry(space, id);
    return entry == null ? null : entry.state;
  }

  public @Nullable Entry entry(Hash space, Hash id) {
    byte[] key = key(space, id);
    byte[] value = engine().get(PRIVATE, key);
    return value == null ? null : decode(key, value);
  }

  public boolean contains(Hash space, Hash id) {
    return engine().get(PRIVATE, key(space, id)) != null;
  }

  /**
   * Call it before queueing the item, so that no crash leaves a grant without its notices. One that
   * is here already is queued too: it may have come from the only replica that has it.
   */
  private void addNotices(Item item) {
    for (Notice notice : notices(item)) {
      verifiedStore.admit(
          verifiedStore.verifier().verify(notice), queue(notice, null, new Batch()));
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

  private Batch queue(Item item, @Nullable Hash vouchedIn, Batch batch) {
    SpaceStore stored = verifiedStore.store().space(item.space());
    if (!stored.knows(item.id())) {
      Receipts.dropOfFreed(engine(), batch, item);
    } else if (stored.holds(item.id()) || contains(item.space(), item.id())) {
      return batch;
    }
    return put(batch, Entry.of(item, State.UNSENT).vouchedIn(vouchedIn));
  }

  /** Counts the bundles, access records and notices that the cluster is taken to lack. */
  public long unsentItems() {
    return unsentItems(Set.of());
  }

  public long unsentItems(Set<Hash> butFor) {
    return entries().stream()
        .filter(e -> e.isToBeSent() && e.kind != Kind.CACHE && !butFor.contains(e.space))
        .count();
  }

  /** Takes one queued attachment. */
  public interface AttachmentVisitor {
    void visit(int bytes, boolean isPreview, boolean isAcked);
  }

  public void forEachAttachment(AttachmentVisitor visitor) {
    entries().stream()
        .filter(entry -> entry.kind == Kind.ATTACHMENT && entry.state != State.UNCONFIRMED)
        .forEach(
            entry -> visitor.visit(entry.attachmentBytes, entry.isPreview, saved.isSaved(entry)));
  }

  boolean holdsUnackedBundles(Hash space) {
    return entries(space).stream()
        .filter(entry -> entry.state != State.UNCONFIRMED && entry.state != State.ACKED)
        .anyMatch(entry -> entry.kind == Kind.BUNDLE);
  }

  /** The bundles of a space that were made here or came from a shipmate, and wait to be listed. */
  public List<Hash> carriedBundles(Hash space) {
    List<Hash> ids = new ArrayList<>();
    entries(space).stream()
        .filter(entry -> entry.kind == Kind.BUNDLE && entry.state != State.UNCONFIRMED)
        .forEach(entry -> ids.add(entry.id));
    return ids;
  }

  /** Whether an item was made here or came from a shipmate, and no complete sync has covered it. */
  public boolean isCarried(Hash space, Hash id) {
    State state = state(space, id);
    return state == State.UNSENT || state == State.ACKED;
  }

  /** Queues an unreadable entry's item again as unacked. */
  public void requeue(byte[] key) {
    Decoder ids = PrivateRow.OUTBOX.parse(key);
    Entry entry = new Entry(ids.hash(), ids.hash(), Kind.BUNDLE, 0, 0, false, State.UNSENT, null);
    long position = verifiedStore.store().space(entry.space).position(entry.id);
    Item item = position == 0 ? null : verifiedStore.item(entry.space, position);
    engine().write(put(new Batch(), item == null ? entry : Entry.of(item, State.UNSENT)));
    saved.recount(entry.space);
  }

  /** The bundles and attachments of a space that the cluster is taken to lack. */
  public Set<Hash> contentToBeSent(Hash space) {
    Set<Hash> ids = new HashSet<>();
    entries(space).stream()
        .filter(entry -> entry.isContent() && entry.isToBeSent())
        .forEach(entry -> ids.add(entry.id));
    return ids;
  }

  /** Forgets items that a salvage has taken out of the store. */
  public void giveUp(Hash space, Set<Hash> ids) {
    List<Entry> entries = entries(space);
    entries.removeIf(entry -> !ids.contains(entry.id));
    remove(entries);
  }

  /** Forgets a space's items, acked or not. */
  public void erase(Hash space) {
    remove(entries(space));
    saved.recount(space);
  }

  void remove(Hash space, Hash id) {
    if (contains(space, id)) {
      engine().write(new Batch().delete(PRIVATE, key(space, id)));
      saved.recount(space);
    }
  }

  public void remove(List<Entry> entries) {
    if (!entries.isEmpty()) {
      Batch batch = new Batch();
      entries.forEach(entry -> batch.delete(PRIVATE, key(entry.space, entry.id)));
      engine().write(batch);
      entries.forEach(entry -> saved.recount(entry.space));
    }
  }

  public Batch put(Batch batch, Entry entry) {
    return batch.put(PRIVATE, key(entry.space, entry.id), encode(entry).toBytes());
  }

  /** Notes that a courier has saved an acked attachment. Any later state replaces the note. */
  public void noteDelivered(Entry attachment, long generation) {
    if (state(attachment.space, attachment.id) == State.ACKED) {
      byte[] row = encode(attachment.with(State.ACKED)).varint(generation + 1).toBytes();
      engine().write(new Batch().put(PRIVATE, key(attachment.space, attachment.id), row));
    }
  }

  public void forgetDeliveryBefore(Entry attachment, long generation) {
    if (deliveredIn(attachment).orElse(generation) < generation) {
      engine().write(put(new Batch(), attachment.with(State.ACKED)));
    }
  }

  public boolean wasDelivered(Entry entry) {
    return entry.kind == Kind.ATTACHMENT && deliveredIn(entry).isPresent();
  }

  /** The cluster's generation when a courier saved it. */
  private OptionalLong deliveredIn(Entry attachment) {
    byte[] acked = encode(attachment.with(State.ACKED)).toBytes();
    byte[] row = engine().get(PRIVATE, key(attachment.space, attachment.id));
    return row != null
            && row.length > acked.length
            && Arrays.equals(Arrays.copyOf(row, acked.length), acked)
        ? OptionalLong.of(
            new Decoder(Arrays.copyOfRange(row, acked.length, row.length)).varint() - 1)
        : OptionalLong.empty();
  }

  private static Encoder encode(Entry entry) {
    Encoder value = new Encoder().string(entry.kind.name()).varint(entry.changes);
    value.u8(STATES.indexOf(entry.state));
    if (entry.kind == Kind.ATTACHMENT) {
      value.varint(entry.attachmentBytes).u8(entry.isPreview ? 1 : 0);
    }
    return entry.vouchedIn == null ? value : value.id(entry.vouchedIn);
  }

  /** All entries, grouped by space. */
  public List<Entry> entries() {
    return scan(PrivateRow.OUTBOX.key());
  }

  public List<Entry> entries(Hash space) {
    return scan(PrivateRow.OUTBOX.key(space));
  }

  private List<Entry> scan(byte[] prefix) {
    List<Entry> entries = new ArrayList<>();
    engine().scan(PRIVATE, prefix, (key, value) -> entries.add(decode(key, value)));
    return entries;
  }

  private static Entry decode(byte[] key, byte[] value) {
    Decoder ids = PrivateRow.OUTBOX.parse(key);
    Decoder in = new Decoder(value);
    Kind kind = Kind.valueOf(in.string());
    int changes = in.varint(Item.MAX_BYTES);
    State state = STATES.get(in.u8());
    int bytes = kind == Kind.ATTACHMENT ? in.varint(Integer.MAX_VALUE) : 0;
    boolean isPreview = kind == Kind.ATTACHMENT && in.remaining() > 0 && in.u8() == 1 && bytes > 0;
    Hash vouchedIn = state == State.UNSENT && in.remaining() == Hash.BYTES ? in.hash() : null;
    return new Entry(ids.hash(), ids.hash(), kind, changes, bytes, isPreview, state, vouchedIn);
  }

  private static byte[] key(Hash space, Hash id) {
    return PrivateRow.OUTBOX.key(space, id);
  }

  private Engine engine() {
    return verifiedStore.store().engine();
  }
}
