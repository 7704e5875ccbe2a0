package org.blindrelay.client.documents;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;

/** Reads one space's attachments. It never holds the lock while streaming. */
final class AttachmentStore {
  private final Documents documents;
  private final SyncHost host;
  private final Hash space;

  AttachmentStore(Documents documents, SyncHost host, Hash space) {
    this.documents = documents;
    this.host = host;
    this.space = space;
  }

  boolean isDownloaded(Attachment attachment) {
    List<Hash> roots = attachment.content().roots();
    return documents.locked(host, () -> host.holdings().missingParts(space, roots).isEmpty());
  }

  long read(String attachmentName, Attachment attachment, OutputStream out) {
    if (!isDownloaded(attachment)) {
      throw new BlindrelayException(
          ("attachment '" + attachmentName + "' is not on this device, or is damaged here;")
              + " fetch it, or sync on a link that is not metered");
    }
    try {
      attachment
          .content()
          .read(attachment.cipher(), ids -> documents.locked(host, () -> parts(ids)), out);
      return attachment.content().bytes();
    } catch (FormatException e) {
      throw malformed(attachmentName, e);
    } catch (IOException e) {
      throw new BlindrelayException("could not write out '" + attachmentName + "': " + e, e);
    }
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

  static BlindrelayException malformed(String attachmentName, FormatException e) {
    return new BlindrelayException(
        "attachment '"
            + attachmentName
            + "' is malformed ("
            + e.getMessage()
            + "); attach it again",
        e);
  }

  static BlindrelayException unreadable(String attachmentName, IOException cause) {
    return new BlindrelayException(
        "could not read the content of '" + attachmentName + "', so it was not attached: " + cause,
        cause);
  }
}
