package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.Bucket;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.replica.cold.ColdPolicy;
import org.blindrelay.replica.cold.ColdTier;
import org.blindrelay.replica.notary.NotedEngine;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.BucketOffer;
import org.blindrelay.wire.BucketReply;
import org.blindrelay.wire.BucketRequest;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.NodeStatus;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Release;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * Hands each frame to the shard that owns its partition. A partition keeps its shard for as long as
 * the process runs, since that is where its leases are. Thread-safe once opened.
 */
public final class Shards {
  public final Standing standing;
  public final KnownRevocations revocations;

  /** One for the node, so that a device's key is validated once and not in every partition. */
  public final Verifier verifier = new Verifier();

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final Maps maps;
  private final List<Shard> shards = new ArrayList<>();
  private final Map<Integer, Shard> owners = new ConcurrentHashMap<>();
  private final GrantSurvey grants = new GrantSurvey(shards);
  private final AtomicInteger adopting = new AtomicInteger();
  private Set<Integer> leftOver = Set.of();
  private @Nullable DiskSyncer syncer;

  public Shards(
      NodeConfig config, NodeEnvironment environment, Maps maps, KnownRevocations revocations) {
    this.revocations = revocations;
    this.config = config;
    this.environment = environment;
    this.maps = maps;
    this.standing = new Standing(config.self(), environment.events());
  }

  /** {@code pullsAreHeld} says whether some of what was sent still waits for room at its peer. */
  public void open(
      NotedEngine engine,
      BiConsumer<Integer, Frame.Builder> sendToPeer,
      BooleanSupplier pullsAreHeld,
      PeerProbe peers) {
    long process = environment.random().nextLong();
    Shard.Host host =
        new Shard.Host(
            config,
            process,
            config.bufferBytes() / environment.shards().size(),
            engine,
            environment.events(),
            sendToPeer,
            pullsAreHeld,
            peers,
            standing,
            verifier,
            revocations,
            grants);
    DiskSyncer syncer =
        new DiskSyncer(
            engine::sync, engine::syncUnnoted, environment.disk(), environment.diskAtOnce());
    this.syncer = syncer;
    environment
        .shards()
        .forEach(
            loop -> shards.add(new Shard(host, loop, engine, syncer, environment.unixSeconds())));
    leftOver = new HashSet<>(Erasure.partitionsOn(engine));
    standing.adopt(maps.current());
    leftOver.forEach(partition -> standing.found(partition, maps.current()));
  }

  /** Starts, moves and stops replicas. One thread only may call, with each map in turn. */
  public void adopt(ClusterMap map) {
    Map<Shard, List<Integer>> dealt = new HashMap<>();
    shards.forEach(shard -> dealt.put(shard, new ArrayList<>()));
    Set<Integer> fresh = new TreeSet<>();
    for (int partition = 0; partition < map.partitions().size(); partition++) {
      if (leftOver.contains(partition)
          || map.partitions().get(partition).members().contains(config.self())) {
        Shard owner = owners.get(partition);
        (owner == null ? fresh : requireNonNull(dealt.get(owner))).add(partition);
      }
    }
    leftOver = Set.of();
    for (int partition : fresh) {
      Shard owner =
          Collections.min(shards, Comparator.comparing(s -> requireNonNull(dealt.get(s)).size()));
      owners.put(partition, owner);
      requireNonNull(dealt.get(owner)).add(partition);
    }
    standing.adopt(map);
    for (Shard shard : shards) {
      adopting.incrementAndGet();
      shard.loop.execute(
          () -> {
            shard.disk.countWrite(); // The map is on the disk, but may not be noted.
            shard.seats.adopt(map, requireNonNull(dealt.get(shard)));
            shard.disk.whenDurable(adopting::decrementAndGet);
          });
    }
  }

  /** Whether every shard has acted on the newest map, and votes in all that it holds. */
  public boolean isSettled() {
    return adopting.get() == 0
        && standing.reports().stream().allMatch(report -> report.phase() == Phase.VOTING);
  }

  /** About how long the oldest frame has waited for its shard. */
  public long backlogMillis() {
    long millis = 0;
    for (Shard shard : shards) {
      millis = Math.max(millis, shard.lanes.backlogMillis());
    }
    return millis;
  }

