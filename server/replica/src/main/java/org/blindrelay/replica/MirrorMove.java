package org.blindrelay.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.access.Relocations;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/**
 * A mirror's part in the latest move to another host, whichever cluster it follows. It copies the
 * former clusters up to their close, and hands all that it has to the new one. Those are all that
 * the organization has left, but for any that a finished move has covered since it was last in use.
 *
 * <p>The move is <em>finished</em> once it has been level with two closed replicas of each former
 * partition, lacks nothing, and every replica of the new cluster has since taken all of it.
 */
final class MirrorMove {
  private static final byte[] FINISHED = "mirror's finished move".getBytes(UTF_8);
  private static final String HANDED_OVER = "mirror's handed-over cluster";
  private static final byte[] LEFT_AT = "mirror's former cluster".getBytes(UTF_8);

  final Relocate notice;
  private final BlindMirror mirror;
  private final Relocations relocations;
  private final List<MirroredCluster> formers;
  private final MirroredCluster next;
  private final List<MirrorDelivery> deliveries = new ArrayList<>();
  private List<ClusterMap.Partition> deliveredUnder = List.of();
  private boolean wasLacking;
  private boolean isFinished;

  MirrorMove(BlindMirror mirror, Relocate notice) {
    this.mirror = mirror;
    this.notice = notice;
    this.relocations = mirror.revocations().relocations();
    this.formers =
        relocations.formerClusters().stream()
            .filter(map -> mirror.engine.get(Engine.Table.PRIVATE, handedOverKey(map)) == null)
            .map(map -> clusterFor(map, "the former cluster's "))
            .toList();
    this.next = clusterFor(notice.to(), "the new cluster's ");
    this.isFinished =
        formers.isEmpty()
            && Arrays.equals(mirror.engine.get(Engine.Table.PRIVATE, FINISHED), name());
    ownClusters().forEach(cluster -> cluster.use(cluster.map()));
  }

  /** Call it when the mirror turns from one cluster to another. */
  static void noteLeaving(Engine engine, ClusterMap left, long currentAsOf) {
    byte[] row = new Encoder().id(left.cluster()).varint(currentAsOf).toBytes();
    engine.write(new Batch().put(Engine.Table.PRIVATE, LEFT_AT, row));
  }

  private MirroredCluster clusterFor(ClusterMap map, String label) {
    return map.cluster().equals(mirror.map().cluster())
        ? mirror.followed
        : new MirroredCluster(mirror, map, label);
  }

  private byte[] name() {
    return new Encoder().varint(notice.number()).id(notice.to().cluster()).toBytes();
  }

  /** A notice that leads back to the cluster gives it another. */
  private byte[] handedOverKey(ClusterMap former) {
    int era = relocations.eraOf(former).number();
    return new Encoder().string(HANDED_OVER).id(former.cluster()).varint(era).toBytes();
  }

  /** If so, it has to be begun again. A notice that does not count may name another cluster. */
  boolean hasMissedEntries() {
    return mirror.revocations().relocations().nextNumber() != relocations.nextNumber();
  }

  /** Those that the mirror has links to for this move alone. The new one tells of later moves. */
  private Stream<MirroredCluster> ownClusters() {
    return Stream.concat(ownSources(), Stream.of(next).filter(one -> !one.equals(mirror.followed)));
  }

  private Stream<MirroredCluster> ownSources() {
    return formers.stream()
        .filter(one -> !isFinished && !one.equals(mirror.followed) && canCopy(one));
  }

  private boolean canCopy(MirroredCluster former) {
    return former.map().partitions().size() == mirror.partitions.size();
  }

  /** The links to copy a partition over, beside those to the cluster that is followed. */
  List<MirrorLink> sourcesOf(int partition) {
    return ownSources().flatMap(one -> one.linksOf(partition).stream()).toList();
  }

  void stop() {
    stop(ownClusters());
  }

