package org.blindrelay.merge.legacy;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.ValueType;

/**
 * How one author's edits found a place, to tell when a later one brings that back. If others have
 * edited it in between, what counts is that the author's own edits of its members, rows and
 * sentences come to nothing.
 */
final class FoundStates {
  private static final Pattern BETWEEN_SENTENCES = Pattern.compile("(?<=[.!?。！？\\n])");

  private final Map<Hash, Integer> byDigest = new HashMap<>();
  private final Map<Long, Integer> byOwnWork = new HashMap<>();

  /** What the author's edits have added to the sum of the parts. */
  private long ownWork;

  private long partsBefore;
  private Hash left = Hash.ZERO;

  /** The latest edit that did not find the place as the one before had left it. */
  private int interrupted;

  void before(int edit, Slot place) {
    Hash found = digestOf(place);
    interrupted = found.equals(left) ? interrupted : edit;
    partsBefore = sumOfParts(place);
    byDigest.put(found, edit);
    byOwnWork.put(ownWork, edit);
  }

  /** The first of the edits that this one has taken back, or itself. */
  int goneBackTo(int edit, Slot place) {
    left = digestOf(place);
    ownWork += sumOfParts(place) - partsBefore;
    int alike = byOwnWork.getOrDefault(ownWork, edit);
    return byDigest.getOrDefault(left, alike < interrupted ? alike : edit);
  }

  private static Hash digestOf(Slot place) {
    if (place.type() == ValueType.BYTES) {
      return new Encoder().bytes(place.winner().value().toBytes()).hash();
    }
    return new Encoder().string(place.isVisible() ? Json.print(place.toJson()) : "").hash();
  }

  private static long sumOfParts(Slot place) {
    return place.isVisible() && place.type() != ValueType.BYTES
        ? sumOfParts("", place.toJson())
        : startOf(digestOf(place));
  }

  private static long sumOfParts(String pointer, JsonElement value) {
    if (value instanceof JsonObject members) {
      return members.keySet().stream()
          .mapToLong(key -> sumOfParts(Pointer.child(pointer, key), members.get(key)))
          .sum();
    } else if (value instanceof JsonArray rows) {
      return rows.asList().stream().mapToLong(row -> part(pointer, Json.print(row))).sum();
    } else if (Json.isString(value)) {
      return BETWEEN_SENTENCES
          .splitAsStream(value.getAsString())
          .map(String::trim)
          .filter(sentence -> !sentence.isEmpty())
          .mapToLong(sentence -> part(pointer, sentence))
          .sum();
    }
    return part(pointer, Json.print(value));
  }

  private static long part(String pointer, String content) {
    return startOf(new Encoder().string(pointer).string(content).hash());
  }

  private static long startOf(Hash digest) {
    return ByteBuffer.wrap(digest.toBytes()).getLong();
  }
}
