package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.cold.ColdTier;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Growth;
import org.blindrelay.wire.Handover;
import org.blindrelay.wire.ReplicaHeader;

/**
 * A replica's dealings with nodes that are no members: it takes in whatever their {@link Leftover}
 * copies hold. What it has read counts for one epoch, in which such a copy gains only the replicas'
 * own erasures.
 */
final class HandoffReceiver {
  private final Replica replica;
  private final Map<Integer, Follower> reading = new TreeMap<>();
  private final Set<Integer> read = new HashSet<>();

  /** The process behind each node's last offer. Another may have another disk. */
  private final Map<Integer, Long> offers = new HashMap<>();

  HandoffReceiver(Replica replica) {
    this.replica = replica;
  }

  /** Takes an outsider's offer, or its reply to a request. */
  void fromOutsider(Frame frame, Consumer<Frame.Builder> reply) {
    ReplicaHeader header = frame.getReplica();
    int node = header.getOutsider();
    if (!frame.hasHandover()) {
      if (!frame.hasFollow()) {
        replica.shard.calls.deliver(frame);
      }
    } else if (frame.getHandover().getErasuresCount() > 0) {
      replica.shard.refusing(() -> sendErasures(frame, reply), refusal -> {});
    } else if (replica.isVoting() && isOutsider(node)) {
      Long before = offers.put(node, header.getProcess());
      if (before == null || before != header.getProcess()) {
        forget(node);
      }
      boolean taken = hasRead(node);
      if (taken || !replica.shard.disk.hasRoom()) {
        boolean lacking = taken && replica.isLacking();
        Handover.Builder answer = Handover.newBuilder().setFull(!taken).setLacking(lacking);
        if (lacking) {
          nameLacked(answer);
        }
        reply.accept(replyTo(frame).setHandover(answer));
        if (lacking) {
          forget(node); // If it offers again, it may be able to read more.
        }
      }
    }
  }

  private void sendErasures(Frame question, Consumer<Frame.Builder> reply) {
    if (isOutsider(question.getReplica().getOutsider())) {
      Handover answer = LeftoverErasures.answer(replica.verifiedStore, question.getHandover());
      // An empty one would say that the copy is taken.
      if (answer.getErasuresCount() > 0) {
        reply.accept(replyTo(question).setHandover(answer));
      }
    }
  }

  private Frame.Builder replyTo(Frame request) {
    return Frame.newBuilder().setReplica(request.getReplica().toBuilder().setSlot(replica.slot()));
  }

  /** Names all or nothing, since the outsider takes what is not named to be here. */
  private void nameLacked(Handover.Builder answer) {
    List<Store.Damage> all = replica.verifiedStore.store().damage(Follower.MAX_REPAIRS + 1);
    if (all.size() <= Follower.MAX_REPAIRS) {
      for (Store.Damage one : all) {
        Growth.Space lacked =
            Growth.Space.newBuilder()
                .setSpace(Wire.bytes(one.space()))
                .setIds(Wire.bytes(one.id()))
                .build();
        answer.addLacked(lacked);
        ColdTier tier = replica.shard.cold;
        if (tier != null
            && new ColdParts(replica.verifiedStore.store(), one.space()).isLost(one.id())) {
          answer.addLackedInPacks(lacked).setColdTier(tier.id());
        }
      }
    }
  }

  /** Starts to read whatever any outsider has, and returns those that it has yet to finish. */
  List<Integer> readAll() {
    new ArrayList<>(reading.keySet())
        .stream().filter(node -> !isOutsider(node)).forEach(this::forget);
    List<Integer> left = new ArrayList<>();
    for (int node = 0; node < map().nodes().size(); node++) {
      if (isOutsider(node) && !hasRead(node)) {
        left.add(node);
      }
    }
    return left;
  }

  /** If not, it starts to. */
  private boolean hasRead(int node) {
    if (!read.contains(node) && !reading.containsKey(node)) {
      Follower follower = Follower.ofOutsider(replica, node, map().nodes().get(node).key());
      reading.put(node, follower);
      follower.poll();
      watch(node, follower);
    }
    return read.contains(node);
  }

  private void watch(int node, Follower follower) {
    if (!follower.equals(reading.get(node))) {
      return;
    }
    if (follower.isCaughtUp()) {
      Runnable done =
          () -> {
            if (follower.equals(reading.get(node))) {
              forget(node);
              read.add(node);
            }
          };
      // It may have the only sound copy of something that is listed here.
      new LastRepairs(replica.verifiedStore.store(), replica.shard.loop, List.of(follower), done)
          .start();
    } else if (isOutsider(node)) {
      replica.after(Follower.RETRY_MILLIS, () -> watch(node, follower));
    } else {
      forget(node);
    }
  }

  private boolean isOutsider(int node) {
    return node >= 0
        && node < map().nodes().size()
        && !map().isGone(node)
        && !replica.quorums().members().contains(node);
  }

  private ClusterMap map() {
    return replica.shard.seats.map();
  }

  private void forget(int node) {
    read.remove(node);
    Follower follower = reading.remove(node);
    if (follower != null) {
      follower.stop();
    }
  }

  /** The epoch is over. */
  void clear() {
    new ArrayList<>(reading.keySet()).forEach(this::forget);
    read.clear();
    offers.clear();
  }
}
