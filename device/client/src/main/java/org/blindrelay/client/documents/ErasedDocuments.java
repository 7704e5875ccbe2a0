package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import org.blindrelay.access.Action;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentNames;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * What erasures mean for a device's documents. An erased document shows nothing, for ever. What
 * comes for it afterwards is stored and passed on like any other work, but held. Needs the lock.
 */
public final class ErasedDocuments {
  private static final int PAGE = 16;

  private final Documents documents;
  private final DocumentSource.Shared shared;
  private final Engine engine;

  /**
   * The position up to which all of a document's bundles are known to be listed. Each record of a
   * large erasure names all of its documents, and must not have them read again. An index is
   * replaced whenever its store goes back or loses items, so this never outlives what it describes.
   */
  private final Map<ErasureIndex, Map<Topic, Long>> listedUpTo = new WeakHashMap<>();

  ErasedDocuments(Documents documents) {
    this.documents = documents;
    this.shared = documents.shared;
    this.engine = shared.verifiedStore().store().engine();
  }

  void arrived(Item item) {
    Hash space = item.space();
    ErasureIndex erasures =
        item instanceof Notice ? null : shared.verifiedStore().access(space).erasures();
    if (erasures == null || erasures.isEmpty()) {
      return;
    }
    Action.Erase erase = shared.verifiedStore().eraser().erasureIn(item);
    if (erase != null) {
      forget(space, erase.documents());
    }
    for (Topic document : documentsOf(item, erasures)) {
      if (erasures.isErased(document) && !erasures.lists(item.id(), document)) {
        noteHeld(new Address(space, document));
      }
    }
  }

  private static List<Topic> documentsOf(Item item, ErasureIndex erasures) {
    if (item instanceof AttachmentHeader header) {
      return List.of(header.document());
    } else if (item instanceof Statement snapshot && snapshot.isCache()) {
      Address document = SnapshotHeader.documentOf(snapshot);
      // Of another version's snapshot, only the topic can be read.
      return document != null
          ? List.of(document.topic())
          : erasures.documents().stream()
              .filter(each -> item.topics().contains(SnapshotIndex.topicOf(each)))
              .collect(toList());
    }
    return item.topics();
  }

  private void noteHeld(Address document) {
    engine.write(new Batch().put(PRIVATE, document.key(PrivateRow.AFTER_ERASURE), new byte[0]));
  }

  /**
   * Deletes what was worked out from some erased documents. Ridding the catalogs of them takes
   * room, so it only marks those.
   */
  public void forget(Hash space, Set<Topic> erased) {
    Ahead ahead = shared.following().ahead();
    Set<Topic> wereAhead = new HashSet<>(ahead.documents(space));
    boolean any = ahead.erase(space, erased);
    for (Topic topic : erased) {
      Address document = new Address(space, topic);
      if (wereAhead.contains(topic) || isKnown(document)) {
        any = true;
        PrivateRow.delete(engine, space, topic);
        if (hasUnlisted(document) || !shared.backlog().changes(document).isEmpty()) {
          noteHeld(document);
        }
      }
    }
    if (any) {
      SpaceReader.noteErasure(space, space, engine);
      SpaceReader.noteErasure(SpaceReader.ALL_SPACES, space, engine);
      documents.reload();
    }
  }

  /** Deletes the sections of snapshots. On a full disk it commits as it goes. */
  public void dropSections(Hash space, Set<Topic> erased) {
    erased.forEach(topic -> PrivateRow.deleteSections(engine, space, topic));
  }

  /**
   * Call it before any parts go. A restored device's unsealed files may be listed already, and only
   * their parts give their headers the listed ids.
   */
  public void sealListedFiles(Hash space) {
    ErasureIndex erasures = shared.verifiedStore().access(space).erasures();
    if (shared.backlog().roots(space).stream().anyMatch(erasures::isLost)) {
      shared.backlog().seal(space);
    }
  }

