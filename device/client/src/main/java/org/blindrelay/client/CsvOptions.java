package org.blindrelay.client;

import org.jspecify.annotations.Nullable;

/**
 * How to import CSV. Immutable.
 *
 * @param key the heading of the column that tells the rows apart
 * @param checkOnly whether to write nothing, and only say what would happen
 * @param sparesSigned whether an import of documents refuses rows that would amend a signed one
 */
public record CsvOptions(
    String key, boolean checkOnly, @Nullable String code, boolean sparesSigned) {
  public static CsvOptions keyedBy(String column) {
    return new CsvOptions(column, false, null, false);
  }

  public CsvOptions withCheckOnly(boolean only) {
    return new CsvOptions(key, only, code, sparesSigned);
  }

  /**
   * The import then makes just the changes of the check that gave this {@link CsvResult#code}, or
   * throws.
   */
  public CsvOptions withCode(@Nullable String ofCheck) {
    return new CsvOptions(key, checkOnly, ofCheck, sparesSigned);
  }

  public CsvOptions withSparesSigned(boolean spares) {
    return new CsvOptions(key, checkOnly, code, spares);
  }
}
