package org.blindrelay.client;

/**
 * Says that a document's history, value or status has changed. Read the document for the rest.
 *
 * @param exists false if it is deleted, or if all of its edits are held
 */
public record DocumentChange(String name, boolean exists, DocumentStatus status) {}
