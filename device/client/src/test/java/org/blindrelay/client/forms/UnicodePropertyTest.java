package org.blindrelay.client.forms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.format.FormatException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnicodePropertyTest {
  @ParameterizedTest
  @ValueSource(strings = {"^\\p{L}$", "^\\P{Lu}$", "^[^\\p{sc=Han}\\p{M}-]$", "^[-\\p{gc=Nd}]$"})
  void aPropertyHasTheCharactersThatThePlatformGivesIt(String source) {
    Predicate<String> ours = TextPattern.compile(source);
    Predicate<String> platforms = Pattern.compile(source).asMatchPredicate();
    assertThat(
            IntStream.range(0, 0x32000)
                .mapToObj(Character::toString)
                .filter(text -> ours.test(text) != platforms.test(text))
                .limit(5))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\p{Nothing}", "[ -\\p{L}]", "[\\p{L}\\p{L}\\p{L}\\p{L}\\p{L}\\p{L}]"})
  void whatHasNoMeaningOrIsSlowToCompileIsRefused(String source) {
    assertThatThrownBy(() -> TextPattern.compile(source)).isInstanceOf(FormatException.class);
  }
}
