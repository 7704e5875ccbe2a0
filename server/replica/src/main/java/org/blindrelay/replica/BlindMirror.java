package org.blindrelay.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.host.RevocationCopy;
import org.blindrelay.reconcile.ClusterDiscovery;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.RightsCache;
import org.blindrelay.replica.scrub.Scrub;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.replica.scrub.Scrubber;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DoubtedBodies;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.store.StoreMemory;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * An organization's own copy of all that its cluster holds. It has no content keys and no vote, and
 * no node waits for it. It believes only signatures and hashes, and deletes only what the recovery
 * key has erased. All of it runs on one loop.
 */
public final class BlindMirror {
  /** A link that has brought nothing for so long is dead, and a pull has failed. */
  static final int PATIENCE_MILLIS = 20_000;

  private static final int TICK_MILLIS = 1000;
  private static final int SEARCH_AFTER_MILLIS = 10_000;
  private static final int DIAL_EVERY_MILLIS = 500;
  private static final long LOG_TAIL_BYTES = 24 << 20;
  private static final long OPEN_SPACE_BYTES = 8 << 20;
  private static final byte[] MAP = "mirror's map".getBytes(UTF_8);
  private static final String SOURCE = "mirror's source of an entry";

  /** A row from a salvage that had no revocation list, until the mirror is current again. */
  static final byte[] LIST_LOST = "mirror's list is lost".getBytes(UTF_8);

  /** All that a mirror sees of the world. */
  public record Environment(
      Loop loop, Dialer dialer, Random random, LongSupplier unixSeconds, NodeEvents events) {}

  /**
   * How a mirror stands, as far as that is on its disk.
   *
   * @param currentAsOf in Unix seconds: it has all that the cluster showed as acked before then.
   *     Zero until it has first caught up, and again after its clock has gone back.
   * @param lackingObjects those that it knows of, and has no sound copy of
   * @param move the latest move to another host that it has heard of
   */
  public record Status(
      long currentAsOf, long lackingObjects, List<String> problems, @Nullable Move move) {}

  /**
   * How a move to another host stands.
   *
   * @param to the new cluster's key
   * @param finished whether that has all that the former ones acked, which ack nothing more
   * @param latestAsOf in Unix seconds, when the new cluster last knew of no later move, or zero
   * @param formerAsOf in Unix seconds, when the mirror was last current by the former one, or zero
   */
  public record Move(
      String to, boolean finished, long latestAsOf, long formerAsOf, List<String> waitsFor) {}

  final Environment environment;
  final Loop loop;
  final Engine engine;
  final MirrorAdmission admission;
  final Signer signer;
  final Verifier verifier = new Verifier();
  final StoreMemory memory = newMemory();
  final RightsCache rights = RightsCache.ofHeap();
  final PullQueue pulls;
  final List<MirrorPartition> partitions = new ArrayList<>();

  final MirroredCluster followed;
  final ErasureRemains remains = new ErasureRemains(this);

  /** Rises whenever something may have come from a cluster that the organization has left. */
  long pullsFromFormerClusters;

  private final ClusterDiscovery discovery;
  private @Nullable MirrorMove move;
  private RevocationList revocations;
  private RevocationCopy copy = RevocationCopy.NONE;
  private long connectedAt;
  private long tickedAtUnixSeconds;
  private volatile Status status;

  /** {@code given} is the admission's map. The store's takes its place, if that is a later one. */
  public BlindMirror(
      MirrorAdmission admission,
      ClusterMap given,
      Signer signer,
      Engine engine,
      Environment environment) {
    this.admission = admission;
    this.signer = signer;
    this.engine = engine;
    this.environment = environment;
    this.loop = environment.loop;
    this.pulls = new PullQueue(loop, () -> true, PATIENCE_MILLIS);
    this.revocations = RevocationRows.load(engine, admission.organization());
    ClusterMap stored = mapIn(engine);
    check(
        stored == null || stored.partitions().size() == given.partitions().size(),
        "that cluster has another number of partitions than this mirror; give it a new mirror");
    boolean isSame = stored != null && stored.cluster().equals(given.cluster());
    ClusterMap map = stored != null && isSame && stored.isAfter(given) ? stored : given;
    this.followed = new MirroredCluster(this, map, "");
    for (int number = 0; number < map.partitions().size(); number++) {
      partitions.add(new MirrorPartition(this, number, isSame));
    }
    this.discovery =
        new ClusterDiscovery(new Seeker(), loop, environment.dialer, DIAL_EVERY_MILLIS);
    this.status = survey();
  }

