package org.blindrelay.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas showed of a sample of what a mirror holds.
 *
 * @param startedAt in Unix seconds
 */
public record AuditReport(long startedAt, long seconds, List<Node> nodes) {
  /** How a replica failed to show an object. */
  public enum Fault {
    /** It does not know it. */
    MISSING,
    /** It says that it cannot read it, from its disk or from either bucket. */
    UNREADABLE,
    /** What it sent has another hash, or no good signature. */
    WRONG
  }

  /** Ids are in hex. {@code chunk} is null if the item itself is meant. */
  public record Loss(Fault fault, String space, String item, @Nullable String chunk) {}

  /**
   * One node's part.
   *
   * @param items how many it answered for, rightly or not; likewise {@code chunks}
   * @param certainty that a loss of 1% of its items, or of its chunks, would have shown. It is zero
   *     if anything went unanswered, since a host may choose what to be silent on.
   */
  public record Node(
      int node,
      String address,
      int items,
      int chunks,
      int unanswered,
      double certainty,
      List<Loss> losses) {}

  public int losses() {
    return nodes.stream().mapToInt(one -> one.losses.size()).sum();
  }

  public int unanswered() {
    return nodes.stream().mapToInt(Node::unanswered).sum();
  }
}
