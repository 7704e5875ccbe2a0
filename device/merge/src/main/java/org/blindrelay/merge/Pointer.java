package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;

/** The syntax of JSON Pointer (RFC 6901). */
public final class Pointer {
  private static final Pattern INDEX = Pattern.compile("0|[1-9][0-9]{0,8}");
  private static final Pattern BAD_ESCAPE = Pattern.compile("~(?![01])");

  private Pointer() {}

  /** The steps of a pointer, unescaped. Refuses text that is no pointer. */
  public static List<String> tokens(String pointer) {
    if (!pointer.isEmpty() && pointer.charAt(0) != '/') {
      throw error(pointer, "is not a JSON Pointer; start it with /");
    }
    if (pointer.indexOf('~') >= 0 && BAD_ESCAPE.matcher(pointer).find()) {
      throw error(pointer, "is not a JSON Pointer; write ~ as ~0, and / within a key as ~1");
    }
    String[] parts = Json.checkText(pointer).split("/", -1);
    List<String> tokens = new ArrayList<>(parts.length);
    for (int i = 1; i < parts.length; i++) {
      tokens.add(parts[i].replace("~1", "/").replace("~0", "~"));
    }
    return tokens;
  }

  public static String child(String pointer, String token) {
    return pointer + "/" + token.replace("~", "~0").replace("/", "~1");
  }

  /** The pointer without its last token. It must have one. */
  public static String parent(String pointer) {
    return pointer.substring(0, pointer.lastIndexOf('/'));
  }

  /** The list index that a token spells, or -1. */
  public static int index(String token) {
    return INDEX.matcher(token).matches() ? Integer.parseInt(token) : -1;
  }

  public static BlindrelayException error(String pointer, String problem) {
    return new BlindrelayException("\"" + Json.abbreviate(pointer) + "\" " + problem);
  }
}
