package org.blindrelay.client.sync;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/**
 * Decides when one sync compares trees although its cursors hold. A cursor says what is new, but
 * not what either side lacks: a host may have dropped an acked item before logging it, or hidden
 * one while trees were compared. Either shows, for free, as logs of different lengths.
 */
final class Audits {
  private static final int PREFIX = 'r';
  private static final int STRAY_CACHES = 2;

  private final Engine engine;

  /** The spaces to compare, each with the caches found so far that only this device has. */
  private final Map<Hash, Set<Hash>> due = new HashMap<>();

  private final Set<Hash> compared = new HashSet<>();

  Audits(Engine engine) {
    this.engine = engine;
  }

  boolean isDue(Hash space) {
    return due.containsKey(space);
  }

  /** Has a space compared until its next {@link #review}, whatever the logs' lengths. */
  void demand(Hash space) {
    due.putIfAbsent(space, new HashSet<>());
  }

  /** A cache cannot be uploaded again, so it must not set off every later sync's audit. */
  void foundStrayCache(Hash space, Hash item) {
    due.getOrDefault(space, new HashSet<>()).add(item);
  }

  /**
   * Takes in a completed download, and returns whether the space must be compared.
   *
   * @param surplus how much longer this device's log was, when it asked, than the quorum's longer
   * @param lacksSome whether its log is shorter than that even now
   */
  boolean review(Hash space, long surplus, boolean lacksSome) {
    if (surplus <= 0 && !lacksSome && !isDue(space)) {
      return false;
    }
    byte[] key = new Encoder().u8(PREFIX).u8(STRAY_CACHES).id(space).toBytes();
    byte[] row = engine.get(PRIVATE, key);
    long known = row == null ? 0 : new Decoder(row).varint();
    Set<Hash> found = due.remove(space);
    long strays = found != null ? found.size() : known;
    if (strays != known) {
      engine.write(Batch.recomputable().put(PRIVATE, key, new Encoder().varint(strays).toBytes()));
    }
    // A surplus may be an item that is still on its way to these two, so one look is enough.
    if (lacksSome || (surplus > strays && compared.add(space))) {
      due.put(space, new HashSet<>());
    }
    return isDue(space);
  }
}
