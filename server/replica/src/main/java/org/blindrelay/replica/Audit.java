package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.replica.AuditSamples.Kind;
import org.blindrelay.replica.AuditSamples.Sample;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/** Draws a sample of a mirror's items and chunks for each node, and has each checked. */
final class Audit {
  /** The fewest that all miss a given 1% less than once in a hundred times. */
  static final int SAMPLES = 459;

  private static final int TICK_MILLIS = 500;

  private final BlindMirror mirror;
  private final Consumer<AuditReport> done;
  private final long startedAt;
  private final Map<Integer, NodeAudit> nodes = new TreeMap<>();
  private final Map<Hash, List<Hash>> partsOfItems = new LruMap<>(256);

  Audit(BlindMirror mirror, Consumer<AuditReport> done) {
    this.mirror = mirror;
    this.done = done;
    this.startedAt = mirror.environment.unixSeconds().getAsLong();
  }

  void start() {
    for (MirrorPartition partition : mirror.partitions) {
      for (MirrorLink link : mirror.linksOf(partition.number)) {
        nodes.computeIfAbsent(link.node, node -> new NodeAudit(mirror, node));
      }
    }
    for (Kind kind : Kind.values()) {
      AuditSamples.draw(
          mirror.engine,
          kind,
          mirror.environment.random(),
          sample -> {
            deal(kind, sample);
            return nodes.values().stream().anyMatch(one -> one.wants(kind));
          });
    }
    tick();
  }

  private void deal(Kind kind, Sample sample) {
    MirrorPartition partition = mirror.partitions.get(mirror.map().partitionNumber(sample.space()));
    List<NodeAudit> takers =
        mirror.linksOf(partition.number).stream()
            .map(link -> requireNonNull(nodes.get(link.node)))
            .filter(one -> one.wants(kind))
            .toList();
    if (takers.isEmpty() || partition.isErased(sample.space(), sample.item())) {
      return;
    }
    Hash chunk = kind == Kind.CHUNK ? chunkOf(partition, sample) : null;
    if (kind == Kind.ITEM || chunk != null) {
      takers.forEach(one -> one.add(partition, sample, chunk));
    }
  }

  /** Null if no sound copy was ever seen here, so that no replica need have had one. */
  private @Nullable Hash chunkOf(MirrorPartition partition, Sample sample) {
    SpaceStore space = partition.store.space(sample.space());
    List<Hash> parts =
        partsOfItems.computeIfAbsent(
            sample.item(),
            id -> {
              Item item = space.item(id);
              return item == null ? List.of() : partition.verifiedStore.reachableParts(item);
            });
    Hash chunk = sample.ordinal() < parts.size() ? parts.get(sample.ordinal()) : null;
    return chunk != null && space.partChildren(chunk) != null ? chunk : null;
  }

  private void tick() {
    nodes.values().forEach(NodeAudit::tick);
    if (nodes.values().stream().allMatch(NodeAudit::isOver)) {
      long seconds = mirror.environment.unixSeconds().getAsLong() - startedAt;
      done.accept(
          new AuditReport(
              startedAt, seconds, nodes.values().stream().map(NodeAudit::report).toList()));
    } else {
      mirror.loop.after(TICK_MILLIS, this::tick);
    }
  }
}
