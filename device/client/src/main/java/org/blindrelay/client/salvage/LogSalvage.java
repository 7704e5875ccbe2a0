package org.blindrelay.client.salvage;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.client.documents.BacklogSalvage;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.LogRepair;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Mends one space's log: writes its index anew from its bodies, and gives up what keeps later work
 * from being saved.
 *
 * <p>That is a bundle which cannot be read, and which nothing shows the cluster to have. Every
 * bundle that needs it goes with it, and their changes go to {@link BacklogSalvage}. A change keeps
 * its id in a new bundle, so nothing doubles if the old ones turn up after all.
 */
final class LogSalvage {

  private final Workspace workspace;
  private final Engine engine;
  private final Hash space;
  private final List<String> notes = new ArrayList<>();
  private final LogRepair log;
  private final Set<Hash> unsent;

  /** The positions of items whose ids are all that is left. */
  private final Map<Long, Hash> unreadable = new TreeMap<>();

  /** What unsent items need and the log lacks, to the first position that needs it. */
  private final Map<Hash, Long> lacking = new HashMap<>();

  private final Set<Hash> onCluster = new HashSet<>();
  private final Set<Hash> givenUp = new HashSet<>();
  private final List<Long> withUnsentParts = new ArrayList<>();
  private final Set<Topic> withLostChunks = new LinkedHashSet<>();
  private final Set<Hash> givenUpFiles = new HashSet<>();
  private final Set<Hash> damagedPartsOfNoItem = new HashSet<>();

  /** Two headers may name one file. */
  private final Set<Hash> givenUpParts = new HashSet<>();

  private final List<Long> dropped = new ArrayList<>();

  /** The end of what is rightly indexed. */
  private Cursor sound = Cursor.START;

  private boolean hasDamagedParts;
  private long last;
  private int faults;

  LogSalvage(Workspace workspace, Hash space) {
    this.workspace = workspace;
    this.engine = workspace.engine;
    this.space = space;
    this.log = new LogRepair(workspace.verifiedStore.store(), space);
    this.unsent = workspace.outbox.contentToBeSent(space);
  }

  List<String> notes() {
    return notes;
  }

  /** How many rows it found damaged. */
  int faults() {
    return faults;
  }

  /** Returns whether it wrote some of the log anew, so that nothing may name its positions. */
  boolean run() {
    survey();
    withUnsentParts.forEach(position -> giveUpChunks(requireNonNull(log.item(position))));
    boolean indexed = sound.position() == last && sound.equals(stored().end());
    if (!indexed) {
      faults++;
      notes.add("its index was wrong, and is made again; sync to get whatever it had lost");
    }
    PositionSet vouched = workspace.outbox.saved().vouched(space);
    long first = chooseWhatToGiveUp(vouched, indexed);
    boolean rewrites = !indexed || !givenUp.isEmpty();
    if (rewrites) {
      long kept = log.hasMoved() ? 0 : Math.min(first - 1, sound.position());
      if (!givenUp.isEmpty()) {
        giveUp(damagedPartsOfNoItem);
      }
      rewrite(kept == 0 ? Cursor.START : stored().entry(kept).after(), vouched);
    } else {
      unreadable.values().forEach(stored()::markDamaged);
    }
    long toFetch = unreadable.values().stream().filter(id -> !givenUp.contains(id)).count();
    if (toFetch > 0) {
      faults += (int) toFetch;
      notes.add(toFetch + " stored items cannot be read; a sync fetches them if anyone has them");
    }
    return rewrites;
  }

  private SpaceStore stored() {
    return workspace.verifiedStore.store().space(space);
  }

