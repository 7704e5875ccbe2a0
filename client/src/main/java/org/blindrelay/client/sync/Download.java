package org.blindrelay.client.sync;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Vouching;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/**
 * One round's reading: asks all three replicas of every space under one fresh nonce, checks their
 * signatures, and fetches what the first quorum of each lists.
 */
final class Download {
  private static final int NONCE_BYTES = 16;
  private static final int MAX_ASKS_PER_READ = 256;
  private static final int MAX_SPACES_FETCHING = 24;
  private static final int GATEWAY_WAIT_MILLIS = 300;
  private static final int GATEWAY_WAITS_PER_LEASE = 3;

  interface Events {
    /** A request goes out, whose reply may be this large. */
    void fetching(long bytes);

    void done();
  }

  private final Round round;
  private final ClusterIntake intake;
  private final Events events;
  private final ByteString nonce;
  private final List<SpaceDownload> spaces = new ArrayList<>();
  private final Deque<SpaceDownload> ready = new ArrayDeque<>();
  private int leaseMillis;
  private int running;
  private int unfinished;

  /** {@code held} names, by space, new items that the replicas need not send back. */
  Download(
      Round round,
      ClusterIntake intake,
      Collection<Hash> ids,
      @Nullable Topic topic,
      Map<Hash, List<Hash>> held,
      Events events) {
    this.round = round;
    this.intake = intake;
    this.events = events;
    byte[] random = new byte[NONCE_BYTES];
    round.host.random().nextBytes(random);
    this.nonce = Wire.bytes(random);
    for (Hash id : ids) {
      Topic read = topic != null ? topic : round.host.following().topic(id, round.host.outbox());
      spaces.add(
          new SpaceDownload(this, round, intake, id, read, held.getOrDefault(id, List.of())));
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
    return spaces;
  }

  /** How long a quorum may wait for the gateway's own answer, and still leave time to fetch. */
  int gatewayWaitMillis() {
    return leaseMillis == 0
        ? GATEWAY_WAIT_MILLIS
        : Math.min(GATEWAY_WAIT_MILLIS, leaseMillis / GATEWAY_WAITS_PER_LEASE);
  }

  void start(int leaseMillis, boolean watch) {
    this.leaseMillis = leaseMillis;
    round.onUnreachable(node -> spaces.forEach(space -> space.unreachable(node)));
    for (int from = 0; from < spaces.size(); from += MAX_ASKS_PER_READ) {
      List<SpaceDownload> batch =
          spaces.subList(from, Math.min(spaces.size(), from + MAX_ASKS_PER_READ));
      Read.Builder builder =
          Read.newBuilder().setNonce(nonce).setLeaseMs(leaseMillis).setWatch(watch);
      builder.setResumes(round.resumes);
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
    } else if (isSigned(read, batch, node, reply.getAnswer())) {
      for (Listing listing : reply.getAnswer().getListingsList()) {
        batch.get(listing.getIndex()).answered(node, listing);
      }
    } else {
      String cause = round.wronglySigned(node, "answer");
      batch.forEach(space -> space.refused(node, cause));
    }
  }

  private boolean isSigned(Read read, List<SpaceDownload> batch, int node, Answer answer) {
    ClusterMap map = round.host.map();
    Encoder signed = Vouching.beginAnswer(map.cluster(), round.host.signer().publicKey(), read);
    for (Listing listing : answer.getListingsList()) {
      int index = listing.getIndex();
      int slot = index >= 0 && index < batch.size() ? batch.get(index).slotOf(node) : -1;
      if (slot < 0) {
        return false;
      }
      Vouching.addListing(signed, read.getAsks(index), batch.get(index).quorums(), slot, listing);
    }
    if (answer.getListingsCount() == 0) {
      return false;
    }
    SpaceDownload first = batch.get(answer.getListings(0).getIndex());
    PublicKey key = first.quorums().node(first.slotOf(node)).key();
    return key.signed(signed.hash(), answer.getSignature().toByteArray());
  }

  /** A space has heard all that it will wait for. */
  void ready(SpaceDownload space) {
    ready.add(space);
    startReady();
  }

  private void startReady() {
    intake.shareWindow(Math.min(unfinished, MAX_SPACES_FETCHING));
    while (running < MAX_SPACES_FETCHING && !ready.isEmpty()) {
      running++;
      ready.remove().pullNext();
    }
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
