package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.merge.conflict.Deletion;
import org.blindrelay.merge.edit.Document;

/** What a user can see of each cell: the report, and the report with each outcome of a conflict. */
final class CellView {
  final Cells shown;
  private final String rowKey;
  private final List<Cells> all = new ArrayList<>();

  CellView(Document document, List<Conflict> conflicts, String rowKey) {
    shown = new Cells(document.value(), rowKey);
    this.rowKey = rowKey;
    all.add(shown);
    for (Conflict conflict : conflicts) {
      for (int choice = 0; choice < conflict.values().size(); choice++) {
        if (!declinesRow(conflict, choice)) {
          all.add(new Cells(valueWith(document, conflict, choice), rowKey));
        }
      }
    }
  }

  /** The report as it should read once this outcome is chosen. */
  static JsonObject valueWith(Document document, Conflict conflict, int choice) {
    if (declinesRow(conflict, choice)) {
      return document.value();
    }
    JsonObject value =
        Deletion.valueWith(
            document.state(), document.history, conflict, conflict.values().get(choice));
    dropRemoved(value);
    return value;
  }

  private static boolean declinesRow(Conflict conflict, int choice) {
    return conflict.values().get(choice).removed() && conflict.index() >= 0;
  }

  /** The cells of another version of the report. */
  Cells of(Document version) {
    return new Cells(version.value(), rowKey);
  }

  Set<String> names() {
    Set<String> names = new TreeSet<>();
    all.forEach(cells -> names.addAll(cells.names()));
    return names;
  }

  /** The cell as it shows, and as in each outcome. */
  Set<List<String>> versions(String name) {
    Set<List<String>> versions = new HashSet<>();
    all.forEach(cells -> versions.add(cells.get(name)));
    return versions;
  }

  /** Every value that shows or is offered. */
  Set<String> offered(String name) {
    Set<String> offered = new TreeSet<>();
    versions(name).forEach(offered::addAll);
    return offered;
  }

  boolean offers(String name, String value, boolean mayRunOn) {
    return all.stream()
        .anyMatch(
            cells -> cells.get(name).contains(value) && (mayRunOn || !cells.runsOn(name, value)));
  }

  /** A conflict elsewhere, even in the same note, does not count. */
  boolean isDisputed(String name) {
    return all.stream().anyMatch(cells -> !cells.get(name).equals(shown.get(name)));
  }

  private static void dropRemoved(JsonElement value) {
    Collection<JsonElement> children = new ArrayList<>();
    if (value instanceof JsonObject object) {
      children = object.asMap().values();
    } else if (value instanceof JsonArray array) {
      children = array.asList();
    }
    children.removeIf(JsonElement::isJsonNull);
    children.forEach(CellView::dropRemoved);
  }
}
