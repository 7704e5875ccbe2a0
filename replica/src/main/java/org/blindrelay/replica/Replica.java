package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Vouching;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.ReplicaHeader;

/**
 * This node's copy of one partition.
 *
 * <p>A process cannot tell a good disk from an old one. So it <em>votes</em>, meaning it signs
 * receipts and answers, only after three steps: both peers have recorded its incarnation; it has
 * then read both their feeds to the end; and any lease that an earlier process gave has run out. It
 * answers its peers all along, so that a cluster that restarts whole comes back.
 */
final class Replica {
  private static final String INCARNATIONS = "incarnations";
  private static final int TIDY_MILLIS = 1000;

  final Shard shard;
  final int slot;
  final Holdings holdings;
  final Incarnations incarnations;
  private final int partition;
  private final ClusterMap.Partition placement;
  private final FeedServer feed;
  private final List<Follower> followers = new ArrayList<>();
  private final Set<Hash> pullingNow = new HashSet<>();
  private boolean started;
  private boolean waitingOutLeases;
  private boolean oldLeasesOver;
  private boolean repairing;
  private boolean voting;
  private boolean tidyDue;

  Replica(Shard shard, int partition) {
    Node.Config config = shard.host.config();
    this.shard = shard;
    this.partition = partition;
    this.placement = config.map().partitions().get(partition);
    this.slot = placement.replicas().indexOf(config.self());
    Store store = new Store(shard.disk, partition);
    this.holdings = new Holdings(store, config.organization());
    this.incarnations = new Incarnations(slot, shard.host.process(), store.meta(INCARNATIONS));
    this.feed = new FeedServer(store, shard.loop, shard.host.process());
    for (int peer = 0; peer < ClusterMap.REPLICAS; peer++) {
      if (peer != slot) {
        followers.add(new Follower(this, peer, placement.replicas().get(peer)));
      }
    }
    holdings.observe(this::added);
  }

  void start() {
    started = true;
    followers.forEach(Follower::poll);
  }

  void requireVoting(long epoch) {
    if (epoch != placement.epoch()) {
      throw new Refused(Refusal.Reason.WRONG_EPOCH, "the device's cluster map is out of date");
    }
    if (!voting || incarnations.isSuperseded()) {
      throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up after a restart");
    }
  }

  /** The numbers to put in a receipt or an answer. Read them after the data is durable. */
  List<Long> incarnations() {
    List<Long> numbers = new ArrayList<>();
    incarnations.known().forEach(known -> numbers.add(known.getNumber()));
    return numbers;
  }

  /** Fetches what the peers have of a space, ahead of background work. */
  void pullNow(Hash space) {
    if (pullingNow.add(space)) {
      followers.forEach(follower -> follower.pullNow(space));
      shard.loop.after(Follower.RETRY_MILLIS / 5, () -> pullingNow.remove(space));
    }
  }

  void sendToPeer(int node, Frame.Builder frame) {
    if (!incarnations.isSuperseded()) {
      Frame stamped = frame.setReplica(header()).build();
      shard.disk.whenDurable(() -> shard.host.sendToPeer().accept(node, stamped));
    }
  }

  private ReplicaHeader.Builder header() {
    return ReplicaHeader.newBuilder()
        .setPartition(partition)
        .setEpoch(placement.epoch())
        .setSlot(slot)
        .setProcess(shard.host.process())
        .addAllIncarnations(incarnations.known());
  }

  /** Takes a peer's request, or its reply to one of ours. */
  void fromPeer(Frame frame, Consumer<Frame.Builder> unstampedReply) {
    ReplicaHeader header = frame.getReplica();
    int from = header.getSlot();
    if (!started
        || incarnations.isSuperseded()
        || header.getEpoch() != placement.epoch()
        || header.getIncarnationsCount() != ClusterMap.REPLICAS
        || from < 0
        || from >= ClusterMap.REPLICAS
        || from == slot) {
      return;
    }
    if (incarnations.merge(header.getIncarnationsList())) {
      incarnationsChanged();
    }
    if (incarnations.isSuperseded()) {
      shard.host.events().superseded();
      return;
    }
    Consumer<Frame.Builder> reply = message -> unstampedReply.accept(message.setReplica(header()));
    if (frame.hasFollow()) {
      feed.follow(from, frame.getFollow(), reply);
      followers.get(from < slot ? from : from - 1).sawProcess(header.getProcess());
    } else if (Responder.serves(frame)) {
      shard.refusing(
          () -> {
            if (shard.host.config().map().partitionNumber(Responder.spaceOf(frame)) == partition) {
              new Responder(holdings, null).serve(frame, reply);
            }
          },
          reply);
    } else if (frame.hasFeed() && !incarnations.isEstablished()) {
      heardWhileStarting(header);
    } else {
      shard.calls.deliver(frame);
    }
  }

  private void heardWhileStarting(ReplicaHeader header) {
    if (incarnations.answered(header.getSlot(), header.getIncarnationsList())) {
      incarnationsChanged();
    } else if (incarnations.isEstablished()) {
      followers.forEach(Follower::poll);
    }
  }

  private void incarnationsChanged() {
    shard.disk.write(holdings.store().putMeta(new Batch(), INCARNATIONS, incarnations.encode()));
    if (!incarnations.isEstablished()) {
      followers.forEach(Follower::poll);
    }
  }

  /** Starts to vote, if the followers' progress allows it. */
  void considerVoting() {
    if (!waitingOutLeases && followers.stream().allMatch(Follower::isConfirmed)) {
      waitingOutLeases = true;
      // The first incarnation has no earlier process, so no leases to wait out.
      shard.loop.after(
          incarnations.own() == 1 ? 0 : Vouching.LEASE_CAP_MILLIS,
          () -> {
            oldLeasesOver = true;
            considerVoting();
          });
    }
    if (!repairing && oldLeasesOver && followers.stream().allMatch(Follower::isCaughtUp)) {
      repairing = true;
      new LastRepairs(holdings.store(), shard.loop, followers, this::vote).start();
    }
  }

  private void vote() {
    voting = true;
    shard.host.votes().run();
  }

  private void added(Item item) {
    shard.watchers.added(holdings, item);
    feed.grew();
    if (!tidyDue) {
      tidyDue = true;
      shard.loop.after(TIDY_MILLIS, this::tidy);
    }
  }

  void tidy() {
    tidyDue = false;
    holdings.store().tidy();
  }
}
