package org.blindrelay.merge.edit;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;

/** Checks the arguments of a {@link Transaction}, and has an {@link Editor} make its operations. */
final class CheckedTransaction extends Transaction implements Editor.Owner {
  private final Editor editor;

  CheckedTransaction(Editor editor) {
    this.editor = editor;
  }

  @Override
  public Editor editor() {
    return editor;
  }

  @Override
  public Optional<JsonElement> get(String pointer) {
    return Optional.ofNullable(editor.root().find(pointer)).map(Location::toJson);
  }

  @Override
  public int length(String pointer) {
    return editor.root().length(pointer);
  }

  @Override
  public boolean isDeleted() {
    return editor.state().isDeleted();
  }

  @Override
  public void name(String name) {
    if (name.isEmpty()) {
      throw new BlindrelayException("a document's name cannot be empty; give it one");
    }
    if (editor.state().name() == null) {
      emit(Kind.NAME, Path.ROOT, Value.string(Json.checkText(name)));
    }
  }

  @Override
  public void put(JsonObject wanted) {
    editor.atomically(
        () -> {
          undelete();
          new Differ(editor).update(editor.root(), wanted);
        });
  }

  @Override
  public void patch(JsonElement patch) {
    editor.atomically(() -> new JsonPatch(this, editor.root()).apply(patch));
  }

  @Override
  public void set(String pointer, JsonElement value) {
    List<String> tokens = Pointer.tokens(pointer);
    tokens.forEach(Json::checkKey);
    Json.checkStructure(value);
    editor.atomically(
        () -> {
          if (tokens.isEmpty()) {
            new Differ(editor).update(editor.root(), Json.asDocument(value));
          } else {
            editor.set(pathForWriting(pointer, tokens), value);
          }
        });
  }

  @Override
  public void remove(String pointer) {
    if (pointer.isEmpty()) {
      throw new BlindrelayException("the whole value cannot be removed; delete the document");
    }
    Path path = editor.root().require(pointer).path;
    editor.atomically(() -> editor.remove(editor.root().require(Pointer.parent(pointer)), path));
  }

  @Override
  public void insert(String listPointer, int index, JsonElement value) {
    Location list = list(listPointer);
    checkRange(listPointer, index, 0, list.length());
    Json.checkStructure(value);
    editor.atomically(() -> editor.insert(list, index, value));
  }

  @Override
  public void move(String listPointer, int from, int to) {
    Location list = list(listPointer);
    checkRange(listPointer, from, 1, list.length());
    checkRange(listPointer, to, 1, list.length());
    editor.atomically(() -> editor.move(list, from, to));
  }

  @Override
  public void splice(String pointer, int at, int delete, String insert) {
    Location string = editor.root().require(pointer);
    if (!string.is(ValueType.STRING) && !string.is(ValueType.TEXT)) {
      throw Pointer.error(pointer, "is not a string; set it to one before splicing");
    }
    checkRange(pointer, at, delete, string.length());
    editor.atomically(() -> editor.splice(string, at, delete, insert));
  }

  @Override
  public void increment(String pointer, BigDecimal by) {
    Location number = editor.root().require(pointer);
    if (!number.is(ValueType.NUMBER)) {
      throw Pointer.error(pointer, "is not a number; set it to one before incrementing");
    }
    Value amount = Value.number(by.toString());
    ExactNumber.parse(ExactNumber.format(new BigDecimal(number.toJson().getAsString()).add(by)));
    String shown = number.toJson().getAsString();
    if (by.signum() == 0 && !shown.equals(ExactNumber.format(new BigDecimal(shown)))) {
      editor.atomically(() -> editor.repeat(Operation.ZERO_INCREMENT));
    } else {
      emit(Kind.INCREMENT, number.path, amount);
    }
  }

  @Override
  public void detach(String name) {
    editor.atomically(() -> Attachments.detach(editor, name));
  }

  @Override
  public void delete() {
    if (!isDeleted()) {
      emit(Kind.DELETE, Path.ROOT, Value.NULL);
    }
  }

  @Override
  public void undelete() {
    if (isDeleted()) {
      emit(Kind.UNDELETE, Path.ROOT, Value.NULL);
    }
  }

  private void emit(Kind kind, Path path, Value value) {
    editor.atomically(() -> editor.emit(kind, path, value));
  }

  private Path pathForWriting(String pointer, List<String> tokens) {
    Location location = editor.root();
    for (int i = 0; i < tokens.size(); i++) {
      Location child = location.child(tokens.get(i));
      if (child == null && !location.is(ValueType.MAP)) {
        throw Pointer.error(pointer, "is neither a key of an object nor an existing list item");
      }
      if (child == null) {
        Path path = location.path.key(tokens.get(i));
        for (String key : tokens.subList(i + 1, tokens.size())) {
          editor.set(path, new JsonObject());
          path = path.key(key);
        }
        return path;
      }
      location = child;
    }
    return location.path;
  }

  private Location list(String pointer) {
    Location list = editor.root().require(pointer);
    if (!list.is(ValueType.LIST)) {
      throw Pointer.error(pointer, "is not a list; check the path");
    }
    return list;
  }

  private static void checkRange(String pointer, int at, int count, int length) {
    if (at < 0 || count < 0 || at > length - count) {
      String range = count > 1 || count < 0 ? count + " elements from " + at : "position " + at;
      throw Pointer.error(
          pointer, "has length " + length + ", so it has no " + range + "; read it again first");
    }
  }
}
