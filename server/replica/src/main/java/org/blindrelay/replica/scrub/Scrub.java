package org.blindrelay.replica.scrub;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * One partition's scrub: passes over its spaces in the order of their ids. What it finds damaged,
 * the replica's followers fetch again.
 *
 * <p>Its progress is written after the marks that it vouches for, to the same engine, so a crash or
 * an old disk never claims a mark that is missing. Its clock is the time for which it has run,
 * summed over restarts, so no wall clock can bring a deletion forward.
 */
public final class Scrub {
  private static final String PROGRESS = "scrub";

  /**
   * Set once a pass has begun that looks for absent parts, as those up to version 0.2.0 did not.
   */
  private static final String SEEKS_ABSENT = "scrub seeks absent parts";

  private static final double HASH_RANGE = 0x1p63;

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final NodeEvents events;
  private boolean seeksAbsent;
  private long clock;
  private long passes;
  private long passStart;
  private long lastPassEnd;
  private @Nullable Place place;

  public Scrub(VerifiedStore verifiedStore, NodeEvents events) {
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.events = events;
    seeksAbsent = store.meta(SEEKS_ABSENT) != null;
    byte[] saved = store.meta(PROGRESS);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      clock = in.varint();
      passes = in.varint();
      passStart = in.varint();
      lastPassEnd = in.varint();
      place = in.remaining() == 0 || !seeksAbsent ? null : Place.decode(in);
    }
  }

  /** About how much of the current pass is done, from 0 to 1. It is 1 between passes. */
  public double progress() {
    return place == null
        ? Math.min(1, passes)
        : (double) (place.space.longAt(0) >>> 1) / HASH_RANGE;
  }

  /** The running time since a pass last ended, or since this replica was made. */
  public long millisSincePass() {
    return clock - lastPassEnd;
  }

  void age(long millis) {
    clock += millis;
  }

  boolean isDue(ScrubPolicy policy) {
    return place != null
        || !seeksAbsent
        || passes == 0
        || clock - passStart >= policy.periodMillis();
  }

  /** Does about a budget's work of the current pass, or of a new one, and returns its cost. */
  long step(ScrubPolicy policy, long budget) {
    if (place == null) {
      passStart = ++clock;
      place = placeAfter(null);
    }
    SpaceScrub.Times times = new SpaceScrub.Times(passStart, clock, clock - policy.graceMillis());
    long cost = 0;
    while (place != null && cost + SpaceScrub.OBJECT_COST <= budget) {
      SpaceScrub space = new SpaceScrub(verifiedStore, place, times, events);
      if (space.run(budget - cost)) {
        place = placeAfter(place.space);
      }
      cost += space.cost();
    }
    if (place == null) {
      passes++;
      lastPassEnd = clock;
    }
    save();
    if (!seeksAbsent) {
      seeksAbsent = true;
      store.engine().write(store.putMeta(Batch.recomputable(), SEEKS_ABSENT, new byte[0]));
    }
    return cost;
  }

  private @Nullable Place placeAfter(@Nullable Hash space) {
    Hash next = store.spaceAfter(space);
    return next == null ? null : new Place(next);
  }

  void save() {
    Encoder out = new Encoder().varint(clock).varint(passes).varint(passStart).varint(lastPassEnd);
    if (place != null) {
      place.encode(out);
    }
    store.engine().write(store.putMeta(Batch.recomputable(), PROGRESS, out.toBytes()));
  }
}
