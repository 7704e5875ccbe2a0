package org.blindrelay.simulation;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.host.ErasureCopies;

/** What a node keeps beside its disk. */
final class ErasureFolder implements ErasureCopies {
  private final Map<Hash, Map<Hash, byte[]>> bySpace = new TreeMap<>();

  @Override
  public Set<Hash> spaces() {
    return bySpace.keySet();
  }

  @Override
  public List<byte[]> read(Hash space) {
    return List.copyOf(bySpace.getOrDefault(space, Map.of()).values());
  }

  @Override
  public void keep(Item erasure) {
    bySpace
        .computeIfAbsent(erasure.space(), unused -> new TreeMap<>())
        .put(erasure.id(), erasure.encoded());
  }
}
