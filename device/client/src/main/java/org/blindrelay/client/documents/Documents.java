package org.blindrelay.client.documents;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.attachments.Uploads;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.AuthorClock;
import org.blindrelay.client.documents.changes.BundleReader;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.OpenBundle;
import org.blindrelay.client.documents.changes.SealedTwice;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.changes.UnsignedChanges;
import org.blindrelay.client.documents.snapshots.DocumentCache;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.client.documents.snapshots.PreviewFork;
import org.blindrelay.client.documents.snapshots.Previews;
import org.blindrelay.client.documents.snapshots.Upkeep;
import org.blindrelay.client.issue.Seal;
import org.blindrelay.client.legacy.UnmarkedEdits;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/** One device's documents. But for {@link #document}, call its methods under the device's lock. */
public final class Documents {
  private static final int MAX_REMEMBERED_SEALS = 1024;

  public final DocumentSource.Shared shared;
  final DocumentCache cache;
  public final Committer committer;
  final AuthorClock clock;
  final LastReads lastReads;
  final KnownForms knownForms = new KnownForms();
  public final Upkeep upkeep;
  public final Previews previews;
  public final Uploads uploads;
  private final ErasedDocuments erased;

  /** Told of a space when its first record arrives, ahead of its bundles. Thread-safe. */
  public final List<Consumer<Hash>> newSpaceListeners = new CopyOnWriteArrayList<>();

  final Supplier<ReadObserver> reads;

  /** Set while an application's edit function runs. */
  boolean editing;

  private long reloads;

  /** Follows what is added to the holdings from now on, so make only one for them. */
  public Documents(
      VerifiedStore verifiedStore,
      Outbox outbox,
      Following following,
      Keyring keyring,
      Signer signer,
      Random random,
      Supplier<@Nullable Instant> time,
      int bundleLimit,
      Supplier<ReadObserver> reads,
      FolderCopy folder) {
    this.reads = reads;
    Engine engine = verifiedStore.store().engine();
    UnsignedChanges backlog =
        new UnsignedChanges(verifiedStore, outbox, following.ahead(), signer, bundleLimit);
    shared =
        new DocumentSource.Shared(
            verifiedStore,
            outbox,
            following,
            keyring,
            new ChangeCipher(random),
            new BundleReader(),
            backlog,
            folder,
            source -> new UnmarkedEdits(source)::missedBy,
            address -> show(address, false, StoredPast::waitingIn),
            new LruMap<>(MAX_REMEMBERED_SEALS));
    cache = new DocumentCache(shared);
    clock = new AuthorClock(time);
    lastReads = new LastReads(signer.publicKey());
    committer = new Committer(shared, cache, signer.publicKey(), clock, lastReads, this::holding);
    upkeep = new Upkeep(shared, cache, signer);
    previews = new Previews(engine);
    uploads = new Uploads(verifiedStore, signer.publicKey());
    erased = new ErasedDocuments(this);
    verifiedStore.observe(this::arrived);
  }

  public ErasedDocuments erased() {
    return erased;
  }

  /** A handle, which takes the host's lock for each call. */
  public Document document(SyncHost host, Hash space, String name) {
    return new StoredDocument(this, host, space, name);
  }

  /** It takes the host's lock. */
  public Attachment attachment(SyncHost host, Hash space, String document, String name) {
    return new StoredDocument(this, host, space, document).find(name);
  }

  /** The parts at its top. */
  public List<Hash> attachmentRoots(SyncHost host, Hash space, String document, String name) {
    return attachment(host, space, document, name).content().roots();
  }

  /**
   * The attachments of a signed version, or what stands for them in its customer's copy, by name.
   */
  public Map<String, Attachment> signedFiles(
      SyncHost host, Hash space, String document, Hash signOff, boolean ofCopy) {
    return new StoredSignOffs(new StoredDocument(this, host, space, document), this, host, space)
        .files(signOff, ofCopy);
  }

  /** The seals that could be issued here. It takes the host's lock. */
  public List<Seal> issuableSeals(SyncHost host, Hash space, String document) {
    return new StoredSignOffs(new StoredDocument(this, host, space, document), this, host, space)
        .issuable();
  }

  /** See {@link DocumentSource#heldPiecesBefore}. */
  public Set<Hash> heldPiecesBefore(Address document, Set<Hash> bundles) {
    return new DocumentSource(shared, document).heldPiecesBefore(bundles);
  }

  /** A document's id. It takes the host's lock. */
  public Topic topicOf(SyncHost host, Hash space, String document) {
    return locked(
        host,
        () ->
            shared
                .keyring()
                .topic(space, new StoredDocument(this, host, space, document).spelling()));
  }

