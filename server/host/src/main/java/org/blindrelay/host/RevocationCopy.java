package org.blindrelay.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A second copy of a node's revocation list, which restoring its store leaves alone. */
public interface RevocationCopy {
  RevocationCopy NONE =
      new RevocationCopy() {
        @Override
        public @Nullable List<byte[]> read() {
          return null;
        }

        @Override
        public void write(List<byte[]> entries) {}
      };

  /** The entries, unchecked, or null if there is no copy. */
  @Nullable List<byte[]> read();

  /** Replaces the copy durably, or else leaves none. */
  void write(List<byte[]> entries);

  /** Whether it was copied along with the store, at whatever age, and so may lack acked entries. */
  default boolean mayBeOld() {
    return false;
  }
}
