package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Concurrent edits of one place that do not add up. {@code Resolution} settles any of them.
 *
 * @param id the same on every device, for as long as a choice would settle the same
 * @param pointer for a removed list item, the list's pointer and {@code /-}
 * @param index where a removed list item would come back, or else -1
 * @param values the one that shows comes first
 */
public record Conflict(
    String id, Kind kind, String pointer, int index, List<Conflict.Value> values) {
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
   * One of the competing outcomes, and the change behind it.
   *
   * @param removed whether the outcome is that there is no value
   * @param merged whether it is a text with others' edits in it, which the author did not leave so
   */
  public record Value(
      JsonElement value, boolean removed, PublicKey author, Hash change, boolean merged) {
    public Value(JsonElement value, boolean removed, PublicKey author, Hash change) {
      this(value, removed, author, change, false);
    }

    public Value mergedIf(boolean isSo) {
      return new Value(value, removed, author, change, isSo);
    }
  }
}
