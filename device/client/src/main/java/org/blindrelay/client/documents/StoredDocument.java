package org.blindrelay.client.documents;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Form;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.HistoryPage;
import org.blindrelay.client.NoSuchAttachmentException;
import org.blindrelay.client.Review;
import org.blindrelay.client.Revision;
import org.blindrelay.client.RevisionValues;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.Version;
import org.blindrelay.client.coverage.AttachmentPolicies;
import org.blindrelay.client.documents.Committer.WriteId;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.attachments.AttachmentStatuses;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.DocumentNames;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Edit;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.history.ExportWriter;
import org.blindrelay.client.documents.history.HistoryPages;
import org.blindrelay.client.documents.history.HistoryReader;
import org.blindrelay.client.documents.history.PastVersions;
import org.blindrelay.client.documents.history.SeenVersion;
import org.blindrelay.client.documents.history.ValueHistory;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.client.documents.snapshots.PreviewFork;
import org.blindrelay.client.documents.snapshots.PublishedSnapshots;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.crdt.WordingMark;
import org.blindrelay.merge.crdt.WriteMark;
import org.blindrelay.merge.edit.Caret;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.edit.Rollback;
import org.blindrelay.sync.SyncHost;
import org.jspecify.annotations.Nullable;

/** The public handle. It takes the device's lock for each call, but never while streaming. */
final class StoredDocument implements Document {
  private static final String NONE_NAMED = "no edit was named; take some from the history";

  private final Documents documents;
  private final SyncHost host;
  private final Hash space;
  private final String name;
  private final AttachmentStore chunks;
  private @Nullable String spelling;
  private @Nullable Address address;

