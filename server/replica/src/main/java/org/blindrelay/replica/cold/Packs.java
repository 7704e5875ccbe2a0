package org.blindrelay.replica.cold;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.jspecify.annotations.Nullable;

/** What a deletion asks of the buckets. Each answer comes later, on any loop. */
interface Packs {
  /**
   * What a pack holds: no parts if neither bucket has a sound copy.
   *
   * @param bytes null if they did not come to this node
   */
  record Contents(List<Hash> parts, @Nullable Pack bytes) {
    static Optional<Contents> of(Copy copy) {
      Pack pack = copy.pack();
      if (pack != null) {
        return Optional.of(new Contents(pack.parts().stream().map(Part::id).toList(), pack));
      }
      return copy.isBad() ? Optional.of(new Contents(List.of(), null)) : Optional.empty();
    }
  }

  /** Whether this node has these buckets, so that its store says which pack holds what. */
  boolean areOwn();

  /** {@code done} is given the packs that either bucket has, and whether both have answered. */
  void list(Prefix prefix, BiConsumer<List<PackKey>, Boolean> done);

  /** {@code done} is given nothing if the buckets could not tell. */
  void read(PackKey key, Consumer<Optional<Contents>> done);

  /** {@code done} is told whether both buckets have deleted it. */
  void delete(PackKey key, Consumer<Boolean> done);
}
