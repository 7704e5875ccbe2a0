package org.blindrelay.chaos;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.blindrelay.chaos.FaultyBucket.Fault;
import org.blindrelay.chaos.load.Remains;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.Hash;

/**
 * A cold tier that takes attachments within a second or two, and its faults. One bucket at a time
 * fails, and the other is spared until what that one lost has been mended. So no sync may fail for
 * it, and no device may warn.
 */
final class BucketFaults implements AutoCloseable {
  private static final double DAYS_PER_SECOND = 1.0 / 86_400;
  private static final int MAX_HOLD_MILLIS = 2000;
  private static final int MAX_CALM_MILLIS = 4000;

  private final List<FaultyBucket> buckets = List.of(new FaultyBucket(), new FaultyBucket());
  private final Optional<Hash> spaceWithErasures;
  private final RecordFile record;
  private final Consumer<String> progress;
  private final Set<String> destroyed = new HashSet<>();
  private int victim;

  BucketFaults(Optional<Hash> spaceWithErasures, RecordFile record, Consumer<String> progress)
      throws IOException {
    this.spaceWithErasures = spaceWithErasures;
    this.record = record;
    this.progress = progress;
  }

  /** A node's setting "cold". */
  JsonObject settings() {
    JsonArray both = new JsonArray();
    buckets.forEach(bucket -> both.add(bucket.settings()));
    JsonObject cold = new JsonObject();
    cold.add("buckets", both);
    cold.addProperty("after_days", DAYS_PER_SECOND / 2);
    cold.addProperty("scrub_every_days", 5 * DAYS_PER_SECOND);
    cold.addProperty("scrub_mib_per_second", 16);
    return cold;
  }

  /** Deals faults from a shuffled pack for as long as {@code meanwhile} runs. */
  void during(Random random, Runnable meanwhile) {
    AtomicBoolean over = new AtomicBoolean();
    CompletableFuture<Void> striking =
        Waiting.inBackground(
            () -> {
              List<Fault> pack = new ArrayList<>();
              while (!over.get()) {
                if (pack.isEmpty()) {
                  Collections.addAll(pack, Fault.values());
                  Collections.shuffle(pack, random);
                }
                Waiting.sleep(Duration.ofMillis(random.nextInt(MAX_CALM_MILLIS)));
                strike(pack.remove(0), random);
              }
            });
    try {
      meanwhile.run();
    } finally {
      over.set(true);
      striking.join();
    }
  }

  private void strike(Fault fault, Random random) {
    int drawn = random.nextInt(2);
    victim = isMended() ? drawn : victim;
    FaultyBucket bucket = buckets.get(victim);
    progress.accept(
        "bucket " + victim + ": " + fault.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    if (fault == Fault.LOSES_ALL) {
      packs().stream().filter(this::isInBoth).forEach(destroyed::add);
      bucket.objects.keySet().removeIf(path -> destroyed.contains(path) || !isPack(path));
    }
    bucket.fault = fault;
    Waiting.sleep(Duration.ofMillis(random.nextInt(MAX_HOLD_MILLIS)));
    bucket.fault = null;
  }

  private static boolean isPack(String path) {
    return path.contains("/packs/");
  }

  private List<String> packs() {
    return buckets.get(0).objects.keySet().stream().filter(BucketFaults::isPack).toList();
  }

  private boolean isInBoth(String path) {
    byte[] first = buckets.get(0).objects.get(path);
    return first != null && Arrays.equals(first, buckets.get(1).objects.get(path));
  }

  private boolean isMended() {
    destroyed.removeIf(path -> isInBoth(path) || mayBeErased(path));
    return destroyed.isEmpty();
  }

  private boolean mayBeErased(String path) {
    return spaceWithErasures.filter(space -> path.contains(space.toString())).isPresent()
        && buckets.stream().noneMatch(bucket -> bucket.objects.containsKey(path));
  }

  List<String> objectsWith(Remains remains) {
    return buckets.stream()
        .flatMap(bucket -> bucket.objects.entrySet().stream())
        .filter(object -> remains.areIn(object.getValue()))
        .map(object -> "erased bytes in " + object.getKey())
        .toList();
  }

  /** With all faults lifted, the nodes must move something, and mend all that was lost. */
  void audit() {
    if (!Waiting.until(Audit.RECOVERY_LIMIT, () -> isMended() && !packs().isEmpty())) {
      String what = "it has %d packs, and these were never mended: %s";
      record.add(
          new Failed(record.now(), "the cold tier", what.formatted(packs().size(), destroyed)));
    }
    progress.accept(packs().size() + " packs are in the buckets");
  }

  @Override
  public void close() {
    buckets.forEach(FaultyBucket::close);
  }
}
