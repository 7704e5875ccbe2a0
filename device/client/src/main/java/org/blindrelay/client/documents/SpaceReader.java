package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Review;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.client.documents.attachments.AttachmentStatuses;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.client.documents.changes.ReviewNotes;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/** Tells which of a space's documents may have changed, and what they show. Needs the lock. */
public final class SpaceReader {
  /**
   * What a document shows.
   *
   * @param name null while no change gives it
   * @param value null unless it exists, and fits in memory
   * @param json the value as text, or nothing
   * @param isTooLarge whether it exists, but its value does not fit
   * @param hasWaitingEdits whether some stored edits do not show, since earlier ones are not here
   * @param digest differs whenever anything that a reader can see does
   * @param onceSaved given while its space is joining, and the log is not known to be saved
   */
  public record Shown(
      @Nullable String name,
      @Nullable JsonObject value,
      String json,
      DocumentStatus status,
      boolean hasConflicts,
      boolean isTooLarge,
      boolean hasWaitingEdits,
      SignOff.State signOff,
      Review.State review,
      Hash digest,
      @Nullable OnceSaved onceSaved) {

    public boolean exists() {
      return value != null || isTooLarge;
    }

    /** The same document with so many held bundles, which show in nothing else but are news. */
    Shown holding(long bundles) {
      UnaryOperator<Hash> with = plain -> new Encoder().id(plain).varint(bundles).hash();
      OnceSaved later =
          onceSaved == null ? null : new OnceSaved(onceSaved.status, with.apply(onceSaved.digest));
      return new Shown(
          name,
          value,
          json,
          status,
          hasConflicts,
          isTooLarge,
          hasWaitingEdits,
          signOff,
          review,
          with.apply(digest),
          later);
    }

    /** The same document without its value, as when that is too large to index. */
    public Shown tooLarge() {
      return new Shown(
          name, null, "", status, false, true, hasWaitingEdits, signOff, review, digest, null);
    }
  }

  /** All that differs in what a document shows once every item in the log is saved. */
  public record OnceSaved(DocumentStatus status, Hash digest) {}

  /**
   * A document that has been read from the store.
   *
   * @param size about how many bytes its value has
   * @param shown needs no lock, and may run on any thread
   */
  public record Reading(int size, Supplier<Shown> shown) {}

  /** Stands for a space's id in the keys of the catalog of all spaces. */
  public static final Hash ALL_SPACES = Hash.ZERO;

  private final Documents documents;
  private final DocumentSource.Shared shared;
  private final Hash space;

  private final TextStatuses texts;

  /** The view in which the space was last searched for any attachment, and the result. */
  private @Nullable LogView searchedIn;

  private boolean hasAttachments;
  private boolean hasBareBundles;
  private boolean isBehind;
  private Set<Topic> withWaitingFiles = Set.of();

  public SpaceReader(Documents documents, Hash space) {
    documents.checkNotEditing();
    this.documents = documents;
    this.shared = documents.shared;
    this.space = space;
    this.texts = new TextStatuses(documents, space);
  }

  /** What the keys of the space's catalog start with. They are erased with the space. */
  public static Encoder catalogKey(Hash space) {
    return PrivateRow.CATALOG.begin(space);
  }

  /** Whether a write stores an edit that was made on this device. */
  public static boolean isOwnEdit(Batch batch) {
    return batch.writes().stream()
        .anyMatch(write -> write.value() != null && PrivateRow.OPEN_PAGE.isKindOf(write.key()));
  }

  public static boolean isCatalogKey(byte[] key) {
    return PrivateRow.CATALOG.isKindOf(key);
  }

  public static void dropCatalog(Hash space, Engine engine) {
    Deletion.inPages(engine, Engine.Table.PRIVATE, catalogKey(space).toBytes());
  }

  /** The last of a catalog's keys. It is there while only some of the others are deleted. */
  private static Encoder halfDroppedKey(Hash space) {
    return catalogKey(space).u8('~');
  }

  /** Keeps a catalog from being read again, in one small write. */
  static void condemnCatalog(Hash space, Engine engine) {
    engine.write(
        new Batch().put(Engine.Table.PRIVATE, halfDroppedKey(space).toBytes(), new byte[0]));
  }

