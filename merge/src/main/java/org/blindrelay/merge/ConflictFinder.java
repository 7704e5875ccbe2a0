package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Slot.Write;

/** Walks the visible value and lists the slots that have more than one distinct candidate. */
final class ConflictFinder {
  private final History history;
  private final List<Conflict> found = new ArrayList<>();

  private ConflictFinder(History history) {
    this.history = history;
  }

  static List<Conflict> find(SharedMap root, History history) {
    ConflictFinder finder = new ConflictFinder(history);
    finder.visit("", root);
    return finder.found;
  }

  private void visit(String pointer, SharedMap map) {
    map.entries().forEach(entry -> visit(Pointer.child(pointer, entry.getKey()), entry.getValue()));
  }

  private void visit(String pointer, Slot slot) {
    report(pointer, slot);
    if (slot.type() == ValueType.MAP) {
      visit(pointer, slot.map());
    } else if (slot.type() == ValueType.LIST) {
      int index = 0;
      for (Slot item : slot.list().slots()) {
        visit(pointer + "/" + index++, item);
      }
    }
  }

  private void report(String pointer, Slot slot) {
    // Each distinct value with its latest writer, the winner first.
    Map<Value, Integer> written = new LinkedHashMap<>();
    Set<ValueType> unwritten = EnumSet.copyOf(Slot.CONTAINERS);
    for (int i = slot.writes().size() - 1; i >= 0; i--) {
      Write write = slot.writes().get(i);
      written.putIfAbsent(write.value(), write.node());
      unwritten.remove(write.value().type());
    }
    List<Container> survivors = new ArrayList<>();
    for (ValueType type : Slot.CONTAINERS) {
      Container container = unwritten.contains(type) ? slot.visible(type) : null;
      if (container != null) {
        survivors.add(container);
      }
    }
    if (written.size() + survivors.size() < 2) {
      return;
    }
    List<Conflict.Value> values = new ArrayList<>();
    written.forEach((value, node) -> values.add(candidate(slot.toJson(value), node)));
    survivors.forEach(container -> values.add(candidate(container.toJson(), latest(container))));
    Set<String> printed = new HashSet<>();
    List<Conflict.Value> distinct = new ArrayList<>();
    for (Conflict.Value value : values) {
      if (printed.add(Json.print(value.value()))) {
        distinct.add(value);
      }
    }
    if (distinct.size() > 1) {
      found.add(new Conflict(pointer, distinct));
    }
  }

  private Conflict.Value candidate(JsonElement value, int node) {
    return new Conflict.Value(value, history.ids.author(node), history.ids.id(node));
  }

  private int latest(Container container) {
    List<Integer> writers = new ArrayList<>();
    container.forEachWriter(writers::add);
    return writers.stream().max(history::compare).orElseThrow(IllegalStateException::new);
  }
}
