package org.blindrelay.merge.crdt;

import org.blindrelay.merge.Json;
import org.blindrelay.merge.graph.Ids;

/**
 * One step of a change.
 *
 * @param place where to insert, or the first element to erase, or a seed to adopt
 * @param subject the last element to erase, the item to move, or the change whose increments an
 *     increment corrects
 * @param id the first id that the operation creates
 */
public record Operation(Kind kind, Path path, Place place, long subject, Value value, long id) {
  /**
   * Stands for an increment by 0 that would turn 12.50 into 12.5. An undo would pass over an empty
   * edit, and take back the one before.
   */
  public static final Operation ZERO_INCREMENT = mark("\0zero");

  /** The order is part of the format. */
  public enum Kind {
    SET("set"),
    REMOVE("remove"),
    INCREMENT("increment"),
    TYPE("edit text"),
    ERASE("edit text"),
    ERASE_ONE("edit text"),
    ADOPT("edit text"),
    INSERT("insert into"),
    MOVE("move within"),
    ATTACH("attach"),
    DETACH("detach"),
    NAME("create"),
    DELETE("delete the document"),
    UNDELETE("undelete the document"),
    /** Writes a container's mark without clearing it. */
    KEEP("keep");

    public final String verb;

    Kind(String verb) {
      this.verb = verb;
    }

    public boolean hasPath() {
      return this != NAME && this != DELETE && this != UNDELETE;
    }

    public boolean writesFile() {
      return this == ATTACH || this == DETACH;
    }

    /** Whether it acts on the JSON value, and not on a file, the name or the deletion mark. */
    public boolean isInValue() {
      return hasPath() && !writesFile();
    }

    boolean hasPlace() {
      return editsText() || editsList();
    }

    boolean hasSubject() {
      return this == ERASE || this == MOVE;
    }

    public boolean hasValue() {
      return switch (this) {
        case SET, INCREMENT, TYPE, INSERT, ATTACH, NAME, KEEP -> true;
        default -> false;
      };
    }

    public boolean editsText() {
      return this == TYPE || this == ERASE || this == ERASE_ONE || this == ADOPT;
    }

    public boolean editsList() {
      return this == INSERT || this == MOVE;
    }
  }

  public Operation withValue(Value other) {
    return new Operation(kind, path, place, subject, other, id);
  }

  /** Whether it is an increment that counts only while those of its subject do. */
  public boolean correctsIncrement() {
    return kind == Kind.INCREMENT && subject != Ids.START;
  }

  Operation at(Path other) {
    return new Operation(kind, other, place, subject, value, id);
  }

  /** Whether it only says something about its change. */
  public boolean isMark() {
    return UndoMark.is(this)
        || SeenMark.is(this)
        || TakeBackMark.is(this)
        || RetiredMark.isAny(this)
        || BeneathMark.placeOf(this) != null
        || GuessMark.is(this)
        || Lineage.markedBy(this) != null
        || WriteMark.is(this)
        || TextMark.isAny(this)
        || PieceMark.is(this)
        || WordingMark.is(this)
        || (kind == Kind.DETACH && path.equals(ZERO_INCREMENT.path));
  }

  /** The removal of an attachment that cannot exist, since its name starts with NUL. */
  static Operation mark(String name) {
    return new Operation(
        Kind.DETACH, Path.ROOT.key(name), Place.START, Ids.START, Value.NULL, Ids.START);
  }

  /** Makes an operation, taking the ids that it needs. Writer and reader both come through here. */
  static Operation of(Kind kind, Path path, Place place, long subject, Value value, Ids ids) {
    Json.checkDepth(path.length + (kind.editsList() ? 1 : 0) + (value.nests() ? 1 : 0));
    long id = Ids.START;
    if (kind == Kind.TYPE) {
      id = ids.next(value.text().codePointCount(0, value.text().length()));
    } else if (kind.editsList()) {
      id = ids.next(1);
    }
    return new Operation(
        kind, path, place, kind == Kind.ERASE_ONE ? place.element() : subject, value, id);
  }
}
