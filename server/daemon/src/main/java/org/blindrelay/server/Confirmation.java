package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.wire.control.Note;
import org.jspecify.annotations.Nullable;

/**
 * The operator's word that the whole cluster was restored, or so much of it that too few are left
 * to vouch for this one. It begins a {@link Generation} from the newest charter that any running
 * node has. The node may be running or not, and will vouch for the others.
 */
public final class Confirmation {
  /** What came of it. */
  public enum Outcome {
    /** The node was not restored, or enough others vouch for it. */
    NEEDLESS,
    /** Without the operator's key, so keys that were rotated since the backups still count. */
    UNSIGNED,
    SIGNED
  }

  private final NodeDirectory node;
  private final ConfigStore configStore;
  private final int self;

  /** The cluster's folder, if the node's lies in it. */
  private final @Nullable Path cluster;

  public Confirmation(NodeDirectory node) {
    this.node = node;
    this.configStore = new ConfigStore(CharterFile.read(node.path()), next -> {}, this::meet);
    node.takeUpNextIdentity(configStore.map());
    this.self = numberOf(node, configStore.map());
    Path path = node.path().toAbsolutePath().normalize();
    Path parent = path.getParent();
    boolean inside =
        parent != null
            && ClusterLayout.node(parent, self).path().equals(path)
            && ClusterLayout.exists(parent);
    this.cluster = inside ? parent : null;
  }

  private ClusterConfig meet(ClusterConfig newer) {
    return configStore.meet(newer, self, Instant.now());
  }

  /** A node that has learnt of its own later keys is no longer found by its present ones. */
  private static int numberOf(NodeDirectory node, ClusterMap map) {
    int number = node.numberIn(map);
    if (number >= 0) {
      return number;
    }
    String noted = Files.exists(node.started()) ? Disk.read(node.started()).strip() : "";
    if (!noted.matches("\\d{1,5}") || Integer.parseInt(noted) >= map.nodes().size()) {
      throw ServerMain.notInMap(node);
    }
    return Integer.parseInt(noted);
  }

  /** A key that is given is used even if the node no longer waits. */
  public Outcome give(@Nullable Path keyFile) {
    RestoreMark mark = new RestoreMark(node);
    Path key = keyFile == null ? keyBeside() : keyFile;
    Watch watch = survey(self, node.signer());
    if (node.takeUpNextIdentity(configStore.clusterConfig().map())) {
      watch = survey(self, node.signer());
    }
    if (key != null && node.numberIn(configStore.clusterConfig().map()) != self) {
      watch = survey(Caller.OPERATOR, Operator.readKey(key)); // Nobody answers retired keys.
    }
    ClusterConfig newest = configStore.clusterConfig();
    boolean outdated = node.numberIn(newest.map()) != self;
    if (newest.map().isGone(self)) {
      throw new BlindrelayException(
          "node " + self + " had left the cluster before a later backup; confirm another node");
    } else if (outdated && watch.failureDetector().answers(self)) {
      throw new BlindrelayException(
          "node " + self + " runs elsewhere under other keys, so this copy must stay down");
    } else if (outdated && livesOnWithout(newest.map(), watch)) {
      throw new BlindrelayException(
          "the cluster lives on, and has rotated this node's keys since its backup. The other"
              + (" replicas hold its data; run 'cluster replace --node " + self + "' instead"));
    }
    Map<Integer, Note> receiptDigests = new TreeMap<>(watch.replies());
    receiptDigests.values().removeIf(reply -> !vouches(reply));
    boolean vouched = Vouchers.suffice(newest, receiptDigests.keySet());
    if (keyFile == null && !outdated && (vouched || !mark.isDue())) {
      return Outcome.NEEDLESS;
    }
    if (key == null && outdated) {
      throw new BlindrelayException(
          "this node's backup is from before its keys were rotated; give --operator-key FILE");
    }
    begin(newest, key, watch);
    mark.confirm();
    return key == null ? Outcome.UNSIGNED : Outcome.SIGNED;
  }

  private Watch survey(int caller, Signer signer) {
    try (Enquiries others = new Enquiries(caller, signer, configStore)) {
      return others.survey();
    }
  }

  /**
   * Whether the running cluster itself rotated this node's keys, and both other replicas vote in
   * all its partitions. A generation would gain nothing there, and stop it while any node is down.
   */
  private boolean livesOnWithout(ClusterMap map, Watch watch) {
    return map.nodes().get(self).serial() > map.generation()
        && watch.replies().values().stream().anyMatch(Confirmation::vouches)
        && IntStream.range(0, map.partitions().size())
            .allMatch(partition -> doesWithout(map, partition, watch.failureDetector()));
  }

  /** A replica whose map is vouched for may still be empty, and wait for this very node. */
  private boolean doesWithout(ClusterMap map, int partition, FailureDetector failureDetector) {
    ClusterMap.Partition placement = map.partitions().get(partition);
    if (!placement.members().contains(self)) {
      return placement.replicas().stream()
          .map(other -> failureDetector.report(other, partition))
          .noneMatch(report -> report != null && report.waitsFor().contains(self));
    }
    return placement.replicas().stream()
        .allMatch(other -> other == self || failureDetector.votes(other, partition, map));
  }

  private static boolean vouches(Note reply) {
    return reply.hasCondition()
        && !reply.getCondition().getRestored()
        && !reply.getCondition().getNovice();
  }

  private @Nullable Path keyBeside() {
    Path key = cluster == null ? null : cluster.resolve(ClusterLayout.OPERATOR_KEY_FILE);
    return key != null && Files.exists(key) ? key : null;
  }

  private void begin(ClusterConfig newest, @Nullable Path key, Watch watch) {
    Generation generation = new Generation(newest, self, Instant.now());
    Map<Integer, NodeDirectory> restored = new TreeMap<>(Map.of(self, node));
    if (key != null) {
      for (int number = 0; cluster != null && number < newest.map().nodes().size(); number++) {
        NodeDirectory other = ClusterLayout.node(cluster, number);
        if (new RestoreMark(other).isSet()
            && !watch.failureDetector().answers(number)
            && !newest.map().isGone(number)
            && other.numberIn(newest.map()) < 0) {
          restored.put(number, other);
        }
      }
      restored.forEach(
          (number, each) ->
              generation.restoreKeys(number, each.withOwnKeys(newest.map().nodes().get(number))));
      generation.endorse(Operator.readKey(key));
    }
    ClusterConfig first = generation.build();
    restored.values().forEach(each -> CharterFile.writeConfirmed(each.path(), first));
    // Not if that would hide nodes that have yet to be started from it.
    if (cluster != null && holdsNoMoreThan(cluster, first.map())) {
      Operator.keep(cluster, first);
    }
  }

  private static boolean holdsNoMoreThan(Path cluster, ClusterMap map) {
    ClusterMap known = CharterFile.read(cluster).map();
    return known.cluster().equals(map.cluster()) && known.nodes().size() <= map.nodes().size();
  }
}
