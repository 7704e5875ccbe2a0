package org.blindrelay.merge.undo;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.GuessMark;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.Row;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.undo.Excerpt.Item;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.blindrelay.merge.undo.Excerpt.Rows;
import org.blindrelay.merge.undo.Undo.Listener;

/** The steps of an undo, which are kept until all of it is known to be possible. */
final class UndoSteps {
  /** Makes each step at once. */
  private record Direct(Transaction transaction) implements Listener {
    @Override
    public void set(String pointer, JsonElement value) {
      transaction.set(pointer, value);
    }

    @Override
    public void remove(String pointer) {
      transaction.remove(pointer);
    }

    @Override
    public void insert(String list, int index, JsonElement value) {
      transaction.insert(list, index, value);
    }

    @Override
    public void move(String list, int from, int to) {
      transaction.move(list, from, to);
    }

    @Override
    public void guess(String item) {
      GuessMark.add(transaction, item);
    }

    @Override
    public void splice(String pointer, int at, int delete, String insert) {
      transaction.splice(pointer, at, delete, insert);
    }

    @Override
    public void step(Consumer<Transaction> step) {
      step.accept(transaction);
    }
  }

  private final List<Consumer<Listener>> steps = new ArrayList<>();

  /** The history on which the undo is planned, which numbers its changes in its own way. */
  private final History planned;

  UndoSteps(History planned) {
    this.planned = planned;
  }

  void add(Consumer<Listener> step) {
    steps.add(step);
  }

  void addSmall(Consumer<Transaction> step) {
    add(listener -> listener.step(step));
  }

  void set(String pointer, Excerpt value) {
    add(listener -> write(pointer, value, listener));
  }

  void correctIncrement(String pointer, int node, BigDecimal by, JsonElement earlier) {
    Hash change = planned.ids.id(node);
    addSmall(
        edit -> {
          Editor editor = Editor.of(edit);
          int corrected = editor.history().ids.find(change, 0);
          editor.correctIncrement(editor.root().require(pointer), corrected, by, earlier);
        });
  }

  void insert(String list, int index, Item row) {
    add(listener -> writeRow(list, index, row, listener));
  }

  void splice(String pointer, int at, int delete, String restored) {
    add(listener -> listener.splice(pointer, at, delete, restored));
    addSmall(
        edit -> {
          Editor editor = Editor.of(edit);
          editor.markRestored(editor.root().require(pointer), at, restored);
        });
  }

  void list(Listener listener) {
    steps.forEach(step -> step.accept(listener));
  }

  void make(Transaction transaction) {
    Editor.of(transaction).atomically(() -> list(new Direct(transaction)));
  }

  private static void write(String pointer, Excerpt value, Listener listener) {
    listener.set(pointer, unfilled(value));
    fill(pointer, value, listener);
  }

  private static void writeRow(String list, int index, Item row, Listener listener) {
    String pointer = list + "/" + index;
    JsonElement unfilled = unfilled(row.value());
    if (Row.of(row.value().toJson()).needsLineage()) {
      Lineage lineage = row.lineage().get();
      // One step, since the mark counts only in the change that inserts the row.
      listener.step(
          edit -> {
            edit.insert(list, index, unfilled);
            lineage.mark(Editor.of(edit), Editor.of(edit).root().require(pointer).path);
          });
    } else {
      listener.insert(list, index, unfilled);
    }
    fill(pointer, row.value(), listener);
  }

  private static JsonElement unfilled(Excerpt value) {
    if (value instanceof Members) {
      return new JsonObject();
    }
    return value instanceof Rows ? new JsonArray() : value.toJson();
  }

  private static void fill(String pointer, Excerpt value, Listener listener) {
    if (value instanceof Members map) {
      map.byKey().forEach((key, member) -> write(Pointer.child(pointer, key), member, listener));
    } else if (value instanceof Rows list) {
      for (int i = 0; i < list.items().size(); i++) {
        writeRow(pointer, i, list.items().get(i), listener);
      }
    }
  }
}
