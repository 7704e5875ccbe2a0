package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.snapshot.Lazy;
import org.blindrelay.merge.text.Dispute;
import org.blindrelay.merge.text.Run;
import org.blindrelay.merge.text.Transcript;

/**
 * What examining a text's past merges has found, so that none is examined twice. Immutable.
 *
 * <p>A merge's disputes depend only on its own past, and one that was chosen or erased stays so.
 * Once every change has been examined, this is therefore a function of the set of changes, and can
 * be part of a snapshot. That holds only while the {@link Transcript} of past versions stays the
 * same: whoever changes that must start again from {@link #UNKNOWN}.
 */
final class PastDisputes {
  static final PastDisputes UNKNOWN = new PastDisputes(0, Lazy.of(List.of()));

  private static final int ENTRY_BYTES = 96;

  /** A dispute, by the ids of its first and last characters. */
  private record Entry(long first, long last, List<Editors> sides) {}

  /** The merges that changes below this node were made on have been examined. */
  final int examined;

  private final Lazy<List<Entry>> entries;

  private PastDisputes(int examined, Lazy<List<Entry>> entries) {
    this.examined = examined;
    this.entries = entries;
  }

  /** After examining all of a history. */
  static PastDisputes of(Collection<Dispute> disputes, Transcript transcript, History history) {
    List<Entry> entries = new ArrayList<>(disputes.size());
    for (Dispute dispute : disputes) {
      List<Editors> sides = new ArrayList<>(dispute.sides().size());
      dispute.sides().forEach(side -> sides.add(Editors.of(side)));
      entries.add(
          new Entry(transcript.idAt(dispute.from()), transcript.idAt(dispute.to() - 1), sides));
    }
    return new PastDisputes(history.size(), entries.isEmpty() ? UNKNOWN.entries : Lazy.of(entries));
  }

  static PastDisputes read(StateReader in) {
    boolean isEmpty = in.root.varint(1) == 0;
    return new PastDisputes(
        in.nodes, isEmpty ? UNKNOWN.entries : in.detail(detail -> readEntries(detail, in)));
  }

  private static List<Entry> readEntries(Decoder detail, StateReader in) {
    List<Entry> entries = new ArrayList<>();
    while (detail.remaining() > 0) {
      long first = in.id(detail);
      long last = in.id(detail);
      List<Editors> sides = new ArrayList<>(2);
      for (int left = detail.count(); left > 0; left--) {
        sides.add(Editors.read(detail, in));
      }
      check(sides.size() > 1 && sides.stream().noneMatch(Editors::isEmpty), "a side is missing");
      entries.add(new Entry(first, last, sides));
    }
    return entries;
  }

  void write(StateWriter out) {
    SortedSet<byte[]> sorted = new TreeSet<>(Comparator.comparing(ByteBuffer::wrap));
    for (Entry entry : entries.get()) {
      Encoder one = new Encoder();
      out.id(one, entry.first);
      out.id(one, entry.last);
      one.varint(entry.sides.size());
      entry.sides.forEach(side -> side.write(one, out.numbering));
      sorted.add(one.toBytes());
    }
    out.root.varint(sorted.isEmpty() ? 0 : 1);
    if (!sorted.isEmpty()) {
      out.detail(detail -> sorted.forEach(detail::raw));
    }
  }

  /** The disputes, at their present indexes. It drops what a false snapshot has made up. */
  List<Dispute> in(Transcript transcript, History history) {
    NavigableMap<Long, Integer> indexes = new TreeMap<>();
    for (Entry entry : entries.get()) {
      indexes.put(entry.first, -1);
      indexes.put(entry.last, -1);
    }
    for (Run run : indexes.isEmpty() ? List.<Run>of() : transcript.runs) {
      indexes
          .subMap(run.id, run.id + run.to - run.from)
          .replaceAll((id, unused) -> run.from + (int) (id - run.id));
    }
    List<Dispute> disputes = new ArrayList<>();
    for (Entry entry : entries.get()) {
      int from = indexes.getOrDefault(entry.first, -1);
      int to = indexes.getOrDefault(entry.last, -1) + 1;
      List<Frontier> sides = new ArrayList<>();
      entry.sides.forEach(side -> sides.add(side.toFrontier(history)));
      if (from >= 0 && from < to) {
        disputes.add(new Dispute(from, to, sides));
      }
    }
    return disputes;
  }

  long footprint() {
    long bytes = entries.unreadFootprint();
    for (Entry entry : entries.isRead() ? entries.get() : List.<Entry>of()) {
      bytes += ENTRY_BYTES + entry.sides.stream().mapToLong(Editors::footprint).sum();
    }
    return bytes;
  }
}
