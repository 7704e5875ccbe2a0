package org.blindrelay.fleet.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32;
import org.blindrelay.format.Hash;

/** Short stand-ins for values and ids. They catch mistakes; nobody in a run crafts collisions. */
public final class Fingerprints {
  private Fingerprints() {}

  public static long of(Hash id) {
    return id.longAt(0);
  }

  public static int of(String value) {
    return of(value, new byte[0]);
  }

  /** For a photo. */
  public static int of(String name, byte[] content) {
    CRC32 crc = new CRC32();
    crc.update(name.getBytes(UTF_8));
    crc.update(content);
    return (int) crc.getValue();
  }
}
