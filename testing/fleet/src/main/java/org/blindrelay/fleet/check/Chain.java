package org.blindrelay.fleet.check;

import java.util.List;
import java.util.Map;
import org.blindrelay.fleet.record.Holding;
import org.blindrelay.fleet.record.SpaceRecord;
import org.blindrelay.fleet.record.SpaceRecord.Sealed;

/**
 * The bundles that one author sealed in one space during the run, and when each was first acked.
 */
public final class Chain {
  /** Stands for the time of something that never happened. */
  public static final long NEVER = Long.MAX_VALUE;

  private final List<Sealed> bundles;
  private final long[] digests;
  private final long[] acked;

  /** For each bundle, the earliest ack of it or of any later one. Never decreases. */
  private final long[] owedFrom;

  /** For each bundle, the latest ack of it or of any earlier one. */
  private final long[] allAckedAt;

  Chain(SpaceRecord author, Map<Long, Long> firstAcks) {
    bundles = author.bundles();
    int size = bundles.size();
    digests = new long[size + 1];
    acked = new long[size];
    owedFrom = new long[size];
    allAckedAt = new long[size];
    for (int i = 0; i < size; i++) {
      digests[i + 1] = digests[i] + bundles.get(i).bundle();
      acked[i] = firstAcks.getOrDefault(bundles.get(i).bundle(), NEVER);
      allAckedAt[i] = i == 0 ? acked[i] : Math.max(acked[i], allAckedAt[i - 1]);
    }
    for (int i = size - 1; i >= 0; i--) {
      owedFrom[i] = i == size - 1 ? acked[i] : Math.min(acked[i], owedFrom[i + 1]);
    }
  }

  public List<Sealed> bundles() {
    return bundles;
  }

  public long ackedAt(int bundle) {
    return acked[bundle];
  }

  /** What the first so many bundles add to a {@link Holding#digest}. */
  long digest(int count) {
    return digests[count];
  }

  /** The number of edits in the first so many bundles. */
  public int edits(int count) {
    return count <= 0 ? 0 : bundles.get(Math.min(count, bundles.size()) - 1).editsThrough();
  }

  /** The fewest bundles that hold so many edits, or more than there are if some are unsealed. */
  int bundlesFor(int edits) {
    int count = bundles.size() + 1;
    while (count > 0 && edits(count - 1) >= edits) {
      count--;
    }
    return count;
  }

  /** The first time at which any bundle after the first so many had been acked. */
  long firstAckAfter(int count) {
    return count < bundles.size() ? owedFrom[count] : NEVER;
  }

  /** The time by which all of the first so many bundles had been acked. */
  long allAcked(int count) {
    if (count > bundles.size()) {
      return NEVER;
    }
    return count <= 0 ? Long.MIN_VALUE : allAckedAt[count - 1];
  }
}
