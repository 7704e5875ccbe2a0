package org.blindrelay.replica.cold;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Measure;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Keeps reading each bucket's <em>label</em>, a random value that the first node to find none has
 * written. That shows a bucket which is down while nobody needs it, one that is new or has been
 * emptied, and two names for one bucket.
 */
final class Probe {
  private static final String LABEL = "label";
  private static final int EVERY_MILLIS = 10_000;
  private static final int RETRY_MILLIS = 1000;

  private final List<CheckedBucket> buckets;
  private final Loop loop;
  private final Random random;
  private final @Nullable Hash[] labels = new Hash[2];
  private volatile @Nullable Hash pair;

  Probe(List<CheckedBucket> buckets, Loop loop, Random random) {
    this.buckets = buckets;
    this.loop = loop;
    this.random = random;
  }

  /**
   * Stands for both buckets' labels and names. Null unless two different buckets answer. Any thread
   * may call.
   */
  @Nullable Hash pair() {
    return pair;
  }

  void start() {
    probe(0);
    probe(1);
  }

  private void probe(int which) {
    CheckedBucket checked = buckets.get(which);
    Consumer<Optional<Hash>> done =
        label -> {
          labels[which] = label.orElse(null);
          update();
          loop.after(label.isPresent() ? EVERY_MILLIS : RETRY_MILLIS, () -> probe(which));
        };
    checked.await(
        checked.bucket.get(LABEL, 2 * Hash.BYTES + 1),
        found -> {
          checked.isDown = false;
          Optional<Hash> label = found.flatMap(Probe::decode);
          if (label.isPresent()) {
            done.accept(label);
            return;
          } else if (found.isPresent() || labels[which] != null) {
            checked.fault(Measure.COLD_BAD_COPIES, "has lost its label; the scrub starts again");
          }
          Runnable again = () -> done.accept(Optional.empty());
          checked.await(checked.bucket.put(LABEL, newLabel()), unused -> again.run(), again);
        },
        () -> {
          checked.isDown = true;
          done.accept(Optional.empty());
        });
  }

  private void update() {
    Hash first = labels[0];
    Hash second = labels[1];
    boolean areOne = first != null && first.equals(second);
    if (areOne) {
      buckets.get(1).fault(Measure.COLD_FAULTS, "has the other's label, so nothing is moved");
    }
    pair =
        first == null || second == null || areOne
            ? null
            : Domain.BUCKETS.begin().id(first).id(second).string(name(0)).string(name(1)).hash();
  }

  /** A copy of a bucket has its label, but may lack packs. */
  private String name(int which) {
    return buckets.get(which).bucket.name();
  }

  private byte[] newLabel() {
    byte[] value = new byte[Hash.BYTES];
    random.nextBytes(value);
    return encode(Hash.fromBytes(value));
  }

  private static byte[] encode(Hash label) {
    return new Encoder().id(label).id(Domain.BUCKETS.begin().id(label).hash()).toBytes();
  }

  private static Optional<Hash> decode(byte[] encoded) {
    Hash label = Hash.fromBytes(Arrays.copyOf(encoded, Hash.BYTES));
    return Arrays.equals(encode(label), encoded) ? Optional.of(label) : Optional.empty();
  }
}
