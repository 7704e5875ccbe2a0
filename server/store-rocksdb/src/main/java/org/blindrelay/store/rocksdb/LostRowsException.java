package org.blindrelay.store.rocksdb;

import org.blindrelay.format.BlindrelayException;

/** A store was to be opened whole, and its log is damaged. Nothing was cut off. */
public final class LostRowsException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  LostRowsException(long rows) {
    super("at least " + rows + " fsynced rows cannot be read");
  }
}
