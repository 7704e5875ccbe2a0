package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.blindrelay.merge.graph.Frontier;

/**
 * One text conflict: disputes that share a sentence, so that one choice must settle them all. It
 * may enclose another, in sentences that were typed into its passage later.
 */
public final class Clash {
  /** A conflict offers the wordings of so many sides. */
  public static final int MAX_SIDES = 16;

  private static final Comparator<Dispute> LATEST_FIRST =
      (a, b) -> Frontier.compare(b.sides(), a.sides());

  /** The latest first. */
  public final List<Dispute> disputes = new ArrayList<>();

  private final int from;
  private int to;
  private Frontier merge;

  private Clash(Range extent, Frontier merge) {
    this.from = extent.from();
    this.to = extent.to();
    this.merge = merge;
  }

  /** In the text's order. */
  public static List<Clash> group(
      Collection<Dispute> all, Transcript transcript, Frontier present) {
    List<Dispute> sorted = new ArrayList<>(all);
    sorted.sort(
        Comparator.comparingInt(Dispute::from)
            .thenComparingInt(Dispute::to)
            .thenComparing(LATEST_FIRST));
    List<Clash> clashes = new ArrayList<>();
    List<Clash> enclosing = new ArrayList<>();
    for (Dispute dispute : sorted) {
      Range extent = dispute.extent(transcript, present);
      enclosing.removeIf(clash -> clash.to <= extent.from());
      Clash clash =
          enclosing.stream()
              .filter(each -> each.reaches(extent, transcript))
              .findFirst()
              .orElse(null);
      if (clash == null) {
        clash = new Clash(extent, dispute.merge());
        clashes.add(clash);
        enclosing.add(clash);
      }
      clash.disputes.add(dispute);
      clash.to = Math.max(clash.to, extent.to());
      clash.merge = clash.merge.with(dispute.merge());
    }
    clashes.forEach(clash -> clash.disputes.sort(LATEST_FIRST));
    return clashes;
  }

  /** Where its first sentence starts in the {@link Transcript}. */
  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  /** Its range, counting only these characters. */
  public Range among(BitSet shown) {
    return new Range(shown.get(0, from).cardinality(), shown.get(0, to).cardinality());
  }

  private boolean reaches(Range sentences, Transcript transcript) {
    return transcript.overlapping(sentences.from(), Math.min(sentences.to(), to)).stream()
        .anyMatch(run -> merge.test(run.inserter()));
  }
}
