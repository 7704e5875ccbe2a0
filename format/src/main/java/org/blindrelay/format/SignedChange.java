package org.blindrelay.format;

import java.util.List;

/** A change with its bundle's signature and its Merkle path, so that it can be verified alone. */
public final class SignedChange {
  private final Change change;
  private final BundleHeader header;
  private final int index;
  private final List<Hash> path;
  private final byte[] signature;

  SignedChange(Change change, BundleHeader header, int index, List<Hash> path, byte[] signature) {
    this.change = change;
    this.header = header;
    this.index = index;
    this.path = path;
    this.signature = signature;
  }

  /** Parses an exported change, and throws {@link FormatException} unless its author signed it. */
  public static SignedChange verify(byte[] encoded, Verifier verifier) {
    Decoder in = new Decoder(encoded);
    BundleHeader header = BundleHeader.decode(in.hash(), in);
    Change change =
        new Change(
            header.context(), in.topic(), in.hashes(), in.raw(Change.NONCE_BYTES), in.bytes());
    SignedChange signed =
        new SignedChange(
            change,
            header,
            in.varint(Item.MAX_BYTES),
            in.hashes(),
            in.raw(PublicKey.SIGNATURE_BYTES));
    in.finish();
    FormatException.check(
        verifier.signed(header.context().author(), signed.bundleId(), signed.signature),
        "a change has a bad signature");
    return signed;
  }

  public Change change() {
    return change;
  }

  public Hash bundleId() {
    return header.id(ChangeTree.rootFromPath(change.id(), index, header.changeCount(), path));
  }

  public byte[] encode() {
    return header
        .encode(new Encoder().id(header.context().space()))
        .id(change.document())
        .ids(change.dependencies())
        .raw(change.nonce())
        .bytes(change.ciphertext())
        .varint(index)
        .ids(path)
        .raw(signature)
        .toBytes();
  }
}
