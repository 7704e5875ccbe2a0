package org.blindrelay.membership.consensus;

import java.util.Comparator;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Seating;

/**
 * The replicated state machine: what a sitting's log comes to. An entry is a whole charter, and
 * counts only if it is the next version and the sitting's voters are still those who decide.
 */
public final class ConfigStateMachine {
  /** Raft's order of logs, within the order of sittings. A later log holds all that was decided. */
  static final Comparator<Accepted> RECENCY =
      Comparator.comparingLong(Accepted::getVotersSince)
          .thenComparingLong(Accepted::getBallot)
          .thenComparingLong(Accepted::getTerm)
          .thenComparingLong(Accepted::getEntries);

  private final Seating seating;
  private ClusterConfig clusterConfig;

  public ConfigStateMachine(Seating seating) {
    this.seating = seating;
    this.clusterConfig = ClusterConfig.of(seating.getStart());
  }

  public ClusterConfig clusterConfig() {
    return clusterConfig;
  }

  public void add(ClusterConfig entry) {
    if (clusterConfig.votersSince() == seating.getVotersSince()
        && entry.version() == clusterConfig.version() + 1) {
      clusterConfig = entry;
    }
  }

  /** Takes the term of the log's last entry, and how many entries it has, of any kind. */
  public Accepted accepted(long term, long entries) {
    return Accepted.newBuilder()
        .setVotersSince(seating.getVotersSince())
        .setBallot(seating.getBallot())
        .setTerm(term)
        .setEntries(entries)
        .setCharter(clusterConfig.whole())
        .build();
  }
}
