package org.blindrelay.merge.graph;

import java.util.Arrays;

/**
 * An immutable map from chain to a node bound, as a trie. Results share every unchanged branch with
 * their inputs, so a union costs only as much as its inputs differ.
 */
final class Reach {
  private static final int BITS = 4;
  private static final int WIDTH = 1 << BITS;
  private static final int[] NO_BOUNDS = {};
  private static final Reach[] NO_BRANCHES = {};

  static final Reach NONE = new Reach(0, new int[WIDTH], NO_BRANCHES);

  /** Zero in a leaf, which has bounds; otherwise the bits of a chain that its branches decide. */
  private final int shift;

  private final int[] bounds;
  private final Reach[] branches;
  private int countedIn;

  private Reach(int shift, int[] bounds, Reach[] branches) {
    this.shift = shift;
    this.bounds = bounds;
    this.branches = branches;
  }

  /** The nodes of this chain that are reached are those below the result. */
  int bound(int chain) {
    if (chain >>> shift >= WIDTH) {
      return 0;
    }
    return shift == 0 ? bounds[chain] : branches[chain >>> shift].bound(chain & ((1 << shift) - 1));
  }

  /** The number of trie nodes here that this census, numbered from 1, has not counted before. */
  int countNew(int failureDetector) {
    if (countedIn == failureDetector || this == NONE) {
      return 0;
    }
    countedIn = failureDetector;
    int count = 1;
    for (Reach branch : branches) {
      count += branch.countNew(failureDetector);
    }
    return count;
  }

  Reach with(int chain, int bound) {
    if (bound(chain) >= bound) {
      return this;
    }
    if (chain >>> shift >= WIDTH) {
      return raised().with(chain, bound);
    }
    if (shift == 0) {
      int[] copy = bounds.clone();
      copy[chain] = bound;
      return new Reach(0, copy, NO_BRANCHES);
    }
    Reach[] copy = branches.clone();
    copy[chain >>> shift] = branches[chain >>> shift].with(chain & ((1 << shift) - 1), bound);
    return new Reach(shift, NO_BOUNDS, copy);
  }

  Reach union(Reach other) {
    if (this == other || other == NONE) {
      return this;
    }
    if (this == NONE) {
      return other;
    }
    if (shift != other.shift) {
      return shift < other.shift ? raised().union(other) : union(other.raised());
    }
    int[] mergedBounds = shift == 0 ? new int[WIDTH] : NO_BOUNDS;
    Reach[] mergedBranches = shift == 0 ? NO_BRANCHES : new Reach[WIDTH];
    for (int i = 0; i < mergedBounds.length; i++) {
      mergedBounds[i] = Math.max(bounds[i], other.bounds[i]);
    }
    for (int i = 0; i < mergedBranches.length; i++) {
      mergedBranches[i] = branches[i].union(other.branches[i]);
    }
    Reach merged = new Reach(shift, mergedBounds, mergedBranches);
    return merged.sameAs(this) ? this : merged.sameAs(other) ? other : merged;
  }

  private boolean sameAs(Reach other) {
    return Arrays.equals(bounds, other.bounds) && Arrays.equals(branches, other.branches);
  }

  private Reach raised() {
    Reach[] wider = new Reach[WIDTH];
    Arrays.fill(wider, NONE);
    wider[0] = this;
    return new Reach(shift + BITS, NO_BOUNDS, wider);
  }
}