  StoredDocument(Documents documents, SyncHost host, Hash space, String name) {
    this.documents = documents;
    this.host = host;
    this.space = space;
    this.name = DocumentNames.check("a document", name);
    this.spelling = Spellings.of(name).size() == 1 ? name : null;
    this.chunks = new AttachmentStore(documents, host, space);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean exists() {
    return !readsAsAbsent(true, merged -> !merged.exists() || merged.isDeleted());
  }

  @Override
  public boolean isDeleted() {
    return readsAsAbsent(false, merged -> merged.isDeleted());
  }

  /** That there is no value is all that can be read of such a version. */
  private boolean readsAsAbsent(
      boolean whole, Predicate<org.blindrelay.merge.edit.Document> isAbsent) {
    return locked(
        () -> {
          boolean absent = showEvenIfAwaited(whole, isAbsent::test);
          if (absent) {
            noteRead();
          }
          return absent;
        });
  }

  private void noteRead() {
    if (!isPreview()) {
      documents.lastReads.note(this, documents.cache.with(address(), loaded -> loaded));
    }
  }

  @Override
  public boolean isErased() {
    return locked(() -> source().isErased());
  }

  @Override
  public JsonObject read() {
    return locked(
        () -> {
          JsonObject value = value();
          noteRead();
          return value;
        });
  }

  /** For the library's own use: the caller has not seen it, so {@link #put} must not count it. */
  JsonObject value() {
    return viewExisting(merged -> merged.value());
  }

  @Override
  public Optional<JsonElement> get(String pointer) {
    return viewExisting(merged -> merged.get(pointer));
  }

  @Override
  public List<String> warnings() {
    return locked(
        () -> {
          List<String> warnings = Warnings.of(documents, source());
          warnings.addAll(Spellings.warnings(documents, space, spelling()));
          return warnings;
        });
  }

  @Override
  public List<HeldEdits> held() {
    return locked(
        () -> {
          requireAny();
          return HeldWork.of(source());
        });
  }

  @Override
  public SignOffs signOffs() {
    return new StoredSignOffs(this, documents, host, space);
  }

  @Override
  public Review review() {
    return new StoredReview(this, documents, host, space);
  }

  @Override
  public Optional<Form> form() {
    JsonObject naming = new JsonObject();
    get("/" + Form.KEY).ifPresent(id -> naming.add(Form.KEY, id));
    return new StoredForms(documents, host, space).of(naming);
  }

  @Override
  public List<Form.Problem> problems() {
    List<Form.Problem> problems =
        new ArrayList<>(
            viewExisting(
                    merged ->
                        new FixedVersion(
                            merged.value(), merged.attachments(), documents, host, space))
                .problems());
    problems.addAll(viewExisting(merged -> Mixes.problems(merged, past())));
    return problems;
  }

  @Override
  public List<String> disputed() {
    Set<String> places = new LinkedHashSet<>();
    conflicts().forEach(conflict -> places.add(conflict.pointer()));
    places.addAll(viewWhole(merged -> Mixes.in(merged, past())));
    return List.copyOf(places);
  }

  @Override
  public List<SnapshotInfo> snapshots() {
    return locked(() -> new PublishedSnapshots(source()).list());
  }

  @Override
  public Hash put(JsonObject value) {
    return locked(
        () -> {
          requireHistory();
          if (documents.cache.with(address(), loaded -> overwritesUnread(value, loaded))) {
            throw new BlindrelayException(
                quoted()
                    + " has edits that have not been read here, which this value would overwrite;"
                    + " read it again, or give put the heads of the version that was read");
          }
          Hash change = overwrite(value);
          noteRead();
          return change;
        });
  }

  private boolean overwritesUnread(JsonObject value, LoadedDocument loaded) {
    return !documents.lastReads.hasReadAll(this, loaded)
        && loaded.merged().exists()
        && (loaded.merged().isDeleted() || !Json.equal(loaded.merged().value(), value));
  }

  @Override
  public Hash put(List<Hash> seen, JsonObject value) {
    // An older version gets a change even if nothing differs, since only that can name it.
    return locked(
        () -> {
          SeenVersion.Base base = base(seen, null);
          return documents.cache.with(address(), now -> base.names(now.merged(), now.held()))
              ? overwrite(value)
              : editAt(seen, transaction -> transaction.put(value));
        });
  }

  @Override
  public Hash overwrite(JsonObject value) {
    return locked(() -> commit(transaction -> transaction.put(value), List.of(), false));
  }

  @Override
  public Hash edit(Consumer<Transaction> edit) {
    return locked(() -> commit(unlessDeleted(edit), List.of(), true));
  }

  @Override
  public Hash editAt(List<Hash> seen, Consumer<Transaction> edit) {
    return editTagged(seen, null, null, edit);
  }

  @Override
  public Hash editAt(List<Hash> seen, String id, Consumer<Transaction> edit) {
    if (edit instanceof Tries.Asked asked) {
      String tag = WriteMark.tagOf(id, asked.request());
      return locked(() -> earlierTry(seen, tag::equals))
          .map(Change::id)
          .orElseGet(() -> editOnce(seen, id, tag, edit));
    }
    return editOnce(seen, id, WriteMark.tagOf(id), edit);
  }

  private Optional<Change> earlierTry(List<Hash> seen, Predicate<@Nullable String> isTag) {
    return Tries.find(past(), host.signer().publicKey(), base(seen, null).heads(), isTag);
  }

  private Hash editOnce(List<Hash> seen, String id, String tag, Consumer<Transaction> edit) {
    try {
      return editTagged(seen, id, tag, edit);
    } catch (TooLargeException | SeenVersion.Unknown e) {
      // That version cannot be rebuilt, but another try is still known by its id.
      Change earlier =
          locked(() -> earlierTry(seen, other -> WriteMark.haveOneId(tag, other)))
              .orElseThrow(() -> e);
      Tries.requireSame(earlier, () -> locked(() -> draftAsHeldNow(seen, edit)));
      return earlier.id();
    }
  }

  private Draft draftAsHeldNow(List<Hash> seen, Consumer<Transaction> edit) {
    SeenVersion.Base base = SeenVersion.Base.asHeldNow(List.copyOf(base(seen, null).heads()));
    return SeenVersion.of(source(), base).merged.edit(request(edit).edit());
  }

  @Override
  public Hash repeatEditAt(List<Hash> seen, Consumer<Transaction> edit) {
    return editTagged(seen, null, WriteMark.REPEAT, edit);
  }

  private Hash editTagged(
      List<Hash> seen, @Nullable String id, @Nullable String tag, Consumer<Transaction> edit) {
    Consumer<Transaction> unlessItStaysDeleted =
        transaction -> {
          boolean wasDeleted = transaction.isDeleted();
          edit.accept(transaction);
          if (wasDeleted && transaction.isDeleted()) {
            throw deleted();
          }
        };
    return locked(
        () ->
            documents.committer.repeatable(
                id == null ? null : WriteId.of(id, host.levelIn(space)),
                tag != null && new VersionNames(source()).mayPrecedeRestore(seen),
                () -> commit(request(unlessItStaysDeleted, List.of(), true, base(seen, tag)))));
  }

  private SeenVersion.Base base(List<Hash> seen, @Nullable String tag) {
    VersionNames.Version version = new VersionNames(source()).read(seen);
    return new SeenVersion.Base(
        version.heads(), version.held(), tag, version.isBare() ? host.signer().publicKey() : null);
  }

  @Override
  public OptionalInt follow(List<Hash> seen, String pointer, int position) {
    return follow(seen, (then, now) -> Caret.follow(then, pointer, position, now));
  }

  @Override
  public OptionalInt followItem(List<Hash> seen, String pointer) {
    return follow(seen, (then, now) -> Caret.followItem(then, pointer, now));
  }

  @Override
  public boolean isWrittenAgain(List<Hash> seen, String pointer) {
    return follow(seen, (then, now) -> Caret.isWrittenAgain(then, pointer, now));
  }

  private <T> T follow(
      List<Hash> seen,
      BiFunction<org.blindrelay.merge.edit.Document, org.blindrelay.merge.edit.Document, T> find) {
    return locked(
        () -> {
          requireHistory();
          SeenVersion.Base base = base(seen, null);
          return documents.cache.with(
              address(),
              now -> {
                org.blindrelay.merge.edit.Document then =
                    base.names(now.merged(), now.held())
                        ? now.merged()
                        : SeenVersion.of(now.source, base).merged;
                return find.apply(then, now.merged());
              });
        });
  }

  @Override
  public Hash delete() {
    return locked(
        () -> {
          viewExisting(merged -> merged);
          return commit(Transaction::delete, List.of(), true);
        });
  }

  @Override
  public Hash restore() {
    return locked(
        () -> {
          if (!isDeleted()) {
            throw new BlindrelayException(
                quoted() + " is not deleted; there is nothing to restore");
          }
          return commit(Transaction::undelete, List.of(), true);
        });
  }

  @Override
  public DocumentStatus status() {
    return locked(
        () -> {
          if (latest().isEmpty()) {
            throw missing();
          }
          SpaceReader reader = new SpaceReader(documents, space);
          AttachmentStatuses files = reader.statuses(address().topic(), reader.view());
          StoredPast past = past();
          DocumentStatus status =
              view(
                  merged ->
                      files.of(
                          merged,
                          () -> SignedFiles.areSaved(past, past::seals, files::isKnownSaved)));
          documents.reads.get().status(address(), status);
          return status;
        });
  }

  @Override
  public boolean canUndo() {
    return locked(() -> !new UndoLog(source()).nextUndo().isEmpty());
  }

  @Override
  public boolean canRedo() {
    return locked(() -> !new UndoLog(source()).nextRedo().isEmpty());
  }

  @Override
  public Hash undo() {
    return reverse(
        UndoLog::nextUndo, null, "this device has no edit of " + quoted() + " left to undo");
  }

  @Override
  public Hash undo(Collection<Hash> changes) {
    return reverse(log -> log.named(changes), null, NONE_NAMED);
  }

  @Override
  public Hash undo(Collection<Hash> changes, String id) {
    return undoOnce(null, id, changes);
  }

  @Override
  public Hash undoAt(List<Hash> seen, String id, Collection<Hash> changes) {
    return undoOnce(seen, id, changes);
  }

  private Hash undoOnce(@Nullable List<Hash> seen, String id, Collection<Hash> changes) {
    Encoder request = new Encoder().string(id).string("undo").ids(changes);
    Predicate<VersionNames> areOld = names -> names.mayPrecedeRestore(List.copyOf(changes));
    return reverse(log -> log.named(changes), new Once(id, seen, request, areOld), NONE_NAMED);
  }

  @Override
  public Hash redo() {
    return reverse(
        UndoLog::nextRedo, null, quoted() + " has no undo since its last edit here to redo");
  }

  /** A refusal is thrown outside the transaction, which must commit the dropping of its step. */
  private Hash reverse(
      Function<UndoLog, List<Hash>> choice, @Nullable Once request, String ifNone) {
    Function<Consumer<Transaction>, Hash> write =
        mark -> {
          requireHistory();
          viewWhole(merged -> merged);
          List<Hash> earlier = request == null ? null : unlessPresent(request.seen);
          return new Undoer(documents, source()).takeBack(choice, earlier, mark, ifNone);
        };
    Supplier<Hash> outcome =
        locked(
            () -> {
              try {
                Hash change = request == null ? write.apply(unmarked -> {}) : once(request, write);
                return () -> change;
              } catch (UndoRefusedException refusal) {
                return () -> {
                  throw refusal;
                };
              }
            });
    return outcome.get();
  }

  @Override
  public List<Conflict> conflicts() {
    return viewWhole(
        merged -> {
          if (!merged.exists()) {
            throw missing();
          }
          List<Conflict> conflicts = new ArrayList<>();
          Map<PublicKey, String> authors = new HashMap<>();
          for (org.blindrelay.merge.Conflict found : merged.conflicts(past())) {
            List<Conflict.Value> values = new ArrayList<>();
            for (org.blindrelay.merge.Conflict.Value v : found.values()) {
              String author = authors.computeIfAbsent(v.author(), this::nameOf);
              values.add(
                  new Conflict.Value(v.value(), v.removed(), author, v.change(), v.merged()));
            }
            Conflict.Kind kind = Conflict.Kind.valueOf(found.kind().name());
            String id = new VersionNames(source()).markedConflict(found.id());
            conflicts.add(new Conflict(id, kind, found.pointer(), found.index(), values));
          }
          PreviewFork fork = documents.fork(address());
          if (fork != null) {
            conflicts.add(fork.conflict(merged, source()));
          }
          return conflicts;
        });
  }

  @Override
  public Hash resolve(String conflict, int choice) {
    return locked(() -> choose(resolution(conflict, choice), unmarked -> {}));
  }

  @Override
  public Hash resolve(String conflict, int choice, String id) {
    return resolveOnce(null, id, conflict, choice);
  }

  @Override
  public Hash resolveAt(List<Hash> seen, String id, String conflict, int choice) {
    return resolveOnce(seen, id, conflict, choice);
  }

  private Hash resolveOnce(@Nullable List<Hash> seen, String id, String conflict, int choice) {
    Encoder request = new Encoder().string(id).string(conflict).fixed(choice, Integer.BYTES);
    Once once = new Once(id, seen, request, names -> names.mayPrecedeRestore(conflict));
    return locked(() -> once(once, mark -> chooseAt(unlessPresent(seen), conflict, choice, mark)));
  }

  /** A conflict that has been settled or changed since is refused by the present version. */
  private Hash chooseAt(
      @Nullable List<Hash> earlier, String conflict, int choice, Consumer<Transaction> mark) {
    String id = VersionNames.unmarkedConflict(conflict);
    if (earlier != null) {
      Past then = History.of(source()).upTo(earlier)::forEach;
      if (view(now -> now.conflicts(past()).stream().anyMatch(one -> one.id().equals(id)))) {
        Consumer<Transaction> edit = new Resolution(id, choice, then).andThen(mark);
        try {
          return commit(request(edit, List.of(), true, SeenVersion.Base.asHeldNow(earlier)));
        } catch (Edit.TooLong | Draft.Full e) {
          throw new TooLargeException("a choice in an earlier version", "read the document again");
        }
      }
    }
    return choose(resolution(conflict, choice), mark);
  }

  /** The heads of the version that a caller names, or null for none or the present one. */
  private @Nullable List<Hash> unlessPresent(@Nullable List<Hash> seen) {
    List<Hash> heads = seen == null ? null : headsOf(seen);
    return heads == null || Set.copyOf(heads).equals(Set.copyOf(latest())) ? null : heads;
  }

  private Resolution resolution(String conflict, int choice) {
    return new Resolution(VersionNames.unmarkedConflict(conflict), choice, past());
  }

  /** An undo or a choice with an id. Its tries are one request, whatever versions they name. */
  private record Once(
      String id,
      @Nullable List<Hash> seen,
      Encoder request,
      Predicate<VersionNames> mayPrecedeRestore) {}

  private Hash once(Once once, Function<Consumer<Transaction>, Hash> write) {
    return Tries.once(
        withHistory(),
        host.signer().publicKey(),
        once.request,
        mark -> {
          // What it names may be absent for the same reason as its first try.
          documents.committer.checkFirstTry(
              space, once.mayPrecedeRestore.test(new VersionNames(source())));
          documents.committer.checkNoLostTry(
              source(), once.id, once.seen == null ? null : headsOf(once.seen));
          return documents.committer.repeatable(
              WriteId.of(once.id, host.levelIn(space)), false, () -> write.apply(mark));
        });
  }

  /** In pieces, if the chosen value is too large for one change. */
  private Hash choose(Resolution choice, Consumer<Transaction> mark) {
    try {
      return commit(choice.andThen(mark), List.of(), true);
    } catch (Edit.TooLong | Draft.Full e) {
      return documents.committer.commitInPieces(address(), copy -> Pieces.of(choice, copy), mark);
    }
  }

  StoredPast past() {
    return new StoredPast(source(), isPreview());
  }

  @Override
  public List<Hash> heads() {
    return locked(
        () -> {
          requireAny();
          if (!isPreview()) {
            return documents.cache.with(address(), new VersionNames(source())::of);
          }
          List<Hash> name = latest();
          if (view(merged -> merged.hasHeld())) {
            name.add(VersionNames.UNKNOWN);
          }
          return new VersionNames(source()).marked(name);
        });
  }

  /** The changes that no other follows. */
  private List<Hash> latest() {
    return view(merged -> merged.heads());
  }

  /** The heads of a version that a caller names. */
  private List<Hash> headsOf(List<Hash> name) {
    return locked(() -> List.copyOf(new VersionNames(source()).read(name).heads()));
  }

  /**
   * What was held in a version that a caller names, as far as this device knows. That stays out of
   * the version even once it is admitted, and so does what is held now.
   */
  private Set<Hash> heldIn(List<Hash> name) {
    return locked(
        () -> {
          VersionNames names = new VersionNames(source());
          Set<Hash> held = names.heldBy(names.read(name).held());
          return held == null ? Set.of() : held;
        });
  }

  private History historyAsIn(List<Hash> name) {
    return locked(() -> History.of(withHistory())).holding(heldIn(name));
  }

  @Override
  public List<Revision> history() {
    List<Revision> all = new ArrayList<>();
    history(
        revision -> {
          all.add(revision);
          History.checkSize((long) HistoryPages.REVISION_BYTES * all.size());
        });
    return all;
  }

  @Override
  public void history(Consumer<Revision> reader) {
    readHistory(entry -> reader.accept(entry.revision()));
  }

  @Override
  public HistoryPage historyPage(int skip, int limit) {
    if (skip < 0 || limit < 1) {
      throw new BlindrelayException(
          "a page of a history skips 0 changes or more, and has room for 1 or more");
    }
    return locked(
            () -> {
              requireHistory();
              return documents.cache.with(
                  address(), loaded -> HistoryPages.seek(loaded, skip, limit));
            })
        .orElseGet(() -> HistoryPages.scan(this::history, skip, limit));
  }

  @Override
  public void historyWithValues(BiConsumer<Revision, List<Difference>> reader) {
    readValues(false, each -> reader.accept(each.revision(), each.values()));
  }

  @Override
  public void historyWithDisputes(Consumer<RevisionValues> reader) {
    readValues(true, reader);
  }

  private void readValues(boolean findsDisputes, Consumer<RevisionValues> reader) {
    ValueHistory values =
        new ValueHistory(() -> locked(() -> History.of(withHistory())).inOrder(), findsDisputes);
    readHistory(entry -> reader.accept(values.apply(entry)));
  }

  private void readHistory(Consumer<HistoryReader.Entry> reader) {
    try (HistoryReader changes = locked(() -> new HistoryReader(withHistory()))) {
      for (var some = locked(changes::next); !some.isEmpty(); some = locked(changes::next)) {
        some.forEach(reader);
      }
    }
  }

  @Override
  public void exportHistory(OutputStream out) {
    if (!view(merged -> merged.exists())) {
      throw missing();
    }
    try {
      new ExportWriter(host, locked(this::withHistory), out).write(spelling());
    } catch (IOException e) {
      throw new BlindrelayException("could not write out the history: " + e, e);
    }
  }

  @Override
  public JsonObject readAt(List<Hash> changes) {
    List<Hash> heads = headsOf(changes);
    return locked(() -> ifPresent(heads, merged -> merged.value()))
        .filter(present -> heldIn(changes).isEmpty())
        .orElseGet(() -> historyAsIn(changes).at(heads, spelling()::equals).value());
  }

  @Override
  public Version versionAt(List<Hash> changes) {
    List<Hash> heads = headsOf(changes);
    return locked(() -> ifPresent(heads, merged -> PastVersions.versionOf(merged, past())))
        .filter(present -> heldIn(changes).isEmpty())
        .orElseGet(() -> PastVersions.one(historyAsIn(changes), heads, spelling()::equals));
  }

  @Override
  public Version versionIfAdmitted() {
    return PastVersions.withAllAdmitted(
        locked(() -> History.of(withHistory())), spelling()::equals);
  }

  /** Empty unless the document is loaded, and is the merge of just these and all before them. */
  private <T> Optional<T> ifPresent(
      List<Hash> heads, Function<org.blindrelay.merge.edit.Document, T> read) {
    requireHistory();
    if (!documents.cache.has(address())) {
      return Optional.empty();
    }
    return documents.cache.with(
        address(),
        loaded ->
            Optional.of(loaded.merged())
                .filter(merged -> loaded.hasMergedAll() && !merged.isOutline())
                .filter(merged -> SeenVersion.isAt(merged, heads))
                .map(read));
  }

  @Override
  public void readVersions(List<List<Hash>> versions, Consumer<Version> reader) {
    PastVersions past =
        new PastVersions(locked(() -> History.of(withHistory())), spelling()::equals);
    versions.forEach(changes -> reader.accept(past.at(headsOf(changes), heldIn(changes))));
  }

  @Override
  public Consumer<Transaction> backTo(List<Hash> changes) {
    return goingBack(changes, Rollback::edit);
  }

  @Override
  public Consumer<Transaction> backToDespiteConflicts(List<Hash> changes) {
    return goingBack(changes, Rollback::confirmed);
  }

  private Consumer<Transaction> goingBack(
      List<Hash> version, BiFunction<Rollback, Past, Consumer<Transaction>> edit) {
    if (version.isEmpty()) {
      throw new BlindrelayException("no version was named; take a change from the history");
    }
    History history = historyAsIn(version);
    List<Hash> heads = headsOf(version);
    Rollback back =
        new Rollback(history.at(heads, spelling()::equals), history.upTo(heads)::forEach);
    return new Tries.Asked(new Encoder().ids(version).hash(), edit.apply(back, locked(this::past)));
  }

  @Override
  public Hash attach(String attachmentName, InputStream content) {
    return attach(attachmentName, content, new byte[0]);
  }

  @Override
  public Hash attach(String attachmentName, InputStream content, byte[] preview) {
    if (preview.length > MAX_PREVIEW_BYTES) {
      throw new BlindrelayException(
          "a preview may have at most " + MAX_PREVIEW_BYTES + " bytes, so nothing was attached");
    }
    try (Upload upload = new Upload(documents, host, space)) {
      Attachment attachment = upload.encrypt(attachmentName, content, preview);
      return locked(() -> upload.commit(() -> commit(attaching(attachmentName, attachment))));
    }
  }

  /** The edit that adds an attachment whose parts are stored. Needs the lock. */
  Committer.Request attaching(String attachmentName, Attachment attachment) {
    Consumer<Transaction> edit = tx -> Attachments.attach(tx, attachmentName, attachment.encode());
    return request(unlessDeleted(edit), attachment.parts(), true, null);
  }

  @Override
  public Hash attach(String attachmentName, Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      Blob.checkSize(Files.size(file));
      return attach(attachmentName, in);
    } catch (IOException e) {
      throw AttachmentStore.unreadable(attachmentName, e);
    }
  }