  static StoreMemory newMemory() {
    return new StoreMemory(LOG_TAIL_BYTES, OPEN_SPACE_BYTES);
  }

  /** That of the cluster which a mirror's store last followed, or null if it has never run. */
  public static @Nullable ClusterMap mapIn(Engine engine) {
    byte[] saved = engine.get(Engine.Table.PRIVATE, MAP);
    return saved == null ? null : MapCodec.decode(saved);
  }

  /** The {@link Status#currentAsOf} of a store that last followed that cluster. */
  public static long currentAsOfIn(Engine engine, ClusterMap followed) {
    return IntStream.range(0, followed.partitions().size())
        .mapToLong(number -> MirrorPartition.currentAsOfIn(new Store(engine, number)))
        .min()
        .orElseThrow();
  }

  /** Whether a salvage has left that store unable to tell which devices are revoked. */
  public static boolean lacksRevocations(Engine engine, Organization organization) {
    return isListLost(engine) && RevocationRows.load(engine, organization).entries().isEmpty();
  }

  private static boolean isListLost(Engine engine) {
    return engine.get(Engine.Table.PRIVATE, LIST_LOST) != null;
  }

  private void holdUndated(Predicate<PublicKey> devices) {
    if (isListLost(engine)) {
      partitions.forEach(one -> one.dates.holdUndated(devices, environment.events::log));
    }
  }

  /** Call it from the loop. */
  public void start(ScrubPolicy policy) {
    ClusterMap stored = mapIn(engine);
    if (stored != null && !stored.cluster().equals(map().cluster())) {
      MirrorMove.noteLeaving(engine, stored, currentAsOfIn(engine, stored));
    }
    partitions.forEach(MirrorPartition::start);
    followed.use(map());
    mapsChanged();
    List<Scrub> scrubs =
        partitions.stream().map(one -> new Scrub(one.verifiedStore, environment.events)).toList();
    new Scrubber(loop, policy, () -> scrubs, () -> 0).start();
    connectedAt = loop.nowMillis();
    tick();
  }

  /** Keeps the revocation list there too, for a {@link MirrorSalvage}. Call it before the start. */
  public void copyRevocationsTo(RevocationCopy to) {
    copy = to;
    copyRevocations();
  }

  private void copyRevocations() {
    if (!lacksRevocations(engine, admission.organization())) {
      copy.write(revocations.entries().stream().map(RevocationEntry::encoded).toList());
    }
  }

  /** Fetches again whichever of these cannot be read. Call it from the loop. */
  public void doubt(DoubtedBodies bodies) {
    bodies.markIn(number -> partitions.get(number).store);
  }

  /** Any thread may call. */
  public Status status() {
    return status;
  }

  /** Checks that each replica has what the mirror does. Call it from the loop, once started. */
  public void audit(Consumer<AuditReport> done) {
    new Audit(this, done).start();
  }

  ClusterMap map() {
    return followed.map();
  }

  /** Call it when the map of any cluster that it has links to is another, or there are others. */
  void mapsChanged() {
    engine.write(new Batch().put(Engine.Table.PRIVATE, MAP, MapCodec.encode(map())));
    partitions.forEach(MirrorPartition::reseat);
  }

  /** To a partition's replicas in the cluster that it follows. */
  List<MirrorLink> linksOf(int partition) {
    return followed.linksOf(partition);
  }

  /** Those, and any to the cluster that the organization is leaving. */
  List<MirrorLink> sourcesOf(int partition) {
    List<MirrorLink> all = new ArrayList<>(linksOf(partition));
    all.addAll(move == null ? List.of() : move.sourcesOf(partition));
    return all;
  }

  /** Whether it may hold work that this node of the followed cluster was never given. */
  boolean owesHandoverTo(int node) {
    return move != null
        && move.notice.to().cluster().equals(map().cluster())
        && !move.isHandedTo(node);
  }