  /** It is there once a program has read the catalog's feed, and so may come back with a token. */
  public static Encoder feedIsReadKey(Hash scope) {
    return catalogKey(scope).u8('|');
  }

  public static byte[] erasureDueKey(Hash scope, Hash space) {
    return catalogKey(scope).u8('}').id(space).toBytes();
  }

  /**
   * Has a catalog rid of a space's erased documents before it is read again, in one small write.
   */
  static void noteErasure(Hash scope, Hash space, Engine engine) {
    if (engine.getUnlessDamaged(Engine.Table.PRIVATE, feedIsReadKey(scope).toBytes()) == null) {
      condemnCatalog(scope, engine);
    } else {
      engine.write(new Batch().put(Engine.Table.PRIVATE, erasureDueKey(scope, space), new byte[0]));
    }
  }

  /** The spaces whose erasures a catalog has yet to take up. */
  public static List<Hash> erasuresDueIn(Hash scope, Engine engine) {
    byte[] prefix = catalogKey(scope).u8('}').toBytes();
    return BacklogSalvage.keys(engine, prefix).stream()
        .map(key -> new Decoder(key, prefix.length, Hash.BYTES).hash())
        .collect(toList());
  }

  public static void dropCatalogIfCondemned(Hash space, Engine engine) {
    if (!BacklogSalvage.keys(engine, halfDroppedKey(space).toBytes()).isEmpty()) {
      Deletion.inSteps(engine, Engine.Table.PRIVATE, catalogKey(space).toBytes());
    }
  }

  /** Call it with nothing half written, since on a full disk it commits as it goes. */
  public static void dropCatalogInSteps(Hash space, Engine engine) {
    condemnCatalog(space, engine);
    dropCatalogIfCondemned(space, engine);
  }

  /** The present view. Its cost follows the outbox and the held bundles, not the log. */
  public LogView view() {
    if (shared.verifiedStore().isAccessDamaged(space)) {
      throw new BlindrelayException(
          "an access record of this space is damaged on this device; sync to repair it");
    }
    BitSet held = held();
    BitSet unsaved = unsaved();
    unsaved.andNot(held);
    List<Hash> lacked = shared.keyring().lackedKeys(space);
    List<Change> unsealed = shared.backlog().changes(space);
    Hash last = unsealed.isEmpty() ? null : unsealed.get(unsealed.size() - 1).id();
    int end = Math.toIntExact(store().end().position());
    return new LogView(
        end, unsaved, held, damaged(), lacked, last, besideLog(lacked, unsaved), standing());
  }

  /** A bundle that the saved records alone would hold has no effect elsewhere yet. */
  private BitSet unsaved() {
    BitSet unsaved = shared.outbox().saved().unsavedPositions(space);
    shared.keyring().heldWithout(space, unsaved).forEach(bundle -> unsaved.set(position(bundle)));
    unsaved.clear(0);
    return unsaved;
  }

  private Hash standing() {
    Hash approvals = shared.keyring().approvals().version(space);
    Set<Topic> waiting = new WaitingFiles(documents).documents(space);
    boolean mixes = shared.keyring().disputesMixes(space);
    // The last test drops the rows of 0.6.0, which marked no mix at level 0.5.
    return waiting.isEmpty() && !mixes && accessVersion().length == 0
        ? approvals
        : new Encoder().id(approvals).ids(waiting).raw(new byte[mixes ? 1 : 0]).hash();
  }

  public BitSet held() {
    BitSet held = new BitSet();
    shared.keyring().heldBundles(space).forEach(bundle -> held.set(position(bundle)));
    return held;
  }

  /** While it stays the same, no stored bundle is held or admitted. */
  public byte[] accessVersion() {
    return shared.keyring().accessVersion(space);
  }

  /** That of a document's first item, or 0. */
  public int firstPosition(Topic document) {
    return store().positions(document, 0, 1).stream()
        .mapToInt(Math::toIntExact)
        .findAny()
        .orElse(0);
  }

  /** The one part of a view that reading documents can change. */
  public BitSet damaged() {
    BitSet damaged = new BitSet();
    for (Store.Damage damage : shared.verifiedStore().store().damage(Integer.MAX_VALUE)) {
      if (!damage.isPart() && damage.space().equals(space) && !store().isCache(damage.id())) {
        damaged.set(position(damage.id()));
      }
    }
    return damaged;
  }

