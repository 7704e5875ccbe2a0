package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a bundle's signature covers, besides the Merkle root of its changes.
 *
 * @param version the rules under which its changes were made
 * @param previous the author's previous bundle in the space
 * @param sources the other bundles that hold the changes' direct dependencies, in ascending order
 * @param parts the attachments' parts, in ascending order
 */
public record BundleHeader(
    FormatVersion version,
    ChangeContext context,
    @Nullable Hash previous,
    List<Hash> sources,
    List<Hash> parts,
    int changeCount) {

  /** Reads just the header of a bundle that was verified before storing. */
  public static BundleHeader ofStored(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    in.skip(Redaction.marks(encoded) ? 1 : 0);
    return decode(space, in);
  }

  static BundleHeader decode(Hash space, Decoder in) {
    FormatVersion version = FormatVersion.decode(in);
    ChangeContext context = ChangeContext.of(space, in.publicKey(), in.hash(), in.hash());
    Hash previous = in.varint(1) == 1 ? in.hash() : null;
    List<Hash> sources = in.sortedHashes();
    List<Hash> parts = in.sortedHashes();
    int changeCount = in.varint(Item.MAX_BYTES);
    check(changeCount > 0, "a bundle has no changes");
    return new BundleHeader(version, context, previous, sources, parts, changeCount);
  }

  /** The previous bundle, if any, and then the sources. */
  public List<Hash> earlierBundles() {
    List<Hash> bundles = new ArrayList<>(sources);
    if (previous != null) {
      bundles.add(0, previous);
    }
    return bundles;
  }

  /** Its grant, its epoch and the earlier bundles, each once. */
  public List<Hash> needs() {
    List<Hash> needs = new ArrayList<>(3 + sources.size());
    needs.add(context.grant());
    if (!context.epoch().equals(context.grant())) {
      needs.add(context.epoch());
    }
    if (previous != null && !needs.contains(previous)) {
      needs.add(previous);
    }
    for (Hash source : sources) {
      if (!source.equals(previous)
          && !source.equals(context.grant())
          && !source.equals(context.epoch())) {
        needs.add(source);
      }
    }
    return needs;
  }

  Encoder encode(Encoder out) {
    return out.u8(version.bundleKind())
        .id(context.author())
        .id(context.grant())
        .id(context.epoch())
        .ids(previous == null ? List.<Hash>of() : List.of(previous))
        .ids(sources)
        .ids(parts)
        .varint(changeCount);
  }

  /** The bundle's id, which is also what its author signs. */
  Hash id(Hash root) {
    return encode(Domain.BUNDLE.begin().id(context.space())).id(root).hash();
  }
}
