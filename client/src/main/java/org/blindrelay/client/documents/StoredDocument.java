package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Revision;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.sync.SyncHost;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Transaction;
import org.blindrelay.secrets.ChunkCipher;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/** The public handle. It takes the device's lock for each call, but never while streaming. */
final class StoredDocument implements Document {
  /** Chunks stored under one hold of the lock. A smaller attachment is a single commit. */
  private static final int CHUNKS_AT_ONCE = 32;

  private final Documents documents;
  private final SyncHost host;
  private final Hash space;
  private final String name;
  private @Nullable Address address;

  StoredDocument(Documents documents, SyncHost host, Hash space, String name) {
    this.documents = documents;
    this.host = host;
    this.space = space;
    this.name = checkName("a document", name);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean exists() {
    return viewWhole(merged -> merged.exists() && !merged.isDeleted());
  }

  @Override
  public JsonObject read() {
    return viewExisting(merged -> merged.value());
  }

  @Override
  public Optional<JsonElement> get(String pointer) {
    return viewExisting(merged -> merged.get(pointer));
  }

  @Override
  public List<String> warnings() {
    return locked(() -> Warnings.of(documents, source()));
  }

  @Override
  public List<SnapshotInfo> snapshots() {
    return locked(() -> new PublishedSnapshots(source()).list());
  }

  @Override
  public Hash put(JsonObject value) {
    return locked(() -> commit(transaction -> transaction.put(value), List.of(), false));
  }

  @Override
  public Hash edit(Consumer<Transaction> edit) {
    return locked(() -> commit(unlessDeleted(edit), List.of(), true));
  }

  @Override
  public Hash editAt(List<Hash> seen, Consumer<Transaction> edit) {
    return editAt(new SeenVersion.Base(seen, false), edit);
  }

  @Override
  public Hash repeatEditAt(List<Hash> seen, Consumer<Transaction> edit) {
    return editAt(new SeenVersion.Base(seen, true), edit);
  }

  private Hash editAt(SeenVersion.Base base, Consumer<Transaction> edit) {
    return locked(() -> commit(unlessDeleted(edit), List.of(), true, base));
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
          if (!view(merged -> merged.isDeleted())) {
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
          if (heads().isEmpty()) {
            throw missing();
          }
          SpaceReader reader = new SpaceReader(documents, space);
          return reader.status(address().topic(), reader.view());
        });
  }

  @Override
  public boolean canUndo() {
    return locked(() -> !undoLog().nextUndo().isEmpty());
  }

  @Override
  public boolean canRedo() {
    return locked(() -> !undoLog().nextRedo().isEmpty());
  }

  @Override
  public Hash undo() {
    return reverse(UndoLog::nextUndo, "this device has made no edit of " + quoted() + " to undo");
  }

  @Override
  public Hash undo(Collection<Hash> changes) {
    return reverse(log -> changes, "no edit was named; take some from the history");
  }

  @Override
  public Hash redo() {
    return reverse(UndoLog::nextRedo, quoted() + " has no undo since its last edit here to redo");
  }

  private Hash reverse(Function<UndoLog, Collection<Hash>> choice, String ifNone) {
    return locked(
        () -> {
          viewWhole(merged -> merged);
          UndoLog log = undoLog();
          Collection<Hash> changes = choice.apply(log);
          if (changes.isEmpty()) {
            throw new BlindrelayException(ifNone);
          }
          Hash reversal = commit(log.reverse(changes), List.of(), true);
          log.record(reversal, changes);
          return reversal;
        });
  }

  private UndoLog undoLog() {
    return new UndoLog(source(), host.signer().publicKey());
  }

  @Override
  public List<Conflict> conflicts() {
    return viewExisting(
        merged -> {
          List<Conflict> conflicts = new ArrayList<>();
          for (org.blindrelay.merge.Conflict conflict : merged.conflicts()) {
            List<Conflict.Value> values = new ArrayList<>();
            conflict
                .values()
                .forEach(
                    v -> values.add(new Conflict.Value(v.value(), nameOf(v.author()), v.change())));
            conflicts.add(new Conflict(conflict.pointer(), values));
          }
          return conflicts;
        });
  }