  @Override
  public List<String> attachments() {
    return viewExisting(merged -> List.copyOf(merged.attachments().keySet()));
  }

  @Override
  public Map<String, Hash> attachmentIds() {
    Map<String, Hash> ids = new TreeMap<>();
    viewExisting(merged -> merged.attachments())
        .forEach((file, reference) -> ids.put(file, new Encoder().raw(reference).hash()));
    return ids;
  }

  @Override
  public List<Hash> attachmentHistory(String attachmentName) {
    return locked(
        () -> {
          // The second of two files with one name is listed under a name that no change gave it.
          byte[] file =
              view(merged -> merged.attachments()).get(Attachments.listed(attachmentName));
          Set<Hash> changes = new LinkedHashSet<>();
          past()
              .merged()
              .forEach(
                  change -> {
                    if (ChangeSummary.attaches(change.plaintext(), attachmentName, file)) {
                      changes.add(change.id());
                    }
                  });
          return List.copyOf(changes);
        });
  }

  @Override
  public boolean isDownloaded(String attachmentName) {
    return chunks.isDownloaded(find(attachmentName));
  }

  @Override
  public List<AttachmentInfo> attachmentInfo() {
    return locked(
        () -> {
          SpaceReader reader = new SpaceReader(documents, space);
          List<AttachmentInfo> all = new ArrayList<>();
          Map<String, byte[]> files = viewExisting(merged -> merged.attachments());
          if (!files.isEmpty()) {
            AttachmentStatuses statuses = reader.statuses(address().topic(), reader.view());
            files.forEach((file, reference) -> all.add(chunks.describe(file, reference, statuses)));
          }
          return all;
        });
  }

