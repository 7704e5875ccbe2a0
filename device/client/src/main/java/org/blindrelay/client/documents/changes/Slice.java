package org.blindrelay.client.documents.changes;

import java.util.List;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/** The changes that one bundle makes to one document, in order. */
public record Slice(Hash bundle, BundleHeader header, List<Change> changes) {
  /** Reads a bundle that was verified before it was stored. */
  public static Slice ofStored(Hash space, Hash bundle, byte[] encoded, Topic document) {
    return Bundle.storedChanges(
        space, encoded, document, (header, changes) -> new Slice(bundle, header, changes));
  }

  public Hash epoch() {
    return header.context().epoch();
  }

  /** The place of a change, or -1. */
  public int indexOf(Hash change) {
    return indexOf(changes, change);
  }

  public static int indexOf(List<Change> changes, Hash change) {
    int at = changes.size() - 1;
    while (at >= 0 && !changes.get(at).id().equals(change)) {
      at--;
    }
    return at;
  }
}
