package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.Census;
import org.blindrelay.membership.Charter;
import org.blindrelay.membership.Orders;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.Knowledge;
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
  private final Knowledge knowledge;
  private final Enquiries nodes;
  private Census census = new Census();

  /** Takes the key from the directory. */
  public Operator(Path dir) {
    this(dir, dir.resolve(ClusterLayout.OPERATOR_KEY_FILE));
  }

  public Operator(Path dir, Path keyFile) {
    ClusterLayout.require(dir);
    this.dir = Disk.attempt("find", dir, dir::toRealPath);
    this.signer = readKey(keyFile);
    this.knowledge =
        Knowledge.ofOperator(
            CharterFile.read(dir),
            next -> keep(dir, next),
            (known, next) -> Endorsements.check(dir, known, next));
    this.nodes = new Enquiries(Caller.OPERATOR, signer, knowledge);
  }

  /** Another operator of the same directory may have got further. */
  static synchronized void keep(Path dir, Charter charter) {
    if (charter.map().isAfter(CharterFile.read(dir).map())) {
      ClusterLayout.complete(dir, charter);
      CharterFile.publish(dir, charter);
    }
  }

  static Signer readKey(Path file) {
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
  public Charter charter() {
    return knowledge.charter();
  }

  /** Asks every node, again if that brings new nodes or keys to light. */
  public ClusterStatus status() {
    long asked = charter().version();
    Watch watch = nodes.survey();
    watch.replies().values().forEach(Operator::requireAccepted);
    census = watch.census();
    return ClusterStatus.of(dir, asked, charter(), watch);
  }

  /** Whether no sync would wait while all these nodes are stopped together. */
  public boolean mayStop(List<Integer> stopped) {
    List<ClusterStatus.Member> members = stopped.stream().map(status()::node).toList();
    return members.stream().allMatch(ClusterStatus.Member::mayStop)
        && ClusterStatus.mayStop(stopped, charter().map(), census);
  }

  /** What the nodes said to the last call of {@link #status}. */
  Census census() {
    return census;
  }

  /** Returns once the voters have decided it. If they cannot, it may still take effect later. */
  public void order(Order.Builder order) {
    Orders.apply(charter(), order.build(), new Census());
    long deadline = System.nanoTime() + ORDER_LIMIT.toNanos();
    Note.Builder request = Note.newBuilder().setOrder(order);
    Map<Integer, Note> replies;
    do {
      replies = nodes.ask(charter().voters(), request);
      replies.values().forEach(Operator::requireAccepted);
      if (replies.values().stream().anyMatch(Note::getDone)) {
        return;
      }
      Polling.pause(ORDER_PAUSE);
    } while (System.nanoTime() - deadline < 0);
    List<String> reasons = new ArrayList<>();
    replies.forEach((node, reply) -> reasons.add("voter " + node + ": " + reply.getFailure()));
    throw new BlindrelayException(
        ("the voters, " + Trouble.name(charter().voters()) + ", have not decided:\n  ")
            + String.join("\n  ", reasons)
            + "\nStart those that are down, or declare them lost, and run this again.");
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

  /** Shows a node the newest charter, if it can be reached. */
  void tell(int node) {
    nodes.tell(node);
  }

  Order.Entry endorse(int number, ClusterMap.Node node, long serial) {
    return Orders.entry(number, node.endorsed(signer, number, serial));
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
