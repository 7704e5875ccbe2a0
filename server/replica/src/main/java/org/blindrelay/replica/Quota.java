package org.blindrelay.replica;

import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * A leaky bucket of the new bytes that one device has added to this replica. An upload that would
 * overfill it is refused, and stays on the device until enough has drained. One serves one Put.
 */
public final class Quota {
  /** About what an object's index rows take, so that tiny ones are not free. */
  private static final int BYTES_PER_OBJECT = 256;

  private static final int RETRY_MILLIS = 3000;
  private static final int LOG_EVERY_MILLIS = 60_000;

  /** The totals that 0.3.0 kept under "uploaded/" have no date, and are not read. */
  private static final String ROW = "quota/";

  /** What counted against a device at some time. Fractions are kept, or retries would lose them. */
  private record Level(double bytes, long atMillis) {
    static Level read(Store store, PublicKey device) {
      byte[] row = store.meta(ROW + device);
      if (row == null) {
        return new Level(0, 0);
      }
      Decoder in = new Decoder(row);
      return new Level(Double.longBitsToDouble(in.fixed(Long.BYTES)), in.fixed(Long.BYTES));
    }

    Level plus(double more) {
      return new Level(Math.max(0, bytes + more), atMillis);
    }

    void write(Store store, PublicKey device) {
      Encoder row = new Encoder().fixed(Double.doubleToLongBits(bytes), Long.BYTES);
      row.fixed(atMillis, Long.BYTES);
      store.engine().write(store.putMeta(Batch.recomputable(), ROW + device, row.toBytes()));
    }
  }

  private final Store store;
  private final PublicKey device;
  private final QuotaPolicy policy;
  private final String who;
  private @Nullable Level level;
  private boolean isFirstThisMinute;

  public Quota(Store store, PublicKey device, QuotaPolicy policy) {
    this(store, device, policy, "this device");
  }

  private Quota(Store store, PublicKey device, QuotaPolicy policy, String who) {
    this.who = who;
    this.store = store;
    this.device = device;
    this.policy = policy;
  }

  /** Stores an object and counts it, or throws {@link Refused}. One that is refused is free. */
  public void charge(int bytes, Runnable storing) {
    if (cost(bytes) > room()) {
      throw refusal(cost(bytes));
    }
    storing.run();
    level = level().plus(cost(bytes));
  }

  /**
   * Stores a part, and tells {@code storing} who pays for it. A carrier lends its shipmates only
   * the first half of its quota. After that a part waits for its author's own, so that a crew's
   * quotas come back side by side, and the carrier keeps room for its own work.
   *
   * @param author who has signed for the part, if that can be shown. It is seldom asked.
   */
  void chargePart(Part part, Supplier<Optional<PublicKey>> author, Consumer<PublicKey> storing) {
    int bytes = part.encoded().length;
    PublicKey payer = room() > policy.bytes() / 2.0 ? device : author.get().orElse(device);
    Quota authors = new Quota(store, payer, policy, "the author of a carried attachment");
    // Only an index shows whose its chunks are, so without it the carrier would pay for them all.
    if (payer.equals(device) || (!part.children().isEmpty() && cost(bytes) > authors.room())) {
      charge(bytes, () -> storing.accept(device));
    } else {
      authors.charge(bytes, () -> storing.accept(payer));
      authors.save();
    }
  }

  /**
   * Has the author of a bundle or attachment that was just stored pay for the parts that this
   * device carried for it. What the author has no room for stays with the carrier, so nothing is
   * ever free.
   */
  void passOn(VerifiedStore verifiedStore, Item item) {
    PublicKey author =
        item instanceof Bundle bundle
            ? bundle.context().author()
            : ((AttachmentHeader) item).author();
    if (author.equals(device)) {
      return;
    }
    PartUses uses = new PartUses(store, item.space());
    long carried = 0;
    for (Hash part : verifiedStore.reachableParts(item)) {
      PartUses.Charge charge = uses.chargeFor(part);
      carried += charge != null && charge.payer().equals(device) ? cost(charge.bytes()) : 0;
    }
    Quota authors = new Quota(store, author, policy);
    double passed = Math.min((double) carried, Math.min(level().bytes, authors.room()));
    level = level().plus(-passed);
    authors.level = authors.level().plus(passed);
    authors.save();
  }

  /** Gives back what a part cost, once it has been deleted. */
  public static void refund(Store store, PartUses.Charge charge) {
    Level.read(store, charge.payer()).plus(-cost(charge.bytes())).write(store, charge.payer());
  }

  /** Tells the operator of a device that uploads with under a tenth of its quota left. */
  void report(NodeEvents events) {
    if (level != null && room() < policy.bytes() / 10.0) {
      events.measured(Measure.UPLOADS_AT_QUOTA, 1);
      if (isFirstThisMinute) {
        events.log("device " + device + " is at its quota");
      }
    }
  }

  public void save() {
    if (level != null) {
      level.write(store, device);
    }
  }

  private static int cost(int bytes) {
    return bytes + BYTES_PER_OBJECT;
  }

  /** How many bytes the device may add now. */
  public double room() {
    return policy.bytes() - level().bytes;
  }

  /** Neither a lowered quota nor a clock that went back prolongs a wait. */
  private Level level() {
    if (level == null) {
      Level saved = Level.read(store, device);
      long now = policy.clock().getAsLong();
      isFirstThisMinute = now / LOG_EVERY_MILLIS != saved.atMillis / LOG_EVERY_MILLIS;
      double drained = policy.regainedIn(Math.max(0, now - saved.atMillis));
      level = new Level(Math.min(saved.bytes, (double) policy.bytes()), now).plus(-drained);
    }
    return level;
  }

  /** A device whose object will soon fit is only slowed, so its sync goes on. */
  private Refused refusal(int cost) {
    String words =
        String.format(
            Locale.ROOT,
            "%s is over its quota of %,d bytes, of which %,.0f come back each hour; its"
                + " work is kept, so sync again later, or ask the operator to raise the quota",
            who,
            policy.bytes(),
            policy.regainedIn(TimeUnit.HOURS.toMillis(1)));
    return cost <= policy.bytes() && cost <= policy.regainedIn(RETRY_MILLIS)
        ? Refused.slowedByQuota(words, RETRY_MILLIS)
        : new Refused(Refusal.Reason.OVER_QUOTA, words);
  }
}