  /** Completes once every shard has run a task. */
  public CompletableFuture<?> probe() {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (Shard shard : shards) {
      CompletableFuture<Boolean> ran = new CompletableFuture<>();
      shard.loop.execute(() -> ran.complete(true));
      all = all.thenCombine(ran, Boolean::logicalAnd);
    }
    return all;
  }

  /** Has the store fsynced, though no shard may have written. */
  public void syncSoon() {
    requireNonNull(syncer).sync(() -> () -> {});
  }

  /** Runs a task after the next fsync, which need not be noted. It asks for none. */
  public void afterNextFsync(Runnable task) {
    requireNonNull(syncer).afterNext(task);
  }

  public void syncIfAwaited() {
    requireNonNull(syncer).syncIfAwaited();
  }

  /** Whether the disk has room for uploads. */
  public boolean hasRoom() {
    return shards.get(0).host.engine().hasRoom();
  }

  /** How long the fsync that is under way has taken, or zero. */
  public long fsyncMillis() {
    return requireNonNull(syncer).busyMillis();
  }

  /** How long an fsync takes at present. */
  public long usualFsyncMillis() {
    return requireNonNull(syncer).usualMillis();
  }

  /** Call it once, after {@link #open} and before the first map. */
  public void useColdTier(Bucket first, Bucket second, ColdPolicy policy) {
    ColdTier tier =
        new ColdTier(
            first,
            second,
            policy,
            config.bufferBytes() / 2,
            shards.get(shards.size() - 1).loop,
            environment.random(),
            environment.events());
    shards.forEach(shard -> shard.cold = tier);
    shards.get(0).loop.execute(new BucketOffers(shards.get(0), tier)::offerLater);
  }

  /** Whether it has a cold tier that it cannot use. */
  public boolean areBucketsFailing() {
    return shards.stream().anyMatch(shard -> shard.cold != null && !shard.cold.isUsable());
  }

  public void scrub(ScrubPolicy policy) {
    shards.forEach(shard -> shard.loop.execute(() -> shard.scrub(policy.sharedBy(shards.size()))));
  }

  /** Asks each loop about its replicas. It never completes if a loop is stuck or has stopped. */
  public CompletableFuture<List<Health>> survey() {
    CompletableFuture<Stream<Health>> all = CompletableFuture.completedFuture(Stream.empty());
    for (Shard shard : shards) {
      CompletableFuture<List<Health>> own = new CompletableFuture<>();
      shard.loop.execute(
          () -> own.complete(shard.seats.replicas().stream().map(Replica::health).toList()));
      all = all.thenCombine(own, (others, these) -> Stream.concat(others, these.stream()));
    }
    return all.thenApply(Stream::toList);
  }

  /** Whether a gateway has sent a frame on a device's behalf. */
  public static boolean isForDevice(Frame frame) {
    return !frame.hasReplica()
        && (frame.hasRead() || frame.hasRelease() || frame.hasPut() || Responder.serves(frame));
  }

  /** Takes such a frame from an authenticated node, which may be this one. */
  public void serve(Frame frame, Consumer<Reply> back) {
    long request = frame.getRequest();
    long session = frame.getSession();
    DeviceReplies reply =
        new DeviceReplies(
            environment.events(),
            environment.gateway(),
            frame,
            body ->
                back.accept(
                    new Reply(
                        request,
                        0,
                        session,
                        maps.current().version(),
                        !standing.isCaughtUp(),
                        body)));
    try {
      if (frame.hasRead()) {
        Map<Shard, List<Ask>> shares = split(frame.getRead());
        JointAnswer answer = new JointAnswer(config, frame, shares.size(), reply);
        shares.forEach((shard, asks) -> shard.offer(frame, asks, reply, answer));
      } else if (frame.hasRelease()) {
        concerned(frame.getRelease()).forEach(shard -> shard.offer(frame, unused -> {}));
      } else {
        owner(Shard.spaceOf(frame)).offer(frame, reply);
      }
    } catch (FormatException e) {
      reply.accept(malformed(e));
    }
  }

  /** Takes a request from an admitted mirror. */
  public void serveMirror(Frame frame, Consumer<Frame.Builder> reply) {
    try {
      check(frame.hasFollow() || Responder.serves(frame), "a mirror may only read");
      int partition =
          frame.hasFollow()
              ? frame.getReplica().getPartition()
              : config.map().partitionNumber(Responder.spaceOf(frame));
      withReplica(
          partition, frame, reply, (replica, durably) -> replica.fromMirror(frame, durably));
    } catch (FormatException e) {
      reply.accept(malformed(e));
    }
  }

