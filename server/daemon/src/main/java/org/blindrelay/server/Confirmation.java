package org.blindrelay.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Confirmed;
import org.blindrelay.membership.Departed;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Origin;
import org.jspecify.annotations.Nullable;

/**
 * The operator's word that the cluster may go on from the stores that its nodes have now. It begins
 * a {@link Generation} from the newest charter that any running node has, and that carries the word
 * to the other nodes. This node may be running or not.
 */
public final class Confirmation {
  /** What came of it. */
  public enum Outcome {
    /** No running replica waits for it, and enough voters vouch for this node's map. */
    NEEDLESS,
    /** Without the operator's key, so keys that were rotated since the backups still count. */
    UNSIGNED,
    SIGNED
  }

  /** For replicas that have only just started to hear of each other. */
  private static final Duration PEERS_MEET_WITHIN = Duration.ofSeconds(5);

  private final NodeDirectory node;
  private final ConfigStore configStore;
  private final int self;

  /** The cluster's folder, if the node's lies in it. */
  private final @Nullable Path cluster;

  private @Nullable PublicKey administrator;
  private Departed departed = Departed.NONE;

  public Confirmation(NodeDirectory node) {
    node.requireUser(Disk.user());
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
    OwnStore store = node.storeFiles().ownStore();
    if (store == null || store.node() < 0 || store.node() >= map.nodes().size()) {
      throw ServerMain.notInMap(node);
    }
    return store.node();
  }

  /** Names the one device that may open a cluster which has lost its revocations. */
  public Confirmation naming(@Nullable PublicKey device) {
    administrator = device;
    return this;
  }

  /**
   * Whether, after {@link #give}, this node has lost its revocations and nobody is named to bring
   * them back.
   */
  public boolean lacksAdministrator() {
    return administrator == null && new RevocationFile(node).read() == null;
  }

  /** After {@link #give}, the nodes that had left and whose backups may be needed. */
  public Departed departed() {
    return departed;
  }

  /** A key or an administrator that is given is used even if no replica waits. */
  public Outcome give(@Nullable Path keyFile) {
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
    if (keyFile == null && administrator == null && !outdated && !isAwaited(watch)) {
      return Outcome.NEEDLESS;
    }
    if (key == null && outdated) {
      throw new BlindrelayException(
          "this node's backup is from before its keys were rotated; give --operator-key FILE");
    }
    meetRetired(newest.map());
    begin(configStore.clusterConfig(), key, watch);
    return key == null ? Outcome.UNSIGNED : Outcome.SIGNED;
  }

  private boolean isAwaited(Watch watch) {
    Map<Integer, Note> vouchers = new TreeMap<>(watch.replies());
    vouchers.values().removeIf(reply -> !vouches(reply));
    return (node.storeFiles().isLostOrReplaced()
            && !Vouchers.suffice(configStore.clusterConfig(), vouchers.keySet()))
        || watch.failureDetector().hasUnconfirmed(configStore.clusterConfig().map())
        || (watch.failureDetector().answers(self)
            && !watch.failureDetector().isReady(self)
            && Polling.until(
                PEERS_MEET_WITHIN,
                () ->
                    survey(self, node.signer())
                        .failureDetector()
                        .hasUnconfirmed(configStore.clusterConfig().map())));
  }

  /**
   * They may have been restored from older backups and confirmed first, and have acked since. A
   * refusal brings their charter.
   */
  private void meetRetired(ClusterMap map) {
    List<Integer> retired =
        IntStream.range(0, map.nodes().size())
            .filter(number -> map.nodes().get(number).state() == ClusterMap.State.RETIRED)
            .boxed()
            .toList();
    if (!retired.isEmpty()) {
      try (Enquiries others = new Enquiries(self, node.signer(), configStore)) {
        others.ask(retired, Note.newBuilder().setSurvey(true));
      }
    }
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

  /** The folders that are in reach, of the nodes that have not left. */
  private Map<Integer, NodeDirectory> folders(ClusterMap map) {
    Map<Integer, NodeDirectory> folders = new TreeMap<>();
    for (int number = 0; cluster != null && number < map.nodes().size(); number++) {
      if (!map.isGone(number)) {
        folders.put(number, ClusterLayout.node(cluster, number));
      }
    }
    folders.put(self, node);
    return folders;
  }

  /** What the nodes say of their stores, or else what their folders do. */
  private Map<Integer, Origin> stores(ClusterMap map, Watch watch) {
    Map<Integer, Origin> stores = new TreeMap<>();
    folders(map)
        .forEach(
            (number, folder) -> {
              if (!watch.failureDetector().runs(number)
                  && (Files.exists(folder.lock()) || folder.store().exists())) {
                stores.put(number, originOfStopped(number, folder));
              }
            });
    watch
        .replies()
        .forEach(
            (number, reply) -> {
              if (reply.getCondition().hasOrigin()) {
                stores.put(number, reply.getCondition().getOrigin());
              }
            });
    return stores;
  }

  /** A node that is silent and yet runs keeps its files to itself. */
  private Origin originOfStopped(int number, NodeDirectory folder) {
    try (FileChannel lock = folder.tryLock().orElse(null)) {
      if (lock != null) {
        folder.storeFiles().upgrade(number);
        folder.trust(number, configStore.clusterConfig()).takeUpForConfirmation();
      }
      return folder.trust(number, configStore.clusterConfig()).origin();
    } catch (IOException e) {
      throw new BlindrelayException("cannot unlock " + folder.path() + " (" + e + ")", e);
    }
  }

  /** The word for these stores. The earlier one stands for the nodes that are out of reach. */
  private Confirmed word(Confirmed earlier, Map<Integer, Origin> stores, Instant now) {
    if (administrator == null && node.trust(self, configStore.clusterConfig()).isConfirmed()) {
      administrator = earlier.administrator();
    }
    Map<Integer, Long> names = new TreeMap<>(earlier.stores());
    stores.forEach((number, store) -> names.put(number, store.getName()));
    return new Confirmed(Instant.ofEpochMilli(now.toEpochMilli() + 1), administrator, names);
  }

  private void begin(ClusterConfig newest, @Nullable Path key, Watch watch) {
    Map<Integer, Origin> stores = stores(newest.map(), watch);
    Map<Integer, NodeDirectory> restored = new TreeMap<>(Map.of(self, node));
    folders(newest.map())
        .forEach(
            (number, other) -> {
              if (key != null
                  && other.storeFiles().holdsOwn(OwnStore.State.RESTORED)
                  && !watch.failureDetector().answers(number)
                  && other.numberIn(newest.map()) < 0) {
                restored.put(number, other);
              }
            });
    Instant now = Instant.now();
    Generation generation = new Generation(newest, self, now);
    generation.confirm(word(newest.confirmed(), stores, now));
    departed = Departed.since(stores, newest);
    departed.retired().forEach(generation::recall);
    if (key != null) {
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
