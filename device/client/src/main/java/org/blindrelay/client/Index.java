package org.blindrelay.client;

import java.util.List;
import org.blindrelay.client.query.Fields;
import org.blindrelay.format.BlindrelayException;

/**
 * What to keep of each document so that it can be found. An index belongs to one space, or to all
 * of them, on one device; see {@link Searchable#declare}.
 *
 * <p>In a pointer, {@code *} stands for every item of a list: {@code /findings/*}{@code /severity}.
 *
 * @param name 1 to 64 letters, digits, dots, dashes and underscores
 * @param pointers JSON Pointers into the document
 */
public record Index(String name, Kind kind, List<String> pointers) {
  /** The built-in field index of the documents' names. */
  public static final String NAME = "$name";

  /** The built-in field index of statuses: "on_device", "text_saved", "saved" or "held". */
  public static final String STATUS = "$status";

  /** The built-in field index of whether a document has conflicts. */
  public static final String CONFLICTS = "$conflicts";

  /** In {@link AllSpaces} only: the built-in field index of the spaces' names. */
  public static final String SPACE = "$space";

  /** The built-in field index of each {@link SignOff.State}, in lower case. */
  public static final String SIGN_OFF = "$sign_off";

  public static final int MAX_PER_SPACE = 64;
  public static final int MAX_POINTERS = 32;

  /** What an index is good for. */
  public enum Kind {
    /** Whole values, to compare, sort and group by. */
    FIELD,
    /** Words, to search for with {@link Filter#matches}. */
    TEXT
  }

  /** Refuses a bad name or pointer. */
  public Index {
    pointers = List.copyOf(pointers);
    if (!name.matches("[\\p{L}\\p{M}\\p{N}._-]{1,64}")) {
      throw new BlindrelayException(
          "An index needs a name of 1 to 64 letters, digits, dots, dashes and underscores.");
    }
    if (pointers.isEmpty() || pointers.size() > MAX_POINTERS) {
      throw new BlindrelayException(
          "An index needs 1 to " + MAX_POINTERS + " JSON Pointers, such as /title.");
    }
    for (String pointer : pointers) {
      Fields.check(pointer, kind);
    }
  }

  /** Indexes the string, number, boolean or null at a pointer, or those in a list there. */
  public static Index field(String name, String pointer) {
    return new Index(name, Kind.FIELD, List.of(pointer));
  }

  /**
   * Indexes the words of the document's name, and of every string and number at or under the
   * pointers. The empty pointer, or none, is the whole document. A pointer after a minus sign is
   * left out, and {@code -$name} leaves out the name.
   */
  public static Index text(String name, String... pointers) {
    return new Index(name, Kind.TEXT, pointers.length == 0 ? List.of("") : List.of(pointers));
  }
}
