package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.SnapshotInfo.Verdict;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.snapshots.SnapshotBody.Setting;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Audits and replaces one document's published snapshots, on a device that holds its history.
 *
 * <p>Nothing of another device's snapshot is ever used here: it is computed again from the bundles
 * that it covers, and the two are compared. The result is kept, so that the next audit replays only
 * what came since.
 */
public final class PublishedSnapshots {
  /** A shorter history is fetched whole. */
  public static final int MIN_CHANGES = 10_000;

  private static final int MIN_UNCOVERED_CHANGES = 1000;
  private static final int TYPICAL_CHANGE_BYTES = 64;
  private static final int MAX_FRONTIER_BUNDLES = 4096;

  /** What planning a replay keeps of each bundle. */
  private static final int POSITION_BYTES = 160;

  private final DocumentSource source;
  private final Engine engine;
  private final SnapshotShelf shelf;

  /** Once one replay has stopped short, no other starts: it could undo the progress kept. */
  private boolean stopped;

  private boolean paused;

  /**
   * The epochs whose held bundles the snapshot in hand covers unread, for its maker lacks the key.
   */
  private final Set<Hash> locked = new TreeSet<>();

  private @Nullable Bookmark earlier;
  private @Nullable Bookmark bookmark;

  public PublishedSnapshots(DocumentSource source) {
    this(source, null);
  }

  /** Goes on from another object's {@link #bookmark}, if that still fits, and uses it up. */
  PublishedSnapshots(DocumentSource source, @Nullable Bookmark earlier) {
    this.earlier = earlier;
    this.source = source;
    this.engine = source.shared.verifiedStore().store().engine();
    this.shelf = new SnapshotShelf(source, SnapshotShelf.Use.AUDITING);
  }

  /** The latest to arrive, newest first. */
  public List<SnapshotInfo> list() {
    List<SnapshotInfo> list = new ArrayList<>();
    for (Statement statement : newest()) {
      SnapshotHeader header = header(statement);
      String author = source.nameOf(statement.author());
      long changes = header == null ? 0 : header.changeCount();
      list.add(new SnapshotInfo(statement.id(), author, changes, verdict(statement)));
    }
    return list;
  }

  /** Audits what it can, oldest first. Returns false if something must wait for a key or repair. */
  boolean audit() {
    List<Statement> newest = newest();
    boolean done = true;
    for (int i = newest.size() - 1; i >= 0; i--) {
      Statement statement = newest.get(i);
      if (verdict(statement) == Verdict.UNCHECKED) {
        Verdict verdict = check(statement);
        done &= verdict != Verdict.UNCHECKED;
        if (verdict != Verdict.UNCHECKED) {
          byte[] row = {(byte) (verdict == Verdict.TRUE ? 1 : 0)};
          engine.write(new Batch().put(PRIVATE, verdictKey(statement), row));
        }
      }
    }
    return done;
  }

  /** Whether a device that fetched the document now would get a bad snapshot, or a long tail. */
  boolean isBehind(long changeCount) {
    if (changeCount < MIN_CHANGES) {
      return false;
    }
    // Otherwise devices of two versions would replace each other's snapshots without end.
    List<Statement> newest = new ArrayList<>(newest());
    newest.removeIf(statement -> !SnapshotHeader.isOfThisVersion(statement));
    if (newest.isEmpty() || verdict(newest.get(0)) != Verdict.TRUE) {
      return true;
    }
    SnapshotHeader header = SnapshotHeader.of(newest.get(0));
    long worthwhile = header.manifest().bytes() / TYPICAL_CHANGE_BYTES;
    return changeCount - header.changeCount() >= Math.max(MIN_UNCOVERED_CHANGES, worthwhile);
  }

