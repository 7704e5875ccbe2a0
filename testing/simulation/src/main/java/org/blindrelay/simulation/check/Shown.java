package org.blindrelay.simulation.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a user can see of a document: its value, and the outcomes that its conflicts offer.
 *
 * <p>Each edit leaves a mark of its own in a group under {@link #MARKS}, and in the list {@link
 * #TRAIL}. An edit is visible if its mark stands there, in the value or in an offer.
 */
public record Shown(JsonObject value, List<Offer> offers) {
  public static final String MARKS = "/marks";
  public static final String TRAIL = "/trail";

  /** What choosing one outcome of a conflict would put at its pointer. */
  public record Offer(String pointer, JsonElement value) {}

  public static Shown nothing() {
    return new Shown(new JsonObject(), List.of());
  }

  public Set<String> marks() {
    Set<String> marks = new TreeSet<>();
    groups().forEach(group -> marks.addAll(group.value.getAsJsonObject().keySet()));
    return marks;
  }

  /** Whether some edit is visible only in a conflict. */
  public boolean offersMarks() {
    return !marks().equals(plain().marks());
  }

  /** The same without its conflicts. */
  Shown plain() {
    return new Shown(value, List.of());
  }

  /** The marks in each place that the first edit to need it creates, by its pointer. */
  Map<String, Set<String>> containers() {
    Map<String, Set<String>> containers = new TreeMap<>();
    for (Offer group : groups()) {
      for (String pointer : List.of(MARKS, group.pointer)) {
        containers
            .computeIfAbsent(pointer, unused -> new TreeSet<>())
            .addAll(group.value.getAsJsonObject().keySet());
      }
    }
    for (List<String> trail : trails()) {
      containers.computeIfAbsent(TRAIL, unused -> new TreeSet<>()).addAll(trail);
    }
    return containers;
  }

  private List<Offer> groups() {
    List<Offer> groups = new ArrayList<>();
    for (JsonElement version : versionsOf(MARKS)) {
      version
          .getAsJsonObject()
          .asMap()
          .forEach((name, group) -> groups.add(new Offer(MARKS + "/" + name, group)));
    }
    offers.stream().filter(offer -> offer.pointer.matches(MARKS + "/[^/]+")).forEach(groups::add);
    return groups;
  }

  List<List<String>> trails() {
    return versionsOf(TRAIL).stream()
        .map(
            trail ->
                trail.getAsJsonArray().asList().stream().map(JsonElement::getAsString).toList())
        .toList();
  }

  private List<JsonElement> versionsOf(String key) {
    List<JsonElement> versions = new ArrayList<>();
    if (value.has(key.substring(1))) {
      versions.add(value.get(key.substring(1)));
    }
    offers.stream()
        .filter(offer -> offer.pointer.equals(key))
        .forEach(offer -> versions.add(offer.value));
    return versions;
  }
}