  private void stop(Stream<MirroredCluster> clusters) {
    deliveries.forEach(MirrorDelivery::stop);
    deliveries.clear();
    clusters.forEach(one -> one.links().forEach(link -> link.hangUp("the move is over")));
  }

  void tick() {
    ownClusters().forEach(one -> List.copyOf(one.links()).forEach(MirrorLink::tick));
    if (isFinished) {
      return;
    }
    boolean isLacking = mirror.lackingObjects() > 0;
    if (!deliveredUnder.equals(next.map().partitions())
        || !deliveries.stream().map(one -> one.link).toList().equals(List.copyOf(next.links()))
        || (wasLacking && !isLacking)) {
      deliveries.forEach(MirrorDelivery::stop);
      deliveries.clear();
      next.links().forEach(link -> deliveries.add(new MirrorDelivery(mirror, link, any -> true)));
      deliveredUnder = next.map().partitions();
    }
    wasLacking = isLacking;
    deliveries.forEach(MirrorDelivery::tick);
    if (waitsFor().isEmpty()) {
      stop(ownSources());
      isFinished = true;
      Batch rows = new Batch().put(Engine.Table.PRIVATE, FINISHED, name());
      formers.forEach(one -> rows.put(Engine.Table.PRIVATE, handedOverKey(one.map()), name()));
      mirror.engine.write(rows);
      mirror.environment.events().log("the new cluster has all that the former one saved");
      mirror.mapsChanged();
    }
  }

  void offerAgain(Hash space) {
    deliveries.forEach(one -> one.offerAgain(space));
  }

  /** Whether a node of the new cluster has taken all that has come from the former one so far. */
  boolean isHandedTo(int node) {
    return isFinished || deliveries.stream().anyMatch(one -> one.link.node == node && one.isDone());
  }

  private List<String> waitsFor() {
    List<String> causes = new ArrayList<>();
    formers.forEach(one -> addUncopied(one, causes));
    if (mirror.lackingObjects() > 0) {
      causes.add("it has no sound copy of " + mirror.lackingObjects() + " objects");
    }
    if (!next.links().stream().allMatch(link -> isHandedTo(link.node)) || !hasQuorums()) {
      causes.add("some replica of the new cluster has yet to take all that the mirror has");
      addProblems(next, causes);
      deliveries.forEach(one -> one.addProblem(causes));
    }
    return causes;
  }

  private void addUncopied(MirroredCluster former, List<String> causes) {
    String name = "the former cluster at " + former.map().nodes().get(0).address();
    long open =
        mirror.partitions.stream().filter(one -> !one.hasAllUpToClose(former, notice)).count();
    if (!canCopy(former)) {
      causes.add(name + " has another number of partitions than this mirror");
    } else if (open > 0) {
      causes.add(
          ("it has yet to copy " + open + " partitions of " + name + " up to their close,")
              + " which takes two replicas of 0.7.0 or later that have the notice");
      addProblems(former, causes);
    }
  }

  private boolean hasQuorums() {
    return next.map().partitions().stream()
        .allMatch(one -> one.replicas().stream().filter(next.map()::isGone).count() < 2);
  }

  private static void addProblems(MirroredCluster cluster, List<String> causes) {
    cluster.links().forEach(link -> link.addProblem(causes));
  }

  BlindMirror.Move status() {
    List<String> causes = isFinished ? List.of() : waitsFor();
    return new BlindMirror.Move(
        notice.to().cluster().toString(),
        isFinished,
        next.links().stream().mapToLong(MirrorLink::listAsOf).max().orElse(0),
        formers.stream().mapToLong(this::asOf).min().orElse(0),
        List.copyOf(causes));
  }

  private long asOf(MirroredCluster former) {
    byte[] row = mirror.engine.get(Engine.Table.PRIVATE, LEFT_AT);
    Decoder left = row == null ? null : new Decoder(row);
    if (former.equals(mirror.followed)) {
      return mirror.currentAsOf();
    }
    return left != null && left.publicKey().equals(former.map().cluster()) ? left.varint() : 0;
  }
}
