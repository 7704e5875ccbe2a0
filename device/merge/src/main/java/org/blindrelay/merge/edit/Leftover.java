package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.OperationReader;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Place;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/** What can be made of a change when one that it depends on is lost for good. */
public final class Leftover {
  /**
   * Such a change.
   *
   * @param number higher than that of any earlier one, and at least 1
   * @param chained how many of the numbers right before it are, each, the sole parent of the next
   * @param fileLines what is left to do of its attaching and detaching
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Orphan(int number, int chained, byte[] plaintext, List<String> fileLines) {}

  private Leftover() {}

  static List<Operation> fileEdits(byte[] plaintext) {
    List<Operation> operations = ChangeSummary.operations(plaintext);
    operations.removeIf(operation -> operation.isMark() || !operation.kind().writesFile());
    return operations;
  }

  /** The plaintext of a change that only attaches this file. */
  public static byte[] attaching(Attachments.File file) {
    Path name = Path.ROOT.key(file.name());
    Operation attach =
        new Operation(
            Kind.ATTACH, name, new Place(Ids.START, false), Ids.START, file.value(), Ids.START);
    return new Draft(List.of(attach), new History()).plaintext();
  }

  /** Says that a file was attached, and where it is, unless {@code listedAs} is null. */
  public static String spellOutAttaching(Attachments.File file, @Nullable String listedAs) {
    String line = "attach " + quoted(file.name());
    return listedAs == null
        ? line
        : (line + ": it is listed as " + quoted(listedAs))
            + "; detach any other file that it was to replace";
  }

  /** The same of a file that lacks some of its chunks, or of its preview's. */
  public static String spellOutIncomplete(Attachments.File file, String listedAs) {
    return (spellOutAttaching(file, null) + ": it is listed as " + quoted(listedAs))
        + ", but some of it is lost; check it, and attach it again";
  }

  /** The same of a file that may be older or newer than another of its name. */
  public static String spellOutUnordered(Attachments.File file, String keptAs) {
    return (spellOutAttaching(file, null) + ": it is kept as " + quoted(keptAs))
        + "; which file of that name came last is not known, so look at each";
  }

  static String quoted(String text) {
    return Json.print(Value.string(text).toJson());
  }

  /** Says what some changes did, with every value in full. A run of typing is one line. */
  public static List<String> spellOut(List<Orphan> changes) {
    List<String> lines = new ArrayList<>();
    StringBuilder typed = new StringBuilder();
    String place = "";
    Place endOfTyping = null;
    for (Orphan change : changes) {
      for (Operation operation : operations(change)) {
        String path = quoted(operation.path().toString());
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
            && !operation.kind().writesFile()
            && !operation.isMark()) {
          lines.add(spellOut(operation, path));
        }
      }
      lines.addAll(change.fileLines);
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
      lines.add("type into " + place + " " + quoted(typed.toString()));
      typed.setLength(0);
    }
  }
}