  /** Has a replica deal with a mirror's frame. It is given the way to reply after an fsync. */
  void withReplica(
      int partition,
      Frame frame,
      Consumer<Frame.Builder> reply,
      BiConsumer<Replica, Consumer<Frame.Builder>> work) {
    owner(partition).offerFromMirror(partition, frame, reply, work);
  }

  int partitionOf(Hash space) {
    return config.map().partitionNumber(space);
  }

  private static Frame.Builder malformed(FormatException e) {
    return Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage()));
  }

  /** Takes any other frame from an authenticated node. */
  public void dispatch(Frame frame, Consumer<Frame> back) {
    Consumer<Frame.Builder> reply =
        builder -> {
          builder.setRequest(frame.getRequest()).setSession(frame.getSession());
          builder.setBehind(!standing.isCaughtUp());
          back.accept(builder.setMapVersion(maps.current().version()).build());
        };
    try {
      if (frame.hasAskNotices()) {
        grants.answer(
            frame.getReplica().getPartition(),
            frame.getAskNotices(),
            page -> reply.accept(page.setReplica(frame.getReplica())));
      } else if (frame.hasBucketOffer()) {
        borrow(frame.getBucketOffer());
      } else if (frame.hasBucketRequest()) {
        Frame.Builder answer = Frame.newBuilder().setReplica(frame.getReplica());
        lend(frame.getBucketRequest(), done -> reply.accept(answer.setBucketReply(done)));
      } else if (frame.hasReplica()) {
        owner(frame.getReplica().getPartition()).offer(frame, reply);
      } else if (frame.hasNews()) {
        for (Frame growth : frame.getNews().getPartitionsList()) {
          check(growth.hasReplica() && growth.hasGrowth(), "the news is malformed");
          owner(growth.getReplica().getPartition()).offer(growth, unused -> {});
        }
        reply.accept(Frame.newBuilder().setPulse(Pulse.getDefaultInstance()));
      } else if (frame.hasInspect() && frame.getInspect().getSpace().isEmpty()) {
        NodeStatus.Builder status =
            standing.status().toBuilder()
                .setRevocationsFromBackup(revocations.doubt() == Revocations.Doubt.RESTORED);
        if (status.getPartitions() > 0 && environment.events().isRecovering()) {
          status.setBehind(true);
        }
        reply.accept(Frame.newBuilder().setNodeStatus(status));
      } else {
        check(frame.hasInspect(), "a node does not take this frame");
        owner(Shard.spaceOf(frame))
            .offer(frame, found -> reply.accept(found.mergeNodeStatus(standing.status())));
      }
    } catch (FormatException e) {
      reply.accept(malformed(e));
    }
  }

  private void borrow(BucketOffer offer) {
    boolean isKnown = Integer.toUnsignedLong(offer.getNode()) < maps.current().nodes().size();
    for (Shard shard : shards) {
      if (isKnown && shard.cold == null) {
        shard.loop.execute(() -> shard.seats.replicas().forEach(one -> one.borrower.take(offer)));
      }
    }
  }

  private void lend(BucketRequest request, Consumer<BucketReply> reply) {
    ColdTier tier = shards.get(0).cold;
    if (tier != null && tier.isUsable()) {
      tier.lend(request, reply);
    } else {
      reply.accept(BucketReply.getDefaultInstance());
    }
  }

  private List<Shard> concerned(Release release) {
    List<Hash> spaces = Wire.hashes(release.getSpaces());
    return spaces.isEmpty() || shards.size() == 1
        ? shards
        : spaces.stream().map(this::owner).distinct().toList();
  }

  private Map<Shard, List<Ask>> split(Read read) {
    Map<Shard, List<Ask>> shares = new LinkedHashMap<>();
    for (Ask ask : read.getAsksList()) {
      shares
          .computeIfAbsent(owner(Wire.hash(ask.getSpace())), unused -> new ArrayList<>())
          .add(ask);
    }
    return shares;
  }

  private Shard owner(Hash space) {
    return owner(config.map().partitionNumber(space));
  }

  /** Any shard can refuse what is for no partition of this node. */
  private Shard owner(int partition) {
    return owners.getOrDefault(partition, shards.get(0));
  }
}
