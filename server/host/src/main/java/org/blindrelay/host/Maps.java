package org.blindrelay.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Invariant;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The newest map that a node has. It lives in the same store as the data, and is fsynced before
 * anything acts on it, so no disk holds data or promises of an epoch that it does not know.
 */
public final class Maps {
  private static final byte[] KEY = "map".getBytes(UTF_8);
  private static final int MAX_CACHED_UPDATES = 16;

  private record Span(long since, long version, boolean withFences) {}

  private final Engine engine;
  private final Map<Span, ByteString> updates =
      Collections.synchronizedMap(new LruMap<>(MAX_CACHED_UPDATES));
  private final NodeEnvironment environment;
  private final long storedVersion;
  private volatile ClusterMap current;
  private ClusterMap newest;

  public Maps(Engine engine, ClusterMap given, NodeEnvironment environment) {
    this.environment = environment;
    this.engine = engine;
    ClusterMap stored = storedIn(engine);
    boolean ours = stored != null && stored.cluster().equals(given.cluster());
    newest = stored != null && ours && isNewer(stored, given) ? stored : given;
    current = newest;
    storedVersion = stored != null && ours ? stored.version() : 1;
  }

  /** Null if the store has only known the map that its cluster was made with. */
  public static @Nullable ClusterMap storedIn(Engine engine) {
    byte[] saved = engine.get(Table.PRIVATE, KEY);
    return saved == null ? null : MapCodec.decode(saved);
  }

  /** Runs a task on the gateway's loop once the map that the node was given is durable too. */
  public void start(Runnable then) {
    if (newest.version() > storedVersion) {
      store(newest, then);
    } else {
      then.run();
    }
  }

  private void store(ClusterMap map, Runnable then) {
    Runnable write =
        () -> {
          engine.write(new Batch().put(Table.PRIVATE, KEY, MapCodec.encode(map)));
          engine.sync();
          environment.gateway().execute(then);
        };
    environment.shards().get(0).execute(write);
  }

  /** May be called from any thread. */
  public ClusterMap current() {
    return current;
  }

  /** The map that is current, or on its way to the disk. Only for the gateway's loop. */
  public ClusterMap newest() {
    return newest;
  }

  /**
   * Adopts a map if it is newer, or throws {@link FormatException}. Call it from the gateway's
   * loop, which also runs {@code adopted}. A shard does the waiting for the disk.
   */
  public void adopt(ClusterMap map, Consumer<ClusterMap> adopted) {
    if (isNewer(map, newest)) {
      newest.checkVouchesFor(map);
      FormatException.check(
          map.nodes().size() >= newest.nodes().size(), "the map has yet to take in later nodes");
      newest = map;
      store(map, () -> publish(map, adopted));
    }
  }

  private void publish(ClusterMap map, Consumer<ClusterMap> adopted) {
    Invariant.hold(isNewer(map, current), "a node's map never goes back");
    current = map;
    adopted.accept(map);
  }

  /** What the holder of some version lacks. May be called from any thread. */
  public Frame.Builder update(long since) {
    return cachedUpdate(since, true);
  }

  private Frame.Builder cachedUpdate(long since, boolean withFences) {
    ClusterMap map = current;
    ByteString update =
        updates.computeIfAbsent(
            new Span(Math.min(since, map.version()), map.version(), withFences),
            span ->
                Wire.bytes(MapCodec.update(withFences ? map : map.withoutFences(), span.since)));
    return Frame.newBuilder().setMapUpdate(update).setMapVersion(map.version());
  }

  /** The same for a device, which has no use for fences. */
  public Frame.Builder updateForDevice(long since) {
    return cachedUpdate(since, false);
  }

  private static boolean isNewer(ClusterMap one, ClusterMap other) {
    return one.version() > other.version() && one.generation() >= other.generation();
  }
}
