package org.blindrelay.client.documents;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.FetchResult;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.client.documents.snapshots.PublishedSnapshots;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.wire.Locate;
import org.jspecify.annotations.Nullable;

/**
 * Gets documents of one space from the cluster without the rest of it, a long one as a {@link
 * Preview}, and any other with its history, {@link Ahead} of the log. Every bundle and header is
 * verified as in a sync. Call it without the lock, with the keys at hand.
 */
public final class DocumentFetch {
  /** Beyond this much tail, a sync is the better way. */
  private static final long MAX_TAIL_BYTES = Math.min(64 << 20, Footprint.LIMIT / 8);

  private static final String UNDECIDED =
      "only the history tells which of a former member's edits stand";

  private final SyncHost host;
  private final Documents documents;
  private final Lookups cluster;
  private final Hash space;
  private final List<String> warnings = new ArrayList<>();

  /** Only a sync can show this document rightly. */
  public static final class NeedsSync extends BlindrelayException {
    private static final long serialVersionUID = 1;

    NeedsSync(String why) {
      super(why);
    }
  }

  public DocumentFetch(SyncHost host, Documents documents, Lookups cluster, Hash space) {
    this.host = host;
    this.documents = documents;
    this.cluster = cluster;
    this.space = space;
  }

  /** Fetches a document from its newest sound snapshot, or else from its history. */
  public FetchResult fetch(Topic topic) {
    try {
      return fetchIfItFits(topic);
    } catch (TooLargeException e) {
      throw new NeedsSync("the document does not fit in memory when it is fetched alone");
    }
  }

  private FetchResult fetchIfItFits(Topic topic) {
    DocumentSource source = source(topic);
    List<Statement> snapshots =
        host.transact(source::hasListedBundles) ? List.of() : snapshots(topic);
    Preview preview = null;
    for (int i = 0; i < snapshots.size() && preview == null; i++) {
      preview = tryFrom(snapshots.get(i), source);
    }
    if (preview == null) {
      return withHistory(source);
    }
    keep(source, preview);
    Statement shown = preview.snapshot();
    String author = shown == null ? null : host.transact(() -> source.nameOf(shown.author()));
    return new FetchResult(author, preview.tail().size(), cluster.bytesReceived(), warnings);
  }

  private FetchResult withHistory(DocumentSource source) {
    String whyNot = cluster.getAhead(source.address.topic());
    if (whyNot != null) {
      throw new NeedsSync(whyNot);
    }
    host.transact(
        () -> {
          documents.previews.drop(source.address);
          host.following().ahead().retire(host.following().coverage());
          return true;
        });
    int changes = host.transact(() -> changesAhead(source));
    return new FetchResult(null, changes, cluster.bytesReceived(), warnings);
  }

  /** How many of a document's changes the log lacks. Throws unless all can be shown rightly. */
  private int changesAhead(DocumentSource source) {
    if (source.isUndecided()) {
      throw new NeedsSync(UNDECIDED);
    }
    int[] changes = {0};
    if (source.hasListedBundles()) {
      source.forEachSlice(
          slice -> {
            if (!source.isHeld(slice)) {
              keyOf(source, slice.epoch());
            }
            changes[0] += source.store().holds(slice.bundle()) ? 0 : slice.changes().size();
          });
    }
    return changes[0];
  }

  /** Fetches each of the space's documents that has a sound snapshot and no history here. */
  public void fetchLongDocuments() {
    for (Statement snapshot : snapshots(null)) {
      Address address = SnapshotHeader.documentOf(snapshot);
      if (address != null) {
        fetchLong(snapshot, source(address.topic()));
      }
    }
  }

  private void fetchLong(Statement snapshot, DocumentSource source) {
    try {
      Preview preview =
          holdsFrontier(source, SnapshotHeader.of(snapshot)) ? null : tryFrom(snapshot, source);
      if (preview != null && preview.snapshot() != null) {
        keep(source, preview);
      }
    } catch (TooLargeException e) {
      // The sync that is under way brings its history.
    }
  }

