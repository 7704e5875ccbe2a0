package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import java.util.AbstractSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/** The documents of one record. They stay in memory for good, so it keeps no object for one. */
@SuppressWarnings("JdkObsolete") // It is the type that actions have.
final class PackedTopics extends AbstractSet<Topic> implements SortedSet<Topic> {
  private final byte[] bytes;

  private PackedTopics(byte[] bytes) {
    this.bytes = bytes;
  }

  static PackedTopics of(SortedSet<Topic> topics) {
    return topics instanceof PackedTopics packed
        ? packed
        : decode(new Decoder(new Encoder().ids(topics).toBytes()));
  }

  static PackedTopics decode(Decoder in) {
    Encoder packed = new Encoder();
    Topic last = Topic.ACCESS;
    for (int left = in.count(); left > 0; left--) {
      Topic next = in.topic();
      check(last.compareTo(next) < 0, "documents are not in order");
      packed.id(next);
      last = next;
    }
    return new PackedTopics(packed.toBytes());
  }

  Topic get(int index) {
    if (index < 0 || index >= size()) {
      throw new NoSuchElementException();
    }
    // OpenJDK 17.0.15 miscompiles the clone of a range, which Topic.fromBytes would make.
    return new Decoder(bytes, index * Topic.BYTES, Topic.BYTES).topic();
  }

  @Override
  public boolean contains(@Nullable Object other) {
    if (!(other instanceof Topic topic)) {
      return false;
    }
    for (int low = 0, high = size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, topic);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return false;
  }

  /** Orders the one at an index against another. */
  private int compare(int index, Topic other) {
    int order = 0;
    for (int at = 0; at < Topic.BYTES && order == 0; at++) {
      order = (bytes[index * Topic.BYTES + at] & 0xff) - other.byteAt(at);
    }
    return order;
  }

  @Override
  public Iterator<Topic> iterator() {
    return IntStream.range(0, size()).mapToObj(this::get).iterator();
  }

  @Override
  public int size() {
    return bytes.length / Topic.BYTES;
  }

  @Override
  public @Nullable Comparator<? super Topic> comparator() {
    return null;
  }

  @Override
  public Topic first() {
    return get(0);
  }

  @Override
  public Topic last() {
    return get(size() - 1);
  }

  @Override
  public SortedSet<Topic> subSet(Topic from, Topic to) {
    return unpacked().subSet(from, to);
  }

  @Override
  public SortedSet<Topic> headSet(Topic to) {
    return unpacked().headSet(to);
  }

  @Override
  public SortedSet<Topic> tailSet(Topic from) {
    return unpacked().tailSet(from);
  }

  private SortedSet<Topic> unpacked() {
    return Collections.unmodifiableSortedSet(new TreeSet<>(this));
  }
}
