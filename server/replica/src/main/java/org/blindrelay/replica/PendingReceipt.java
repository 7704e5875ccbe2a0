package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Invariant;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/**
 * A receipt that is owed. It follows the fsync and any read lease that missed its items, and names
 * the incarnations known by then. The uploader may send on meanwhile, so this keeps only ids, and
 * nothing that leads to the upload's bytes.
 */
final class PendingReceipt {
  private final Replica replica;
  private final Authorships authorships;
  private final Hash space;
  private final long epoch;
  private final boolean withContext;
  private final ByteString ids;
  private final long lastPosition;

  PendingReceipt(
      Replica replica, Authorships authorships, Put put, ByteString ids, long lastPosition) {
    this.replica = replica;
    this.authorships = authorships;
    this.space = Wire.hash(put.getSpace());
    this.epoch = put.getEpoch();
    this.withContext = put.getWithContext();
    this.ids = ids;
    this.lastPosition = lastPosition;
  }

  /** Sends it once it is due, with the rest of the reply if that has not gone ahead. */
  void sendWhenDue(@Nullable Stored rest, Consumer<Frame.Builder> reply) {
    Shard shard = replica.shard;
    Runnable send = () -> reply.accept(Frame.newBuilder().setReceipt(sign(rest)));
    shard.leases.whenClear(
        space, lastPosition, () -> shard.disk.whenDurable(() -> shard.refusing(send, reply)));
  }

  private Receipt.Builder sign(@Nullable Stored rest) {
    replica.requireVoting(epoch);
    Invariant.hold(
        replica.shard.leases.isClear(space, lastPosition), "a receipt waits for read leases");
    NodeConfig config = replica.shard.host.config();
    Receipt.Builder receipt = Receipt.newBuilder().setSpace(Wire.bytes(space)).setEpoch(epoch);
    receipt.addAllIncarnations(replica.incarnations()).setIds(ids);
    receipt.addAllPlacement(replica.quorums().signedPlacement());
    if (withContext) {
      receipt.setContext(replica.shard.contexts.of(replica, space));
    }
    authorships.judge(receipt, replica.verifiedStore, space);
    Hash digest = ReceiptDigests.receiptDigest(config.map().cluster(), receipt);
    receipt.setSignature(Wire.bytes(config.signer().sign(digest)));
    return rest == null ? receipt : receipt.setStored(rest);
  }
}