  /**
   * The items whose files are not here, where that bears on a status: bare bundles, and unsaved
   * headers. It is no part of the view, which the status of any one document takes.
   */
  public BitSet lackingFiles(LogView view) {
    BitSet lacking = new BitSet();
    bareBundles(Integer.MAX_VALUE).forEach(bundle -> lacking.set(position(bundle)));
    lacking.clear(0);
    AttachmentIndex index = shared.outbox().attachments();
    if (!view.unsaved().isEmpty() && index.hasAny(space)) {
      unsavedThatMatter(view).stream()
          .filter(position -> store().entry(position).isAttachment())
          .filter(position -> index.lacksParts(shared.verifiedStore().item(space, position)))
          .forEach(lacking::set);
    }
    return lacking;
  }

  /** A whole history is unsaved while it comes, and so are its documents, whatever their files. */
  private BitSet unsavedThatMatter(LogView view) {
    if (!shared.following().coverage().isJoining(space)) {
      return view.unsaved();
    }
    AttachmentIndex index = shared.outbox().attachments();
    BitSet headers = new BitSet();
    for (Topic document : view.besideLog().keySet()) {
      index.rows(space, document).forEach(row -> headers.set(Math.toIntExact(index.position(row))));
    }
    headers.and(view.unsaved());
    return headers;
  }

  private List<Hash> bareBundles(int limit) {
    return Coverage.bareIn(shared.verifiedStore().store().engine(), space, limit);
  }

  private Map<Topic, Hash> besideLog(List<Hash> lackedKeys, BitSet unsaved) {
    Map<Topic, Hash> previews = new LinkedHashMap<>();
    Ahead ahead = shared.following().ahead();
    if (ahead.hasAny(space)) {
      // Otherwise each removal whose bundles the history brings would have them all read again.
      byte[] access =
          shared.following().coverage().isJoining(space)
              ? shared.keyring().settledAccessVersion(space)
              : accessVersion();
      Encoder all = new Encoder().bytes(access).ids(lackedKeys).id(standing());
      Hash grounds =
          (shared.keyring().holdsWithout(space, unsaved) == null ? all : all.u8(1)).hash();
      for (Topic document : ahead.documents(space)) {
        Ahead.Listed listed = requireNonNull(ahead.find(space, document));
        boolean isUndecided =
            new DocumentSource(shared, new Address(space, document)).isUndecided();
        Encoder digest = new Encoder().id(grounds).id(listed.digest()).u8(isUndecided ? 1 : 0);
        digest.u8(shared.outbox().saved().isVouchedFor(listed) ? 1 : 0);
        previews.put(document, digest.u8(ahead.isDamaged(space, document) ? 1 : 0).hash());
      }
    }
    for (Address document : List.copyOf(documents.previews.documents())) {
      Preview preview = document.space().equals(space) ? documents.preview(document) : null;
      if (preview != null) {
        Encoder digest = new Encoder().ids(preview.awaited());
        previews.put(document.topic(), digest.u8(preview.fork() == null ? 0 : 1).hash());
      }
    }
    return previews;
  }

  /**
   * The documents whose unsealed changes, or bundles beside the log, differ between an earlier view
   * and now.
   */
  public Set<Topic> changedOutsideLog(LogView earlier, LogView now) {
    Set<Topic> changed = new LinkedHashSet<>();
    List<Change> unsealed = shared.backlog().changes(space);
    Hash seen = earlier.lastUnsealed();
    boolean keyCame = !now.lackedKeys().containsAll(earlier.lackedKeys());
    int known =
        seen == null || keyCame || !now.standing().equals(earlier.standing())
            ? 0
            : Slice.indexOf(unsealed, seen) + 1;
    unsealed.subList(known, unsealed.size()).forEach(change -> changed.add(change.document()));
    Stream.concat(earlier.besideLog().keySet().stream(), now.besideLog().keySet().stream())
        .filter(each -> !Objects.equals(earlier.besideLog().get(each), now.besideLog().get(each)))
        .forEach(changed::add);
    return changed;
  }

