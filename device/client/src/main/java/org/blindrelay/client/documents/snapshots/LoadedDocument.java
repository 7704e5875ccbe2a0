package org.blindrelay.client.documents.snapshots;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.SnapshotNote;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.snapshots.SnapshotShelf.Use;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.DeadValueFilter;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.sync.state.Ahead;
import org.jspecify.annotations.Nullable;

/**
 * One document in memory, which follows the store.
 *
 * <p>After {@link #refresh} it holds every readable bundle up to the end of the space's log, and
 * every unsealed change, under the current access records. It saves a local snapshot whenever
 * loading it again would otherwise replay much. If it is too large for the heap, it is an {@link
 * Document#outline}.
 */
public final class LoadedDocument {
  private static final int MIN_WORK_PER_SNAPSHOT = 1000;

  /** Large states are saved less often, so that saving costs each change a constant. */
  private static final int SNAPSHOT_BYTES_PER_WORK = 256;

  /** A replay stops for a snapshot after so much work, which frees the ids of its changes. */
  private static final long MAX_UNSAVED_WORK = Footprint.LIMIT / 1024;

  /** Its keys, its source and the empty collections. */
  private static final int FIXED_BYTES = 4 << 10;

  private static final int UNREAD_BYTES = 200;

  public final DocumentSource source;
  private final boolean isOutline;
  private final SnapshotShelf shelf;
  private Replay replay;
  private byte[] accessVersion;
  private long position;

  /** Names the bundles that came ahead of the log. No snapshot is kept of a state with those. */
  private @Nullable Hash listed;

  /** Bundles passed over, each with the epoch whose key it waits for, or ZERO if it is damaged. */
  private final Map<Hash, Hash> unread = new LinkedHashMap<>();

  /** The last change that was applied while unsealed, until its bundle has been seen. */
  private @Nullable Hash lastUnsealed;

  private long snapshotBytes;
  private long workAtSnapshot;
  private boolean keepsSnapshots = true;

  /** Whether this device has made a change since the snapshot. */
  private boolean isEditedHere;

  /** Merges the whole history. No state on the way is right, so it saves only the last. */
  private LoadedDocument(DocumentSource source, DeadValueFilter removals) {
    this.source = source;
    this.isOutline = false;
    this.shelf = new SnapshotShelf(source, Use.LOADING);
    this.accessVersion = source.accessVersion();
    this.listed = listedNow();
    this.replay = new Replay(empty(), source.keys).withoutHeldTips();
    do {
      restart(empty().foreseeing(removals));
      catchUp(Long.MAX_VALUE);
    } while (replay.isSpoiled());
    if (!save()) {
      throw TooLargeException.ofDocument();
    }
  }

  private LoadedDocument(DocumentSource source, boolean isOutline) {
    this.source = source;
    this.isOutline = isOutline;
    this.shelf = new SnapshotShelf(source, isOutline ? Use.OUTLINE : Use.LOADING);
    this.accessVersion = source.accessVersion();
    this.listed = listedNow();
    this.replay = new Replay(empty(), source.keys).withoutHeldTips();
    loadSnapshot();
  }

  /** Loads as much as its snapshot holds. */
  static LoadedDocument saved(DocumentSource source) {
    return new LoadedDocument(source, Oversize.isKnown(source));
  }

  /** Loads its current state. Throws {@link TooLargeException} if not even an outline fits. */
  static LoadedDocument current(DocumentSource source) {
    if (!Oversize.isKnown(source)) {
      try {
        return new LoadedDocument(source, false).refresh();
      } catch (TooLargeException e) {
        LoadedDocument shrunk = shrunk(source);
        if (shrunk != null) {
          return shrunk;
        }
        Oversize.note(source);
      }
    }
    return new LoadedDocument(source, true).refresh();
  }

  /** Loads a document that was too large at some time, or returns null if it still is. */
  private static @Nullable LoadedDocument shrunk(DocumentSource source) {
    try {
      DeadValueFilter removals = DeadValueFilter.of(new StoredPast(source, false));
      return removals.isEmpty() ? null : new LoadedDocument(source, removals);
    } catch (TooLargeException | StoredPast.Unavailable e) {
      return null;
    }
  }

