package org.blindrelay.server.restore;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.trust.Restoration.Candidate;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Enquiries;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Note;
import org.jspecify.annotations.Nullable;

/**
 * Finds every node that runs, and the stopped ones whose folders are at hand. Backups of different
 * ages have different maps and keys, so it asks by each charter that it comes across. Until it is
 * closed, none of those stopped nodes can start.
 */
final class FounderSearch implements AutoCloseable {
  private final Signer operator;
  private final int self;
  private final Set<ClusterConfig> charters = new CopyOnWriteArraySet<>();
  private final Set<Hash> askedPins = new HashSet<>();
  private final List<RunningFounder> running = new ArrayList<>();
  private final Map<Integer, StoppedFounder> stopped = new TreeMap<>();
  private final List<Enquiries> links = new ArrayList<>();
  private final List<FileChannel> locks = new ArrayList<>();

  FounderSearch(Signer operator, int self) {
    this.operator = operator;
    this.self = self;
  }

  /**
   * Begins with these charters, which nodes have.
   *
   * @param cluster the folder that holds the node's own and others', if there is one
   * @param operators counts among the charters only if it leads to a node that no other does
   */
  void run(
      NodeDirectory own,
      @Nullable Path cluster,
      List<ClusterConfig> first,
      ClusterConfig operators) {
    charters.addAll(first);
    lock(own, self);
    int nodes = Math.max(operators.map().nodes().size(), newest().nodes().size());
    for (int number = 0; cluster != null && number < nodes; number++) {
      NodeDirectory folder = ClusterLayout.node(cluster, number);
      if (number != self && folder.hasRunHere() && folder.number() == number) {
        lock(folder, number);
      }
    }
    for (int known = 0; known < charters.size(); ) {
      known = charters.size();
      stoppedFounders().forEach(founder -> charters.add(founder.charter()));
      charters.stream().sorted(ClusterConfig.BY_AGE.reversed()).forEach(this::ask);
      if (known == charters.size() && ask(operators)) {
        charters.add(operators);
      }
    }
  }

  private void lock(NodeDirectory folder, int number) {
    Optional<FileChannel> lock = folder.tryLock();
    if (lock.isPresent()) {
      locks.add(lock.get());
      stopped.put(number, new StoppedFounder(folder, number));
    }
  }

  private ClusterMap newest() {
    return Collections.max(charters, ClusterConfig.BY_AGE).map();
  }

  /** A folder that is merely left over from a node that has gone is none. */
  private Stream<StoppedFounder> stoppedFounders() {
    ClusterMap map = newest();
    return stopped.entrySet().stream()
        .filter(
            one ->
                one.getKey() == self
                    || one.getValue().wasRestored()
                    || (one.getKey() < map.nodes().size() && !map.isGone(one.getKey())))
        .map(Map.Entry::getValue);
  }

  /** Returns whether any node answered whose certificate had not been tried. */
  private boolean ask(ClusterConfig charter) {
    List<ClusterMap.Node> nodes = charter.map().nodes();
    List<Integer> untried =
        IntStream.range(0, nodes.size())
            .filter(node -> nodes.get(node).state() != ClusterMap.State.LOST)
            .filter(node -> askedPins.add(nodes.get(node).tlsPin()))
            .boxed()
            .toList();
    if (untried.isEmpty()) {
      return false;
    }
    int before = running.size();
    Enquiries calls =
        new Enquiries(Caller.OPERATOR, operator, ConfigStore.fixed(charter, charters::add));
    links.add(calls);
    calls
        .ask(untried, Note.newBuilder().setSurvey(true))
        .forEach(
            (node, reply) -> {
              Condition said = reply.getCondition();
              if (reply.hasCondition()) {
                Candidate candidate =
                    new Candidate(node, nodes.get(node).address(), said.getOrigin(), node == self);
                running.add(new RunningFounder(candidate, said, calls));
              }
            });
    return running.size() > before;
  }

  /** Those that run come first. */
  List<Founder> found() {
    return Stream.<Founder>concat(running.stream(), stoppedFounders()).toList();
  }

  Set<ClusterConfig> charters() {
    return Set.copyOf(charters);
  }

  @Override
  public void close() {
    links.forEach(Enquiries::close);
    for (FileChannel lock : locks) {
      try {
        lock.close();
      } catch (IOException e) {
        throw new BlindrelayException("cannot unlock a node's folder (" + e + ")", e);
      }
    }
  }
}