  @Override
  public List<Hash> heads() {
    return view(merged -> merged.heads());
  }

  @Override
  public List<Revision> history() {
    return locked(() -> History.of(withHistory()).revisions(this::nameOf));
  }

  @Override
  public void exportHistory(OutputStream out) {
    if (!view(merged -> merged.exists())) {
      throw missing();
    }
    try {
      new ExportWriter(host, locked(this::withHistory), out).write(name);
    } catch (IOException e) {
      throw new BlindrelayException("could not write out the history: " + e, e);
    }
  }

  @Override
  public JsonObject readAt(List<Hash> changes) {
    return locked(() -> History.of(withHistory())).at(changes, name::equals).value();
  }

  @Override
  public Hash attach(String attachmentName, InputStream content) {
    List<Part> unstored = new ArrayList<>();
    Attachment attachment = encrypt(attachmentName, content, unstored);
    return locked(
        () -> {
          store(unstored);
          return attach(attachmentName, attachment);
        });
  }

  /** Commits an attachment whose parts are stored. Needs the lock. */
  Hash attach(String attachmentName, Attachment attachment) {
    Consumer<Transaction> edit = tx -> tx.attach(attachmentName, attachment.encode());
    return commit(unlessDeleted(edit), attachment.content().roots(), true);
  }

  /** Stores an attachment's parts, but for the last few, which it leaves in the list. */
  Attachment encrypt(String attachmentName, InputStream content, List<Part> unstored) {
    checkName("an attachment", attachmentName);
    ChunkCipher cipher = locked(() -> ChunkCipher.generate(host.random()));
    Consumer<Part> collect =
        part -> {
          unstored.add(part);
          if (unstored.size() == CHUNKS_AT_ONCE) {
            locked(() -> store(unstored));
            unstored.clear();
          }
        };
    try {
      return new Attachment(cipher, Blob.write(content, cipher, collect));
    } catch (IOException e) {
      throw unreadable(attachmentName, e);
    }
  }

