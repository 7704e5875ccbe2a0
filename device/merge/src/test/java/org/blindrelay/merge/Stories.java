package org.blindrelay.merge;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Runs seeded stories. One that fails is shrunk to the steps that matter, and then told. */
final class Stories {
  /** Either method may throw, to report a fault. */
  interface Story {
    int length();

    void step(Random random);

    void finish();
  }

  private final BiFunction<Integer, StringBuilder, Story> start;

  /** A story is made from its seed, and tells what happens to an account, unless that is null. */
  Stories(BiFunction<Integer, StringBuilder, Story> start) {
    this.start = start;
  }

  /** The properties {@code NAME.first} and {@code NAME.stories} choose other seeds. */
  List<String> failures(String name, int count) {
    int first = Integer.getInteger(name + ".first", 0);
    return failures(IntStream.range(first, first + Integer.getInteger(name + ".stories", count)));
  }

  List<String> failures(IntStream seeds) {
    return seeds
        .parallel()
        .filter(seed -> failure(seed, new BitSet(), null) != null)
        .mapToObj(this::shrinkAndTell)
        .toList();
  }

  private String shrinkAndTell(int seed) {
    int length = start.apply(seed, null).length();
    BitSet skipped = new BitSet();
    for (int before = -1; before < skipped.cardinality(); ) {
      before = skipped.cardinality();
      for (int step = skipped.nextClearBit(1);
          step <= length;
          step = skipped.nextClearBit(step + 1)) {
        skipped.set(step);
        skipped.set(step, failure(seed, skipped, null) != null);
      }
    }
    StringBuilder account = new StringBuilder();
    RuntimeException failure = failure(seed, skipped, account);
    return "%nSeed %s: %s%n%s".formatted(seed, failure, account);
  }

  /** Each step has a random source of its own, so that skipping one changes the others little. */
  private RuntimeException failure(int seed, BitSet skipped, StringBuilder account) {
    try {
      Story story = start.apply(seed, account);
      for (int step = story.length(); step > 0; step--) {
        if (!skipped.get(step)) {
          story.step(new Random(new SplittableRandom(seed * 1000L + step).nextLong()));
        }
      }
      story.finish();
      return null;
    } catch (RuntimeException e) {
      return e;
    }
  }
}
