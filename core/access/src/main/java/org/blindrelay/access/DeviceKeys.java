package org.blindrelay.access;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * A device's public keys.
 *
 * @param id its signing key
 * @param encryptionKey its X25519 key, to which content keys are wrapped
 */
public record DeviceKeys(PublicKey id, Hash encryptionKey) {
  public static DeviceKeys decode(Decoder in) {
    return new DeviceKeys(in.publicKey(), in.hash());
  }

  public Encoder encode(Encoder out) {
    return out.id(id).id(encryptionKey);
  }
}
