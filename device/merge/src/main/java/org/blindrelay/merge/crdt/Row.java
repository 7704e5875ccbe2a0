package org.blindrelay.merge.crdt;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** A list item as {@code RowPairing} compares it: printed values, by the name of their column. */
public final class Row {
  public final int index;
  public final String printed;

  /** Its {@code id} member, printed. */
  public final @Nullable String id;

  /** Empty for a scalar. An array's columns are its positions. */
  public final Map<String, String> fields = new HashMap<>(4);

  public final boolean isScalar;

  /** The row of the other list that is the same item. */
  public @Nullable Row partner;

  Row(int index, JsonElement value) {
    this.index = index;
    this.isScalar = !value.isJsonObject() && !value.isJsonArray();
    this.printed = Json.printByValue(value);
    if (value instanceof JsonArray array) {
      for (int i = 0; i < array.size(); i++) {
        addField("/" + i, array.get(i));
      }
    } else if (!isScalar) {
      addField("", value);
    }
    String claimed = fields.get("/id");
    this.id = "null".equals(claimed) || "\"\"".equals(claimed) ? null : claimed;
  }

  public static List<Row> of(JsonArray list) {
    List<Row> rows = new ArrayList<>(list.size());
    list.forEach(value -> rows.add(new Row(rows.size(), value)));
    return rows;
  }

  public static Row of(JsonElement value) {
    return new Row(0, value);
  }

  /** Its id, or else all of it. */
  public String likeness() {
    return id == null ? printed : "id " + id;
  }

  public boolean hasId(@Nullable String other) {
    return id != null && id.equals(other);
  }

  /** Whether only a {@link Lineage} can tell its versions from other rows. */
  public boolean needsLineage() {
    return id == null && !isScalar;
  }

  public long equalFields(Row other) {
    return fields.entrySet().stream().filter(other.fields.entrySet()::contains).count();
  }

  /** Whether they have one id, or have none and agree in most of their members. */
  boolean resembles(Row other) {
    long equal = equalFields(other);
    return (id != null || other.id != null)
        ? hasId(other.id)
        : printed.equals(other.printed) || 2 * equal > Math.min(fields.size(), other.fields.size());
  }

  public boolean agreesInHalf(Row other) {
    long equal = equalFields(other);
    return 2 * equal >= Math.min(fields.size(), other.fields.size());
  }

  /**
   * Whether they have no ids, and agree in most members, or in one that is a string or a list of
   * something.
   */
  public boolean mayBe(Row other) {
    return id == null
        && other.id == null
        && (resembles(other)
            || fields.entrySet().stream()
                .filter(other.fields.entrySet()::contains)
                .anyMatch(field -> isTelling(field.getValue())));
  }

  private static boolean isTelling(String printed) {
    return printed.startsWith("\"") || (printed.startsWith("[") && !printed.equals("[]"));
  }

  private void addField(String column, JsonElement value) {
    if (value instanceof JsonObject object) {
      object.asMap().forEach((key, child) -> addField(Pointer.child(column, key), child));
    } else {
      fields.put(column, Json.printByValue(value));
    }
  }
}
