package org.blindrelay.replica.cold;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.wire.BucketOffer;
import org.blindrelay.wire.BucketReply;
import org.blindrelay.wire.BucketRequest;
import org.blindrelay.wire.Frame;

/**
 * Deletes erased packs for a replica that has no buckets, through whichever node last offered its
 * own. A former replica may have written them. It does nothing until there has been an offer.
 */
public final class Borrower {
  private static final String LAST_ROUND = "borrowed erasure round";
  private static final int REST_MILLIS = 1000;
  private static final int FIRST_WAIT_MILLIS = 4000;
  private static final int LAST_WAIT_MILLIS = 32_000;
  private static final int NOBODY = -1;

  private final Loop loop;
  private final ColdKeeper.Owner owner;
  private final Calls calls;
  private final BiConsumer<Integer, Frame.Builder> send;
  private final ErasureRounds rounds;
  private final Deletions deletions;
  private int lender = NOBODY;
  private long roundMillis;

  public Borrower(
      VerifiedStore verifiedStore,
      Loop loop,
      LongSupplier clock,
      ColdKeeper.Owner owner,
      Calls calls,
      BiConsumer<Integer, Frame.Builder> send) {
    this.loop = loop;
    this.owner = owner;
    this.calls = calls;
    this.send = send;
    this.rounds = new ErasureRounds(verifiedStore, LAST_ROUND, clock);
    Packs packs =
        new BorrowedPacks((request, done) -> new Errand(request, done).ask(FIRST_WAIT_MILLIS));
    this.deletions = new Deletions(packs, verifiedStore, loop, owner, () -> stepAfter(1));
  }

  public void take(BucketOffer offer) {
    if (lender == NOBODY) {
      stepAfter(1);
    }
    lender = offer.getNode();
    roundMillis = offer.getScrubPeriodMs();
  }

  private void stepAfter(long millis) {
    loop.after(millis, () -> owner.ifRunning(this::step));
  }

  private void step() {
    Prefix prefix = null;
    if (owner.isVoting()) {
      rounds.step(roundMillis);
      prefix = deletions.next();
    }
    if (prefix != null) {
      deletions.tryOnce(prefix);
    } else {
      stepAfter(REST_MILLIS);
    }
  }

  /** Repeats a request at doubling intervals, and takes the first reply to any of them. */
  private final class Errand {
    private final Calls.Group open = calls.group(frame -> send.accept(lender, frame));
    private final BucketRequest.Builder request;
    private final Consumer<BucketReply> done;
    private boolean hasEnded;

    Errand(BucketRequest.Builder request, Consumer<BucketReply> done) {
      this.request = request;
      this.done = done;
    }

    void ask(int waitMillis) {
      if (waitMillis > LAST_WAIT_MILLIS) {
        end(BucketReply.getDefaultInstance());
      } else if (!hasEnded) {
        open.ask(
            Frame.newBuilder().setBucketRequest(request), reply -> end(reply.getBucketReply()));
        loop.after(waitMillis, () -> owner.ifRunning(() -> ask(2 * waitMillis)));
      }
    }

    private void end(BucketReply reply) {
      if (!hasEnded) {
        done.accept(reply); // It throws if the reply is malformed, and the errand then goes on.
        hasEnded = true;
        open.forget();
      }
    }
  }
}
