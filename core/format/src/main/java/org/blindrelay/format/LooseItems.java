package org.blindrelay.format;

import java.util.ArrayList;
import java.util.List;

/** For an item's bytes that have outlived the index which said what space they are of. */
public final class LooseItems {
  private LooseItems() {}

  /**
   * Ids that lead to the space: its own, or those of items in it. Only a signature or an erasure
   * can confirm it. Throws {@link FormatException} if the bytes are no item.
   */
  public static List<Hash> clues(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    int tag = in.u8();
    if (tag == Notice.TAG) {
      return List.of(Notice.inboxOf(in.publicKey()));
    }
    Item item =
        tag == Statement.ACCESS_TAG
            ? Statement.ofAnySpace(encoded)
            : Item.parseStored(Hash.ZERO, encoded);
    List<Hash> clues = new ArrayList<>(item.needs());
    clues.addAll(item.erasures());
    return clues.isEmpty() ? List.of(item.space()) : clues;
  }
}
