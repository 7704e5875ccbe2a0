package org.blindrelay.membership.trust;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;

/**
 * What a node's folder says of the one store that belongs to it.
 *
 * @param node the node's number, by which it is known once the map has later keys for it
 * @param id the one that the store is labelled with
 * @param usedConfirmation the time of the last confirmation under which the store has caught up
 * @param backup what a restored store knew when it was backed up
 */
public record OwnStore(int node, long id, State state, long usedConfirmation, Backup backup) {
  /** The nodes that had left, and the partitions of which the node was a replica. */
  public record Backup(List<Integer> gone, List<Integer> held) {
    public static final Backup NONE = new Backup(List.of(), List.of());

    public static Backup of(int node, ClusterMap map) {
      return new Backup(
          IntStream.range(0, map.nodes().size()).filter(map::isGone).boxed().toList(),
          IntStream.range(0, map.partitions().size())
              .filter(partition -> map.partitions().get(partition).replicas().contains(node))
              .boxed()
              .toList());
    }
  }

  /** Any state but the first ends once the node has caught up everywhere. */
  public enum State {
    /** It is not known to lack anything that the node has signed for. */
    WHOLE,
    /** It was made in place of a missing one, or for a node that was added. */
    EMPTY,
    /** It came from a backup, or was found in place of the node's own. */
    RESTORED,
    /** It has lost rows that it had fsynced. */
    DAMAGED
  }

  public OwnStore(int node, long id, State state) {
    this(node, id, state, 0, Backup.NONE);
  }

  OwnStore in(State next) {
    return new OwnStore(node, id, next, usedConfirmation, backup);
  }

  /** Whether it may know nothing of what the node did before. */
  public boolean isReplacement() {
    return state == State.EMPTY || state == State.RESTORED;
  }
}