  /**
   * See {@link SyncHost#shownAttachments}. With a sign-off, or held or unreadable edits, it may
   * show any.
   */
  public Predicate<Hash> shownAttachments(Hash space, Topic document) {
    try {
      return cache.with(new Address(space, document), AttachmentStore::shownBy);
    } catch (TooLargeException e) {
      return content -> true;
    }
  }

  public void forEachUnsealedAttachment(Outbox.AttachmentVisitor visitor) {
    shared.backlog().forEachAttachment(visitor);
  }

  /** Signs every unsealed change into a bundle, and queues the bundles for upload. */
  public void seal() {
    seal(space -> true);
  }

  /** Does so in some spaces. */
  public void seal(Predicate<Hash> spaces) {
    shared.backlog().sealEach(spaces);
  }

  public long unsealedChanges() {
    return shared.backlog().changeCount();
  }

  public long unsealedChanges(Hash space) {
    return shared.backlog().changeCount(space);
  }

  /** How many changes have been decrypted since the device was opened. */
  public long changesDecrypted() {
    return shared.cipher().decryptions();
  }

  /** Does one step of upkeep, and returns whether more is left. */
  public boolean afterSync() {
    return upkeep.step(false);
  }

  /** One line for each of a bundle's changes: its document's name, and what it does. */
  public List<String> describe(Bundle bundle) {
    Map<Topic, String> names = new HashMap<>();
    List<String> lines = new ArrayList<>();
    SealedTwice twice = sealedTwice(bundle.space());
    boolean isHeld = shared.keyring().heldBundles(bundle.space()).contains(bundle.id());
    for (Change change : bundle.changes()) {
      if (isHeld && twice.includes(change)) {
        continue;
      }
      Address address = new Address(bundle.space(), change.document());
      DocumentKeys keys = new DocumentSource(shared, address).keys;
      DocumentKey key = keys.key(change.context().epoch());
      byte[] plaintext = key == null ? new byte[0] : keys.decrypt(key, change, false).plaintext();
      String name =
          names.computeIfAbsent(
              change.document(),
              topic ->
                  nameOf(address)
                      .orElseGet(() -> ChangeSummary.name(plaintext).orElse(topic.brief())));
      lines.add(name + ": " + (key == null ? "no key yet" : ChangeSummary.describe(plaintext)));
    }
    return lines;
  }

  public SealedTwice sealedTwice(Hash space) {
    return new SealedTwice(shared, space);
  }

  private Optional<String> nameOf(Address address) {
    try {
      return cache.with(address, loaded -> loaded.merged().name());
    } catch (TooLargeException e) {
      return new DocumentSource(shared, address).firstName();
    }
  }

  /** The latest bundle that this device is known to have made in a space. */
  public @Nullable Hash lastOwnBundle(Hash space) {
    return OpenBundle.lastSealed(shared.verifiedStore().store().engine(), space);
  }

  /**
   * Deletes a space's private rows that do not outlast an event, some of them by way of the batch.
   * The catalog of all spaces goes too.
   */
  void deleteRows(Hash space, PrivateRow.Event event, Batch batch) {
    Engine engine = shared.verifiedStore().store().engine();
    PrivateRow.delete(engine, space, event, batch);
    SpaceReader.dropCatalog(SpaceReader.ALL_SPACES, engine);
  }

  /** The same for a space that is freed or erased, with what is in memory of it. */
  public void forget(Hash space, PrivateRow.Event event, Batch batch) {
    deleteRows(space, event, batch);
    upkeep.forget(space);
    reload();
  }

  /**
   * Call it before that, with nothing half written: a full disk has no room to delete them in one
   * commit.
   */
  public void dropCachesInSteps(Hash space) {
    Engine engine = shared.verifiedStore().store().engine();
    reload();
    SpaceReader.dropCatalogInSteps(SpaceReader.ALL_SPACES, engine);
    SpaceReader.dropCatalogInSteps(space, engine);
    Deletion.inSteps(engine, Engine.Table.PRIVATE, PrivateRow.SNAPSHOT.key(space));
    Deletion.inSteps(engine, Engine.Table.PRIVATE, PrivateRow.SECTION.key(space));
  }

  /** Deletes what was worked out from the order of a space's log. Audits are done again. */
  public void forgetPositions(Hash space, Batch batch) {
    Engine engine = shared.verifiedStore().store().engine();
    Address.scan(engine, PrivateRow.VERDICT, space).forEach(each -> Upkeep.markDue(engine, each));
    deleteRows(space, PrivateRow.Event.LOG_REORDERED, batch);
    upkeep.forget(space);
    upkeep.takeUpDue();
  }

