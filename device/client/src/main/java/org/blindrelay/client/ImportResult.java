package org.blindrelay.client;

import java.util.List;
import org.blindrelay.merge.Json;

/**
 * What became of each document in a file. It was either imported whole, or not touched.
 *
 * @param imported how many were written, or in a check would be
 * @param unchanged how many were there already, as they are in the file
 * @param refused how many were not imported
 * @param problems why, for the first {@link #MAX_PROBLEMS} of those, in the order of the file
 */
public record ImportResult(long imported, long unchanged, long refused, List<Problem> problems) {
  public static final int MAX_PROBLEMS = 1000;

  /** The longest line that an import takes. */
  public static final int MAX_LINE_BYTES = Json.MAX_TEXT_BYTES;

  /** A bad line. The first line is 1. */
  public record Problem(long line, String message) {}
}
