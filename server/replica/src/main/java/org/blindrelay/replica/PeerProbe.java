package org.blindrelay.replica;

import java.util.Set;
import java.util.function.Consumer;

/** Finds out, within a few dozen milliseconds, which nodes say nothing. It may blame sound ones. */
public interface PeerProbe {
  /** Any thread may call, and {@code silent} may be called on any other. */
  void probe(Set<Integer> nodes, Consumer<Set<Integer>> silent);
}
