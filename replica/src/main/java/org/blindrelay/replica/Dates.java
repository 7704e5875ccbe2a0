package org.blindrelay.replica;

import org.blindrelay.format.Hash;
import org.blindrelay.store.SpaceStore;

/** Which of one device's items came to a replica before some decision about that device. */
interface Dates {
  enum Age {
    EARLY,
    UNDATED,
    LATE
  }

  /** The position up to which everything is early. */
  long early();

  /** Of an item that the log has. */
  Age ageOf(Hash item);

  /** By the place of an access record in the log. All is early while that has yet to come. */
  static Dates around(SpaceStore space, Hash record) {
    long last = space.knows(record) ? space.position(record) : space.end().position();
    return new Dates() {
      @Override
      public long early() {
        return last;
      }

      @Override
      public Age ageOf(Hash item) {
        return space.position(item) > last ? Age.LATE : Age.EARLY;
      }
    };
  }
}
