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

  /**
   * What to ask for.
   *
   * @param part null for the sample's item itself
   * @param standsIn whether this is the header or index without which the chunk cannot be named
   */
  record Target(@Nullable Hash part, boolean standsIn) {}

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
    Target target = kind == Kind.ITEM ? new Target(null, false) : chunkOf(partition, sample);
    if (target != null) {
      readOwnCopy(partition.store.space(sample.space()), sample, target);
      takers.forEach(one -> one.add(partition, kind, sample, target));
    }
  }

  /** What cannot be read is marked by that, and so fetched again. */
  private static void readOwnCopy(SpaceStore space, Sample sample, Target target) {
    if (target.part() == null) {
      space.item(sample.item());
    } else {
      space.part(target.part());
    }
  }

  /** Null only if no replica owes such a chunk. What the mirror lacks is owed all the same. */
  private @Nullable Target chunkOf(MirrorPartition partition, Sample sample) {
    SpaceStore space = partition.store.space(sample.space());
    List<Hash> parts =
        partsOfItems.computeIfAbsent(
            sample.item(),
            id -> {
              Item item = space.item(id);
              return item == null ? List.of() : partition.verifiedStore.reachableParts(item);
            });
    if (sample.ordinal() < parts.size()) {
      Hash chunk = parts.get(sample.ordinal());
      boolean isOwed = space.partChildren(chunk) != null || isLacking(space, chunk);
      return isOwed ? new Target(chunk, false) : null;
    } else if (!space.holds(sample.item())) {
      return new Target(null, true);
    }
    return parts.stream()
        .filter(part -> isLacking(space, part) && space.partChildren(part) == null)
        .findFirst()
        .map(index -> new Target(index, true))
        .orElse(null);
  }

  private static boolean isLacking(SpaceStore space, Hash part) {
    return space.isDamaged(part) && !space.isGivenUp(part);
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