  /** The documents that the item at a position changes: none if it is damaged or a record. */
  public List<Topic> documentsAt(int position) {
    List<Topic> topics = new ArrayList<>();
    Item item = shared.verifiedStore().item(space, position);
    if (item instanceof AttachmentHeader header) {
      topics.add(header.document());
    } else if (item instanceof Bundle bundle) {
      shared.bundles().arrived(bundle);
      topics.addAll(bundle.topics());
      topics.removeIf(topic -> topic.equals(Topic.ACCESS) || SnapshotIndex.isSnapshotTopic(topic));
    }
    return topics;
  }

  /**
   * Reads a document. The view must be the present one. Merging a short one is left to the result,
   * so that many can be merged at once.
   */
  public Reading read(Topic document, LogView view) {
    Reading reading = readValue(document, view);
    long held =
        view.held().isEmpty()
            ? 0
            : shared
                .verifiedStore()
                .store()
                .space(space)
                .positions(document, 0, Integer.MAX_VALUE)
                .stream()
                .filter(position -> view.held().get(Math.toIntExact(position)))
                .count();
    return held == 0 ? reading : new Reading(reading.size, () -> reading.shown.get().holding(held));
  }

  private Reading readValue(Topic document, LogView view) {
    Address address = new Address(space, document);
    boolean isPreview = documents.preview(address) != null;
    ShortDocument brief =
        isPreview || documents.cache.has(address)
            ? null
            : ShortDocument.read(new DocumentSource(shared, address));
    if (brief != null) {
      Statuses status = both(view, under -> statuses(document, under, brief::parts));
      return new Reading(
          brief.bytes(),
          () ->
              brief.merge(
                  (merged, past, seals) -> show(merged, past, past, seals, status, false, false)));
    }
    Shown shown = show(address, both(view, under -> statuses(document, under)), isPreview, view);
    return new Reading(shown.json().length(), () -> shown);
  }

  private record Statuses(AttachmentStatuses now, @Nullable AttachmentStatuses onceSaved) {}

  private Statuses both(LogView view, Function<LogView, AttachmentStatuses> under) {
    boolean isJoining = !view.unsaved().isEmpty() && shared.following().coverage().isJoining(space);
    return new Statuses(
        under.apply(view), isJoining ? under.apply(view.withUnsaved(new BitSet())) : null);
  }

  private Shown show(Address address, Statuses status, boolean isPreview, LogView view) {
    try {
      StoredPast past = new StoredPast(new DocumentSource(shared, address), isPreview);
      boolean isForked = documents.fork(address) != null;
      return documents.show(
          address,
          false,
          merged -> show(merged, past, past.marked(), past::seals, status, isPreview, isForked));
    } catch (TooLargeException e) {
      String name = new DocumentSource(shared, address).firstName().orElse(null);
      return new Shown(
          name,
          null,
          "",
          status.now.ofUnread(),
          false,
          true,
          false,
          SignOff.State.UNKNOWN,
          Review.State.UNKNOWN,
          new Encoder().varint(view.end()).hash(),
          null);
    }
  }

  private static Shown show(
      Document merged,
      Past past,
      Past marked,
      Supplier<Seals> seals,
      Statuses statuses,
      boolean isPreview,
      boolean isForked) {
    String name = merged.name().orElse(null);
    boolean exists = name != null && merged.exists() && !merged.isDeleted();
    JsonObject value = exists && !merged.isOutline() ? merged.value() : null;
    String json = value == null ? "" : Json.print(value);
    boolean isListed = value != null || (merged.isDeleted() && !merged.isOutline());
    List<Conflict> conflicts =
        isListed ? conflicts(() -> merged.conflicts(past), isPreview) : List.of();
    SignOff.State signOff = Seals.stateOf(merged, json, !conflicts.isEmpty(), seals);
    Review.State review = ReviewNotes.stateOf(merged, marked, seals);
    Function<AttachmentStatuses, DocumentStatus> statusBy =
        files -> files.of(merged, () -> SignedFiles.areSaved(past, seals, files::isKnownSaved));
    Function<DocumentStatus, Hash> digestWith =
        status -> {
          Encoder seen = new Encoder().string(json).u8(name == null ? 0 : 1).ids(merged.heads());
          seen.string(status.name())
              .string(conflicts.stream().map(Conflict::id).collect(toList()).toString());
          merged.attachments().forEach((file, content) -> seen.string(file).bytes(content));
          if (review != Review.State.NONE) {
            seen.string(review.name());
          }
          return (signOff == SignOff.State.UNSIGNED ? seen : seen.string(signOff.name())).hash();
        };
    DocumentStatus status = statusBy.apply(statuses.now);
    DocumentStatus later = statuses.onceSaved == null ? null : statusBy.apply(statuses.onceSaved);
    boolean isTooLarge = exists && value == null;
    return new Shown(
        name,
        value,
        json,
        status,
        isForked || !conflicts.isEmpty() || (value != null && !Mixes.in(merged, past).isEmpty()),
        isTooLarge,
        !isPreview && merged.hasWaitingEdits(),
        signOff,
        review,
        digestWith.apply(status),
        later == null ? null : new OnceSaved(later, digestWith.apply(later)));
  }

