package org.blindrelay.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.util.List;
import org.blindrelay.client.query.Fields;
import org.blindrelay.format.BlindrelayException;

/**
 * Which documents a query is about. Filters name {@linkplain Index indexes}, and take values as
 * values: no text is ever read as syntax.
 *
 * <p>A document with several values in an index passes if any of them does. Values compare only
 * within their type: numbers exactly, strings by code point, and false before true.
 */
public sealed interface Filter {
  /** The longest text that {@link #matches} takes, in UTF-16 units. */
  int MAX_SEARCH_CHARACTERS = 1024;

  /** How a document's value must relate to the filter's. */
  enum Relation {
    EQUAL,
    LESS,
    AT_MOST,
    GREATER,
    AT_LEAST,
    STARTS_WITH
  }

  /** Compares the values in a field index with a string, number, boolean or null. */
  record Compare(String index, Relation relation, JsonElement value) implements Filter {}

  /** See {@link Filter#has}. */
  record Has(String index) implements Filter {}

  /** See {@link Filter#matches}. */
  record Matches(String index, String text) implements Filter {
    /** Refuses a text over {@link #MAX_SEARCH_CHARACTERS}. */
    public Matches {
      if (text.length() > MAX_SEARCH_CHARACTERS) {
        throw new BlindrelayException(
            "A search may have " + MAX_SEARCH_CHARACTERS + " characters. Use fewer words.");
      }
    }
  }

  /** See {@link Filter#review}. */
  record InReview(Review.State state) implements Filter {}

  /** See {@link Filter#and}. */
  record And(List<Filter> filters) implements Filter {}

  /** See {@link Filter#or}. */
  record Or(List<Filter> filters) implements Filter {}

  /** See {@link Filter#not}. */
  record Not(Filter filter) implements Filter {}

  /** Every document that exists. */
  static Filter all() {
    return and();
  }

  /** Documents with this value in a field index. 1 equals 1.0, but not "1". */
  static Filter equal(String index, JsonElement value) {
    return new Compare(index, Relation.EQUAL, value);
  }

  /** Documents with exactly this string. */
  static Filter equal(String index, String value) {
    return equal(index, new JsonPrimitive(value));
  }

  /** Documents with this number. */
  static Filter equal(String index, long value) {
    return equal(index, new JsonPrimitive(value));
  }

  /** Documents with this boolean. */
  static Filter equal(String index, boolean value) {
    return equal(index, new JsonPrimitive(value));
  }

  /** Documents with a smaller value of the same type. */
  static Filter less(String index, JsonElement value) {
    return new Compare(index, Relation.LESS, value);
  }

  /** Documents with this value, or a smaller one of its type. */
  static Filter atMost(String index, JsonElement value) {
    return new Compare(index, Relation.AT_MOST, value);
  }

  /** Documents with a greater value of the same type. */
  static Filter greater(String index, JsonElement value) {
    return new Compare(index, Relation.GREATER, value);
  }

  /** Documents with this value, or a greater one of its type. */
  static Filter atLeast(String index, JsonElement value) {
    return new Compare(index, Relation.AT_LEAST, value);
  }

  /** Strings that start with exactly this text. */
  static Filter startsWith(String index, String prefix) {
    return new Compare(index, Relation.STARTS_WITH, new JsonPrimitive(prefix));
  }

  /** Documents with any value in a field index, null included. */
  static Filter has(String index) {
    return new Has(index);
  }

  /**
   * Documents in which each of the text's words starts some word, whatever their case and accents.
   * Pass what the user typed: punctuation only separates words. A blank text matches everything.
   */
  static Filter matches(String textIndex, String text) {
    return new Matches(textIndex, text);
  }

  /** Documents with this {@link Document#status}. */
  static Filter status(DocumentStatus status) {
    return equal(Index.STATUS, Fields.valueOf(status));
  }

  /** Documents whose {@link Document#conflicts} are not empty. */
  static Filter hasConflicts() {
    return equal(Index.CONFLICTS, true);
  }

  /** Documents with this {@link SignOffs#state}. */
  static Filter signOff(SignOff.State state) {
    return equal(Index.SIGN_OFF, Fields.valueOf(state));
  }

  /** Documents whose {@link Review} has this state. */
  static Filter review(Review.State state) {
    return new InReview(state);
  }

  /** Documents that pass all of these. */
  static Filter and(Filter... filters) {
    return new And(List.of(filters));
  }

  /** Documents that pass at least one of these. */
  static Filter or(Filter... filters) {
    return new Or(List.of(filters));
  }

  /** Documents that exist and do not pass this. */
  static Filter not(Filter filter) {
    return new Not(filter);
  }
}
