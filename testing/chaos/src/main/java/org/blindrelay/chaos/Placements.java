package org.blindrelay.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Moved;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.ClusterStatus;

/** Records in the background where the spaces move to, and audits each newcomer at once. */
final class Placements implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(250);

  private final RecordFile record;
  private final Audit audit;
  private final Decisions decisions;
  private final List<Founded> spaces;
  private final Map<String, List<Integer>> replicas = new HashMap<>();
  private final CompletableFuture<Void> watching;

  /** When each space was last seen at rest, by all the nodes. */
  private final Map<String, Long> restedAt = new HashMap<>();

  private volatile boolean over;

  Placements(Path clusterDir, RecordFile record) {
    this.record = record;
    this.audit = new Audit(clusterDir, record);
    this.decisions = new Decisions(clusterDir, record);
    this.spaces = record.events(Founded.class);
    spaces.forEach(space -> replicas.put(space.space(), space.replicas()));
    record.events(Moved.class).forEach(move -> replicas.put(move.space(), move.replicas()));
    this.watching = Waiting.inBackground(this::watch);
  }

  private void watch() {
    while (!over) {
      look();
      Waiting.sleep(POLL);
    }
  }

  private void look() {
    long asked = record.now();
    ClusterStatus status = audit.status();
    decisions.sample(status.nodes().size());
    Map<Founded, ClusterMap.Partition> seen = new HashMap<>();
    spaces.forEach(space -> seen.put(space, audit.placement(space)));
    List<Runnable> audits = new ArrayList<>();
    seen.forEach(
        (space, placement) -> {
          List<Integer> before = replicas.put(space.space(), placement.replicas());
          if (before != null && !before.equals(placement.replicas())) {
            long since = restedAt.getOrDefault(space.space(), 0L);
            record.add(new Moved(record.now(), since, space.space(), placement.replicas()));
            placement.replicas().stream()
                .filter(node -> !before.contains(node))
                .forEach(node -> audits.add(() -> auditNewcomer(node, space, since)));
          } else if (placement.move() == null
              && status.nodes().stream()
                  .allMatch(node -> node.answers() || node.standing().isGone())) {
            restedAt.put(space.space(), asked);
          }
        });
    audits.forEach(Runnable::run);
  }

  private void auditNewcomer(int node, Founded space, long since) {
    ClusterStatus status = audit.status();
    if (audit.placement(space).replicas().contains(node)) {
      audit.whileVoting(status.node(node), space, since);
    }
  }

  @Override
  public void close() {
    over = true;
    try {
      watching.join();
      look();
    } finally {
      audit.close();
    }
  }
}
