package org.blindrelay.client.issue;

import java.util.Base64;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;

/**
 * An admin's signed word that a seal rests on another of its grants too. It cannot tell which of
 * them a thief may have made.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record OtherGrant(Hash grant, byte[] signature) {
  /** Starts one among the words that follow a seal in its change. */
  public static final String PREFIX = "+";

  public static OtherGrant sign(Seal seal, Hash grant, Signer key) {
    return new OtherGrant(grant, key.sign(digest(seal, grant)));
  }

  /** It is too short to pass for a seal's. */
  private static Hash digest(Seal seal, Hash grant) {
    return Domain.SEAL.begin().id(seal.id()).id(grant).hash();
  }

  void verify(Seal seal) {
    FormatException.check(
        new Verifier().signed(seal.device(), digest(seal, grant), signature),
        "its seal has a bad signature");
  }

  Encoder write(Encoder out) {
    return out.id(grant).raw(signature);
  }

  static OtherGrant read(Decoder in) {
    return new OtherGrant(in.hash(), in.raw(PublicKey.SIGNATURE_BYTES));
  }

  public String toWord() {
    return PREFIX + Base64.getEncoder().encodeToString(write(new Encoder()).toBytes());
  }

  /** Throws {@link FormatException} if it is none. */
  public static OtherGrant ofWord(String word) {
    try {
      return read(new Decoder(Base64.getDecoder().decode(word.substring(PREFIX.length()))));
    } catch (IllegalArgumentException e) {
      throw new FormatException("a seal names a grant wrongly", e);
    }
  }
}
