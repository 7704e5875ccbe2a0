package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a bundle has lost to erasures, and the encoding of such a bundle. An erased change leaves
 * its id, so the bundle's own id and its signature still verify. They do not show that the change
 * is of the document that is claimed for it. Only an erasure's {@link Bundle#digestOf digest} does.
 *
 * @param parts those of the header's parts that are gone
 * @param citations the proof for changes that an erasure lists in another bundle
 * @param changes the erased changes, by their places in the bundle
 * @param rest the other changes, as a bundle of their own that is never stored. Null if none.
 */
record Redaction(
    List<Hash> erasures,
    List<Hash> parts,
    List<Citation> citations,
    SortedMap<Integer, Leaf> changes,
    @Nullable Bundle rest) {
  static final byte TAG = 10;
  static final byte CITING_TAG = 16;

  /** For the citations, and again for all else. So citations never crowd out a later erasure. */
  private static final int MAX_SHARE_BYTES = Item.MAX_REDACTED_BYTES / 2;

  /** A change, without its content. */
  record Leaf(Topic document, Hash id) {}

  static boolean marks(byte[] encoded) {
    return encoded.length > 0 && (encoded[0] == TAG || encoded[0] == CITING_TAG);
  }

  static Bundle decode(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    in.skip(1);
    BundleHeader header = BundleHeader.decode(space, in);
    List<Hash> erasures = in.sortedHashes();
    List<Hash> parts = in.sortedHashes();
    check(!erasures.isEmpty(), "a redacted bundle names no erasure");
    check(new HashSet<>(header.parts()).containsAll(parts), "an erased part is not the bundle's");
    int start = in.position();
    List<Citation> citations = encoded[0] == CITING_TAG ? decodeCitations(in) : List.of();
    int cited = in.position() - start;
    check(
        Math.max(cited, encoded.length - cited) <= MAX_SHARE_BYTES,
        "a redacted bundle is too large");
    SortedMap<Integer, Leaf> changes = decodeChanges(in, header.changeCount());
    Bundle rest = parseRest(header, header.changeCount() - changes.size(), in.bytes());
    in.skip(PublicKey.SIGNATURE_BYTES);
    in.finish();
    Redaction redaction = new Redaction(erasures, parts, citations, changes, rest);
    Encoder leaves = new Encoder(header.changeCount() * Hash.BYTES);
    redaction.leaves().forEach(leaf -> leaves.id(leaf.id));
    byte[] ids = leaves.toBytes();
    return new Bundle(header, ids, encoded, header.id(MerkleTree.root(ids)), redaction);
  }

  private static List<Citation> decodeCitations(Decoder in) {
    List<Citation> citations = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      Hash bundle = in.hash();
      int count = in.count();
      SortedMap<Integer, Leaf> leaves = decodeChanges(in, count);
      check(count > 0 && leaves.size() == count, "a citation has a gap");
      citations.add(new Citation(bundle, new ArrayList<>(leaves.values())));
    }
    check(!citations.isEmpty(), "a citing bundle cites nothing");
    return citations;
  }

  private static SortedMap<Integer, Leaf> decodeChanges(Decoder in, int changeCount) {
    SortedMap<Integer, Leaf> changes = new TreeMap<>();
    Topic last = Topic.ACCESS;
    for (int documents = in.count(); documents > 0; documents--) {
      Topic document = in.topic();
      int left = in.count();
      check(last.compareTo(document) < 0 && left > 0, "erased documents are not in order");
      last = document;
      for (int place = -1; left > 0; left--) {
        place += 1 + in.varint(changeCount);
        check(
            place < changeCount && changes.put(place, new Leaf(document, in.hash())) == null,
            "an erased change has no place of its own");
      }
    }
    return changes;
  }

  private static @Nullable Bundle parseRest(BundleHeader header, int count, byte[] body) {
    if (count == 0) {
      check(body.length == 0, "a redacted bundle has too many changes");
      return null;
    }
    Encoder out = new Encoder(body.length + 256);
    new BundleHeader(header.version(), header.context(), null, List.of(), List.of(), count)
        .encode(out)
        .raw(body)
        .raw(new byte[PublicKey.SIGNATURE_BYTES]);
    return (Bundle) Item.parseStored(header.context().space(), out.toBytes());
  }

  /** See {@link Bundle#without}. */
  static byte[] encode(
      Bundle bundle,
      Collection<Hash> erasures,
      List<Citation> citations,
      Predicate<Leaf> goes,
      Collection<Hash> parts) {
    Set<Hash> named = new TreeSet<>(erasures);
    named.addAll(bundle.erasures());
    Set<Hash> kept = new HashSet<>(bundle.parts());
    parts.forEach(kept::remove);
    List<Hash> gone = new ArrayList<>(bundle.header().parts());
    gone.removeIf(kept::contains);
    Encoder out = new Encoder(bundle.encoded().length).u8(citations.isEmpty() ? TAG : CITING_TAG);
    bundle.header().encode(out).ids(named).ids(gone);
    if (!citations.isEmpty()) {
      out.varint(citations.size());
      for (Citation each : citations) {
        encodeChanges(out.id(each.bundle()).varint(each.leaves.size()), each.leaves, place -> true);
      }
    }

    List<Leaf> leaves = bundle.leaves();
    Iterator<Change> changes = bundle.changes().iterator();
    BitSet erased = new BitSet();
    BundleCodec.Writer rest = new BundleCodec.Writer();
    for (int place = 0; place < leaves.size(); place++) {
      Change change = bundle.isErased(place) ? null : changes.next();
      if (change != null && !goes.test(leaves.get(place))) {
        rest.write(change);
      } else {
        erased.set(place);
      }
    }
    encodeChanges(out, leaves, erased::get);
    return out.bytes(rest.out.toBytes()).raw(Verifier.signatureOf(bundle.encoded())).toBytes();
  }

  private static void encodeChanges(Encoder out, List<Leaf> leaves, IntPredicate isChosen) {
    SortedMap<Topic, List<Integer>> places = new TreeMap<>();
    for (int place = 0; place < leaves.size(); place++) {
      if (isChosen.test(place)) {
        places.computeIfAbsent(leaves.get(place).document, unused -> new ArrayList<>()).add(place);
      }
    }
    out.varint(places.size());
    places.forEach(
        (document, own) -> {
          out.id(document).varint(own.size());
          int last = -1;
          for (int place : own) {
            out.varint(place - last - 1L).id(leaves.get(place).id);
            last = place;
          }
        });
  }

  List<Change> remaining() {
    return rest == null ? List.of() : rest.changes();
  }

  /** All of the bundle's changes, erased or not, in order. */
  List<Leaf> leaves() {
    List<Leaf> leaves = new ArrayList<>();
    Iterator<Change> others = remaining().iterator();
    while (others.hasNext() || changes.containsKey(leaves.size())) {
      Leaf erased = changes.get(leaves.size());
      leaves.add(erased != null ? erased : leafOf(others.next()));
    }
    return leaves;
  }

  static Leaf leafOf(Change change) {
    return new Leaf(change.document(), change.id());
  }
}
