package org.blindrelay.server.restore;

import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Trouble;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.membership.trust.Restoration;
import org.blindrelay.server.CharterFile;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Enquiries;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.Operator;
import org.blindrelay.server.Polling;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Note;
import org.jspecify.annotations.Nullable;

/**
 * The operator's word that the cluster may go on from the stores that its nodes have now, given on
 * one node's host. It carries out a {@link Restoration}. That node may be running or not.
 */
public final class Confirmation {
  /** What came of it. */
  public enum Outcome {
    /** No running replica waits for it, and enough voters vouch for this node's map. */
    NEEDLESS,
    FOUNDED
  }

  /** How the data of a node that is out gets back into the cluster. */
  public static final String HAND_OVER =
      "make a node with 'cluster add --host', and restore the backup into its folder before it"
          + " first starts";

  /** For replicas that have only just started to hear of each other. */
  private static final Duration PEERS_MEET_WITHIN = Duration.ofSeconds(5);

  private static final Duration FOUNDERS_RESTART_WITHIN = Duration.ofSeconds(90);

  private final NodeDirectory node;
  private final ClusterConfig own;
  private final ConfigStore heard;
  private final int self;

  /** The cluster's folder, if the node's lies in it. */
  private final @Nullable Path cluster;

  private @Nullable PublicKey administrator;
  private List<Integer> givenUp = List.of();
  private List<Integer> forgotten = List.of();
  private List<Integer> storeless = List.of();

  public Confirmation(NodeDirectory node) {
    node.requireOwnUser();
    this.node = node;
    this.own = CharterFile.read(node.path());
    this.heard = new ConfigStore(own, next -> {});
    node.takeUpNextIdentity(own.map());
    this.self = node.number();
    if (self < 0) {
      throw node.notInMap();
    }
    Path path = node.path().toAbsolutePath().normalize();
    Path parent = path.getParent();
    boolean inside = parent != null && ClusterLayout.node(parent, self).path().equals(path);
    this.cluster = inside && holdsThisCluster(parent) ? parent : null;
  }

  private boolean holdsThisCluster(@Nullable Path folder) {
    return folder != null
        && ClusterLayout.exists(folder)
        && CharterFile.read(folder).map().cluster().equals(own.map().cluster());
  }

  /** Names the one device that may open a cluster which has lost its revocations. */
  public Confirmation naming(@Nullable PublicKey device) {
    administrator = device;
    return this;
  }

  /** Agrees to go on without these nodes, and whatever only they hold. */
  public Confirmation without(List<Integer> nodes) {
    givenUp = List.copyOf(nodes);
    return this;
  }

  /**
   * Whether, after {@link #give}, this node has lost its revocations and nobody is named to bring
   * them back.
   */
  public boolean lacksAdministrator() {
    return administrator == null && !node.hasRevocations();
  }

  /** After {@link #give}, the {@link Restoration#forgotten} nodes. */
  public List<Integer> forgotten() {
    return forgotten;
  }

  /** After {@link #give}, the founders whose own stores were not in place. */
  public List<Integer> storeless() {
    return storeless;
  }

  /** With a key file, an administrator or nodes to give up, it founds even if no replica waits. */
  public Outcome give(@Nullable Path keyFile) {
    Path key = keyFile == null && cluster != null ? ClusterLayout.keyFile(cluster) : keyFile;
    Signer operator =
        key == null || (keyFile == null && !Files.exists(key)) ? null : Operator.readKey(key);
    if (operator != null && !operator.publicKey().equals(own.map().cluster())) {
      throw new BlindrelayException(key + " is not this cluster's operator key");
    }
    FailureDetector answers = survey(operator).failureDetector();
    ClusterMap newest = heard.clusterConfig().map();
    boolean member = node.numberIn(newest) == self && !newest.isGone(self);
    if (!member && servesWithoutThisNode(newest, answers)) {
      throw new BlindrelayException(
          ("the cluster lives on without these keys of node " + self + ". If it still has such a")
              + (" node, run 'cluster replace --node " + self + "'. To hand over a backup, ")
              + HAND_OVER);
    }
    boolean insisted = keyFile != null || administrator != null || !givenUp.isEmpty();
    if (member && !insisted && !isAwaited(answers, operator)) {
      return Outcome.NEEDLESS;
    }
    if (key == null || operator == null) {
      throw new BlindrelayException(
          "the nodes get new keys, which the operator's key must endorse; give --operator-key FILE");
    }
    found(
        operator,
        Stream.of(cluster, key.toAbsolutePath().getParent())
            .filter(this::holdsThisCluster)
            .map(Objects::requireNonNull)
            .toList());
    return Outcome.FOUNDED;
  }

  private Watch survey(@Nullable Signer operator) {
    try (Enquiries others =
        operator == null
            ? new Enquiries(self, node.signer(), heard)
            : new Enquiries(Caller.OPERATOR, operator, heard)) {
      return others.survey();
    }
  }

