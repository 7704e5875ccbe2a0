package org.blindrelay.access;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Cuts lists to fit a limit. */
public final class Chunks {
  private Chunks() {}

  /** The last so many of a list. */
  public static <T> List<T> last(List<T> all, int limit) {
    return all.subList(Math.max(0, all.size() - limit), all.size());
  }

  /** Views of consecutive runs of at most {@code size} elements. */
  public static <T> List<List<T>> of(List<T> all, int size) {
    List<List<T>> chunks = new ArrayList<>();
    for (int from = 0; from < all.size(); from += size) {
      chunks.add(all.subList(from, Math.min(all.size(), from + size)));
    }
    return chunks;
  }

  /** The same, and none weighs more than {@code bytes} unless it is a single element. */
  public static <T> List<List<T>> of(List<T> all, int size, int bytes, ToIntFunction<T> weight) {
    List<List<T>> chunks = new ArrayList<>();
    for (int from = 0, to = 0; from < all.size(); from = to) {
      int left = bytes - weight.applyAsInt(all.get(to++));
      while (to < all.size() && to - from < size && weight.applyAsInt(all.get(to)) <= left) {
        left -= weight.applyAsInt(all.get(to++));
      }
      chunks.add(all.subList(from, to));
    }
    return chunks;
  }
}