  public boolean areAnyIn(Hash space) {
    return !shared.verifiedStore().access(space).erasures().isEmpty();
  }

  /** An erased document's name is kept nowhere, and can only be recognized. */
  public boolean has(Hash space, String name) {
    Topic topic = shared.keyring().topic(space, name);
    return shared.verifiedStore().access(space).erasures().isErased(topic);
  }

  private boolean isKnown(Address document) {
    return !stored(document.space()).positions(document.topic(), 0, 1).isEmpty()
        || !shared.backlog().changes(document).isEmpty()
        || documents.previews.documents().contains(document)
        || engine.getUnlessDamaged(PRIVATE, document.key(PrivateRow.AFTER_ERASURE)) != null
        || hasUnlisted(document);
  }

  private boolean hasUnlisted(Address document) {
    SpaceStore stored = stored(document.space());
    Topic topic = document.topic();
    ErasureIndex erasures = shared.verifiedStore().access(document.space()).erasures();
    Map<Topic, Long> upTo = listedUpTo.computeIfAbsent(erasures, unused -> new HashMap<>());
    List<Long> page;
    do {
      page = stored.positions(topic, upTo.getOrDefault(topic, 0L), PAGE);
      for (long position : page) {
        if (!isGone(document, position, erasures)) {
          return true;
        }
        upTo.put(topic, position);
      }
    } while (page.size() == PAGE);
    return !unlisted(document, upTo.getOrDefault(topic, 0L)).isEmpty();
  }

  /** The positions of a document's bundles, snapshots and attachments that no erasure lists. */
  List<Long> unlisted(Address document) {
    return unlisted(document, 0);
  }

  private List<Long> unlisted(Address document, long bundlesAfter) {
    SpaceStore stored = stored(document.space());
    Topic topic = document.topic();
    List<Long> positions = stored.positions(topic, bundlesAfter, Integer.MAX_VALUE);
    positions.addAll(stored.positions(SnapshotIndex.topicOf(topic), 0, Integer.MAX_VALUE));
    AttachmentIndex attachments = shared.outbox().attachments();
    attachments
        .rows(document.space(), topic)
        .forEach(row -> positions.add(attachments.position(row)));
    ErasureIndex erasures = shared.verifiedStore().access(document.space()).erasures();
    positions.removeIf(at -> at == 0 || isGone(document, at, erasures));
    return positions;
  }

  /** Whether an item is listed, or had only changes of the document that others are listed with. */
  private boolean isGone(Address document, long position, ErasureIndex erasures) {
    Topic topic = document.topic();
    return erasures.lists(stored(document.space()).entry(position).id(), topic)
        || (erasures.isErased(topic)
            && shared.verifiedStore().item(document.space(), position) instanceof Bundle bundle
            && !bundle.topics().contains(topic));
  }

  /** By space, the erased documents for which anything has come that no erasure lists. */
  public Map<Hash, List<Topic>> withHeldWork() {
    Set<Address> found = new LinkedHashSet<>(unnoted());
    found.addAll(Address.scan(engine, PrivateRow.AFTER_ERASURE));
    Map<Hash, List<Topic>> held = new HashMap<>();
    for (Address document : found) {
      held.computeIfAbsent(document.space(), unused -> new ArrayList<>()).add(document.topic());
    }
    return held;
  }

  /** Release 0.4.0 did not note all such work, so every erased document is looked at once. */
  private List<Address> unnoted() {
    List<Address> found = new ArrayList<>();
    byte[] done = PrivateRow.AFTER_ERASURE_FOUND.key();
    if (engine.getUnlessDamaged(PRIVATE, done) != null) {
      return found;
    }
    Store store = shared.verifiedStore().store();
    for (Hash space = store.spaceAfter(null); space != null; space = store.spaceAfter(space)) {
      for (Topic topic : shared.verifiedStore().access(space).erasures().documents()) {
        if (!unlisted(new Address(space, topic)).isEmpty()) {
          found.add(new Address(space, topic));
        }
      }
    }
    if (engine.hasRoom()) {
      found.forEach(this::noteHeld);
      engine.write(Batch.recomputable().put(PRIVATE, done, new byte[0]));
    }
    return found;
  }

