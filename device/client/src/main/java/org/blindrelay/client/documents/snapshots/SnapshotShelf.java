package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * A place in the device's private rows for one snapshot of one document, which the device computed
 * itself. Only sections that changed are rewritten. It is a cache: whatever is wrong with it, the
 * history is replayed instead.
 */
public final class SnapshotShelf {
  /** What a snapshot is kept for. */
  public enum Use {
    /** Loading: the newest state, unsealed changes included. */
    LOADING(0),
    /** Checking and making published snapshots: the state that the last one should have had. */
    AUDITING(1),
    /** Loading all but the value of a document that is too large for the heap. */
    OUTLINE(2),
    /**
     * Undoing: the last state for loading that one of this device's edits followed. The two share
     * their sections.
     */
    UNDOING(3);

    final int tag;

    Use(int tag) {
      this.tag = tag;
    }
  }

  /** A loaded snapshot, with the note that was saved beside it and the bytes that were read. */
  public record Saved(Replay replay, Decoder note, int bytes) {}

  private final DocumentSource source;
  private final Engine engine;
  private final Use use;

  public SnapshotShelf(DocumentSource source, Use use) {
    this.source = source;
    this.engine = source.shared.verifiedStore().store().engine();
    this.use = use;
  }

  /** Whether a document has a snapshot for loading, even an outdated one. */
  static boolean exists(Engine engine, Address document) {
    return engine.getUnlessDamaged(PRIVATE, rootKey(document, Use.LOADING)) != null;
  }

  /**
   * Returns null if there is none of this version, or if other bundles of the document may be held
   * now than were then.
   */
  public @Nullable Saved load() {
    byte[] row = engine.getUnlessDamaged(PRIVATE, rootKey());
    if (row == null || source.listed() != null) {
      return null;
    }
    Decoder in = new Decoder(row);
    List<Hash> sections = in.hashes();
    boolean isOutdated = !Arrays.equals(in.bytes(), source.accessVersion());
    int rest = row.length - in.remaining();
    byte[] root = in.bytes();
    if (root.length == 0
        || root[0] != Snapshot.VERSION
        || (isOutdated && (use == Use.AUDITING || !source.isUntouchedByAccess()))) {
      return null;
    }
    Document merged = Document.load(root, this::section, source::isName);
    Replay replay = Replay.decode(in, use == Use.OUTLINE ? merged.outline() : merged, source.keys);
    if (isOutdated && replay.hasHeld()) {
      return null;
    } else if (isOutdated && engine.hasRoom()) {
      Encoder renewed = new Encoder().ids(sections).bytes(source.accessVersion());
      renewed.raw(Arrays.copyOfRange(row, rest, row.length));
      engine.write(Batch.recomputable().put(PRIVATE, rootKey(), renewed.toBytes()));
    }
    if (use != Use.AUDITING) {
      replay.withoutHeldTips();
    }
    List<Hash> leftOut = new ArrayList<>(in.hashes());
    leftOut.sort(Comparator.comparingLong(source.store()::position));
    for (Hash bundle : leftOut) {
      Slice slice = source.slice(bundle);
      if (slice == null || !replay.apply(slice, source.isHeld(slice), 0)) {
        return null;
      }
    }
    return new Saved(replay, in, row.length);
  }

  /** Replaces the snapshot, if the disk has room. Returns the bytes written. */
  long save(Replay replay, Snapshot snapshot, Encoder note) {
    List<Hash> waiting = replay.waiting();
    List<Hash> waitingBundles = replay.bundlesOf(waiting);
    if (waitingBundles.size() < waiting.size() || !engine.hasRoom()) {
      return 0;
    }
    Batch batch = Batch.recomputable();
    Set<Hash> stored = storedSections(use);
    Set<Hash> kept = use == Use.LOADING ? storedSections(Use.UNDOING) : new HashSet<>();
    long bytes = 0;
    for (Hash digest : new TreeSet<>(snapshot.sections())) {
      if (kept.add(digest) && !stored.contains(digest)) {
        byte[] section = snapshot.section(digest);
        batch.put(PRIVATE, sectionKey(digest), section);
        bytes += section.length;
      }
    }
    deleteSections(batch, stored, kept);
    Encoder row = new Encoder().ids(snapshot.sections()).bytes(source.accessVersion());
    replay.encode(row.bytes(snapshot.root())).ids(new TreeSet<>(waitingBundles));
    engine.write(batch.put(PRIVATE, rootKey(), row.raw(note.toBytes()).toBytes()));
    return bytes + row.size();
  }

  /** Makes the snapshot for loading, which is about to be replaced, the one for undoing. */
  void keepForUndo() {
    byte[] row = engine.getUnlessDamaged(PRIVATE, rootKey());
    if (row != null && engine.hasRoom()) {
      Batch batch = Batch.recomputable();
      deleteSections(batch, storedSections(Use.UNDOING), sectionsOf(row));
      engine.write(batch.put(PRIVATE, rootKey(source.address, Use.UNDOING), row));
    }
  }

  /** Forgets a snapshot that turned out to be damaged, and any that shares its sections. */
  void discard() {
    Batch batch = Batch.recomputable();
    for (Use each : use == Use.LOADING ? List.of(use, Use.UNDOING) : List.of(use)) {
      deleteSections(batch, storedSections(each), Set.of());
      batch.delete(PRIVATE, rootKey(source.address, each));
    }
    engine.write(batch);
  }

  private void deleteSections(Batch batch, Set<Hash> sections, Set<Hash> kept) {
    sections.stream()
        .filter(digest -> !kept.contains(digest))
        .forEach(digest -> batch.delete(PRIVATE, sectionKey(digest)));
  }

  private Set<Hash> storedSections(Use of) {
    return sectionsOf(engine.getUnlessDamaged(PRIVATE, rootKey(source.address, of)));
  }

  private static Set<Hash> sectionsOf(byte @Nullable [] row) {
    return row == null ? new HashSet<>() : new HashSet<>(new Decoder(row).hashes());
  }

  private byte[] section(Hash digest) {
    byte[] section = engine.getUnlessDamaged(PRIVATE, sectionKey(digest));
    if (section == null) {
      throw new FormatException("a section of a local snapshot is unreadable");
    }
    return section;
  }

  private byte[] rootKey() {
    return rootKey(source.address, use);
  }

  private static byte[] rootKey(Address document, Use use) {
    return document.begin(PrivateRow.SNAPSHOT).u8(use.tag).toBytes();
  }

  private byte[] sectionKey(Hash digest) {
    Use owner = use == Use.UNDOING ? Use.LOADING : use;
    return source.address.begin(PrivateRow.SECTION).u8(owner.tag).id(digest).toBytes();
  }
}
