package org.blindrelay.merge;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Makes a conflict's values, each with the change behind it and that change's author. */
final class Outcomes {
  private final History history;

  Outcomes(History history) {
    this.history = history;
  }

  Conflict.Value value(JsonElement value, int node) {
    return new Conflict.Value(value, false, history.ids.author(node), history.ids.id(node));
  }

  List<Conflict.Value> values(Map<Integer, JsonElement> byNode) {
    List<Conflict.Value> values = new ArrayList<>();
    byNode.forEach((node, value) -> values.add(value(value, node)));
    return values;
  }

  Conflict.Value removal(int node) {
    return new Conflict.Value(
        JsonNull.INSTANCE, true, history.ids.author(node), history.ids.id(node));
  }
}
