package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.Change;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.DocumentKey;

/**
 * A merged document, and which bundles it was made of. It knows no store.
 *
 * <p>A restored device may seal a change twice. The change is in effect if any bundle with it is,
 * whatever their order: if a held copy was applied first, the replay is {@link #isSpoiled spoiled},
 * and must be {@link #restart}ed.
 */
public final class Replay {
  /** An id in one of the sets and maps here. */
  public static final int ID_BYTES = 168;

  /** Reading a bundle costs about as much as replaying this many changes. */
  private static final int BUNDLE_WORK = 8;

  /** So many ids fit in a bundle beside the largest change. */
  private static final int MAX_NAMED_FRONTIER = 1024;

  private final Document merged;
  private final DocumentKeys keys;

  /** The bundle of each head and waiting change, and until the next trim of some others. */
  private final Map<Hash, Hash> bundleOf = new HashMap<>();

  private final NavigableSet<Hash> frontier = new TreeSet<>();
  private final NavigableSet<Hash> held = new TreeSet<>();
  private final Set<Hash> neverHeld = new HashSet<>();
  private final HeldTips tips = new HeldTips();
  private boolean leavesOutTips;
  private int trimAbove = 1024;
  private long bundleCount;
  private boolean spoiled;
  private long appliedChanges;

  public Replay(Document merged, DocumentKeys keys) {
    this.merged = merged;
    this.keys = keys;
  }

  /**
   * Makes it leave out {@link HeldTips}, as one must that is edited. Published snapshots do not.
   */
  public Replay withoutHeldTips() {
    leavesOutTips = true;
    return this;
  }

  /** The held changes that it has left out. */
  public List<org.blindrelay.merge.Change> heldTips() {
    List<org.blindrelay.merge.Change> changes = tips.changes();
    changes.removeIf(change -> !change.held());
    return changes;
  }

  /** Whether it has left out pieces of an edit whose end it lacks. */
  public boolean hasUnfinishedEdit() {
    return tips.changes().stream().anyMatch(tip -> !tip.held() && !merged.contains(tip.id()));
  }

  public Document merged() {
    return merged;
  }

  /** Applies a bundle that was not added before. Returns false, doing nothing, without its key. */
  public boolean add(Slice slice, boolean isHeld) {
    return add(slice, isHeld, 0);
  }

  /** The same, where the first {@code known} changes were applied while they were unsealed. */
  public boolean add(Slice slice, boolean isHeld, int known) {
    if (!apply(slice, isHeld, known)) {
      return false;
    }
    cover(slice);
    return true;
  }

  /** Counts a bundle without applying its changes. */
  public void cover(Slice slice) {
    bundleCount++;
    slice.header().earlierBundles().forEach(frontier::remove);
    frontier.add(slice.bundle());
  }

