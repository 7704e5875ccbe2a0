package org.blindrelay.client.auth.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.SecretBox;

/**
 * The encrypted fields of access records and statuses. A field that does not open counts as absent.
 */
public enum Sealed {
  SPACE_NAME("space name"),
  DEVICE_NAMES("device names"),
  APPOINTMENT("appointment"),
  EARLIER_KEYS("earlier keys"),
  DIRECTORY_ENTRIES("directory entries"),
  STATUS("status"),
  FACTS("facts");

  /** Names are padded to a multiple of this, to blur their lengths. */
  private static final int PADDING_BYTES = 64;

  private static final byte[] NO_CONTEXT = {};

  private final String purpose;

  Sealed(String purpose) {
    this.purpose = purpose;
  }

  public byte[] seal(ContentKey key, byte[] plaintext, Random random) {
    return new SecretBox(key, purpose).seal(plaintext, NO_CONTEXT, random);
  }

  public byte[] open(ContentKey key, byte[] sealed) {
    byte[] plaintext = new SecretBox(key, purpose).open(sealed, NO_CONTEXT);
    return plaintext == null ? new byte[0] : plaintext;
  }

  public <T> byte[] sealList(
      ContentKey key, List<T> list, BiConsumer<Encoder, T> encode, Random random) {
    Encoder out = new Encoder().varint(list.size());
    list.forEach(element -> encode.accept(out, element));
    out.raw(new byte[Math.floorMod(-out.size(), PADDING_BYTES)]);
    return seal(key, out.toBytes(), random);
  }

  /** The list, which is empty if its author sealed anything malformed. */
  public <T> List<T> openList(ContentKey key, byte[] sealed, Function<Decoder, T> decode) {
    try {
      Decoder in = new Decoder(open(key, sealed));
      List<T> list = new ArrayList<>();
      for (int left = in.count(); left > 0; left--) {
        list.add(decode.apply(in));
      }
      return list;
    } catch (FormatException e) {
      return List.of();
    }
  }
}
