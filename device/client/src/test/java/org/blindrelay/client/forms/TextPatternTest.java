package org.blindrelay.client.forms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.format.FormatException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mozilla.javascript.Context;
import org.mozilla.javascript.EcmaError;
import org.mozilla.javascript.Scriptable;
import org.mozilla.javascript.ScriptableObject;

/** A pattern matches what it does in Rhino, an ECMAScript engine, or it is refused. */
class TextPatternTest {
  private static final int PATTERNS = 5000;
  private static final List<String> LETTERS = words("n N p P k K [Nn] [Pp] [Kk] (?:P|p) 1 \\d -");
  private static final List<String> ATOMS =
      words(
          "a A å 🚢 . \\. \\s \\S \\w \\W \\D \\n \\x41 \\u00e5 \\cJ \\0 \\/ \\p{L} \\P{Lu} [^a\\s]"
              + " [\\d.] [a-z] [^\\W_] [\\w-] [--1] [^\\S\\n] [\\p{Lu}1] [^\\p{L}-] [å-🚢] [$^]");
  private static final List<String> COUNTS = words("* + ? *? +? {2} {02} {0} {1,} {0,2} {01,02}?");

  /** In any order, these make mostly mistakes and spellings that only old browsers asked for. */
  private static final List<String> PIECES =
      words(
          "a n N 0 1 - - , ^ $ . | * + ? ( ) (?: [ [ [^ ] ] { } {1} {2,1} {,1} {01} \\d \\s \\W"
              + " \\- \\_ \\b \\B \\0 \\1 \\c \\x4 \\z \\A \\Q : \\] \\\\ \\");

  private static final List<String> CHARACTERS =
      List.of(
          "n", "N", "p", "P", "k", "K", "1", "-", "a", "A", "0", "_", ".", ",", "{", "}", "]", " ",
          "\n", "\r", "\0", "\b", "\u00a0", "\u0085", "\u212a", "å", "Å", "\ud800", "🚢");

  private final Context engine = Context.enter();
  private final Scriptable scope = engine.initSafeStandardObjects();
  private final Random random = new Random(Long.getLong("seed", 1));

  @AfterEach
  void leave() {
    engine.close();
  }

  // field-2, field-5
  @ParameterizedTest
  @CsvSource({
    "^([Nn]/[Aa]|N\\d{3}|-)$, N123, n123",
    "^(P\\d+|[Pp]ort|-)$, port, p1",
    "^((P|p)x|Py)$, px, py",
    "^([^\\W\\d_a-oq-zA-OQ-Z]x|Py)$, px, py",
    "^\\d{02}$, 12, 1{02}",
    "^\\d{00000000002}$, 12, 1{00000000002}"
  })
  void capitalsAndCountsKeepTheirMeaning(String source, String fits, String breaks) {
    assertThat(List.of(fits, breaks)).filteredOn(TextPattern.compile(source)).containsExactly(fits);
  }

  @Test
  void randomAlternativesOfLettersAreAllMatchedAlike() {
    assertThat(compared(() -> "^(" + pattern(LETTERS, 3) + ")$", 8)).isEqualTo(PATTERNS);
  }

  @Test
  void randomSoundPatternsAreAllMatchedAlike() {
    Supplier<String> sound =
        () -> any(List.of("", "^", "\\b")) + pattern(ATOMS, 3) + any(List.of("", "$", "\\B"));
    assertThat(compared(sound, CHARACTERS.size())).isEqualTo(PATTERNS);
  }

  @Test
  void randomPiecesAreMatchedAlikeOrRefused() {
    int characters = CHARACTERS.size();
    assertThat(compared(() -> some(PIECES, 6), characters)).isGreaterThan(PATTERNS / 5);
    assertThat(compared(() -> "^[" + some(PIECES, 5) + "]+$", characters))
        .isGreaterThan(PATTERNS / 5);
  }

  // android 2
  @ParameterizedTest
  @ValueSource(strings = {"", "text"})
  void anEngineCannotGetRoundTheMeterByCopyingTheText(String text) {
    assertThatThrownBy(new MeteredText(text)::toString).isInstanceOf(FormatException.class);
  }

  /** Returns how many of the patterns were not refused. */
  private int compared(Supplier<String> patterns, int characters) {
    List<String> wrong = new ArrayList<>();
    int taken = 0;
    for (int i = 0; i < PATTERNS && wrong.size() < 10; i++) {
      String source = patterns.get();
      Predicate<String> ours;
      try {
        ours = TextPattern.compile(source);
      } catch (FormatException e) {
        continue;
      }
      taken++;
      Scriptable theirs = inEngine(source, "u");
      theirs = theirs != null ? theirs : inEngine(source, "");
      for (int j = 0; j < 60; j++) {
        String text = some(CHARACTERS.subList(0, characters), 4);
        if (theirs == null
            || !ScriptableObject.callMethod(theirs, "test", new Object[] {inFirstPlane(text)})
                .equals(ours.test(text))) {
          wrong.add(source + (theirs == null ? " is no pattern" : " on '" + text + "'"));
          break;
        }
      }
    }
    assertThat(wrong).isEmpty();
    return taken;
  }

  private Scriptable inEngine(String source, String flags) {
    try {
      return engine.newObject(scope, "RegExp", new Object[] {inFirstPlane(source), flags});
    } catch (EcmaError e) {
      return null;
    }
  }

  /** Rhino can match half of the ship, so it gets a symbol that is in all the same sets. */
  private static String inFirstPlane(String text) {
    return text.replace("🚢", "\ufffd");
  }

  private String pattern(List<String> atoms, int depth) {
    if (depth == 0) {
      return any(atoms) + (random.nextInt(5) == 0 ? any(COUNTS) : "");
    }
    return any(List.of("%s%s", "%s%s", "%s|%s", "(%s|%s)", "(%s|)", "(?:%s)%3$s", "%s"))
        .formatted(pattern(atoms, depth - 1), pattern(atoms, depth - 1), any(COUNTS));
  }

  private String some(List<String> parts, int most) {
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(most + 1); left > 0; left--) {
      text.append(any(parts));
    }
    return text.toString();
  }

  private String any(List<String> all) {
    return all.get(random.nextInt(all.size()));
  }

  private static List<String> words(String all) {
    return List.of(all.split(" ", -1));
  }
}
