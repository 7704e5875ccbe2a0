package org.blindrelay.client.csv;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Json;

/** Gives a table's new rows ids that no other row has. Merging pairs rows by those. */
final class RowIds {
  /**
   * As the app and imports make them. A sheet's own, such as line numbers, recur in other sheets.
   */
  private static final Pattern GENERATED = Pattern.compile("[0-9a-f-]{8,}");

  private final Set<String> taken = new HashSet<>();
  private final boolean hasForm;

  RowIds(Table table) {
    hasForm = !table.columns().isEmpty();
    table.rows().forEach(row -> taken.add(Cells.write(row.getAsJsonObject().get(Columns.ID))));
  }

  /** The id in a new row's cell if that will do, or else one of its own. */
  JsonElement next(String cell, String key) {
    if (cell.isEmpty() || (hasForm && !GENERATED.matcher(cell).matches()) || !taken.add(cell)) {
      return new JsonPrimitive(derive(key));
    }
    return !hasForm && cell.matches("0|[1-9][0-9]{0,17}")
        ? Json.parse(cell)
        : new JsonPrimitive(Cells.unguard(cell));
  }

  /** It follows from the key, so a row that two devices import apart is found to be there twice. */
  private String derive(String key) {
    String id = key;
    do {
      id = new Encoder().string(id).hash().brief();
    } while (!taken.add(id));
    return id;
  }
}
