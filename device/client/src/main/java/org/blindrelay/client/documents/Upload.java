package org.blindrelay.client.documents;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.DocumentNames;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.secrets.ChunkCipher;
import org.blindrelay.sync.SyncHost;

/**
 * One attachment on its way into the store. Closing it deletes its chunks unless a change names
 * them. It never holds the lock while streaming.
 */
public final class Upload implements AutoCloseable {
  /** Chunks stored under one hold of the lock. A smaller attachment is a single commit. */
  private static final int CHUNKS_AT_ONCE = 32;

  private final Documents documents;
  private final SyncHost host;
  private final Hash space;
  private final List<Part> unstored = new ArrayList<>();
  private final List<List<Hash>> stored = new ArrayList<>();

  public Upload(Documents documents, SyncHost host, Hash space) {
    this.documents = documents;
    this.host = host;
    this.space = space;
  }

  /** The same with a preview, unless that is empty. */
  Attachment encrypt(String attachmentName, InputStream content, byte[] preview) {
    Attachment file = encrypt(attachmentName, content);
    return preview.length == 0
        ? file
        : file.withPreview(encrypt(attachmentName, new ByteArrayInputStream(preview)));
  }

  /** Stores the attachment's chunks, but for the last few. */
  public Attachment encrypt(String attachmentName, InputStream content) {
    DocumentNames.check("an attachment", attachmentName);
    ChunkCipher cipher =
        documents.locked(
            host,
            () -> {
              documents.uploads.dropAbandoned();
              return ChunkCipher.generate(host.random());
            });
    try {
      return new Attachment(cipher, Blob.write(content, cipher, this::add));
    } catch (IOException e) {
      throw AttachmentStore.unreadable(attachmentName, e);
    }
  }

  private void add(Part part) {
    unstored.add(part);
    if (unstored.size() == CHUNKS_AT_ONCE) {
      storeRest();
    }
  }

  public void storeRest() {
    if (!unstored.isEmpty()) {
      documents.locked(
          host,
          () -> {
            documents.committer.checkWritable(space);
            return stored.add(documents.uploads.store(space, unstored));
          });
      unstored.clear();
    }
  }

  /**
   * Makes the change that names the attachment, and returns its id. If it throws, so must the
   * transaction.
   */
  public Hash commit(Supplier<Hash> change) {
    storeRest();
    stored.forEach(batch -> documents.uploads.unlist(space, batch));
    Hash id = change.get();
    end();
    return id;
  }

  @Override
  public void close() {
    if (!stored.isEmpty()) {
      host.transact(
          () -> {
            end();
            documents.uploads.dropAbandoned();
            return true;
          });
    }
  }

  private void end() {
    stored.forEach(documents.uploads::end);
    stored.clear();
  }
}
