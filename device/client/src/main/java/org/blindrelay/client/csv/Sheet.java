package org.blindrelay.client.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toList;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;

/**
 * CSV as spreadsheets save it. The header is the first line that the caller recognizes, and it
 * decides the separator. Lines above it, empty rows and repeats of the header are passed over.
 *
 * @param firstLine the number of the body's first line in the file
 */
public record Sheet(List<String> header, char separator, String body, long firstLine) {
  public static final int MAX_BYTES = 4 << 20;

  private static final int MAX_LINES_BEFORE_HEADER = 50;
  private static final int MAX_LINES_IN_HEADER = 1000;
  private static final int MAX_COLUMNS = 16_384;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  static String decode(InputStream in) {
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      FormatException.check(
          IOUtils.copyLarge(in, bytes, 0, MAX_BYTES + 1L) <= MAX_BYTES,
          "the file is over " + (MAX_BYTES >> 20) + " MiB; split it");
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
    } catch (CharacterCodingException e) {
      throw new FormatException("the file is not UTF-8 text; save it as \"CSV UTF-8\"", e);
    } catch (IOException e) {
      throw new BlindrelayException("could not read the file: " + e, e);
    }
  }

  public static Optional<Sheet> find(String text, Predicate<List<String>> isHeader) {
    return find(text, line -> true, isHeader);
  }

  /** Tries only some of the lines, which count from 0. */
  static Optional<Sheet> find(String text, IntPredicate isTried, Predicate<List<String>> isHeader) {
    // The last of these holds all the lines that no header can reach.
    List<String> lines =
        Arrays.asList(
            text.replaceFirst("^\uFEFF", "")
                .replace("\n\uFEFF\"", "\n\"") // Where another export was joined on.
                .replaceAll("\r\n?", "\n")
                .split("\n", MAX_LINES_BEFORE_HEADER + MAX_LINES_IN_HEADER));
    for (int line = 0; line < Math.min(lines.size(), MAX_LINES_BEFORE_HEADER); line++) {
      if (!isTried.test(line)) {
        continue;
      }
      int end = Math.min(lines.size(), line + MAX_LINES_IN_HEADER);
      String ahead = String.join("\n", lines.subList(line, end));
      for (char separator : SEPARATORS) {
        Optional<CSVRecord> header =
            firstRecord(ahead, separator).filter(record -> isHeader.test(cells(record)));
        if (header.isPresent()) {
          int next = line + String.join("", header.get()).split("\n", -1).length;
          String body = String.join("\n", lines.subList(next, lines.size()));
          return Optional.of(new Sheet(cells(header.get()), separator, body, next + 1L));
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<CSVRecord> firstRecord(String text, char separator) {
    if (isTooWide(text, separator, 1)) {
      return Optional.empty();
    }
    try (CSVParser parser = CSVParser.parse(text, format(separator))) {
      return parser.stream().findFirst();
    } catch (IOException | UncheckedIOException e) {
      return Optional.empty(); // Not a row with this separator.
    }
  }

  /** Whether one of the first rows has too many cells. The parser would gather them all. */
  private static boolean isTooWide(String text, char separator, int rows) {
    int cells = 1;
    boolean isQuoted = false;
    boolean mayOpen = true;
    for (int i = 0, row = 0; i < text.length() && row < rows && cells <= MAX_COLUMNS; i++) {
      char c = text.charAt(i);
      if (isQuoted || (c == '"' && mayOpen)) {
        isQuoted ^= c == '"';
      } else if (c == separator || c == '\n') {
        mayOpen = true;
        cells = c == separator ? cells + 1 : 1;
        row += c == separator ? 0 : 1;
      } else {
        mayOpen &= Character.isWhitespace(c);
      }
    }
    return cells > MAX_COLUMNS;
  }

  /** Gives the reader each row's cells, and the line on which it starts. */
  public void forEachRow(ObjLongConsumer<List<String>> reader) {
    FormatException.check(
        !isTooWide(body, separator, Integer.MAX_VALUE),
        "a row has over " + MAX_COLUMNS + " cells; save only the table");
    long line = firstLine;
    try (CSVParser parser = CSVParser.parse(body, format(separator))) {
      for (CSVRecord record : parser) {
        List<String> cells = cells(record);
        if (!cells.equals(header) && !cells.stream().allMatch(String::isEmpty)) {
          reader.accept(cells, line);
        }
        line = firstLine + parser.getCurrentLineNumber();
      }
    } catch (IOException | UncheckedIOException e) {
      throw new FormatException(
          "line " + line + ": a quotation mark is unmatched or misplaced.", e);
    }
  }

  private static List<String> cells(CSVRecord record) {
    return record.stream().map(Sheet::tidy).collect(toList());
  }

  /** Trimmed of spaces, the non-breaking kind too, and in the form in which names are stored. */
  static String tidy(String cell) {
    int start = 0;
    int end = cell.length();
    while (start < end && isSpace(cell.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(cell.charAt(end - 1))) {
      end--;
    }
    String trimmed = cell.substring(start, end);
    return Normalizer.normalize(
        trimmed.replace("\r\n", "\n").replace('\r', '\n'), Normalizer.Form.NFC);
  }

  private static boolean isSpace(char c) {
    return Character.isWhitespace(c) || Character.isSpaceChar(c) || c == '\uFEFF';
  }

  private static CSVFormat format(char separator) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(true)
        .get();
  }
}
