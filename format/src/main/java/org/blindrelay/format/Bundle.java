package org.blindrelay.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** Changes that one device released together in one space, under one signature. */
public final class Bundle implements Item {
  static final byte TAG = 1;

  private final BundleHeader header;
  private final List<Change> changes;
  private final List<Topic> documents;
  private final byte[] encoded;
  private final Hash id;

  Bundle(
      BundleHeader header, List<Change> changes, List<Topic> documents, byte[] encoded, Hash id) {
    this.header = header;
    this.changes = changes;
    this.documents = Collections.unmodifiableList(documents);
    this.encoded = encoded;
    this.id = id;
  }

  /** Reads one document's changes from a stored bundle, without hashing the others. */
  public static <T> T storedChanges(
      Hash space,
      byte[] encoded,
      Topic document,
      BiFunction<BundleHeader, List<Change>, T> result) {
    Decoder in = new Decoder(encoded);
    BundleHeader header = BundleHeader.decode(space, in);
    return result.apply(header, BundleCodec.decodeChanges(header, in, document, new ArrayList<>()));
  }

  /** Whether a stored item is a bundle, without parsing it. */
  public static boolean isBundle(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == TAG;
  }

  public BundleHeader header() {
    return header;
  }

  public ChangeContext context() {
    return header.context();
  }

  public List<Change> changes() {
    return changes;
  }

  /** Each change with the proof that lets it be verified alone, in order. */
  public List<SignedChange> signedChanges() {
    byte[] signature = Verifier.signatureOf(encoded);
    List<List<Hash>> paths = ChangeTree.paths(changes);
    List<SignedChange> signed = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      signed.add(new SignedChange(changes.get(i), header, i, paths.get(i), signature));
    }
    return signed;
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
    Set<Hash> needs = new LinkedHashSet<>(List.of(context().grant(), context().epoch()));
    needs.addAll(header.earlierBundles());
    return new ArrayList<>(needs);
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
    return changes.size();
  }
}
