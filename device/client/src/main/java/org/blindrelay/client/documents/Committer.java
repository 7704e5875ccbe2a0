package org.blindrelay.client.documents;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.blindrelay.access.Role;
import org.blindrelay.client.WriteIds;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.AuthorClock;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.history.SeenVersion;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.client.documents.snapshots.DocumentCache;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.merge.crdt.Timestamp;
import org.blindrelay.merge.crdt.WriteMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/** Turns an edit into a stored change. Every reason to refuse comes before the write. */
public final class Committer {
  /**
   * One edit.
   *
   * @param parts the stored parts of the attachment that it adds
   * @param evenIfEmpty whether to make a change though nothing differs
   * @param base the version that it edits, if not whatever is there now
   */
  record Request(
      Address address,
      Consumer<Transaction> edit,
      List<Hash> parts,
      boolean evenIfEmpty,
      SeenVersion.@Nullable Base base) {}

  /**
   * A caller's id, and the time of each try. With none, each has the clock's, so they may differ.
   */
  record WriteId(String text, @Nullable Instant time) {
    static WriteId of(String text, FormatLevel level) {
      Instant unknown = level.allows(FormatFeature.UNKNOWN_TIME) ? Timestamp.UNKNOWN : null;
      return new WriteId(text, WriteIds.timeOf(text).orElse(unknown));
    }
  }

  private final DocumentSource.Shared shared;
  private final DocumentCache cache;
  private final PublicKey self;
  private final AuthorClock clock;
  private final LastReads lastReads;
  private final Function<Address, Holding> holdings;
  private boolean roomChecked;
  private boolean mayBeResent;
  private @Nullable WriteId writeId;
  private long written;

  Committer(
      DocumentSource.Shared shared,
      DocumentCache cache,
      PublicKey self,
      AuthorClock clock,
      LastReads lastReads,
      Function<Address, Holding> holdings) {
    this.holdings = holdings;
    this.lastReads = lastReads;
    this.clock = clock;
    this.shared = shared;
    this.cache = cache;
    this.self = self;
  }

  /** Throws unless this device may write to the space, and has room to. */
  public ChangeContext checkWritable(Hash space) {
    if (!roomChecked && !shared.verifiedStore().store().engine().hasRoom()) {
      throw new BlindrelayException(
          "the disk is full, and the edit was not saved; free some space and make it again");
    }
    return shared.keyring().writeContext(space);
  }

  /** Runs several commits, none of which is refused for a disk that the others nearly filled. */
  void together(Hash space, Runnable commits) {
    checkWritable(space);
    roomChecked = true;
    try {
      commits.run();
    } finally {
      roomChecked = false;
    }
  }

  /**
   * Runs a write that may have been sent before. With an id, each try under one key and grant makes
   * the same changes, so it counts once even after a rollback that leaves no trace. If a restore is
   * known to have perhaps lost its first try, it is refused unless that try is found.
   */
  Hash repeatable(@Nullable WriteId id, boolean mayPrecedeRestore, Supplier<Hash> write) {
    writeId = id;
    mayBeResent = mayPrecedeRestore;
    try {
      return write.get();
    } finally {
      writeId = null;
      mayBeResent = false;
    }
  }

  /** The same as {@link #checkWritable}, for a write of which no other try was found. */
  ChangeContext checkFirstTry(Hash space, boolean mayPrecedeRestore) {
    ChangeContext context = checkWritable(space);
    if (mayPrecedeRestore) {
      throw new BlindrelayException(
          "this device's folder was restored or copied, or it erased the space, and it cannot tell"
              + " whether this write was made before that; sync, and send it again. That sync must reach all of the"
              + " space's servers. If it is a new write, read the document again and make it there,"
              + " or send it with no id and no repeat");
    }
    return context;
  }

  /** Call it after {@link #checkFirstTry}. See {@link LostTries}. */
  void checkNoLostTry(DocumentSource source, String id, @Nullable Collection<Hash> seen) {
    if (LostTries.mayExist(source, id, seen)) {
      throw new BlindrelayException(
          "this write is from before the device was last opened, and if its disk went back since, it"
              + " may have been made already; sync, and send it again. If it is a new write, give it a new id");
    }
  }

