package org.blindrelay.merge.crdt;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.graph.History;

/** Makes a conflict's values, each with the change behind it and that change's author. */
public final class Outcomes {
  private final History history;

  public Outcomes(History history) {
    this.history = history;
  }

  public Conflict.Value value(JsonElement value, int node) {
    return new Conflict.Value(value, false, history.ids.author(node), history.ids.id(node));
  }

  public List<Conflict.Value> values(Map<Integer, JsonElement> byNode) {
    List<Conflict.Value> values = new ArrayList<>();
    byNode.forEach((node, value) -> values.add(value(value, node)));
    return values;
  }

  public Conflict.Value removal(int node) {
    return new Conflict.Value(
        JsonNull.INSTANCE, true, history.ids.author(node), history.ids.id(node));
  }
}
