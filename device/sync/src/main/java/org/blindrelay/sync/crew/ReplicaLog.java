package org.blindrelay.sync.crew;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.jspecify.annotations.Nullable;

/**
 * The end of one replica's log of one space, as a carrier lists it once for all its riders. Each
 * moves its own cursor along the ids that it holds. False ids leave a cursor that no true log
 * passes through, which the rider's own signed read then finds out.
 */
final class ReplicaLog {
  /** A cursor that is further behind is left to its owner's sync. */
  static final int MAX_IDS = 131_072;

  /** A rider's cursor may be of a log that has been replaced, and each try costs a round trip. */
  private static final int MAX_REFUSED_STARTS = 2;

  final Pull.Target target;
  final int node;
  private final TreeMap<Long, Cursor> earlierStarts = new TreeMap<>();
  private final List<Hash> ids = new ArrayList<>();
  private @Nullable Cursor end;
  private @Nullable Runnable done;
  private int refusedStarts;

  ReplicaLog(Pull.Target target, int node) {
    this.target = target;
    this.node = node;
  }

  /**
   * Moves a device's cursor over those ids that it holds, and returns how many are behind it now.
   */
  static int follow(Store store, Pull.Target target, long position, List<Hash> ids) {
    ReadMark mark = target.mark(store);
    long passed = mark == null ? -1 : mark.cursor().position() - position;
    if (mark == null || passed < 0 || passed >= ids.size()) {
      return ids.size();
    }
    SpaceStore stored = store.space(target.space());
    Cursor cursor = mark.cursor();
    int count = (int) passed;
    for (long held; count < ids.size() && (held = stored.heldPosition(ids.get(count))) != 0; ) {
      cursor = cursor.then(ids.get(count++));
      mark.listed().add(held);
    }
    if (count > passed) {
      stored.saveMark(target.source(), new ReadMark(cursor, mark.listed()));
    }
    return count;
  }

  private long start() {
    return end == null ? Long.MAX_VALUE : end.position() - ids.size();
  }

  /** Has the next reading begin no later than this. */
  void include(Cursor cursor) {
    if (cursor.position() < start()) {
      earlierStarts.putIfAbsent(cursor.position(), cursor);
    }
  }

  /** The ids after a position, as far as they are known. */
  List<Hash> after(long position) {
    long skipped = position - start();
    return skipped < 0 || skipped > ids.size() ? List.of() : ids.subList((int) skipped, ids.size());
  }

  /** Lists to the end of the log. {@code then} follows whatever comes of it. */
  void read(Round round, Runnable then) {
    done = then;
    refusedStarts = 0;
    listNext(round);
  }

  private void listNext(Round round) {
    earlierStarts.tailMap(start()).clear();
    Map.Entry<Long, Cursor> earlier = earlierStarts.pollFirstEntry();
    Cursor from = earlier != null ? earlier.getValue() : end;
    if (from == null || refusedStarts == MAX_REFUSED_STARTS) {
      stop();
      return;
    }
    Runnable reading = done;
    AtomicBoolean heard = new AtomicBoolean();
    round.calls.ask(
        Frame.newBuilder().setNode(node).setList(target.ask().addPlaces(Wire.place(from))),
        reply -> {
          if (done != null && done.equals(reading) && !heard.getAndSet(true)) {
            listed(round, from, reply);
          }
        });
  }

  private void listed(Round round, Cursor from, Frame reply) {
    Listing listing = reply.getListing();
    if (!reply.hasListing()) {
      stop();
    } else if (listing.getStatus() != Listing.Status.FOLLOWS) {
      refusedStarts++;
      listNext(round);
    } else {
      if (!from.equals(end)) {
        ids.clear();
      }
      List<Hash> page = Wire.listed(listing);
      Cursor reached = from;
      for (Hash id : page) {
        reached = reached.then(id);
      }
      ids.addAll(page);
      end = reached;
      if (listing.getMore() && !page.isEmpty() && ids.size() < MAX_IDS) {
        listNext(round);
      } else {
        stop();
      }
    }
  }

  /** Ends the reading, as when its node is unreachable. */
  void stop() {
    Runnable then = done;
    done = null;
    if (then != null) {
      then.run();
    }
  }
}
