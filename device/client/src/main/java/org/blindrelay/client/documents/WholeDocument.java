package org.blindrelay.client.documents;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.attachments.FileComparison;
import org.blindrelay.client.documents.changes.DocumentNames;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Transaction;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/** A document with its attachments as of one moment, to be copied out or replaced as a whole. */
public final class WholeDocument implements AutoCloseable {
  /** A refusal that has left the document as it was. */
  public static final class Untouched extends BlindrelayException {
    private static final long serialVersionUID = 1;

    Untouched(String message) {
      super(message);
    }
  }

  private record Version(
      List<Hash> heads,
      boolean written,
      @Nullable JsonObject value,
      Map<String, byte[]> files,
      long footprint) {}

  private record Uploaded(Upload upload, String name, Attachment attachment) {}

  private final DocumentHost host;
  private final Hash space;
  private final StoredDocument document;
  private final AttachmentStore chunks;
  private final Version version;
  private final List<Upload> begun = new ArrayList<>();
  private final List<Uploaded> uploads = new ArrayList<>();

  /** Reads the document, which need not exist. Throws {@link FormatException} if it was erased. */
  public WholeDocument(DocumentHost host, Hash space, String name) {
    this.host = host;
    this.space = space;
    document = new StoredDocument(host.documents(), host, space, name);
    chunks = new AttachmentStore(host.documents(), host, space);
    version =
        host.transact(
            () -> {
              FormatException.check(
                  !document.isErased(),
                  "document '" + name + "' was erased for good; use another name");
              List<Hash> heads = document.heads();
              return document.viewWhole(
                  merged ->
                      new Version(
                          heads,
                          merged.exists(),
                          merged.exists() && !merged.isDeleted() ? merged.value() : null,
                          merged.attachments(),
                          merged.footprint()));
            });
  }

  /**
   * Every import calls this, under the lock. Otherwise a document that is not here would pass for
   * new, and be merged with itself.
   */
  public static void requireAll(DocumentHost host, Hash space) {
    String behind = host.keyring().whyBehind(space);
    if (behind != null) {
      throw new BlindrelayException("An import needs all documents, and the space " + behind + ".");
    }
    host.keyring().writeContext(space);
  }

  /** Throws {@link FormatException} if a document or an attachment cannot be called so. */
  public static void checkNames(String name, Collection<String> attachments) {
    DocumentNames.check("a document", name);
    attachments.forEach(each -> DocumentNames.check("an attachment", each));
  }

  /** Its name as it is stored, or will be. */
  public String spelling() {
    return document.spelling();
  }

  /** Whether it exists or is deleted. */
  public boolean wasWritten() {
    return version.written;
  }

  /** Whether a sign-off of it stands. */
  public boolean isSignedOff() {
    SignOff.State state = document.signOffs().state();
    return state == SignOff.State.SIGNED || state == SignOff.State.AMENDED;
  }

  /** Whether this device has no change to it at all. */
  public boolean isNew() {
    return VersionNames.withoutMarks(version.heads).isEmpty();
  }

  /** Throws {@link FormatException} if it was only fetched, and so cannot be written. */
  public void checkHasHistory() {
    FormatException.check(
        !host.transact(document::isPreview),
        "document '" + document.name() + "' was fetched ahead of its history; sync first");
  }

  /** Runs a trial, under the lock, on a copy of the document that it may change. */
  public <T> T withCopy(Function<org.blindrelay.merge.edit.Document, T> trial) {
    return document.withCopy(trial);
  }

  /** Null unless it exists. */
  public @Nullable JsonObject value() {
    return version.value;
  }

  /** The places that now have a conflict, other than between files, which are all listed. */
  public List<String> disputed() {
    return document.viewWhole(
        merged ->
            Stream.concat(
                    SpaceReader.conflicts(merged, document.past()).stream()
                        .filter(conflict -> conflict.kind() != Conflict.Kind.ATTACHMENT)
                        .map(Conflict::pointer),
                    Mixes.in(merged, document.past()).stream())
                .distinct()
                .collect(Collectors.toList()));
  }

  /** What the document takes of the heap when it is loaded. */
  public long footprint() {
    return version.footprint;
  }

  public Set<String> attachments() {
    return version.files.keySet();
  }

  /** Writes out one of the {@link #attachments}, and returns its size. */
  public long attachment(String name, OutputStream out) {
    return chunks.read(name, file(name), out);
  }

  /** Whether one of the {@link #attachments} is on this device, with its preview if it has one. */
  boolean hasWhole(String name) {
    return file(name).withItsPreview().stream().allMatch(chunks::isDownloaded);
  }

  /**
   * That of one of the {@link #attachments}, or no bytes if it has none. Throws if it is absent.
   */
  public byte[] preview(String name) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Attachment preview = file(name).preview();
    if (preview != null) {
      chunks.read(name, preview, out);
    }
    return out.toByteArray();
  }

  /** Compares one of the {@link #attachments} with a stream. Call it without the lock. */
  public FileComparison compare(String name, InputStream content) throws IOException {
    return FileComparison.of(() -> chunks.chunks(name, file(name)), content);
  }

  private Attachment file(String name) {
    return Attachment.decode(Objects.requireNonNull(version.files.get(name)));
  }

  /** Stores an attachment's chunks, for {@link #write} to attach. Call it without the lock. */
  public void upload(String name, InputStream content, byte[] preview) {
    Upload upload = new Upload(host.documents(), host, space);
    begun.add(upload);
    uploads.add(new Uploaded(upload, name, upload.encrypt(name, content, preview)));
    upload.storeRest();
  }

  /** The same for a copy of another document's attachment, with its preview. */
  @SuppressWarnings("JdkObsolete") // The one lazy input that SequenceInputStream takes.
  void uploadFrom(WholeDocument other, String name) {
    Attachment file = other.file(name);
    Iterator<byte[]> chunksLeft = other.chunks.chunks(name, file);
    Enumeration<InputStream> streams =
        new Enumeration<>() {
          @Override
          public boolean hasMoreElements() {
            return chunksLeft.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(chunksLeft.next());
          }
        };
    upload(name, new SequenceInputStream(streams), other.preview(name));
  }

  /**
   * Makes these edits, and attaches the uploads. They are stored, and show, together or not at all.
   * Returns the edits' changes.
   */
  public List<Hash> write(List<Consumer<Transaction>> edits) {
    if (!document.heads().equals(version.heads)) {
      throw new Untouched("document '" + document.name() + "' was edited meanwhile; try again");
    }
    List<Hash> changes = new ArrayList<>();
    host.documents().committer.together(space, () -> changes.addAll(commit(edits)));
    if (isNew()) {
      // Imported by the thousand, they would push out what is in use, and burden the collector.
      document.unload();
    }
    return changes;
  }

  private List<Hash> commit(List<Consumer<Transaction>> edits) {
    List<Committer.Request> requests = new ArrayList<>();
    edits.forEach(edit -> requests.add(document.request(edit)));
    uploads.forEach(one -> requests.add(document.attaching(one.name, one.attachment)));
    Iterator<Supplier<Hash>> writes;
    try {
      writes = host.documents().committer.prepare(requests).iterator();
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      throw new Untouched(String.valueOf(e.getMessage()));
    }
    List<Hash> changes = new ArrayList<>();
    edits.forEach(edit -> changes.add(writes.next().get()));
    uploads.forEach(one -> one.upload.commit(writes.next()));
    return changes;
  }

  /** Deletes the uploads that were not attached. Call it outside any transaction. */
  @Override
  public void close() {
    begun.forEach(Upload::close);
  }
}
