package org.blindrelay.replica.cold;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;

/** What is done to a pack in both buckets. It runs on the tier's loop. */
final class BucketPair {
  /** A read that has taken this long goes to the other bucket too. */
  private static final int HEDGE_MILLIS = 1000;

  /** How {@link #secure} ended. */
  enum Outcome {
    /** Both buckets had it. */
    SOUND,
    /** It was written where it was missing or wrong, and read back. */
    WRITTEN,
    /** Neither has it, and there was no other copy. */
    LOST,
    FAILED
  }

  /** {@code bytes} is the pack's size, or zero if no copy was seen. */
  record Secured(Outcome outcome, int bytes) {}

  /** Reads a pack from the node's own disk, if it is all there. */
  interface Origin {
    void read(Consumer<Optional<Pack>> done);
  }

  private final List<CheckedBucket> buckets;
  private final Loop loop;
  private final NodeEvents events;

  BucketPair(List<CheckedBucket> buckets, Loop loop, NodeEvents events) {
    this.buckets = buckets;
    this.loop = loop;
    this.events = events;
  }

  /** Gets a sound copy from either bucket. One that is down is not asked. */
  void read(PackKey key, Consumer<Copy> done) {
    new Reading(key, true, done).askNext();
  }

  /** The same for a pack that may never have been written, or may have been deleted. */
  void readIfThere(PackKey key, Consumer<Copy> done) {
    new Reading(key, false, done).askNext();
  }

  private final class Reading {
    private final PackKey key;
    private final boolean isExpected;
    private final Consumer<Copy> done;
    private final List<CheckedBucket> unasked = new ArrayList<>(buckets);
    private Copy best = Copy.BAD;
    private int answersLeft = unasked.size();

    Reading(PackKey key, boolean isExpected, Consumer<Copy> done) {
      this.isExpected = isExpected;
      this.key = key;
      this.done = done;
      unasked.sort(Comparator.comparingLong(bucket -> bucket.faultedAt));
    }

    void askNext() {
      if (unasked.isEmpty() || best.pack() != null) {
        return;
      }
      CheckedBucket next = unasked.remove(0);
      if (next.isDown) {
        answered(Copy.OUT_OF_REACH);
        return;
      }
      Loop.Timer hedge =
          loop.after(
              HEDGE_MILLIS,
              () -> {
                next.faultedAt = loop.nowMillis();
                askNext();
              });
      next.read(
          key,
          isExpected,
          copy -> {
            hedge.cancel();
            answered(copy);
          });
    }

    private void answered(Copy copy) {
      if (best.pack() == null) {
        best = best.or(copy);
        if (--answersLeft == 0 || best.pack() != null) {
          done.accept(best);
        }
        askNext();
      }
    }
  }

  /**
   * Sees that both buckets give a pack back. This one routine moves, checks and mends.
   *
   * @param isExpected whether they should have it already
   */
  void secure(PackKey key, boolean isExpected, Origin origin, Consumer<Secured> done) {
    this.<Copy>onAll(
        buckets,
        (bucket, got) -> bucket.read(key, isExpected, got),
        copies -> {
          Copy best = copies.get(0).or(copies.get(1));
          List<CheckedBucket> lacking = new ArrayList<>(buckets);
          lacking.removeIf(bucket -> copies.get(buckets.indexOf(bucket)).pack() != null);
          Consumer<Pack> write = pack -> write(key, pack, lacking, isExpected, done);
          if (best.pack() != null) {
            write.accept(best.pack());
          } else {
            Secured none = new Secured(best.isBad() ? Outcome.LOST : Outcome.FAILED, 0);
            origin.read(own -> own.ifPresentOrElse(write, () -> done.accept(none)));
          }
        });
  }

  private void write(
      PackKey key, Pack pack, List<CheckedBucket> to, boolean mends, Consumer<Secured> done) {
    if (to.isEmpty()) {
      done.accept(new Secured(Outcome.SOUND, pack.bytes()));
      return;
    }
    byte[] encoded = pack.encode();
    this.<Boolean>onAll(
        to,
        (bucket, wrote) -> bucket.write(key, encoded, wrote),
        readBack -> {
          boolean all = !readBack.contains(false);
          events.measured(Measure.COLD_MENDED_COPIES, all && mends ? to.size() : 0);
          done.accept(new Secured(all ? Outcome.WRITTEN : Outcome.FAILED, pack.bytes()));
        });
  }

  /** {@code done} is given the packs that either has, and whether both have answered. */
  void list(Prefix prefix, BiConsumer<List<PackKey>, Boolean> done) {
    this.<Optional<List<PackKey>>>onAll(
        buckets,
        (bucket, listed) -> bucket.list(prefix, listed),
        lists ->
            done.accept(
                lists.stream().flatMap(Optional::stream).flatMap(List::stream).distinct().toList(),
                lists.stream().allMatch(Optional::isPresent)));
  }

  /** {@code done} is told whether both have deleted it. */
  void delete(PackKey key, Consumer<Boolean> done) {
    this.<Boolean>onAll(
        buckets,
        (bucket, deleted) -> bucket.delete(key, deleted),
        results -> done.accept(!results.contains(false)));
  }

  /** Asks some buckets at once, and gives their results in the same order. */
  private <T> void onAll(
      List<CheckedBucket> asked,
      BiConsumer<CheckedBucket, Consumer<T>> request,
      Consumer<List<T>> done) {
    TreeMap<Integer, T> results = new TreeMap<>();
    for (CheckedBucket bucket : asked) {
      request.accept(
          bucket,
          result -> {
            results.put(asked.indexOf(bucket), result);
            if (results.size() == asked.size()) {
              done.accept(List.copyOf(results.values()));
            }
          });
    }
  }
}