  @Override
  public Optional<byte[]> preview(String attachmentName) {
    return chunks.preview(attachmentName, find(attachmentName));
  }

  @Override
  public void sendFirst() {
    locked(
        () -> {
          viewExisting(merged -> merged);
          host.outbox().sendFirst(address().topic());
          return true;
        });
  }

  @Override
  public AttachmentPolicy attachmentPolicy() {
    return locked(() -> AttachmentPolicies.get(host, space, address().topic()));
  }

  @Override
  public void setAttachmentPolicy(AttachmentPolicy policy) {
    AttachmentPolicies.set(host, space, locked(() -> address().topic()), policy);
  }

  Attachment find(String attachmentName) {
    byte[] reference =
        viewExisting(
                merged ->
                    Optional.ofNullable(
                        merged.attachments().get(Attachments.listed(attachmentName))))
            .orElseThrow(
                () ->
                    new NoSuchAttachmentException(
                        quoted()
                            + " has no attachment '"
                            + attachmentName
                            + "'; it has "
                            + attachments()));
    try {
      return Attachment.decode(reference);
    } catch (FormatException e) {
      throw AttachmentStore.malformed(attachmentName, e);
    }
  }

  @Override
  public long attachment(String attachmentName, OutputStream out) {
    return chunks.read(attachmentName, find(attachmentName), out);
  }

