package org.blindrelay.client.sync;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.Crew;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.crew.Gangway;
import org.blindrelay.sync.crew.Muster;
import org.blindrelay.transport.Daemons;
import org.blindrelay.transport.PeerListener;

/** Runs a {@link Muster} on a thread of its own. Thread-safe. */
public final class CrewLinks implements Crew {
  private static final int MAX_LINGER_MILLIS = 60_000;
  private static final int LINGER_POLL_MILLIS = 20;

  private final LoopHost host;
  private final Syncer syncer;
  private final DeviceLoop loop;
  private final PeerListener listener;
  private final CompletableFuture<Muster> muster = new CompletableFuture<>();
  private volatile boolean stopped;

  /** {@code nearby} dials shipmates, and {@code syncer} the cluster. */
  public CrewLinks(
      LoopHost host,
      Syncer syncer,
      Dialer nearby,
      InetSocketAddress address,
      Supplier<List<String>> shipmates) {
    this.host = host;
    this.syncer = syncer;
    this.loop = new DeviceLoop(host);
    this.listener =
        PeerListener.start(
            address, () -> new Gangway(() -> muster.join().accept(), syncer::acceptPeer));
    String own = address.getAddress().getHostAddress() + ":" + listener.port();
    muster.complete(new Muster(host, loop, nearby, own, shipmates));
    host.syncActivity().setMuster(muster.join());
    loop.whenOutdated(() -> {});
    Daemons.start("blindrelay-crew", this::run);
  }

  private void run() {
    try {
      while (!stopped) {
        try {
          loop.runUntil(() -> stopped);
        } catch (StoreException e) {
          muster.join().dropLinks(); // A reply may be missing. The disk may yet recover.
        }
      }
    } catch (BlindrelayException e) {
      // The device was closed.
    } finally {
      stop();
    }
  }

  @Override
  public int port() {
    return listener.port();
  }

  @Override
  public int shipmates() {
    return muster.join().size();
  }

  @Override
  public boolean includes(String address) {
    return holds(running -> running.includes(address));
  }

  @Override
  public boolean isSyncing() {
    return holds(Muster::isSyncing);
  }

  @Override
  public boolean reachesCluster(Duration wait) {
    try {
      return syncer.reachesCluster(wait);
    } catch (BlindrelayException e) {
      return false; // It knows no cluster.
    }
  }

  private boolean holds(Predicate<Muster> condition) {
    try {
      return !stopped && host.transact(() -> condition.test(muster.join()));
    } catch (BlindrelayException e) {
      return false; // The device was closed, or its disk has failed.
    }
  }

  @Override
  public void close() {
    try {
      for (int waited = 0;
          waited < MAX_LINGER_MILLIS
              && !host.lock().isHeld()
              && holds(running -> running.isNeeded() || syncer.servesPeers());
          waited += LINGER_POLL_MILLIS) {
        Thread.sleep(LINGER_POLL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    stop();
  }

  /** Closes it at once. */
  public void stop() {
    stopped = true;
    muster.join().stop();
    listener.close();
    loop.execute(() -> {});
  }
}
