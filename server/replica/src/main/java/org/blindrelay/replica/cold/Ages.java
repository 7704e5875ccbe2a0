package org.blindrelay.replica.cold;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;

/**
 * How far one space's log had come by which time, and how far it has been moved out. Items carry no
 * time that a replica could trust, and this costs nothing when they arrive.
 *
 * <p>Times are rounded up to the same steps in all spaces. So all that arrived together goes cold
 * together, and the segments that hold it are rewritten once.
 */
final class Ages {
  private static final int STEPS_PER_WAIT = 8;
  private static final long MIN_STEP_MILLIS = 200;
  private static final long MAX_STEP_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** The attachments up to this position have had their turn. */
  long moved;

  private final Store store;
  private final String row;
  private final NavigableMap<Long, Long> endByTime = new TreeMap<>();

  Ages(Store store, Hash space) {
    this.store = store;
    this.row = "cold/" + space;
    byte[] saved = store.meta(row);
    Decoder in = new Decoder(saved == null ? new byte[1] : saved);
    moved = in.varint();
    while (in.remaining() > 0) {
      endByTime.put(in.varint(), in.varint());
    }
  }

  static long stepMillis(ColdPolicy policy) {
    return Math.max(
        MIN_STEP_MILLIS, Math.min(MAX_STEP_MILLIS, policy.afterMillis() / STEPS_PER_WAIT));
  }

  /**
   * Notes the log's end, and returns the position up to which it is old enough. Each replica waits
   * a step longer than the one before it, and so finds the packs written.
   */
  long due(long end, ColdPolicy policy, int slot) {
    long now = policy.clock().getAsLong();
    long step = stepMillis(policy);
    long time = Math.floorDiv(now + step - 1, step) * step;
    endByTime.tailMap(time, false).clear(); // The clock went back.
    if (end > (endByTime.isEmpty() ? moved : endByTime.lastEntry().getValue())) {
      endByTime.put(time, end);
      save();
    }
    Map.Entry<Long, Long> old = endByTime.floorEntry(now - policy.afterMillis() - slot * step);
    return old == null ? moved : Math.min(end, old.getValue());
  }

  void passed(long position) {
    moved = position;
    endByTime.values().removeIf(end -> end <= moved);
    save();
  }

  private void save() {
    Encoder out = new Encoder().varint(moved);
    endByTime.forEach((time, end) -> out.varint(time).varint(end));
    store.engine().write(store.putMeta(Batch.recomputable(), row, out.toBytes()));
  }
}