  /** Whether it is an outline, and the whole may fit now that more is held or removed. */
  boolean deservesAnotherTry() {
    return isOutline
        && (!Arrays.equals(accessVersion, source.accessVersion())
            || Oversize.mayHaveShrunk(source, Math.max(0, position)));
  }

  private @Nullable Hash listedNow() {
    Ahead.Listed now = source.listed();
    return now == null ? null : source.isUndecided() ? Hash.ZERO : now.digest();
  }

  private Document empty() {
    Document empty = new Document(source::isName);
    return isOutline ? empty.outline() : empty;
  }

  private boolean loadSnapshot() {
    SnapshotShelf.Saved saved = shelf.load();
    if (saved == null) {
      return false;
    }
    replay = saved.replay();
    snapshotBytes = Math.max(snapshotBytes, saved.bytes());
    workAtSnapshot = replay.work();
    SnapshotNote note = SnapshotNote.decode(saved.note());
    position = note.position();
    lastUnsealed = note.lastUnsealed();
    unread.putAll(note.unread());
    return true;
  }

  public Replay replay() {
    return replay;
  }

  /** What to read. If all its changes are held, they still give it a name and a history. */
  public Document merged() {
    if (replay.merged().changeCount() > 0 || !replay.hasHeld()) {
      return replay.merged();
    }
    Document onlyHeld = empty();
    replay.heldTips().forEach(onlyHeld::apply);
    return onlyHeld;
  }

  /** The held changes in {@link #merged}. */
  public Set<Hash> held() {
    return replay.merged().changeCount() > 0
        ? replay.held()
        : replay.heldTips().stream().map(tip -> tip.id()).collect(Collectors.toSet());
  }

  /** At least its bytes in memory. */
  long bytes() {
    return FIXED_BYTES + (long) UNREAD_BYTES * unread.size() + replay.footprint();
  }

  LoadedDocument refresh() {
    boolean done = false;
    while (!done) {
      done = advance(MAX_UNSAVED_WORK);
    }
    return this;
  }

  /** Refreshes with about that much work at most, and returns whether it was enough. */
  boolean advance(long maxWork) {
    if (!Objects.equals(listed, listedNow())) {
      listed = listedNow();
      restart();
    }
    if (!Arrays.equals(accessVersion, source.accessVersion())) {
      accessVersion = source.accessVersion();
      replay.forgetCopiesInEffect();
      if (replay.hasHeld() || !source.isUntouchedByAccess()) {
        restart();
      }
    }
    boolean done = catchUp(maxWork);
    while (replay.isSpoiled()) {
      restart();
      done = catchUp(Long.MAX_VALUE);
    }
    return saveIfDue() && done;
  }

  /** Applies a change that this device has just committed, without decrypting it again. */
  public void committed(org.blindrelay.merge.Change change) {
    replay.apply(change);
    lastUnsealed = change.id();
    isEditedHere = true;
  }

  /** Throws rather than let a reader take a state that lacks stored changes for the whole. */
  public Document undamaged() {
    if (source.isAccessDamaged()) {
      throw new BlindrelayException(
          "an access record of this space is damaged on this device; sync to repair it");
    }
    unread.forEach(
        (bundle, epoch) -> {
          if (epoch.equals(Hash.ZERO)) {
            throw new BlindrelayException(
                "bundle "
                    + bundle.brief()
                    + " of this document is damaged on this device; sync to repair it. Meanwhile"
                    + " its history still gives the versions that do not need that bundle");
          }
        });
    return merged();
  }

  /** Whether no stored change waits: for a key, a repair, or an earlier change. */
  public boolean hasReadAll() {
    return unread.isEmpty() && !replay.merged().hasWaitingEdits();
  }

