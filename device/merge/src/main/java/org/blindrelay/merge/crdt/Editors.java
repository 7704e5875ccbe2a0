package org.blindrelay.merge.crdt;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Numbering;

/** The changes that last edited a list item or a text. Immutable. */
public final class Editors {
  public static final Editors NONE = new Editors(new int[0]);

  private final int[] nodes;

  private Editors(int[] nodes) {
    this.nodes = nodes;
  }

  static Editors of(Frontier version) {
    return new Editors(version.heads().toArray());
  }

  Frontier toFrontier(History history) {
    return Frontier.of(Arrays.stream(nodes), history);
  }

  static Editors read(Decoder from, StateReader in) {
    int[] nodes = new int[from.count()];
    Arrays.setAll(nodes, i -> in.node(from));
    return nodes.length == 0 ? NONE : new Editors(nodes);
  }

  void write(Encoder out, Numbering numbering) {
    out.varint(nodes.length);
    Arrays.stream(nodes).map(numbering::of).sorted().forEachOrdered(out::varint);
  }

  Editors unseenBy(Context context) {
    int[] unseen = new int[nodes.length];
    int count = 0;
    for (int node : nodes) {
      if (!context.saw(node)) {
        unseen[count++] = node;
      }
    }
    return count == 0 ? NONE : new Editors(Arrays.copyOf(unseen, count));
  }

  Editors with(Context context) {
    if (nodes.length > 0 && nodes[nodes.length - 1] == context.node) {
      return this;
    }
    int[] unseen = unseenBy(context).nodes;
    int[] all = Arrays.copyOf(unseen, unseen.length + 1);
    all[unseen.length] = context.node;
    return new Editors(all);
  }

  /** The same, but those that pass the test stay even if the change saw them. */
  Editors with(Context context, IntPredicate stays) {
    Editors last = with(context);
    if (!anyMatch(stays)) {
      return last;
    }
    IntStream kept = Arrays.stream(nodes).filter(stays);
    return new Editors(IntStream.concat(kept, Arrays.stream(last.nodes)).distinct().toArray());
  }

  /** These and others, without any that one of them saw. */
  Editors with(Editors others, History history) {
    int[] all =
        IntStream.concat(Arrays.stream(nodes), Arrays.stream(others.nodes)).distinct().toArray();
    return new Editors(
        Arrays.stream(all)
            .filter(node -> Arrays.stream(all).noneMatch(n -> n != node && history.saw(n, node)))
            .toArray());
  }

  boolean isEmpty() {
    return nodes.length == 0;
  }

  boolean anyMatch(IntPredicate test) {
    return Arrays.stream(nodes).anyMatch(test);
  }

  public void forEach(IntConsumer action) {
    Arrays.stream(nodes).forEach(action);
  }

  long footprint() {
    return isEmpty() ? 0 : 40 + 4L * nodes.length;
  }
}
