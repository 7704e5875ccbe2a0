package org.blindrelay.replica.cold;

import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.replica.cold.BucketPair.Outcome;
import org.jspecify.annotations.Nullable;

/** Passes over a partition's attachments, in short steps. */
interface Walk {
  /** Packs to secure, perhaps none, and who is then to hear how each went. */
  record Step(List<Stretch.Group> groups, Consumer<List<Outcome>> done) {
    static final Step NOTHING = new Step(List.of(), outcomes -> {});
  }

  /** Null between passes. */
  @Nullable Step next();
}
