package org.blindrelay.client;

import com.google.gson.JsonElement;
import java.util.List;
import org.blindrelay.format.Hash;

/**
 * Concurrent writes to one place in a document.
 *
 * @param pointer the place, as a JSON Pointer
 * @param values the value that the document shows, then the others
 */
public record Conflict(String pointer, List<Value> values) {
  /** One of the writes, with the name of the device that made it. */
  public record Value(JsonElement value, String author, Hash change) {}
}
