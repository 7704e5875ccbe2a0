package org.blindrelay.merge.crdt;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.Numbering;

/** Where a document's state goes: values to the root, and merge metadata to one section. */
public final class StateWriter {
  public final Encoder root = new Encoder();
  public final Encoder details = new Encoder();
  final Numbering numbering;

  /** The state's, which are written before any counter. */
  Twins twins = new Twins();

  final History history;

  public StateWriter(History history, Numbering numbering) {
    this.history = history;
    this.numbering = numbering;
  }

  /** Writes one container's metadata, and its length to the root. */
  void detail(Consumer<Encoder> writer) {
    int start = details.size();
    writer.accept(details);
    root.varint(details.size() - start);
  }

  /** The id that an element has in the snapshot. */
  long renumber(long id) {
    return Ids.of(numbering.of(Ids.node(id)), Ids.code(id));
  }

  /** Writes a set of nodes to the root. */
  void nodes(IntStream nodes) {
    int[] sorted = nodes.map(numbering::of).sorted().toArray();
    root.varint(sorted.length);
    for (int i = 0; i < sorted.length; i++) {
      root.varint(sorted[i] - (i == 0 ? 0 : sorted[i - 1]));
    }
  }

  void id(Encoder out, long id) {
    out.varint(numbering.of(Ids.node(id))).varint(Ids.code(id));
  }
}
