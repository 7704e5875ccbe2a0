package org.blindrelay.access;

import java.util.Map;
import org.blindrelay.format.Hash;

/** What some erasures list, where a store keeps that in rows so as to spare the heap. */
public interface ListingRows {
  ListingRows NONE = id -> Map.of();

  /** Takes rows to store. */
  interface Sink {
    void put(Hash id, Hash erasure, byte[] value);
  }

  /** The rows under an id, by erasure and in its order. */
  Map<Hash, byte[]> under(Hash id);

  /** Gives all of an erasure's rows. They must be stored in one write. */
  static void make(Hash erasure, Action.Erase erase, Sink sink) {
    Listings.makeRows(erasure, erase, sink);
  }
}
