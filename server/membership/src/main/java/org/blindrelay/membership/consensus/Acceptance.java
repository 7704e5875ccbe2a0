package org.blindrelay.membership.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Pledge;
import org.blindrelay.wire.control.Seating;
import org.blindrelay.wire.control.Turn;
import org.jspecify.annotations.Nullable;

/**
 * What one voter has promised and accepted, and the sitting that it is in. Every change is on disk
 * before the method returns. It is never in a sitting below its promise, or in one with a member
 * that it knows to have been succeeded by another process.
 */
final class Acceptance {
  private final ConsensusStorage consensusStorage;
  private Pledge pledge;
  private @Nullable ConsensusGroup sitting;

  Acceptance(ConsensusStorage consensusStorage) {
    this.consensusStorage = consensusStorage;
    this.pledge = consensusStorage.load();
    leave();
  }

  Map<Integer, Turn> turns() {
    return pledge.getTurnsMap();
  }

  Turn turn(int node) {
    return pledge.getTurnsOrDefault(node, Turn.getDefaultInstance());
  }

  long promised() {
    return pledge.getPromised();
  }

  /** While it sits, this is only what the sitting started from. */
  Accepted accepted() {
    return pledge.getAccepted();
  }

  Seating seating() {
    return pledge.getSeating();
  }

  @Nullable ConsensusGroup sitting() {
    return sitting;
  }

  Pledge.Builder show() {
    return pledge.toBuilder().clearSeating();
  }

  /** Keeps the highest turn of each voter. A number belongs to the first process recorded. */
  void merge(Map<Integer, Turn> theirs) {
    Map<Integer, Turn> higher = new HashMap<>(theirs);
    higher.entrySet().removeIf(one -> one.getValue().getNumber() <= turn(one.getKey()).getNumber());
    if (!higher.isEmpty()) {
      save(pledge.toBuilder().putAllTurns(higher));
      if (!areCurrent(seating().getMembersMap())) {
        leave();
      }
    }
  }

  boolean areCurrent(Map<Integer, Turn> members) {
    return members.entrySet().stream().allMatch(one -> one.getValue().equals(turn(one.getKey())));
  }

  void promise(long ballot) {
    if (ballot > promised()) {
      leave();
      save(pledge.toBuilder().setPromised(ballot));
    }
  }

  /** Takes over what another voter holds, in case this one once held it too. */
  void inherit(Pledge other) {
    promise(other.getPromised());
    if (ConfigStateMachine.RECENCY.compare(other.getAccepted(), accepted()) > 0) {
      save(pledge.toBuilder().setAccepted(other.getAccepted()));
    }
  }

  void sit(Seating seating, Consumer<ClusterConfig> decided) {
    leave();
    save(
        pledge.toBuilder()
            .setSeating(seating)
            .setAccepted(new ConfigStateMachine(seating).accepted(0, 0)));
    sitting = consensusStorage.open(seating, decided);
  }

  void leave() {
    close();
    if (pledge.hasSeating()) {
      save(pledge.toBuilder().setAccepted(consensusStorage.read(seating())).clearSeating());
    }
  }

  void close() {
    ConsensusGroup open = sitting;
    sitting = null;
    if (open != null) {
      open.close();
    }
  }

  private void save(Pledge.Builder next) {
    consensusStorage.save(next.build());
    pledge = next.build();
  }
}
