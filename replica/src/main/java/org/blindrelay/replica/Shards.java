package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Engine;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.NodeStatus;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Refusal;

/** Hands each frame to the shard that owns its partition. Thread-safe once opened. */
final class Shards {
  private final Node.Config config;
  private final Node.Environment environment;
  private final List<Shard> shards = new ArrayList<>();
  private final Map<Integer, Shard> owners = new HashMap<>();
  private final AtomicInteger voting = new AtomicInteger();

  Shards(Node.Config config, Node.Environment environment) {
    this.config = config;
    this.environment = environment;
  }

  void open(Engine engine, BiConsumer<Integer, Frame> sendToPeer) {
    long process = environment.random().nextLong();
    Shard.Host host =
        new Shard.Host(config, process, environment.events(), sendToPeer, this::votes);
    environment.shards().forEach(loop -> shards.add(new Shard(host, loop, engine)));
    for (int partition = 0; partition < config.map().partitions().size(); partition++) {
      if (config.map().partitions().get(partition).replicas().contains(config.self())) {
        Shard owner = shards.get(owners.size() % shards.size());
        owners.put(partition, owner);
        owner.open(partition);
      }
    }
  }

  void start() {
    shards.forEach(Shard::start);
  }

  private void votes() {
    if (voting.incrementAndGet() == owners.size()) {
      environment.events().log("caught up, and voting in all " + owners.size() + " partitions");
    }
  }

  /** Takes a frame from an authenticated node, which may be this one. */
  void dispatch(Frame frame, Consumer<Frame> back) {
    Consumer<Frame.Builder> reply =
        builder ->
            back.accept(
                builder.setRequest(frame.getRequest()).setSession(frame.getSession()).build());
    try {
      if (frame.hasReplica()) {
        owner(frame.getReplica().getPartition()).offer(frame, reply);
      } else if (frame.hasRead()) {
        splitRead(frame.getRead())
            .forEach((shard, read) -> shard.offer(frame.toBuilder().setRead(read).build(), reply));
      } else if (frame.hasRelease()) {
        shards.forEach(shard -> shard.offer(frame, unused -> {}));
      } else if (frame.hasInspect() && frame.getInspect().getSpace().isEmpty()) {
        reply.accept(Frame.newBuilder().setNodeStatus(status()));
      } else if (frame.hasInspect()) {
        owner(Shard.spaceOf(frame))
            .offer(frame, found -> reply.accept(found.mergeNodeStatus(status())));
      } else {
        check(frame.hasPut() || Responder.serves(frame), "a node does not take this frame");
        owner(Shard.spaceOf(frame)).offer(frame, reply);
      }
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage())));
    }
  }

  boolean votesEverywhere() {
    NodeStatus status = status();
    return status.getVoting() == status.getPartitions();
  }

  private NodeStatus status() {
    return NodeStatus.newBuilder().setPartitions(owners.size()).setVoting(voting.get()).build();
  }

  private Map<Shard, Read.Builder> splitRead(Read read) {
    Map<Shard, Read.Builder> reads = new LinkedHashMap<>();
    for (Ask ask : read.getAsksList()) {
      Shard owner = owner(Wire.hash(ask.getSpace()));
      reads.computeIfAbsent(owner, unused -> read.toBuilder().clearAsks()).addAsks(ask);
    }
    return reads;
  }

  private Shard owner(Hash space) {
    return owner(config.map().partitionNumber(space));
  }

  private Shard owner(int partition) {
    Shard owner = owners.get(partition);
    if (owner == null) {
      throw new FormatException("this node is no replica of partition " + partition);
    }
    return owner;
  }
}
