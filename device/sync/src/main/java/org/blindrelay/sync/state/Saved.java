package org.blindrelay.sync.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Role;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.ReceiptWalk;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.receipts.Receipts;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.Outbox.State;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an item is saved, for every status, file, freeing and erasure.
 *
 * <p>A quorum's word saves an item, by receipts or by a listing, however it came. Only a quorum's
 * denial, a restore or a move takes that back. The word for an item in the outbox is in its entry,
 * and for a document that came {@link Ahead} in its listing. For any other item it is a position
 * that is <em>vouched</em> for. What is left came from the cluster and may be on one replica alone:
 * it is <em>unconfirmed</em>.
 */
public final class Saved {
  /** Names a mark that lists the vouched positions of this device's log. No source has this id. */
  private static final Hash VOUCHED = Hash.ZERO;

  private static final int MAX_WORDS_AHEAD_OF_PARTS = 16_384;

  /** What is not saved: so many bundles, access records and notices, with so many changes. */
  public record Count(long items, long changes) {
    static final Count NONE = new Count(0, 0);

    Count plus(Count other) {
      return new Count(items + other.items, changes + other.changes);
    }
  }

  /** A space's unconfirmed items up to a position. Counting reads them, so it is done once. */
  private record Counted(long upTo, Count count) {}

  private final VerifiedStore verifiedStore;
  private final Outbox outbox;
  private final PublicKey self;
  private final Supplier<@Nullable ClusterMap> cluster;
  private final Map<Hash, Counted> counted = new HashMap<>();
  private final Set<Hash> granted = new LinkedHashSet<>();
  private long grantedAtVersion = -1;

  /** The spaces that have gained items since they were counted. */
  private final Set<Hash> grown = new HashSet<>();

  /** Any other space is known to have no unconfirmed item. */
  private final Set<Hash> touched = new LinkedHashSet<>();

  /**
   * By header, the generation of a shipmate's receipts that came before the attachment's parts. It
   * saves nothing until they are here, and one that is forgotten leaves the attachment unsent.
   */
  private final Map<Hash, Hash> wordsAheadOfParts = new LruMap<>(MAX_WORDS_AHEAD_OF_PARTS);

  Saved(
      VerifiedStore verifiedStore,
      Outbox outbox,
      PublicKey self,
      Supplier<@Nullable ClusterMap> cluster) {
    this.cluster = cluster;
    this.verifiedStore = verifiedStore;
    this.outbox = outbox;
    this.self = self;
    verifiedStore.observe(this::arrived);
  }

  /** All that the device holds, and that is not saved. */
  public Count unsaved() {
    return unsavedInLogs().plus(unsavedBesideLogs());
  }

  public Count unsaved(Hash space) {
    return unsavedInLog(space).plus(unsavedBesideLog(space));
  }

  /** The part of that which any sync can save. */
  public Count unsavedInLogs() {
    Count count = count(outbox.entries().stream());
    for (Hash space : spacesWithUnconfirmed()) {
      count = count.plus(countUnconfirmed(space));
    }
    return count;
  }

  public Count unsavedInLog(Hash space) {
    return count(outbox.entries(space).stream()).plus(countUnconfirmed(space));
  }

  /**
   * The rest: documents and files that came without their history, and that the host may have lost.
   * Each counts as one change.
   */
  public Count unsavedBesideLog(Hash space) {
    long count = countUnsavedAhead(space) + outbox.cache().countUnsavedLooseFiles(space);
    return new Count(count, count);
  }

  public Count unsavedBesideLogs() {
    Set<Hash> spaces = outbox.cache().spacesWithLooseFiles();
    spaces.addAll(outbox.ahead().spaces());
    return spaces.stream().map(this::unsavedBesideLog).reduce(Count.NONE, Count::plus);
  }

  public long countUnsavedAhead(Hash space) {
    return outbox.ahead().documents(space).stream()
        .filter(document -> isUnsavedAhead(space, document))
        .count();
  }

  /** Whether this may be the last copy of an edit that the log, and so the outbox, lacks. */
  public boolean isUnsavedAhead(Hash space, Topic document) {
    return outbox.ahead().exceedsLogUnless(outbox.ahead()::isVouchedFor, space, document);
  }

  /** Whether a bundle of the log is saved by its document's listing, whatever its position says. */
  public boolean isListedAhead(Hash space, Topic document, Hash bundle) {
    Ahead.Listed listed = outbox.ahead().find(space, document);
    return listed != null
        && listed.ids().contains(bundle)
        && isVouchedFor(listed)
        && !outbox.contains(space, bundle);
  }

