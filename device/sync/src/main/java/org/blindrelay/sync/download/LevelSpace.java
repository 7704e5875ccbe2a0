package org.blindrelay.sync.download;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.ReadMark;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Round;
import org.jspecify.annotations.Nullable;

/**
 * A space in which empty listings would leave a sync nothing to do. All that the device holds of it
 * is saved and proved, and the replicas that it has read furthest have each listed all of that.
 *
 * @param length of the device's own log
 * @param position how far those replicas have been read
 * @param cursors by slot, or null at any other replica
 */
public record LevelSpace(
    Hash id, boolean inFull, long length, long position, List<@Nullable Cursor> cursors) {

  /** Null unless the space is level with a quorum. */
  static @Nullable LevelSpace of(Round round, Hash space, @Nullable Topic topic) {
    SyncHost host = round.host;
    long length = host.verifiedStore().store().space(space).end().position();
    ReplicaCursors replicas = new ReplicaCursors(round, space, topic);
    long position = replicas.furthest();
    List<@Nullable Cursor> cursors = new ArrayList<>();
    for (int slot = 0; slot < round.replicas(space).size(); slot++) {
      ReadMark mark = replicas.mark(slot);
      cursors.add(
          mark != null && mark.cursor().position() == position && mark.listed().size() == length
              ? mark.cursor()
              : null);
    }
    boolean isLevel =
        length > 0
            && !host.following().coverage().isJoining(space)
            && host.following().ahead().wanted(space).isEmpty()
            && !host.following().ahead().exceedsLog(space)
            && (topic != null
                || (position == length && !host.following().coverage().isBehind(space)))
            && round.quorums(space).canForm(slot -> cursors.get(slot) != null)
            && host.outbox().saved().vouched(space).size() == length
            && host.outbox().receipts().proved.unprovedHeads(space, replicas.listed()).isEmpty();
    return isLevel ? new LevelSpace(space, topic == null, length, position, cursors) : null;
  }

  /** A bit for each slot that has a cursor. */
  int slots() {
    int slots = 0;
    for (int slot = 0; slot < cursors.size(); slot++) {
      slots |= cursors.get(slot) == null ? 0 : 1 << slot;
    }
    return slots;
  }
}