  /** Forgets what is in memory, after a failed write. */
  public void reload() {
    reloads++;
    cache.clear();
    knownForms.clear();
    upkeep.reload();
    previews.reload();
    shared.backlog().reload();
    shared.bundles().reload();
  }

  /** Rises with each {@link #reload}, for other caches of the store to follow. */
  public long reloads() {
    return reloads;
  }

  /** Whether an application's edit function is running. */
  public boolean isEditing() {
    return editing;
  }

  public void checkNotEditing() {
    if (editing) {
      throw new BlindrelayException(
          "an edit function called a document; use only the transaction that it is given");
    }
  }

  Holding holding(Address address) {
    return Holding.of(new DocumentSource(shared, address), preview(address) != null);
  }

  /**
   * The one check before whatever lasts, or leaves the device. A sync that runs in the background
   * fetches what is awaited, so that a later try succeeds.
   *
   * @param subject begins the refusal, and names the document
   */
  void requireWhole(Address address, String subject) {
    opened(address);
    String why = holding(address).whyNotWhole(shared.following().coverage(), address.space());
    if (why != null) {
      throw new BlindrelayException(subject + " " + why);
    }
  }

  /** Throws unless a document is here in full, with no edit that waits. It takes the lock. */
  public void requireInFull(SyncHost host, Hash space, String document, String otherwise) {
    new StoredDocument(this, host, space, document).requireInFull(otherwise);
  }

  /** Has the next sync get a document first, if it is awaited. */
  void opened(Address address) {
    if (shared.following().coverage().isJoining(address.space())
        && holding(address) == Holding.AWAITED) {
      shared.following().ahead().want(address.space(), address.topic());
    }
  }

  /** See {@link SyncHost#alwaysNeeded}. */
  public List<Topic> alwaysNeeded(Hash space) {
    return shared.keyring().key(space, space) == null
        ? List.of()
        : List.of(shared.keyring().topic(space, StoredForms.DOCUMENT));
  }

  /** Whether it was fetched, and shows less again because of a removal or an upgrade since. */
  boolean hasOutdatedPreview(Address address) {
    return preview(address) == null && previews.documents().contains(address);
  }

  /** The document's preview, unless the device holds its history. */
  @Nullable Preview preview(Address address) {
    return previews.documents().contains(address)
        ? previews.find(new DocumentSource(shared, address))
        : null;
  }

  @Nullable PreviewFork fork(Address address) {
    Preview preview = preview(address);
    return preview == null ? null : preview.fork();
  }

  /**
   * Reads from the document's preview if it has one, and otherwise from its own state.
   *
   * @param whole whether to fail if one of its bundles is damaged
   */
  <T> T show(
      Address address, boolean whole, Function<org.blindrelay.merge.edit.Document, T> reader) {
    Preview preview = preview(address);
    if (preview == null) {
      DocumentSource source = new DocumentSource(shared, address);
      if (Holding.wouldGoBack(source)) {
        return reader.apply(new org.blindrelay.merge.edit.Document(source::isName));
      }
      return cache.with(
          address, loaded -> reader.apply(whole ? loaded.undamaged() : loaded.merged()));
    }
    try {
      return reader.apply(preview.merge(new DocumentSource(shared, address)));
    } catch (SnapshotException e) {
      throw new BlindrelayException("that needs the document's history; sync to get it", e);
    }
  }

  /** The encoded references of the attachments that a document shows. */
  public List<byte[]> references(Address address) {
    return show(address, false, merged -> List.copyOf(merged.attachments().values()));
  }

  public boolean hasOnlyAccessRecords(Hash space) {
    return shared.verifiedStore().store().space(space).end().position()
        == shared.verifiedStore().access(space).records().size();
  }

  private void arrived(Item item) {
    if (item instanceof Bundle bundle) {
      shared.backlog().arrived(bundle);
      shared.bundles().arrived(bundle);
    } else if (item.id().equals(item.space()) && shared.keyring().whyBehind(item.space()) != null) {
      newSpaceListeners.forEach(listener -> listener.accept(item.space()));
    }
    upkeep.arrived(item);
    erased.arrived(item);
  }

  /** Runs a call of the public API, which an edit's callback may not make. */
  public <T> T locked(SyncHost host, Supplier<T> action) {
    return host.transact(
        () -> {
          checkNotEditing();
          return action.get();
        });
  }
}
