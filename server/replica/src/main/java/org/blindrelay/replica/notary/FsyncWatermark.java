package org.blindrelay.replica.notary;

import org.blindrelay.reconcile.ReceiptDigests;
import org.jspecify.annotations.Nullable;

/**
 * The last fsync of a node's store, and the end of its last lease, noted where no copy of the disk
 * can take them along: in the machine's memory. It outlives a process, and one process at a time
 * has it. It may be lost whole at any time, but must never go back.
 */
public interface FsyncWatermark {
  /** For a process that has no such memory. */
  FsyncWatermark NONE =
      new FsyncWatermark() {
        @Override
        public @Nullable Fsync get() {
          return null;
        }

        @Override
        public void set(Fsync fsync) {}

        @Override
        public void leased(long millis) {}

        @Override
        public long leaseMillisLeft() {
          return ReceiptDigests.LEASE_CAP_MILLIS;
        }
      };

  /** One fsync, by the random name of the run that made it, and that run's count of them. */
  record Fsync(long run, long count) {
    /** What a machine remembers after a reboot. */
    public static final Fsync NONE = new Fsync(0, 0);
  }

  @Nullable Fsync get();

  void set(Fsync fsync);

  /** Notes a lease that starts now, before its answer is sent. Any thread may call. */
  void leased(long millis);

  /** How long until every lease that was noted has run out, by the machine's clock. */
  long leaseMillisLeft();
}
