package org.blindrelay.access;

import java.util.ArrayList;
import java.util.List;

/** Cuts lists to fit a limit. */
public final class Chunks {
  private Chunks() {}

  /** Views of consecutive runs of at most {@code size} elements. */
  public static <T> List<List<T>> of(List<T> all, int size) {
    List<List<T>> chunks = new ArrayList<>();
    for (int from = 0; from < all.size(); from += size) {
      chunks.add(all.subList(from, Math.min(all.size(), from + size)));
    }
    return chunks;
  }
}