  public boolean isVouchedFor(Ahead.Listed listed) {
    return outbox.ahead().isVouchedFor(listed);
  }

  public boolean isSaved(Entry entry) {
    Hash generation = entry.vouchedIn();
    return entry.state() == State.ACKED
        || (generation != null && restores().isPresent(generation, cluster.get()));
  }

  private Count count(Stream<Entry> entries) {
    return entries
        .filter(entry -> entry.kind() != Outbox.Kind.CACHE && !isSaved(entry))
        .map(entry -> new Count(1, entry.changes()))
        .reduce(Count.NONE, Count::plus);
  }

  /** Whether the cluster may have lost anything since the last complete sync. */
  public boolean mayHoldLastCopies() {
    return restores().anySinceLastSync(cluster.get());
  }

  /**
   * Whether a space holds edits, files or decisions that the cluster may never have had, or has
   * lost. This is all that a device can go by that can confirm nothing any more.
   */
  public boolean holdsUnsentWork(Hash space) {
    return unsavedBesideLog(space).items > 0
        || outbox.entries(space).stream()
            .filter(entry -> entry.state() != State.UNCONFIRMED && !isSaved(entry))
            .map(entry -> stored(space).position(entry.id()))
            .anyMatch(position -> position != 0 && isWork(verifiedStore.item(space, position)));
  }

  private boolean isWork(@Nullable Item item) {
    if (item instanceof Statement record) {
      return record.isAccessRecord() && new AccessRecord(record).action().requires() == Role.ADMIN;
    }
    return item instanceof Bundle
        || (item instanceof AttachmentHeader && !outbox.attachments().lacksParts(item));
  }

  /** Whether a space has a document beside its log of which the last sync could not tell. */
  public boolean hasStaleDocuments(Hash space) {
    Ahead ahead = outbox.ahead();
    return ahead.documents(space).stream()
        .anyMatch(document -> ahead.exceedsLogUnless(ahead::isFresh, space, document));
  }

  /** It costs what has happened since the last call, not the number of spaces. */
  public Set<Hash> spacesWithUnconfirmed() {
    listGranted();
    for (Hash space : new ArrayList<>(touched)) {
      if (!granted.contains(space) || countUnconfirmed(space).items == 0) {
        touched.remove(space);
      }
    }
    return new LinkedHashSet<>(touched);
  }

  /** The positions in a space's log of the items that are not saved. It reads none of them. */
  public BitSet unsavedPositions(Hash space) {
    SpaceStore stored = stored(space);
    BitSet unsaved = unvouched(space, 0, stored.end().position());
    List<Entry> entries = outbox.entries(space);
    Map<Hash, Long> recent = new HashMap<>();
    stored
        .log(Math.max(0, stored.end().position() - entries.size()), entries.size())
        .forEach(each -> recent.put(each.id(), each.position()));
    for (Entry entry : entries) {
      Long known = recent.get(entry.id());
      int position = Math.toIntExact(known != null ? known : stored.position(entry.id()));
      unsaved.set(position, !isSaved(entry));
    }
    unsaved.clear(0);
    return unsaved;
  }

  /** Whether any of a space's work is unsaved, or has yet to be covered by a complete sync. */
  public boolean awaitsCluster(Hash space) {
    return outbox.entries(space).stream().anyMatch(entry -> entry.kind() != Outbox.Kind.CACHE)
        || unconfirmed(space).findFirst().isPresent();
  }

  /** The same for a space that is left or not followed, whose saved work stays in the outbox. */
  public boolean awaitsWholeSync(Hash space) {
    PositionSet vouched = vouched(space);
    return unsavedInLog(space).items() > 0
        || outbox.entries(space).stream()
            .filter(entry -> entry.kind() != Outbox.Kind.CACHE)
            .anyMatch(entry -> !vouched.contains(stored(space).position(entry.id())));
  }

  /**
   * The ids of that work, and of headers without their parts that no quorum has vouched for. It
   * leaves out what is queued only by {@link Heads#keepOffering}.
   */
  public Set<Hash> awaitingCluster(Hash space) {
    Set<Hash> ids = new HashSet<>();
    Engine engine = verifiedStore.store().engine();
    boolean isUnread = Coverage.offersHeads(engine, space) || Coverage.isJoining(engine, space);
    outbox.entries(space).stream()
        .filter(entry -> !isUnread || entry.state() != State.ACKED)
        .forEach(entry -> ids.add(entry.id()));
    unvouched(space, 0, stored(space).end().position()).stream()
        .forEach(position -> ids.add(stored(space).entry(position).id()));
    return ids;
  }