  private void survey() {
    Set<Hash> readable = new HashSet<>();
    stored().damage(Integer.MAX_VALUE).stream()
        .filter(Store.Damage::isPart)
        .forEach(damage -> damagedPartsOfNoItem.add(damage.id()));
    hasDamagedParts = !damagedPartsOfNoItem.isEmpty();
    for (Item item; (item = log.item(last + 1)) != null || last < stored().end().position(); ) {
      long position = ++last;
      LogEntry entry = log.entry(position);
      if (sound.position() == position - 1
          && entry != null
          && entry.after().equals(sound.then(entry.id()))
          && (item == null || log.agree(entry, item))) {
        sound = entry.after();
      }
      if (item != null) {
        if (sound.position() < position) {
          readable.add(item.id());
        }
        noteNeeds(item, position, readable);
      } else if (entry != null) {
        unreadable.put(position, entry.id());
      }
    }
    lacking.keySet().removeIf(readable::contains);
    for (Hash bundle : unsent) {
      if (!stored().knows(bundle) && !readable.contains(bundle)) {
        lacking.putIfAbsent(bundle, last + 1);
      }
    }
  }

  private void noteNeeds(Item item, long position, Set<Hash> readable) {
    boolean isUnsent = unsent.contains(item.id());
    if (!damagedPartsOfNoItem.isEmpty()) {
      workspace.verifiedStore.reachableParts(item).forEach(damagedPartsOfNoItem::remove);
    }
    if ((isUnsent && !item.parts().isEmpty()) || (hasDamagedParts && isAwaitedInVain(item))) {
      withUnsentParts.add(position);
    }
    for (Hash need : item.isCache() ? List.<Hash>of() : item.needs()) {
      long at = stored().position(need);
      boolean isHere = at == 0 ? readable.contains(need) : !unreadable.containsKey(at);
      if (!isHere && !isUnsent) {
        onCluster.add(need);
      } else if (!isHere && at == 0 && isBundleOf(item, need)) {
        lacking.putIfAbsent(need, position);
      }
    }
  }

  /**
   * An attachment that was given up, or never came whole. Every sync would wait for a chunk of it
   * that is marked damaged, though nothing shows the cluster to have it.
   */
  private boolean isAwaitedInVain(Item item) {
    if (!(item instanceof AttachmentHeader) || workspace.outbox.contains(space, item.id())) {
      return false;
    }
    List<Hash> missing = workspace.verifiedStore.missingParts(item);
    return missing.stream().anyMatch(stored()::isDamaged)
        && missing.stream().anyMatch(part -> stored().partChildren(part) == null)
        && !workspace.outbox.saved().wasVouchedFor(space, item.id());
  }

  private static boolean isBundleOf(Item item, Hash need) {
    return item instanceof Bundle bundle && bundle.header().earlierBundles().contains(need);
  }

  /**
   * Returns the first position that this affects. What a wrong index has lost is first left for a
   * sync to bring, unless it is known to be unsent.
   */
  private long chooseWhatToGiveUp(PositionSet vouched, boolean indexed) {
    Map<Hash, Long> candidates = new HashMap<>(lacking);
    candidates.keySet().removeIf(id -> !indexed && !unsent.contains(id));
    List<Long> records = stored().positions(Topic.ACCESS, 0, Integer.MAX_VALUE);
    unreadable.forEach(
        (position, id) -> {
          boolean neverSaved = !vouched.contains(position) && !workspace.outbox.contains(space, id);
          if (unsent.contains(id) || (neverSaved && !records.contains(position))) {
            candidates.put(id, position);
          }
        });
    candidates.keySet().removeAll(onCluster);
    givenUp.addAll(candidates.keySet());
    faults += candidates.size();
    if (!candidates.isEmpty()) {
      notes.add(
          (candidates.size() + " bundles of edits cannot be read, and were not known to be saved.")
              + " They are given up; those that a server or a shipmate has come back with a sync");
    }
    return candidates.values().stream().min(Long::compare).orElse(last + 1);
  }

