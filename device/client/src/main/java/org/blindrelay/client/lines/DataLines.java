package org.blindrelay.client.lines;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import org.blindrelay.client.Document;
import org.blindrelay.format.FormatException;

/**
 * One attachment's bytes, read from the lines that carry them. It throws {@link FormatException}
 * rather than end early or skip any.
 */
final class DataLines extends InputStream {
  private final LineReader lines;
  private final String document;
  private final String attachment;
  private final long size;
  private long offset;
  private byte[] piece = {};
  private int used;
  private byte[] preview = {};

  DataLines(LineReader lines, String document, String attachment, long size) {
    this.lines = lines;
    this.document = document;
    this.attachment = attachment;
    this.size = size;
  }

  @Override
  public int read() throws IOException {
    return fill() ? piece[used++] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int at, int wanted) throws IOException {
    if (wanted == 0) {
      return 0;
    } else if (!fill()) {
      return -1;
    }
    int length = Math.min(wanted, piece.length - used);
    System.arraycopy(piece, used, into, at, length);
    used += length;
    return length;
  }

  /** No bytes if it has none. */
  byte[] preview() throws IOException {
    fill();
    return preview;
  }

  private boolean fill() throws IOException {
    while (used == piece.length && offset < size) {
      piece = nextPiece();
      used = 0;
      offset += piece.length;
      FormatException.check(offset <= size, "attachment '" + attachment + "' is too long");
    }
    return used < piece.length;
  }

  private byte[] nextPiece() throws IOException {
    JsonObject line = lines.next();
    if (line != null && !Form.isData(line)) {
      lines.putBack(line);
    }
    FormatException.check(
        line != null
            && Form.isData(line)
            && new JsonPrimitive(document).equals(line.get(Form.NAME))
            && new JsonPrimitive(attachment).equals(line.get(Form.ATTACHMENT))
            && Form.size(line.get(Form.OFFSET)) == offset,
        "attachment '" + attachment + "' lacks its line for offset " + offset);
    if (requireNonNull(line).has(Form.PREVIEW)) {
      preview = decode(line, Form.PREVIEW);
      FormatException.check(
          offset == 0 && preview.length <= Document.MAX_PREVIEW_BYTES,
          ("the preview of attachment '" + attachment + "' must be on its first line,")
              + (" and have at most " + Document.MAX_PREVIEW_BYTES + " bytes"));
    }
    return decode(line, Form.DATA);
  }

  private byte[] decode(JsonObject line, String key) {
    try {
      if (line.get(key) instanceof JsonPrimitive data && data.isString()) {
        return Base64.getDecoder().decode(data.getAsString());
      }
      throw new IllegalArgumentException("not a string");
    } catch (IllegalArgumentException e) {
      throw new FormatException(
          "the " + key + " of attachment '" + attachment + "' is not Base64", e);
    }
  }
}
