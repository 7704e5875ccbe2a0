package org.blindrelay.merge;

import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;

/** Reads what {@link StateWriter} wrote: the root now, and each container's metadata on demand. */
final class StateReader {
  final Decoder root;
  final int nodes;
  private final Lazy<byte[]> details;
  private int detailsEnd;

  StateReader(Decoder root, int nodes, Sections sections, Hash detailsDigest) {
    this.root = root;
    this.nodes = nodes;
    this.details = Lazy.from(() -> sections.fetch(detailsDigest));
  }

  /** Passes over the next container's metadata, to be parsed when first needed. */
  <T> Lazy<T> detail(Function<Decoder, T> parser) {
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
    return Lazy.from(reader);
  }

  int node(Decoder in) {
    return in.varint(nodes - 1);
  }

  long id(Decoder in) {
    return Ids.of(node(in), in.varint());
  }
}
