package org.blindrelay.replica;

import org.blindrelay.format.Hash;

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

  /** Keeps the peers' word for an item that this replica has copied. */
  void date(Hash item, Age age);
}
