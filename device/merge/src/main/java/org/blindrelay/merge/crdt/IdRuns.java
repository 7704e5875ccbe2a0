package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.ChangeIds;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.Lines;
import org.blindrelay.merge.text.Alignment.Gap;
import org.jspecify.annotations.Nullable;

/** A list of {@link Ids}, which takes room only for each run of consecutive ones. */
public final class IdRuns {
  /** Consecutive ids, the first of which has this index in the list. */
  public record IdRange(int index, long first, int length) {
    public long end() {
      return first + length;
    }
  }

  private final List<IdRange> ranges = new ArrayList<>(1);
  private @Nullable NavigableMap<Long, IdRange> byId;
  private int size;

  public static IdRuns of(long first, int length) {
    return new IdRuns().add(first, length);
  }

  public IdRuns add(long first, int length) {
    IdRange last = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
    if (last != null && last.end() == first) {
      ranges.set(ranges.size() - 1, new IdRange(last.index, last.first, last.length + length));
    } else if (length > 0) {
      ranges.add(new IdRange(size, first, length));
    }
    size += length;
    byId = null;
    return this;
  }

  public IdRuns addAll(IdRuns other) {
    other.ranges.forEach(range -> add(range.first, range.length));
    return this;
  }

  public int size() {
    return size;
  }

  public List<IdRange> ranges() {
    return ranges;
  }

  public long get(int index) {
    IdRange range = ranges.get(rangeAt(index));
    return range.first + index - range.index;
  }

  /** Returns -1 if it is absent. */
  public int indexOf(long id) {
    Map.Entry<Long, IdRange> floor = byId().floorEntry(id);
    return floor == null || id >= floor.getValue().end()
        ? -1
        : floor.getValue().index + (int) (id - floor.getKey());
  }

  /** Where another list, which is not empty, lies in this one; or -1. */
  public int indexOf(IdRuns part) {
    int from = indexOf(part.get(0));
    return from >= 0 && slice(from, from + part.size).ranges.equals(part.ranges) ? from : -1;
  }

  /** The ids from one index up to another, or to the end if that comes first. */
  public IdRuns slice(int from, int to) {
    IdRuns part = new IdRuns();
    for (int i = rangeAt(from); i < ranges.size() && ranges.get(i).index < to; i++) {
      IdRange range = ranges.get(i);
      int start = Math.max(from - range.index, 0);
      part.add(range.first + start, Math.min(to - range.index, range.length) - start);
    }
    return part;
  }

  /** Where a later version of the list differs from this one, from the start. */
  public List<Gap> gapsTo(IdRuns later) {
    List<Gap> gaps = new ArrayList<>();
    int oldAt = 0;
    int newAt = 0;
    for (IdRange range : later.ranges) {
      Long floor = byId().floorKey(range.first);
      for (IdRange old : byId().subMap(floor == null ? range.first : floor, range.end()).values()) {
        long first = Math.max(old.first, range.first);
        long shared = Math.min(old.end(), range.end()) - first;
        int oldIndex = old.index + (int) (first - old.first);
        int newIndex = range.index + (int) (first - range.first);
        if (shared > 0 && oldIndex >= oldAt) {
          gaps.add(new Gap(oldAt, oldIndex - oldAt, newAt, newIndex - newAt));
          oldAt = oldIndex + (int) shared;
          newAt = newIndex + (int) shared;
        }
      }
    }
    gaps.add(new Gap(oldAt, size - oldAt, newAt, later.size - newAt));
    gaps.removeIf(gap -> gap.oldLength() == 0 && gap.newLength() == 0);
    return gaps;
  }

  /**
   * Names the ids by their changes' hashes, since nodes are numbered anew in each copy of a
   * document. Keystrokes in a line of changes need only the hash of the last.
   */
  public void write(Encoder out, History history) {
    for (IdRange range : ranges) {
      for (long first = range.first, end; first < range.end(); first = end) {
        end = Ids.isKeystroke(first) ? Math.min(lineEnd(first, history), range.end()) : range.end();
        out.varint(end - first).id(history.ids.id(Ids.node(end - 1))).varint(Ids.code(first));
      }
    }
    out.varint(0);
  }

  public static IdRuns read(Decoder in, History history) {
    IdRuns ids = new IdRuns();
    for (int length; (length = in.varint(Integer.MAX_VALUE)) > 0; ) {
      int last = history.ids.find(in.hash(), 0);
      check(last != ChangeIds.ABSENT, "it names a change that the document lacks");
      long first = Ids.of(last, in.varint());
      if (Ids.isKeystroke(first)) {
        lineUpTo(last, length, history).forEach(node -> ids.add(node, 1));
      } else {
        ids.add(first, length);
      }
    }
    return ids;
  }

  private static long lineEnd(long keystroke, History history) {
    Lines lines = history.graph.allLines();
    int line = lines.lineOf(Ids.node(keystroke));
    return (long) lines.firstNode(line) + lines.length(line);
  }

  private static Deque<Integer> lineUpTo(int last, int length, History history) {
    Deque<Integer> nodes = new ArrayDeque<>(List.of(last));
    while (nodes.size() < length) {
      int[] parents = history.graph.allLines().dependenciesOfNode(nodes.getFirst());
      check(parents.length == 1, "its keystrokes are not in a line");
      nodes.addFirst(parents[0]);
    }
    return nodes;
  }

  private NavigableMap<Long, IdRange> byId() {
    if (byId == null) {
      NavigableMap<Long, IdRange> index = new TreeMap<>();
      ranges.forEach(range -> index.put(range.first, range));
      byId = index;
    }
    return byId;
  }

  /** The last range that starts at or before this index, or 0. */
  private int rangeAt(int index) {
    int found =
        Collections.binarySearch(
            ranges, new IdRange(index, 0, 0), Comparator.comparingInt(IdRange::index));
    return found >= 0 ? found : Math.max(-found - 2, 0);
  }
}
