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
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.Outbox.State;

/**
 * Says whether an item is saved, for every status, file, freeing and erasure.
 *
 * <p>An item in the outbox is saved only while its entry is acked. Any other is saved only if a
 * quorum has <em>vouched</em> for it, by listing it or by receipts. What is left came from the
 * cluster and may be on one replica alone: it is <em>unconfirmed</em>.
 */
public final class Saved {
  /** Names a mark that lists the vouched positions of this device's log. No source has this id. */
  private static final Hash VOUCHED = Hash.ZERO;

  /** What is not saved: so many bundles, access records and notices, with so many changes. */
  public record Count(long items, long changes) {
    static final Count NONE = new Count(0, 0);

    Count plus(Count other) {
      return new Count(items + other.items, changes + other.changes);
    }

    static Count of(Stream<Entry> entries) {
      return entries
          .filter(entry -> entry.state() != State.ACKED && entry.kind() != Outbox.Kind.CACHE)
          .map(entry -> new Count(1, entry.changes()))
          .reduce(NONE, Count::plus);
    }
  }

  /** A space's unconfirmed items up to a position. Counting reads them, so it is done once. */
  private record Counted(long upTo, Count count) {}

  private final VerifiedStore verifiedStore;
  private final Outbox outbox;
  private final PublicKey self;
  private final Map<Hash, Counted> counted = new HashMap<>();
  private final Set<Hash> granted = new LinkedHashSet<>();
  private long grantedAtVersion = -1;

  /** The spaces that have gained items since they were counted. */
  private final Set<Hash> grown = new HashSet<>();

  /** Any other space is known to have no unconfirmed item. */
  private final Set<Hash> touched = new LinkedHashSet<>();

  Saved(VerifiedStore verifiedStore, Outbox outbox, PublicKey self) {
    this.verifiedStore = verifiedStore;
    this.outbox = outbox;
    this.self = self;
    verifiedStore.observe(this::arrived);
  }

  /** All that the device holds, and that is not saved. */
  public Count unsaved() {
    Count count = Count.of(outbox.entries().stream());
    for (Hash space : spacesWithUnconfirmed()) {
      count = count.plus(countUnconfirmed(space));
    }
    return count;
  }

  public Count unsaved(Hash space) {
    return Count.of(outbox.entries(space).stream()).plus(countUnconfirmed(space));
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
      unsaved.set(position, entry.state() != State.ACKED);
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
    return unsaved(space).items() > 0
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
    State state = outbox.state(attachment.space(), attachment.id());
    return state == null
        ? wasVouchedFor(attachment.space(), attachment.id())
        : state == State.ACKED;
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
      stored(space).saveMark(VOUCHED, new ReadMark(Cursor.START, all));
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
      stored(space).saveMark(VOUCHED, new ReadMark(Cursor.START, PositionSet.upTo(end, unvouched)));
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
    stored(space).saveMark(VOUCHED, new ReadMark(Cursor.START, vouched(space)));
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
    Count more = Count.of(unconfirmed(space, unvouched(space, earlier.upTo, end)));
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
    if (new Restores(verifiedStore.store().engine()).hasRelocated()) {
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
    touched.addAll(granted);
  }

  private SpaceStore stored(Hash space) {
    return verifiedStore.store().space(space);
  }
}
