package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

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

/**
 * The public key to which devices encrypt their statuses, signed by an administrator. Its secret
 * follows from an epoch of the directory. It names the revocations that the epoch follows, and is
 * of use only to a holder of exactly those, so any further revocation retires it.
 */
public final class StatusKey {
  private final Hash revocations;
  private final Hash epoch;
  private final Hash encryptionKey;
  private final byte[] credential;
  private final byte[] signature;

  private StatusKey(
      Hash revocations, Hash epoch, Hash encryptionKey, byte[] credential, byte[] signature) {
    this.revocations = revocations;
    this.epoch = epoch;
    this.encryptionKey = encryptionKey;
    this.credential = credential;
    this.signature = signature;
  }

  public static StatusKey sign(
      RevocationList list, Hash epoch, Hash encryptionKey, Credential credential, Signer signer) {
    Hash revocations = IdSummary.hashOf(revocationsIn(list));
    byte[] signature = signer.sign(digest(list, revocations, epoch, encryptionKey));
    return new StatusKey(revocations, epoch, encryptionKey, credential.encode(), signature);
  }

  /** Parses it without checking its signature. */
  public static StatusKey decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    StatusKey key =
        new StatusKey(
            in.hash(), in.hash(), in.hash(), in.bytes(), in.raw(PublicKey.SIGNATURE_BYTES));
    in.finish();
    check(Credential.decode(key.credential).isAdministrator(), "no administrator made that key");
    return key;
  }

  public byte[] encode() {
    Encoder out = new Encoder().id(revocations).id(epoch).id(encryptionKey);
    return out.bytes(credential).raw(signature).toBytes();
  }

  /** The ids of a list's revocations, whatever has become of them. */
  public static List<Hash> revocationsIn(RevocationList list) {
    List<Hash> ids = new ArrayList<>();
    for (RevocationEntry entry : list.entries()) {
      if (entry.content() instanceof RevocationEntry.Revoke revoke && !revoke.isReport()) {
        ids.add(entry.id());
      }
    }
    return ids;
  }

  /** Whether it was made for that list's revocations, by an administrator who is not shut out. */
  public boolean fits(RevocationList list) {
    return revocations.equals(IdSummary.hashOf(revocationsIn(list)))
        && list.shutOutBy(Credential.decode(credential)) == null;
  }

  /** Throws {@link FormatException} unless an administrator of that list's organization made it. */
  public void verify(RevocationList list, Verifier verifier) {
    PublicKey maker = list.organization().authenticate(credential, verifier);
    check(
        verifier.signed(maker, digest(list, revocations, epoch, encryptionKey), signature),
        "the key for statuses has a bad signature");
  }

  private static Hash digest(RevocationList list, Hash revocations, Hash epoch, Hash key) {
    Encoder out = Domain.STATUS_KEY.begin().id(list.organization().directory());
    return out.id(revocations).id(epoch).id(key).hash();
  }

  /** The same for all keys that fit the same lists. */
  public long tag() {
    return revocations.longAt(0);
  }

  public Hash epoch() {
    return epoch;
  }

  public Hash encryptionKey() {
    return encryptionKey;
  }
}
