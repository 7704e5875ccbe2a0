package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a bundle has lost to erasures, and the encoding of such a bundle. An erased change leaves
 * its id, so the bundle's own id and its signature still verify. They do not show that the change
 * is of the document that is claimed for it. Only an erasure's {@link Bundle#digestOf digest} does.
 *
 * @param parts those of the header's parts that are gone
 * @param changes the erased changes, by their places in the bundle
 * @param rest the other changes, as a bundle of their own that is never stored. Null if none.
 */
record Redaction(
    List<Hash> erasures,
    List<Hash> parts,
    SortedMap<Integer, Leaf> changes,
    @Nullable Bundle rest) {
  static final byte TAG = 10;

  /** A change, without its content. */
  record Leaf(Topic document, Hash id) {}

  static boolean marks(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == TAG;
  }

  static Bundle decode(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    in.skip(1);
    BundleHeader header = BundleHeader.decode(space, in);
    List<Hash> erasures = in.sortedHashes();
    List<Hash> parts = in.sortedHashes();
    check(!erasures.isEmpty(), "a redacted bundle names no erasure");
    check(new HashSet<>(header.parts()).containsAll(parts), "an erased part is not the bundle's");
    SortedMap<Integer, Leaf> changes = decodeChanges(in, header.changeCount());
    Bundle rest = parseRest(header, header.changeCount() - changes.size(), in.bytes());
    in.skip(PublicKey.SIGNATURE_BYTES);
    in.finish();
    Redaction redaction = new Redaction(erasures, parts, changes, rest);
    Encoder leaves = new Encoder(header.changeCount() * Hash.BYTES);
    redaction.leaves().forEach(leaf -> leaves.id(leaf.id));
    byte[] ids = leaves.toBytes();
    return new Bundle(header, ids, encoded, header.id(MerkleTree.root(ids)), redaction);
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
      Bundle bundle, Collection<Hash> erasures, Set<Topic> documents, Collection<Hash> parts) {
    Set<Hash> named = new TreeSet<>(erasures);
    named.addAll(bundle.erasures());
    Set<Hash> kept = new HashSet<>(bundle.parts());
    parts.forEach(kept::remove);
    List<Hash> gone = new ArrayList<>(bundle.header().parts());
    gone.removeIf(kept::contains);
    Encoder out = bundle.header().encode(new Encoder(bundle.encoded().length).u8(TAG));
    out.ids(named).ids(gone);

    List<Leaf> leaves = bundle.leaves();
    Iterator<Change> changes = bundle.changes().iterator();
    SortedMap<Topic, List<Integer>> places = new TreeMap<>();
    BundleCodec.Writer rest = new BundleCodec.Writer();
    for (int place = 0; place < leaves.size(); place++) {
      Change change = bundle.isErased(place) ? null : changes.next();
      if (change != null && !documents.contains(change.document())) {
        rest.write(change);
      } else {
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
    return out.bytes(rest.out.toBytes()).raw(Verifier.signatureOf(bundle.encoded())).toBytes();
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
