package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.MapCodec;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.CutoffProof;
import org.blindrelay.reconcile.CutoffProof.Question;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.SignedCutoff;

/**
 * Signs what a device had written when a decision about it came, for members to pass on. That takes
 * the whole log, of which each request reads one more page.
 */
final class CutoffSigner {
  private static final int MAX_UNDER_WAY = 256;

  private static final class Reading {
    final Set<Hash> bundles = new LinkedHashSet<>();
    List<Hash> records = new ArrayList<>();
    Cursor reached = Cursor.START;
  }

  private final Replica replica;
  private final Cutoffs cutoffs;
  private final Map<Question, Reading> readings = new LruMap<>(MAX_UNDER_WAY);

  CutoffSigner(Replica replica, Cutoffs cutoffs) {
    this.replica = replica;
    this.cutoffs = cutoffs;
  }

  /** The decision must be here, so that nothing that comes from now on is early. */
  Cutoff.Builder answer(Question question, Dates dates) {
    SpaceStore space = replica.verifiedStore.store().space(question.space());
    Reading reading = readings.get(question);
    if (reading == null || !space.passes(reading.reached)) {
      reading = new Reading();
      readings.put(question, reading);
    }
    Cutoff.Builder page = cutoffs.scan(space, question.device(), dates, reading.reached.position());
    Wire.hashes(page.getFollowed()).forEach(reading.bundles::remove);
    reading.bundles.addAll(Wire.hashes(page.getHeads()));
    reading.records.addAll(Wire.hashes(page.getRecords()));
    reading.records = replica.verifiedStore.access(space.id()).newestOf(reading.records);
    if (page.getResume() != 0) {
      reading.reached = space.entry(page.getResume()).after();
      return Cutoff.newBuilder().setResume(page.getResume());
    }
    reading.reached = space.end();
    return Cutoff.newBuilder().setSigned(sign(question, reading));
  }

  private SignedCutoff.Builder sign(Question question, Reading reading) {
    NodeConfig config = replica.shard.host.config();
    ClusterMap map = config.map();
    Encoder entry = new Encoder();
    MapCodec.node(entry, map.nodes().get(config.self()));
    SignedCutoff.Builder cutoff =
        SignedCutoff.newBuilder()
            .setBundles(
                Wire.bytes(Chunks.last(new ArrayList<>(reading.bundles), CutoffProof.MAX_HEADS)))
            .setRecords(Wire.bytes(Chunks.last(reading.records, CutoffProof.MAX_HEADS)))
            .setRestored(replica.quorums().generation() > 0)
            .setEpoch(replica.quorums().epoch())
            .addAllPlacement(replica.quorums().signedPlacement())
            .addAllIncarnations(replica.incarnations())
            .setNode(config.self())
            .setEntry(Wire.bytes(entry.toBytes()));
    return cutoff.setSignature(
        Wire.bytes(config.signer().sign(question.digest(map.cluster(), cutoff))));
  }
}
