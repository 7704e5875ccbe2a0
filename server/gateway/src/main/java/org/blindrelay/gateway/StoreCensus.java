package org.blindrelay.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for a revoked device, which can ask no replica, whether acked items may have been lost.
 *
 * <p>An acked item is on a quorum. So it is still there if a quorum of every partition says that
 * its stores are whole, and the map shows no loss. Silence proves nothing.
 */
final class StoreCensus {
  /** How long a count may take. It also serves all devices that come in that time. */
  private static final int MILLIS = 1000;

  private final int self;
  private final Loop loop;
  private final Maps maps;
  private final NodeEvents events;
  private final RevocationGossip gossip;
  private final BooleanSupplier isCaughtUp;
  private @Nullable Count current;

  StoreCensus(
      int self,
      Loop loop,
      Maps maps,
      NodeEvents events,
      RevocationGossip gossip,
      BooleanSupplier isCaughtUp) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.events = events;
    this.gossip = gossip;
    this.isCaughtUp = isCaughtUp;
  }

  /** Until the node has caught up, its disk may be an older copy that nothing gives away. */
  boolean isOwnStoreWhole() {
    return isCaughtUp.getAsBoolean() && !events.isRestoringIn(maps.current().generation());
  }

  /** Adds what it finds to a refusal, and passes that on. */
  void complete(Refusal refusal, Consumer<Refusal.Builder> send) {
    Count count = current == null ? begin() : current;
    count.whenOver(
        () -> {
          ClusterMap map = maps.current();
          send.accept(
              refusal.toBuilder()
                  .setGeneration(map.generation())
                  .setLossVersion(lastLoss(map))
                  .setRestoring(!count.suffices()));
        });
  }

  private Count begin() {
    Count count = new Count();
    current = count;
    loop.after(
        MILLIS,
        () -> {
          current = null;
          count.end();
        });
    if (isOwnStoreWhole()) {
      count.add(self);
    }
    gossip.askAll(count::heard, count::end);
    return count;
  }

  private long lastLoss(ClusterMap map) {
    long version = 0;
    for (int number = 0; number < map.nodes().size(); number++) {
      if (!events.wasLostSafely(number)) {
        version = Math.max(version, Losses.versionOf(map.nodes().get(number)));
      }
    }
    return version;
  }

  private final class Count {
    private final Set<Integer> whole = new HashSet<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private boolean over;

    /** A newer map may show a loss that this node's does not. */
    void heard(int node, Frame reply) {
      if (reply.getRevocations().getStoreWhole()
          && reply.getMapVersion() <= maps.current().version()) {
        add(node);
      }
    }

    void add(int node) {
      whole.add(node);
      if (!over && suffices()) {
        end();
      }
    }

    boolean suffices() {
      return RevocationLease.meetEveryLease(maps.current(), whole);
    }

    void whenOver(Runnable task) {
      if (over) {
        task.run();
      } else {
        waiting.add(task);
      }
    }

    void end() {
      if (!over) {
        over = true;
        waiting.forEach(Runnable::run);
      }
    }
  }
}
