package org.blindrelay.merge.crdt;

/** What a listing of conflicts leaves with the state for the next. The state only drops it. */
public interface Memo {
  /** Its bytes in memory, unless it is held softly. */
  default long footprint() {
    return 0;
  }
}
