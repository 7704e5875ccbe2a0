package org.blindrelay.fleet.run;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;

/** One of several workers' part of the ships or of the servers, which are dealt to them in turn. */
public record Share(int index, int count) {
  public static final Share ALL = new Share(0, 1);
  public static final Share NONE = new Share(-1, 1);

  private static final Pattern FORM = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  /** Reads "2/5" as the third of five. */
  public static Share parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches() || Integer.parseInt(form.group(1)) >= Integer.parseInt(form.group(2))) {
      throw new BlindrelayException(
          "'" + text + "' is not a share; write I/N for worker I of N, counting from 0");
    }
    return new Share(Integer.parseInt(form.group(1)), Integer.parseInt(form.group(2)));
  }

  @Override
  public String toString() {
    return equals(NONE) ? "none" : index + "/" + count;
  }

  boolean has(int number) {
    return number % count == index;
  }

  List<Integer> of(int total) {
    return IntStream.range(0, total).filter(this::has).boxed().toList();
  }
}
