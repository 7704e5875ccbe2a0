package org.blindrelay.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import org.blindrelay.client.forms.FormCheck;
import org.blindrelay.client.forms.FormParser;
import org.jspecify.annotations.Nullable;

/**
 * One version of a form: a JSON Schema, and the layout that follows from it.
 *
 * @param id its name, "@" and a digest of its schema, so that no two versions share one
 * @param schema as it was published
 */
public record Form(String id, String name, String title, List<Field> fields, String schema) {
  /** The key under which a report gives its form's {@link #id}. */
  public static final String KEY = "$form";

  /**
   * The key under which it names the report that it was {@linkplain Space#startFrom started from}.
   */
  public static final String SOURCE_KEY = "$source";

  public static final int MAX_BYTES = 4 << 20;
  public static final int MAX_PROBLEMS = 1000;

  /** What a field holds, and so how it is filled in. */
  public enum Kind {
    LINE,
    /** Several lines, which people can type together. */
    TEXT,
    NUMBER,
    DATE,
    /** Hours and minutes, such as 09:30. */
    TIME,
    CHECK,
    CHOICE,
    /** A list of any of the choices. */
    CHOICES,
    /** A list of attachments' names. */
    PHOTOS,
    SECTION,
    /** A list of rows with ids, each shown as a card. */
    CARDS,
    /** The same, shown as a grid. */
    TABLE
  }

  public record Choice(String value, String label) {}

  /**
   * A place in a report. Texts that the schema leaves out are empty.
   *
   * @param initial what a new report or row starts with
   * @param conditional whether it shows only while it is required or filled in
   * @param readOnly whether it, or what it lies in, is not to be filled in by hand
   * @param rowTitle what one row of a list is called
   * @param fields those of a section, or of each row
   */
  public record Field(
      String key,
      Kind kind,
      String title,
      String hint,
      String unit,
      @Nullable BigDecimal minimum,
      @Nullable BigDecimal maximum,
      List<Choice> choices,
      @Nullable JsonElement initial,
      boolean required,
      boolean conditional,
      boolean readOnly,
      String rowTitle,
      List<Field> fields,
      Marks marks) {
    public Field withFields(List<Field> others) {
      return with(others, marks);
    }

    public Field withMarks(Marks others) {
      return with(fields, others);
    }

    private Field with(List<Field> fields, Marks marks) {
      return new Field(
          key,
          kind,
          title,
          hint,
          unit,
          minimum,
          maximum,
          choices,
          initial,
          required,
          conditional,
          readOnly,
          rowTitle,
          fields,
          marks);
    }
  }

  /** Whether a new report that is started from another takes a field's value. */
  public enum Carry {
    /** If what it lies in does. */
    AS_ABOVE,
    YES,
    NO
  }

  /**
   * What becomes of a field outside its report.
   *
   * @param internal whether the customer's copy leaves it out
   * @param finding whether that copy shows it first
   * @param unless a tick that keeps a section or a row from being carried over, or nothing
   */
  public record Marks(boolean internal, boolean finding, Carry carry, String unless) {
    public static final Marks NONE = new Marks(false, false, Carry.AS_ABOVE, "");
  }

  /** Where a report breaks its form, and how, such as "must be at least 5". */
  public record Problem(String pointer, String message) {}

  /** Reads a schema, and throws unless it is a sound form. */
  public static Form parse(String schema) {
    Form form = FormParser.parse(schema);
    FormCheck.checkSchema(form);
    return form;
  }

  /** The hull and safety report. It lays out any document that names no form, and checks none. */
  public static Form builtIn() {
    return FormParser.builtIn();
  }

  /**
   * Those of all fields outside of rows, and the first {@link #MAX_PROBLEMS} others. An empty text
   * or a null counts as left out.
   */
  public List<Problem> check(JsonObject report, Collection<String> attachments) {
    return new FormCheck(this, attachments).run(report);
  }
}