  static List<Conflict> conflicts(Document merged, StoredPast past) {
    return conflicts(() -> merged.conflicts(past), past.isPreview());
  }

  static List<Conflict> conflictsEvenIfDeleted(Document merged, StoredPast past) {
    return conflicts(
        () ->
            merged.findingsEvenIfDeleted(past, path -> true).stream()
                .map(found -> found.conflict())
                .collect(toList()),
        past.isPreview());
  }

  /** A conflict that cannot be read just now still counts, as an empty one. */
  private static List<Conflict> conflicts(Supplier<List<Conflict>> find, boolean isPreview) {
    try {
      return find.get();
    } catch (SnapshotException | StoredPast.Unavailable | TooLargeException e) {
      if (e instanceof SnapshotException && !isPreview) {
        throw e;
      }
      return List.of(new Conflict("", Conflict.Kind.VALUE, "", -1, List.of()));
    }
  }

  /** The value of a document that exists. */
  public JsonObject valueOf(Topic document) {
    return documents.show(new Address(space, document), false, merged -> merged.value());
  }

  /** The devices whose changes to a document are not held, in order of name. It decrypts none. */
  public List<AllSpaces.Author> authors(Topic document) {
    DocumentSource source = new DocumentSource(shared, new Address(space, document));
    Set<PublicKey> devices = new HashSet<>();
    source.unsealed().forEach(change -> devices.add(change.context().author()));
    source.visit(
        0,
        (bundle, slice) -> {
          if (slice != null && !source.isHeld(slice)) {
            devices.add(slice.header().context().author());
          }
          return true;
        });
    return named(devices);
  }

  /** All who can be authors. */
  public List<AllSpaces.Author> everGranted() {
    return named(shared.verifiedStore().access(space).rights().everGranted());
  }

  /** The positions of some devices' bundles. It reads the whole log. */
  public BitSet bundlesBy(Set<PublicKey> authors) {
    BitSet positions = new BitSet();
    StoredBundles.forEach(
        store(),
        0,
        (id, header) -> {
          if (authors.contains(header.context().author())) {
            positions.set(position(id));
          }
        });
    return positions;
  }

  /** The documents with those devices' unsealed changes, and all that lie beside the log. */
  public Set<Topic> outsideLogBy(Set<PublicKey> authors, LogView view) {
    Set<Topic> found = new LinkedHashSet<>(view.besideLog().keySet());
    shared.backlog().changes(space).stream()
        .filter(change -> authors.contains(change.context().author()))
        .forEach(change -> found.add(change.document()));
    return found;
  }

  private List<AllSpaces.Author> named(Collection<PublicKey> devices) {
    return devices.stream()
        .map(
            device ->
                new AllSpaces.Author(
                    shared.keyring().deviceName(space, device),
                    device,
                    shared.keyring().personOf(space, device)))
        .sorted(Comparator.comparing(AllSpaces.Author::name))
        .collect(toList());
  }

