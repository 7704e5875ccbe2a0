package org.blindrelay.access;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/** The documents of many records. It takes 6 to 12 bytes for each, beside the records' own. */
final class TopicUnion extends AbstractSet<Topic> {
  /** The documents of all records are numbered from 1. Each record is here under its first. */
  private final NavigableMap<Integer, PackedTopics> records = new TreeMap<>();

  /** A hash table of those numbers, with linear probing. */
  private int[] slots = new int[2];

  private int nextNumber = 1;
  private int size;

  void include(PackedTopics documents) {
    int first = nextNumber;
    nextNumber = Math.addExact(first, documents.size());
    records.put(first, documents);
    if (3L * (size + documents.size()) > 2L * slots.length) {
      int[] old = slots;
      slots = new int[3 * (size + documents.size())];
      Arrays.stream(old).filter(number -> number != 0).forEach(this::insert);
    }
    for (int number = first; number < nextNumber; number++) {
      size += insert(number) ? 1 : 0;
    }
  }

  private boolean insert(int number) {
    int at = slotOf(get(number));
    boolean isNew = slots[at] == 0;
    slots[at] = number;
    return isNew;
  }

  /** Its own, or else an empty one. Topics are keyed hashes, so their bits are even. */
  private int slotOf(Topic topic) {
    int at = Math.floorMod(topic.hashCode(), slots.length);
    while (slots[at] != 0 && !get(slots[at]).equals(topic)) {
      at = (at + 1) % slots.length;
    }
    return at;
  }

  private Topic get(int number) {
    Map.Entry<Integer, PackedTopics> record = Objects.requireNonNull(records.floorEntry(number));
    return record.getValue().get(number - record.getKey());
  }

  @Override
  public boolean contains(@Nullable Object other) {
    return other instanceof Topic topic && slots[slotOf(topic)] != 0;
  }

  @Override
  public Iterator<Topic> iterator() {
    return Arrays.stream(slots).filter(number -> number != 0).mapToObj(this::get).iterator();
  }

  @Override
  public int size() {
    return size;
  }
}
