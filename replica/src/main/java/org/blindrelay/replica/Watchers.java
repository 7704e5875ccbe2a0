package org.blindrelay.replica;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Push;
import org.jspecify.annotations.Nullable;

/**
 * The online devices to which a shard pushes new items. A push promises nothing and may be lost. A
 * device has one replica push to each of its two links, so losing one of them delays nobody.
 */
final class Watchers {
  /** Devices renew far sooner. This only clears away those whose gateway died. */
  private static final int EXPIRY_MILLIS = 120_000;

  private static final int MAX_PUSHED_BYTES = 16 * 1024;
  private static final int MAX_SPACES_PER_WATCHER = 16_384;

  private record Connection(int gateway, long session) {
    static Connection of(Frame request) {
      return new Connection(request.getNode(), request.getSession());
    }
  }

  private static final class Watcher {
    final PublicKey device;
    final Set<Hash> spaces = new LinkedHashSet<>();
    Consumer<Frame.Builder> reply = frame -> {};
    Loop.@Nullable Timer expiry;

    Watcher(PublicKey device) {
      this.device = device;
    }
  }

  private final Loop loop;
  private final Map<Connection, Watcher> byConnection = new HashMap<>();
  private final Map<Hash, Set<Watcher>> bySpace = new HashMap<>();

  Watchers(Loop loop) {
    this.loop = loop;
  }

  void watch(Frame request, PublicKey device, Set<Hash> spaces, Consumer<Frame.Builder> reply) {
    Connection connection = Connection.of(request);
    Watcher earlier = byConnection.get(connection);
    if (earlier != null && !earlier.device.equals(device)) {
      remove(connection); // Its gateway has restarted, and numbers its sessions afresh.
    }
    Watcher watcher = byConnection.computeIfAbsent(connection, unused -> new Watcher(device));
    watcher.reply = reply;
    if (watcher.expiry != null) {
      watcher.expiry.cancel();
    }
    watcher.expiry = loop.after(EXPIRY_MILLIS, () -> remove(connection));
    for (Hash space : spaces) {
      if (watcher.spaces.size() < MAX_SPACES_PER_WATCHER && watcher.spaces.add(space)) {
        bySpace.computeIfAbsent(space, unused -> new LinkedHashSet<>()).add(watcher);
      }
    }
  }

  void unwatch(Frame request) {
    remove(Connection.of(request));
  }

  private void remove(Connection connection) {
    Watcher watcher = byConnection.remove(connection);
    if (watcher == null) {
      return;
    }
    if (watcher.expiry != null) {
      watcher.expiry.cancel();
    }
    for (Hash space : watcher.spaces) {
      Set<Watcher> others = bySpace.get(space);
      if (others != null && others.remove(watcher) && others.isEmpty()) {
        bySpace.remove(space);
      }
    }
  }

  void added(Holdings holdings, Item item) {
    for (Watcher watcher : bySpace.getOrDefault(item.space(), Set.of())) {
      boolean own =
          item instanceof Bundle bundle && bundle.context().author().equals(watcher.device);
      if (!own && new Responder(holdings, watcher.device).mayRead(item.space())) {
        Push.Builder push = Push.newBuilder().setSpace(Wire.bytes(item.space()));
        push.setId(Wire.bytes(item.id()));
        if (item.encoded().length <= MAX_PUSHED_BYTES && item.parts().isEmpty()) {
          push.setItem(Wire.bytes(item.encoded()));
        }
        watcher.reply.accept(Frame.newBuilder().setPush(push));
      }
    }
  }
}
