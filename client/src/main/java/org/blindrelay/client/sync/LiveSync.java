package org.blindrelay.client.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Push;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * A device that stays online. It keeps one connection, runs its syncs over it one at a time, and
 * stores what the replicas push. A push that it cannot use as it is starts a sync, and so does a
 * new connection or a quiet half minute. Only a sync ever says "up to date".
 *
 * <p>Every call and every task of the loop must run inside {@link SyncHost#transact}.
 */
public final class LiveSync {
  private static final int RENEW_MILLIS = 30_000;

  /** Lets a burst of pushes, and the three copies of each, share one sync. */
  private static final int GATHER_MILLIS = 10;

  private record Request(SyncOptions options, Consumer<SyncResult> done) {}

  private final SyncHost host;
  private final ClusterSync.Environment environment;
  private final SyncListener listener;
  private final Pushes pushes = new Pushes();
  private final Tally pushed;
  private final Deque<Request> requests = new ArrayDeque<>();
  private Connector connector;
  private @Nullable Connector second;
  private @Nullable Request current;
  private Loop.@Nullable Timer doubt;
  private long bytesAtStart;
  private int doublings;
  private @Nullable ClusterSync running;
  private Loop.@Nullable Timer next;
  private boolean runningUnasked;
  private boolean behind;

  /** Connects. The listener hears of everything that is acked or stored from now on. */
  public LiveSync(SyncHost host, ClusterSync.Environment environment, SyncListener listener) {
    this.host = host;
    this.environment = environment;
    this.listener = listener;
    this.pushed = new Tally(host.holdings().store().engine(), listener);
    this.connector = new Connector(host, environment.loop(), environment.dialer());
    connector.start(new LinkEvents(connector));
  }

  /** Runs a whole sync that starts after this call. */
  public void sync(SyncOptions options, Consumer<SyncResult> done) {
    requests.add(new Request(options, done));
    if (running != null && runningUnasked) {
      running.interrupt();
      running = null;
    }
    startNext();
  }

  /** Forgets every request that is under way. A new connection starts a sync. */
  void reconnect() {
    connector.drop("the spaces to follow have changed");
  }

  /** Disconnects, without touching the store. */
  public void stop() {
    if (running != null) {
      running.abandon();
    }
    connector.stop();
    stopSecond();
  }

  private void startNext() {
    if (running != null) {
      return;
    }
    Request request = requests.poll();
    runningUnasked = request == null;
    Request started = request != null ? request : new Request(SyncOptions.defaults(), result -> {});
    run(started);
    long patience = Math.max(40, 4 * connector.roundTripMillis()) << doublings;
    doubt = environment.loop().after(patience, this::dialIfSilent);
  }

  private boolean isSilent() {
    return running != null && connector.isConnected() && connector.bytesReceived() == bytesAtStart;
  }

  private void dialIfSilent() {
    if (isSilent() && second == null) {
      doublings = Math.min(doublings + 1, 4);
      second = new Connector(host, environment.loop(), environment.dialer());
      second.avoid(connector.gateway());
      second.start(new LinkEvents(second));
    }
  }

  private void stopSecond() {
    if (second != null) {
      second.stop();
      second = null;
    }
  }

  private void secondConnected(Connector other) {
    if (!isSilent() || running == null || current == null) {
      stopSecond();
      return;
    }
    running.interrupt();
    connector.stop();
    connector = other;
    connector.avoid(-1);
    second = null;
    doublings = 0;
    pushes.keptUp = false;
    run(current);
  }

  private void run(Request started) {
    current = started;
    bytesAtStart = connector.bytesReceived();
    behind = false;
    cancelNext();
    connector.setIdle(false);
    SyncOptions options = started.options.withListener(both(started.options.listener()));
    pushes.syncStarts();
    running =
        ClusterSync.over(connector, pushes, host, environment, options, r -> ended(started, r));
  }

  private void ended(Request request, SyncResult result) {
    running = null;
    stopSecond();
    if (doubt != null) {
      doubt.cancel();
    }
    pushes.keptUp = result.upToDate() && !request.options.accessOnly() && !behind;
    pushed.makeDurable();
    request.done.accept(result);
    if (!requests.isEmpty()) {
      environment.loop().execute(this::startNext);
      return;
    }
    connector.send(Frame.newBuilder().setRelease(Release.newBuilder().setIdle(true)));
    connector.setIdle(true);
    startAfter(behind ? GATHER_MILLIS : RENEW_MILLIS);
  }

  private void fellBehind() {
    if (!behind && running == null) {
      startAfter(GATHER_MILLIS);
    }
    behind = true;
    pushes.keptUp = false;
  }

  private void startAfter(long millis) {
    cancelNext();
    next = environment.loop().after(millis, this::startNext);
  }

  private void cancelNext() {
    if (next != null) {
      next.cancel();
    }
  }

  private final class LinkEvents implements Connector.Events {
    private final Connector of;

    LinkEvents(Connector of) {
      this.of = of;
    }

    @Override
    public void connected() {
      if (!of.equals(connector)) {
        secondConnected(of);
        return;
      }
      listener.connected();
      pushes.keptUp = false;
      if (running != null) {
        running.events().connected();
      } else {
        startNext();
      }
    }

    @Override
    public void received(Frame frame) {
      if (frame.hasPush()) {
        pushed(frame.getPush());
      } else if (running != null) {
        running.events().received(frame);
      } else if (frame.getPulse().getUnreachableCount() > 0) {
        fellBehind();
      }
    }

    @Override
    public void lost(String reason, boolean notEnrolled) {
      if (!of.equals(connector)) {
        return;
      }
      listener.disconnected(reason);
      if (running != null) {
        running.events().lost(reason, notEnrolled);
      }
    }
  }

  private void pushed(Push push) {
    Holdings holdings = host.holdings();
    Item item;
    try {
      Hash space = Wire.hash(push.getSpace());
      if (holdings.store().space(space).holds(Wire.hash(push.getId()))) {
        return;
      }
      if (!host.following().coverage().isFollowed(space)) {
        return;
      }
      item = holdings.verifier().verify(space, push.getItem().toByteArray());
      FormatException.check(
          item instanceof Bundle && host.following().isMember(space),
          "only a sync takes this item");
      holdings.add(item, new Batch());
    } catch (FormatException e) {
      fellBehind();
      return;
    }
    pushes.stored(item.space(), item.id());
    pushed.stored(item);
    environment.loop().execute(pushed::makeDurable); // Pushes that have arrived share an fsync.
  }

  private SyncListener both(SyncListener other) {
    return new SyncListener() {
      @Override
      public void acked(Item item) {
        listener.acked(item);
        other.acked(item);
      }

      @Override
      public void stored(Item item) {
        listener.stored(item);
        other.stored(item);
      }

      @Override
      public void warning(String message) {
        listener.warning(message);
        other.warning(message);
      }
    };
  }
}
