package org.blindrelay.merge.undo;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.graph.Ids;

/**
 * A value as one version of a document shows it, with the ids of its writes, rows and characters.
 * Each id is that of the {@linkplain Originals original}. It is never modified.
 */
sealed interface Excerpt {
  /**
   * Who wrote a value.
   *
   * @param id names the write that shows; {@link Ids#START} if the value outlived its removal
   * @param areOwn whether the undoing device made all of it, apart from its members or rows
   */
  record Writes(long id, List<Slot.Write> all, boolean areOwn) {
    /** Those of the document itself. */
    static final Writes NONE = new Writes(Ids.START, List.of(), true);
  }

  /** An object. */
  record Members(Writes writes, Map<String, Excerpt> byKey) implements Excerpt {
    @Override
    public JsonElement toJson() {
      JsonObject object = new JsonObject();
      byKey.forEach((key, member) -> object.add(key, member.toJson()));
      return object;
    }

    @Override
    public boolean isOwn() {
      return writes.areOwn && byKey.values().stream().allMatch(Excerpt::isOwn);
    }
  }

  /** A list. */
  record Rows(Writes writes, List<Item> items) implements Excerpt {
    @Override
    public JsonElement toJson() {
      JsonArray array = new JsonArray(items.size());
      items.forEach(item -> array.add(item.value.toJson()));
      return array;
    }

    @Override
    public boolean isOwn() {
      return writes.areOwn && items.stream().allMatch(item -> item.value.isOwn());
    }
  }

  /**
   * A row.
   *
   * @param isOwnPosition whether the undoing device was the last to insert or move it
   * @param lineage is worked out only when needed, as that may read a page of a snapshot
   */
  record Item(
      long id, long position, boolean isOwnPosition, Supplier<Lineage> lineage, Excerpt value) {
    Item with(Excerpt other) {
      return new Item(id, position, isOwnPosition, lineage, other);
    }
  }

  /** A string, with an id for each code point. */
  record Text(Writes writes, String content, IdRuns ids) implements Excerpt {
    @Override
    public JsonElement toJson() {
      return new JsonPrimitive(content);
    }
  }

  /**
   * A number, a boolean or null.
   *
   * @param increments what each change has added to it, by node
   */
  record Scalar(Writes writes, JsonElement value, Map<Integer, BigDecimal> increments)
      implements Excerpt {
    @Override
    public JsonElement toJson() {
      return value;
    }
  }

  Writes writes();

  JsonElement toJson();

  /** Whether it has the value that an edit of the undoing device left, and nobody else's work. */
  default boolean isAsLeft(Excerpt left) {
    return isOwn() && Json.equal(toJson(), left.toJson());
  }

  /** Whether the undoing device wrote all of it. */
  default boolean isOwn() {
    return writes().areOwn;
  }
}
