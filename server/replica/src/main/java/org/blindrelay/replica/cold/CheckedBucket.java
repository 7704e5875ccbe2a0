package org.blindrelay.replica.cold;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.blindrelay.host.Bucket;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;

/**
 * One bucket, as the tier's loop uses it. What it returns is checked, off that loop, and whatever
 * goes wrong is counted and logged.
 */
final class CheckedBucket {
  private static final int SLOW_MILLIS = 5000;
  private static final int LOG_EVERY_MILLIS = 60_000;

  final Bucket bucket;

  /** Whether it failed its last probe. */
  boolean isDown;

  /** When it last let a request down. Reads go first to the one that has been good for longer. */
  long faultedAt = Long.MIN_VALUE;

  private final Loop loop;
  private final NodeEvents events;
  private long quietUntil = Long.MIN_VALUE;

  CheckedBucket(Bucket bucket, Loop loop, NodeEvents events) {
    this.bucket = bucket;
    this.loop = loop;
    this.events = events;
  }

  /** {@code isExpected} says whether a missing pack is the bucket's fault. */
  void read(PackKey key, boolean isExpected, Consumer<Copy> done) {
    String name = Pack.objectName(key);
    CompletableFuture<Optional<Copy>> checked =
        bucket
            .get(name, Pack.MAX_BYTES + 1)
            .thenApply(
                found ->
                    found.map(
                        bytes -> {
                          Pack pack = Pack.decode(key.pack(), bytes);
                          return new Copy(pack, pack == null);
                        }));
    await(
        checked,
        copy -> {
          if (copy.map(Copy::isBad).orElse(isExpected)) {
            String what = copy.isPresent() ? "returned wrong bytes for " : "has lost ";
            fault(Measure.COLD_BAD_COPIES, what + name);
          }
          done.accept(copy.orElse(Copy.BAD));
        },
        () -> done.accept(Copy.OUT_OF_REACH));
  }

  /** Writes a pack, and says whether it could then be read back. */
  void write(PackKey key, byte[] encoded, Consumer<Boolean> done) {
    await(
        bucket.put(Pack.objectName(key), encoded),
        unused -> read(key, true, copy -> done.accept(copy.pack() != null)),
        () -> done.accept(false));
  }

  /** Empty if the bucket failed. */
  void list(Prefix prefix, Consumer<Optional<List<PackKey>>> done) {
    await(
        bucket.list(Pack.nameOf(prefix)).thenApply(names -> Pack.keysIn(prefix, names)),
        keys -> done.accept(Optional.of(keys)),
        () -> done.accept(Optional.empty()));
  }

  void delete(PackKey key, Consumer<Boolean> done) {
    await(
        bucket.delete(Pack.objectName(key)), unused -> done.accept(true), () -> done.accept(false));
  }

  /** Brings a request's end back to the loop. */
  <T> void await(CompletableFuture<T> request, Consumer<T> succeeded, Runnable failed) {
    long start = loop.nowMillis();
    var unused =
        request.whenComplete(
            (result, error) ->
                loop.execute(
                    () -> {
                      if (error != null) {
                        Throwable cause =
                            error instanceof CompletionException ? error.getCause() : error;
                        fault(Measure.COLD_FAULTS, "failed: " + cause);
                        failed.run();
                        return;
                      }
                      if (loop.nowMillis() - start > SLOW_MILLIS) {
                        fault(Measure.COLD_FAULTS, "took over 5 s for a request");
                      }
                      succeeded.accept(result);
                    }));
  }

  void fault(Measure kind, String what) {
    faultedAt = loop.nowMillis();
    events.measured(kind, 1);
    if (faultedAt >= quietUntil) {
      quietUntil = faultedAt + LOG_EVERY_MILLIS;
      events.log("bucket " + bucket.name() + " " + what);
    }
  }
}
