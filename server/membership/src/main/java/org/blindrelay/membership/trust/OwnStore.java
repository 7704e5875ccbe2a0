package org.blindrelay.membership.trust;

import java.util.List;

/**
 * What a node's folder says of the one store that belongs to it.
 *
 * @param node the node's number, by which it is known once the map has later keys for it
 * @param id the one that the store is labelled with
 * @param usedConfirmation the time of the last confirmation under which the store has caught up
 * @param gone the nodes that had left when a restored store's backup was made
 */
public record OwnStore(int node, long id, State state, long usedConfirmation, List<Integer> gone) {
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

  public OwnStore {
    gone = List.copyOf(gone);
  }

  public OwnStore(int node, long id, State state) {
    this(node, id, state, 0, List.of());
  }

  OwnStore in(State next) {
    return new OwnStore(node, id, next, usedConfirmation, gone);
  }

  /** Whether it may know nothing of what the node did before. */
  public boolean isReplacement() {
    return state == State.EMPTY || state == State.RESTORED;
  }
}
