package org.blindrelay.client;

/**
 * How to import CSV. Immutable.
 *
 * @param key the heading of the column that tells the rows apart
 * @param checkOnly whether to write nothing, and only say what would happen
 */
public record CsvOptions(String key, boolean checkOnly) {
  public static CsvOptions keyedBy(String column) {
    return new CsvOptions(column, false);
  }

  public CsvOptions withCheckOnly(boolean only) {
    return new CsvOptions(key, only);
  }
}
