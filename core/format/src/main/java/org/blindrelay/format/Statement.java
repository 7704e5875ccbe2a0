package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A signed item other than a bundle: an access record or a snapshot's header. Its payload is parsed
 * by the module that gives it meaning.
 *
 * <p>An access record that needs nothing founds a space, and its id is the space's id.
 */
public final class Statement implements Item {
  static final byte ACCESS_TAG = 2;
  static final byte SNAPSHOT_TAG = 3;

  private final Hash space;
  private final Hash id;
  private final PublicKey author;
  private final Topic topic;
  private final List<Hash> needs;
  private final List<Hash> parts;
  private final byte[] payload;
  private final byte[] encoded;
  final boolean signedHere;

  private Statement(Hash claimedSpace, byte[] encoded, @Nullable Hash justSigned) {
    Decoder in = new Decoder(encoded);
    boolean access = in.u8() == ACCESS_TAG;
    this.author = in.publicKey();
    this.topic = access ? Topic.ACCESS : in.topic();
    check(access || !topic.equals(Topic.ACCESS), "a snapshot names a reserved document id");
    this.needs = in.sortedHashes();
    this.parts = in.sortedHashes();
    this.payload = in.bytes();
    int signedBytes = in.skip(PublicKey.SIGNATURE_BYTES);
    in.finish();
    boolean founds = access && needs.isEmpty();
    this.id = idOf(founds ? Hash.ZERO : claimedSpace, encoded, signedBytes);
    this.space = founds ? id : claimedSpace;
    this.encoded = encoded;
    this.signedHere = id.equals(justSigned);
  }

  static Statement decode(Hash space, byte[] encoded) {
    Statement statement = new Statement(space, encoded, null);
    check(statement.space.equals(space), "a founding record belongs to another space");
    return statement;
  }

  /** Its id and space are right only if it founds a space. */
  static Statement ofAnySpace(byte[] encoded) {
    return new Statement(Hash.ZERO, encoded, null);
  }

  /** Signs the access record that founds a new space. */
  public static Statement founding(Signer author, byte[] payload) {
    return access(Hash.ZERO, author, List.of(), List.of(), payload);
  }

  /** Signs an access record. It may need only other access records. */
  public static Statement access(
      Hash space, Signer author, Collection<Hash> needs, Collection<Hash> parts, byte[] payload) {
    Encoder start = new Encoder().u8(ACCESS_TAG).id(author.publicKey());
    return sign(space, author, start.ids(new TreeSet<>(needs)), parts, payload);
  }

  /** Signs a snapshot's header. */
  public static Statement snapshot(
      Hash space,
      Signer author,
      Topic topic,
      Collection<Hash> needs,
      Collection<Hash> parts,
      byte[] payload) {
    Encoder start = new Encoder().u8(SNAPSHOT_TAG).id(author.publicKey()).id(topic);
    return sign(space, author, start.ids(new TreeSet<>(needs)), parts, payload);
  }

  private static Statement sign(
      Hash space, Signer author, Encoder start, Collection<Hash> parts, byte[] payload) {
    byte[] signed = start.ids(new TreeSet<>(parts)).bytes(payload).toBytes();
    Hash id = idOf(space, signed, signed.length);
    byte[] encoded = start.raw(author.sign(id)).toBytes();
    check(encoded.length <= MAX_BYTES, "a record is larger than 256 KiB");
    return new Statement(space, encoded, id);
  }

  private static Hash idOf(Hash space, byte[] encoded, int length) {
    return Domain.STATEMENT.begin().id(space).raw(encoded, 0, length).hash();
  }

  public boolean isAccessRecord() {
    return encoded[0] == ACCESS_TAG;
  }

  public PublicKey author() {
    return author;
  }

  public byte[] payload() {
    return Arrays.copyOf(payload, payload.length);
  }

  @Override
  public boolean isCache() {
    return !isAccessRecord();
  }

  @Override
  public Hash space() {
    return space;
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
    return needs;
  }

  @Override
  public List<Hash> parts() {
    return parts;
  }

  @Override
  public List<Topic> topics() {
    return List.of(topic);
  }
}
