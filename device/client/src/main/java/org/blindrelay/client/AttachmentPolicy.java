package org.blindrelay.client;

/** Which attachments of a space or a document this device's syncs download. */
public enum AttachmentPolicy {
  /** For a space, the newest that fit in the budget. A document does as its space does. */
  AUTO,
  /** All, whatever the budget. None is evicted. */
  PINNED,
  /** Only their previews. {@link Device#fetchAttachment} gets the files. */
  ON_DEMAND
}
