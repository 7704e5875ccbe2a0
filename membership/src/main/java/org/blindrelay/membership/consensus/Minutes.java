package org.blindrelay.membership.consensus;

import java.util.Comparator;
import org.blindrelay.membership.Charter;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Seating;

/**
 * The replicated state machine: what a sitting's log comes to. An entry is a whole charter, and
 * counts only if it is the next version and the sitting's voters are still those who decide.
 */
public final class Minutes {
  /** Raft's order of logs, within the order of sittings. A later log holds all that was decided. */
  static final Comparator<Accepted> RECENCY =
      Comparator.comparingLong(Accepted::getVotersSince)
          .thenComparingLong(Accepted::getBallot)
          .thenComparingLong(Accepted::getTerm)
          .thenComparingLong(Accepted::getEntries);

  private final Seating seating;
  private Charter charter;

  public Minutes(Seating seating) {
    this.seating = seating;
    this.charter = Charter.of(seating.getStart());
  }

  public Charter charter() {
    return charter;
  }

  public void add(Charter entry) {
    if (charter.votersSince() == seating.getVotersSince()
        && entry.version() == charter.version() + 1) {
      charter = entry;
    }
  }

  /** Takes the term of the log's last entry, and how many entries it has, of any kind. */
  public Accepted accepted(long term, long entries) {
    return Accepted.newBuilder()
        .setVotersSince(seating.getVotersSince())
        .setBallot(seating.getBallot())
        .setTerm(term)
        .setEntries(entries)
        .setCharter(charter.whole())
        .build();
  }
}
