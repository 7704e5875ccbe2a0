package org.blindrelay.client;

/** Whether a document, as this device shows it, would survive the loss of the device. */
public enum DocumentStatus {
  /**
   * One of its edits, this device's or a shipmate's, is not known to be on two replicas. That
   * includes an edit that was pushed or fetched since the last sync, one that the host was found to
   * have lost, and one whose admission is not saved.
   */
  ON_DEVICE,

  /**
   * Every edit that this device has of it is on two replicas and in effect, and its attachments are
   * saved too.
   */
  SAVED,

  /**
   * One of its edits has no effect because its author was removed or demoted. All the others are
   * saved.
   */
  HELD,
  /**
   * Its edits are saved, but an attachment is not: this device, or its author, has yet to send it.
   */
  TEXT_SAVED
}
