package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bundle's encoding, which leaves out what a reader can recompute. Wherever a short form is
 * possible it is required, so a bundle has one encoding.
 *
 * <p>Each change starts with a number: its document's place among the bundle's documents so far
 * (one past the end for a new one), shifted over two flags.
 */
final class BundleCodec {
  /** Unless set, the only dependency is the bundle's previous change to the same document. */
  private static final int LISTS_DEPENDENCIES = 1;

  /** Unless set, the nonce is the previous change's plus one. */
  private static final int HAS_NONCE = 2;

  private static final int FLAG_BITS = 2;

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

  static Bundle decode(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    BundleHeader header = BundleHeader.decode(space, in);
    List<Topic> documents = new ArrayList<>();
    List<Change> changes = decodeChanges(header, in, null, documents);
    in.skip(PublicKey.SIGNATURE_BYTES);
    in.finish();
    return new Bundle(header, changes, documents, encoded, header.id(ChangeTree.root(changes)));
  }

  /**
   * Reads the body, keeping the changes of one document or, given null, of all. Every document is
   * added to {@code documents}, which must be empty.
   */
  static List<Change> decodeChanges(
      BundleHeader header, Decoder in, @Nullable Topic only, List<Topic> documents) {
    List<Change> changes = new ArrayList<>();
    Set<Topic> seen = new HashSet<>();
    List<List<Hash>> latest = new ArrayList<>();
    Scratch scratch = new Scratch();
    byte[] nextNonce = null;
    for (int i = 0; i < header.changeCount(); i++) {
      int lead = in.varint(Integer.MAX_VALUE);
      int place = lead >> FLAG_BITS;
      check(place <= documents.size(), "a change names an unknown document");
      boolean first = place == documents.size();
      if (first) {
        documents.add(in.topic());
        latest.add(List.of());
        check(seen.add(documents.get(place)), "a document is spelled out twice");
      }
      boolean lists = (lead & LISTS_DEPENDENCIES) != 0;
      check(lists || !first, "a change follows one that is not there");
      List<Hash> dependencies = lists ? in.hashes() : latest.get(place);
      byte[] nonce = nextNonce;
      if ((lead & HAS_NONCE) != 0) {
        nonce = in.raw(Change.NONCE_BYTES);
        check(!Arrays.equals(nonce, nextNonce), "a nonce is not in its short form");
      }
      if (nonce == null) {
        throw new FormatException("a bundle's first change has no nonce");
      }
      nextNonce = Nonces.next(nonce);
      Topic document = documents.get(place);
      if (only != null && !only.equals(document)) {
        in.skip(in.count());
        continue;
      }
      check(
          first || !lists || !dependencies.equals(latest.get(place)),
          "a dependency is not in its short form");
      Change change =
          new Change(header.context(), document, dependencies, nonce, in.bytes(), scratch);
      latest.set(place, List.of(change.id()));
      changes.add(change);
    }
    return Collections.unmodifiableList(changes);
  }
}
