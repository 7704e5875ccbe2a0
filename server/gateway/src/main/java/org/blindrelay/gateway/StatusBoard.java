package org.blindrelay.gateway;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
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
 * checks, copies and fsyncs no status: its reader checks it, and its device makes another.
 */
public final class StatusBoard {
  private static final byte[] STATUSES = {'S', 't'};
  private static final byte[] KEY = {'S', 'k'};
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
      write(Batch.recomputable().put(PRIVATE, KEY, offered.encode()));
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
    if (!unwritten.isEmpty()) {
      Batch batch = Batch.recomputable();
      unwritten.forEach((device, row) -> batch.put(PRIVATE, rowOf(device.toBytes()), row));
      unwritten = new LinkedHashMap<>();
      write(batch);
    }
  }

  private void write(Batch batch) {
    shard.execute(
        () -> {
          if (engine.hasRoom()) {
            engine.write(batch);
          }
        });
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
    Statuses.Builder page = Statuses.newBuilder();
    int[] bytes = {0};
    try {
      engine.scan(
          PRIVATE,
          from,
          Keys.after(STATUSES),
          (row, value) -> {
            Decoder in = new Decoder(value);
            page.addEntries(
                Statuses.Entry.newBuilder()
                    .setDevice(Wire.bytes(Arrays.copyOfRange(row, STATUSES.length, row.length)))
                    .setUnixSeconds(in.varint())
                    .setStatus(Wire.bytes(in.raw(in.remaining()))));
            bytes[0] += row.length + value.length;
            return !page.setMore(bytes[0] >= PAGE_BYTES).getMore();
          });
    } catch (DamagedException | FormatException e) {
      return Wire.refusal(Refusal.Reason.NOT_READY, "some of its statuses are damaged");
    }
    return Frame.newBuilder().setStatuses(page);
  }
}
