package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link BundleCodec} writes, in one pass. It stands on one change at a time, and knows
 * its fields only as offsets, so a bundle is checked and named without an object for each change.
 * Those are made only for whoever reads a document.
 */
final class BundleParser {
  /** A lead and an empty ciphertext. */
  private static final int MIN_CHANGE_BYTES = 2;

  private static final int NONE = -1;

  /** One document's changes so far. */
  private static final class Strand {
    final Topic document;
    int latestIdAt = NONE;
    List<Hash> latest = List.of();

    Strand(Topic document) {
      this.document = document;
    }
  }

  private final byte[] encoded;
  private final Decoder in;
  final BundleHeader header;
  private final ArrayList<Strand> strands = new ArrayList<>();
  private final Set<Topic> seen = new HashSet<>();
  private final Scratch scratch = new Scratch();

  /** The document that was hashed last. Edits come in bursts, so the next likely starts alike. */
  private @Nullable Strand inScratch;

  /** The changes' ids, end to end. */
  private final byte[] ids;

  private final boolean idsKnown;

  // The current change.
  private int index = -1;
  private Strand strand = new Strand(Topic.ACCESS);
  private int previousIdAt;
  private int dependenciesAt;
  private int dependencyCount;
  private final byte[] nonce = new byte[Change.NONCE_BYTES];
  private int ciphertextAt;
  private int ciphertextBytes;

  /** Reads the header. The changes' ids may be given, from an earlier pass over the same bytes. */
  BundleParser(Hash space, byte[] encoded, byte @Nullable [] knownIds) {
    this.encoded = encoded;
    in = new Decoder(encoded);
    header = BundleHeader.decode(space, in);
    int most = Math.min(header.changeCount(), in.remaining() / MIN_CHANGE_BYTES);
    idsKnown = knownIds != null;
    ids = knownIds != null ? knownIds : new byte[most * Hash.BYTES];
  }

  /** Checks everything but the signature. */
  Bundle bundle() {
    List<Topic> sampled = new ArrayList<>();
    while (next()) {
      identify();
      if (ids[strand.latestIdAt] == 0) {
        sampled.add(strand.document);
      }
    }
    in.skip(PublicKey.SIGNATURE_BYTES);
    in.finish();
    List<Topic> documents = new ArrayList<>(strands.size());
    strands.forEach(each -> documents.add(each.document));
    Hash id = header.id(MerkleTree.root(ids));
    return new Bundle(header, ids, documents, sampled, encoded, id, /* signedHere= */ false);
  }

  /** All the changes, whose ids must have been given. */
  List<Change> changes() {
    List<Change> changes = new ArrayList<>(header.changeCount());
    while (next()) {
      changes.add(change());
    }
    return Collections.unmodifiableList(changes);
  }

  /** One document's changes. The others are not hashed. */
  List<Change> changesOf(Topic document) {
    List<Change> changes = new ArrayList<>();
    while (next()) {
      if (strand.document.equals(document)) {
        if (!idsKnown) {
          identify();
        }
        changes.add(change());
      }
    }
    return Collections.unmodifiableList(changes);
  }

  /** Moves to the next change, if there is one. */
  private boolean next() {
    if (++index == header.changeCount()) {
      return false;
    }
    int lead = in.varint(Integer.MAX_VALUE);
    readDocument(lead >> BundleCodec.FLAG_BITS);
    readDependencies((lead & BundleCodec.LISTS_DEPENDENCIES) != 0);
    readNonce((lead & BundleCodec.HAS_NONCE) != 0);
    ciphertextBytes = in.count();
    ciphertextAt = in.skip(ciphertextBytes);
    return true;
  }

  private void readDocument(int place) {
    int known = strands.size();
    check(place <= known, "a change names an unknown document");
    if (place == known) {
      Topic document = in.topic();
      Change.checkDocument(document);
      check(seen.add(document), "a document is spelled out twice");
      strands.add(new Strand(document));
    }
    strand = strands.get(place);
    previousIdAt = strand.latestIdAt;
    strand.latestIdAt = index * Hash.BYTES;
  }

  private void readDependencies(boolean listed) {
    if (listed) {
      dependencyCount = in.varint(in.remaining() / Hash.BYTES);
      dependenciesAt = in.skip(dependencyCount * Hash.BYTES);
    } else {
      check(previousIdAt != NONE, "a change follows one that is not there");
      dependencyCount = 1;
      dependenciesAt = NONE;
    }
  }

  private void readNonce(boolean spelledOut) {
    Nonces.advance(nonce);
    if (spelledOut) {
      int at = in.skip(nonce.length);
      check(
          index == 0 || compare(encoded, at, nonce, 0, nonce.length) != 0,
          "a nonce is not in its short form");
      System.arraycopy(encoded, at, nonce, 0, nonce.length);
    } else {
      check(index > 0, "a bundle's first change has no nonce");
    }
  }

  /** Checks the current change, and adds its id to the others. */
  private void identify() {
    Change.checkLimits(dependencyCount, ciphertextBytes);
    if (strand != inScratch) {
      Change.start(scratch.begin(), header.context(), strand.document);
      inScratch = strand;
    }
    Encoder out = scratch.keep(Change.START_BYTES).varint(dependencyCount);
    if (dependenciesAt == NONE) {
      out.raw(ids, previousIdAt, Hash.BYTES);
    } else {
      checkListedDependencies();
      out.raw(encoded, dependenciesAt, dependencyCount * Hash.BYTES);
    }
    out.raw(nonce).raw(encoded, ciphertextAt, ciphertextBytes);
    scratch.hashInto(ids, strand.latestIdAt);
  }

  private void checkListedDependencies() {
    check(
        previousIdAt == NONE
            || dependencyCount != 1
            || compare(encoded, dependenciesAt, ids, previousIdAt, Hash.BYTES) != 0,
        "a dependency is not in its short form");
    for (int i = 1, at = dependenciesAt; i < dependencyCount; i++, at += Hash.BYTES) {
      check(compare(encoded, at, encoded, at + Hash.BYTES, Hash.BYTES) < 0, Change.OUT_OF_ORDER);
    }
  }

  /** The current change as an object. Its document's earlier ones must have been made too. */
  private Change change() {
    List<Hash> dependencies =
        dependenciesAt == NONE
            ? strand.latest
            : new Decoder(encoded, dependenciesAt, dependencyCount * Hash.BYTES)
                .hashes(dependencyCount);
    Hash id = Hash.at(ids, strand.latestIdAt);
    strand.latest = List.of(id);
    byte[] ciphertext = new Decoder(encoded, ciphertextAt, ciphertextBytes).raw(ciphertextBytes);
    return new Change(
        header.context(), strand.document, dependencies, nonce.clone(), ciphertext, id);
  }

  /** Compares as unsigned bytes. Android 8 has no such method for ranges. */
  private static int compare(byte[] left, int leftAt, byte[] right, int rightAt, int length) {
    for (int i = 0; i < length; i++) {
      int difference = (left[leftAt + i] & 0xff) - (right[rightAt + i] & 0xff);
      if (difference != 0) {
        return difference;
      }
    }
    return 0;
  }
}