  private Hash commit(Consumer<Transaction> edit, List<Hash> parts, boolean evenIfEmpty) {
    return commit(request(edit, parts, evenIfEmpty, null));
  }

  private Hash commit(Committer.Request request) {
    return documents.committer.commit(request);
  }

  Committer.Request request(Consumer<Transaction> edit) {
    return request(edit, List.of(), true, null);
  }

  private Committer.Request request(
      Consumer<Transaction> edit,
      List<Hash> parts,
      boolean evenIfEmpty,
      SeenVersion.@Nullable Base base) {
    requireHistory();
    if (documents.holding(address()) != Holding.WHOLE
        && !documents.cache.with(address(), loaded -> loaded.merged().exists())) {
      documents.committer.checkWritable(space);
      documents.requireWhole(address(), "nothing was created: " + quoted());
    }
    String stored = spelling();
    boolean marksWordings = host.levelIn(space).allows(FormatFeature.OWN_WORDING);
    Consumer<Transaction> named =
        transaction -> {
          documents.editing = true;
          try {
            transaction.name(stored);
            edit.accept(transaction);
            if (marksWordings) {
              WordingMark.addIfDue(transaction);
            }
          } finally {
            documents.editing = false;
          }
        };
    return new Committer.Request(address(), named, parts, evenIfEmpty, base);
  }

