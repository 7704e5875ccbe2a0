package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * How much of the heap a document takes, and the limit on that.
 *
 * <p>Measuring walks the whole state. So each operation adds the most that it can cost, and the
 * state is measured again only once those guesses are a fixed share of it. The sizes are those of a
 * JVM with 4-byte references, as on Android or with a heap under 32 GB.
 */
public final class Footprint {
  /**
   * The most that one document, history or input may take. Reading, saving or undoing needs up to
   * three times as much for a moment.
   */
  public static final long LIMIT = Runtime.getRuntime().maxMemory() / 4;

  /** A character in shared text, with its share of the copies that printing makes. */
  public static final int CHARACTER = 8;

  static final int STRING = 44;
  public static final int SLOT = 72;
  public static final int CONTAINERS = 32;
  public static final int WRITE = 52;
  public static final int MAP = 144;
  public static final int ENTRY = 44;
  public static final int SEQUENCE = 640;
  public static final int ITEM = 200;
  public static final int SPAN = 136;
  public static final int COUNTER = 192;
  public static final int INCREMENT = 72;

  /** The least that a value takes in a document. */
  static final int VALUE = ENTRY + SLOT + WRITE + 2 * STRING;

  /** What a byte of a snapshot's merge metadata becomes once an edit reads it. */
  public static final int UNREAD_BYTE = 20;

  /** A control character prints as six. */
  private static final int ESCAPED = 6;

  private static final int MOST_PER_STEP = ENTRY + STRING + SLOT + CONTAINERS + MAP;
  private static final int MOST_PER_OPERATION = 2 * SEQUENCE + 3 * SPAN + ITEM + SLOT + WRITE;

  private final long limit;
  private final LongSupplier state;
  private final LongSupplier history;
  private long measured;
  private long guessed;

  /** Asking for the history's bytes must cost a constant. */
  public Footprint(long limit, LongSupplier state, LongSupplier history) {
    this.limit = limit;
    this.state = state;
    this.history = history;
    measure();
  }

  /** What a string counts for. */
  public static long of(String text) {
    long printed = text.length();
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      printed += (next < ' ' && next != '\n') || next == 0x2028 || next == 0x2029 ? ESCAPED - 1 : 0;
    }
    return STRING + CHARACTER * printed;
  }

  /** What a parsed value counts for, which is less than it would in a document. */
  public static long of(JsonElement value) {
    long bytes = ENTRY;
    if (value instanceof JsonObject object) {
      bytes += SLOT;
      for (Map.Entry<String, JsonElement> entry : object.entrySet()) {
        bytes += of(entry.getKey()) + ENTRY + of(entry.getValue());
      }
    } else if (value instanceof JsonArray array) {
      bytes += SLOT;
      for (JsonElement item : array) {
        bytes += of(item);
      }
    } else if (value instanceof JsonPrimitive scalar) {
      bytes += of(scalar.getAsString());
    }
    return bytes;
  }

  public long bytes() {
    if (guessed > measured / 4) {
      measure();
    }
    return measured + guessed + history.getAsLong();
  }

  /** Counts an operation that has been applied, and throws if the document is now too large. */
  public void applied(int pathLength) {
    grow(MOST_PER_OPERATION + (long) MOST_PER_STEP * pathLength);
  }

  /** The same for the keys and strings of a change of so many bytes. */
  public void appliedText(int bytes) {
    grow((long) CHARACTER * ESCAPED * bytes);
  }

  /**
   * Runs a trial edit and then takes it back. Refuses one that grows a document past three quarters
   * of the limit, so that a device can always read what it wrote, and some more by others.
   */
  public void tryOut(Runnable edit, Runnable takeBack) {
    long room = roomForEdits();
    long oldMeasured = measured;
    long oldGuessed = guessed;
    long after;
    try {
      edit.run();
      after = measured + guessed > room ? measure() : 0;
    } finally {
      takeBack.run();
      measured = oldMeasured;
      guessed = oldGuessed;
    }
    if (after > Math.max(room, 0) && after > measure()) {
      throw tooLargeWithEdit();
    }
  }

  /** Applies an edit for good, and then throws if {@link #tryOut} would have refused it. */
  public void applyEdit(Runnable edit) {
    long before = measure();
    edit.run();
    long room = Math.max(roomForEdits(), before);
    if (measured + guessed > room && measure() > room) {
      throw tooLargeWithEdit();
    }
  }

  private long roomForEdits() {
    return limit / 4 * 3 - history.getAsLong();
  }

  private static TooLargeException tooLargeWithEdit() {
    return new TooLargeException(
        "with this edit, which was not made, the document", "put the rest in another document");
  }

  /** Throws if the document is too large. It may pass the limit by an eighth unnoticed. */
  public void check() {
    long room = limit - history.getAsLong();
    if (measured + guessed > room && guessed > measured / 8) {
      measure();
    }
    if (measured > room) {
      throw TooLargeException.ofDocument();
    }
  }

  private void grow(long bytes) {
    guessed += bytes;
    check();
  }

  private long measure() {
    guessed = 0;
    measured = state.getAsLong();
    return measured;
  }
}
