package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Document;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/**
 * One document in memory, which follows the store.
 *
 * <p>After {@link #refresh} it holds every readable bundle up to the end of the space's log, and
 * every unsealed change, under the current access records. It saves a local snapshot whenever
 * loading it again would otherwise replay much.
 */
final class LoadedDocument {
  private static final int MIN_WORK_PER_SNAPSHOT = 1000;

  /** Large states are saved less often, so that saving costs each change a constant. */
  private static final int SNAPSHOT_BYTES_PER_WORK = 256;

  private static final int FIXED_BYTES = 8 << 10;

  final DocumentSource source;
  private final SnapshotShelf shelf;
  private Replay replay;
  private byte[] accessVersion;
  private long position;

  /** Bundles passed over, each with the epoch whose key it waits for, or ZERO if it is damaged. */
  private final Map<Hash, Hash> unread = new LinkedHashMap<>();

  /** The last change that was applied while unsealed, until its bundle has been seen. */
  private @Nullable Hash lastUnsealed;

  private long snapshotBytes;
  private long workAtSnapshot;

  LoadedDocument(DocumentSource source) {
    this.source = source;
    this.shelf = new SnapshotShelf(source, SnapshotShelf.Use.LOADING);
    this.accessVersion = source.accessVersion();
    this.replay = new Replay(new Document(source::isName), source.keys);
    loadSnapshot();
  }

  private void loadSnapshot() {
    SnapshotShelf.Saved saved = shelf.load();
    if (saved == null) {
      return;
    }
    replay = saved.replay();
    snapshotBytes = Math.max(snapshotBytes, saved.bytes());
    workAtSnapshot = replay.work();
    SnapshotNote note = SnapshotNote.decode(saved.note());
    position = note.position();
    lastUnsealed = note.lastUnsealed();
    unread.putAll(note.unread());
  }

  Replay replay() {
    return replay;
  }

  Document merged() {
    return replay.merged();
  }

  /** About how much memory this takes. */
  long bytes() {
    return FIXED_BYTES + 4 * snapshotBytes + replay.appliedBytes();
  }

  void refresh() {
    advance(Long.MAX_VALUE);
  }

  /** Refreshes with about that much work at most, and returns whether it was enough. */
  boolean advance(long maxWork) {
    if (!Arrays.equals(accessVersion, source.accessVersion())) {
      accessVersion = source.accessVersion();
      restart();
    }
    boolean done = catchUp(maxWork);
    while (replay.isSpoiled()) {
      restart();
      done = catchUp(Long.MAX_VALUE);
    }
    saveIfDue();
    return done;
  }

  /** Applies a change that this device has just committed, without decrypting it again. */
  void committed(org.blindrelay.merge.Change change) {
    replay.apply(change);
    lastUnsealed = change.id();
  }

  /** Throws rather than let a reader take a state that lacks stored changes for the whole. */
  Document undamaged() {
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

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    long damaged = unread.values().stream().filter(Hash.ZERO::equals).count();
    if (damaged > 0) {
      warnings.add(damaged + " of its bundles are damaged on this device; sync to repair them");
    }
    if (damaged < unread.size()) {
      warnings.add((unread.size() - damaged) + " of its bundles wait for a key; sync to get it");
    }
    return warnings;
  }

  private void restart() {
    replay = replay.restart(new Document(source::isName));
    position = 0;
    unread.clear();
    lastUnsealed = null;
    workAtSnapshot = 0;
  }

  private boolean catchUp(long maxWork) {
    for (Hash bundle : List.copyOf(unread.keySet())) {
      Hash epoch = unread.getOrDefault(bundle, Hash.ZERO);
      if (epoch.equals(Hash.ZERO) ? source.store().holds(bundle) : source.keys.key(epoch) != null) {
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
    for (Change change : unsealed.subList(known, unsealed.size())) {
      DocumentKey key = source.keys.key(change.context().epoch());
      if (key != null) {
        committed(source.keys.decrypt(key, change, false));
      }
    }
    return true;
  }

  private void take(Hash bundle, @Nullable Slice slice) {
    if (slice == null) {
      if (!source.store().holds(bundle)) {
        unread.put(bundle, Hash.ZERO);
      }
      return;
    }
    int known = lastUnsealed == null ? 0 : slice.indexOf(lastUnsealed) + 1;
    if (!replay.add(slice, source.isHeld(slice), known)) {
      unread.put(bundle, slice.epoch());
    } else if (known > 0) {
      lastUnsealed = null;
    }
  }

  private void saveIfDue() {
    long due = Math.max(MIN_WORK_PER_SNAPSHOT, snapshotBytes / SNAPSHOT_BYTES_PER_WORK);
    if (replay.work() - workAtSnapshot >= due) {
      Encoder note = new SnapshotNote(position, lastUnsealed, unread).encode();
      snapshotBytes = shelf.save(replay, merged().snapshot(), note);
      workAtSnapshot = replay.work();
      if (snapshotBytes > 0) {
        if (merged().changeCount() >= PublishedSnapshots.MIN_CHANGES) {
          Upkeep.markDue(source.shared.holdings().store().engine(), source.address);
        }
        loadSnapshot(); // Frees the old history's memory, and keeps the next snapshot cheap.
      }
    }
  }
}
