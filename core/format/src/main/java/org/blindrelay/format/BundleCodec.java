package org.blindrelay.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A bundle's encoding, which leaves out what a reader can recompute. Wherever a short form is
 * possible it is required, so a bundle has one encoding. {@link BundleParser} reads it.
 *
 * <p>Each change starts with a number: its document's place among the bundle's documents so far
 * (one past the end for a new one), shifted over two flags.
 */
final class BundleCodec {
  /** Unless set, the only dependency is the bundle's previous change to the same document. */
  static final int LISTS_DEPENDENCIES = 1;

  /** Unless set, the nonce is the previous change's plus one. */
  static final int HAS_NONCE = 2;

  static final int FLAG_BITS = 2;

  private BundleCodec() {}

  /** Appends changes to a bundle's body. */
  static final class Writer {
    final Encoder out = new Encoder(1024);
    private final Map<Topic, Integer> places = new LinkedHashMap<>();
    private final Map<Topic, Hash> latest = new HashMap<>();
    private byte @Nullable [] nextNonce;

    List<Topic> documents() {
      return new ArrayList<>(places.keySet());
    }

    void write(Change change) {
      Topic document = change.document();
      Hash before = latest.put(document, change.id());
      places.putIfAbsent(document, places.size());
      boolean lists = before == null || !change.dependencies().equals(List.of(before));
      boolean hasNonce = !Arrays.equals(nextNonce, change.nonce());
      long place = places.getOrDefault(document, 0);
      out.varint(
          place << FLAG_BITS | (lists ? LISTS_DEPENDENCIES : 0) | (hasNonce ? HAS_NONCE : 0));
      if (before == null) {
        out.id(document);
      }
      if (lists) {
        out.ids(change.dependencies());
      }
      if (hasNonce) {
        out.raw(change.nonce());
      }
      out.bytes(change.ciphertext());
      nextNonce = Nonces.next(change.nonce());
    }
  }
}
