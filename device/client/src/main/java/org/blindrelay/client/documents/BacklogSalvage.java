package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.OpenBundle;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.edit.Leftover;
import org.blindrelay.merge.edit.StandingFiles;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one space's unsent changes from the pages that can still be read, and from bundles that
 * were given up because they need a lost one. Needs the lock.
 *
 * <p>A change whose past is whole is kept as it is. One that follows a lost change could never be
 * applied anywhere, and a copy would mean something else without the changes around it. So it is
 * spelled out, and the document keeps a value that it once had. Only a file, which nobody could
 * enter again, is attached anew. It replaces none, and all else that its change did is spelled out.
 */
public final class BacklogSalvage {
  /** Where a change stands among a document's orphans; see {@link Leftover.Orphan}. */
  private record Link(Hash id, int number, int chained) {
    static final Link NONE = new Link(Hash.ZERO, 0, 0);

    Link then(Change next) {
      return new Link(
          next.id(), number + 1, next.dependencies().equals(List.of(id)) ? chained + 1 : 0);
    }
  }

  /** A change that follows a lost one. Its plaintext is empty if it does not decrypt. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Orphan(OpenBundle.Stored stored, boolean isSealed, byte[] plaintext) {
    Change change() {
      return stored.change();
    }

    org.blindrelay.merge.Change opened() {
      return new org.blindrelay.merge.Change(
          change().id(), change().context().author(), change().dependencies(), plaintext, false);
    }
  }

  /** A file on this device. It {@code isNew} if no edit that names it can have left the device. */
  private record Content(List<Hash> parts, boolean isNew) {}

  private static final String NAMELESS = "(a document whose name is lost)";

  private final Documents documents;
  private final DocumentSource.Shared shared;
  private final Engine engine;
  private final Hash space;
  private final PublicKey self;
  private final Consumer<String> notes;
  private final List<byte[]> pages = new ArrayList<>();
  private final Map<Topic, String> names = new HashMap<>();
  private final Map<Topic, List<Orphan>> orphans = new LinkedHashMap<>();
  private final LostFiles lostFiles;
  private final Set<String> askedFor = new TreeSet<>();
  private int lostPages;
  private int keptChanges;

  public BacklogSalvage(Documents documents, Hash space, PublicKey self, Consumer<String> notes) {
    this.documents = documents;
    this.shared = documents.shared;
    this.engine = shared.verifiedStore().store().engine();
    this.space = space;
    this.self = self;
    this.notes = notes;
    this.lostFiles = new LostFiles(documents, space);
  }

  /** The spaces that have unsealed changes, readable or not. */
  public static Set<Hash> spaces(Engine engine) {
    Set<Hash> spaces = new TreeSet<>();
    for (PrivateRow rows : List.of(PrivateRow.OPEN_BUNDLE, PrivateRow.OPEN_PAGE)) {
      keys(engine, rows.key()).forEach(key -> spaces.add(rows.parse(key).hash()));
    }
    return spaces;
  }

