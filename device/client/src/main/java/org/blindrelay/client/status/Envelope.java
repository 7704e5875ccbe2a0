package org.blindrelay.client.status;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import java.util.Random;
import org.blindrelay.client.auth.keys.Sealed;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.secrets.KeyWrapper;
import org.jspecify.annotations.Nullable;

/**
 * A status as a node keeps it. The device's signature is inside the ciphertext, and covers the
 * time.
 *
 * @param epoch that of the directory, from whose key the readers' secret follows
 * @param wrap the device's own key for its statuses, wrapped to the readers
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Envelope(Hash epoch, long unixMillis, byte[] wrap, byte[] ciphertext) {
  private static final ThreadLocal<KeyWrapper> WRAPPER = ThreadLocal.withInitial(KeyWrapper::new);

  static DeviceSecrets readersOf(ContentKey epochKey) {
    return new DeviceSecrets(epochKey.subkey("status readers"));
  }

  /** Null if the readers' key is of small order. */
  static byte @Nullable [] wrap(ContentKey own, Hash readers, PublicKey device, Random random) {
    return new KeyWrapper().wrap(List.of(own), readers, contextOf(device), random);
  }

  private static byte[] contextOf(PublicKey device) {
    return Domain.STATUS.begin().id(device).toBytes();
  }

  static byte[] encrypt(
      ContentKey own, Hash epoch, long unixMillis, byte[] body, Signer signer, Random random) {
    byte[] signature = signer.sign(digest(epoch, unixMillis, body));
    return Sealed.STATUS.sealList(own, List.of(body, signature), Encoder::bytes, random);
  }

  private static Hash digest(Hash epoch, long unixMillis, byte[] body) {
    return Domain.STATUS.begin().id(epoch).varint(unixMillis).bytes(body).hash();
  }

  byte[] encode() {
    return new Encoder().id(epoch).varint(unixMillis).bytes(wrap).raw(ciphertext).toBytes();
  }

  static Envelope decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    Envelope envelope = new Envelope(in.hash(), in.varint(), in.bytes(), in.raw(in.remaining()));
    check(envelope.unixMillis >= 0, "its time is out of range");
    return envelope;
  }

  /** Throws {@link FormatException} unless that device made it. Any thread may call. */
  StatusBody open(PublicKey device, DeviceSecrets readers) {
    List<ContentKey> own = WRAPPER.get().unwrap(wrap, readers, contextOf(device));
    check(own.size() == 1, "its key does not open");
    List<byte[]> parts = Sealed.STATUS.openList(own.get(0), ciphertext, Decoder::bytes);
    check(
        parts.size() == 2 && device.signed(digest(epoch, unixMillis, parts.get(0)), parts.get(1)),
        "its device has not signed it");
    return StatusBody.decode(parts.get(0));
  }
}
