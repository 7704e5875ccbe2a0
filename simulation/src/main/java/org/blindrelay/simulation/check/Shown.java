package org.blindrelay.simulation.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
    for (JsonElement groups : versionsOf(MARKS)) {
      groups
          .getAsJsonObject()
          .asMap()
          .values()
          .forEach(group -> marks.addAll(group.getAsJsonObject().keySet()));
    }
    offers.stream()
        .filter(offer -> offer.pointer.matches(MARKS + "/[^/]+"))
        .forEach(offer -> marks.addAll(offer.value.getAsJsonObject().keySet()));
    return marks;
  }

  /** Whether some edit is visible only in a conflict. */
  public boolean offersMarks() {
    return !marks().equals(new Shown(value, List.of()).marks());
  }

  /** The marks that a conflict offers, and that the value lacks in their group or in its trail. */
  Set<String> onlyOffered() {
    Shown plain = new Shown(value, List.of());
    Set<String> whole = new TreeSet<>();
    plain.trails().forEach(whole::addAll);
    whole.retainAll(plain.marks());
    Set<String> offered = marks();
    offered.removeAll(whole);
    return offers.isEmpty() ? Set.of() : offered;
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