  /** A generation would gain nothing there. */
  private boolean servesWithoutThisNode(ClusterMap map, FailureDetector answers) {
    return IntStream.range(0, map.partitions().size())
        .allMatch(
            partition ->
                map.partitions().get(partition).replicas().stream()
                        .filter(other -> answers.votes(other, partition, map))
                        .count()
                    >= 2);
  }

  private boolean isAwaited(FailureDetector answers, @Nullable Signer operator) {
    ClusterConfig charter = heard.clusterConfig();
    List<Integer> vouchers =
        charter.voters().stream().filter(n -> answers.runs(n) && !answers.isRestored(n)).toList();
    return (node.storeFiles().isLostOrReplaced() && !Vouchers.suffice(charter, vouchers))
        || answers.hasUnconfirmed(charter.map())
        || (answers.answers(self)
            && !answers.isReady(self)
            && Polling.until(
                PEERS_MEET_WITHIN,
                () -> survey(operator).failureDetector().hasUnconfirmed(charter.map())));
  }

  /** The operator's folders note the generation first, so that no later one overlooks it. */
  private void found(Signer operator, List<Path> offices) {
    ClusterConfig operators =
        offices.stream().map(CharterFile::read).max(ClusterConfig.BY_AGE).orElse(own);
    List<Integer> restarting = new ArrayList<>();
    FormerCharters former = new FormerCharters(node);
    ClusterConfig first;
    try (FounderSearch search = new FounderSearch(operator, self)) {
      List<ClusterConfig> known = new ArrayList<>(List.of(own, heard.clusterConfig()));
      known.addAll(former.read());
      search.run(node, cluster, known, operators);
      List<Founder> found =
          search.found().stream().filter(one -> !givenUp.contains(one.candidate().node())).toList();
      Restoration restoration =
          new Restoration(
              found.stream().map(Founder::candidate).toList(), search.charters(), operators);
      requireAgreed(restoration);
      Map<Integer, Founder> founders = new TreeMap<>();
      found.stream()
          .filter(one -> restoration.founders().contains(one.candidate()))
          .forEach(one -> founders.putIfAbsent(one.candidate().node(), one));
      forgotten = restoration.forgotten();
      storeless =
          founders.values().stream()
              .filter(Founder::lacksStore)
              .map(one -> one.candidate().node())
              .toList();

      Map<Integer, Keys> keys = new TreeMap<>();
      founders.forEach((number, founder) -> keys.put(number, founder.makeKeys()));
      first = restoration.found(keys, operator, administrator, Instant.now(), new SecureRandom());
      former.keep(search.charters());
      offices.forEach(office -> Operator.keep(office, first));
      for (Founder founder : founders.values()) {
        founder.join(first);
        if (founder instanceof RunningFounder) {
          restarting.add(founder.candidate().node());
        }
      }
    }
    administrator = first.confirmed().administrator();
    awaitNewKeys(restarting, operator, first);
    former.forget();
  }

  private void requireAgreed(Restoration restoration) {
    List<Integer> missing = restoration.missing();
    if (!givenUp.containsAll(missing)) {
      throw new BlindrelayException(
          (Trouble.name(missing) + " did not answer, and may hold acked changes that no other has.")
              + " Start each that has a disk or a backup, and run this again. If one exits"
              + " with 'not in its map', move the folder of each such node into the cluster's folder"
              + " as node-I, run this for one of them, and move them back. To go on without the"
              + " rest for good, stop them, and add --without "
              + missing.stream().map(String::valueOf).collect(joining(",")));
    }
    if (restoration.founders().stream().noneMatch(one -> one.node() == self)) {
      throw new BlindrelayException(
          ("node " + self + " cannot take part: it is given up, does not answer, or another has")
              + " its number or address. Run this for another node. To hand over a backup, "
              + HAND_OVER);
    }
  }

  private static void awaitNewKeys(List<Integer> restarting, Signer operator, ClusterConfig first) {
    ConfigStore charter = new ConfigStore(first, next -> {});
    try (Enquiries founders = new Enquiries(Caller.OPERATOR, operator, charter)) {
      Polling.until(
          FOUNDERS_RESTART_WITHIN,
          () -> {
            if (!restarting.isEmpty()) {
              Map<Integer, Note> replies =
                  founders.ask(List.copyOf(restarting), Note.newBuilder().setSurvey(true));
              replies.values().removeIf(reply -> !reply.hasCondition());
              restarting.removeAll(replies.keySet());
            }
            return restarting.isEmpty();
          });
    }
    if (!restarting.isEmpty()) {
      throw new BlindrelayException(
          ("the restore is confirmed, but " + Trouble.name(restarting) + " has not come back under")
              + " its new keys, and the cluster waits for it. Restart it. If 'cluster status' then"
              + " shows other keys, run this again on its host");
    }
  }
}
