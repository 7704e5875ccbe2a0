package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.MapCodec;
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
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Release;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/**
 * A hostile host during the storm: it stands between devices and their gateways. As a lying cluster
 * it signs its lies with the replicas' keys; as a lying gateway it has none of them.
 */
final class Liar implements Network.Tap {
  private final World world;
  private final Scheduler dice;
  private final Forger forger;
  private final double share;
  private final boolean hasAllKeys;
  private final Map<Socket, Map<Long, Read>> reads = new HashMap<>();

  /** By the reader and its asks. */
  private final Map<List<Object>, List<Frame>> answers = new HashMap<>();

  private final Map<Frame.BodyCase, List<Frame>> overheard = new HashMap<>();

  Liar(World world, boolean hasAllKeys) {
    this.world = world;
    this.dice = world.scheduler;
    this.forger = new Forger(world);
    this.share = dice.span(30, 500) / 1000.0;
    this.hasAllKeys = hasAllKeys;
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    Tablet sender = world.tabletOf(from.program());
    Tablet receiver = world.tabletOf(from.other().program());
    if (!world.isStormy() || (sender == null) == (receiver == null) || frame.hasPulse()) {
      return List.of(frame);
    } else if (receiver == null) {
      return request(from, frame);
    }
    List<Frame> earlier = overheard.computeIfAbsent(frame.getBodyCase(), kind -> new ArrayList<>());
    earlier.add(frame);
    Read read = reads.getOrDefault(from.other(), Map.of()).get(frame.getRequest());
    if (read != null && frame.hasAnswer()) {
      List<Object> question = List.of(from.other().program(), read.getAsksList());
      answers.computeIfAbsent(question, unused -> new ArrayList<>()).add(frame);
    }
    if (!dice.chance(share)) {
      return List.of(frame);
    } else if (dice.chance(0.2)) {
      world.note("lie: replayed " + frame.getBodyCase(), receiver);
      Frame.Builder stale = dice.pick(earlier).toBuilder().setRequest(frame.getRequest());
      return List.of((dice.chance(0.5) ? stale.setNode(frame.getNode()) : stale).build());
    } else if (dice.chance(0.1)) {
      world.note("lie: withheld " + frame.getBodyCase(), receiver);
      return List.of();
    }
    Frame lie = alter(receiver, read, frame).build();
    if (!lie.equals(frame)) {
      world.note("lie: altered " + frame.getBodyCase(), receiver);
    }
    return List.of(lie);
  }

  private List<Frame> request(Socket from, Frame frame) {
    if (frame.hasRead()) {
      reads.computeIfAbsent(from, s -> new HashMap<>()).put(frame.getRequest(), frame.getRead());
      List<Frame> stale = answers.get(List.of(from.program(), frame.getRead().getAsksList()));
      if (stale != null && dice.chance(share)) {
        world.note("lie: a whole quorum's stale answers", from.program().host());
        stale.forEach(
            old -> from.other().transmit(old.toBuilder().setRequest(frame.getRequest()).build()));
        return List.of();
      } else if (dice.chance(share / 2)) {
        world.note("lie: lease released early", from.program().host());
        Release.Builder release = Release.newBuilder().setNonce(frame.getRead().getNonce());
        return List.of(frame, Frame.newBuilder().setRelease(release).build());
      }
    } else if (frame.hasPut() && dice.chance(share / 2)) {
      world.note("lie: receipts for a dropped upload", from.program().host());
      pretendToStore(from.other(), frame);
      return List.of();
    }
    return List.of(frame);
  }

  void pretendToStore(Socket gateway, Frame request) {
    Put put = request.getPut();
    Hash space = Wire.hash(put.getSpace());
    List<Hash> ids = Wire.hashes(put.getOfferedItems());
    put.getItemsList().forEach(item -> ids.add(Item.parseStored(space, item.toByteArray()).id()));
    for (int node : world.map.partitionOf(space).replicas()) {
      Receipt.Builder receipt =
          Receipt.newBuilder().setSpace(put.getSpace()).setEpoch(put.getEpoch());
      receipt.addAllPlacement(world.map.partitionOf(space).replicas());
      receipt.setIds(Wire.bytes(ids)).addAllIncarnations(List.of(1L, 1L, 1L));
      Frame.Builder reply = Frame.newBuilder().setRequest(request.getRequest()).setNode(node);
      gateway.transmit(reply.setStored(Stored.getDefaultInstance()).build());
      gateway.transmit(reply.setReceipt(sign(node, receipt)).build());
    }
  }

