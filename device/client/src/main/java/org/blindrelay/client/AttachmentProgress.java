package org.blindrelay.client;

import org.jspecify.annotations.Nullable;

/**
 * How far a device's attachments have got. Previews count towards the bytes, but not the numbers.
 *
 * @param toSend attachments here, this device's or a shipmate's, that wait for their acks
 * @param total those, and the ones acked since the last complete sync
 * @param toFetch attachments that a sync has yet to download, or to leave on the cluster
 * @param storedBytes what the attachments on this device come to
 */
public record AttachmentProgress(
    long toSend,
    long total,
    long bytesToSend,
    long totalBytes,
    long toFetch,
    long storedBytes,
    long budgetBytes) {
  public static final AttachmentProgress NONE = new AttachmentProgress(0, 0, 0, 0, 0, 0, 0);

  /** Such as "12 of 250 attachments to send". Null if there is nothing to send. */
  public @Nullable String unsent() {
    if (bytesToSend == 0) {
      return null;
    }
    return toSend == 0
        ? "previews to send"
        : toSend + " of " + total + (total == 1 ? " attachment" : " attachments") + " to send";
  }
}
