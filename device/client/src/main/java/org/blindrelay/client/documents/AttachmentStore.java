package org.blindrelay.client.documents;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.Chunks;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.attachments.AttachmentStatuses;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;

/** Reads one space's attachments. It never holds the lock while streaming. */
public final class AttachmentStore {
  private static final int PARTS_AT_ONCE = 16;

  private final Documents documents;
  private final SyncHost host;
  private final Hash space;

  public AttachmentStore(Documents documents, SyncHost host, Hash space) {
    this.documents = documents;
    this.host = host;
    this.space = space;
  }

  public static Predicate<Hash> shownBy(LoadedDocument document) {
    if (document.source.isErased()) {
      return content -> false;
    } else if (!document.hasReadAll()
        || document.merged().mayBeSigned()
        || document.source.isAccessDamaged()
        || !HeldWork.of(document.source).isEmpty()) {
      return content -> true;
    }
    Set<Hash> shown = new HashSet<>();
    for (byte[] reference : document.merged().attachments().values()) {
      for (Attachment each = Attachment.decodeOrNull(reference);
          each != null;
          each = each.preview()) {
        shown.add(each.contentId());
      }
    }
    return document.merged().isDeleted() ? content -> false : shown::contains;
  }

  public AttachmentInfo describe(String name, byte[] reference, AttachmentStatuses statuses) {
    Attachment file = Attachment.decodeOrNull(reference);
    boolean isHere = file != null && isDownloaded(file);
    return new AttachmentInfo(
        name,
        new Encoder().raw(reference).hash(),
        file == null ? 0 : file.content().bytes(),
        statuses.of(file, isHere),
        isHere,
        file != null && file.preview() != null && isDownloaded(file.preview()));
  }

  public Optional<byte[]> preview(String name, Attachment file) {
    Attachment preview = file.preview();
    if (preview == null || !isDownloaded(preview)) {
      return Optional.empty();
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    read(name, preview, out);
    return Optional.of(out.toByteArray());
  }

  public boolean isDownloaded(Attachment attachment) {
    List<Hash> roots = attachment.content().roots();
    return documents.locked(host, () -> host.verifiedStore().missingParts(space, roots).isEmpty());
  }

  public long read(String attachmentName, Attachment attachment, OutputStream out) {
    requireDownloaded(attachmentName, attachment);
    try {
      attachment.content().read(attachment.cipher(), ids -> parts(attachment, ids), out);
      return attachment.content().bytes();
    } catch (FormatException e) {
      throw malformed(attachmentName, e);
    } catch (IOException e) {
      throw new BlindrelayException("could not write out '" + attachmentName + "': " + e, e);
    }
  }

  public Iterator<byte[]> chunks(String attachmentName, Attachment attachment) {
    requireDownloaded(attachmentName, attachment);
    return attachment.content().decrypted(attachment.cipher(), ids -> parts(attachment, ids));
  }

  void requireDownloaded(String attachmentName, Attachment attachment) {
    if (!isDownloaded(attachment) && !isSoundAfterAll(attachment)) {
      throw new BlindrelayException(
          ("attachment '" + attachmentName + "' is not on this device, or is damaged here;")
              + " fetch it, or sync on a link that is not metered");
    }
  }

  private boolean isSoundAfterAll(Attachment attachment) {
    readAll(attachment.content().roots());
    return isDownloaded(attachment);
  }

  private List<Part> parts(Attachment attachment, List<Hash> ids) {
    List<Part> parts = documents.locked(host, () -> readable(ids));
    if (parts.size() < ids.size()) {
      // Damage seldom stops at one chunk, and a sync fetches only what is marked.
      readAll(attachment.content().roots());
      throw new BlindrelayException(
          "a chunk is missing or damaged on this device; try again, or sync to fetch it");
    }
    return parts;
  }

  /** Reads these parts and theirs, which marks the damaged ones and clears the sound ones. */
  private void readAll(List<Hash> ids) {
    for (List<Hash> some : Chunks.of(ids, PARTS_AT_ONCE)) {
      List<Hash> children = new ArrayList<>();
      documents.locked(
          host,
          () -> {
            for (Hash id : some) {
              Optional.ofNullable(stored().partChildren(id)).ifPresent(children::addAll);
            }
            return readable(some);
          });
      readAll(children);
    }
  }

  private List<Part> readable(List<Hash> ids) {
    List<Part> parts = new ArrayList<>();
    for (Hash id : ids) {
      Optional.ofNullable(stored().part(id)).map(Part::decode).ifPresent(parts::add);
    }
    return parts;
  }

  private SpaceStore stored() {
    return host.verifiedStore().store().space(space);
  }

  public static BlindrelayException malformed(String attachmentName, FormatException e) {
    return new BlindrelayException(
        "attachment '"
            + attachmentName
            + "' is malformed ("
            + e.getMessage()
            + "); attach it again",
        e);
  }

  public static BlindrelayException unreadable(String attachmentName, IOException cause) {
    return new BlindrelayException(
        "could not read the content of '" + attachmentName + "', so it was not attached: " + cause,
        cause);
  }
}
