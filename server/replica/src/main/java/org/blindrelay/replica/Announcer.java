package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Growth;

/**
 * Tells a voting replica's peers which items it has gained, from memory, so that they need not keep
 * asking for its feed.
 *
 * <p>This is only a hint: no cursor moves and no vote is cast on its word. Announcements are
 * numbered, and a follower that misses one reads the feed.
 */
final class Announcer {
  /** All of a node's replicas keep the same beat, so that one frame carries them to a peer. */
  private static final int BEAT_MILLIS = 2000;

  /** A replica with nothing new speaks on fewer beats. Less than the time that a follower rests. */
  private static final int QUIET_MILLIS = 4000;

  /** Past this many, the peers are left to read the feed. */
  private static final int MAX_IDS = 2048;

  private final Replica replica;
  private final Map<Hash, List<Hash>> gained = new LinkedHashMap<>();
  private int ids;
  private long serial;

  Announcer(Replica replica) {
    this.replica = replica;
  }

  void start() {
    long now = replica.shard.loop.nowMillis();
    long beatAt = now + BEAT_MILLIS - Math.floorMod(now, BEAT_MILLIS);
    replica.after(
        beatAt - now,
        () -> {
          if (ids > 0 || beatAt % QUIET_MILLIS == 0) {
            announce();
          }
          start();
        });
  }

  void added(Item item) {
    if (replica.isVoting() && ++ids <= MAX_IDS) {
      gained.computeIfAbsent(item.space(), unused -> new ArrayList<>()).add(item.id());
    }
  }

  private void announce() {
    Growth.Builder growth =
        Growth.newBuilder()
            .setSerial(++serial)
            .setFeedEnd(replica.verifiedStore.store().feedEnd())
            .setMore(ids > MAX_IDS);
    gained.forEach(
        (space, items) ->
            growth.addSpaces(
                Growth.Space.newBuilder().setSpace(Wire.bytes(space)).setIds(Wire.bytes(items))));
    gained.clear();
    ids = 0;
    replica.announce(growth.build());
  }
}
