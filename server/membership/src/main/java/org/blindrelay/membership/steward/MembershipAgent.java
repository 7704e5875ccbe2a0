package org.blindrelay.membership.steward;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.membership.link.Callee;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.wire.control.CharterUpdate;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Note;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in membership, on a loop of its own and off the data path. It answers surveys,
 * keeps its charter current, and votes while the charter says so. A node that serves and is no
 * voter starts no call.
 */
public final class MembershipAgent implements Callee.Service {
  private static final long CHECK_MILLIS = 5000;

  /** The process that the steward is part of. */
  public interface Host {
    /** The lag takes a question to each shard, so only the operator is told it. */
    Condition.Builder condition(boolean withLag);

    /** Whether the node holds partitions, and votes in all of them. */
    boolean isServing();

    /** Makes the keys that the node will take up once the map names them. */
    Keys makeKeys();

    /** The same, but never keys that it made earlier. */
    Keys makeUnusedKeys();

    /** Whether the node lacks its store, or has one that has yet to catch up after such a loss. */
    boolean isRestored();

    /** Whether the operator has confirmed a restore since this node got its store. */
    boolean isConfirmed();

    /** A restored node may vote from now on, under this version of the map or a later one. */
    void vouchedFor(long version);

    /**
     * The operator says that the node has the disk that it last had, and runs nowhere else. Returns
     * false if the node knows better.
     */
    boolean trustDisk();

    /** The operator says that the cluster is new. Returns false if the node cannot begin yet. */
    boolean begin();
  }

  private final int self;
  private final Hash tlsPin;
  private final Voter.Surroundings world;
  private final Host host;
  private final Probation probation;
  private @Nullable ControllerLoop controllerLoop;
  private @Nullable Voter lastVoter;
  private boolean doubtful;
  private boolean closed;

  public MembershipAgent(int self, Hash tlsPin, Voter.Surroundings world, Host host) {
    this.self = self;
    this.tlsPin = tlsPin;
    this.world = world;
    this.host = host;
    this.probation = new Probation(self, world, host, this::charterChanged);
  }

  public void start() {
    probation.ask();
    charterChanged();
    world.loop().after(CHECK_MILLIS, this::check);
  }

  /** Returns the listener for one incoming control link. Any thread may call. */
  public Link.Listener accept() {
    return new LoopListener(
        world.loop(), new Callee(world.loop(), world.configStore(), tlsPin, world.random(), this));
  }

  /** Takes or gives up a seat among the voters. New voters all return, as if they had restarted. */
  public void charterChanged() {
    ClusterConfig clusterConfig = world.configStore().clusterConfig();
    if (controllerLoop != null && !controllerLoop.voter().decidesAfter(clusterConfig)) {
      ControllerLoop over = controllerLoop;
      controllerLoop = null;
      over.close();
      clusterConfig.voters().forEach(this::tell);
    }
    if (controllerLoop == null
        && !closed
        && probation.isOver()
        && clusterConfig.voters().contains(self)) {
      lastVoter =
          lastVoter == null
              ? new Voter(self, clusterConfig, world)
              : lastVoter.successor(clusterConfig);
      controllerLoop = new ControllerLoop(lastVoter, world);
    }
  }

  public void close() {
    closed = true;
    if (controllerLoop != null) {
      controllerLoop.close();
      controllerLoop = null;
    }
  }

  @Override
  public void mayBeBehind() {
    doubtful = true;
  }

  @Override
  public boolean learnsFromOperator() {
    return probation.isOver();
  }

  @Override
  public void serve(int caller, Note request, Consumer<Note.Builder> reply) {
    charterChanged();
    boolean operator = caller == Caller.OPERATOR;
    if (request.hasSurvey()) {
      Condition.Seat seat = controllerLoop == null ? Condition.Seat.NONE : controllerLoop.seat();
      Condition.Builder condition = host.condition(operator).setRestored(!probation.isOver());
      condition.setProcess(world.process());
      condition.setSeatAwaitsVouch(controllerLoop != null && controllerLoop.voter().awaitsVouch());
      reply.accept(Note.newBuilder().setCondition(condition.setSeat(seat)));
    } else if (!operator
        && (request.hasOrder()
            || request.hasMakeKeys()
            || request.hasVouch()
            || request.hasBegin()
            || request.hasMakeUnusedKeys()
            || request.hasFounding())) {
      reply.accept(Note.newBuilder().setRefusal("that needs the operator's key"));
    } else if (request.hasVouch()) {
      reply.accept(trustDisk());
    } else if (request.hasBegin()) {
      reply.accept(
          host.begin() ? Calls.done() : Calls.failure("node " + self + " cannot make a store"));
    } else if (request.hasMakeKeys()) {
      reply.accept(Note.newBuilder().setKeys(host.makeKeys()));
    } else if (request.hasMakeUnusedKeys()) {
      reply.accept(Note.newBuilder().setKeys(host.makeUnusedKeys()));
    } else if (request.hasFounding()) {
      reply.accept(join(request.getFounding()));
    } else if (controllerLoop != null && request.hasOrder()) {
      controllerLoop.order(request.getOrder(), reply);
    } else if (controllerLoop != null
        && world.configStore().clusterConfig().voters().contains(caller)) {
      controllerLoop.voter().serve(request, reply);
    } else {
      reply.accept(Calls.failure("node " + self + " and its caller are not both voters"));
    }
  }

  private Note.Builder join(CharterUpdate first) {
    try {
      world.configStore().learn(ClusterConfig.of(first));
      return Calls.done();
    } catch (FormatException e) {
      return Calls.failure(String.valueOf(e.getMessage()));
    }
  }

  private Note.Builder trustDisk() {
    if (!probation.isOver() || !host.trustDisk()) {
      if (controllerLoop != null) {
        controllerLoop.voter().trustPledge();
      }
      return Calls.failure(
          "node " + self + " knows that its store is restored, copied, new, old or damaged");
    }
    if (controllerLoop != null) {
      controllerLoop.voter().trustDisk();
    }
    return Calls.done();
  }

  /** A node that does not serve may have missed a decision about itself, so it asks around. */
  private void check() {
    if (closed) {
      return;
    }
    boolean serving = host.isServing();
    ClusterConfig clusterConfig = world.configStore().clusterConfig();
    ClusterMap map = world.configStore().map();
    if (doubtful || map.version() > clusterConfig.version() || !serving) {
      doubtful = false;
      List<Integer> present =
          IntStream.range(0, map.nodes().size()).filter(n -> !map.isGone(n)).boxed().toList();
      for (List<Integer> nodes : List.of(clusterConfig.voters(), present)) {
        tell(nodes.get(world.random().nextInt(nodes.size())));
      }
    }
    world.loop().after(CHECK_MILLIS, this::check);
  }

  /** Any call leaves both sides with the newer of their charters. */
  private void tell(int node) {
    world.calls().call(node, Note.newBuilder().setSurvey(true), CHECK_MILLIS, reply -> {});
  }
}
