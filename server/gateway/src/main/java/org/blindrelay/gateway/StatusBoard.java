package org.blindrelay.gateway;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.blindrelay.access.StatusKey;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Ping;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Statuses;
import org.jspecify.annotations.Nullable;

/**
 * The status that each device last left at this gateway, and the key that they are encrypted to. It
 * checks and copies no status: its reader checks it, and its device makes another.
 */
public final class StatusBoard {
  private static final byte[] STATUSES = {'S', 't'};
  private static final byte[] KEY = {'S', 'k'};

  /** There while any status is only in memory, for lack of room. */
  private static final byte[] UNSTORED = {'S', 'u'};

  /** When the node last started after such a time. */
  private static final byte[] LOST_UNTIL = {'S', 'l'};

  private static final int WRITE_MILLIS = 1000;
  private static final int PAGE_BYTES = 256 * 1024;

  /** Only so that a node which has missed the key gets it. */
  private static final int PASS_ON_MILLIS = 10_000;

  private final int self;
  private final Engine engine;
  private final Loop loop;
  private final Loop shard;
  private final LongSupplier unixSeconds;
  private final Maps maps;
  private final KnownRevocations revocations;
  private final Nodes nodes;

  /** The rows for which the disk has had no room. Only the shard's loop uses them. */
  private final NavigableMap<byte[], byte[]> unstored = new TreeMap<>(Arrays::compareUnsigned);

  private final long lostUntil;
  private Map<PublicKey, byte[]> unwritten = new LinkedHashMap<>();
  private @Nullable StatusKey key;
  private long passOnAt = Long.MIN_VALUE;

  StatusBoard(
      int self,
      Engine engine,
      NodeEnvironment environment,
      Maps maps,
      KnownRevocations revocations,
      Nodes nodes) {
    this.self = self;
    this.engine = engine;
    this.loop = environment.gateway();
    this.shard = environment.shards().get(0);
    this.unixSeconds = environment.unixSeconds();
    this.maps = maps;
    this.revocations = revocations;
    this.nodes = nodes;
    this.key = parse(engine.getUnlessDamaged(PRIVATE, KEY));
    if (engine.getUnlessDamaged(PRIVATE, UNSTORED) != null) {
      byte[] now = new Encoder().varint(unixSeconds.getAsLong()).toBytes();
      engine.write(Batch.recomputable().put(PRIVATE, LOST_UNTIL, now).delete(PRIVATE, UNSTORED));
    }
    byte[] lost = engine.getUnlessDamaged(PRIVATE, LOST_UNTIL);
    this.lostUntil = lost == null ? 0 : new Decoder(lost).varint();
  }

  private static @Nullable StatusKey parse(byte @Nullable [] encoded) {
    try {
      return encoded == null ? null : StatusKey.decode(encoded);
    } catch (FormatException e) {
      return null;
    }
  }

  @Nullable StatusKey key() {
    return key;
  }

  /** Takes a key from an administrator or another node. Returns whether it is of use. */
  public boolean takeKey(ByteString encoded) {
    StatusKey offered = parse(encoded.toByteArray());
    if (offered == null || !offered.fits(revocations.list())) {
      return false;
    } else if (key == null || key.tag() != offered.tag()) {
      key = offered;
      passOnAt = Long.MIN_VALUE;
      shard.execute(() -> store(Batch.recomputable().put(PRIVATE, KEY, offered.encode())));
    }
    return true;
  }

  /** Takes an administrator's key, and sends it on with a ping, which every release answers. */
  void spreadKey(ByteString encoded) {
    if (takeKey(encoded) && loop.nowMillis() >= passOnAt) {
      passOnAt = loop.nowMillis() + PASS_ON_MILLIS;
      Frame ping =
          Frame.newBuilder().setPing(Ping.getDefaultInstance()).setStatusKey(encoded).build();
      ClusterMap map = maps.current();
      for (int node = 0; node < map.nodes().size(); node++) {
        if (node != self && !map.isGone(node)) {
          nodes.send(node, ping);
        }
      }
    }
  }

