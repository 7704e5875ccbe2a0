package org.blindrelay.client.documents.changes;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.client.Review.Kind;
import org.blindrelay.client.Review.State;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/**
 * The notes of one document's review, from its changes that are not held. A note lists the
 * submissions and returns that it answers, so the state is a function of the set of notes.
 */
public final class ReviewNotes {
  /**
   * What a change carries, as JSON.
   *
   * @param number higher than that of any note that its author had
   * @param row the id of the first row on the way to the place, or null
   */
  public record Text(
      Kind kind,
      int number,
      long minutes,
      String place,
      @Nullable JsonElement row,
      String words,
      List<Hash> answers) {
    public String encode() {
      JsonObject json = new JsonObject();
      json.addProperty("text", words);
      json.addProperty("kind", kind.name());
      json.addProperty("place", place);
      json.add("row", row);
      json.addProperty("number", number);
      json.addProperty("minutes", minutes);
      JsonArray ids = new JsonArray();
      answers.forEach(id -> ids.add(id.toString()));
      json.add("answers", ids);
      return Json.print(json);
    }

    private static Text decode(String text) {
      JsonObject json = Json.parseObject(text);
      String place = member(json, "place");
      Pointer.tokens(place);
      List<Hash> answers = new ArrayList<>();
      if (json.get("answers") instanceof JsonArray ids) {
        ids.forEach(id -> answers.add(Hash.fromHex(id.isJsonPrimitive() ? id.getAsString() : "")));
      }
      return new Text(
          Kind.valueOf(member(json, "kind")),
          Integer.parseInt(member(json, "number")),
          Integer.parseInt(member(json, "minutes")),
          place,
          json.get("row") instanceof JsonPrimitive row ? row : null,
          member(json, "text"),
          answers);
    }

    private static String member(JsonObject json, String key) {
      if (json.get(key) instanceof JsonPrimitive value) {
        return value.getAsString();
      }
      throw new FormatException("a review note has no " + key);
    }
  }

  public record Entry(Hash change, PublicKey author, Text text) {}

  private final Map<Hash, Entry> entries = new HashMap<>();

  /** It reads the history only of a document that has a note. */
  public ReviewNotes(Document merged, Past past, Supplier<Seals> seals) {
    if (merged.mayBeReviewed()) {
      past.forEach(this::offer);
    }
    if (entries.values().stream().anyMatch(entry -> entry.text.kind == Kind.CLOSE)) {
      // It is a part of its sign-off, and counts only if that does.
      Set<Hash> counting = new HashSet<>();
      seals.get().all().stream()
          .filter(Seals.Entry::counts)
          .forEach(seal -> counting.add(seal.change()));
      entries
          .values()
          .removeIf(entry -> entry.text.kind == Kind.CLOSE && !counting.contains(entry.change));
    }
  }

  public static State stateOf(Document merged, Past past, Supplier<Seals> seals) {
    try {
      return new ReviewNotes(merged, past, seals).state();
    } catch (StoredPast.Unavailable | TooLargeException e) {
      return State.UNKNOWN;
    }
  }

  private void offer(Change change) {
    try {
      if (!change.held()) {
        TextMark.REVIEW
            .read(change)
            .map(text -> new Entry(change.id(), change.author(), Text.decode(text)))
            .ifPresent(entry -> entries.put(entry.change, entry));
      }
    } catch (FormatException | IllegalArgumentException e) {
      // Like any malformed change, it has no effect.
    }
  }

  public State state() {
    Set<Hash> answered = new HashSet<>();
    entries.values().forEach(entry -> answered.addAll(entry.text.answers));
    Set<Kind> open = new HashSet<>();
    entries.values().stream()
        .filter(entry -> !answered.contains(entry.change))
        .forEach(entry -> open.add(entry.text.kind));
    return open.contains(Kind.RETURN)
        ? State.RETURNED
        : open.contains(Kind.SUBMIT) ? State.SUBMITTED : State.NONE;
  }

  /** In an order on which all devices agree. */
  public List<Entry> all() {
    List<Entry> all = new ArrayList<>(entries.values());
    all.sort(
        Comparator.comparingInt((Entry entry) -> entry.text.number).thenComparing(Entry::change));
    return all;
  }

  public int nextNumber() {
    int highest = entries.values().stream().mapToInt(entry -> entry.text.number).max().orElse(0);
    return highest == Integer.MAX_VALUE ? highest : highest + 1;
  }
}
