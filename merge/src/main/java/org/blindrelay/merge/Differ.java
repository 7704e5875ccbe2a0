package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Makes a value equal to a given one by writing only what differs, so other edits survive. */
final class Differ {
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
    int[] oldIndexes = RowPairing.pair(list.toJson().getAsJsonArray(), wanted);
    List<Location> had = new ArrayList<>();
    BitSet kept = new BitSet();
    for (int i = 0; i < list.length(); i++) {
      had.add(list.item(i));
    }
    Arrays.stream(oldIndexes).filter(old -> old != RowPairing.NEW).forEach(kept::set);
    for (int i = had.size() - 1; i >= 0; i--) {
      if (!kept.get(i)) {
        editor.remove(list, had.get(i).path);
      }
    }
    int[] staying =
        Alignment.oldIndexes(
            Alignment.gapsAround(oldIndexes, had.size()), had.size(), oldIndexes.length);
    SharedList items = list.slot().list();
    int next = 0;
    for (int i = 0; i < oldIndexes.length; i++) {
      if (oldIndexes[i] == RowPairing.NEW) {
        editor.insert(list, next++, wanted.get(i));
        continue;
      }
      Location item = had.get(oldIndexes[i]);
      int at = items.indexOf(item.path.item);
      if (staying[i] < 0) {
        editor.move(list, at, at < next ? next - 1 : next);
        at = items.indexOf(item.path.item);
      }
      next = at + 1;
      update(item, wanted.get(i));
    }
  }

  /** Compares by words: by letters, unrelated words would share some and merge into nonsense. */
  private void updateText(Location text, String wanted) {
    List<String> had = Words.split(text.slot().text().content());
    List<String> words = Words.split(wanted);
    int[] starts = new int[had.size() + 1];
    for (int i = 0; i < had.size(); i++) {
      starts[i + 1] = starts[i] + had.get(i).codePointCount(0, had.get(i).length());
    }
    for (Alignment.Gap gap : phrases(Alignment.gapsFromEnd(had, words), had)) {
      int at = starts[gap.oldStart()];
      List<String> inserted = words.subList(gap.newStart(), gap.newStart() + gap.newLength());
      editor.splice(
          text, at, starts[gap.oldStart() + gap.oldLength()] - at, String.join("", inserted));
    }
  }

  /** Joins the gaps that only a space parts, so that a rewritten phrase is replaced as one. */
  private static List<Alignment.Gap> phrases(List<Alignment.Gap> gapsFromEnd, List<String> had) {
    List<Alignment.Gap> phrases = new ArrayList<>();
    for (Alignment.Gap gap : gapsFromEnd) {
      int end = gap.oldStart() + gap.oldLength();
      Alignment.Gap next = phrases.isEmpty() ? null : phrases.get(phrases.size() - 1);
      if (next != null && next.oldStart() == end + 1 && had.get(end).equals(" ")) {
        int oldLength = gap.oldLength() + 1 + next.oldLength();
        int newLength = gap.newLength() + 1 + next.newLength();
        phrases.set(
            phrases.size() - 1,
            new Alignment.Gap(gap.oldStart(), oldLength, gap.newStart(), newLength));
      } else {
        phrases.add(gap);
      }
    }
    return phrases;
  }
}
