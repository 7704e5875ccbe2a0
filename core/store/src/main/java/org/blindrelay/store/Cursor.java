package org.blindrelay.store;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** A place in an arrival log: how many entries precede it, and the running hash of their ids. */
public record Cursor(long position, Hash hash) {
  public static final Cursor START = new Cursor(0, Hash.ZERO);

  /** The place after one more entry. */
  public Cursor then(Hash id) {
    return new Cursor(position + 1, Domain.ARRIVAL_LOG.begin().id(hash).id(id).hash());
  }

  // A record's own go through method handles, which the quick compiler does not inline.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursor that && position == that.position && hash.equals(that.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  public Encoder encode(Encoder out) {
    return out.varint(position).id(hash);
  }

  public static Cursor decode(Decoder in) {
    return new Cursor(in.varint(), in.hash());
  }
}
