package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Boarding;
import org.blindrelay.wire.CrewNote.Log;
import org.blindrelay.wire.CrewNote.Tidings;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/** Alters what one tablet tells its shipmates. It has no replica's key. */
final class LyingCarrier implements Network.Tap {
  enum Lie {
    /** It always has the lowest ticket. */
    TAKES_THE_LEAD,
    /** It keeps talking, and passes nothing on. */
    DAWDLES,
    /** The same, and it says that its link is busy. */
    FEIGNS_WORK,
    SAYS_DONE,
    /** It says that it is done, and that its log has nothing new. */
    HIDES_NEWS,
    FORGES_RECEIPTS,
    /** It passes on one receipt twice, in place of a pair. */
    HALVES_RECEIPTS,
    REPLAYS_RECEIPTS,
    /** It says that the replicas' logs have the rider's unsent work. */
    FORGES_LOGS,
    SHORTENS_LOGS,
    ALTERS_BODIES
  }

  private final World world;
  private final Tablet liar;
  private final Supplier<@Nullable Lie> next;
  private final Forger forger;
  private final Map<List<Object>, Boarding> boardings = new HashMap<>();
  private final List<ReceiptQuorum> overheard = new ArrayList<>();

  /** {@code next} says how to treat each frame. Null is the truth. */
  LyingCarrier(World world, Tablet liar, Supplier<@Nullable Lie> next) {
    this.world = world;
    this.liar = liar;
    this.next = next;
    this.forger = new Forger(world);
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    CrewNote note = frame.getCrew();
    if (note.hasBoarding()) {
      boardings.put(List.of(from.other(), note.getBoarding().getSpace()), note.getBoarding());
    }
    overheard.addAll(note.getTidings().getReceiptsList());
    boolean isItsWord =
        liar.equals(world.tabletOf(from.program()))
            && world.tabletOf(from.other().program()) != null
            && (frame.hasCrew() || frame.hasObjects());
    Lie lie = isItsWord ? next.get() : null;
    if (lie == null) {
      return List.of(frame);
    }
    Frame.Builder told = frame.toBuilder();
    Boarding boarding = boardings.get(List.of(from, note.getTidings().getSpace()));
    if (lie == Lie.ALTERS_BODIES && frame.hasObjects()) {
      told.setObjects(forger.objects(frame.getObjects()));
    } else if (lie == Lie.TAKES_THE_LEAD && note.hasStanding()) {
      told.setCrew(note.toBuilder().setStanding(note.getStanding().toBuilder().setTicket(1)));
    } else if (boarding != null) {
      told.setCrew(
          note.toBuilder().setTidings(alter(lie, note.getTidings().toBuilder(), boarding)));
    }
    if (!told.build().equals(frame)) {
      world.note("carrier lies: " + lie, liar);
    }
    return List.of(told.build());
  }

  private Tidings.Builder alter(Lie lie, Tidings.Builder truth, Boarding boarding) {
    return switch (lie) {
      case DAWDLES -> truth.clearStage().clearEnd().clearReceipts().clearLogs().clearActivity();
      case FEIGNS_WORK -> alter(Lie.DAWDLES, truth, boarding).setActivity(world.scheduler.now());
      case SAYS_DONE -> truth.setStage(Tidings.Stage.ALL_DONE);
      case HIDES_NEWS -> truth.setStage(Tidings.Stage.ALL_DONE).clearEnd();
      case FORGES_RECEIPTS -> truth.clearReceipts().addReceipts(forged(boarding));
      case HALVES_RECEIPTS -> {
        List<ReceiptQuorum> pairs = List.copyOf(truth.getReceiptsList());
        truth.clearReceipts();
        pairs.forEach(pair -> truth.addReceipts(pair.toBuilder().setSigned(1, pair.getSigned(0))));
        yield truth;
      }
      case REPLAYS_RECEIPTS ->
          overheard.isEmpty() ? truth : truth.addReceipts(world.scheduler.pick(overheard));
      case FORGES_LOGS -> {
        truth.clearLogs();
        List<Long> unsent =
            Wire.hashes(boarding.getUnsentText()).stream().map(id -> id.longAt(0)).toList();
        boarding
            .getLogsList()
            .forEach(log -> truth.addLogs(log.toBuilder().addAllPrefixes(unsent)));
        yield truth;
      }
      case SHORTENS_LOGS -> {
        List<Log> logs = List.copyOf(truth.getLogsList());
        truth.clearLogs();
        for (Log log : logs) {
          List<Long> rest = log.getPrefixesList().stream().skip(1).toList();
          truth.addLogs(log.toBuilder().clearPrefixes().addAllPrefixes(rest));
        }
        yield truth;
      }
      case TAKES_THE_LEAD, ALTERS_BODIES -> truth;
    };
  }

  private ReceiptQuorum forged(Boarding boarding) {
    ClusterMap.Partition partition = world.map.partitionOf(Wire.hash(boarding.getSpace()));
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setSpace(boarding.getSpace())
            .setEpoch(partition.epoch())
            .addAllPlacement(partition.replicas())
            .addAllIncarnations(List.of(1L, 1L, 1L))
            .setIds(boarding.getUnsentText());
    Hash digest = ReceiptDigests.receiptDigest(world.map.cluster(), receipt);
    receipt.setSignature(Wire.bytes(forger.key.sign(digest)));
    ReceiptQuorum.Builder quorum = ReceiptQuorum.newBuilder();
    for (int node : partition.replicas()) {
      quorum.addSigned(ReceiptQuorum.Signed.newBuilder().setNode(node).setReceipt(receipt));
    }
    return quorum.build();
  }
}
