package org.blindrelay.client.issue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.blindrelay.merge.crdt.Timestamp;

/**
 * What an approver signs. It has a signature of its own, so it can be shown without the key that
 * opens the change that carries it.
 *
 * @param authority the signer's grant as an admin, or the note that appointed it
 * @param held names the changes that had no effect in that version, by the starts of ids
 * @param version a digest of the value and the attachments' references, which members can compare
 * @param content the {@link Content#digest}, which anyone can check; zero if the signer lacked some
 *     originals
 * @param replaces the sign-offs of other versions that stood for the signer
 */
public record Seal(
    Hash space,
    String document,
    PublicKey device,
    Hash authority,
    String signer,
    Instant signedAt,
    String reason,
    List<Hash> heads,
    List<Long> held,
    Hash version,
    Hash content,
    List<Hash> replaces) {

  public Hash id() {
    return write(Domain.SEAL.begin()).hash();
  }

  /**
   * That of the customer's copy. It has no digest against which a withheld value could be guessed.
   */
  public Seal ofCopy(Hash copy) {
    return new Seal(
        space, document, device, authority, signer, signedAt, reason, List.of(), List.of(), id(),
        copy, replaces);
  }

  public byte[] sign(Signer key) {
    return write(new Encoder()).raw(key.sign(id())).toBytes();
  }

  private Encoder write(Encoder out) {
    out.id(space).string(document).id(device).id(authority).string(signer);
    out.varint(Timestamp.minutesOf(signedAt)).string(reason).ids(heads).varint(held.size());
    held.forEach(start -> out.fixed(start, Long.BYTES));
    return out.id(version).id(content).ids(replaces);
  }

  /** Reads what {@link #sign} gave, and throws {@link FormatException} unless its device did. */
  public static Seal verify(byte[] signed) {
    Decoder in = new Decoder(signed);
    Seal seal =
        new Seal(
            in.hash(),
            in.string(),
            in.publicKey(),
            in.hash(),
            in.string(),
            Instant.ofEpochSecond(60L * in.varint(Integer.MAX_VALUE)),
            in.string(),
            in.hashes(),
            starts(in),
            in.hash(),
            in.hash(),
            in.hashes());
    byte[] signature = in.raw(PublicKey.SIGNATURE_BYTES);
    in.finish();
    FormatException.check(
        new Verifier().signed(seal.device, seal.id(), signature), "its seal has a bad signature");
    return seal;
  }

  private static List<Long> starts(Decoder in) {
    List<Long> starts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      starts.add(in.fixed(Long.BYTES));
    }
    return starts;
  }
}