  <T> T withCopy(Function<org.blindrelay.merge.edit.Document, T> trial) {
    return locked(
        () -> documents.cache.withCopy(address(), copy -> trial.apply(copy.replay().merged())));
  }

  boolean isPreview() {
    return documents.preview(address()) != null;
  }

  private Consumer<Transaction> unlessDeleted(Consumer<Transaction> edit) {
    return transaction -> {
      if (transaction.isDeleted()) {
        throw deleted();
      }
      edit.accept(transaction);
    };
  }

  private <T> T viewExisting(Function<org.blindrelay.merge.edit.Document, T> action) {
    return viewWhole(
        merged -> {
          if (!merged.exists()) {
            throw missing();
          }
          if (merged.isDeleted()) {
            throw new BlindrelayException(deleted().getMessage() + contested(merged));
          }
          return action.apply(merged);
        });
  }

  private <T> T view(Function<org.blindrelay.merge.edit.Document, T> action) {
    return show(false, action);
  }

  <T> T viewWhole(Function<org.blindrelay.merge.edit.Document, T> action) {
    return show(true, action);
  }

  /** Of a document that the cluster has and this device has not, an empty answer would be wrong. */
  private <T> T show(boolean whole, Function<org.blindrelay.merge.edit.Document, T> action) {
    return showEvenIfAwaited(
        whole,
        merged -> {
          if (!merged.exists() && documents.holding(address()).isToCome()) {
            throw missing();
          }
          return action.apply(merged);
        });
  }

