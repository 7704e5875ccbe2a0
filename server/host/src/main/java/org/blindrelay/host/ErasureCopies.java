package org.blindrelay.host;

import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;

/**
 * Second copies of the erasures that a node has held, which restoring its store leaves alone.
 * Thread-safe.
 */
public interface ErasureCopies {
  ErasureCopies NONE =
      new ErasureCopies() {
        @Override
        public Set<Hash> spaces() {
          return Set.of();
        }

        @Override
        public List<byte[]> read(Hash space) {
          return List.of();
        }

        @Override
        public void keep(Item erasure) {}
      };

  /** Those that have any. It reads no disk. */
  Set<Hash> spaces();

  /** The records, unchecked. */
  List<byte[]> read(Hash space);

  /** Returns once the copy is durable. */
  void keep(Item erasure);
}
