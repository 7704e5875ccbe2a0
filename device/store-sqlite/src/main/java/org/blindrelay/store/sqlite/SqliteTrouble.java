package org.blindrelay.store.sqlite;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** SQLite's errors in a user's words, whichever driver reports them. */
public enum SqliteTrouble {
  BUSY,
  FULL,
  DAMAGED,
  OTHER;

  public String explain(Path file, @Nullable String detail) {
    return switch (this) {
      case BUSY ->
          "the store " + file + " is open elsewhere; close that program or wait for it to end";
      case FULL -> "the disk that holds " + file + " is full; free some space and try again";
      case DAMAGED ->
          "the store "
              + file
              + " is damaged, or could not be read; try again, and if it lasts, restore it into an empty folder or enrol this device anew";
      case OTHER -> "cannot use the store " + file + " (" + detail + "); check its disk";
    };
  }
}
