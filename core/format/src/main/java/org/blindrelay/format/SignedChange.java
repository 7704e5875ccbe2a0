package org.blindrelay.format;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change with its bundle's signature and its Merkle path, so that it can be verified alone. */
public final class SignedChange {
  private final Change change;
  private final BundleHeader header;
  private final int index;
  private final List<Hash> path;
  private final byte[] signature;
  private @Nullable Hash bundleId;

  SignedChange(Change change, BundleHeader header, int index, List<Hash> path, byte[] signature) {
    this.change = change;
    this.header = header;
    this.index = index;
    this.path = path;
    this.signature = signature;
  }

  /**
   * Parses an exported change, and throws {@link FormatException} unless its author signed it.
   *
   * @param previous an earlier result. If it has the same signature, that is not checked again.
   */
  public static SignedChange verify(
      byte[] encoded, Verifier verifier, @Nullable SignedChange previous) {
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
        (previous != null && previous.sharesSignatureWith(signed))
            || verifier.signed(header.context().author(), signed.bundleId(), signed.signature),
        "a change has a bad signature");
    return signed;
  }

  /** A bundle's id covers its author. */
  private boolean sharesSignatureWith(SignedChange other) {
    return Arrays.equals(signature, other.signature) && bundleId().equals(other.bundleId());
  }

  public Change change() {
    return change;
  }

  public Hash bundleId() {
    if (bundleId == null) {
      bundleId = header.id(MerkleTree.rootFromPath(change.id(), index, header.changeCount(), path));
    }
    return bundleId;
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
