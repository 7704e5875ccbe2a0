package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.jspecify.annotations.Nullable;

/** Reads a change's plaintext on its own, without its document. */
public final class ChangeSummary {
  private static final int MAX_PHRASES = 4;

  private ChangeSummary() {}

  /** Says on one line what a change does, such as "set /hull/frame12, edit text /notes". */
  public static String describe(byte[] plaintext) {
    Set<String> distinct = new LinkedHashSet<>();
    if (UndoMark.isIn(plaintext)) {
      distinct.add("undo");
    }
    for (Operation operation : operations(plaintext)) {
      if (TextMark.isAny(operation)) {
        distinct.add(TextMark.describe(operation));
      }
      if (operation.isMark()) {
        continue;
      }
      Path path = operation.path();
      boolean isAttachment = operation.kind().writesFile();
      String object = Json.abbreviate(isAttachment ? String.valueOf(path.key) : path.toString());
      distinct.add((operation.kind().verb + " " + object).trim());
    }
    List<String> phrases = new ArrayList<>(distinct);
    int shown = Math.min(phrases.size(), MAX_PHRASES);
    // Keys come from other devices, and this goes to a terminal.
    String line = withoutControls(String.join(", ", phrases.subList(0, shown)));
    if (shown < phrases.size()) {
      return line + " and " + (phrases.size() - shown) + " more";
    }
    return line.isEmpty() ? "no edit" : line;
  }

  private static String withoutControls(String text) {
    char[] characters = text.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      characters[i] = Character.isISOControl(characters[i]) ? '?' : characters[i];
    }
    return new String(characters);
  }

  /** Pointers to the top-level fields that a change writes in. */
  public static Set<String> places(byte[] plaintext) {
    Set<String> all = new LinkedHashSet<>();
    for (Operation operation : operations(plaintext)) {
      if (operation.kind().isInValue()) {
        all.add(Pointer.child("", String.valueOf(operation.path().prefix(1).key)));
      }
    }
    return all;
  }

  /** Whether a change does nothing, as one that only joins heads. */
  public static boolean isEmpty(byte[] plaintext) {
    return operations(plaintext).stream()
        .allMatch(each -> WriteMark.is(each) || TextMark.isAny(each));
  }

  /** The reference to the file that a change brings. Any before it are rivals that it renames. */
  public static Optional<byte[]> attached(byte[] plaintext) {
    return attachedFile(plaintext).map(Attachments.File::reference);
  }

  /** The same with its name. */
  public static Optional<Attachments.File> attachedFile(byte[] plaintext) {
    return operations(plaintext).stream()
        .filter(operation -> operation.kind() == Kind.ATTACH)
        .map(operation -> Attachments.File.attachedBy(operation, 0))
        .reduce((earlier, later) -> later);
  }

  /** Whether a change attaches any file under this name, or this file under any. */
  public static boolean attaches(byte[] plaintext, String name, byte @Nullable [] reference) {
    return operations(plaintext).stream()
        .filter(operation -> operation.kind() == Kind.ATTACH)
        .anyMatch(
            operation ->
                Attachments.listed(String.valueOf(operation.path().key))
                        .equals(Attachments.listed(name))
                    || Arrays.equals(operation.value().toBytes(), reference));
  }

  /** The name that the change gives its document. Check it before you trust it. */
  public static Optional<String> name(byte[] plaintext) {
    return operations(plaintext).stream()
        .filter(operation -> operation.kind() == Kind.NAME)
        .map(operation -> operation.value().text())
        .findFirst();
  }

  public static List<Operation> operations(byte[] plaintext) {
    return OperationReader.read(plaintext, 0, (distance, rank) -> 0);
  }
}
