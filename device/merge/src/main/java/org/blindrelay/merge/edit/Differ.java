package org.blindrelay.merge.edit;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.text.Alignment;
import org.blindrelay.merge.text.WordDiff;
import org.jspecify.annotations.Nullable;

/** Makes a value equal to a given one by writing only what differs, so other edits survive. */
public final class Differ {
  /** Takes differences as the calls of a {@code Transaction} that would make them, in order. */
  public interface Listener {
    void set(String pointer, JsonElement value);

    void remove(String pointer);

    void insert(String list, int index, JsonElement value);

    void move(String list, int from, int to);

    /** As {@link GuessMark#add}. */
    void guess(String item);

    void splice(String pointer, int at, int delete, String insert);
  }

  private final Editor editor;

  /** If there is one, it gets the differences, and only lists are edited, to keep their indexes. */
  private final @Nullable Listener listener;

  /** Those of the wanted rows, or null unless they come from a past version. */
  private final @Nullable Map<JsonElement, Lineage> lineages;

  private final Overwrites overwrites;

  /** Whether each row is known to be the one that had its index. */
  private boolean rowsStay;

  Differ(Editor editor) {
    this(editor, null, null, Overwrites.NONE);
  }

  Differ(Editor editor, Map<JsonElement, Lineage> lineages, Overwrites overwrites) {
    this(editor, null, lineages, overwrites);
  }

  private Differ(
      Editor editor,
      @Nullable Listener listener,
      @Nullable Map<JsonElement, Lineage> lineages,
      Overwrites overwrites) {
    this.lineages = lineages;
    this.editor = editor;
    this.listener = listener;
    this.overwrites = overwrites;
  }

  /** Tells what {@code Transaction.put} would write to the value, however much that is. */
  public static void list(Document document, JsonObject wanted, Listener listener) {
    list(document, wanted, listener, false);
  }

  /** The same for a value whose lists have only had rows changed where they stand, or appended. */
  public static void listInPlace(Document document, JsonObject wanted, Listener listener) {
    list(document, wanted, listener, true);
  }

  private static void list(
      Document document, JsonObject wanted, Listener listener, boolean rowsStay) {
    document.edit(
        transaction -> {
          Editor editor = Editor.of(transaction);
          Differ differ = new Differ(editor, listener, null, Overwrites.NONE);
          differ.rowsStay = rowsStay;
          differ.update(editor.root(), wanted);
          editor.operations().clear();
        });
  }

  void update(Location root, JsonElement wanted) {
    Json.checkStructure(wanted);
    update(root, "", wanted);
  }

  private void update(Location location, String pointer, JsonElement wanted) {
    if (overwrites.include(location, wanted)) {
      set(location.path, pointer, wanted);
    } else if (location.is(ValueType.MAP) && wanted instanceof JsonObject object) {
      updateMap(location, pointer, object);
    } else if (location.is(ValueType.LIST) && wanted instanceof JsonArray array) {
      updateList(location, pointer, array);
    } else if (location.is(ValueType.TEXT) && location.length() > 0 && Json.isString(wanted)) {
      // An empty string is overwritten instead: two people who fill in a blank field conflict.
      updateText(location, pointer, Json.checkText(wanted.getAsString()));
    } else if (!Json.equal(location.toJson(), wanted)) {
      set(location.path, pointer, wanted);
    }
  }

  /** A past version's rows say which they were, so their likeness need not be trusted. */
  private boolean areKnownToDiffer(Location list, int index, JsonElement wanted) {
    Lineage then = lineages == null ? null : lineages.get(wanted);
    if (then == null) {
      return false;
    }
    Lineage now = Lineage.of(list.slot().list().itemAt(index), editor.history());
    return now != null && now.tag() != then.tag();
  }

  private void set(Path path, String pointer, JsonElement value) {
    if (listener == null) {
      editor.set(path, value);
    } else {
      listener.set(pointer, value);
    }
  }

  /** Only a listener needs pointers. */
  private String child(String pointer, Object step) {
    return listener == null ? pointer : Pointer.child(pointer, step.toString());
  }

