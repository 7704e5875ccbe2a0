package org.blindrelay.fleet.workload;

import java.util.Locale;

/**
 * One drawn edit. Its content is drawn only when asked for.
 *
 * @param at a field's number, a place in the text or list, or what to add to the counter
 * @param deleted the characters or items to delete
 * @param size the characters or bytes of content
 * @param contentState where in its stream the content starts
 */
public record Edit(Kind kind, int at, int deleted, int size, long contentState) {
  /** History and shore edits are of the first so many kinds. */
  static final int HISTORY_KINDS = 4;

  /** The kinds, in the order of their weights. */
  public enum Kind {
    FIELD,
    TEXT,
    LIST,
    COUNTER,
    CREATE,
    PHOTO;

    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String characters() {
    return new Draws(contentState).characters(size);
  }

  public byte[] photo() {
    return new Draws(contentState).bytes(size);
  }

  /** How much longer this makes the text or the list. */
  public int growth() {
    return (kind == Kind.LIST ? Math.min(size, 1) : size) - deleted;
  }
}
