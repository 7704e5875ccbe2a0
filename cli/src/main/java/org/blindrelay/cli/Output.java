package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import org.blindrelay.format.BlindrelayException;

/**
 * Standard output and standard error, in UTF-8 whatever the locale. Unlike with {@code System.out},
 * a result that cannot be written fails the command.
 */
final class Output {
  /** Standard output, unbuffered. */
  static final OutputStream RESULTS = new FileOutputStream(FileDescriptor.out);

  static final PrintWriter ERRORS =
      new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8);

  static final int SHORT_BYTES = 64 << 10;

  /** Writes some of a result. */
  interface Step {
    void run() throws IOException;
  }

  private Output() {}

  /** Prints a result, and ends its last line. */
  static void print(String text) {
    print(List.of(text));
  }

  /** Fails the command if the step cannot write. */
  static void write(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new BlindrelayException("cannot write to standard output: " + e.getMessage(), e);
    }
  }

  /** Prints each result on a line of its own; nothing if there are none. */
  static void print(List<String> lines) {
    Writer out = buffered(SHORT_BYTES);
    write(
        () -> {
          for (String line : lines) {
            out.append(line).append(line.endsWith("\n") ? "" : "\n");
          }
          out.flush();
        });
  }

  /** Standard output, holding back so many bytes until it is flushed. */
  static Writer buffered(int bytes) {
    return new BufferedWriter(
        new OutputStreamWriter(new BufferedOutputStream(RESULTS, bytes), UTF_8));
  }

  static void warn(String warning) {
    note("warning: " + warning);
  }

  /** Prints progress or a confirmation. */
  static void note(String text) {
    ERRORS.println(text);
  }

  /** "1 change", "2,000 changes". */
  static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  /** A constant as commands print and read it. */
  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%,.1f MB", Math.ceil(bytes / 1e5) / 10);
  }

  static PrintWriter writer() {
    return new PrintWriter(RESULTS, true, UTF_8);
  }
}
