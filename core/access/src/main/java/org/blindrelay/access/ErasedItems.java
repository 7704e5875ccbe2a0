package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import java.util.AbstractList;
import java.util.RandomAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;

/** An erasure's items, kept encoded. As objects they would take several times the heap. */
final class ErasedItems extends AbstractList<Action.Erased> implements RandomAccess {
  private final byte[] encoded;
  private final int[] offsets;

  ErasedItems(Decoder in) {
    offsets = new int[in.count()];
    Encoder out = new Encoder();
    int start = in.position();
    Hash last = Hash.ZERO;
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = in.position() - start;
      Action.Erased next = decode(in);
      check(last.compareTo(next.item()) < 0, "erased items are not in order");
      encode(next, out);
      last = next.item();
    }
    encoded = out.toBytes();
  }

  static void encode(Action.Erased erased, Encoder out) {
    out.id(erased.item()).id(erased.changes()).ids(erased.parts());
  }

  static Action.Erased decode(Decoder in) {
    return new Action.Erased(in.hash(), in.hash(), in.sortedHashes());
  }

  @Override
  public Action.Erased get(int index) {
    return decode(new Decoder(encoded, offsets[index], encoded.length - offsets[index]));
  }

  @Override
  public int size() {
    return offsets.length;
  }
}