  /**
   * Does nothing unless some of the changes are unreadable, or are another identity's, or bundles
   * were given up.
   *
   * @param readable those of the bundles that can be read, in order
   */
  public void run(Set<Hash> givenUp, Iterable<Bundle> readable) {
    byte[] headKey = PrivateRow.OPEN_BUNDLE.key(space);
    byte[] head = engine.getUnlessDamaged(PRIVATE, headKey);
    readPages(head == null ? 0 : OpenBundle.pagesNamedBy(head));
    if (pages.isEmpty() && keys(engine, headKey).isEmpty()) {
      lostPages = 0; // Sealing deleted them with their head, and missed a mirror.
    }
    ChangeContext context = pages.isEmpty() ? null : findContext();
    boolean isOurs = context == null || context.author().equals(self);
    if (lostPages == 0 && head != null && isOurs && givenUp.isEmpty()) {
      return;
    } else if (context == null && !pages.isEmpty()) {
      throw new BlindrelayException(
          "Some unsynced edits can be read, but not decrypted while an access record or key of"
              + " their space is damaged. Read a shipmate's file of that whole space, and salvage"
              + " again. Nothing was changed.");
    }
    if (lostPages > 0) {
      notes.accept(lostPages + " of the pages of unsynced edits could not be read, and are lost");
    }
    Batch stale = new Batch();
    PrivateRow.OPEN_BUNDLE.deleteAll(engine, stale, space);
    PrivateRow.OPEN_PAGE.deleteAll(engine, stale, space);
    documents.deleteRows(space, PrivateRow.Event.UNSEALED_REBUILT, stale);
    engine.write(stale);
    if (givenUp.contains(OpenBundle.lastSealed(engine, space))) {
      // An author's bundles may fork, as those of a restored tablet do.
      engine.write(new Batch().delete(PRIVATE, PrivateRow.LAST_BUNDLE.key(space)));
    }
    documents.reload();
    readable.forEach(this::restore);
    if (context != null) {
      List<OpenBundle.Stored> changes = new ArrayList<>();
      pages.forEach(page -> changes.addAll(OpenBundle.decodePage(context, page)));
      restore(changes, false);
    }
    orphans.forEach(this::settle);
    UndoLog.forgetLostReversals(shared, space);
    if (context != null || !givenUp.isEmpty()) {
      notes.accept(keptChanges + " unsynced edits are kept as they were");
    }
  }

  /** Whether a space's head, or some page that it names, has vanished. */
  public static boolean lacksRows(Engine engine, Hash space) {
    byte[] head = engine.getUnlessDamaged(PRIVATE, PrivateRow.OPEN_BUNDLE.key(space));
    return head == null
        || keys(engine, PrivateRow.OPEN_PAGE.key(space)).size() < OpenBundle.pagesNamedBy(head);
  }

  private void readPages(int expected) {
    List<byte[]> keys = keys(engine, PrivateRow.OPEN_PAGE.key(space));
    for (byte[] key : keys) {
      Optional.ofNullable(engine.getUnlessDamaged(PRIVATE, key)).ifPresent(pages::add);
    }
    lostPages = Math.max(expected, keys.size()) - pages.size();
  }

  /** A shipmate may be lost, so its files are kept too if they are whole here. */
  private void restore(Bundle bundle) {
    List<OpenBundle.Stored> changes = new ArrayList<>();
    boolean isOurs = bundle.context().author().equals(self);
    for (Change change : bundle.changes()) {
      List<Hash> parts = isOurs ? partsOf(change, bundle) : partsIfWhole(change);
      changes.add(new OpenBundle.Stored(change, List.of(), parts));
    }
    restore(changes, true);
  }

  private List<Hash> partsIfWhole(Change change) {
    return Optional.ofNullable(decrypt(change))
        .flatMap(ChangeSummary::attachedFile)
        .map(file -> new WaitingFiles(documents).partsIfWhole(space, file))
        .orElse(List.of());
  }

  /** Those of the file that it attaches, if any is on this device or was to go with the bundle. */
  private List<Hash> partsOf(Change change, Bundle bundle) {
    SpaceStore stored = shared.verifiedStore().store().space(space);
    return Optional.ofNullable(decrypt(change))
        .flatMap(ChangeSummary::attached)
        .map(Attachment::decodeOrNull)
        .map(Attachment::parts)
        .filter(
            parts ->
                parts.stream()
                    .anyMatch(
                        part -> stored.partChildren(part) != null || bundle.parts().contains(part)))
        .orElse(List.of());
  }

  private void restore(List<OpenBundle.Stored> changes, boolean areSealed) {
    for (OpenBundle.Stored stored : changes) {
      if (keep(stored)) {
        keptChanges++;
      } else if (isErased(stored.change().document())) {
        shared.verifiedStore().eraser().discard(space, stored.parts());
        notes.accept("an unsynced edit of an erased document could not be kept");
      } else {
        byte[] plaintext = Optional.ofNullable(decrypt(stored.change())).orElse(new byte[0]);
        orphans
            .computeIfAbsent(stored.change().document(), unused -> new ArrayList<>())
            .add(new Orphan(stored, areSealed, plaintext));
      }
    }
  }

