package org.blindrelay.merge.undo;

import static org.blindrelay.format.FormatException.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.IdRuns.IdRange;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.graph.History;

/**
 * Links the rows, characters and writes that a device's undos made to those that they are copies
 * of. So an edit can still be found, and undone, after a later edit of its place was undone.
 *
 * <p>A <i>route</i> is a {@link Path} that names each row by its original, so a copy has the route
 * of its original. A row's id is linked at its list's route.
 */
final class Originals {
  /** By route and by the first of some consecutive copies. */
  private final Map<Path, NavigableMap<Long, IdRuns>> links = new HashMap<>();

  /** Takes what a {@link LinkWriter} wrote. Those of earlier undos must come first. */
  void add(byte[] written, History history) {
    Decoder in = new Decoder(written);
    read(in, Path.ROOT, history);
    in.finish();
  }

  private void read(Decoder in, Path route, History history) {
    for (int tag; (tag = in.varint(LinkWriter.ROW)) != LinkWriter.END; ) {
      switch (tag) {
        case LinkWriter.LINK -> link(route, IdRuns.read(in, history), IdRuns.read(in, history));
        case LinkWriter.MEMBER -> read(in, route.key(in.string()), history);
        default -> {
          IdRuns row = IdRuns.read(in, history);
          check(row.size() == 1, "a row has no id");
          read(in, route.item(of(route, row.get(0))), history);
        }
      }
    }
  }

  private void link(Path route, IdRuns copies, IdRuns sources) {
    check(copies.size() == sources.size(), "a copy has no original");
    IdRuns originals = of(route, sources);
    for (IdRange range : copies.ranges()) {
      links
          .computeIfAbsent(route, unused -> new TreeMap<>())
          .put(range.first(), originals.slice(range.index(), range.index() + range.length()));
    }
  }

  /** The original of an id, which is the id itself unless it is a copy. */
  long of(Path route, long id) {
    return links.containsKey(route) ? of(route, IdRuns.of(id, 1)).get(0) : id;
  }

  IdRuns of(Path route, IdRuns ids) {
    NavigableMap<Long, IdRuns> here = links.get(route);
    if (here == null) {
      return ids;
    }
    IdRuns originals = new IdRuns();
    for (IdRange range : ids.ranges()) {
      for (long id = range.first(); id < range.end(); ) {
        IdRuns next = startOf(id, (int) (range.end() - id), here);
        originals.addAll(next);
        id += next.size();
      }
    }
    return originals;
  }

  /** The originals of some consecutive ids, as far as one link or the lack of any reaches. */
  private static IdRuns startOf(long first, int length, NavigableMap<Long, IdRuns> links) {
    Map.Entry<Long, IdRuns> link = links.floorEntry(first);
    if (link != null && first - link.getKey() < link.getValue().size()) {
      int from = (int) (first - link.getKey());
      return link.getValue().slice(from, from + length);
    }
    Long next = links.higherKey(first);
    return IdRuns.of(first, next == null ? length : (int) Math.min(length, next - first));
  }
}