  /** Rises with each change that it tries to store. */
  long written() {
    return written;
  }

  Hash commit(Request request) {
    if (request.base() == null) {
      // Otherwise it may have been made already, and is then answered whatever has changed since.
      checkWritable(request.address().space());
    }
    narrowFrontier(request.address());
    return cache.with(request.address(), document -> commit(request, document));
  }

  /**
   * Names a wide frontier in bundles of empty changes. Each of this device's bundles needs the one
   * before, so the ack of the edit that follows covers them all.
   */
  private void narrowFrontier(Address address) {
    while (cache.with(address, document -> document.replay().hasWideFrontier())) {
      Request empty = new Request(address, edit -> {}, List.of(), true, null);
      cache.with(address, document -> commit(empty, document));
      shared.backlog().seal(address.space());
    }
  }

  private Hash commit(Request request, LoadedDocument document) {
    SeenVersion.Base base = request.base();
    String tag = base == null ? null : base.tag();
    if (tag != null) {
      document.undamaged(); // Another try may be in the damaged bundle.
    }
    SeenVersion seen =
        base == null || base.names(document.merged(), document.held())
            ? null
            : SeenVersion.of(document.source, base);
    Set<Hash> held = seen == null ? document.replay().held() : seen.held;
    Document version = seen == null ? document.replay().merged() : seen.merged;
    Consumer<Transaction> marks = edit -> mark(edit, tag, held);
    Draft draft = version.edit(request.edit().andThen(marks));
    if (base != null && base.held() != null) {
      List<org.blindrelay.merge.Change> later =
          seen == null ? document.replay().heldTips() : seen.later();
      Hash made = Tries.made(draft, self, later);
      if (made != null) {
        return made;
      }
      if (WriteMark.isId(tag)
          && draft.increments()
          && Tries.passesForAnother(draft, self, version, later, document)) {
        List<Hash> heads = draft.heads();
        draft =
            version.edit(
                request.edit().andThen(edit -> WriteMark.setApart(edit, heads)).andThen(marks));
      }
    }
    ChangeContext context = checkFirstTry(request.address().space(), mayBeResent && tag != null);
    if (writeId != null && base != null && WriteMark.isId(tag)) {
      checkNoLostTry(document.source, writeId.text(), base.heads());
    }
    if (draft.isEmpty() && !request.evenIfEmpty()) {
      return new VersionNames(document.source).oneFor(document);
    }
    Edit edit = encrypt(draft, context, document);
    boolean isStored = false;
    try {
      if (seen != null) {
        Replay present = document.replay();
        present.merged().merge(draft, () -> edit.decrypted().forEach(present::apply));
      }
      store(request, edit, held, document, seen);
      isStored = true;
    } finally {
      if (!isStored) {
        cache.forget(request.address());
      }
    }
    return edit.id();
  }

  /** Commits a change that has effect only if it is made under a grant of that role. */
  Hash commitAs(Role role, Address address, Consumer<Transaction> edit) {
    checkWritable(address.space());
    ChangeContext context = shared.keyring().writeContext(address.space(), role);
    narrowFrontier(address);
    List<Request> request = List.of(new Request(address, edit, List.of(), true, null));
    return cache.with(address, document -> prepare(request, context, document)).get(0).get();
  }

  /**
   * Makes an edit that is too large for one change, split on a copy. Returns its last change, which
   * ends with {@code mark}.
   */
  Hash commitInPieces(
      Address address,
      Function<Document, List<Consumer<Transaction>>> split,
      Consumer<Transaction> mark) {
    List<Consumer<Transaction>> edits =
        new ArrayList<>(cache.withCopy(address, copy -> split.apply(copy.replay().merged())));
    edits.add(edits.remove(edits.size() - 1).andThen(mark));
    List<Request> pieces =
        edits.stream()
            .map(piece -> new Request(address, piece, List.of(), true, null))
            .collect(Collectors.toList());
    List<Hash> changes = new ArrayList<>();
    together(address.space(), () -> prepare(pieces).forEach(write -> changes.add(write.get())));
    return changes.get(changes.size() - 1);
  }

