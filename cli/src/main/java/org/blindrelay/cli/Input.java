package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** A file argument, or standard input if it is absent or "-". Text must be UTF-8. */
final class Input implements AutoCloseable {
  /**
   * For a whole text, or for one line of a text that is read by line. The server's commands read
   * only an organization's small file.
   */
  static final int MAX_TEXT_BYTES = Commands.HAS_DEVICE ? Json.MAX_TEXT_BYTES : 1 << 20;

  private static final String GIVEN_REPLACEMENTS = "blindrelay.givenReplacements";

  private boolean lineEnded;
  private final String name;
  private final InputStream stream;

  private Input(String name, InputStream stream) {
    this.name = name;
    this.stream = new BufferedInputStream(stream);
  }

  static Input open(@Nullable Path file) throws IOException {
    if (file == null || file.toString().equals("-")) {
      return new Input(nameOf(file), System.in);
    }
    if (Files.isDirectory(file)) {
      throw new BlindrelayException(file + " is a folder. Name a file.");
    }
    return new Input(
        nameOf(file),
        new FilterInputStream(Files.newInputStream(file)) {
          /** The JDK's own answer seeks, which a pipe cannot. */
          @Override
          public int available() {
            return 0;
          }
        });
  }

  /** Whether the argument names a file whose size is known beforehand. */
  static boolean isRegularFile(Path file) {
    return !file.toString().equals("-") && Files.isRegularFile(file);
  }

  /** Reads a whole text. */
  static String text(@Nullable Path file) throws IOException {
    try (Input input = open(file)) {
      return input.decode(input.stream.readNBytes(MAX_TEXT_BYTES + 1));
    }
  }

  /** Reads and parses a whole text, naming it in any complaint about its form. */
  static <T> T parse(@Nullable Path file, Function<String, T> parser) throws IOException {
    String text = text(file);
    try {
      return parser.apply(text);
    } catch (FormatException e) {
      throw new FormatException(nameOf(file) + ": " + e.getMessage(), e);
    }
  }

  /** Refuses text in which the JVM replaced bytes: two names or passphrases could become one. */
  static String requireDecoded(String text, String what) {
    if (text.indexOf(0xFFFD) >= 0) {
      throw new Exit.UsageException(what + " is not UTF-8. Use a UTF-8 terminal and locale.");
    }
    return text;
  }

  /**
   * The same, but arguments may hold U+FFFD itself. The launcher sees their bytes and says how
   * often they do, so any further one stands for bad bytes.
   */
  static void requireDecodedArguments(String[] arguments) {
    String all = String.join(" ", arguments);
    if (all.chars().filter(c -> c == 0xFFFD).count() != Long.getLong(GIVEN_REPLACEMENTS, 0)) {
      requireDecoded(all, "an argument");
    }
  }

  String name() {
    return name;
  }

  InputStream stream() {
    return stream;
  }

  /**
   * Waits for the first byte or the end, by when an earlier command in a pipe has let go. It
   * returns that byte, and leaves it unread.
   */
  int await() throws IOException {
    stream.mark(1);
    int first = stream.read();
    stream.reset();
    return first;
  }

  /** Reads the next line, or returns null at the end. */
  @Nullable String line() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    int next = stream.read();
    if (next < 0) {
      return null;
    }
    for (; next >= 0 && next != '\n' && line.size() <= MAX_TEXT_BYTES; next = stream.read()) {
      line.write(next);
    }
    lineEnded = next == '\n';
    return decode(line.toByteArray());
  }

  /** Whether the line that was read last had a line end. */
  boolean lineEnded() {
    return lineEnded;
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  private static String nameOf(@Nullable Path file) {
    return file == null || file.toString().equals("-") ? "standard input" : file.toString();
  }

  private String decode(byte[] bytes) {
    if (bytes.length > MAX_TEXT_BYTES) {
      throw new BlindrelayException(
          name
              + " is over the limit of "
              + (MAX_TEXT_BYTES >> 20)
              + " MiB of text. Store large data with 'doc attach'.");
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new BlindrelayException(name + " is not UTF-8. Save it again as UTF-8.", e);
    }
  }
}
