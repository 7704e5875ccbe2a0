package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.AnswerDigest;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Receipt;

/** Puts odd values in random fields of frames, and signs again what a replica had signed. */
final class Garbler implements Network.Tap {
  private final World world;
  private final Scheduler dice;
  private final double share;
  private final boolean betweenNodes;
  private final Map<Socket, Map<Long, Read>> reads = new HashMap<>();

  Garbler(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.share = dice.span(10, 200) / 1000.0;
    this.betweenNodes = dice.chance(0.5);
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    Tablet receiver = world.tabletOf(from.other().program());
    if (frame.hasRead()) {
      reads.computeIfAbsent(from, s -> new HashMap<>()).put(frame.getRequest(), frame.getRead());
    }
    boolean internal = receiver == null && world.tabletOf(from.program()) == null;
    if ((internal && !betweenNodes) || !dice.chance(share)) {
      return List.of(frame);
    }
    Frame.Builder odd = FrameMutations.of(frame, dice).toBuilder();
    if (receiver != null && frame.hasReceipt() && odd.hasReceipt()) {
      Receipt.Builder receipt = odd.getReceipt().toBuilder();
      odd.setReceipt(
          receipt.setSignature(
              sign(frame, ReceiptDigests.receiptDigest(world.map.cluster(), receipt))));
    } else if (receiver != null && frame.hasAnswer() && odd.hasAnswer()) {
      Read read = reads.getOrDefault(from.other(), Map.of()).get(frame.getRequest());
      if (read != null) {
        odd.setAnswer(signAgain(frame, odd.getAnswer().toBuilder(), read, receiver));
      }
    }
    world.note("garbled", frame.getBodyCase());
    // The true frame often follows, so that the exchange gets further.
    return dice.chance(0.5) ? List.of(odd.build()) : List.of(odd.build(), frame);
  }

  private Answer.Builder signAgain(Frame truth, Answer.Builder answer, Read read, Tablet reader) {
    AnswerDigest signed = new AnswerDigest(world.map.cluster(), reader.id, read);
    for (Listing listing : answer.getListingsList()) {
      Ask ask = read.getAsks(Math.floorMod(listing.getIndex(), read.getAsksCount()));
      Quorums quorums = world.quorumsOf(ask);
      int slot = quorums.members().indexOf(truth.getNode());
      if (slot < 0 || listing.getStatusValue() < 0 || listing.getStatusValue() > 3) {
        return answer;
      }
      signed.add(ask, quorums, slot, listing);
    }
    return answer.setSignature(sign(truth, signed.hash()));
  }

  private ByteString sign(Frame truth, Hash digest) {
    return Wire.bytes(
        world.nodeKeys.get(Math.floorMod(truth.getNode(), world.nodeKeys.size())).sign(digest));
  }
}