  /**
   * Makes edits of one document's present version into one, in as many changes. Nothing is written
   * until the results are called, which must be done in order and in this transaction.
   */
  List<Supplier<Hash>> prepare(List<Request> requests) {
    Address address = requests.get(0).address();
    ChangeContext context = checkWritable(address.space());
    Function<LoadedDocument, List<Supplier<Hash>>> all = copy -> prepare(requests, context, copy);
    return requests.size() == 1 ? cache.with(address, all) : cache.withCopy(address, all);
  }

  private List<Supplier<Hash>> prepare(
      List<Request> requests, ChangeContext context, LoadedDocument document) {
    Document merged = document.replay().merged();
    Set<Hash> held = Set.copyOf(document.replay().held());
    List<Supplier<Hash>> writes = new ArrayList<>();
    for (Request request : requests) {
      boolean isLast = writes.size() == requests.size() - 1;
      Consumer<Transaction> steps = request.edit().andThen(edit -> mark(edit, null, held));
      Draft draft = merged.edit(isLast ? steps : steps.andThen(PieceMark::add));
      Edit edit = encrypt(draft, context, document);
      if (!isLast) {
        edit.applyTo(merged);
      }
      writes.add(() -> cache.with(request.address(), now -> store(request, edit, held, now, null)));
    }
    return writes;
  }

  private Edit encrypt(Draft draft, ChangeContext context, LoadedDocument document) {
    document.source.requireNotErased();
    String why = holdings.apply(document.source.address).whyReadOnly;
    if (why != null) {
      throw new BlindrelayException("that document " + why);
    }
    DocumentKey key = Objects.requireNonNull(document.source.keys.key(context.epoch()));
    Address address = document.source.address;
    String id = writeId == null ? null : writeId.text();
    return clock.stamp(
        address,
        draft,
        writeId == null ? null : writeId.time(),
        timed -> Edit.of(timed, shared.cipher(), key, context, address.topic(), id));
  }

  private Hash store(
      Request request,
      Edit edit,
      Set<Hash> held,
      LoadedDocument document,
      @Nullable SeenVersion seen) {
    Address address = request.address();
    if (document.source.listed() == null
        && shared.following().coverage().isJoining(address.space())) {
      // It is new. From now on syncs keep it whole, though the cluster will name it.
      shared.following().ahead().putNew(address.space(), address.topic());
    }
    new VersionNames(document.source).noteEdit(edit.id(), held, document);
    LoadedDocument current = document;
    for (int i = 0; i < edit.changes().size(); i++) {
      Change change = edit.changes().get(i);
      List<Hash> parts = change.id().equals(edit.id()) ? request.parts() : List.of();
      if (!append(current, change, parts, seen)) {
        shared.backlog().seal(request.address().space());
        current = cache.with(request.address(), refreshed -> refreshed);
        if (!append(current, change, parts, seen)) {
          throw new IllegalStateException("a change does not fit in an empty bundle");
        }
      }
      lastReads.written(request.address(), edit.decrypted().get(i));
      try {
        current.committed(edit.decrypted().get(i));
      } catch (SnapshotException e) {
        // The change is stored, so the edit must not run again.
        cache.discardSnapshot(request.address(), e);
        current = cache.with(request.address(), replayed -> replayed);
      } catch (TooLargeException e) {
        cache.forget(request.address());
        current = cache.with(request.address(), reloaded -> reloaded);
      }
    }
    return edit.id();
  }

  private static void mark(Transaction edit, @Nullable String tag, Set<Hash> held) {
    if (tag != null) {
      WriteMark.add(edit, tag);
    }
    if (!held.isEmpty()) {
      SeenMark.add(edit, held);
    }
  }

  private boolean append(
      LoadedDocument document, Change change, List<Hash> parts, @Nullable SeenVersion seen) {
    List<Hash> sources =
        seen == null
            ? document.replay().sourcesOf(change.dependencies())
            : seen.sourcesOf(change.dependencies(), document.replay());
    written++;
    return shared.backlog().append(change, sources, parts);
  }
}
