package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Review;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.documents.SpaceReader.Shown;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;

/**
 * What a catalog knows of one document.
 *
 * @param digest of what the document showed
 * @param feedPlace where the feed lists it
 * @param json a copy of its value, or nothing if that is not kept
 * @param terms what it is listed under. They are kept rather than worked out again, since a newer
 *     Unicode may split the same text differently.
 */
record Entry(
    Topic topic,
    String name,
    DocumentStatus status,
    boolean hasConflicts,
    SignOff.State signOff,
    Review.State review,
    Hash digest,
    long feedPlace,
    String json,
    Collection<Term> terms) {

  private static final List<SignOff.State> STATES = List.of(SignOff.State.values());
  private static final List<Review.State> REVIEWS = List.of(Review.State.values());

  /** What the document showed. Its value must have been kept. */
  Shown shown() {
    return new Shown(
        name,
        Json.parsePrinted(json),
        json,
        status,
        hasConflicts,
        false,
        false,
        signOff,
        review,
        digest,
        null);
  }

  /** All that stays of an erased document. No document shows with this digest. */
  Entry erased(long place) {
    List<Term> ofSpace = new ArrayList<>(terms);
    ofSpace.removeIf(term -> term.index() != Schema.SPACE_ID);
    return new Entry(
        topic,
        name,
        DocumentStatus.SAVED,
        false,
        SignOff.State.UNSIGNED,
        Review.State.NONE,
        Hash.ZERO,
        place,
        "",
        ofSpace);
  }

  boolean isErased() {
    return digest.equals(Hash.ZERO);
  }

  /** Without the terms that sorting does not need, which may be most of it. */
  Entry forSorting() {
    List<Term> keys = new ArrayList<>(terms);
    keys.removeIf(term -> !term.sorts());
    return new Entry(
        topic,
        name,
        status,
        hasConflicts,
        signOff,
        review,
        digest,
        feedPlace,
        json,
        new ArrayList<>(keys));
  }

  /** About its bytes in memory. */
  long footprint() {
    long bytes = 256 + 2L * (name.length() + json.length());
    for (Term term : terms) {
      bytes += 64 + term.value().array.length;
    }
    return bytes;
  }

  Bytes sortKey(int index) {
    return terms.stream()
        .filter(term -> term.index() == index && term.sorts())
        .findFirst()
        .orElseThrow(IllegalStateException::new)
        .value();
  }

  byte[] encode() {
    Encoder out = new Encoder().id(topic).string(name).string(status.name());
    out.u8(REVIEWS.indexOf(review) << 4 | STATES.indexOf(signOff) << 1 | (hasConflicts ? 1 : 0))
        .id(digest)
        .varint(feedPlace)
        .string(json);
    terms.forEach(t -> out.u8(t.index() << 1 | (t.sorts() ? 1 : 0)).bytes(t.value().array));
    return out.toBytes();
  }

  static Entry decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    Topic topic = in.topic();
    String name = in.string();
    DocumentStatus status = DocumentStatus.valueOf(in.string());
    int flags = in.u8();
    return new Entry(
        topic,
        name,
        status,
        (flags & 1) == 1,
        STATES.get(flags >> 1 & 7),
        REVIEWS.get(flags >> 4),
        in.hash(),
        in.varint(),
        in.string(),
        readTerms(in));
  }

  private static List<Term> readTerms(Decoder in) {
    List<Term> terms = new ArrayList<>();
    while (in.remaining() > 0) {
      int head = in.u8();
      terms.add(new Term(head >> 1, new Bytes(in.bytes()), (head & 1) == 1));
    }
    return terms;
  }
}