  private <T> T showEvenIfAwaited(
      boolean whole, Function<org.blindrelay.merge.edit.Document, T> action) {
    return locked(
        () -> {
          documents.reads.get().value(address());
          documents.opened(address());
          return documents.show(address(), whole, action);
        });
  }

  private <T> T locked(Supplier<T> action) {
    return documents.locked(host, action);
  }

  DocumentSource withHistory() {
    requireHistory();
    return source();
  }

  /** Whether what it does not show is not there, as of the last sync. Needs the lock. */
  boolean isHereInFull() {
    return documents.holding(address()) == Holding.WHOLE
        && documents.cache.with(address(), LoadedDocument::hasReadAll);
  }

  /** Needs the lock. */
  void requireWhole() {
    documents.requireWhole(address(), quoted());
  }

  void requireInFull(String otherwise) {
    locked(
        () -> {
          documents.opened(address());
          if (!isHereInFull()) {
            throw new BlindrelayException(
                quoted() + " is not here in full: " + String.join("; ", warnings()) + otherwise);
          }
          return true;
        });
  }

  /** For a reader that does not go through {@link #show}. */
  void requireAny() {
    if (documents.holding(address()).isToCome()) {
      view(merged -> merged);
    }
  }

  private void requireHistory() {
    source().requireNotErased();
    documents.opened(address());
    String why = documents.holding(address()).whyReadOnly;
    if (why != null) {
      throw new BlindrelayException(quoted() + " " + why);
    }
  }