  private List<Statement> snapshots(@Nullable Topic topic) {
    Locate.Builder request = Locate.newBuilder().setSnapshots(true);
    Map<Hash, Integer> listed =
        locate(topic == null ? request : request.setTopic(Wire.bytes(topic)));
    List<Statement> snapshots = new ArrayList<>();
    try {
      get(
          listed,
          item -> {
            if (item instanceof Statement statement && SnapshotHeader.isOfThisVersion(statement)) {
              snapshots.add(statement);
            }
          });
    } catch (FormatException e) {
      warnings.add("a snapshot was rejected: " + e.getMessage());
    }
    return snapshots;
  }

  /** Returns null if the snapshot is outdated, or after noting why it is unsound. */
  private @Nullable Preview tryFrom(Statement snapshot, DocumentSource source) {
    try {
      return from(snapshot, source);
    } catch (FormatException | SnapshotException e) {
      String author = host.transact(() -> source.nameOf(snapshot.author()));
      warnings.add(
          "snapshot "
              + snapshot.id().brief()
              + " by "
              + author
              + " was rejected: "
              + e.getMessage());
      return null;
    }
  }

  private @Nullable Preview from(Statement snapshot, DocumentSource source) {
    SnapshotHeader header = SnapshotHeader.of(snapshot);
    check(header.document().equals(source.address.topic()), "it is of another document");
    if (!host.transact(() -> source.isCurrent(snapshot.author(), header))) {
      return null;
    }
    if (holdsFrontier(source, header)) {
      long covered = host.transact(() -> coveredHere(snapshot, source));
      return onOwnState(source, uncovered(header.document(), header.frontier(), covered));
    }
    Map<Hash, Integer> rest = uncovered(header.document(), header.frontier(), header.bundleCount());
    List<Hash> awaited = new ArrayList<>(header.frontier());
    awaited.addAll(rest.keySet());
    Map<Hash, Part> parts = new LinkedHashMap<>();
    Preview preview = new Preview(snapshot, parts, tail(source, rest), awaited, header.access());
    ContentKey key = host.transact(() -> keyOf(source, header.epoch()));
    Document merged =
        SnapshotBody.read(
            header,
            key,
            ids -> {
              getParts(ids, parts);
              if (parts.values().stream().mapToLong(part -> part.encoded().length).sum()
                  > Footprint.LIMIT / 4) {
                throw TooLargeException.ofDocument();
              }
              return preview.kept(ids);
            },
            name -> host.transact(() -> source.isName(name)));
    check(merged.changeCount() == header.changeCount(), "its body contradicts its header");
    PieceMark.finished(preview.tail()).forEach(merged::apply);
    Set<Hash> waiting = new HashSet<>();
    merged.waiting().forEach(change -> waiting.add(change.id()));
    check(
        preview.tail().stream().noneMatch(change -> waiting.contains(change.id())),
        "later changes do not fit on it");
    return preview;
  }

  private boolean holdsFrontier(DocumentSource source, SnapshotHeader header) {
    return host.transact(() -> header.frontier().stream().allMatch(source.store()::holds));
  }

  /**
   * How many bundles a frontier that is here covers. What is shown then names no author, so it must
   * not rest on an unaudited count: too high a one makes the replicas leave bundles out.
   */
  private static long coveredHere(Statement snapshot, DocumentSource source) {
    SnapshotHeader header = SnapshotHeader.of(snapshot);
    for (SnapshotInfo known : new PublishedSnapshots(source).list()) {
      if (known.id().equals(snapshot.id()) && known.verdict() == SnapshotInfo.Verdict.TRUE) {
        return header.bundleCount();
      }
    }
    Topic topic = header.document();
    List<Long> rest = SnapshotIndex.uncovered(source.store(), topic, header.frontier(), 0);
    return rest == null
        ? 0
        : source.store().positions(topic, 0, Integer.MAX_VALUE).size() - rest.size();
  }

  private Preview onOwnState(DocumentSource source, Map<Hash, Integer> bundles) {
    host.transact(() -> bundles.keySet().removeIf(source.store()::holds));
    List<Hash> awaited = new ArrayList<>(bundles.keySet());
    Hash access = host.transact(source::settledAccess);
    return new Preview(null, Map.of(), tail(source, bundles), awaited, access);
  }

