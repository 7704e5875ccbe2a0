package org.blindrelay.store;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;

/**
 * How far another store's log has been read, and what it showed on the way. While that log passes
 * through the cursor, the other store has every listed item, so nothing is left to guess.
 *
 * @param listed the positions, in the reader's own log, of the items that the other has listed
 */
public record ReadMark(Cursor cursor, PositionSet listed) {
  public static ReadMark start() {
    return new ReadMark(Cursor.START, new PositionSet());
  }

  byte[] encode() {
    return listed.encode(cursor.encode(new Encoder())).toBytes();
  }

  static ReadMark decode(byte[] row) {
    Decoder in = new Decoder(row);
    return new ReadMark(Cursor.decode(in), PositionSet.decode(in));
  }
}
