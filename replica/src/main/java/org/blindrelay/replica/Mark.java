package org.blindrelay.replica;

import org.jspecify.annotations.Nullable;

/**
 * The last fsync of a node's store, noted where no copy of the disk can take it along: in the
 * machine's memory. It outlives a process, and one process at a time has it. It may be lost at any
 * time, but must never go back.
 */
public interface Mark {
  /** For a process that has no such memory. */
  Mark NONE =
      new Mark() {
        @Override
        public @Nullable Fsync get() {
          return null;
        }

        @Override
        public void set(Fsync fsync) {}
      };

  /** One fsync, by the random name of the run that made it, and that run's count of them. */
  record Fsync(long run, long count) {}

  @Nullable Fsync get();

  void set(Fsync fsync);
}
