package org.blindrelay.store;

import java.util.HashSet;
import java.util.Set;

/** The memory that stores divide among them. Not thread-safe: they share a thread too. */
public final class StoreMemory {
  static final int MAX_SPACES_EACH = 1024;

  /** What an open space takes, besides the end of its log. */
  private static final int SPACE_BYTES = 1024;

  final LogTails tails;
  private final long maxSpaces;
  private final Set<Integer> namespaces = new HashSet<>();

  /**
   * @param tailBytes for the ends of busy logs. As much again is taken outside the heap.
   * @param spaceBytes for the spaces that stay open
   */
  public StoreMemory(long tailBytes, long spaceBytes) {
    this(new LogTails(tailBytes), spaceBytes / SPACE_BYTES);
  }

  private StoreMemory(LogTails tails, long maxSpaces) {
    this.tails = tails;
    this.maxSpaces = maxSpaces;
  }

  /** It keeps no bodies. */
  static StoreMemory ofOneStore(long tailBytes) {
    return new StoreMemory(LogTails.withoutBodies(tailBytes), MAX_SPACES_EACH);
  }

  void share(int namespace) {
    namespaces.add(namespace);
  }

  /** How many spaces a store may keep open. */
  int spacesEach() {
    return (int) Math.min(MAX_SPACES_EACH, maxSpaces / namespaces.size());
  }
}
