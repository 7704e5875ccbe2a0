package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's logs in the order on which all their readers rely: each item after its needs.
 *
 * <p>A need that no replica can supply is a <em>hole</em>. It is noted before the item that needs
 * it is stored. If it comes after all, it is at the end of the log, and must be moved to its place.
 */
public final class LogOrder {
  private final Store store;
  private final Engine engine;

  public LogOrder(Store store) {
    this.store = store;
    this.engine = store.engine();
  }

  /** Notes that an item is about to be stored without this need. */
  public void await(Hash space, Hash need) {
    engine.write(new Batch().put(INDEX, key(space).id(need).toBytes(), new byte[0]));
  }

  /** Whether each stored item of the space has all its needs before it. */
  public boolean isWhole(Hash space) {
    List<byte[]> holes = new ArrayList<>();
    engine.scan(INDEX, key(space).toBytes(), (key, value) -> !holes.add(key));
    return holes.isEmpty();
  }

  /** The spaces in which an awaited item has come. */
  public Set<Hash> outOfOrder() {
    Set<Hash> spaces = new LinkedHashSet<>();
    byte[] prefix = store.key(Row.AWAITED).toBytes();
    engine.scan(
        INDEX,
        prefix,
        (key, value) -> {
          Decoder in = Store.rest(key, prefix);
          Hash space = in.hash();
          if (store.space(space).holds(in.hash())) {
            spaces.add(space);
          }
          return true;
        });
    return spaces;
  }

  /**
   * Moves each item that lies after one that needs it, and notes the holes that are left. The
   * positions that the space's {@link ReadMark}s list move with their items.
   *
   * @param needsAt the needs of the item at a position, or null if it is damaged
   * @param beforeMoving drops whatever else names positions in this log
   * @return whether any item moved
   */
  public boolean mend(Hash id, LongFunction<@Nullable List<Hash>> needsAt, Runnable beforeMoving) {
    SpaceStore space = store.space(id);
    Batch batch = new Batch();
    batch.deleteAll(engine, INDEX, key(id).toBytes());
    List<LogEntry> rest = new ArrayList<>();
    BitSet placed = new BitSet();
    Deque<Long> path = new ArrayDeque<>();
    long kept = 0;
    for (int next = 1; next <= space.end().position(); next = placed.nextClearBit(next)) {
      for (path.push((long) next); !path.isEmpty(); ) {
        long position = path.element();
        long late = 0;
        List<Hash> needs = needsAt.apply(position);
        if (needs == null) {
          // Its needs may be late too, so the log is read again once it has been mended.
          batch.put(INDEX, key(id).id(space.entry(position).id()).toBytes(), new byte[0]);
        }
        for (Hash need : needs == null ? List.<Hash>of() : needs) {
          long at = space.position(need);
          if (at == 0) {
            batch.put(INDEX, key(id).id(need).toBytes(), new byte[0]);
          } else if (!placed.get(Math.toIntExact(at))) {
            late = at;
          }
        }
        if (late != 0) {
          path.push(late); // An id covers the needs, so there is no cycle.
        } else if (rest.isEmpty() && position == kept + 1) {
          kept++;
          placed.set(Math.toIntExact(path.pop()));
        } else {
          rest.add(space.entry(position));
          placed.set(Math.toIntExact(path.pop()));
        }
      }
    }
    if (!rest.isEmpty()) {
      beforeMoving.run();
      store.countMendedLog();
      space.tree(); // It goes by the log, so it must not lag.
      moveMarks(space, kept, rest, batch);
      space.rewriteLog(kept == 0 ? Cursor.START : space.entry(kept).after(), rest, batch);
    } else if (!batch.writes().isEmpty()) {
      engine.write(batch);
    }
    return !rest.isEmpty();
  }

  private void moveMarks(SpaceStore space, long kept, List<LogEntry> rest, Batch batch) {
    engine.scan(
        INDEX,
        space.key(Row.CURSOR).toBytes(),
        (key, value) -> {
          ReadMark mark = ReadMark.decode(value);
          PositionSet listed = PositionSet.upTo(kept, PositionSet.upTo(kept, mark.listed()));
          for (int i = 0; i < rest.size(); i++) {
            if (mark.listed().contains(rest.get(i).position())) {
              listed.add(kept + 1 + i);
            }
          }
          batch.put(INDEX, key, new ReadMark(mark.cursor(), listed).encode());
          return true;
        });
  }

  private Encoder key(Hash space) {
    return store.key(Row.AWAITED).id(space);
  }
}
