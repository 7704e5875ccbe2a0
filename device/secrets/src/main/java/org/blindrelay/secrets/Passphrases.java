package org.blindrelay.secrets;

import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Spots the passphrases that a thief with the key file would try first. It proves none strong. */
final class Passphrases {
  private static final int MIN_CHARACTERS = 8;
  private static final int MIN_DIFFERENT = 5;
  private static final int MIN_DIGITS = 16;
  private static final String WELL_KNOWN = "(password|passphrase|blindrelay|qwerty[uiop]*)\\P{L}*";

  private Passphrases() {}

  /** What is wrong with it, or null. */
  static @Nullable String weakness(String passphrase) {
    String text = passphrase.trim().toLowerCase(Locale.ROOT);
    int[] points = text.codePoints().toArray();
    if (points.length < MIN_CHARACTERS) {
      return "it has fewer than " + MIN_CHARACTERS + " characters";
    } else if (IntStream.of(points).distinct().count() < MIN_DIFFERENT) {
      return "it has fewer than " + MIN_DIFFERENT + " different characters";
    } else if (points.length < MIN_DIGITS && IntStream.of(points).allMatch(Character::isDigit)) {
      return "it is a number of fewer than " + MIN_DIGITS + " digits";
    }
    boolean isRun =
        IntStream.range(1, points.length).allMatch(i -> Math.abs(points[i] - points[i - 1]) == 1);
    return isRun || text.matches(WELL_KNOWN) ? "it is among the first that anyone tries" : null;
  }
}
