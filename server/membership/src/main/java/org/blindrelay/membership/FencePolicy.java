package org.blindrelay.membership;

import java.util.List;
import java.util.function.IntPredicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Fences.Fence;
import org.blindrelay.format.Fences.Registration;
import org.blindrelay.format.MapEdit;
import org.blindrelay.replica.PartitionReport;
import org.jspecify.annotations.Nullable;

/**
 * Fences a replica that stays silent, registers a process that starts beside a fence, and lifts the
 * fence once its replica is ready to vote. Only a registration rests on a report for its safety,
 * and that report stays true for as long as its fence stands.
 */
final class FencePolicy {
  /** Every update carries all fences, and must fit in a frame. */
  private static final int MAX_FENCES = 8192;

  private final ClusterMap map;
  private final FailureDetector failureDetector;
  private final IntPredicate staysSilent;
  private final MapEdit edit;
  private int room;
  private boolean changed;

  private FencePolicy(ClusterMap map, FailureDetector failureDetector, IntPredicate staysSilent) {
    this.map = map;
    this.failureDetector = failureDetector;
    this.staysSilent = staysSilent;
    this.edit = map.edit();
    this.room = MAX_FENCES - map.fences().fenced().size();
  }

  /** Returns null if there is nothing to do now. */
  static @Nullable MapEdit next(
      ClusterMap map, FailureDetector failureDetector, IntPredicate staysSilent) {
    FencePolicy policy = new FencePolicy(map, failureDetector, staysSilent);
    for (int partition = 0; partition < map.partitions().size(); partition++) {
      Fence fence = map.fences().of(partition);
      if (fence == null) {
        policy.fenceIfSilent(partition);
      } else {
        policy.registerClaims(partition, fence);
        policy.liftIfBack(partition, fence);
      }
    }
    return policy.changed ? policy.edit : null;
  }

  private void fenceIfSilent(int partition) {
    ClusterMap.Partition placement = map.partitions().get(partition);
    List<Integer> out =
        placement.replicas().stream()
            .filter(node -> !failureDetector.votes(node, partition, map))
            .toList();
    if (room > 0
        && out.size() == 1
        && staysSilent.test(out.get(0))
        && Fence.fits(out.get(0), placement)) {
      edit.fence(partition, out.get(0));
      room--;
      changed = true;
    }
  }

  private void registerClaims(int partition, Fence fence) {
    ClusterMap.Partition placement = map.partitions().get(partition);
    for (int node : placement.replicas()) {
      PartitionReport report = failureDetector.report(node, partition);
      PartitionReport.Claim claim =
          report == null || report.epoch() != placement.epoch() ? null : report.claim();
      if (claim != null
          && claim.fence() == fence.since()
          && claim.incarnation() > map.fences().incarnationOf(node, partition)) {
        edit.register(
            partition, claim.fence(), new Registration(node, claim.incarnation(), claim.process()));
        changed = true;
      }
    }
  }

  private void liftIfBack(int partition, Fence fence) {
    if (failureDetector.isCaughtUp(fence.node(), partition, map)) {
      edit.lift(partition);
      changed = true;
    }
  }
}