  /** Whether every stored change is in effect. */
  public boolean hasMergedAll() {
    return hasReadAll() && !replay.hasHeld() && !replay.hasUnfinishedEdit();
  }

  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (isOutline) {
      warnings.add("its value is too large for this device's memory");
    }
    if (replay.hasUnfinishedEdit()) {
      warnings.add("an import has arrived only in part, and is not shown; sync to get the rest");
    }
    if (unread.isEmpty() && replay.merged().hasWaitingEdits()) {
      warnings.add(
          "some of its edits follow others that have not arrived, and are not shown; sync to get those");
    }
    long damaged = unread.values().stream().filter(Hash.ZERO::equals).count();
    if (damaged > 0) {
      warnings.add(damaged + " of its bundles are damaged on this device; sync to repair them");
    }
    long locked = unread.keySet().stream().filter(this::lacksKeyAndCounts).count();
    if (locked > 0) {
      warnings.add(locked + " of its bundles wait for a key; sync to get it");
    }
    return warnings;
  }

  private boolean lacksKeyAndCounts(Hash bundle) {
    if (Hash.ZERO.equals(unread.get(bundle))) {
      return false;
    }
    Slice slice = source.slice(bundle);
    return slice == null || !source.isHeld(slice);
  }

  private void restart() {
    restart(empty());
  }

  private void restart(Document empty) {
    replay = replay.restart(empty);
    position = 0;
    unread.clear();
    lastUnsealed = null;
    workAtSnapshot = 0;
    isEditedHere = false;
  }

  private boolean catchUp(long maxWork) {
    for (Hash bundle : List.copyOf(unread.keySet())) {
      Hash epoch = unread.getOrDefault(bundle, Hash.ZERO);
      if (epoch.equals(Hash.ZERO) ? source.holds(bundle) : source.keys.key(epoch) != null) {
        unread.remove(bundle);
        take(bundle, source.slice(bundle));
      }
    }
    long start = replay.work();
    position =
        source.visit(
            position,
            (bundle, slice) -> {
              take(bundle, slice);
              return replay.work() - start < maxWork;
            });
    if (position < source.store().end().position()) {
      return false;
    }
    List<Change> unsealed = source.unsealed();
    int known = lastUnsealed == null ? 0 : Slice.indexOf(unsealed, lastUnsealed) + 1;
    source.decryptUnsealed(unsealed.subList(known, unsealed.size())).forEach(this::committed);
    return true;
  }

  private void take(Hash bundle, @Nullable Slice slice) {
    if (slice == null) {
      if (!source.holds(bundle)) {
        unread.put(bundle, Hash.ZERO);
      }
      return;
    }
    isEditedHere |= source.isOwn(slice);
    int known = lastUnsealed == null ? 0 : slice.indexOf(lastUnsealed) + 1;
    if (!replay.add(slice, source.isHeld(slice), known)) {
      unread.put(bundle, slice.epoch());
    } else if (known > 0) {
      lastUnsealed = null;
    }
  }

  /** Returns false if the snapshot could not be read back, so that it must catch up again. */
  private boolean saveIfDue() {
    long due = Math.max(MIN_WORK_PER_SNAPSHOT, snapshotBytes / SNAPSHOT_BYTES_PER_WORK);
    if (!keepsSnapshots || replay.work() - workAtSnapshot < Math.min(due, MAX_UNSAVED_WORK)) {
      return true;
    }
    return save();
  }

  private boolean save() {
    if (listed != null) {
      return true;
    }
    Encoder note = new SnapshotNote(position, lastUnsealed, unread).encode();
    if (isEditedHere && !isOutline) {
      shelf.keepForUndo();
    }
    snapshotBytes = shelf.save(replay, replay.merged().snapshot(), note);
    workAtSnapshot = replay.work();
    if (snapshotBytes > 0) {
      if (!isOutline && merged().changeCount() >= PublishedSnapshots.MIN_CHANGES) {
        Upkeep.markDue(source.shared.verifiedStore().store().engine(), source.address);
      }
      // Frees the old history's memory, and keeps the next snapshot cheap.
      restart();
      keepsSnapshots = loadSnapshot();
    }
    return keepsSnapshots;
  }
}
