package org.blindrelay.client;

/**
 * How far a device has got with a space that it joined late.
 *
 * @param documents how many came whole ahead of the rest, and can be worked on
 * @param percent of the whole history, from 0 to 99
 */
public record HistoryProgress(String space, int documents, int percent) {
  /** A sentence for the user. */
  public String summary() {
    return ("Of space " + space + ", " + documents)
        + (documents == 1 ? " document is" : " documents are")
        + (" ready, and " + percent + "% of the history is here.");
  }
}