  /** However often a device leaves one, that costs one row in each write. */
  void leave(PublicKey device, ByteString status) {
    if (status.size() > Wire.MAX_STATUS_BYTES) {
      return;
    } else if (unwritten.isEmpty()) {
      loop.after(WRITE_MILLIS, this::writeStatuses);
    }
    Encoder row = new Encoder(status.size() + Long.BYTES).varint(unixSeconds.getAsLong());
    unwritten.put(device, row.raw(status.toByteArray()).toBytes());
  }

  void writeStatuses() {
    Map<PublicKey, byte[]> rows = unwritten;
    unwritten = new LinkedHashMap<>();
    shard.execute(() -> storeOrKeep(rows));
  }

  /** A full disk is when the statuses matter most, since no device can then send its work. */
  private void storeOrKeep(Map<PublicKey, byte[]> rows) {
    boolean isMarked = !unstored.isEmpty();
    rows.forEach((device, row) -> unstored.put(rowOf(device.toBytes()), row));
    Batch batch = Batch.recomputable();
    if (!unstored.isEmpty() && engine.hasRoom()) {
      unstored.forEach((device, row) -> batch.put(PRIVATE, device, row));
      store(isMarked ? batch.delete(PRIVATE, UNSTORED) : batch);
      unstored.clear();
    } else if (!unstored.isEmpty() && !isMarked) {
      store(batch.put(PRIVATE, UNSTORED, new byte[0]));
    }
  }

  /** A device that has gone to sea cannot make its status again. */
  private void store(Batch batch) {
    engine.write(batch);
    nodes.syncSoon();
  }

  private static byte[] rowOf(byte[] device) {
    return new Encoder().raw(STATUSES).raw(device).toBytes();
  }

  /** Replies, on the gateway's loop, with the statuses of the devices that follow one. */
  void list(ByteString after, Consumer<Frame.Builder> reply) {
    writeStatuses();
    shard.execute(
        () -> {
          Frame.Builder page = page(Keys.successor(rowOf(after.toByteArray())));
          loop.execute(() -> reply.accept(page));
        });
  }

  private Frame.Builder page(byte[] from) {
    Statuses.Builder page = Statuses.newBuilder().setLostUntilUnixSeconds(lostUntil);
    try {
      int bytes = 0;
      for (Map.Entry<byte[], byte[]> each : rowsFrom(from).entrySet()) {
        byte[] row = each.getKey();
        Decoder in = new Decoder(each.getValue());
        page.addEntries(
            Statuses.Entry.newBuilder()
                .setDevice(Wire.bytes(Arrays.copyOfRange(row, STATUSES.length, row.length)))
                .setUnixSeconds(in.varint())
                .setStatus(Wire.bytes(in.raw(in.remaining()))));
        bytes += row.length + each.getValue().length;
        if (page.setMore(bytes >= PAGE_BYTES).getMore()) {
          break;
        }
      }
    } catch (DamagedException | FormatException e) {
      return Wire.refusal(Refusal.Reason.NOT_READY, "some of its statuses are damaged");
    }
    return Frame.newBuilder().setStatuses(page);
  }

  /** The next rows, stored or not: all of them, or enough for a page. */
  private NavigableMap<byte[], byte[]> rowsFrom(byte[] from) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    int[] bytes = {0};
    engine.scan(
        PRIVATE,
        from,
        Keys.after(STATUSES),
        (row, stored) -> {
          byte[] value = unstored.getOrDefault(row, stored);
          rows.put(row, value);
          bytes[0] += row.length + value.length;
          return bytes[0] < PAGE_BYTES;
        });
    rows.putAll(
        bytes[0] < PAGE_BYTES ? unstored.tailMap(from) : unstored.subMap(from, rows.lastKey()));
    return rows;
  }
}
