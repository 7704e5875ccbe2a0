package org.blindrelay.merge.text;

import java.util.BitSet;

/** The indexes from one up to, but without, another. */
public record Range(int from, int to) {
  boolean hasAny(BitSet indexes) {
    return !indexes.get(from, to).isEmpty();
  }
}
