package org.blindrelay.replica;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.store.Batch;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Refusal;

/**
 * How many new bytes one device has uploaded to this replica, less what has been reclaimed. Past
 * the operator's quota its uploads are refused, and stay on the device until the quota is raised.
 */
public final class Quota {
  /** About what an object's index rows take, so that tiny ones are not free. */
  private static final int BYTES_PER_OBJECT = 256;

  private final Store store;
  private final String name;
  private final long maxBytes;
  private long used = -1;

  Quota(Store store, PublicKey device, long maxBytes) {
    this.store = store;
    this.name = "uploaded/" + device;
    this.maxBytes = maxBytes;
  }

  /** Stores an object and counts it, or throws {@link Refused}. One that is refused is free. */
  void charge(int bytes, Runnable storing) {
    if (used() + bytes + BYTES_PER_OBJECT > maxBytes) {
      throw new Refused(
          Refusal.Reason.OVER_QUOTA,
          "this device is over its quota of " + maxBytes + " bytes; ask the operator to raise it");
    }
    storing.run();
    used += bytes + BYTES_PER_OBJECT;
  }

  private long used() {
    if (used < 0) {
      byte[] saved = store.meta(name);
      used = saved == null ? 0 : new Decoder(saved).varint();
    }
    return used;
  }

  /** Gives back what a part cost, once it has been deleted. */
  public static void refund(Store store, PartUses.Charge charge) {
    Quota quota = new Quota(store, charge.payer(), 0);
    quota.used = Math.max(0, quota.used() - charge.bytes() - BYTES_PER_OBJECT);
    quota.save();
  }

  void save() {
    if (used >= 0) {
      store
          .engine()
          .write(store.putMeta(Batch.recomputable(), name, new Encoder().varint(used).toBytes()));
    }
  }
}
