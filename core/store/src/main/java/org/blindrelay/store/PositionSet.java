package org.blindrelay.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;

/** A set of positions in an arrival log. Its size in memory and on disk follows its gaps. */
public final class PositionSet {
  /** The last position of each run, by its first. Runs neither overlap nor touch. */
  private final TreeMap<Long, Long> runs = new TreeMap<>();

  /** The positions from 1 to {@code last}, but for some. */
  public static PositionSet upTo(long last, PositionSet except) {
    PositionSet set = new PositionSet();
    long next = 1;
    for (Map.Entry<Long, Long> run : except.runs.headMap(last, true).entrySet()) {
      set.add(next, run.getKey() - 1);
      next = run.getValue() + 1;
    }
    set.add(next, last);
    return set;
  }

  public void add(long position) {
    add(position, position);
  }

  private void add(long first, long last) {
    if (first > last) {
      return;
    }
    Map.Entry<Long, Long> before = runs.floorEntry(first);
    long from = before != null && before.getValue() >= first - 1 ? before.getKey() : first;
    Map<Long, Long> joined = runs.subMap(from, true, last + 1, true);
    long to = last;
    for (long end : joined.values()) {
      to = Math.max(to, end);
    }
    joined.clear();
    runs.put(from, to);
  }

  public void addAll(PositionSet other) {
    other.runs.forEach(this::add);
  }

  public boolean contains(long position) {
    Map.Entry<Long, Long> run = runs.floorEntry(position);
    return run != null && run.getValue() >= position;
  }

  /** The lowest position of a set that has any. */
  public long first() {
    return runs.firstKey();
  }

  public long size() {
    long size = 0;
    for (Map.Entry<Long, Long> run : runs.entrySet()) {
      size += run.getValue() - run.getKey() + 1;
    }
    return size;
  }

  /** Takes a run's first position and its length. */
  public interface RunVisitor {
    void run(long first, int count);
  }

  public void forEachRun(RunVisitor visitor) {
    runs.forEach((first, last) -> visitor.run(first, Math.toIntExact(last - first + 1)));
  }

  /** In ascending order. */
  public List<Long> toList() {
    List<Long> positions = new ArrayList<>();
    runs.forEach(
        (first, last) -> {
          for (long position = first; position <= last; position++) {
            positions.add(position);
          }
        });
    return positions;
  }

  /** Writes, for each run, the gap before it and its length. */
  Encoder encode(Encoder out) {
    long next = 1;
    for (Map.Entry<Long, Long> run : runs.entrySet()) {
      out.varint(run.getKey() - next).varint(run.getValue() - run.getKey() + 1);
      next = run.getValue() + 1;
    }
    return out;
  }

  /** Reads all that is left. */
  static PositionSet decode(Decoder in) {
    PositionSet set = new PositionSet();
    for (long next = 1; in.remaining() > 0; ) {
      long first = next + in.varint();
      next = first + in.varint();
      set.add(first, next - 1);
    }
    return set;
  }
}