  /** For a saved attachment whose parts are about to go. */
  public void stopOffering(Hash space, Hash header) {
    outbox.remove(space, header);
  }

  /** All that no complete sync has covered: the outbox, and what is unconfirmed. */
  public List<Entry> uncovered() {
    List<Entry> entries = outbox.entries();
    spacesEverGranted().forEach(space -> unconfirmed(space).forEach(entries::add));
    return entries;
  }

  /**
   * Entries, not in the outbox, for a space's unconfirmed items. They are read as they are taken.
   */
  private Stream<Entry> unconfirmed(Hash space) {
    return unconfirmed(space, unvouched(space, 0, stored(space).end().position()));
  }

  /** The same among unvouched positions. An item that cannot be read is no copy of anything. */
  Stream<Entry> unconfirmed(Hash space, BitSet unvouched) {
    return unvouched.stream()
        .filter(position -> !isCacheOrQueued(space, stored(space).entry(position).id()))
        .mapToObj(position -> verifiedStore.item(space, position))
        .filter(item -> item != null && !item.isCache() && !(item instanceof Notice))
        .filter(item -> !outbox.attachments().lacksParts(item))
        .map(item -> Entry.of(item, State.UNCONFIRMED));
  }

  private boolean isCacheOrQueued(Hash space, Hash item) {
    return stored(space).isCache(item) || outbox.contains(space, item);
  }

  /** The positions in a range that no quorum has vouched for. */
  public BitSet unvouched(Hash space, long after, long upTo) {
    BitSet positions = new BitSet();
    PositionSet.upTo(upTo, vouched(space))
        .forEachRun((first, count) -> positions.set((int) first, Math.toIntExact(first + count)));
    positions.clear(0, Math.toIntExact(after + 1));
    return positions;
  }

  /** All that the device can have read from the cluster, also those that it has since left. */
  public Set<Hash> spacesEverGranted() {
    listGranted();
    return new LinkedHashSet<>(granted);
  }

  private void listGranted() {
    if (grantedAtVersion != verifiedStore.accessVersion()) {
      granted.clear();
      granted.addAll(Following.everGranted(verifiedStore, self));
      touched.addAll(granted);
      grantedAtVersion = verifiedStore.accessVersion();
    }
  }

  public boolean isSaved(AttachmentIndex.Row attachment) {
    Entry entry = outbox.entry(attachment.space(), attachment.id());
    return entry == null ? wasVouchedFor(attachment.space(), attachment.id()) : isSaved(entry);
  }

  /**
   * Records the word of receipts that a shipmate has passed on, which are of the present
   * generation. They may be the very ones that the host has broken, so they save nothing that was
   * saved before. A position knows no generation, so an attachment that has yet to come gets none.
   */
  public void vouchBy(Hash space, List<ReceiptQuorum> quorums) {
    Hash generation = Restores.generationOf(cluster.get());
    if (quorums.isEmpty() || !restores().isPresent(generation, cluster.get())) {
      return;
    }
    BitSet unsaved = unsavedPositions(space);
    BitSet proved = new BitSet();
    for (ReceiptQuorum quorum : quorums) {
      ReceiptWalk walk = new ReceiptWalk(stored(space), at -> unsaved.get(Math.toIntExact(at)));
      proved.or(walk.proved(quorum, Integer.MAX_VALUE));
      unsaved.andNot(proved);
    }
    Engine engine = verifiedStore.store().engine();
    Batch batch = new Batch();
    PositionSet unqueued = new PositionSet();
    for (int position : proved.stream().toArray()) {
      Hash id = stored(space).entry(position).id();
      Entry entry = outbox.entry(space, id);
      if (entry == null && !outbox.wasLost(space, id)) {
        if (!stored(space).entry(position).isAttachment()
            || !outbox.attachments().lacksParts(verifiedStore.item(space, position))) {
          unqueued.add(position);
        } else if (Receipts.of(engine, id).isEmpty()) {
          wordsAheadOfParts.put(id, generation);
        }
      } else if (entry != null
          && entry.state() == State.UNSENT
          && Receipts.of(engine, id).isEmpty()) {
        outbox.put(batch, entry.vouchedIn(generation));
      }
    }
    if (!batch.writes().isEmpty()) {
      engine.write(batch);
    }
    vouch(space, unqueued);
  }

  /** Returns the generation of a shipmate's word for an attachment, and forgets it. */
  @Nullable Hash takeWordFor(Hash header) {
    return wordsAheadOfParts.remove(header);
  }

  /** Whether a quorum has ever vouched for the item, whatever has been found out since. */
  public boolean wasVouchedFor(Hash space, Hash item) {
    return vouched(space).contains(stored(space).position(item));
  }

