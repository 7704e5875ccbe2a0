package org.blindrelay.cli.demo;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Locale;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;

/** Lays out the story. */
final class Narrator {
  private static final String INDENT = "   ";

  private final Consumer<String> out;
  private final boolean styled;
  private int chapter;

  Narrator(Consumer<String> out, boolean styled) {
    this.out = out;
    this.styled = styled;
  }

  void title(String text) {
    out.accept(styled ? "\033[1m" + text + "\033[0m" : text);
  }

  void chapter(String text) {
    gap();
    chapter++;
    title(chapter + ". " + text);
  }

  @FormatMethod
  void say(String format, Object... values) {
    String.format(Locale.ROOT, format, values).lines().forEach(line -> out.accept(INDENT + line));
  }

  /** Says what one device or server did. */
  @FormatMethod
  void tell(String who, @FormatString String format, Object... values) {
    String name = String.format(Locale.ROOT, "%-9s", who);
    say(
        "%s %s",
        styled ? "\033[36m" + name + "\033[0m" : name, String.format(Locale.ROOT, format, values));
  }

  void gap() {
    out.accept("");
  }

  /** Ends the story if what it is about to claim is not so. */
  static void require(boolean claim, String otherwise) {
    if (!claim) {
      throw new BlindrelayException("the demo found a bug: " + otherwise + ". Please report it.");
    }
  }
}
