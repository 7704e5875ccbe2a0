package org.blindrelay.client;

import java.util.List;
import org.blindrelay.format.Hash;

/**
 * What became of a file's rows, or in a check would. Each was taken whole, or not at all.
 *
 * @param problems why the first {@link ImportResult#MAX_PROBLEMS} were refused
 * @param preview the first {@link #MAX_PREVIEW} differences. Each pointer starts with a row's key.
 * @param code stands for all of the differences; see {@link CsvOptions#withCode}
 * @param changes those that an import into a table made, for {@link Document#undo(List)}
 */
public record CsvResult(
    long added,
    long changed,
    long unchanged,
    long refused,
    List<ImportResult.Problem> problems,
    List<Difference> preview,
    List<String> warnings,
    String code,
    List<Hash> changes) {
  public static final int MAX_PREVIEW = 100;
}