  /** Queues a snapshot of every stored bundle, and returns whether it could. */
  public boolean publish(ChangeContext context, Signer signer) {
    locked.clear();
    Replay replay = replay(Hash.ZERO, List::of);
    if (replay == null || hidesWork(replay) || replay.frontier().size() > MAX_FRONTIER_BUNDLES) {
      return false;
    }
    Snapshot snapshot = replay.merged().snapshot();
    keep(replay, snapshot);
    long waiting = replay.merged().waiting().stream().mapToLong(Change::footprint).sum();
    if (snapshot.root().length + waiting > SnapshotBody.MAX_BLOB_BYTES / 2) {
      return false;
    }
    SpaceStore store = source.store();
    SnapshotBody body =
        SnapshotBody.write(
            replay,
            snapshot,
            Objects.requireNonNull(setting(context.epoch())),
            part -> {
              if (!store.holdsPart(part.id())) {
                store.addPart(part);
              }
            });
    Hash replaced = newest().stream().findFirst().map(Item::id).orElse(Hash.ZERO);
    Statement statement = body.sign(context, signer, replaced, locked);
    Batch trusted = new Batch().put(PRIVATE, verdictKey(statement), new byte[] {1});
    source.shared.outbox().publish(statement, trusted);
    return true;
  }

  /** Whether a long replay was broken off, and kept for another object to go on with. */
  boolean isPaused() {
    return paused;
  }

  /** Where a paused replay stands. */
  @Nullable Bookmark bookmark() {
    return bookmark;
  }

  /** Forgets the kept result, after it proved damaged. */
  void discardKept() {
    shelf.discard();
  }

  private Verdict check(Statement statement) {
    SnapshotHeader header = header(statement);
    if (header == null || !isEpoch(header.epoch())) {
      return Verdict.FALSE;
    }
    locked.clear();
    locked.addAll(SnapshotHeader.lockedEpochs(statement));
    Setting setting = setting(header.epoch());
    Replay replay =
        setting == null
            ? null
            : replay(statement.id(), () -> uncovered(header.frontier(), header.bundleCount()));
    if (setting == null || replay == null) {
      return Verdict.UNCHECKED;
    }
    Snapshot snapshot = replay.merged().snapshot();
    keep(replay, snapshot);
    SnapshotBody expected = SnapshotBody.write(replay, snapshot, setting, part -> {});
    return expected.equals(new SnapshotBody(header, statement.parts())) && !hidesWork(replay)
        ? Verdict.TRUE
        : Verdict.FALSE;
  }

  /**
   * Replays the document's bundles, or returns null if it must wait or pause.
   *
   * @param purpose as for a {@link Bookmark}
   * @param leftOut gives the positions to pass over, or null if it cannot tell
   */
  private @Nullable Replay replay(Hash purpose, Supplier<@Nullable List<Long>> leftOut) {
    if (stopped || !source.isAccessSettled() || !source.isLogWhole()) {
      return null;
    }
    Replay replay = kept(purpose.equals(Hash.ZERO));
    if (replay != null && earlier != null && earlier.fits(source, purpose, replay)) {
      Bookmark resumed = earlier;
      earlier = null;
      resumed.catchUp(source.store());
      return goOn(purpose, replay, resumed.rest, resumed.leftOut);
    }
    checkBundleCount();
    List<Long> unwanted = leftOut.get();
    if (unwanted == null) {
      return null;
    }
    List<Long> rest = replay == null ? null : uncovered(replay.frontier(), replay.bundleCount());
    if (replay == null || rest == null || !new HashSet<>(rest).containsAll(unwanted)) {
      replay = new Replay(new Document(source::isName), source.keys);
      rest = allPositions();
    }
    return goOn(purpose, replay, new ArrayDeque<>(rest), new HashSet<>(unwanted));
  }

  private void checkBundleCount() {
    int tooMany = (int) Math.min(Integer.MAX_VALUE, Footprint.LIMIT / POSITION_BYTES + 1);
    SpaceStore store = source.store();
    if (store.end().position() >= tooMany) {
      long bundles = store.positions(source.address.topic(), 0, tooMany).size();
      History.checkSize(POSITION_BYTES * bundles);
    }
  }

  private @Nullable Replay goOn(Hash purpose, Replay replay, Deque<Long> rest, Set<Long> leftOut) {
    long pauseAt = replay.work() + Upkeep.STEP_WORK;
    while (addAll(replay, rest, leftOut, pauseAt, purpose.equals(Hash.ZERO))) {
      if (!replay.isSpoiled()) {
        return replay;
      }
      replay = replay.restart(new Document(source::isName));
      rest = new ArrayDeque<>(allPositions());
      pauseAt = Long.MAX_VALUE;
    }
    stopped = true;
    // Mending a bundle can add a position before the end of the log.
    if (paused && source.shared.verifiedStore().store().damageCount() == 0) {
      bookmark = new Bookmark(source, purpose, replay, rest, leftOut);
    }
    return null;
  }