  private Frame.Builder alter(Tablet reader, @Nullable Read read, Frame frame) {
    Frame.Builder lie = frame.toBuilder();
    return switch (frame.getBodyCase()) {
      case OBJECTS -> lie.setObjects(forger.objects(frame.getObjects()));
      case LISTING -> lie.setListing(forger.listing(frame.getListing(), null));
      case TREE_NODES -> lie.setTreeNodes(forger.tree(frame.getTreeNodes()));
      case PUSH ->
          lie.setPush(frame.getPush().toBuilder().setItem(forger.body(frame.getPush().getItem())));
      case MAP_UPDATE -> forgedMap(lie);
      case STORED -> lie.setStored(Stored.getDefaultInstance());
      case ANSWER -> read == null ? lie : lie.setAnswer(answer(reader, read, frame));
      case RECEIPT -> {
        Receipt.Builder receipt = frame.getReceipt().toBuilder();
        int node = dice.between(0, world.servers.size() - 1);
        yield dice.chance(0.5)
            ? lie.setNode(node)
            : lie.setReceipt(sign(frame.getNode(), receipt.setIds(forger.ids(receipt.getIds()))));
      }
      default -> lie;
    };
  }

  /** A map from far in the future, which places partitions anyhow or brings in the liar's key. */
  private Frame.Builder forgedMap(Frame.Builder lie) {
    ClusterMap truth = dice.pick(world.maps);
    List<ClusterMap.Node> nodes = new ArrayList<>(truth.nodes());
    if (dice.chance(0.3)) {
      nodes.set(0, world.newEntry(0, forger.key));
    }
    List<ClusterMap.Partition> partitions = new ArrayList<>();
    for (ClusterMap.Partition partition : truth.partitions()) {
      List<Integer> members = new ArrayList<>(partition.members());
      Collections.shuffle(members, dice.random);
      ClusterMap.Move move =
          members.size() > 3 ? new ClusterMap.Move(members.get(0), members.remove(3)) : null;
      partitions.add(new ClusterMap.Partition(partition.epoch(), members, move));
    }
    ClusterMap forged = new ClusterMap(truth.cluster(), 1000, nodes, partitions, truth.seeds());
    return lie.setMapUpdate(Wire.bytes(MapCodec.encode(forged))).setMapVersion(forged.version());
  }

  private Answer.Builder answer(Tablet reader, Read read, Frame frame) {
    Answer.Builder answer = frame.getAnswer().toBuilder().clearListings();
    AnswerDigest signed = new AnswerDigest(world.map.cluster(), reader.id, read);
    for (Listing truth : frame.getAnswer().getListingsList()) {
      Ask ask = read.getAsks(truth.getIndex());
      Hash space = Wire.hash(ask.getSpace());
      Listing listing = dice.chance(0.6) ? forger.listing(truth, space) : truth;
      Quorums quorums = world.quorumsOf(ask);
      signed.add(ask, quorums, quorums.members().indexOf(frame.getNode()), listing);
      answer.addListings(listing);
    }
    return hasAllKeys
        ? answer.setSignature(Wire.bytes(world.nodeKeys.get(frame.getNode()).sign(signed.hash())))
        : answer;
  }

  private Receipt.Builder sign(int node, Receipt.Builder receipt) {
    Hash digest = ReceiptDigests.receiptDigest(world.map.cluster(), receipt);
    byte[] signature = (hasAllKeys ? world.nodeKeys.get(node) : forger.key).sign(digest);
    return receipt.setSignature(Wire.bytes(signature));
  }
}
