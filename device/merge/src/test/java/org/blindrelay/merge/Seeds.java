package org.blindrelay.merge;

import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs a property once for each seed. {@code -Dmerge.seeds=N} runs N times as many. */
final class Seeds {
  private Seeds() {}

  static void forEach(int count, Consumer<Random> property) {
    forEach(count, IntStream.empty(), property);
  }

  /** The same, and for some seeds that once failed. */
  static void forEach(int count, IntStream pinned, Consumer<Random> property) {
    IntStream usual = IntStream.range(0, count * Integer.getInteger("merge.seeds", 1));
    for (int seed : IntStream.concat(usual, pinned).toArray()) {
      try {
        property.accept(new Random(seed * 0x9e3779b97f4a7c15L));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("failed with seed " + seed, e);
      }
    }
  }

  /** A copy with a few bytes changed, inserted or removed. */
  static byte[] mutate(byte[] bytes, Random random) {
    byte[] result = bytes;
    for (int i = random.nextInt(2); i >= 0; i--) {
      int at = random.nextInt(result.length + 1);
      int added = random.nextInt(6) == 0 ? 0 : 1;
      int removed = at == result.length || random.nextInt(6) == 0 ? 0 : 1;
      byte[] next = new byte[result.length + added - removed];
      System.arraycopy(result, 0, next, 0, at);
      System.arraycopy(result, at + removed, next, at + added, result.length - at - removed);
      if (added == 1) {
        int near = (removed == 1 ? result[at] : 0) + random.nextInt(7) - 3;
        next[at] = (byte) (random.nextBoolean() ? near : random.nextInt());
      }
      result = next;
    }
    return result;
  }
}
