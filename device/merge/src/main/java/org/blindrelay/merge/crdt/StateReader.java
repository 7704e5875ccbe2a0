package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.snapshot.Lazy;
import org.blindrelay.merge.snapshot.Sections;
import org.jspecify.annotations.Nullable;

/** Reads what {@link StateWriter} wrote: the root now, and each container's metadata on demand. */
public final class StateReader {
  final Decoder root;
  final int nodes;
  private final Lazy<byte[]> details;
  private int detailsEnd;
  private long taken;

  /** The state's, once they are read. */
  @Nullable Twins twins;

  public StateReader(Decoder root, int nodes, Sections sections, Hash detailsDigest) {
    this.root = root;
    this.nodes = nodes;
    this.details = Lazy.from(() -> sections.fetch(detailsDigest), 0);
  }

  /** Notes memory that was just taken, so that too large a state is never read whole. */
  void count(int bytes) {
    taken += bytes;
    if (taken > Footprint.LIMIT) {
      throw TooLargeException.ofDocument();
    }
  }

  /** Passes over the next container's metadata, to be parsed when first needed. */
  <T> Lazy<T> detail(Function<Decoder, T> parser) {
    count(Footprint.COUNTER);
    int offset = detailsEnd;
    int length = root.varint(Integer.MAX_VALUE - offset);
    detailsEnd += length;
    Function<Decoder, T> whole =
        in -> {
          T parsed = parser.apply(in);
          in.finish();
          return parsed;
        };
    Supplier<T> reader = () -> Sections.parse(details.get(), offset, length, whole);
    return Lazy.from(reader, length);
  }

  int node(Decoder in) {
    return in.varint(nodes - 1);
  }

  /** Reads a set of nodes from the root. */
  void nodes(IntConsumer action) {
    for (int left = root.count(), node = 0; left > 0; left--) {
      count(Integer.BYTES);
      check(nodes > 0, "it names a change that it does not have");
      node += root.varint(nodes - 1 - node);
      action.accept(node);
    }
  }

  long id(Decoder in) {
    return Ids.of(node(in), in.varint());
  }
}
