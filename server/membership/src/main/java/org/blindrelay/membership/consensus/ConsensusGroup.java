package org.blindrelay.membership.consensus;

import java.util.function.Consumer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Raft;
import org.jspecify.annotations.Nullable;

/**
 * One process's part in one Raft group. The group starts with empty logs, its members are processes
 * and not nodes, and none of them ever rejoins it. To be used on the voter's loop.
 */
public interface ConsensusGroup {
  /** If this member leads and awaits no proposal: the last charter that was decided. */
  @Nullable ClusterConfig lead();

  boolean hasLeader();

  /** Offers the successor of what {@link #lead} returned. It may be lost. */
  void propose(ClusterConfig next);

  void receive(Raft request, Consumer<Note.Builder> reply);

  /** Returns once this member can no longer vote or add to its log. */
  void close();
}
