package org.blindrelay.format;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects changes of one context until a bundle is full, then signs it. */
public final class BundleBuilder {
  /** The fixed header fields, the counts and the signature. */
  private static final int OVERHEAD_BYTES = 256;

  /** A change's lead, document, counts and nonce at their longest. */
  private static final int CHANGE_OVERHEAD_BYTES = 40;

  private final ChangeContext context;
  private final @Nullable Hash previous;
  private final Encoder changeIds = new Encoder();
  private final List<Topic> sampled = new ArrayList<>();
  private final SortedSet<Hash> sources = new TreeSet<>();
  private final SortedSet<Hash> parts = new TreeSet<>();
  private final BundleCodec.Writer body = new BundleCodec.Writer();

  public BundleBuilder(ChangeContext context, @Nullable Hash previous) {
    this.context = context;
    this.previous = previous;
  }

  private static long bound(Change change, int headerIds) {
    return CHANGE_OVERHEAD_BYTES
        + change.ciphertext().length
        + (long) Hash.BYTES * (change.dependencies().size() + headerIds);
  }

  /**
   * Adds a change, unless it has another context or the bundle has no room for it.
   *
   * @param itsSources the earlier bundles that hold its dependencies
   */
  public boolean add(Change change, Collection<Hash> itsSources, Collection<Hash> itsParts) {
    int headerIds = sources.size() + parts.size() + itsSources.size() + itsParts.size();
    if (!change.context().digest().equals(context.digest())
        || OVERHEAD_BYTES + body.out.size() + bound(change, headerIds) > Item.MAX_BYTES) {
      return false;
    }
    changeIds.id(change.id());
    if (change.id().byteAt(0) == 0) {
      sampled.add(change.document());
    }
    body.write(change);
    sources.addAll(itsSources);
    parts.addAll(itsParts);
    return true;
  }

  public int changeCount() {
    return changeIds.size() / Hash.BYTES;
  }

  /** Signs the changes added so far, of which there must be at least one. */
  public Bundle seal(Signer author) {
    return seal(author, FormatVersion.CURRENT);
  }

  /** The same, of the kind that says under which rules the changes were made. */
  public Bundle seal(Signer author, FormatVersion version) {
    if (changeCount() == 0 || !author.publicKey().equals(context.author())) {
      throw new IllegalStateException("a bundle needs a change, and its author's key");
    }
    if (previous != null) {
      sources.remove(previous);
    }
    BundleHeader header =
        new BundleHeader(
            version, context, previous, List.copyOf(sources), List.copyOf(parts), changeCount());
    byte[] ids = changeIds.toBytes();
    Hash id = header.id(MerkleTree.root(ids));
    byte[] encoded =
        header
            .encode(new Encoder(body.out.size() + 512))
            .raw(body.out.toBytes())
            .raw(author.sign(id))
            .toBytes();
    return new Bundle(
        header, ids, body.documents(), List.copyOf(sampled), encoded, id, /* signedHere= */ true);
  }
}
