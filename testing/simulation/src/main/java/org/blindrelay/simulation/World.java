package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.Popularity;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.simulation.check.Durability;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/** Everything in one run: the cluster, the devices, and the record that judges them. */
final class World {
  static final int SITES = 3;
  private static final String SEED_HOST = "cluster";

  /** The most that a sound clock runs fast or slow. The lease's margin covers two such clocks. */
  static final double MAX_DRIFT = 0.05;

  final Scheduler scheduler;
  final Scenario scenario;
  final Network network;
  Signer operator;

  /** Every version of the map that has been decided, in order. */
  final List<ClusterMap> maps = new ArrayList<>();

  /** Those of the cluster that the organization has left. */
  final List<ClusterMap> formerMaps = new ArrayList<>();

  /** Runs once another cluster has taken the place of the first. */
  Runnable afterRelocation = () -> {};

  /** The last of them. */
  ClusterMap map;

  final List<Signer> nodeKeys = new ArrayList<>();
  final List<Server> servers = new ArrayList<>();

  /** Those of a cluster that the organization has left, or of a second copy of this one. */
  final List<Server> otherServers = new ArrayList<>();

  /** Whether a tablet deals with {@link #servers}, and not with those. */
  Predicate<Tablet.Run> usesServers = run -> true;

  final List<Tablet> tablets = new ArrayList<>();
  final List<Hash> spaces = new ArrayList<>();
  boolean hasAttachments;

  /** Whether administrators' processes that start from now on have devices leave statuses. */
  boolean hasStatuses;

  final Ledger ledger = new Ledger();
  final Edits edits = new Edits();
  final Durability durability = new Durability(this::replicasOf);
  final Set<ByteString> rottedOnTablets = new HashSet<>();

  /** How often each thing of note happened. */
  final Map<String, Long> counts = new TreeMap<>();

  /** What the devices' calendars say. No duration is measured by it. */
  Instant date = Instant.EPOCH;

  /** Whether half of the servers' processes scrub, and reclaim within a second. */
  boolean scrubs = true;

  /** If set, every process that starts from now on scrubs, and by this policy. */
  @Nullable ScrubPolicy scrubPolicy;

  long scrubbedBytes;

  /** What a server that is configured from now on may keep for its devices' links. */
  long bufferBytes = NodeConfig.DEFAULT_BUFFER_BYTES;

  Popularity popularity = Popularity.DEFAULT;
  long quotaBytes = QuotaPolicy.DEFAULT_BYTES;

  /** Null if the servers have no cold tier. */
  @Nullable Buckets buckets;

  boolean newNodesHaveBuckets = true;

  /** When every server last went back to a backup. */
  long rolledBackAt = -1;

  boolean hadTwoEmptyStores;

  /** What else happens then. */
  Runnable afterRollback = () -> {};

  /** Runs when {@link #map} has changed. */
  Runnable afterDecision = () -> {};

  /** Told of a breach of P4. Only the measurement of life without leases carries on after one. */
  Consumer<String> staleSync =
      breach -> {
        throw new Violation(breach);
      };

