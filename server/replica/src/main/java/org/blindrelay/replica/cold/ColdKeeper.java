package org.blindrelay.replica.cold;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.host.Measure;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.cold.BucketPair.Outcome;
import org.blindrelay.replica.cold.BucketPair.Secured;
import org.blindrelay.replica.cold.Stretch.Group;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * One replica's work on the buckets, on its shard's loop: it deletes what was erased, moves what is
 * old, and scrubs. Moves and the scrub go side by side, each at its own pace. A deletion waits for
 * the steps of both to end, so none of its writes can undo one of its deletions.
 *
 * <p>A part's bytes leave this disk only after this replica has itself read them back from both
 * buckets. A pack is deleted only after an erasure that a quorum has. So whatever a peer, an old
 * disk or a backup says is cold is still there, unless its erasure is saved.
 */
public final class ColdKeeper {
  private static final int REST_MILLIS = 1000;
  private static final String LAST_ROUND = "cold erasure round";
  private static final int PARTS_PER_TASK = 4;

  /** The replica that it works for. */
  public interface Owner {
    /** Once it is not, its store must not be touched. */
    boolean isRunning();

    default void ifRunning(Runnable task) {
      if (isRunning()) {
        task.run();
      }
    }

    boolean isVoting();

    int slot();

    void whenDurable(Runnable task);

    /**
     * Says, on its loop, whether a quorum has all the erasures that it has of a space, and it has
     * all that was acked before them.
     */
    void checkErasuresSaved(Hash space, Consumer<Boolean> areSaved);
  }

  private final ColdTier tier;
  private final Store store;
  private final Loop loop;
  private final Owner owner;
  private final ErasureRounds rounds;
  private final Mover mover;
  private final ColdScrub scrub;
  private final Deletions deletions;
  private boolean scrubbing;

  /** A deletion is under way, or waits for the scrub's step. */
  private boolean deleting;

  public ColdKeeper(ColdTier tier, VerifiedStore verifiedStore, Loop loop, Owner owner) {
    this.tier = tier;
    this.store = verifiedStore.store();
    this.rounds = new ErasureRounds(verifiedStore, LAST_ROUND, tier.policy.clock());
    this.deletions =
        new Deletions(new OwnPacks(tier), verifiedStore, loop, owner, this::triedDeletion);
    this.loop = loop;
    this.owner = owner;
    this.mover = new Mover(verifiedStore, tier.policy, owner::slot);
    this.scrub = new ColdScrub(verifiedStore, tier, owner::slot);
  }

  public void start() {
    stepAfter(REST_MILLIS);
    scrubLater();
  }

  public long millisSinceScrub() {
    return scrub.millisSincePass();
  }

  private void stepAfter(long millis) {
    loop.after(millis, () -> owner.ifRunning(this::step));
  }

  /** Call it from the tier's loop. */
  private void backHere(Runnable task) {
    loop.execute(() -> owner.ifRunning(task));
  }

  private boolean works() {
    return owner.isVoting() && tier.isUsable();
  }

  private void step() {
    if (!works()) {
      stepAfter(REST_MILLIS);
    } else if (!deleteNext()) {
      Walk.Step move = mover.next();
      if (move != null) {
        secureNext(move, tier.moves, new ArrayList<>(), this::step);
      } else {
        stepAfter(REST_MILLIS);
      }
    }
  }

  private void scrubLater() {
    loop.after(REST_MILLIS, () -> owner.ifRunning(this::scrubNext));
  }

  private void scrubNext() {
    Walk.Step step = works() && !deleting ? scrub.next() : null;
    scrubbing = step != null;
    if (step != null) {
      secureNext(step, tier.scrubs, new ArrayList<>(), this::scrubNext);
    } else {
      scrubLater();
    }
  }

  private void secureNext(Walk.Step step, Pacer pacer, List<Outcome> outcomes, Runnable then) {
    boolean failed = outcomes.contains(Outcome.FAILED);
    if (failed || outcomes.size() == step.groups().size()) {
      step.done().accept(outcomes);
      loop.after(failed ? REST_MILLIS : 1, () -> owner.ifRunning(then));
      return;
    }
    Group group = step.groups().get(outcomes.size());
    Pack copy = group.copy();
    Consumer<Secured> secured =
        result -> {
          if (copy == null) {
            record(group, result);
          }
          // What 0.5.0 moved has no copy of its header, which is no fault of a bucket's.
          boolean isNewCopy = copy != null && result.outcome() == Outcome.WRITTEN;
          outcomes.add(isNewCopy ? Outcome.SOUND : result.outcome());
          secureNext(step, pacer, outcomes, then);
        };
    BucketPair.Origin disk =
        copy != null
            ? done -> done.accept(Optional.of(copy))
            : done -> loop.execute(() -> readParts(group, new ArrayList<>(), done));
    tier.loop.execute(
        () ->
            pacer.add(
                ended ->
                    tier.buckets.secure(
                        group.key(),
                        group.isCold() && copy == null,
                        disk,
                        result -> {
                          ended.accept(result.bytes());
                          backHere(() -> secured.accept(result));
                        })));
  }

  /** Reads a few at a time, so that the shard's requests get their turns. It always answers. */
  private void readParts(Group group, List<Part> parts, Consumer<Optional<Pack>> done) {
    int end = Math.min(group.parts().size(), parts.size() + PARTS_PER_TASK);
    while (parts.size() < end) {
      Part part = owner.isRunning() && !group.isCold() ? readPart(group, parts.size()) : null;
      if (part == null) {
        tier.loop.execute(() -> done.accept(Optional.empty()));
        return;
      }
      parts.add(part);
    }
    if (end < group.parts().size()) {
      loop.execute(() -> readParts(group, parts, done));
    } else {
      tier.loop.execute(() -> done.accept(Optional.of(new Pack(parts))));
    }
  }

  private @Nullable Part readPart(Group group, int index) {
    SpaceStore space = store.space(group.key().space());
    Hash id = group.parts().get(index);
    byte[] body = space.part(id);
    if (body != null && !Part.isEncodingOf(id, body)) {
      space.markPartDamaged(id);
      return null;
    }
    return body == null ? null : Part.decode(body);
  }

  private void record(Group group, Secured result) {
    PackKey key = group.key();
    ColdParts cold = new ColdParts(store, key.space());
    switch (result.outcome()) {
      case SOUND, WRITTEN -> {
        group.parts().forEach(part -> cold.moveOut(part, key));
        Measure what = group.isCold() ? Measure.COLD_SCRUBBED_BYTES : Measure.COLD_MOVED_BYTES;
        tier.events.measured(what, result.bytes());
      }
      case LOST ->
          group.parts().stream()
              .filter(part -> key.equals(cold.packOf(part)))
              .forEach(store.space(key.space())::markPartDamaged);
      case FAILED -> {}
    }
  }

  private boolean deleteNext() {
    rounds.step(tier.policy.scrubPeriodMillis());
    Prefix prefix = deletions.next();
    deleting = prefix != null;
    if (prefix == null || scrubbing) {
      return false;
    }
    deletions.tryOnce(prefix);
    return true;
  }

  private void triedDeletion() {
    deleting = false;
    stepAfter(1);
  }
}
