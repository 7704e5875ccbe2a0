package org.blindrelay.client;

import org.blindrelay.format.Hash;

/**
 * One of a document's attachments.
 *
 * @param id changes whenever another file takes the name
 * @param downloaded whether it is on this device. If not, {@link Device#fetchAttachment} gets it.
 * @param hasPreview whether a {@linkplain Document#preview preview} of it is on this device
 */
public record AttachmentInfo(
    String name, Hash id, long bytes, Status status, boolean downloaded, boolean hasPreview) {
  /** Whether it would survive the loss of every device. */
  public enum Status {
    /** It is here, and not known to be on two replicas. */
    ON_DEVICE,
    /** It is on two replicas. */
    SAVED,
    /** It is not here, and as of the last sync its author had not got it to two replicas. */
    NOT_SENT,
    /**
     * It is not here, and no sync has read its space since its document came, or it is from before
     * 0.4.0.
     */
    UNKNOWN
  }
}
