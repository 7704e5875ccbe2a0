package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.client.Form;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a form that one change cannot hold into pieces, and joins them. Each piece starts with the
 * form's digest, its own number and their count, so no release takes it for a whole form.
 */
final class FormPieces {
  private static final int MAX_WHOLE_BYTES = 128 << 10;

  /** At three bytes each, they fit in a change. */
  private static final int PIECE_CHARACTERS = 60_000;

  private static final Pattern HEAD = Pattern.compile("([0-9a-f]{16}) ([0-9]{1,3})/([0-9]{1,3}) ");

  private final Map<String, Map<Integer, String>> begun = new HashMap<>();

  static List<String> cut(Form form) {
    String schema = form.schema();
    if (schema.getBytes(UTF_8).length <= MAX_WHOLE_BYTES) {
      return List.of(schema);
    }
    List<String> texts = new ArrayList<>();
    for (int from = 0, to; from < schema.length(); from = to) {
      to = Math.min(from + PIECE_CHARACTERS, schema.length());
      to -= Character.isHighSurrogate(schema.charAt(to - 1)) ? 1 : 0;
      texts.add(schema.substring(from, to));
    }
    String digest = form.id().substring(form.name().length() + 1);
    List<String> pieces = new ArrayList<>();
    for (String text : texts) {
      pieces.add(digest + " " + (pieces.size() + 1) + "/" + texts.size() + " " + text);
    }
    return pieces;
  }

  /** Gives the schema that this text is or completes, if any. */
  @Nullable Supplier<String> add(String text) {
    Matcher head = HEAD.matcher(text);
    if (!head.lookingAt()) {
      return () -> text;
    }
    int number = Integer.parseInt(head.group(2));
    int count = Integer.parseInt(head.group(3));
    String key = head.group(1) + "/" + count;
    if (number < 1 || number > count) {
      return null;
    }
    Map<Integer, String> pieces = begun.computeIfAbsent(key, unused -> new TreeMap<>());
    pieces.put(number, text.substring(head.end()));
    // Only the last ends a publication, whatever an earlier one that broke off has left.
    if (number < count || pieces.size() < count) {
      return null;
    }
    begun.remove(key);
    return () -> String.join("", pieces.values());
  }
}
