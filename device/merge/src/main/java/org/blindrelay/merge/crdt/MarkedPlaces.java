package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;

/** Places that changes have marked, each until a change that saw its mark overwrites it. */
public class MarkedPlaces {
  public static final int ENTRY_BYTES = 192;

  private record Entry(int node, Path place) {}

  /** Replaced, never modified. */
  private List<Entry> entries = List.of();

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public Set<Path> places() {
    Set<Path> places = new HashSet<>();
    entries.forEach(entry -> places.add(entry.place));
    return places;
  }

  /** The changes that marked them. */
  public IntStream markers() {
    return entries.stream().mapToInt(Entry::node).distinct();
  }

  void add(Path place, Context context) {
    Entry entry = new Entry(context.node, place);
    if (!entries.contains(entry)) {
      List<Entry> old = entries;
      entries = new ArrayList<>(old);
      entries.add(entry);
      context.onUndo(() -> entries = old);
    }
  }

  /** Forgets those at or below a place that a change overwrites. */
  void settle(Path cleared, Context context) {
    if (!entries.isEmpty() && cleared.length > 0) {
      forgetSeen(place -> place.prefix(cleared.length).equals(cleared), context);
    }
  }

  void forgetSeen(Predicate<Path> places, Context context) {
    List<Entry> old = entries;
    entries = new ArrayList<>(old);
    entries.removeIf(entry -> places.test(entry.place) && context.saw(entry.node));
    context.onUndo(() -> entries = old);
  }

  long footprint() {
    long bytes = 0;
    for (Entry entry : entries) {
      for (Path step = entry.place; step.length > 0; step = step.prefix(step.length - 1)) {
        bytes += ENTRY_BYTES + (step.key == null ? 0 : Footprint.of(step.key));
      }
    }
    return bytes;
  }

  /** Sorted by their bytes, which no order of arrival changes. */
  void write(StateWriter out) {
    List<byte[]> encoded = new ArrayList<>();
    for (Entry entry : entries) {
      Encoder one = new Encoder().varint(out.numbering.of(entry.node));
      one.varint(entry.place.length);
      for (int steps = 1; steps <= entry.place.length; steps++) {
        Path step = entry.place.prefix(steps);
        if (step.key == null) {
          out.id(one.varint(0), step.item);
        } else {
          one.varint(1).string(step.key);
        }
      }
      encoded.add(one.toBytes());
    }
    encoded.sort(Comparator.comparing(ByteBuffer::wrap));
    out.root.varint(encoded.size());
    encoded.forEach(out.root::raw);
  }

  void readFrom(StateReader in) {
    entries = new ArrayList<>();
    for (int left = in.root.count(); left > 0; left--) {
      int node = in.node(in.root);
      Path place = Path.ROOT;
      for (int steps = in.root.varint(Json.MAX_DEPTH); steps > 0; steps--) {
        in.count(ENTRY_BYTES);
        place = in.root.varint(1) == 0 ? place.item(in.id(in.root)) : place.key(in.root.string());
      }
      check(place.prefix(1).key != null, "a path does not start with a key");
      entries.add(new Entry(node, place));
    }
  }
}
