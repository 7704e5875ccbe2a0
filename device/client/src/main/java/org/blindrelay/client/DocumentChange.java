package org.blindrelay.client;

/**
 * Says that a document's history, value or status has changed. Read the document for the rest.
 *
 * @param exists false if it is deleted or erased, or if all of its edits are held
 * @param erased whether it is gone for good. Destroy whatever was derived from it.
 */
public record DocumentChange(String name, boolean exists, DocumentStatus status, boolean erased) {
  /** Of a document that is not erased. */
  public DocumentChange(String name, boolean exists, DocumentStatus status) {
    this(name, exists, status, false);
  }
}
