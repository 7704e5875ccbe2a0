package org.blindrelay.store;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The memory in which stores keep the ends of their busiest logs. A crew lists, offers and fetches
 * the same last entries within seconds. Not thread-safe: stores that share it share a thread.
 */
final class LogTails {
  final BodyRing bodies;
  private final long maxBytes;
  private final Map<LogTail, Integer> charged = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /** It takes that much of the heap, and as much again outside it for bodies. */
  LogTails(long maxBytes) {
    this(maxBytes, maxBytes);
  }

  private LogTails(long maxBytes, long maxBodyBytes) {
    this.bodies = new BodyRing(maxBodyBytes);
    this.maxBytes = maxBytes;
  }

  static LogTails withoutBodies(long maxBytes) {
    return new LogTails(maxBytes, 0);
  }

  boolean hasMemory() {
    return maxBytes > 0;
  }

  /** Charges a tail what it takes now, and empties the idlest until all fit: perhaps this one. */
  void used(LogTail tail) {
    Integer before = charged.put(tail, tail.bytes());
    bytes += tail.bytes() - (before == null ? 0 : before);
    Iterator<Map.Entry<LogTail, Integer>> idlest = charged.entrySet().iterator();
    while (bytes > maxBytes) {
      Map.Entry<LogTail, Integer> entry = idlest.next();
      entry.getKey().clear();
      bytes -= entry.getValue();
      idlest.remove();
    }
  }
}
