package org.blindrelay.client.forms;

import java.util.regex.Pattern;
import org.blindrelay.format.FormatException;

/**
 * A text that can be read only so often. A form that 0.4.0 published may have a pattern that needs
 * backtracking, and its reports must still be checked, in bounded time.
 */
final class MeteredText implements CharSequence {
  private static final int READS_PER_CHARACTER = 1000;

  private final String text;
  private long readsLeft;

  MeteredText(String text) {
    this.text = text;
    readsLeft = (text.length() + 1L) * READS_PER_CHARACTER;
  }

  /** Throws {@link FormatException} if it cannot tell. */
  static boolean hasMatch(String text, Pattern pattern) {
    try {
      return pattern.matcher(new MeteredText(text)).find();
    } catch (StackOverflowError e) {
      throw tooCostly();
    }
  }

  private static FormatException tooCostly() {
    return new FormatException(
        "one of its form's patterns takes too long on a text; correct or shorten that");
  }

  @Override
  public char charAt(int index) {
    if (readsLeft-- <= 0) {
      throw tooCostly();
    }
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  /** Android's engine asks for this, and would then match its copy with no bound. */
  @Override
  public String toString() {
    throw new FormatException(
        "this device cannot bound the time of one of its form's patterns; check it on a computer,"
            + " or use a newer version of the form");
  }
}