  long currentAsOf() {
    return partitions.stream().mapToLong(MirrorPartition::currentAsOf).min().orElseThrow();
  }

  long lackingObjects() {
    return partitions.stream().mapToLong(one -> one.store.damageCount()).sum();
  }

  RevocationList revocations() {
    return revocations;
  }

  /**
   * Takes what a node's whole list has added. As on a device, an entry whose issuer was already
   * known to be shut out is late, whatever the host says.
   */
  void take(Revocations news, MirroredCluster from) {
    List<RevocationEntry> entries = RevocationWire.fromDevice(news, revocations, verifier);
    if (!entries.isEmpty()) {
      Batch rows = new Batch();
      byte[] source = new Encoder().id(from.map().cluster()).toBytes();
      entries.forEach(entry -> rows.put(Engine.Table.PRIVATE, sourceKey(entry), source));
      RevocationList before = revocations;
      revocations = revocations.with(entries);
      // The marks go first, so that no crash leaves the list without them.
      holdUndated(device -> !before.isRevoked(device));
      engine.write(RevocationRows.put(rows, entries));
      copyRevocations();
    }
  }

  /**
   * Whether the device's revocations came here from a cluster that has since been left. One that
   * missed them would call a thief's edits early.
   */
  boolean hasFormerClustersDates(PublicKey device) {
    return revocations.isRevoked(device)
        && revocations.revocationsOf(device).stream()
            .map(entry -> engine.get(Engine.Table.PRIVATE, sourceKey(entry)))
            .allMatch(
                row ->
                    row != null && revocations.relocations().hasLeft(new Decoder(row).publicKey()));
  }

  private static byte[] sourceKey(RevocationEntry entry) {
    return new Encoder().string(SOURCE).id(entry.id()).toBytes();
  }

  /** Call it when an item of that space has been found early. */
  void redated(Hash space) {
    if (move != null) {
      move.offerAgain(space);
    }
  }

  private void tick() {
    heedClock();
    heedNotice();
    followed.links().forEach(MirrorLink::tick);
    partitions.forEach(MirrorPartition::tick);
    if (move != null) {
      move.tick();
    }
    remains.tick();
    if (currentAsOf() > 0 && isListLost(engine)) {
      engine.write(new Batch().delete(Engine.Table.PRIVATE, LIST_LOST));
      copyRevocations();
    }
    if (followed.links().stream().anyMatch(MirrorLink::isReady)) {
      connectedAt = loop.nowMillis();
      discovery.stop();
    } else if (loop.nowMillis() - connectedAt > SEARCH_AFTER_MILLIS) {
      discovery.start();
    }
    engine.sync();
    status = survey();
    loop.after(TICK_MILLIS, this::tick);
  }

  private void heedClock() {
    long now = environment.unixSeconds().getAsLong();
    if (now < tickedAtUnixSeconds) {
      partitions.forEach(MirrorPartition::forgetTimes);
    }
    tickedAtUnixSeconds = now;
  }

  private void heedNotice() {
    Relocate latest = revocations.relocations().latest();
    if (latest != null && (move == null || move.hasMissedEntries())) {
      if (move != null) {
        move.stop();
      }
      move = new MirrorMove(this, latest);
      mapsChanged();
      partitions.forEach(MirrorPartition::hurry);
    }
  }

  private Status survey() {
    List<String> problems = new ArrayList<>();
    if (!engine.hasRoom()) {
      problems.add("the mirror's disk is full");
    }
    if (followed.isLeft()) {
      problems.add(
          "the organization has left this cluster; admit the mirror again, and restart it");
    }
    followed.links().forEach(link -> link.addProblem(problems));
    partitions.forEach(one -> one.addProblems(problems));
    return new Status(
        currentAsOf(),
        lackingObjects(),
        List.copyOf(problems),
        move == null ? null : move.status());
  }

  private final class Seeker implements ClusterDiscovery.Seeker {
    @Override
    public ClusterMap map() {
      return followed.map();
    }

    @Override
    public Random random() {
      return environment.random;
    }

    @Override
    public void found(ClusterMap shown, int node) {
      followed.learn(shown);
    }
  }
}
