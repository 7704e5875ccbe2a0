package org.blindrelay.membership.consensus;

import java.util.function.Consumer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Pledge;
import org.blindrelay.wire.control.Seating;
import org.blindrelay.wire.control.Turn;
import org.jspecify.annotations.Nullable;

/** A voter's disk, and the Raft library. What it reads back may be older than what it wrote. */
public interface ConsensusStorage {
  /** That a voter was sure under a turn, among the voters that a version named. */
  record Tenure(long since, Turn turn) {}

  /**
   * After {@link #load}: the last that was noted, if the disk is proved to have lost nothing since.
   */
  @Nullable Tenure tenure();

  /** Keeps it where no copy of the disk has it. */
  void note(Tenure tenure);

  /** The last pledge that was saved, or an empty one. */
  Pledge load();

  /** Returns after fsync. */
  void save(Pledge pledge);

  /** Discards any earlier log, and starts this member. Reports each decision on the loop. */
  ConsensusGroup open(Seating seating, Consumer<ClusterConfig> decided);

  /** What the log of a sitting that has ended comes to, its undecided entries included. */
  Accepted read(Seating seating);
}
