package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.AnswerDigest;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Read;

/**
 * A node's signed answer to a Read, to which each of its shards adds its spaces. A shard adds only
 * what it can vouch for at that moment, so waiting for the others is no different from a slow
 * network. Thread-safe.
 */
final class JointAnswer {
  /** What one replica vouches for, and the bodies that follow it. */
  record Entry(Ask ask, Quorums quorums, int slot, Listing listing, List<Objects> stream) {}

  private final NodeConfig config;
  private final Read read;
  private final Frame request;
  private final Consumer<Frame.Builder> reply;
  private final List<Entry> entries = new ArrayList<>();
  private int shardsLeft;

  /** Each shard's share of the ids. A listing that its share cuts short says that there is more. */
  final int idsPerShard;

  JointAnswer(NodeConfig config, Frame request, int shards, Consumer<Frame.Builder> reply) {
    this.config = config;
    this.request = request;
    this.read = request.getRead();
    this.shardsLeft = shards;
    this.idsPerShard = Wire.MAX_IDS_PER_READ / Math.max(2, shards);
    this.reply = reply;
  }

  /** Each shard calls it once, even with nothing. */
  void add(List<Entry> vouched) {
    synchronized (entries) {
      entries.addAll(vouched);
      if (--shardsLeft > 0 || entries.isEmpty()) {
        return;
      }
    }
    Chunks.of(entries, Wire.MAX_ASKS, Wire.MAX_BATCH_BYTES, one -> one.listing.getSerializedSize())
        .forEach(this::send);
  }

  private void send(List<Entry> batch) {
    PublicKey device = PublicKey.fromBytes(request.getDevice().toByteArray());
    AnswerDigest signed = new AnswerDigest(config.map().cluster(), device, read);
    Answer.Builder answer = Answer.newBuilder();
    for (Entry entry : batch) {
      signed.add(entry.ask, entry.quorums, entry.slot, entry.listing);
      answer.addListings(entry.listing);
    }
    answer.setSignature(Wire.bytes(config.signer().sign(signed.hash())));
    reply.accept(Frame.newBuilder().setAnswer(answer));
    for (Entry entry : batch) {
      Responder.send(entry.stream, reply);
    }
  }
}