  /** Records a quorum's word that it has the items at these positions. */
  public void vouch(Hash space, PositionSet positions) {
    PositionSet all = vouched(space);
    long before = all.size();
    all.addAll(positions);
    if (all.size() > before) {
      save(space, all);
      Counted earlier = counted.get(space);
      if (earlier != null && positions.first() <= earlier.upTo) {
        recount(space);
      }
    }
  }

  /** Takes that word back, and returns whether any of these had it. */
  public boolean unvouch(Hash space, PositionSet positions) {
    long end = stored(space).end().position();
    PositionSet unvouched = PositionSet.upTo(end, vouched(space));
    long before = unvouched.size();
    unvouched.addAll(positions);
    if (unvouched.size() > before) {
      save(space, PositionSet.upTo(end, unvouched));
    }
    return unvouched.size() > before;
  }

  /** Records a quorum's word for items of any spaces. */
  public void vouch(List<Entry> entries) {
    Map<Hash, PositionSet> bySpace = new LinkedHashMap<>();
    for (Entry entry : entries) {
      long position =
          entry.kind() == Outbox.Kind.NOTICE ? 0 : stored(entry.space()).position(entry.id());
      if (position != 0) {
        bySpace.computeIfAbsent(entry.space(), unused -> new PositionSet()).add(position);
      }
    }
    bySpace.forEach(this::vouch);
  }

  /** For a space whose log has been written anew, from items that were all saved. */
  public void vouchForAll(Hash space) {
    vouch(space, PositionSet.upTo(stored(space).end().position(), new PositionSet()));
  }

  /**
   * Rewrites an earlier version's cursor as a list of positions, which can move with their items.
   */
  public void listPositions(Hash space) {
    save(space, vouched(space));
  }

  /** It must be durable, or a kill or a refused call would take back what the user was shown. */
  private void save(Hash space, PositionSet vouched) {
    stored(space).saveMark(VOUCHED, new ReadMark(Cursor.START, vouched), new Batch());
  }

  /** Earlier versions kept a cursor, which stands for all positions up to it. */
  public PositionSet vouched(Hash space) {
    ReadMark mark = stored(space).mark(VOUCHED);
    if (mark == null) {
      return new PositionSet();
    }
    PositionSet all = PositionSet.upTo(mark.cursor().position(), new PositionSet());
    all.addAll(mark.listed());
    return all;
  }

  /** A history that is still coming is nobody's unsaved work. The read that ends it settles it. */
  private Count countUnconfirmed(Hash space) {
    if (Coverage.isJoining(verifiedStore.store().engine(), space)) {
      return Count.NONE;
    }
    Counted earlier = counted.getOrDefault(space, new Counted(0, Count.NONE));
    if (counted.containsKey(space) && !grown.contains(space)) {
      return earlier.count;
    }
    long end = stored(space).end().position();
    Count more = count(unconfirmed(space, unvouched(space, earlier.upTo, end)));
    counted.put(space, new Counted(end, earlier.count.plus(more)));
    grown.remove(space);
    return earlier.count.plus(more);
  }

  /** One that mends an earlier place in the log was left out of the count. */
  private void arrived(Item item) {
    touched.add(item.space());
    Counted earlier = counted.get(item.space());
    if (earlier != null && stored(item.space()).position(item.id()) <= earlier.upTo) {
      recount(item.space());
    } else if (earlier != null) {
      grown.add(item.space());
    }
  }

  /**
   * An attachment was left out of the count while it lacked parts. It also kept the word of a
   * cluster that the device has left, until a sync with the next one.
   */
  public void gotParts(Hash space, Hash header) {
    if (restores().hasRelocated()) {
      PositionSet position = new PositionSet();
      position.add(stored(space).position(header));
      unvouch(space, position);
    }
    touched.add(space);
    Counted earlier = counted.get(space);
    if (earlier != null
        && stored(space).position(header) <= earlier.upTo
        && !wasVouchedFor(space, header)) {
      counted.put(space, new Counted(earlier.upTo, earlier.count.plus(new Count(1, 0))));
    }
  }

  /** Call it when a stored item has entered or left the outbox, or has been redacted. */
  public void recount(Hash space) {
    counted.remove(space);
    touched.add(space);
  }

  /** Forgets what is in memory. */
  public void reload() {
    counted.clear();
    wordsAheadOfParts.clear();
    touched.addAll(granted);
  }

  private Restores restores() {
    return new Restores(verifiedStore.store().engine());
  }

  private SpaceStore stored(Hash space) {
    return verifiedStore.store().space(space);
  }
}