  private void updateMap(Location map, String pointer, JsonObject wanted) {
    List<String> keys = new ArrayList<>(overwrites.hiddenKeysOf(map.path));
    map.map().entries().forEach(entry -> keys.add(entry.getKey()));
    for (String key : keys) {
      if (wanted.has(key)) {
        continue;
      }
      if (listener == null) {
        editor.remove(map, map.path.key(key));
      } else {
        listener.remove(child(pointer, key));
      }
    }
    for (Map.Entry<String, JsonElement> entry : wanted.entrySet()) {
      String key = entry.getKey();
      Location child = map.child(key);
      if (child == null) {
        set(map.path.key(Json.checkText(key)), child(pointer, key), entry.getValue());
      } else {
        update(child, child(pointer, key), entry.getValue());
      }
    }
  }

  private void updateList(Location list, String pointer, JsonArray wanted) {
    JsonArray shown = list.toJson().getAsJsonArray();
    if (lineages == null && Json.equal(shown, wanted)) {
      return;
    } else if (rowsStay && listener != null) {
      for (int i = 0; i < wanted.size(); i++) {
        if (i >= shown.size()) {
          listener.insert(pointer, i, wanted.get(i));
        } else if (!Json.equal(shown.get(i), wanted.get(i))) {
          update(list.item(i), child(pointer, i), wanted.get(i));
        }
      }
      return;
    }
    RowPairing pairing =
        RowPairing.of(
            shown, wanted, (old, row) -> areKnownToDiffer(list, old.index, wanted.get(row.index)));
    int[] oldIndexes = pairing.oldIndexes();
    List<Location> had = new ArrayList<>();
    BitSet kept = new BitSet();
    for (int i = 0; i < list.length(); i++) {
      had.add(list.item(i));
    }
    Arrays.stream(oldIndexes).filter(old -> old != RowPairing.NEW).forEach(kept::set);
    Map<Integer, Lineage> inherited =
        listener == null
            ? new Heirs(list.slot().list(), pairing, editor.history())
                .among(wanted, lineages == null ? Map.of() : lineages)
            : Map.of();
    for (int i = had.size() - 1; i >= 0; i--) {
      if (!kept.get(i)) {
        editor.remove(list, had.get(i).path);
        if (listener != null) {
          listener.remove(child(pointer, i));
        }
      }
    }
    int[] staying =
        Alignment.oldIndexes(
            Alignment.gapsAround(oldIndexes, had.size()), had.size(), oldIndexes.length);
    SharedList items = list.slot().list();
    int next = 0;
    for (int i = 0; i < oldIndexes.length; i++) {
      if (oldIndexes[i] == RowPairing.NEW) {
        editor.insert(list, next, listener == null ? wanted.get(i) : JsonNull.INSTANCE);
        if (listener != null) {
          listener.insert(pointer, next, wanted.get(i));
        } else if (pairing.mayBeOld(i)) {
          GuessMark.add(editor, list.item(next).path);
        }
        Lineage lineage = inherited.get(i);
        if (lineage != null) {
          lineage.mark(editor, list.item(next).path);
        }
        next++;
        continue;
      }
      Location item = had.get(oldIndexes[i]);
      int at = items.indexOf(item.path.item);
      if (staying[i] < 0) {
        int to = at < next ? next - 1 : next;
        editor.move(list, at, to);
        if (listener != null) {
          listener.move(pointer, at, to);
        }
        at = items.indexOf(item.path.item);
      }
      next = at + 1;
      if (pairing.isGuess(i) && listener == null) {
        GuessMark.add(editor, item.path);
      } else if (pairing.isGuess(i) && listener != null) {
        listener.guess(child(pointer, at));
      }
      update(item, child(pointer, at), wanted.get(i));
    }
  }

  private void updateText(Location text, String pointer, String wanted) {
    for (WordDiff.Splice splice : WordDiff.fromEnd(text.toJson().getAsString(), wanted)) {
      int erased = splice.to() - splice.from();
      if (listener == null) {
        editor.splice(text, splice.from(), erased, splice.text());
        if (lineages != null) {
          editor.markRestored(text, splice.from(), splice.text());
        }
      } else {
        listener.splice(pointer, splice.from(), erased, splice.text());
      }
    }
  }
}
