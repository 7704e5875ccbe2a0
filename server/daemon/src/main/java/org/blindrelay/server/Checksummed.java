package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The text of a JSON object whose first member is a checksum of all that follows it. */
public final class Checksummed {
  private static final Pattern HEAD = Pattern.compile("\\{\"checksum\":\"([0-9a-f]{8})\",");

  private Checksummed() {}

  /** Takes an object that has at least one member. */
  public static String of(String json) {
    String rest = json.substring(1);
    return "{\"checksum\":\"" + checksum(rest) + "\"," + rest + "\n";
  }

  /** Returns the text, unless it has rotted. What an earlier release wrote has no checksum. */
  public static String verify(String text) {
    Matcher head = HEAD.matcher(text);
    if (head.lookingAt() && !head.group(1).equals(checksum(text.substring(head.end()).strip()))) {
      throw new JsonParseException("its checksum is wrong");
    }
    return text;
  }

  private static String checksum(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return "%08x".formatted(crc.getValue());
  }
}