  /** Whether any of its held work can reach an admin. A header goes up only with its parts. */
  public boolean awaitsFollowUp(Hash space, Topic topic) {
    Address document = new Address(space, topic);
    return !shared.backlog().changes(document).isEmpty()
        || unlisted(document).stream().anyMatch(position -> !isStranded(space, position));
  }

  private boolean isStranded(Hash space, long position) {
    return shared.verifiedStore().item(space, position) instanceof AttachmentHeader header
        && shared.outbox().attachments().lacksParts(header)
        && !shared.outbox().saved().wasVouchedFor(space, header.id());
  }

  /** The living documents to which salvages have moved files of these, with their names. */
  public Map<Topic, String> standIns(Hash space, Collection<Topic> originals) {
    Map<Topic, String> standIns = new TreeMap<>();
    if (shared.keyring().lackedKeys(space).contains(space)) {
      return standIns;
    }
    for (Topic original : originals) {
      String name = WaitingFiles.standInFor(original);
      Address standIn = new Address(space, shared.keyring().topic(space, name));
      if (!new DocumentSource(shared, standIn).isErased()
          && (!stored(space).positions(standIn.topic(), 0, 1).isEmpty()
              || !shared.backlog().changes(standIn).isEmpty())) {
        standIns.put(standIn.topic(), name);
      }
    }
    return standIns;
  }

  /** The document that a name opens. Throws if there is none, erased or not, or if two fit. */
  public Topic named(Hash space, String name) {
    List<String> stored =
        Spellings.stored(documents, space, DocumentNames.check("a document", name));
    if (stored.isEmpty()) {
      throw new BlindrelayException(
          "this device has no document '"
              + name
              + "', so nothing was done; check the name, or sync");
    } else if (stored.size() > 1 && !stored.contains(name)) {
      throw new BlindrelayException(
          "two documents look like '" + name + "', so nothing was done; spell it as it is listed");
    }
    return shared.keyring().topic(space, stored.get(0));
  }

  /** Why the version with these heads does not speak for all of a document, or null if it does. */
  public @Nullable String whyNotAsJudged(Hash space, Topic topic, List<Hash> heads) {
    DocumentSource source = new DocumentSource(shared, new Address(space, topic));
    if (source.isErased()) {
      return null;
    }
    if (documents.holding(source.address) != Holding.WHOLE) {
      return "is not here in full";
    }
    Set<Hash> judged = new VersionNames(source).read(heads).heads();
    return documents
        .cache
        .with(source.address, loaded -> doubt(source, loaded, judged))
        .orElse(null);
  }

  private static Optional<String> doubt(
      DocumentSource source, LoadedDocument loaded, Set<Hash> judged) {
    if (!judged.equals(new TreeSet<>(loaded.merged().heads()))) {
      return Optional.of("is not at the version that was listed");
    } else if (!loaded.hasMergedAll() || loaded.merged().isOutline()) {
      return Optional.of("has edits that are held or cannot be read");
    } else if (!SpaceReader.conflicts(loaded.merged(), new StoredPast(source, false)).isEmpty()) {
      return Optional.of("has an open conflict");
    } else if (loaded.merged().isDeleted()
        && !SpaceReader.conflictsEvenIfDeleted(loaded.merged(), new StoredPast(source, false))
            .isEmpty()) {
      return Optional.of("has an open conflict, which shows once it is restored");
    }
    return Optional.empty();
  }

  /** Reads all that this device has of some documents. */
  public ErasureSurvey survey(Hash space, SortedSet<Topic> topics) {
    shared.backlog().seal(space);
    return new ErasureSurvey(this, shared, space, topics);
  }

  private SpaceStore stored(Hash space) {
    return shared.verifiedStore().store().space(space);
  }
}
