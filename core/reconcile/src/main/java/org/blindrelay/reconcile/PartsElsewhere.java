package org.blindrelay.reconcile;

import org.blindrelay.format.Hash;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/** What one reply can say of parts whose bytes are not in the store, but in a cold tier. */
public interface PartsElsewhere {
  PartsElsewhere NONE = new PartsElsewhere() {};

  default byte @Nullable [] bytes(Hash part) {
    return null;
  }

  /** Says why a part comes without its bytes, if it is one of these. */
  default void explain(Hash part, Objects.Body.Builder body) {}
}
