package org.blindrelay.merge.crdt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Optional;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;

/**
 * Text that a change carries for the layers above. Like an {@link UndoMark}, it is the removal of
 * an attachment that cannot exist. So it changes no value, and no later edit can take it away.
 */
public enum TextMark {
  SIGN_OFF("\0seal "),
  FORM("\0form "),
  REVIEW("\0review ");

  /** Starts the text of a {@link #FORM} that retires a version. No schema starts so. */
  public static final String RETIRE = "retire ";

  private final String prefix;

  TextMark(String prefix) {
    this.prefix = prefix;
  }

  public void add(Transaction transaction, String text) {
    Editor.of(transaction).operations().add(Operation.mark(prefix + Json.checkText(text)));
  }

  /** If not, {@link #read} finds nothing. */
  public boolean mayBeIn(Change change) {
    return new String(change.plaintext(), ISO_8859_1).contains(prefix);
  }

  public Optional<String> read(Change change) {
    if (!mayBeIn(change)) {
      return Optional.empty();
    }
    return ChangeSummary.operations(change.plaintext()).stream()
        .filter(this::is)
        .map(this::textOf)
        .findFirst();
  }

  /** What a user must do again if a change with such marks is lost. */
  public static List<String> spellOut(byte[] plaintext) {
    return ChangeSummary.operations(plaintext).stream()
        .filter(TextMark::isAny)
        .map(TextMark::spellOutOne)
        .collect(toList());
  }

  private static String spellOutOne(Operation mark) {
    if (!FORM.is(mark)) {
      return REVIEW.is(mark) ? "add the review note " + REVIEW.textOf(mark) : "sign off";
    }
    String text = FORM.textOf(mark);
    return text.startsWith(RETIRE)
        ? "retire the form " + text.substring(RETIRE.length())
        : "publish the form " + text;
  }

  /** What a change with this mark does, in a few words. */
  static String describe(Operation mark) {
    if (FORM.is(mark)) {
      return FORM.textOf(mark).startsWith(RETIRE) ? "retire a form" : "publish a form";
    }
    return REVIEW.is(mark) ? "review" : "sign off";
  }

  private String textOf(Operation mark) {
    return String.valueOf(mark.path().key).substring(prefix.length());
  }

  public boolean is(Operation operation) {
    return operation.kind() == Kind.DETACH
        && String.valueOf(operation.path().key).startsWith(prefix);
  }

  static boolean isAny(Operation operation) {
    return SIGN_OFF.is(operation) || FORM.is(operation) || REVIEW.is(operation);
  }
}
