package org.blindrelay.replica;

import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;

/**
 * What a replica has noted in one log of one revoked device: where its first late item lies, where
 * the first that it could not date does, and its peers' word for single items after either.
 */
final class CutoffMarks implements Dates {
  private final SpaceStore space;
  private final Hash term;
  private final Hash undated;

  CutoffMarks(SpaceStore space, Hash term) {
    this.space = space;
    this.term = term;
    this.undated = Domain.REVOCATION_TERM.begin().id(term).hash();
  }

  /** The log's last item came after the revocation, and so will all that follow. */
  void lastIsLate() {
    set(term);
  }

  void lastIsUndated() {
    set(undated);
  }

  /** The item that ends there has lost its date. It is late unless it is found to be early. */
  void lateUnlessEarly(Hash item, Cursor after) {
    if (after.position() < positionOf(undated)) {
      space.saveCursor(undated, after);
    }
    date(item, Age.LATE);
  }

  @Override
  public void date(Hash item, Age age) {
    set(markOf(item, age));
  }

  @Override
  public long early() {
    return Math.min(positionOf(term), positionOf(undated)) - 1;
  }

  @Override
  public Age ageOf(Hash item) {
    long position = space.position(item);
    if (position <= early() || space.cursor(markOf(item, Age.EARLY)) != null) {
      return Age.EARLY;
    } else if (position >= positionOf(term)) {
      return Age.LATE;
    }
    return space.cursor(markOf(item, Age.LATE)) != null ? Age.LATE : Age.UNDATED;
  }

  private Hash markOf(Hash item, Age age) {
    return Domain.REVOCATION_TERM.begin().id(term).id(item).string(age.name()).hash();
  }

  private void set(Hash mark) {
    if (space.cursor(mark) == null) {
      space.saveCursor(mark, space.end());
    }
  }

  /** Where a mark is, or else the position after the log's end. */
  private long positionOf(Hash mark) {
    Cursor cursor = space.cursor(mark);
    return cursor == null ? space.end().position() + 1 : cursor.position();
  }
}