  /** Keeps the files that a document's orphans leave attached, and spells out all else they did. */
  private void settle(Topic topic, List<Orphan> all) {
    StandingFiles files = new StandingFiles();
    Map<Value, Content> brought = new LinkedHashMap<>();
    for (Orphan orphan : all) {
      files.add(orphan.opened());
      nameOf(topic, orphan.plaintext);
      if (!orphan.stored.parts().isEmpty()) {
        Content content = new Content(orphan.stored.parts(), !orphan.isSealed);
        ChangeSummary.attachedFile(orphan.plaintext)
            .ifPresent(file -> brought.putIfAbsent(file.value(), content));
      }
    }
    Map<Value, Content> withdrawn = new LinkedHashMap<>(brought);
    Map<String, byte[]> listed = attachments(topic);
    List<Leftover.Orphan> toSpellOut = new ArrayList<>();
    List<Runnable> rescues = new ArrayList<>();
    Link link = Link.NONE;
    for (Orphan orphan : all) {
      List<String> lines = files.spellOutRemovals(orphan.plaintext);
      for (Attachments.File file : files.attachedBy(orphan.change().id())) {
        withdrawn.remove(file.value());
        String listedAs = Attachments.nameAmong(listed, file);
        Content content = brought.getOrDefault(file.value(), broughtBack(file, orphan));
        boolean isListed = listed.containsKey(listedAs);
        if (!isListed && content != null) {
          rescues.add(() -> rescue(orphan.change(), file, content, isAShipmates(orphan)));
        }
        if (!isListed && content == null) {
          lines.add(Leftover.spellOutAttaching(file, null));
        } else if (isListed || !listedAs.equals(file.name())) {
          lines.add(Leftover.spellOutAttaching(file, listedAs));
        }
      }
      link = link.then(orphan.change());
      toSpellOut.add(new Leftover.Orphan(link.number, link.chained, orphan.plaintext, lines));
    }
    new SpelledOutEdits(engine, new Address(space, topic), names.getOrDefault(topic, NAMELESS))
        .add(withShipmatesNamed(all, Leftover.spellOut(toSpellOut)));
    rescues.forEach(Runnable::run);
    for (Content content : withdrawn.values()) {
      new WaitingFiles(documents).discard(space, content.parts);
      notes.accept(aFileOf(topic) + " was detached or replaced later, and is not attached again");
    }
  }

  /** A shipmate's edits come back by themselves if it syncs, and must then not be entered too. */
  private List<String> withShipmatesNamed(List<Orphan> orphans, List<String> lines) {
    Set<String> shipmates = new TreeSet<>();
    orphans.stream()
        .filter(this::isAShipmates)
        .map(orphan -> orphan.change().context().author())
        .forEach(author -> shipmates.add(shared.keyring().deviceName(space, author)));
    List<String> all = new ArrayList<>(lines);
    if (!shipmates.isEmpty() && !lines.isEmpty()) {
      all.add(
          0,
          ("what follows has edits by " + String.join(", ", shipmates))
              + "; enter those only if no sync brings them");
    }
    return all;
  }

  /** Unsealed changes are this device's, under whatever keys it had. */
  private boolean isAShipmates(Orphan orphan) {
    return orphan.isSealed && !orphan.change().context().author().equals(self);
  }

  /** An earlier file that this device attached again, as by an undo, if it is whole here. */
  private @Nullable Content broughtBack(Attachments.File file, Orphan by) {
    List<Hash> parts = new WaitingFiles(documents).partsIfWhole(space, file);
    return parts != null && by.change().context().author().equals(self)
        ? new Content(parts, false)
        : null;
  }

  private String aFileOf(Topic topic) {
    return "a file of " + names.getOrDefault(topic, NAMELESS);
  }

