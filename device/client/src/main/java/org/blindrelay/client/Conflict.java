package org.blindrelay.client;

import com.google.gson.JsonElement;
import java.util.List;
import org.blindrelay.format.Hash;

/**
 * Concurrent edits of one place in a document that do not add up. {@link Document#resolve} settles
 * any of them.
 *
 * @param id the same on every device, for as long as the same edits compete
 * @param pointer the place, as a JSON Pointer; for a removed list item, the list's and {@code /-};
 *     for an attachment, {@code attachment:} and its name
 * @param index where a removed list item would come back, or else -1
 * @param values what the document shows, then the other outcomes
 */
public record Conflict(String id, Kind kind, String pointer, int index, List<Value> values) {
  /** What the edits were. */
  public enum Kind {
    /** Different values were written. */
    VALUE,
    /** The same sentence of a text was changed. Each value is the whole text. */
    TEXT,
    /** Something was removed, and edited inside. With an empty pointer, the whole document. */
    REMOVED,
    /**
     * Different files were attached under one name. Each value is the name by which one is read,
     * but for the last: a list of them all, which stands for keeping all.
     */
    ATTACHMENT
  }

  /**
   * One outcome, with the name of the device whose edit it is.
   *
   * @param removed whether the outcome is that there is no value
   * @param merged whether it is a text with others' edits in it, which the author did not leave so
   */
  public record Value(
      JsonElement value, boolean removed, String author, Hash change, boolean merged) {}
}