  /** Why the space's documents may lack some edits, or be other than their history has them. */
  public List<String> warnings(LogView view) {
    List<String> warnings = new ArrayList<>();
    if (hasDamage(view)) {
      warnings.add(
          "a bundle of the space is damaged here, so edits may be missing; sync to repair it");
    }
    if (!view.lackedKeys().isEmpty()) {
      warnings.add("this device lacks a key of the space, so edits may be missing; sync to get it");
    }
    String behind = shared.keyring().whyBehind(space);
    if (behind != null) {
      warnings.add("the space " + behind);
    }
    if (List.copyOf(documents.previews.documents()).stream()
        .anyMatch(each -> each.space().equals(space) && documents.hasOutdatedPreview(each))) {
      warnings.add("what was fetched of some document " + Warnings.OUTDATED);
    }
    Set<String> publishers = new TreeSet<>();
    for (Topic document : view.besideLog().keySet()) {
      DocumentSource source = new DocumentSource(shared, new Address(space, document));
      if (source.isUndecided()) {
        warnings.add("'" + source.firstName().orElse("?") + "' " + Holding.UNDECIDED.whyReadOnly);
      }
      Preview preview = documents.preview(source.address);
      Statement snapshot = preview == null ? null : preview.snapshot();
      if (snapshot != null) {
        publishers.add(shared.keyring().deviceName(space, snapshot.author()));
      } else if (preview != null && preview.fork() != null) {
        warnings.add(
            "'" + source.firstName().orElse("?") + "' is " + preview.fork().warning(source));
      }
    }
    if (!publishers.isEmpty()) {
      warnings.add(
          ("some documents are shown from snapshots by " + String.join(", ", publishers))
              + ", unchecked and without other edits until a sync brings their history");
    }
    return warnings;
  }

  /** Whether a bundle in the log, or beside it, is known to be damaged. */
  public boolean hasDamage(LogView view) {
    Ahead ahead = shared.following().ahead();
    return !view.damaged().isEmpty()
        || ahead.documents(space).stream().anyMatch(document -> ahead.isDamaged(space, document));
  }

  /** The names of the first few documents with held edits, whether they exist or not. */
  public List<String> withHeldEdits(LogView view, int limit) {
    Set<Topic> topics = new LinkedHashSet<>();
    PrimitiveIterator.OfInt positions = view.held().stream().iterator();
    while (topics.size() < limit && positions.hasNext()) {
      int position = positions.nextInt();
      documentsAt(position).stream()
          .filter(document -> texts.isHeldAt(position, document, view))
          .forEach(topics::add);
    }
    for (Topic document : shared.following().ahead().documents(space)) {
      if (!HeldWork.of(new DocumentSource(shared, new Address(space, document))).isEmpty()) {
        topics.add(document);
      }
    }
    List<String> names = new ArrayList<>();
    topics.stream()
        .limit(limit)
        .forEach(
            topic ->
                new DocumentSource(shared, new Address(space, topic))
                    .firstName()
                    .ifPresent(names::add));
    return names;
  }

  /** The result may read the store, so use it under the lock. */
  AttachmentStatuses statuses(Topic document, LogView view) {
    return statuses(
        document,
        view,
        () -> {
          Set<Hash> parts = new HashSet<>();
          new DocumentSource(shared, new Address(space, document))
              .forEachSlice(slice -> parts.addAll(slice.header().parts()));
          return parts;
        });
  }

  private AttachmentStatuses statuses(
      Topic document, LogView view, Supplier<Set<Hash>> partsOfBundles) {
    AttachmentIndex index = shared.outbox().attachments();
    LogView grounds = view.withUnsaved(new BitSet());
    if (!grounds.equals(searchedIn)) {
      searchedIn = grounds;
      hasAttachments = index.hasAny(space);
      hasBareBundles = !bareBundles(1).isEmpty();
      isBehind = shared.keyring().whyBehind(space) != null;
      withWaitingFiles = new WaitingFiles(documents).documents(space);
    }
    return new AttachmentStatuses(
        index,
        hasAttachments ? index.rows(space, document) : List.of(),
        view,
        texts.of(document, view),
        view.besideLog().containsKey(document) || isBehind,
        hasBareBundles
            && !Coverage.bareIn(shared.verifiedStore().store(), space, document).isEmpty(),
        partsOfBundles,
        withWaitingFiles.contains(document));
  }

  public boolean isAmong(Topic document, BitSet positions) {
    return texts.first(document, positions) > 0;
  }

  private int position(Hash item) {
    return Math.toIntExact(store().position(item));
  }

  private SpaceStore store() {
    return shared.verifiedStore().store().space(space);
  }
}