  private DocumentSource source() {
    return new DocumentSource(documents.shared, address());
  }

  /** The name as it is stored, or will be. Until then, a sync may bring any of its spellings. */
  String spelling() {
    return locked(
        () -> {
          if (spelling == null) {
            List<String> stored = Spellings.stored(documents, space, name);
            if (stored.isEmpty()) {
              return Spellings.forNew(name);
            }
            spelling = stored.get(0);
          }
          return spelling;
        });
  }

  /** Drops it from memory. Needs the lock. */
  void unload() {
    documents.cache.forget(address());
  }

  Address address() {
    if (address != null) {
      return address;
    }
    Address found = new Address(space, documents.shared.keyring().topic(space, spelling()));
    address = spelling == null ? null : found;
    return found;
  }

  private String nameOf(PublicKey device) {
    return documents.shared.keyring().deviceName(space, device);
  }

  private String quoted() {
    return "document '" + name + "'";
  }

  private BlindrelayException missing() {
    List<String> warnings = warnings();
    String why =
        warnings.isEmpty()
            ? "; check the name, or sync"
            : " that it can read: " + String.join("; ", warnings);
    return new BlindrelayException("this device has no " + quoted() + why);
  }

  private String contested(org.blindrelay.merge.edit.Document merged) {
    return SpaceReader.conflicts(merged, past()).isEmpty()
        ? ""
        : ". It has edits that its deletion had not seen; see its conflicts";
  }

  private BlindrelayException deleted() {
    return new BlindrelayException(quoted() + " is deleted; restore it, or put a new value");
  }
}
