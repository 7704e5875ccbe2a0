package org.blindrelay.client.documents;

import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.documents.changes.Address;

/** Hears, under the lock, what callers read of the things that can change and then change back. */
public interface ReadObserver {
  /** It is read with the edits that are in effect now. */
  default void value(Address document) {}

  default void status(Address document, DocumentStatus status) {}

  default void signOff(Address document, SignOff.State state) {}
}
