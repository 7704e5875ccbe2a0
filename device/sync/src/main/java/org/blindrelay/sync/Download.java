package org.blindrelay.sync;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.AnswerDigest;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * One round's reading: asks the replicas of every space under one fresh nonce, checks their
 * signatures, and fetches what the first quorum of each lists.
 */
final class Download {
  private static final int NONCE_BYTES = 16;
  static final int MAX_SPACES_FETCHING = 24;

  interface Events {
    /** This much more may be on its way. */
    void fetching(long bytes);

    void done();
  }

  final boolean quorumOnly;
  private final Round round;
  private final ClusterIntake intake;
  private final Events events;
  private final ByteString nonce;
  private final Map<Hash, SpaceDownload> spaces = new LinkedHashMap<>();
  private final Deque<SpaceDownload> ready = new ArrayDeque<>();
  private int leaseMillis;
  private int running;
  private int streaming;
  private int unfinished;

  /** {@code quorumOnly} has two replicas of each space answer, and one of them stream. */
  Download(
      Round round,
      ClusterIntake intake,
      Collection<Hash> ids,
      @Nullable Topic topic,
      boolean quorumOnly,
      Events events) {
    this.round = round;
    this.intake = intake;
    this.events = events;
    this.quorumOnly = quorumOnly;
    intake.shareWindow(ids.size());
    byte[] random = new byte[NONCE_BYTES];
    round.host.random().nextBytes(random);
    this.nonce = Wire.bytes(random);
    for (Hash id : ids) {
      Topic read = topic != null ? topic : round.host.following().topic(id, round.host.outbox());
      spaces.put(id, new SpaceDownload(this, round, intake, id, read));
    }
    unfinished = spaces.size();
  }

  ByteString nonce() {
    return nonce;
  }

  /** A round that takes leases uploads nothing, so every ack came before it asked. */
  boolean followsAllAcks() {
    return leaseMillis > 0;
  }

  List<SpaceDownload> spaces() {
    return new ArrayList<>(spaces.values());
  }

  void start(int leaseMillis, boolean watch) {
    this.leaseMillis = leaseMillis;
    round.onUnreachable(node -> spaces().forEach(space -> space.unreachable(node)));
    for (List<SpaceDownload> batch :
        Chunks.of(
            spaces(), Wire.MAX_ASKS, Wire.MAX_BATCH_BYTES, one -> one.ask().getSerializedSize())) {
      Read.Builder builder =
          Read.newBuilder().setNonce(nonce).setLeaseMs(leaseMillis).setWatch(watch);
      builder.setQuorumOnly(quorumOnly).setWithReceipts(true);
      batch.forEach(space -> builder.addAsks(space.ask()));
      Read read = builder.build();
      round.calls.ask(Frame.newBuilder().setRead(read), reply -> replied(read, batch, reply));
    }
  }

  private void replied(Read read, List<SpaceDownload> batch, Frame reply) {
    int node = reply.getNode();
    if (reply.hasRefusal()) {
      String cause = round.refused(node, reply.getRefusal());
      List<Integer> asks = reply.getRefusal().getAsksList();
      for (int index = 0; index < batch.size(); index++) {
        if (asks.isEmpty() || asks.contains(index)) {
          batch.get(index).refused(node, cause);
        }
      }
    } else if (reply.hasObjects()) {
      SpaceDownload space = spaces.get(Wire.hash(reply.getObjects().getItemsOf()));
      if (space != null) {
        space.streamed(node, reply);
      }
    } else {
      answered(read, batch, node, reply.getAnswer());
    }
  }

  private void answered(Read read, List<SpaceDownload> batch, int node, Answer answer) {
    AnswerDigest signed = verified(read, batch, node, answer);
    if (signed == null) {
      String cause = round.wronglySigned(node, "answer");
      batch.forEach(space -> space.misanswered(node, cause));
      return;
    }
    Map<Integer, Receipt> receipts = signed.receipts(answer.getSignature());
    for (Listing listing : answer.getListingsList()) {
      batch.get(listing.getIndex()).answered(node, listing, receipts.get(listing.getIndex()));
    }
  }

  /** Null unless that node has signed the answer. */
  private @Nullable AnswerDigest verified(
      Read read, List<SpaceDownload> batch, int node, Answer answer) {
    ClusterMap map = round.host.map();
    AnswerDigest signed = new AnswerDigest(map.cluster(), round.host.signer().publicKey(), read);
    for (Listing listing : answer.getListingsList()) {
      int index = listing.getIndex();
      int slot = index >= 0 && index < batch.size() ? batch.get(index).slotOf(node) : -1;
      if (slot < 0 || listing.getDamaged().size() % Hash.BYTES != 0) {
        return null;
      }
      signed.add(read.getAsks(index), batch.get(index).quorums(), slot, listing);
    }
    if (answer.getListingsCount() == 0) {
      return null;
    }
    SpaceDownload first = batch.get(answer.getListings(0).getIndex());
    PublicKey key = first.quorums().node(first.slotOf(node)).key();
    byte[] signature = answer.getSignature().toByteArray();
    return round.host.verifiedStore().verifier().signed(key, signed.hash(), signature)
        ? signed
        : null;
  }

  /** A space has heard all that it will wait for. */
  void ready(SpaceDownload space) {
    ready.add(space);
    startReady();
  }

  private void startReady() {
    intake.shareWindow(Math.max(streaming, Math.min(unfinished, MAX_SPACES_FETCHING)));
    while (running < MAX_SPACES_FETCHING && !ready.isEmpty()) {
      running++;
      ready.remove().start();
    }
  }

  /** A space has begun, or ceased, to take a stream, which waits for no turn. */
  void streaming(boolean now) {
    streaming += now ? 1 : -1;
  }

  void fetching(long bytes) {
    events.fetching(bytes);
  }

  void finished() {
    running--;
    if (--unfinished == 0) {
      events.done();
    } else {
      round.soon(this::startReady);
    }
  }
}
