package org.blindrelay.replica.scrub;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** How far the scrub of one space has come. */
final class Place {
  final Hash space;

  /** The items up to this position have been checked, and the parts that they need marked. */
  long position;

  /** The last part that has been checked or deleted. */
  @Nullable Hash part;

  /** Whether damage may hide a need, so that nothing may be deleted in this pass. */
  boolean unsure;

  /** Needed parts that were not here. One that arrives may need others, which have no mark. */
  final List<Hash> absent = new ArrayList<>();

  Place(Hash space) {
    this.space = space;
  }

  void encode(Encoder out) {
    out.id(space).varint(position).ids(part == null ? List.of() : List.of(part));
    out.u8(unsure ? 1 : 0).ids(absent);
  }

  static Place decode(Decoder in) {
    Place place = new Place(in.hash());
    place.position = in.varint();
    place.part = in.hashes().stream().findFirst().orElse(null);
    place.unsure = in.u8() == 1;
    place.absent.addAll(in.hashes());
    return place;
  }
}
