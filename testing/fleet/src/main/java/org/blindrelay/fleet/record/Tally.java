package org.blindrelay.fleet.record;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts one space's bundles into a series of {@link Holding}s. */
public final class Tally {
  private final Map<Integer, Integer> counts = new HashMap<>();
  private Map<Integer, Integer> changed = new TreeMap<>();
  private long digest;

  public void add(int author, long fingerprint) {
    changed.put(author, counts.merge(author, 1, Integer::sum));
    digest += fingerprint;
  }

  /** Returns the next holding of the series. */
  public Holding cut(int edits) {
    Holding holding = new Holding(changed, digest, edits);
    changed = new TreeMap<>();
    return holding;
  }
}
