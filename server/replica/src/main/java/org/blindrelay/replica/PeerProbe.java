package org.blindrelay.replica;

import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Finds out, within a few dozen milliseconds, which nodes say nothing. It may blame sound ones. */
public interface PeerProbe {
  /**
   * It takes longer by {@code listenMillis}, in which it pings nobody. Any thread may call, and
   * {@code silent} may be called on any other.
   */
  void probe(Set<Integer> nodes, int listenMillis, Consumer<Set<Integer>> silent);

  /** Says for how many milliseconds a node has said nothing, and pings it if it is quiet. */
  void silenceOf(int node, LongConsumer millis);
}