  /** Such a change may have the only key to its file, so that is kept until it can be attached. */
  private void rescue(Change orphan, Attachments.File file, Content content, boolean isAShipmates) {
    String name = names.get(orphan.document());
    WaitingFiles waiting = new WaitingFiles(documents);
    if (!content.isNew || name == null) {
      waiting.add(orphan, name, Leftover.attaching(file), content.parts, isAShipmates);
      notes.accept(aFileOf(orphan.document()) + " is kept for the next complete sync");
    } else if (waiting.attachNow(space, name, file, content.parts)) {
      notes.accept("a file that followed a lost edit is attached again; check " + name);
    } else {
      new RescuedFiles(documents, space).add(name, file, content.parts);
      notes.accept("a file of " + name + " is kept until this device may write, and has synced");
    }
    askToAttachAgainIfLost(orphan.document(), file);
  }

  private void askToAttachAgainIfLost(Topic topic, Attachments.File file) {
    lostFiles
        .among(new Address(space, topic), file)
        .forEach(lost -> askToAttachAgain(topic, file.name(), lost));
  }

  /** Returns whether it did. Only a bundle can go up without some of its chunks. */
  public boolean sealIfAFileIsDamaged() {
    SpaceStore stored = shared.verifiedStore().store().space(space);
    boolean damaged =
        shared.verifiedStore().reachableParts(space, shared.backlog().roots(space)).stream()
            .anyMatch(part -> stored.part(part) == null);
    if (damaged) {
      shared.backlog().seal(space);
    }
    return damaged;
  }

  /** Whether a salvage has kept files of a space, which deleting its chunks would destroy. */
  public static boolean keepsFiles(Engine engine, Hash space) {
    return !keys(engine, PrivateRow.RESCUED.key(space)).isEmpty()
        || !keys(engine, PrivateRow.WAITING_FILE.key(space)).isEmpty();
  }

  /** Whether a salvage has kept anything of a space that exists nowhere else. */
  public static boolean keepsWork(Engine engine, Hash space) {
    return keepsFiles(engine, space)
        || PrivateRow.LEFTOVERS.values(engine, space).stream().anyMatch(row -> row.length > 0);
  }

  /** Takes a change into the backlog as it is, if it is this device's and its past is whole. */
  private boolean keep(OpenBundle.Stored stored) {
    Change change = stored.change();
    if (!change.context().author().equals(self) || !hasWholePast(change)) {
      return false;
    }
    List<Hash> parts = lostFiles.sendable(stored.parts());
    if (!parts.equals(stored.parts()) && attachesAFileWithoutAHeader(change)) {
      parts = stored.parts(); // The header that it gets now is all that shows it to be unsaved.
    }
    if (!shared.backlog().append(change, sources(stored), parts)) {
      shared.backlog().seal(space);
      if (!shared.backlog().append(change, sources(stored), parts)) {
        return false;
      }
    }
    if (!parts.equals(stored.parts()) && !isErased(change.document())) {
      Optional.ofNullable(decrypt(change))
          .flatMap(ChangeSummary::attachedFile)
          .ifPresent(file -> askToAttachAgainIfLost(change.document(), file));
    }
    return true;
  }

  private boolean attachesAFileWithoutAHeader(Change change) {
    return !isErased(change.document())
        && Optional.ofNullable(decrypt(change))
            .flatMap(ChangeSummary::attached)
            .map(Attachment::decodeOrNull)
            .filter(file -> !file.hasHeader())
            .isPresent();
  }

  /** Those that it had may be gone. The document's frontier leads to all of its past. */
  private List<Hash> sources(OpenBundle.Stored stored) {
    Set<Hash> sources = new TreeSet<>(stored.sources());
    sources.removeIf(bundle -> !shared.verifiedStore().store().space(space).knows(bundle));
    sources.addAll(
        documents.cache.with(
            new Address(space, stored.change().document()), loaded -> loaded.replay().frontier()));
    return new ArrayList<>(sources);
  }

  /**
   * Names the attachments of these documents that are not saved, and lack chunks.
   *
   * @param givenUp the contents of the headers that lost chunks. A shipmate may have any other.
   */
  public void reportLostAttachments(Set<Topic> topics, Set<Hash> givenUp) {
    for (Topic topic : topics) {
      lostFiles.noteAmong(new Address(space, topic), givenUp);
      forEachFileAndPreview(
          topic,
          (name, file) -> {
            if ((!file.hasHeader() || givenUp.contains(file.contentId()))
                && !isWhole(file)
                && !lostFiles.isSaved(new Address(space, topic), file.contentId())) {
              askToAttachAgain(topic, name, file);
            }
          });
    }
  }

