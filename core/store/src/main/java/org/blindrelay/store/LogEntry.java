package org.blindrelay.store;

import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;

/**
 * One arrival.
 *
 * @param after the log's cursor just after this entry; its position numbers the entry, from 1
 * @param bytes the size of the item
 * @param partCount how many parts the item names
 */
public record LogEntry(Hash id, Cursor after, int bytes, int partCount) {
  public boolean isAttachment() {
    return AttachmentHeader.hasSize(bytes, partCount);
  }

  static final int MAX_ENCODED_BYTES = 2 * Hash.BYTES + 2 * 3;

  public long position() {
    return after.position();
  }

  /** Leaves out the position, which is in the row's key. */
  byte[] encode() {
    return new Encoder().id(id).id(after.hash()).varint(bytes).varint(partCount).toBytes();
  }

  static LogEntry decode(long position, Decoder in) {
    return new LogEntry(
        in.hash(),
        new Cursor(position, in.hash()),
        in.varint(Item.MAX_REDACTED_BYTES),
        in.varint(Item.MAX_BYTES));
  }
}
