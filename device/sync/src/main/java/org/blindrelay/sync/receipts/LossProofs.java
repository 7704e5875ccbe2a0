package org.blindrelay.sync.receipts;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.wire.ContradictedReceipts;

/** The receipts that a cluster has gone back on: one case for each space and generation. */
public final class LossProofs {
  private final Engine engine;

  public LossProofs(Engine engine) {
    this.engine = engine;
  }

  /** The first stays, unless it has no denials, or a restore explains it and not the new one. */
  public void keep(ContradictedReceipts proof, ClusterMap map) {
    Hash space = Wire.hash(proof.getSpace());
    byte[] key =
        PrivateRow.LOSS_PROOF.begin(space, map.cluster()).varint(proof.getGeneration()).toBytes();
    byte[] earlier = engine.getUnlessDamaged(PRIVATE, key);
    if (earlier == null || weight(parse(earlier)) < weight(proof)) {
      engine.write(new Batch().put(PRIVATE, key, proof.toByteArray()));
    }
  }

  private static int weight(ContradictedReceipts proof) {
    return (LossProof.followsRestore(proof) ? 0 : 2) + (proof.getDenialsCount() > 0 ? 1 : 0);
  }

  public List<ContradictedReceipts> all() {
    List<ContradictedReceipts> all = new ArrayList<>();
    PrivateRow.LOSS_PROOF.values(engine).forEach(row -> all.add(parse(row)));
    return all;
  }

  public void forget() {
    Batch batch = new Batch();
    PrivateRow.LOSS_PROOF.deleteAll(engine, batch);
    engine.write(batch);
  }

  public static ContradictedReceipts parse(byte[] encoded) {
    try {
      return ContradictedReceipts.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("that is no proof of a loss", e);
    }
  }
}
