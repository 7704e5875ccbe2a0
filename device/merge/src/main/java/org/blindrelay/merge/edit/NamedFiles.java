package org.blindrelay.merge.edit;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Value;

/** A list of photos holds their names, so one that comes back needs their files too. */
final class NamedFiles {
  private NamedFiles() {}

  /**
   * Attaches each removed file that a list in the chosen value names, and none in the shown one. A
   * name that several files have had is left alone, since it does not say which is meant.
   */
  static void bringBack(Editor editor, JsonElement shown, JsonElement chosen, Past past) {
    Set<String> wanted = namesIn(chosen, false, new HashSet<>());
    wanted.removeAll(namesIn(shown, false, new HashSet<>()));
    wanted.removeAll(Attachments.list(editor.state()).keySet());
    if (wanted.isEmpty()) {
      return;
    }
    Map<String, Set<Value>> had = new TreeMap<>();
    past.forEach(
        change -> {
          for (Operation edit : Leftover.fileEdits(change.plaintext())) {
            Attachments.File file = Attachments.File.attachedBy(edit, 0);
            if (!change.held()
                && edit.kind() == Operation.Kind.ATTACH
                && wanted.contains(file.name())) {
              had.computeIfAbsent(file.name(), unused -> new HashSet<>()).add(file.value());
            }
          }
        });
    had.forEach(
        (name, files) -> {
          if (files.size() == 1) {
            Attachments.attach(editor, name, files.iterator().next().toBytes());
          }
        });
  }

  private static Set<String> namesIn(JsonElement value, boolean isItem, Set<String> names) {
    if (value instanceof JsonObject object) {
      object.asMap().values().forEach(member -> namesIn(member, false, names));
    } else if (value instanceof JsonArray list) {
      list.forEach(item -> namesIn(item, true, names));
    } else if (isItem && value instanceof JsonPrimitive text && text.isString()) {
      names.add(Attachments.listed(text.getAsString()));
    }
    return names;
  }
}
