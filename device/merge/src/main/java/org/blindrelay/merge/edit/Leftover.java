package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.OperationReader;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;

/** What can be made of a change when one that it depends on is lost for good. */
public final class Leftover {
  private Leftover() {}

  /** Whether it names no character or list item of an earlier change, and so can be made again. */
  public static boolean standsAlone(byte[] plaintext) {
    return !ownOperations(plaintext, 0).isEmpty();
  }

  /** An edit that does again what a change that {@link #standsAlone} did. */
  public static Consumer<Transaction> repeat(byte[] plaintext) {
    return transaction -> {
      Editor editor = Editor.of(transaction);
      ownOperations(plaintext, editor.node()).stream()
          .filter(operation -> !operation.isMark()) // It names changes by where they were.
          .forEach(editor::repeat);
    };
  }

  private static List<Operation> ownOperations(byte[] plaintext, int node) {
    return OperationReader.read(
        plaintext,
        node,
        (distance, rank) -> {
          FormatException.check(distance == 0 && rank == 0, "it names an earlier change");
          return node;
        });
  }

  /** Says what some changes did, with every value in full. A run of typing is one line. */
  public static List<String> spellOut(List<byte[]> plaintexts) {
    List<String> lines = new ArrayList<>();
    StringBuilder typed = new StringBuilder();
    String place = "";
    for (byte[] plaintext : plaintexts) {
      for (Operation operation : ChangeSummary.operations(plaintext)) {
        String path = Json.print(Value.string(operation.path().toString()).toJson());
        if (operation.kind() != Kind.TYPE || !path.equals(place)) {
          endTyping(typed, place, lines);
        }
        place = path;
        if (operation.kind() == Kind.TYPE) {
          typed.append(operation.value().text());
        } else if (operation.kind() != Kind.ADOPT
            && operation.kind() != Kind.NAME
            && !operation.isMark()) {
          lines.add(spellOut(operation, path));
        }
      }
    }
    endTyping(typed, place, lines);
    return lines;
  }

  private static String spellOut(Operation operation, String path) {
    Kind kind = operation.kind();
    String line =
        (kind.editsText() ? "erase text in" : kind.verb) + (kind.hasPath() ? " " + path : "");
    Value value = operation.value();
    if (!kind.hasValue() || value.type() == ValueType.BYTES) {
      return line;
    }
    String empty = value.type() == ValueType.MAP ? "{}" : "[]";
    return line + " " + (value.nests() ? empty : Json.print(value.toJson()));
  }

  private static void endTyping(StringBuilder typed, String place, List<String> lines) {
    if (typed.length() > 0) {
      lines.add("type into " + place + " " + Json.print(Value.string(typed.toString()).toJson()));
      typed.setLength(0);
    }
  }
}
