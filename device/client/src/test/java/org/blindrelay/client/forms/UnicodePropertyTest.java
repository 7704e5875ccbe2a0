package org.blindrelay.client.forms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.format.FormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHundredPropertiesAreQuickToCompileAndMoreAreRefused() {
    assertThat(TextPattern.compile("[" + "\\p{L}".repeat(100) + "]")).accepts("a").rejects("1");
    assertThatThrownBy(() -> TextPattern.compile("[" + "\\p{L}".repeat(101) + "]"))
        .isInstanceOf(FormatException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\p{Nothing}", "[ -\\p{L}]"})
  void whatHasNoMeaningIsRefused(String source) {
    assertThatThrownBy(() -> TextPattern.compile(source)).isInstanceOf(FormatException.class);
  }
}
