package org.blindrelay.sync.receipts;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/** The receipts behind each ack, kept as proof in case the host later loses the item. */
public final class Receipts {

  private Receipts() {}

  public static void put(Batch batch, List<Hash> items, Map<Integer, Receipt> pair) {
    Hash name = nameOf(pair);
    batch.put(PRIVATE, PrivateRow.RECEIPT_PAIR.key(name), encode(pair, new Encoder()).toBytes());
    items.forEach(item -> batch.put(PRIVATE, PrivateRow.RECEIPT_OF_ITEM.key(item), name.toBytes()));
  }

  static Hash nameOf(Map<Integer, Receipt> pair) {
    return encode(pair, Domain.RECEIPT.begin()).hash();
  }

  private static Encoder encode(Map<Integer, Receipt> pair, Encoder out) {
    pair.forEach((node, receipt) -> out.varint(node).bytes(receipt.toByteArray()));
    return out;
  }

  static boolean has(Engine engine, Hash name) {
    return engine.getUnlessDamaged(PRIVATE, PrivateRow.RECEIPT_PAIR.key(name)) != null;
  }

  /**
   * A shipmate says that the cluster has the item. That saves nothing, but the host must have it.
   */
  public static void putHearsay(Engine engine, Hash item) {
    engine.write(new Batch().put(PRIVATE, PrivateRow.HEARSAY.key(item), new byte[0]));
  }

  public static boolean isHearsay(Engine engine, Hash item) {
    return engine.get(PRIVATE, PrivateRow.HEARSAY.key(item)) != null;
  }

  /** The host has lost some of what this device had freed of the space. */
  public static void putLossOfFreed(Engine engine, Hash space) {
    engine.write(new Batch().put(PRIVATE, PrivateRow.LOSS_OF_FREED.key(space), new byte[0]));
  }

  /**
   * For an item that is new here. If it has receipts, it was freed and has come back from a
   * shipmate. They would make it look lost, so they stay only if it may be.
   */
  public static void dropOfFreed(Engine engine, Batch batch, Item item) {
    byte[] key = PrivateRow.RECEIPT_OF_ITEM.key(item.id());
    if (engine.get(PRIVATE, key) != null
        && engine.get(PRIVATE, PrivateRow.LOSS_OF_FREED.key(item.space())) == null) {
      batch.delete(PRIVATE, key);
    }
  }

  /** Returns the receipts by node, or none if this device never saw the item acked. */
  public static Map<Integer, Receipt> of(Engine engine, Hash item) {
    byte[] name = engine.get(PRIVATE, PrivateRow.RECEIPT_OF_ITEM.key(item));
    return name == null ? Map.of() : named(engine, Hash.fromBytes(name));
  }

  /** The name of the item's latest ack, unless there was none or its row is damaged. */
  static @Nullable Hash ackOf(Engine engine, Hash item) {
    byte[] name = engine.getUnlessDamaged(PRIVATE, PrivateRow.RECEIPT_OF_ITEM.key(item));
    return name == null ? null : Hash.fromBytes(name);
  }

  static Map<Integer, Receipt> named(Engine engine, Hash name) {
    Map<Integer, Receipt> pair = new TreeMap<>();
    byte[] encoded = engine.get(PRIVATE, PrivateRow.RECEIPT_PAIR.key(name));
    Decoder in = new Decoder(encoded == null ? new byte[0] : encoded);
    while (in.remaining() > 0) {
      try {
        pair.put(in.varint(Integer.MAX_VALUE), Receipt.parseFrom(in.bytes()));
      } catch (InvalidProtocolBufferException e) {
        throw new FormatException("a stored receipt is damaged", e);
      }
    }
    return pair;
  }
}