  private void keep(DocumentSource source, Preview preview) {
    host.transact(
        () -> {
          if (source.isErased()
              || source.hasListedBundles()
              || preview.awaited().stream().allMatch(source.store()::holds)) {
            documents.previews.drop(source.address);
          } else if (preview.snapshot() != null && !source.unsealed().isEmpty()) {
            throw new NeedsSync("the document was edited here meanwhile");
          } else {
            documents.previews.put(source.address, preview);
          }
          return true;
        });
  }

  private List<Change> tail(DocumentSource source, Map<Hash, Integer> bundles) {
    if (bundles.values().stream().mapToLong(DocumentFetch::bounded).sum() > MAX_TAIL_BYTES) {
      throw new NeedsSync("the document has no recent snapshot");
    }
    History tail = new History();
    get(
        bundles,
        item -> {
          if (item instanceof Bundle bundle) {
            Topic topic = source.address.topic();
            Slice slice = Slice.ofStored(space, bundle.id(), bundle.encoded(), topic);
            boolean held = source.isHeld(slice);
            Keyring keyring = source.shared.keyring();
            if (keyring.hasOpenCase(space, bundle.context().author())
                ? held || keyring.isUnsettled(bundle.id(), slice.header())
                : held && !source.isAccessSettled()) {
              throw new NeedsSync(UNDECIDED);
            }
            if (!held) {
              keyOf(source, bundle.context().epoch());
            }
            tail.add(source.keys, slice.changes(), held);
          }
        });
    return tail.all();
  }

  /** Passes on each item, with the device locked, once it is known to be admissible. */
  private void get(Map<Hash, Integer> sizes, Consumer<Item> taker) {
    List<Hash> batch = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<Hash, Integer> entry : sizes.entrySet()) {
      if (batch.size() == Lookups.MAX_IDS
          || bytes + bounded(entry.getValue()) > Lookups.MAX_BYTES) {
        get(batch, taker);
        batch.clear();
        bytes = 0;
      }
      batch.add(entry.getKey());
      bytes += bounded(entry.getValue());
    }
    get(batch, taker);
  }

  private void get(List<Hash> ids, Consumer<Item> taker) {
    Map<Hash, Item> items = new HashMap<>();
    cluster.get(
        ids,
        false,
        (id, encoded) -> {
          try {
            items.put(id, host.verifiedStore().verifier().verify(space, encoded).item());
          } catch (FormatException e) {
            return false;
          }
          return items.get(id).id().equals(id);
        });
    host.transact(
        () -> {
          ids.stream().map(items::get).forEach(item -> taker.accept(admissible(item)));
          return true;
        });
  }

  private Item admissible(Item item) {
    try {
      host.verifiedStore().access(space).check(item, host.verifiedStore().verifier());
      return item;
    } catch (FormatException e) {
      throw new NeedsSync("this device's access records do not yet allow " + item.id().brief());
    }
  }

  private void getParts(List<Hash> ids, Map<Hash, Part> into) {
    cluster.get(
        ids,
        true,
        (id, encoded) -> {
          Part part = encoded.length == 0 ? null : Part.decode(encoded);
          return part != null && part.id().equals(id) && into.merge(id, part, (a, b) -> a) != null;
        });
  }

  private Map<Hash, Integer> uncovered(Topic topic, List<Hash> frontier, long covered) {
    Locate.Builder request = Locate.newBuilder().setTopic(Wire.bytes(topic));
    return locate(request.setFrontier(Wire.bytes(frontier)).setCovered(covered));
  }

  private Map<Hash, Integer> locate(Locate.Builder request) {
    Map<Hash, Integer> listed = cluster.locate(request);
    if (listed == null) {
      throw new NeedsSync(cluster.trouble());
    }
    return listed;
  }

  private ContentKey keyOf(DocumentSource source, Hash epoch) {
    ContentKey key = source.shared.keyring().key(space, epoch);
    if (key == null) {
      throw new NeedsSync("a key has not arrived");
    }
    return key;
  }

  private DocumentSource source(Topic topic) {
    return new DocumentSource(documents.shared, new Address(space, topic));
  }

  private static long bounded(int size) {
    return size < 0 ? Item.MAX_BYTES : Math.min(size, Item.MAX_BYTES);
  }
}