  @Override
  public Hash attach(String attachmentName, Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      Blob.checkSize(Files.size(file));
      return attach(attachmentName, in);
    } catch (IOException e) {
      throw unreadable(attachmentName, e);
    }
  }

  @Override
  public List<String> attachments() {
    return viewExisting(merged -> List.copyOf(merged.attachments().keySet()));
  }

  @Override
  public boolean isDownloaded(String attachmentName) {
    return isDownloaded(find(attachmentName));
  }

  private boolean isDownloaded(Attachment attachment) {
    List<Hash> roots = attachment.content().roots();
    return locked(() -> host.holdings().missingParts(space, roots).isEmpty());
  }

  List<Hash> rootsOf(String attachmentName) {
    return find(attachmentName).content().roots();
  }

  private Attachment find(String attachmentName) {
    byte[] reference =
        viewExisting(merged -> Optional.ofNullable(merged.attachments().get(attachmentName)))
            .orElseThrow(
                () ->
                    new BlindrelayException(
                        quoted()
                            + " has no attachment '"
                            + attachmentName
                            + "'; it has "
                            + attachments()));
    try {
      return Attachment.decode(reference);
    } catch (FormatException e) {
      throw malformed(attachmentName, e);
    }
  }

  @Override
  public long attachment(String attachmentName, OutputStream out) {
    return read(attachmentName, find(attachmentName), out);
  }

  long read(String attachmentName, Attachment attachment, OutputStream out) {
    if (!isDownloaded(attachment)) {
      throw new BlindrelayException(
          ("attachment '" + attachmentName + "' is not on this device, or is damaged here;")
              + " fetch it, or sync on a link that is not metered");
    }
    try {
      attachment.content().read(attachment.cipher(), ids -> locked(() -> parts(ids)), out);
      return attachment.content().bytes();
    } catch (FormatException e) {
      throw malformed(attachmentName, e);
    } catch (IOException e) {
      throw new BlindrelayException("could not write out '" + attachmentName + "': " + e, e);
    }
  }

  private static BlindrelayException malformed(String attachmentName, FormatException e) {
    return new BlindrelayException(
        "attachment '"
            + attachmentName
            + "' is malformed ("
            + e.getMessage()
            + "); attach it again",
        e);
  }

  /** Returns how many it stored. */
  int store(List<Part> parts) {
    documents.committer.checkWritable(space);
    parts.forEach(host.holdings().store().space(space)::addPart);
    return parts.size();
  }

  private List<Part> parts(List<Hash> ids) {
    SpaceStore store = host.holdings().store().space(space);
    List<Part> parts = new ArrayList<>();
    for (Hash id : ids) {
      byte[] encoded = store.part(id);
      if (encoded == null) {
        throw new BlindrelayException(
            "chunk " + id.brief() + " is missing or damaged on this device; sync to fetch it");
      }
      parts.add(Part.decode(encoded));
    }
    return parts;
  }

  Hash commit(Consumer<Transaction> edit, List<Hash> parts, boolean evenIfEmpty) {
    return commit(edit, parts, evenIfEmpty, null);
  }

  private Hash commit(
      Consumer<Transaction> edit,
      List<Hash> parts,
      boolean evenIfEmpty,
      SeenVersion.@Nullable Base base) {
    requireHistory();
    Consumer<Transaction> named =
        transaction -> {
          documents.editing = true;
          try {
            transaction.name(name);
            edit.accept(transaction);
          } finally {
            documents.editing = false;
          }
        };
    return documents.committer.commit(
        new Committer.Request(address(), named, parts, evenIfEmpty, base));
  }

  private Consumer<Transaction> unlessDeleted(Consumer<Transaction> edit) {
    return transaction -> {
      if (transaction.isDeleted()) {
        throw deleted();
      }
      edit.accept(transaction);
    };
  }

  private <T> T viewExisting(Function<org.blindrelay.merge.Document, T> action) {
    return viewWhole(
        merged -> {
          if (!merged.exists()) {
            throw missing();
          }
          if (merged.isDeleted()) {
            throw deleted();
          }
          return action.apply(merged);
        });
  }

  private <T> T view(Function<org.blindrelay.merge.Document, T> action) {
    return locked(() -> documents.show(address(), false, action));
  }

  <T> T viewWhole(Function<org.blindrelay.merge.Document, T> action) {
    return locked(() -> documents.show(address(), true, action));
  }

  private <T> T locked(Supplier<T> action) {
    return host.transact(
        () -> {
          documents.checkNotEditing();
          return action.get();
        });
  }

  private DocumentSource withHistory() {
    requireHistory();
    return source();
  }

  private void requireHistory() {
    if (documents.preview(address()) != null) {
      throw new BlindrelayException(
          quoted() + " was fetched ahead of its history, and can only be read; sync first");
    }
  }

  private DocumentSource source() {
    return new DocumentSource(documents.shared, address());
  }

  private Address address() {
    if (address == null) {
      address = new Address(space, documents.shared.keyring().topic(space, name));
    }
    return address;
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

  private BlindrelayException deleted() {
    return new BlindrelayException(quoted() + " is deleted; restore it, or put a new value");
  }

  private static BlindrelayException unreadable(String attachmentName, IOException cause) {
    return new BlindrelayException(
        "could not read the content of '" + attachmentName + "', so it was not attached: " + cause,
        cause);
  }

  static boolean isFitName(String name) {
    return !name.isEmpty()
        && UTF_8.newEncoder().canEncode(name)
        && name.getBytes(UTF_8).length <= MAX_NAME_BYTES
        && name.chars().noneMatch(Character::isISOControl);
  }

  static String checkName(String what, String name) {
    if (!isFitName(name)) {
      throw new FormatException(
          what
              + " needs a name of 1 to "
              + MAX_NAME_BYTES
              + " bytes of valid text, without control characters");
    }
    return name;
  }
}