  private void rewrite(Cursor kept, PositionSet vouched) {
    for (long position = kept.position() + 1; position <= last; position++) {
      Item item = log.item(position);
      if (item != null) {
        engine.write(new Batch().put(PRIVATE, asideKey(position), item.encoded()));
      } else if (!unreadable.containsKey(position) && log.entry(position) != null) {
        throw new StoreException("the disk fails now and then; copy the device to another first");
      }
    }
    log.cut(kept, unreadable.keySet());
    PositionSet stillVouched = new PositionSet();
    for (long position = 1; position <= last; position++) {
      long now = position <= kept.position() ? position : addAgain(position);
      if (now != 0 && vouched.contains(position)) {
        stillVouched.add(now);
      }
    }
    unreadable.values().stream().filter(stored()::knows).forEach(stored()::markDamaged);
    workspace.outbox.giveUp(space, givenUp);
    givenUp.forEach(id -> workspace.coverage.dropBare(new Coverage.Bare(space, id)));
    workspace.reload();
    workspace.outbox.saved().vouch(space, stillVouched);
  }

  /** Returns the new position of what was at this one, or 0. */
  private long addAgain(long position) {
    Item item = aside(position);
    Hash id = item != null ? item.id() : unreadable.get(position);
    if (id == null || givenUp.contains(id) || stored().holds(id)) {
      return 0;
    } else if (item == null) {
      log.addUnreadable(id, position);
    } else if (item.needs().stream().anyMatch(givenUp::contains)) {
      givenUp.add(id);
      dropped.add(position);
    } else {
      stored().add(workspace.verifiedStore.verifier().verify(item), new Batch());
    }
    return stored().position(id);
  }

  /** The readable bundles that went with what was given up, in order. Read them once. */
  Iterable<Bundle> dropped() {
    return () ->
        dropped.stream()
            .map(this::aside)
            .filter(Bundle.class::isInstance)
            .map(Bundle.class::cast)
            .iterator();
  }

  /** Every bundle that was given up, readable or not. */
  Set<Hash> givenUp() {
    return givenUp;
  }

  /** Call it when {@link #dropped} has been read. */
  void finish() {
    Deletion.inPages(engine, PRIVATE, PrivateRow.SET_ASIDE.key(space));
  }

  private @Nullable Item aside(long position) {
    byte[] body = engine.get(PRIVATE, asideKey(position));
    return body == null ? null : Item.parseStored(space, body);
  }

  private byte[] asideKey(long position) {
    return PrivateRow.SET_ASIDE.begin(space).varint(position).toBytes();
  }

  /**
   * A sync uploads a bundle without the chunks that are absent, but waits for damaged ones. It
   * leaves out an attachment that lacks some.
   */
  private void giveUpChunks(Item item) {
    List<Hash> parts = workspace.verifiedStore.reachableParts(item);
    List<Hash> lost = giveUp(parts);
    faults += lost.size();
    givenUpParts.addAll(lost);
    if (parts.stream().anyMatch(givenUpParts::contains)) {
      if (item instanceof AttachmentHeader header) {
        workspace.outbox.giveUp(space, Set.of(header.id()));
        unsent.remove(header.id());
        withLostChunks.add(header.document());
        givenUpFiles.add(AttachmentIndex.contentOf(header.parts()));
      } else {
        engine.write(workspace.coverage.putBare(new Batch(), new Coverage.Bare(space, item.id())));
        withLostChunks.addAll(item.topics());
      }
    }
    if (!lost.isEmpty()) {
      notes.add(lost.size() + " chunks of unsynced attachments cannot be read, and are given up");
    }
  }

  /** Deletes those of the parts that cannot be read, and returns them. */
  private List<Hash> giveUp(Collection<Hash> parts) {
    List<Hash> lost = new ArrayList<>(parts);
    lost.removeIf(part -> stored().part(part) != null || !stored().isDamaged(part));
    lost.forEach(new PartUses(workspace.verifiedStore.store(), space)::drop);
    return lost;
  }

  /** The documents that may have an attachment which was given up. */
  Set<Topic> withLostChunks() {
    return withLostChunks;
  }

  /** The contents of the headers that were given up for a lost chunk. */
  Set<Hash> givenUpFiles() {
    return givenUpFiles;
  }
}