  private boolean addAll(
      Replay replay, Deque<Long> rest, Set<Long> leftOut, long pauseAt, boolean isNew) {
    SpaceStore store = source.store();
    for (; !rest.isEmpty(); rest.remove()) {
      long position = rest.element();
      if (!leftOut.contains(position)) {
        if (replay.work() >= pauseAt && !replay.isSpoiled()) {
          paused = keep(replay, replay.merged().snapshot()) > 0;
          return false;
        }
        Hash id = store.entry(position).id();
        Slice slice = source.slice(position, id);
        if (slice != null && isLocked(slice, isNew)) {
          replay.cover(slice);
        } else if (slice == null ? !store.holds(id) : !replay.add(slice, source.isHeld(slice))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether a bundle is covered without being read. */
  private boolean isLocked(Slice slice, boolean isNew) {
    boolean lacksKey = isNew && source.keys.key(slice.epoch()) == null;
    if (!(lacksKey || locked.contains(slice.epoch())) || !source.isHeld(slice)) {
      return false;
    }
    locked.add(slice.epoch());
    return true;
  }

  /** Whether a change in effect may wait for one that was not read. */
  private boolean hidesWork(Replay replay) {
    return !locked.isEmpty() && replay.merged().hasWaitingEdits();
  }

  private long keep(Replay replay, Snapshot snapshot) {
    return shelf.save(replay, snapshot, new Encoder().ids(locked));
  }

  /** The kept result, if it passed over the same bundles as this replay must. */
  private @Nullable Replay kept(boolean isNew) {
    SnapshotShelf.Saved kept = shelf.load();
    if (kept == null) {
      return null;
    }
    Set<Hash> then = new TreeSet<>(kept.note().hashes());
    if (isNew && then.stream().allMatch(epoch -> source.keys.key(epoch) == null)) {
      locked.addAll(then);
    }
    return locked.equals(then) ? kept.replay() : null;
  }

  private List<Long> allPositions() {
    return source.store().positions(source.address.topic(), 0, Integer.MAX_VALUE);
  }

  private @Nullable List<Long> uncovered(List<Hash> frontier, long bundleCount) {
    return SnapshotIndex.uncovered(source.store(), source.address.topic(), frontier, bundleCount);
  }

  private List<Statement> newest() {
    SpaceStore store = source.store();
    List<Statement> statements = new ArrayList<>();
    if (source.isErased()) {
      return statements;
    }
    Topic topic = SnapshotIndex.topicOf(source.address.topic());
    for (long position : SnapshotIndex.newest(store, topic, SnapshotIndex.CONSIDERED)) {
      byte[] body = store.body(position);
      if (body != null && Item.parseStored(store.id(), body) instanceof Statement statement) {
        statements.add(statement);
      }
    }
    return statements;
  }

  private Verdict verdict(Statement statement) {
    byte[] row = engine.get(PRIVATE, verdictKey(statement));
    if (row != null && row[0] == 0) {
      return Verdict.FALSE;
    }
    SnapshotHeader header = header(statement);
    if (!SnapshotHeader.isOfThisVersion(statement)
        || (header != null && !source.isCurrent(statement.author(), header))) {
      return Verdict.OUTDATED;
    }
    return row == null ? Verdict.UNCHECKED : Verdict.TRUE;
  }

  /** While records are damaged, any id may be one. */
  private boolean isEpoch(Hash id) {
    VerifiedStore verifiedStore = source.shared.verifiedStore();
    Hash space = source.address.space();
    return verifiedStore.isAccessDamaged(space)
        || verifiedStore.access(space).epochs().stream().anyMatch(epoch -> epoch.id().equals(id));
  }

  private @Nullable Setting setting(Hash epoch) {
    ContentKey key = source.shared.keyring().key(source.address.space(), epoch);
    return key == null
        ? null
        : new Setting(source.address.topic(), epoch, key, source.accessVersion());
  }

  private byte[] verdictKey(Statement statement) {
    return source.address.begin(PrivateRow.VERDICT).id(statement.id()).toBytes();
  }

  private static @Nullable SnapshotHeader header(Statement statement) {
    try {
      return SnapshotHeader.of(statement);
    } catch (FormatException e) {
      return null;
    }
  }
}
