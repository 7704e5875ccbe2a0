package org.blindrelay.replica;

import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.store.SpaceStore;

/**
 * Dates items by the place of an access record in the log. All is early while that has yet to come.
 * So is a copied item that lies after it, if a peer had it in time.
 */
final class RecordDates implements Dates {
  private final SpaceStore space;
  private final Hash record;
  private final long last;

  RecordDates(SpaceStore space, Hash record) {
    this.space = space;
    this.record = record;
    this.last = space.knows(record) ? space.position(record) : space.end().position();
  }

  @Override
  public long early() {
    return last;
  }

  @Override
  public Age ageOf(Hash item) {
    return space.position(item) > last && space.cursor(markOf(item)) == null ? Age.LATE : Age.EARLY;
  }

  @Override
  public void date(Hash item, Age age) {
    if (age == Age.EARLY) {
      space.saveCursor(markOf(item), space.end());
    }
  }

  private Hash markOf(Hash item) {
    return Domain.DEMOTION.begin().id(record).id(item).hash();
  }
}
