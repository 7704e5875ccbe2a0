package org.blindrelay.merge.crdt;

import org.blindrelay.merge.graph.Ids;

/** Where to insert in a sequence: as a left child of this element, or else as a right child. */
public record Place(long element, boolean before) {
  static final Place START = after(Ids.START);

  static Place after(long element) {
    return new Place(element, false);
  }
}