  /** Applies a bundle's changes without counting the bundle. */
  public boolean apply(Slice slice, boolean isHeld, int known) {
    DocumentKey key = keys.key(slice.epoch());
    if (key == null) {
      return false;
    }
    spoiled |= isHeld && known > 0;
    List<Change> changes = slice.changes();
    var marks = keys.marksOf(slice);
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (i >= known) {
        apply(marks.apply(keys.decrypt(key, change, isHeld && !neverHeld.contains(change.id()))));
      }
    }
    for (int i = 0; i < changes.size(); i++) {
      Hash id = changes.get(i).id();
      boolean isFollowed = i + 1 < changes.size() && changes.get(i + 1).dependencies().contains(id);
      // A waiting change is read again from this bundle, so a copy in effect must win.
      if (isHeld ? !bundleOf.containsKey(id) : !isFollowed || merged.hasWaiting()) {
        bundleOf.put(id, slice.bundle());
      }
    }
    if (bundleOf.size() > trimAbove) {
      trim();
    }
    return true;
  }

  public void apply(org.blindrelay.merge.Change change) {
    if (leavesOutTips) {
      for (org.blindrelay.merge.Change due : tips.offer(change, merged.isOutline())) {
        merge(due.held() && neverHeld.contains(due.id()) ? due.withHeld(false) : due);
        tips.merged(due, merged.hasWaiting());
      }
    } else {
      merge(change);
    }
    if (idBytes() + tips.footprint() > Footprint.LIMIT) {
      throw TooLargeException.ofDocument();
    }
  }

  private void merge(org.blindrelay.merge.Change change) {
    boolean isFirstCopy = merged.applyIfNew(change);
    if (change.held() && isFirstCopy) {
      held.add(change.id());
    } else if (!change.held() && held.contains(change.id())) {
      neverHeld.add(change.id());
      spoiled = true;
    }
    appliedChanges++;
  }

  /** Whether a change was merged, or is a held tip. */
  public boolean contains(Hash change) {
    return tips.ids().contains(change) || merged.contains(change);
  }

  /** The held changes that a new edit would follow. */
  public Set<Hash> held() {
    return Collections.unmodifiableSet(held);
  }

  /** Whether any change was given to it as held. */
  public boolean hasHeld() {
    return !held.isEmpty() || !heldTips().isEmpty();
  }

  public boolean isSpoiled() {
    return spoiled;
  }

  /** Call it when the access records change, since a copy that was in effect may be held now. */
  public void forgetCopiesInEffect() {
    neverHeld.clear();
  }

  /** An empty replay that avoids what spoiled this one. */
  public Replay restart(Document empty) {
    Replay next = new Replay(empty, keys);
    next.neverHeld.addAll(neverHeld);
    next.leavesOutTips = leavesOutTips;
    return next;
  }

  /** The bundles that hold these heads or waiting changes. Unsealed changes have none. */
  public List<Hash> bundlesOf(List<Hash> changes) {
    List<Hash> bundles = new ArrayList<>();
    for (Hash change : changes) {
      Hash bundle = bundleOf.get(change);
      if (bundle != null) {
        bundles.add(bundle);
      }
    }
    return bundles;
  }

  /**
   * The bundles that a change with these dependencies must name. A hostile header may leave out
   * what its changes depend on, so the frontier is named too: an ack then covers the whole past.
   */
  public List<Hash> sourcesOf(List<Hash> dependencies) {
    return withFrontier(bundlesOf(dependencies));
  }

  public List<Hash> withFrontier(List<Hash> bundles) {
    Set<Hash> sources = new TreeSet<>(bundles);
    if (!sources.isEmpty()) {
      frontier.stream().limit(MAX_NAMED_FRONTIER).forEach(sources::add);
    }
    return new ArrayList<>(sources);
  }

  /** The changes that lack a dependency, and the held tips. A snapshot leaves them out. */
  public List<Hash> waiting() {
    List<Hash> ids = new ArrayList<>(tips.ids());
    merged.waiting().forEach(change -> ids.add(change.id()));
    return ids;
  }

  /** The added bundles that no later one names. All the others can be reached from them. */
  public List<Hash> frontier() {
    return List.copyOf(frontier);
  }

  /** Whether a new change would have a past, and could not name the whole frontier. */
  public boolean hasWideFrontier() {
    return frontier.size() > MAX_NAMED_FRONTIER && !merged.heads().isEmpty();
  }

  public long bundleCount() {
    return bundleCount;
  }

  /** A running total of what replaying has cost, counted in changes. */
  public long work() {
    return appliedChanges + BUNDLE_WORK * bundleCount;
  }

  /** At least its bytes in memory. */
  public long footprint() {
    return merged.footprint() + idBytes() + tips.footprint();
  }

  private long idBytes() {
    return ID_BYTES * ((long) bundleOf.size() + frontier.size() + held.size() + neverHeld.size());
  }

  /** Writes what a snapshot of the merged document lacks to become this replay again. */
  public Encoder encode(Encoder out) {
    trim();
    out.varint(bundleCount).ids(frontier).ids(held).varint(bundleOf.size());
    bundleOf.forEach((change, bundle) -> out.id(change).id(bundle));
    return out;
  }

  public static Replay decode(Decoder in, Document merged, DocumentKeys keys) {
    Replay replay = new Replay(merged, keys);
    replay.bundleCount = in.varint();
    replay.frontier.addAll(in.hashes());
    replay.held.addAll(in.hashes());
    for (int left = in.count(); left > 0; left--) {
      replay.bundleOf.put(in.hash(), in.hash());
    }
    return replay;
  }

  private void trim() {
    Set<Hash> needed = new HashSet<>(merged.heads());
    needed.addAll(waiting());
    bundleOf.keySet().retainAll(needed);
    trimAbove = 2 * bundleOf.size() + 1024;
  }
}
