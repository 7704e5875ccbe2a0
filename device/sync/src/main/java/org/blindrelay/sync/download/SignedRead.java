package org.blindrelay.sync.download;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.AnswerDigest;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/** Puts questions to replicas under one fresh nonce, and passes on the answers that they signed. */
public final class SignedRead {
  private static final int NONCE_BYTES = 16;

  /** One ask, which hears how each of its replicas replies. */
  interface Question {
    Ask ask();

    Quorums quorums();

    void answered(int node, Listing listing, @Nullable Receipt receipt);

    void refused(int node, String cause);

    /** The gateway takes that answer for good, and so asks no other replica in its place. */
    void misanswered(int node, String cause);

    void unreachable(int node);
  }

  private final Round round;
  private final Read template;
  private final BiConsumer<Integer, Frame> streamed;

  /** {@code streamed} gets the objects that follow an answer, with their node. */
  SignedRead(Round round, Read.Builder options, BiConsumer<Integer, Frame> streamed) {
    byte[] nonce = new byte[NONCE_BYTES];
    round.host.random().nextBytes(nonce);
    this.round = round;
    this.template = options.setNonce(Wire.bytes(nonce)).build();
    this.streamed = streamed;
  }

  ByteString nonce() {
    return template.getNonce();
  }

  /** Splits things into what one Read may ask. */
  public static <T> List<List<T>> batches(List<T> things, Function<T, Ask> askOf) {
    int perSpace = Wire.MAX_BATCH_BYTES / Briefs.MAX_SPACES;
    return Chunks.of(
        things,
        Wire.MAX_ASKS,
        Wire.MAX_BATCH_BYTES,
        one ->
            Math.max(
                askOf.apply(one).getSerializedSize(),
                perSpace * askOf.apply(one).getPrefixesCount()));
  }

  void ask(List<? extends Question> questions) {
    List<Question> all = new ArrayList<>(questions);
    round.onUnreachable(node -> all.forEach(one -> one.unreachable(node)));
    for (List<Question> batch : batches(all, Question::ask)) {
      Read.Builder builder = template.toBuilder();
      batch.forEach(one -> builder.addAsks(one.ask()));
      Read read = builder.build();
      round.calls.ask(Frame.newBuilder().setRead(read), reply -> replied(read, batch, reply));
    }
  }

  private void replied(Read read, List<Question> batch, Frame reply) {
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
      streamed.accept(node, reply);
    } else {
      answered(read, batch, node, reply.getAnswer());
    }
  }

  private void answered(Read read, List<Question> batch, int node, Answer answer) {
    AnswerDigest signed = verified(read, batch, node, answer);
    if (signed == null) {
      String cause = round.wronglySigned(node, "answer");
      batch.forEach(one -> one.misanswered(node, cause));
      return;
    }
    Map<Integer, Receipt> receipts = signed.receipts(answer.getSignature());
    for (Listing listing : answer.getListingsList()) {
      batch.get(listing.getIndex()).answered(node, listing, receipts.get(listing.getIndex()));
    }
  }

  /** Null unless that node has signed the answer. */
  private @Nullable AnswerDigest verified(
      Read read, List<Question> batch, int node, Answer answer) {
    ClusterMap map = round.host.map();
    AnswerDigest signed = new AnswerDigest(map.cluster(), round.host.signer().publicKey(), read);
    PublicKey key = null;
    for (Listing listing : answer.getListingsList()) {
      int index = listing.getIndex();
      Quorums quorums = index >= 0 && index < batch.size() ? batch.get(index).quorums() : null;
      int slot = quorums == null ? -1 : quorums.members().indexOf(node);
      if (quorums == null || slot < 0 || listing.getDamaged().size() % Hash.BYTES != 0) {
        return null;
      }
      key = quorums.node(slot).key();
      signed.add(read.getAsks(index), quorums, slot, listing);
    }
    byte[] signature = answer.getSignature().toByteArray();
    return key != null
            && round.host.verifiedStore().verifier().signed(key, signed.hash(), signature)
        ? signed
        : null;
  }
}
