package org.blindrelay.access;

import java.util.Collection;
import java.util.TreeSet;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;

/** How a device's status names a set that only grows: by its size and the start of its hash. */
public record IdSummary(int count, long digest) {
  public static final IdSummary EMPTY = new IdSummary(0, 0);

  public static IdSummary of(Collection<Hash> ids) {
    return ids.isEmpty() ? EMPTY : new IdSummary(ids.size(), hashOf(ids).longAt(0));
  }

  static Hash hashOf(Collection<Hash> ids) {
    return Domain.ID_SET.begin().ids(new TreeSet<>(ids)).hash();
  }

  public static IdSummary decode(Decoder in) {
    int count = in.varint(Integer.MAX_VALUE);
    return count == 0 ? EMPTY : new IdSummary(count, in.fixed(Long.BYTES));
  }

  public Encoder encode(Encoder out) {
    return count == 0 ? out.varint(0) : out.varint(count).fixed(digest, Long.BYTES);
  }
}
