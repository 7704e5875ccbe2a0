package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes a value equal to a given one by writing only what differs, so other edits survive. */
final class Differ {
  /** A run of Latin letters and digits, or any one other code point. */
  private static final Pattern WORD = Pattern.compile("[0-9A-Za-z]+|.", Pattern.DOTALL);

  private final Editor editor;

  Differ(Editor editor) {
    this.editor = editor;
  }

  void update(Location location, JsonElement wanted) {
    if (location.is(ValueType.MAP) && wanted instanceof JsonObject object) {
      updateMap(location, object);
    } else if (location.is(ValueType.LIST) && wanted instanceof JsonArray array) {
      updateList(location, array);
    } else if (location.is(ValueType.TEXT) && location.length() > 0 && Json.isString(wanted)) {
      // An empty string is overwritten instead: two people who fill in a blank field conflict.
      updateText(location, Json.checkText(wanted.getAsString()));
    } else if (!Json.equal(location.toJson(), wanted)) {
      editor.set(location.path, wanted);
    }
  }

  private void updateMap(Location map, JsonObject wanted) {
    for (Map.Entry<String, Slot> entry : map.map().entries()) {
      if (!wanted.has(entry.getKey())) {
        editor.remove(map, map.path.key(entry.getKey()));
      }
    }
    for (Map.Entry<String, JsonElement> entry : wanted.entrySet()) {
      Location child = map.child(entry.getKey());
      if (child == null) {
        editor.set(map.path.key(Json.checkText(entry.getKey())), entry.getValue());
      } else {
        update(child, entry.getValue());
      }
    }
  }

  private void updateList(Location list, JsonArray wanted) {
    List<String> had = printed(list.toJson().getAsJsonArray());
    // From the end, so that the indexes still to be visited stay valid.
    for (Alignment.Gap gap : Alignment.gapsFromEnd(had, printed(wanted))) {
      int paired = Math.min(gap.oldLength(), gap.newLength());
      for (int i = gap.oldLength() - 1; i >= paired; i--) {
        editor.remove(list, list.item(gap.oldStart() + i).path);
      }
      for (int i = paired; i < gap.newLength(); i++) {
        editor.insert(list, gap.oldStart() + i, wanted.get(gap.newStart() + i));
      }
      for (int i = paired - 1; i >= 0; i--) {
        update(list.item(gap.oldStart() + i), wanted.get(gap.newStart() + i));
      }
    }
  }

  /** Compares by words: by letters, unrelated words would share some and merge into nonsense. */
  private void updateText(Location text, String wanted) {
    List<String> had = words(text.slot().text().content());
    List<String> words = words(wanted);
    int[] starts = new int[had.size() + 1];
    for (int i = 0; i < had.size(); i++) {
      starts[i + 1] = starts[i] + had.get(i).codePointCount(0, had.get(i).length());
    }
    for (Alignment.Gap gap : Alignment.gapsFromEnd(had, words)) {
      int at = starts[gap.oldStart()];
      List<String> inserted = words.subList(gap.newStart(), gap.newStart() + gap.newLength());
      editor.splice(
          text, at, starts[gap.oldStart() + gap.oldLength()] - at, String.join("", inserted));
    }
  }

  private static List<String> printed(JsonArray array) {
    List<String> items = new ArrayList<>(array.size());
    array.forEach(item -> items.add(Json.print(item)));
    return items;
  }

  private static List<String> words(String text) {
    List<String> words = new ArrayList<>();
    for (Matcher word = WORD.matcher(text); word.find(); ) {
      words.add(word.group());
    }
    return words;
  }
}
