package org.blindrelay.merge.crdt;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.text.Run;
import org.blindrelay.merge.text.ShownSides;
import org.blindrelay.merge.text.Transcript;

/**
 * A text that reads otherwise than it is stored, since its last splices were made apart and {@link
 * ShownSides one side} stands for each passage that they dispute.
 *
 * <p>Whoever splices it next first writes that out. Their version has no such merge, and so reads
 * as it is stored. That is why an edit's positions need no mapping, and no edit can shift others.
 */
public final class ShownText {
  final String content;

  /** Their indexes in the transcript. Some may be erased. */
  final BitSet characters;

  private final Transcript transcript;
  private final BitSet stored;

  ShownText(Transcript transcript, BitSet stored, BitSet characters) {
    this.transcript = transcript;
    this.stored = stored;
    this.characters = characters;
    this.content = transcript.text(characters);
  }

  /** The value, as readers get it. */
  static JsonObject read(SharedMap map, History history) {
    if (history.ownWordings.isEmpty()) {
      return map.toJson();
    }
    JsonObject object = new JsonObject();
    map.entries().forEach(entry -> object.add(entry.getKey(), read(entry.getValue(), history)));
    return object;
  }

  /** The same of a slot, which must be visible. */
  public static JsonElement read(Slot slot, History history) {
    ValueType type = slot.type();
    if (type == ValueType.MAP) {
      return read(slot.map(), history);
    } else if (type == ValueType.LIST) {
      JsonArray array = new JsonArray();
      slot.list().slots().forEach(item -> array.add(read(item, history)));
      return array;
    }
    return type == ValueType.TEXT
        ? new JsonPrimitive(slot.text().asRead(slot.writes(), history))
        : slot.toJson();
  }

  /** The ids of its characters, in order. */
  long[] ids() {
    return characters.stream().mapToLong(transcript::idAt).toArray();
  }

  /** How many of its characters come before one that is stored or erased. -1 if there is none. */
  int countBefore(long id) {
    for (Run run : transcript.runs) {
      if (run.id <= id && id < run.id + run.to - run.from) {
        return characters.get(0, run.from + (int) (id - run.id)).cardinality();
      }
    }
    return -1;
  }

  /** Reports each stretch that shows though it is erased, by its first character. */
  void forEachLacking(BiConsumer<Long, String> action) {
    forEachStretch(
        characters,
        stored,
        (from, to) -> action.accept(transcript.idAt(from), transcript.text(from, to)));
  }

  /** Reports each stretch that is stored and does not show, by its first character and length. */
  void forEachHidden(ObjIntConsumer<Long> action) {
    forEachStretch(
        stored, characters, (from, to) -> action.accept(transcript.idAt(from), to - from));
  }

  private static void forEachStretch(BitSet some, BitSet without, ObjIntConsumer<Integer> action) {
    BitSet rest = (BitSet) some.clone();
    rest.andNot(without);
    for (int from = rest.nextSetBit(0), to; from >= 0; from = rest.nextSetBit(to)) {
      to = rest.nextClearBit(from);
      action.accept(from, to);
    }
  }
}
