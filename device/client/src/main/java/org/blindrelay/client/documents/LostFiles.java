package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.LOST_ATTACHMENT;
import static org.blindrelay.sync.state.PrivateRow.LOST_FILE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.changes.UnsealedAttachment;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Tells which of a space's files are lost: they lack a chunk here, and are not saved. One that is
 * saved is only not downloaded, and a chunk that is only damaged may yet be read. Needs the lock.
 */
public final class LostFiles {
  /** Naming one means merging its document, and a restore of the cluster may lose thousands. */
  private static final int MAX_NAMED = 10;

  private static final String IS_LOST =
      " is not saved, and is not whole here. Sync a device that has it";
  private static final String OR_MEND = ", attach it again, or detach it.";

  private final Documents documents;
  private final DocumentSource.Shared shared;
  private final VerifiedStore store;
  private final Engine engine;
  private final Hash space;

  public LostFiles(Documents documents, Hash space) {
    this.documents = documents;
    this.shared = documents.shared;
    this.store = shared.verifiedStore();
    this.engine = store.store().engine();
    this.space = space;
  }

  /** The spaces in which a salvage or a sync has ever found a file lost. */
  public static Set<Hash> spaces(Documents documents) {
    Set<Hash> spaces = new TreeSet<>();
    Engine engine = documents.shared.verifiedStore().store().engine();
    for (PrivateRow rows : List.of(LOST_FILE, LOST_ATTACHMENT)) {
      BacklogSalvage.keys(engine, rows.key()).forEach(key -> spaces.add(rows.parse(key).hash()));
    }
    return spaces;
  }

  /** A change's parts, without a file or preview that no sync could finish sending. */
  List<Hash> sendable(List<Hash> parts) {
    int split = parts.indexOf(UnsealedAttachment.PREVIEW_FOLLOWS);
    List<Hash> file = split < 0 ? parts : parts.subList(0, split);
    List<Hash> preview = split < 0 ? List.of() : parts.subList(split + 1, parts.size());
    List<Hash> sendable = new ArrayList<>(parts);
    for (List<Hash> roots : List.of(file, preview)) {
      if (lacksAChunk(roots)) {
        sendable.removeAll(roots);
      }
    }
    return sendable;
  }

  /** Whichever is lost, of a file and its preview. */
  List<Attachment> among(Address address, Attachments.File file) {
    List<Attachment> lost = withPreview(file.reference());
    lost.removeIf(
        each -> !lacksAChunk(each.content().roots()) || isSaved(address, each.contentId()));
    return lost;
  }

  private boolean lacksAChunk(List<Hash> roots) {
    return !store.missingParts(space, roots).stream().allMatch(stored()::isDamaged);
  }

  boolean isSaved(Address address, Hash content) {
    return headers(address, content).anyMatch(shared.outbox().saved()::isSaved);
  }

  private Stream<AttachmentIndex.Row> headers(Address address, Hash content) {
    return shared.outbox().attachments().rows(space, address.topic()).stream()
        .filter(row -> row.content().equals(content));
  }

  /** Has {@link #stillListed} look at it. Only a header can show whether a file is saved. */
  void note(Address address, Attachment file) {
    if (file.hasHeader()) {
      note(address, file.contentId());
    } else {
      noteAmong(address, Set.of(file.contentId()));
    }
  }

  /** The same for those of these contents that the document has ever had under a header. */
  void noteAmong(Address address, Set<Hash> contents) {
    shared.outbox().attachments().rows(space, address.topic()).stream()
        .map(AttachmentIndex.Row::content)
        .filter(contents::contains)
        .forEach(content -> note(address, content));
  }

  private void note(Address address, Hash content) {
    byte[] key = LOST_FILE.key(space, address.topic(), content);
    engine.write(new Batch().put(PRIVATE, key, new byte[0]));
  }

  /**
   * Says what to do about the first few that a salvage or a sync found lost, and that a present or
   * signed version lists.
   */
  public List<String> stillListed() {
    Set<String> named = new TreeSet<>();
    for (byte[] key : BacklogSalvage.keys(engine, LOST_FILE.key(space))) {
      Decoder ids = LOST_FILE.parse(key);
      nameIfListed(new Address(ids.hash(), ids.topic()), ids.hash(), named);
    }
    PositionSet vouched = shared.outbox().saved().vouched(space);
    for (byte[] key : BacklogSalvage.keys(engine, LOST_ATTACHMENT.key(space))) {
      Decoder ids = LOST_ATTACHMENT.parse(key);
      ids.skip(Hash.BYTES);
      long position = named.size() < MAX_NAMED ? stored().position(ids.hash()) : 0;
      if (position != 0
          && !vouched.contains(position)
          && store.item(space, position) instanceof AttachmentHeader header
          && shared.outbox().attachments().lacksParts(header)) {
        Address address = new Address(space, header.document());
        nameIfListed(address, AttachmentIndex.contentOf(header.parts()), named);
      }
    }
    return new ArrayList<>(named);
  }

  private void nameIfListed(Address address, Hash content, Set<String> named) {
    try {
      if (named.size() < MAX_NAMED
          && !isSaved(address, content)
          && !new DocumentSource(shared, address).isErased()) {
        named.addAll(
            documents.cache.with(address, loaded -> namesOf(address, content, loaded.merged())));
      }
    } catch (BlindrelayException unreadable) {
      named.add("an attachment of document " + address.topic().brief() + IS_LOST + OR_MEND);
    }
  }

  private List<String> namesOf(Address address, Hash content, Document document) {
    Predicate<byte[]> isLost =
        reference ->
            withPreview(reference).stream()
                .anyMatch(
                    each ->
                        each.contentId().equals(content) && lacksAChunk(each.content().roots()));
    String title = Names.shown(document.name().orElse("a document"));
    List<String> names = new ArrayList<>();
    document
        .attachments()
        .forEach(
            (name, reference) -> {
              if (!document.isDeleted() && isLost.test(reference)) {
                names.add(describe(name, title) + OR_MEND);
              }
            });
    if (names.isEmpty() && document.mayBeSigned()) {
      StoredPast past = new StoredPast(new DocumentSource(shared, address), false);
      SignedFiles.firstName(past, past::seals, isLost)
          .ifPresent(name -> names.add(describe(name, "a signed version of " + title) + "."));
    }
    return names;
  }

  private static String describe(String name, String document) {
    return "attachment '" + Names.shown(name) + "' of " + document + IS_LOST;
  }

  private static List<Attachment> withPreview(byte[] reference) {
    List<Attachment> both = new ArrayList<>();
    for (Attachment each = Attachment.decodeOrNull(reference);
        each != null;
        each = each.preview()) {
      both.add(each);
    }
    return both;
  }

  private SpaceStore stored() {
    return store.store().space(space);
  }
}
