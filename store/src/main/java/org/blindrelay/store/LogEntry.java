package org.blindrelay.store;

import org.blindrelay.format.Hash;

/**
 * One arrival.
 *
 * @param after the log's cursor just after this entry; its position numbers the entry, from 1
 * @param bytes the size of the item
 * @param partCount how many parts the item names
 */
public record LogEntry(Hash id, Cursor after, int bytes, int partCount) {
  public long position() {
    return after.position();
  }
}
