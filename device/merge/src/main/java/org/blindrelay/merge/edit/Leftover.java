package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.OperationReader;
import org.blindrelay.merge.crdt.Place;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;

/** What can be made of a change when one that it depends on is lost for good. */
public final class Leftover {
  /**
   * Such a change.
   *
   * @param number higher than that of any earlier one, and at least 1
   * @param chained how many of the numbers right before it are, each, the sole parent of the next
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Orphan(int number, int chained, byte[] plaintext) {}

  private Leftover() {}

  /** Tells the changes that write in, or around, a place where this one does. */
  public static Predicate<byte[]> overlapping(byte[] plaintext) {
    List<Operation> ours = edits(plaintext);
    return other ->
        edits(other).stream()
            .anyMatch(theirs -> ours.stream().anyMatch(one -> overlap(one, theirs)));
  }

  private static boolean overlap(Operation one, Operation other) {
    if (!one.kind().hasPath() || !other.kind().hasPath()) {
      return true;
    } else if (one.kind().writesFile() && other.kind().writesFile()) {
      return fileName(one).equals(fileName(other));
    }
    return one.kind().isInValue()
        && other.kind().isInValue()
        && one.path().shared(other.path()) == Math.min(one.path().length, other.path().length);
  }

  static String fileName(Operation operation) {
    return Attachments.listed(String.valueOf(operation.path().key));
  }

  static List<Operation> edits(byte[] plaintext) {
    List<Operation> operations = ChangeSummary.operations(plaintext);
    operations.removeIf(operation -> operation.isMark() || operation.kind() == Kind.NAME);
    return operations;
  }

  /** An edit that attaches a change's files again, and replaces none. */
  public static Consumer<Transaction> attachBeside(byte[] plaintext) {
    return transaction ->
        edits(plaintext).stream()
            .filter(operation -> operation.kind() == Kind.ATTACH)
            .forEach(
                file ->
                    Attachments.attachBeside(Editor.of(transaction), fileName(file), file.value()));
  }

  /**
   * Whether it can be made again: it names no character or list item of an earlier change, and is
   * no sign-off or form.
   */
  public static boolean standsAlone(byte[] plaintext) {
    return !ownOperations(plaintext, 0).isEmpty() && TextMark.spellOut(plaintext).isEmpty();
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
  public static List<String> spellOut(List<Orphan> changes) {
    List<String> lines = new ArrayList<>();
    StringBuilder typed = new StringBuilder();
    String place = "";
    Place endOfTyping = null;
    for (Orphan change : changes) {
      for (Operation operation : operations(change)) {
        String path = Json.print(Value.string(operation.path().toString()).toJson());
        if (operation.kind() != Kind.TYPE || !operation.place().equals(endOfTyping)) {
          endTyping(typed, place, lines);
        }
        place = path;
        if (operation.kind() == Kind.TYPE) {
          String text = operation.value().text();
          typed.append(text);
          endOfTyping =
              new Place(operation.id() + text.codePointCount(0, text.length()) - 1, false);
        } else if (operation.kind() != Kind.ADOPT
            && operation.kind() != Kind.NAME
            && !operation.isMark()) {
          lines.add(spellOut(operation, path));
        }
      }
      lines.addAll(TextMark.spellOut(change.plaintext));
    }
    endTyping(typed, place, lines);
    return lines;
  }

  /** A change that it names from before its chain is unknown, and becomes node 0. */
  private static List<Operation> operations(Orphan change) {
    return OperationReader.read(
        change.plaintext,
        change.number,
        (distance, rank) -> rank == 0 && distance <= change.chained ? change.number - distance : 0);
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
