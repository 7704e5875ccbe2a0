package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Different values that were written to one place concurrently. Any new write to it resolves them.
 *
 * @param values the one that shows comes first
 */
public record Conflict(String pointer, List<Conflict.Value> values) {
  /** One of the competing values, and the change that wrote it. */
  public record Value(JsonElement value, PublicKey author, Hash change) {}
}
