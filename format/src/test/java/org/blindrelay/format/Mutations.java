package org.blindrelay.format;

import java.util.Random;

/** Damages valid input, for fuzzing parsers. */
final class Mutations {
  private static final int[] EDGES = {0, 1, 2, 3, 0x7f, 0x80, 0xff};

  private Mutations() {}

  static byte[] of(byte[] valid, Random random) {
    byte[] bytes = valid;
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(bytes.length + 1);
      int dropped = Math.min(bytes.length - at, random.nextInt(3));
      Encoder out = new Encoder().raw(bytes, 0, at);
      for (int added = random.nextInt(3); added > 0; added--) {
        out.u8(random.nextBoolean() ? EDGES[random.nextInt(EDGES.length)] : random.nextInt(256));
      }
      bytes = out.raw(bytes, at + dropped, bytes.length - at - dropped).toBytes();
    }
    return bytes;
  }
}
