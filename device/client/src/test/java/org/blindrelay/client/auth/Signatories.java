package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Action;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.MapEdit;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.CutoffProof.Question;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.SignedCutoff;

/** The keys of a cluster of three, with which a test signs what replicas would. */
final class Signatories {
  private static final List<Integer> PLACEMENT = List.of(0, 1, 2);

  private final Office office;
  private final List<Signer> nodes = new ArrayList<>();
  private final Signer operator;
  private final ClusterMap map;

  /** Pins the cluster on these devices. */
  Signatories(Office office, Core... devices) {
    this(office, 0, devices);
  }

  /** A {@code generation} other than 0 is that of a restored cluster. */
  Signatories(Office office, long generation, Core... devices) {
    this.office = office;
    List<ClusterMap.Node> entries = new ArrayList<>();
    for (int node : PLACEMENT) {
      nodes.add(signer());
      entries.add(
          new ClusterMap.Node(
              "node:" + (node + 1), "z" + node, nodes.get(node).publicKey(), Hash.ZERO));
    }
    List<ClusterMap.Partition> partitions = List.of(new ClusterMap.Partition(1, PLACEMENT));
    operator = signer();
    map = new ClusterMap(operator.publicKey(), 1, entries, partitions, List.of(), generation);
    List.of(devices).forEach(device -> device.connect(ClusterMapJson.print(map)));
  }

  ClusterMap map() {
    return map;
  }

  /** The next version of a map, in which every node has a new key. */
  ClusterMap rotated(ClusterMap from) {
    MapEdit edit = from.edit();
    for (int number : PLACEMENT) {
      ClusterMap.Node old = from.nodes().get(number);
      ClusterMap.Node fresh =
          new ClusterMap.Node(old.address(), old.zone(), signer().publicKey(), old.tlsPin());
      edit.putNode(number, fresh.endorsed(operator, number, old.serial() + 2));
    }
    return edit.build();
  }

  SignedCutoff withEndorsedEntry(SignedCutoff cutoff) {
    Encoder entry = new Encoder();
    MapCodec.node(entry, map.nodes().get(cutoff.getNode()).endorsed(operator, cutoff.getNode(), 0));
    return cutoff.toBuilder().setEntry(Wire.bytes(entry.toBytes())).build();
  }

  private Signer signer() {
    return new DeviceSecrets(ContentKey.generate(office.random)).signer();
  }

  Hash termOf(Core revoked) {
    return office.admin.revocations().list().term(revoked.identity().id());
  }

  /** These nodes' word that just those bundles came before a device's revocation. */
  Action.Dating dating(Core revoked, List<Hash> heads, int... signers) {
    Question question = new Question(office.space, revoked.identity().id(), termOf(revoked));
    List<byte[]> cutoffs = new ArrayList<>();
    for (int node : signers) {
      Encoder entry = new Encoder();
      MapCodec.node(entry, map.nodes().get(node));
      SignedCutoff.Builder cutoff =
          SignedCutoff.newBuilder()
              .setBundles(Wire.bytes(heads))
              .setRestored(map.generation() > 0)
              .setEpoch(1)
              .addAllPlacement(PLACEMENT)
              .addAllIncarnations(List.of(1L, 1L, 1L))
              .setNode(node)
              .setEntry(Wire.bytes(entry.toBytes()));
      cutoff.setSignature(Wire.bytes(nodes.get(node).sign(question.digest(map.cluster(), cutoff))));
      cutoffs.add(cutoff.build().toByteArray());
    }
    return new Action.Dating(question.device(), question.decision(), cutoffs);
  }

  void record(Core by, Action action) {
    by.with(parts -> parts.recorder.record(office.space, action, Wrapping.NONE, new Batch()));
  }
}