  World(Scheduler scheduler, Scenario scenario) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.network = new Network(scheduler);
    network.tap(this::watchReads);
    network.tap(this::watchCarriers);
    List<ClusterMap.Node> nodes = new ArrayList<>();
    for (int node = 0; node < scenario.nodes(); node++) {
      nodeKeys.add(Signer.generate(scheduler.random));
      nodes.add(newEntry(node, nodeKeys.get(node)));
      network.place(Server.host(node), scheduler.span(100, 3 * MILLI));
    }
    List<ClusterMap.Partition> partitions = new ArrayList<>();
    for (int partition = 0; partition < scenario.partitions(); partition++) {
      int count = nodes.size();
      int first = 2 * partition;
      List<Integer> replicas = List.of(first % count, (first + 1) % count, (first + 2) % count);
      partitions.add(new ClusterMap.Partition(1, replicas));
    }
    this.operator = Signer.generate(scheduler.random);
    List<String> seeds = scenario.moves() ? List.of(SEED_HOST + ":1") : List.of();
    this.map = new ClusterMap(operator.publicKey(), 1, nodes, partitions, seeds);
    maps.add(map);
    network.alias(SEED_HOST, () -> scheduler.pick(servers).toString());
  }

  /** For the servers' processes that start from now on. */
  void use(Buckets cold) {
    buckets = cold;
    durability.use(cold);
  }

  ClusterMap.Node newEntry(int node, Signer key) {
    Hash tlsPin = Hash.fromBytes(scheduler.bytes(Hash.BYTES));
    String zone = scenario.sites() ? "site" + node % SITES : "";
    network.putAtSite(hostOf(node), node % SITES);
    return new ClusterMap.Node(hostOf(node) + ":1", zone, key.publicKey(), tlsPin);
  }

  /** Of the cluster that the organization uses now. */
  String hostOf(int node) {
    long moves = formerMaps.stream().map(ClusterMap::cluster).distinct().count();
    return "new".repeat((int) moves) + Server.host(node);
  }

  /** Draws the distances between the sites, and puts each tablet at one. */
  void spreadOut() {
    for (int site = 0; site < SITES; site++) {
      network.separate(site, (site + 1) % SITES, scheduler.span(MILLI, 70 * MILLI));
    }
    tablets.forEach(one -> network.putAtSite(one.toString(), scheduler.between(0, SITES - 1)));
  }

  /** Starts the node that the map has just gained. */
  void addServer() {
    int node = servers.size();
    network.place(hostOf(node), scheduler.span(100, 3 * MILLI));
    servers.add(new Server(this, node, servers.get(0).organization(), hostOf(node), null));
  }

  /** The replicas that it names answer for P1 from now on. */
  void decided(ClusterMap next) {
    for (int number = 0; number < next.partitions().size(); number++) {
      ClusterMap.Partition old = map.partitions().get(number);
      ClusterMap.Partition now = next.partitions().get(number);
      if (!Objects.equals(old.move(), now.move())) {
        String ended = now.replicas().equals(old.replicas()) ? "move called off" : "move finished";
        note(now.move() != null ? "move started" : ended, number + " " + now);
      }
    }
    map = next;
    maps.add(next);
    scheduler.log(() -> "map " + next.version() + ": " + next.partitions());
    afterDecision.run();
    checkAckedItemsSurvive();
  }

  List<Server> replicasOf(Hash space) {
    return map.partitionOf(space).replicas().stream().map(servers::get).toList();
  }

  Quorums quorumsOf(Ask ask) {
    ClusterMap then = maps.get(Math.floorMod(ask.getEpoch() - 1, maps.size()));
    return new Quorums(then, map.partitionNumber(Wire.hash(ask.getSpace())));
  }

  /** The tablet that runs, or ran, a program. */
  @Nullable Tablet tabletOf(Program program) {
    return tablets.stream().filter(t -> t.toString().equals(program.host())).findAny().orElse(null);
  }

  private List<Frame> watchReads(Socket from, Frame frame) {
    Tablet reader = frame.hasRead() ? tabletOf(from.program()) : null;
    if (reader != null) {
      reader.run().acksBeforeLastRead = ledger.acked().size();
      reader.run().lastReadAt = scheduler.now();
    }
    return List.of(frame);
  }

  private List<Frame> watchCarriers(Socket from, Frame frame) {
    Tablet rider = frame.getCrew().hasTidings() ? tabletOf(from.other().program()) : null;
    if (rider != null) {
      for (ReceiptQuorum quorum : frame.getCrew().getTidings().getReceiptsList()) {
        for (ReceiptQuorum.Signed one : quorum.getSignedList()) {
          rider
              .run()
              .passedOn
              .add(Frame.newBuilder().setNode(one.getNode()).setReceipt(one.getReceipt()).build());
        }
      }
    }
    return List.of(frame);
  }

  boolean isStormy() {
    return scheduler.now() < scenario.storm();
  }

  /** A fault that does nothing if its moment comes after the storm. */
  Runnable ifStormy(Runnable fault) {
    return () -> {
      if (isStormy()) {
        fault.run();
      }
    };
  }

  /** When a fault that starts now ends. None outlasts the storm. */
  long endOfFault(long min, long max) {
    return Math.min(scenario.storm(), scheduler.now() + scheduler.span(min, max));
  }

  Disk newDisk() {
    return new Disk(scheduler, scheduler.span(200, 8 * MILLI), ledger::originals);
  }

  Random newRandom() {
    return new Random(scheduler.random.nextLong());
  }

  double soundClockRate() {
    return 1 + MAX_DRIFT * scheduler.between(-2, 2) / 2;
  }

  void note(String what, Object where) {
    counts.merge(what, 1L, Long::sum);
    scheduler.log(() -> what + ": " + where);
  }

  void acked(Tablet by, Item item) {
    note("item acked", by + " " + item.id().brief());
    for (Ledger.Entry entry : ledger.acked(item.id())) {
      if (scenario.host().keepsAcks()) {
        durability.checkAck(entry);
      }
    }
  }

  /** Call it whenever a replica loses data, or says that it has caught up. */
  void checkAckedItemsSurvive() {
    if (scenario.host().keepsAcks()) {
      ledger.acked().forEach(durability::checkSurvival);
    }
  }
}
