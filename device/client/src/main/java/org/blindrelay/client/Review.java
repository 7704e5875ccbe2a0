package org.blindrelay.client;

import java.time.Instant;
import java.util.List;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Submitting a report, commenting on it and returning it. The notes merge offline, and are no part
 * of its value, of what is signed or of what is issued. They stop no edit, but change its heads, so
 * a signer reads it again.
 *
 * <p>Each call names the {@link Document#heads} that its user saw. Sent again, it returns the same
 * note. It needs a writer, and format level 0.6.
 */
public interface Review {
  int MAX_TEXT_CHARACTERS = 4000;

  enum State {
    /** It was never submitted, or has been signed off since. */
    NONE,
    SUBMITTED,
    /** It has a return that no submission or sign-off had seen. */
    RETURNED,
    /** It has notes, but its history is not all on this device. A sync brings it. */
    UNKNOWN
  }

  enum Kind {
    COMMENT,
    SUBMIT,
    RETURN,
    /** A sign-off ended the review. */
    CLOSE
  }

  /**
   * One note.
   *
   * @param id that of the change that carries it
   * @param pointer the place that it is about, or nothing for the whole report. It follows a row
   *     that has an id, and names the list once that row is gone.
   * @param person whose device that is, or null if no roster has said
   * @param time by that device's clock, to the minute
   */
  record Note(
      Hash id,
      Kind kind,
      String pointer,
      String text,
      String author,
      @Nullable String person,
      Instant time) {}

  /** The state, and all notes but the held ones, each after those that its author had. */
  record Summary(State state, List<Note> notes) {}

  Summary read();

  /** Comments on the place that a JSON Pointer names in that version, even if it is blank. */
  Hash comment(List<Hash> seen, String pointer, String text);

  /** Hands it in, and so answers each return that was seen. The remark may be empty. */
  Hash submit(List<Hash> seen, String remark);

  /** Returns it to its authors. This needs an approver or admin. */
  Hash sendBack(List<Hash> seen, String remark);
}
