package org.blindrelay.client.csv;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.blindrelay.client.Form;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.forms.StartingValue;
import org.blindrelay.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Finds the form by which a row is read: its document's own, if that is there already. */
final class RowForms {
  /** How to read a row, and what its cells are written into. */
  record Reading(Columns columns, JsonObject start) {}

  private final RowImport file;
  private final @Nullable Form chosen;

  /** Empty for the built-in form too, which no report names unless it is published. */
  private final String chosenId;

  private final StoredForms published;

  /** By each form's id, how it reads the key. Years of whole forms would not fit a tablet. */
  private final Map<String, Columns> keys = new HashMap<>();

  private final Map<String, Columns> columns = new HashMap<>();

  RowForms(RowImport file, @Nullable Form chosen, StoredForms published) {
    this.file = file;
    this.chosen = chosen;
    this.published = published;
    published.forEach(form -> keys.put(form.id(), file.readBy(form.fields()).ofKeyAlone()));
    String id = chosen == null ? "" : chosen.id();
    chosenId = keys.containsKey(id) || !id.equals(Form.builtIn().id()) ? id : "";
    keys.put("", file.readBy(List.of()));
  }

  Reading of(List<String> cells, @Nullable JsonObject stored) {
    String named = file.columns.cell(cells, Form.KEY);
    if (stored != null) {
      String own = Cells.write(stored.get(Form.KEY));
      check(named.isEmpty() || named.equals(own), mismatch(own, named));
      return new Reading(columnsOf(own), stored);
    }
    // A row that names its form is a copy of a report, and so gets no defaults.
    JsonObject start = new JsonObject();
    if (named.isEmpty() && chosen != null) {
      start = StartingValue.defaults(chosen.fields());
      named = chosenId;
    }
    if (!named.isEmpty()) {
      start.addProperty(Form.KEY, named);
    }
    return new Reading(columnsOf(named), start);
  }

  /**
   * Throws if the row's report is stored under the name that another form, or none, makes of its
   * key, as a choice has a value and a label.
   */
  void checkIsNew(RowImport.Row row, Function<String, @Nullable JsonObject> stored) {
    for (String id : keys.keySet()) {
      String name = nameBy(requireNonNull(keys.get(id)), row);
      JsonObject report = name.equals(row.key()) ? null : stored.apply(name);
      check(
          report == null || !Cells.write(report.get(Form.KEY)).equals(id),
          "its key is stored as '"
              + name
              + "'; write it so, or import it with the same form as then");
    }
  }

  private String nameBy(Columns reading, RowImport.Row row) {
    try {
      String name = reading.keyOf(file.keyCell(row.cells()));
      // Keys compares numbers by value, and lets a file list two that are equal.
      return Cells.decimal(name) != null && Cells.decimal(row.key()) != null ? row.key() : name;
    } catch (FormatException e) {
      return row.key(); // No report of that form can have this key.
    }
  }

  private Columns columnsOf(String id) {
    if (id.equals(chosenId)) {
      return file.columns;
    }
    if (id.isEmpty() || !keys.containsKey(id)) {
      throw new FormatException(
          chosen != null
              ? mismatch(id, chosen.id())
              : "this device has no form '" + id + "' in that space; publish it, or sync");
    }
    Columns own = columns.computeIfAbsent(id, unused -> file.readBy(published.get(id).fields()));
    if (chosen != null) {
      check(
          id.startsWith(chosen.name() + "@") && own.meanTheSameAs(file.columns),
          mismatch(id, chosen.id()));
    }
    return own;
  }

  private static String mismatch(String own, String other) {
    return ("its document has " + (own.isEmpty() ? "no form" : "the form " + own))
        + (", but the row is for " + other + "; check its cells, and import it with no form named");
  }
}
