package org.blindrelay.node;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.Maps;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.replica.Shards;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Inspect;

/**
 * Decides when a node may drop its copy of a partition that it has left: once all three replicas
 * have said that they vote in its present epoch. The move was safe before that. Until then, though,
 * an operator who is about to lose a second disk still has this copy.
 */
final class Departures {

  private record Word(int partition, long epoch, int node) {}

  private final Maps maps;
  private final Shards shards;
  private final BiConsumer<Integer, Frame.Builder> send;
  private final Set<Word> heard = new HashSet<>();

  Departures(Maps maps, Shards shards, BiConsumer<Integer, Frame.Builder> send) {
    this.maps = maps;
    this.shards = shards;
    this.send = send;
  }

  void ask(List<PartitionReport> reports) {
    Map<Integer, Inspect.Builder> questions = new TreeMap<>();
    for (PartitionReport report : reports) {
      int partition = report.partition();
      for (int node : report.phase() == Phase.LEAVING ? silent(partition) : List.<Integer>of()) {
        questions.computeIfAbsent(node, unused -> Inspect.newBuilder()).addVotesIn(partition);
      }
    }
    questions.forEach((node, asked) -> send.accept(node, Frame.newBuilder().setInspect(asked)));
    heard.removeIf(word -> word.epoch != maps.current().partitions().get(word.partition).epoch());
  }

  /** Takes a node's reply. */
  void answered(int node, Frame frame) {
    List<ClusterMap.Partition> partitions = maps.current().partitions();
    for (int partition : frame.getNodeStatus().getVotesInList()) {
      if (partition >= 0 && partition < partitions.size()) {
        long epoch = partitions.get(partition).epoch();
        if (frame.getMapVersion() >= epoch) {
          heard.add(new Word(partition, epoch, node));
        }
        if (silent(partition).isEmpty()) {
          shards.drop(partition);
        }
      }
    }
  }

  private List<Integer> silent(int partition) {
    ClusterMap.Partition placement = maps.current().partitions().get(partition);
    List<Integer> silent = new ArrayList<>(placement.replicas());
    silent.removeIf(node -> heard.contains(new Word(partition, placement.epoch(), node)));
    return silent;
  }
}
