package org.blindrelay.client.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.client.ImportResult.MAX_LINE_BYTES;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object from each line that is not blank. A bad line does not spoil the next. */
final class LineReader {
  private final InputStream in;
  private final byte[] buffer = new byte[64 << 10];
  private int start;
  private int end;
  private long number;
  private int length;
  private @Nullable JsonObject putBack;

  LineReader(InputStream in) {
    this.in = in;
  }

  /** The number of the line that was read last. */
  long number() {
    return number;
  }

  /** Its length in bytes. */
  int length() {
    return length;
  }

  /** Makes {@link #next} return the last line again. */
  void putBack(JsonObject line) {
    putBack = line;
  }

  /** Returns null at the end. Throws {@link FormatException} after passing a bad line. */
  @Nullable JsonObject next() throws IOException {
    JsonObject again = putBack;
    if (again != null) {
      putBack = null;
      return again;
    }
    for (byte[] line; (line = line()) != null; ) {
      if (line.length > MAX_LINE_BYTES) {
        throw new FormatException(
            "it is over "
                + (MAX_LINE_BYTES >> 20)
                + " MiB, the most that this device reads at once; put each document on its own line");
      }
      try {
        String text = decode(line);
        FormatException.check(
            text.indexOf(0) < 0,
            "it has zero bytes; copy the file again if it is damaged, or save it as UTF-8");
        if (!text.trim().isEmpty()) {
          return parse(text);
        }
      } catch (FormatException e) {
        throw end > 0
            ? e
            : new FormatException(
                e.getMessage() + ". The input ends in this line, so it may have been cut off", e);
      }
    }
    return null;
  }

  private static JsonObject parse(String text) {
    JsonElement value = Json.parseWrappedLine(text);
    FormatException.check(
        value.isJsonObject(), "it is no JSON object; put one whole object on each line");
    return value.getAsJsonObject();
  }

  private static String decode(byte[] line) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(line)).toString();
    } catch (CharacterCodingException e) {
      throw new FormatException("it is not UTF-8; save the file again as UTF-8", e);
    }
  }

  /** Keeps only the start of a line that is too long. */
  private byte @Nullable [] line() throws IOException {
    if (!fill()) {
      return null;
    }
    number++;
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (boolean ended = false; !ended && fill(); ) {
      int stop = start;
      while (stop < end && buffer[stop] != '\n') {
        stop++;
      }
      line.write(buffer, start, Math.min(stop - start, MAX_LINE_BYTES + 1 - line.size()));
      ended = stop < end;
      start = ended ? stop + 1 : end;
    }
    length = line.size();
    return line.toByteArray();
  }

  private boolean fill() throws IOException {
    while (start == end) {
      start = 0;
      end = in.read(buffer);
    }
    return end > 0;
  }
}
