package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Order;

/**
 * Speaks to a cluster's nodes, wherever they run, with the operator's key. It keeps the cluster's
 * directory up to date with every newer charter that it hears of. For one thread; calls block.
 */
public final class Operator implements AutoCloseable {
  private static final Duration ORDER_LIMIT = Duration.ofSeconds(60);
  private static final Duration ORDER_PAUSE = Duration.ofMillis(100);

  private final Path dir;
  private final Signer signer;
  private final ConfigStore configStore;
  private final Enquiries nodes;
  private FailureDetector failureDetector = new FailureDetector();

  /** Takes the key from the directory. */
  public Operator(Path dir) {
    this(dir, ClusterLayout.keyFile(dir));
  }

  public Operator(Path dir, Path keyFile) {
    ClusterLayout.require(dir);
    this.dir = Disk.attempt("find", dir, dir::toRealPath);
    this.signer = readKey(keyFile);
    this.configStore =
        ConfigStore.ofOperator(
            CharterFile.read(dir),
            next -> keep(dir, next),
            (known, next) -> Endorsements.check(dir, known, next));
    this.nodes = new Enquiries(Caller.OPERATOR, signer, configStore);
  }

  /** Another operator of the same directory may have got further. */
  public static synchronized void keep(Path dir, ClusterConfig clusterConfig) {
    if (clusterConfig.map().isAfter(CharterFile.read(dir).map())) {
      ClusterLayout.complete(dir, clusterConfig);
      CharterFile.publish(dir, clusterConfig);
    }
  }

  public static Signer readKey(Path file) {
    if (!Files.exists(file)) {
      throw new BlindrelayException(
          "this needs the operator's key, and there is no " + file + "; give --operator-key FILE");
    }
    try {
      return new Signer(FixedBytes.unhex(Disk.read(file).strip()));
    } catch (FormatException e) {
      throw new BlindrelayException(file + " is no key; use the cluster's operator.key", e);
    }
  }

  public Path dir() {
    return dir;
  }

  /** The newest that any node has shown so far. */
  public ClusterConfig clusterConfig() {
    return configStore.clusterConfig();
  }

  /** Asks every node, again if that brings new nodes or keys to light. */
  public ClusterStatus status() {
    long asked = clusterConfig().version();
    Watch watch = nodes.survey();
    watch.replies().values().forEach(Operator::requireAccepted);
    failureDetector = watch.failureDetector();
    return ClusterStatus.of(dir, asked, clusterConfig(), watch);
  }

  /** Whether no sync would wait while all these nodes are stopped together. */
  public boolean mayStop(List<Integer> stopped) {
    List<ClusterStatus.Member> members = stopped.stream().map(status()::node).toList();
    return members.stream().allMatch(ClusterStatus.Member::mayStop)
        && ClusterStatus.mayStop(stopped, clusterConfig().map(), failureDetector);
  }

  /** What the nodes said to the last call of {@link #status}. */
  FailureDetector failureDetector() {
    return failureDetector;
  }

  /** Returns once the voters have decided it. If they cannot, it may still take effect later. */
  public void order(Order.Builder order) {
    AdminCommands.apply(clusterConfig(), order.build(), new FailureDetector());
    long deadline = System.nanoTime() + ORDER_LIMIT.toNanos();
    Note.Builder request = Note.newBuilder().setOrder(order);
    Map<Integer, Note> replies;
    do {
      replies = nodes.ask(clusterConfig().voters(), request);
      replies.values().forEach(Operator::requireAccepted);
      // The new voters may need a vouch before they can say so.
      boolean unseated =
          order.hasStopped() && !clusterConfig().voters().contains(order.getStopped());
      if (unseated || replies.values().stream().anyMatch(Note::getDone)) {
        return;
      }
      if (replies.values().stream().noneMatch(Calls::isFromNode)) {
        nodes.survey(); // This very order may have given the voters other keys.
      }
      Polling.pause(ORDER_PAUSE);
    } while (System.nanoTime() - deadline < 0);
    List<String> reasons = new ArrayList<>();
    replies.forEach((node, reply) -> reasons.add("voter " + node + ": " + reply.getFailure()));
    throw new BlindrelayException(
        ("the voters, " + Trouble.name(clusterConfig().voters()) + ", have not decided:\n  ")
            + String.join("\n  ", reasons)
            + "\nStart those that are down, or declare them lost, and run this again."
            + " If one has not yet returned, see 'cluster status' and 'cluster vouch'.");
  }

  /** Has a node make new keys. They never leave it, and it takes them up once the map has them. */
  Keys makeKeys(int node) {
    Note reply =
        nodes.ask(List.of(node), Note.newBuilder().setMakeKeys(true)).values().iterator().next();
    requireAccepted(reply);
    if (!reply.hasKeys()) {
      throw new BlindrelayException(reply.getFailure() + "; start it, and run this again");
    }
    return reply.getKeys();
  }

  /** Tells nodes that they may trust their disks. Returns those that took the operator's word. */
  List<Integer> vouchFor(List<Integer> running) {
    Map<Integer, Note> replies = nodes.ask(running, Note.newBuilder().setVouch(true));
    replies.values().forEach(Operator::requireAccepted);
    return running.stream()
        .filter(node -> replies.getOrDefault(node, Note.getDefaultInstance()).getDone())
        .toList();
  }

  /**
   * Tells the founders that run that their cluster is new, once each. Returns those that are left.
   */
  List<Integer> begin() {
    int count = clusterConfig().map().nodes().size();
    List<Integer> pending = Founding.pending(dir, count);
    if (!pending.isEmpty()) {
      nodes
          .ask(pending, Note.newBuilder().setBegin(true))
          .forEach(
              (node, reply) -> {
                requireAccepted(reply);
                if (reply.getDone()) {
                  Founding.useUp(dir, node);
                }
              });
    }
    return Founding.pending(dir, count);
  }

  /**
   * Begins a generation in which these nodes decide, which is safe whatever the lost voters had
   * decided.
   */
  void reseat(List<Integer> running) {
    Generation generation = new Generation(clusterConfig(), running.get(0), Instant.now());
    generation.seat(running);
    configStore.learn(generation.build());
    status();
  }

  /** Shows a node the newest charter, if it can be reached. */
  void tell(int node) {
    nodes.tell(node);
  }

  Order.Entry endorse(int number, ClusterMap.Node node, long serial) {
    return AdminCommands.entry(number, node.endorsed(signer, number, serial));
  }

  private static void requireAccepted(Note reply) {
    if (reply.hasRefusal()) {
      throw new BlindrelayException("the cluster refused: " + reply.getRefusal());
    }
  }

  @Override
  public void close() {
    nodes.close();
  }
}
