package org.blindrelay.server;

import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.node.Node;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.store.Engine;

/** One {@link Node}, with its threads and links, from its start until it is stopped or fails. */
final class NodeRun {
  /** More would only contend for the engine's log. */
  private static final int MAX_SHARDS = 8;

  private final OpenLinks links = new OpenLinks();
  private final NodeEvents events;
  private final Loops loops;
  private final Loop gateway;
  private final Node node;

  NodeRun(
      NodeConfig config,
      Engine engine,
      FsyncWatermark fsyncWatermark,
      Dialer dialer,
      Reactor reactor,
      NodeEvents events,
      Consumer<Throwable> onFailure) {
    this.events = events;
    loops = new Loops(onFailure);
    gateway = loops.share(reactor.newLoop());
    List<Loop> shards =
        IntStream.range(0, Math.min(MAX_SHARDS, Runtime.getRuntime().availableProcessors()))
            .mapToObj(i -> loops.share(reactor.newShardLoop()))
            .toList();
    Dialer tracked =
        (address, pin, listener) ->
            dialer.dial(address, pin, track(Measure.LINKS_DIALLED, listener));
    Loop disk = loops.add("disk");
    try {
      node =
          new Node(
              config,
              engine,
              fsyncWatermark,
              new NodeEnvironment(
                  gateway,
                  shards,
                  reactor.inRounds(disk),
                  disk,
                  tracked,
                  new SecureRandom(),
                  () -> System.currentTimeMillis() / 1000,
                  events));
    } catch (RuntimeException e) {
      stop(); // It may have queued tasks, which must not outlive the engine.
      throw e;
    }
  }

  void start() {
    node.start();
  }

  Link.Listener accept() {
    return track(Measure.LINKS_ACCEPTED, node.accept());
  }

  private Link.Listener track(Measure kind, Link.Listener listener) {
    return links.track(new MeteredListener(events, kind, listener));
  }

  Node node() {
    return node;
  }

  Loop gateway() {
    return gateway;
  }

  /** Returns once nothing uses the engine. */
  void stop() {
    links.abort();
    loops.stop();
  }
}
