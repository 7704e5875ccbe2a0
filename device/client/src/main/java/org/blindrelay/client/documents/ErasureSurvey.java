package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.access.Action;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.jspecify.annotations.Nullable;

/** What one erasure of some documents would list. It reads each of their items once. */
public final class ErasureSurvey {
  /** How much there is of one document. */
  public static final class Amount {
    public long changes;
    public long attachments;
    public long snapshots;
    public long bytes;
  }

  /** Only the documents of which anything is left. */
  public final SortedMap<Topic, Amount> amounts = new TreeMap<>();

  /** In order of id. */
  public final List<Action.Erased> items = new ArrayList<>();

  private final DocumentSource.Shared shared;
  private final Hash space;

  ErasureSurvey(
      ErasedDocuments erased, DocumentSource.Shared shared, Hash space, SortedSet<Topic> topics) {
    this.shared = shared;
    this.space = space;
    SortedMap<Long, Topic> positions = new TreeMap<>();
    for (Topic topic : topics) {
      for (long position : erased.unlisted(new Address(space, topic))) {
        positions.put(position, topic);
        amounts.computeIfAbsent(topic, unused -> new Amount());
      }
    }
    positions.forEach(this::add);
    amounts.keySet().forEach(this::addFormerHeaders);
    items.sort(Comparator.comparing(Action.Erased::item));
  }

  /** Null if no readable change gives it, as after an erasure. */
  public @Nullable String nameOf(Topic document) {
    return new DocumentSource(shared, new Address(space, document)).firstName().orElse(null);
  }

  private Item item(long position) {
    Item item = shared.verifiedStore().item(space, position);
    if (item == null) {
      throw new BlindrelayException(
          "part of what would be erased is damaged here; sync, and retry");
    }
    return item;
  }

  private void add(long position, Topic document) {
    Item item = item(position);
    if (item instanceof Bundle bundle) {
      add(bundle);
      return;
    }
    Amount amount = requireNonNull(amounts.get(document));
    if (item instanceof AttachmentHeader header) {
      amount.attachments += header.attachmentCount();
      amount.bytes += header.contentBytes();
    } else {
      amount.snapshots++;
    }
    items.add(Action.Erased.header(item));
  }

  /**
   * A salvage may have moved a document's files here from one of which only their headers are left.
   * Those would keep the parts, and no erasure could name them.
   */
  private void addFormerHeaders(Topic standIn) {
    AttachmentIndex index = shared.outbox().attachments();
    Set<Hash> files = new TreeSet<>();
    index.rows(space, standIn).forEach(row -> files.add(row.content()));
    String name = files.isEmpty() ? null : nameOf(standIn);
    if (name == null || !name.startsWith(WaitingFiles.STAND_IN_PREFIX)) {
      return;
    }
    SpaceStore stored = shared.verifiedStore().store().space(space);
    for (AttachmentIndex.State state : AttachmentIndex.State.values()) {
      for (AttachmentIndex.Row row : index.rows(state, space)) {
        if (files.contains(row.content())
            && name.equals(WaitingFiles.standInFor(row.document()))
            && !amounts.containsKey(row.document())
            && stored.positions(row.document(), 0, 1).isEmpty()) {
          items.add(Action.Erased.header(item(index.position(row))));
        }
      }
    }
  }

  private void add(Bundle bundle) {
    Set<Hash> roots = new TreeSet<>();
    for (Change change : bundle.changes()) {
      Amount amount = amounts.get(change.document());
      if (amount != null) {
        amount.changes++;
        amount.bytes += change.ciphertext().length;
        Attachment file = bundle.parts().isEmpty() ? null : attachedBy(change);
        if (file != null && roots.addAll(file.content().roots())) {
          amount.attachments++;
          amount.bytes += file.content().bytes();
        }
      }
    }
    roots.retainAll(bundle.parts());
    items.add(
        new Action.Erased(bundle.id(), bundle.digestOf(amounts.keySet()), List.copyOf(roots)));
  }

  /** A bundle from before 0.4.0 does not say to which documents its parts belong. */
  private @Nullable Attachment attachedBy(Change change) {
    DocumentKeys keys = new DocumentSource(shared, new Address(space, change.document())).keys;
    DocumentKey key = keys.key(change.context().epoch());
    if (key == null) {
      throw new BlindrelayException(
          "part of what would be erased waits for a key; sync, and retry");
    }
    return ChangeSummary.attached(keys.decrypt(key, change, false).plaintext())
        .map(Attachment::decodeOrNull)
        .orElse(null);
  }
}