  /** Signs a new header for one that was given up, since only a header gets a file uploaded. */
  public void replaceHeader(AttachmentIndex.Row lost, Signer signer, Outbox outbox) {
    forEachFileAndPreview(
        lost.document(),
        (name, file) -> {
          if (!file.contentId().equals(lost.content())) {
            return;
          }
          ChangeContext context = isWhole(file) ? writeContext() : null;
          if (context != null) {
            List<Hash> roots = file.content().roots();
            outbox.publish(
                AttachmentHeader.sign(
                    context, signer, lost.document(), lost.isPreview(), lost.bytes(), roots),
                new Batch());
            notes.accept(
                describe(lost.document(), name) + " is whole, and goes with the next sync");
          } else {
            askToAttachAgain(lost.document(), name, file);
          }
        });
  }

  /** Null if the device may not write just now. */
  private @Nullable ChangeContext writeContext() {
    try {
      return shared.keyring().writeContext(space);
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return null;
    }
  }

  private Map<String, byte[]> attachments(Topic topic) {
    return documents.cache.with(new Address(space, topic), loaded -> loaded.merged().attachments());
  }

  private void forEachFileAndPreview(Topic topic, BiConsumer<String, Attachment> visitor) {
    attachments(topic)
        .forEach(
            (name, reference) -> {
              for (Attachment file = Attachment.decodeOrNull(reference);
                  file != null;
                  file = file.preview()) {
                visitor.accept(name, file);
              }
            });
  }

  private boolean isWhole(Attachment file) {
    return shared.verifiedStore().missingParts(space, file.content().roots()).isEmpty();
  }

  private void askToAttachAgain(Topic topic, String name, Attachment lost) {
    lostFiles.note(new Address(space, topic), lost);
    String file = describe(topic, name);
    if (askedFor.add(file)) {
      notes.accept("check " + file + ", and attach it again");
    }
  }

  private String describe(Topic topic, String name) {
    return "attachment '" + name + "' of " + nameOf(topic, new byte[0]);
  }

  private boolean isErased(Topic document) {
    return shared.verifiedStore().access(space).erasures().isErased(document);
  }

  /** An erased document's change is only ever held, and so needs none. */
  private boolean hasWholePast(Change change) {
    return isErased(change.document())
        || documents.cache.with(
            new Address(space, change.document()),
            loaded -> change.dependencies().stream().allMatch(loaded.replay()::contains));
  }

  private @Nullable String nameOf(Topic topic, byte[] plaintext) {
    return names.computeIfAbsent(
        topic,
        unused ->
            documents
                .cache
                .with(new Address(space, topic), loaded -> loaded.merged().name())
                .orElseGet(() -> ChangeSummary.name(plaintext).orElse(null)));
  }

  /** A change decrypts only under its own author, grant and epoch, so trying them finds them. */
  private @Nullable ChangeContext findContext() {
    SpaceAccess access = shared.verifiedStore().access(space);
    List<PublicKey> authors = new ArrayList<>(List.of(self));
    authors.addAll(access.rights().everGranted());
    for (PublicKey author : authors) {
      for (AccessRecord grant : access.rights().allGrants(author)) {
        for (AccessRecord epoch : access.epochs()) {
          ChangeContext context = ChangeContext.of(space, author, grant.id(), epoch.id());
          if (decrypt(OpenBundle.decodePage(context, pages.get(0)).get(0).change()) != null) {
            return context;
          }
        }
      }
    }
    return null;
  }

  private byte @Nullable [] decrypt(Change change) {
    DocumentSource source = new DocumentSource(shared, new Address(space, change.document()));
    DocumentKey key = source.keys.key(change.context().epoch());
    return key == null ? null : shared.cipher().decrypt(key, change);
  }

  static List<byte[]> keys(Engine engine, byte[] prefix) {
    List<byte[]> keys = new ArrayList<>();
    engine.scanKeys(PRIVATE, prefix, Keys.after(prefix), keys::add);
    return keys;
  }
}
