package org.blindrelay.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Changes that one device released together in one space, under one signature. */
public final class Bundle implements Item {
  private final BundleHeader header;
  private final byte[] changeIds;
  private final List<Topic> documents;
  private final List<Topic> sampled;
  private final byte[] encoded;
  private final Hash id;
  final boolean signedHere;
  private volatile @Nullable List<Change> changes;

  Bundle(
      BundleHeader header,
      byte[] changeIds,
      List<Topic> documents,
      List<Topic> sampled,
      byte[] encoded,
      Hash id,
      boolean signedHere) {
    if (encoded.length > MAX_BYTES || changeIds.length != header.changeCount() * Hash.BYTES) {
      throw new IllegalStateException("bundle " + id.brief() + " would not parse again");
    }
    this.header = header;
    this.changeIds = changeIds;
    this.documents = Collections.unmodifiableList(documents);
    this.sampled = Collections.unmodifiableList(sampled);
    this.encoded = encoded;
    this.id = id;
    this.signedHere = signedHere;
  }

  /** Reads one document's changes from a stored bundle, without hashing the others. */
  public static <T> T storedChanges(
      Hash space,
      byte[] encoded,
      Topic document,
      BiFunction<BundleHeader, List<Change>, T> result) {
    BundleParser parser = new BundleParser(space, encoded, null);
    return result.apply(parser.header, parser.changesOf(document));
  }

  /** Whether a stored item is a bundle, without parsing it. */
  public static boolean isBundle(byte[] encoded) {
    return encoded.length > 0 && FormatVersion.ofBundleKind(encoded[0]) != null;
  }

  public BundleHeader header() {
    return header;
  }

  public ChangeContext context() {
    return header.context();
  }

  /** Makes the changes at the first call. Storing and relaying a bundle have no need of them. */
  public List<Change> changes() {
    List<Change> made = changes;
    if (made == null) {
      made = new BundleParser(space(), encoded, changeIds).changes();
      changes = made;
    }
    return made;
  }

  /** Makes one document's changes, in a pass over the whole bundle. */
  public List<Change> changesOf(Topic document) {
    return new BundleParser(space(), encoded, changeIds).changesOf(document);
  }

  /** The document of each change whose id starts with a zero byte: one in 256, by chance. */
  public List<Topic> sampledDocuments() {
    return sampled;
  }

  /** Each change with the proof that lets it be verified alone, in order. */
  public List<SignedChange> signedChanges() {
    byte[] signature = Verifier.signatureOf(encoded);
    List<List<Hash>> paths = MerkleTree.paths(changeIds);
    List<SignedChange> signed = new ArrayList<>();
    for (int i = 0; i < changeCount(); i++) {
      signed.add(new SignedChange(changes().get(i), header, i, paths.get(i), signature));
    }
    return signed;
  }

  @Override
  public boolean isContent() {
    return true;
  }

  @Override
  public Hash space() {
    return context().space();
  }

  @Override
  public Hash id() {
    return id;
  }

  @Override
  public byte[] encoded() {
    return encoded;
  }

  @Override
  public List<Hash> needs() {
    return header.needs();
  }

  @Override
  public List<Hash> parts() {
    return header.parts();
  }

  @Override
  public List<Topic> topics() {
    return documents;
  }

  @Override
  public int changeCount() {
    return header.changeCount();
  }
}
