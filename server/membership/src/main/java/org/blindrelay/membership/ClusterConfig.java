package org.blindrelay.membership;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.control.CharterUpdate;
import org.blindrelay.wire.control.Turn;
import org.jspecify.annotations.Nullable;

/**
 * All that the voters decide: the map, and what only they need beside it. Every decision raises the
 * map's version by one, and there is never a second charter of the same version.
 *
 * @param voters the nodes that decide the next version
 * @param votersSince the version that named them
 * @param replaceAfterSeconds how long a node may be silent and keep its partitions; zero for ever
 * @param absent the nodes that are draining because of their silence, and not by order
 * @param departures the draining nodes that are to be retired
 * @param lostSafely the lost nodes that are known to have had no only copy
 * @param confirmed changes only with a generation that is founded
 * @param electors the members of the sitting that proposed the voters, and the other processes that
 *     it seated
 */
public record ClusterConfig(
    ClusterMap map,
    List<Integer> voters,
    long votersSince,
    long replaceAfterSeconds,
    List<Integer> absent,
    List<Departure> departures,
    List<Integer> lostSafely,
    Confirmed confirmed,
    Weights weights,
    Map<Integer, Turn> electors) {
  /** A node that leaves once it is empty, and its successor, if it has one, has come. */
  public record Departure(int node, @Nullable Integer successor) {
    static Departure of(org.blindrelay.wire.control.Departure sent) {
      return new Departure(sent.getNode(), sent.hasSuccessor() ? sent.getSuccessor() : null);
    }

    public org.blindrelay.wire.control.Departure toWire() {
      var sent = org.blindrelay.wire.control.Departure.newBuilder().setNode(node);
      return (successor == null ? sent : sent.setSuccessor(successor)).build();
    }

    /** Whether the map has no reason to keep the node. */
    public boolean isDue(ClusterMap map) {
      return successor == null || map.nodes().get(successor).state() == ClusterMap.State.ACTIVE;
    }
  }

  /** Longer than a reboot, and short beside the time between two failures in one triple. */
  public static final long DEFAULT_REPLACE_AFTER_SECONDS = 15 * 60;

  public static final long MAX_REPLACE_AFTER_SECONDS = 365 * 24 * 3600;

  /** The oldest first, as {@link ClusterMap#isAfter} orders their maps. */
  public static final Comparator<ClusterConfig> BY_AGE =
      Comparator.comparingLong((ClusterConfig each) -> each.map.generation())
          .thenComparingLong(ClusterConfig::version);

  public ClusterConfig {
    check(
        !voters.isEmpty() && new HashSet<>(voters).size() == voters.size(),
        "a cluster needs voters, all different");
    List<Integer> departing =
        departures.stream()
            .flatMap(each -> Stream.of(each.node, each.successor))
            .filter(Objects::nonNull)
            .toList();
    for (List<Integer> nodes : List.of(voters, absent, departing)) {
      check(
          nodes.stream().allMatch(node -> node >= 0 && node < map.nodes().size()),
          "a voter, or a node that is absent or departs, is not in the map");
    }
    check(votersSince >= 1 && votersSince <= map.version(), "the voters are newer than the map");
    check(
        replaceAfterSeconds >= 0 && replaceAfterSeconds <= MAX_REPLACE_AFTER_SECONDS,
        "the time after which a node is replaced must be 0 or more, and a year at most");
    voters = List.copyOf(voters);
    absent = List.copyOf(absent);
    lostSafely = List.copyOf(lostSafely);
    electors = Collections.unmodifiableMap(new TreeMap<>(electors));
    departures = departures.stream().filter(each -> !map.isGone(each.node)).toList();
  }

  /** One in which no node is to depart, no restore was confirmed, and no size is known. */
  public ClusterConfig(
      ClusterMap map,
      List<Integer> voters,
      long votersSince,
      long replaceAfterSeconds,
      List<Integer> absent) {
    this(
        map,
        voters,
        votersSince,
        replaceAfterSeconds,
        absent,
        List.of(),
        List.of(),
        Confirmed.NEVER,
        Weights.NONE,
        Map.of());
  }

  /** What every node of a cluster derives from the map that the cluster was made with. */
  public static ClusterConfig founding(ClusterMap map) {
    check(map.version() == 1, "this map has changed since its cluster was made");
    List<Integer> voters =
        VoterChoice.among(map, List.of(), node -> true, node -> false, node -> false);
    return new ClusterConfig(map, voters, 1, DEFAULT_REPLACE_AFTER_SECONDS, List.of());
  }

  /** Throws {@code FormatException} if the update needs another base. */
  public static ClusterConfig apply(@Nullable ClusterConfig base, CharterUpdate update) {
    return new ClusterConfig(
        MapCodec.apply(base == null ? null : base.map, update.getMap().toByteArray()),
        update.getVotersList(),
        update.getVotersSince(),
        update.getReplaceAfterSeconds(),
        update.getAbsentList(),
        update.getDeparturesList().stream().map(Departure::of).toList(),
        update.getLostSafelyList(),
        new Confirmed(
            Instant.ofEpochMilli(update.getConfirmedAt()),
            update.getAdministrator().isEmpty()
                ? null
                : PublicKey.fromBytes(update.getAdministrator().toByteArray()),
            update.getConfirmedStoresMap()),
        new Weights(update.getCapacitiesList(), update.getSizesList()),
        update.getElectorsMap());
  }

  public static ClusterConfig of(CharterUpdate whole) {
    return apply(null, whole);
  }

  public CharterUpdate whole() {
    return since(0);
  }

  /** What the holder of an older version lacks. */
  public CharterUpdate since(long older) {
    PublicKey administrator = confirmed.administrator();
    return CharterUpdate.newBuilder()
        .setMap(Wire.bytes(MapCodec.update(map, older)))
        .addAllVoters(voters)
        .setVotersSince(votersSince)
        .setReplaceAfterSeconds(replaceAfterSeconds)
        .putAllElectors(electors)
        .addAllAbsent(absent)
        .addAllLostSafely(lostSafely)
        .addAllDepartures(departures.stream().map(Departure::toWire).toList())
        .addAllCapacities(weights.capacities())
        .addAllSizes(weights.sizes())
        .setConfirmedAt(confirmed.at().toEpochMilli())
        .putAllConfirmedStores(confirmed.stores())
        .setAdministrator(administrator == null ? ByteString.EMPTY : Wire.bytes(administrator))
        .build();
  }

  /** The next version, which differs only in its weights. */
  ClusterConfig nextWith(Weights measured) {
    return new ClusterConfig(
        map.edit().build(),
        voters,
        votersSince,
        replaceAfterSeconds,
        absent,
        departures,
        lostSafely,
        confirmed,
        measured,
        electors);
  }

  /** The next version, which differs only in its voters. */
  public ClusterConfig nextWithVoters(List<Integer> chosen) {
    ClusterMap next = map.edit().build();
    return new ClusterConfig(
        next,
        chosen,
        next.version(),
        replaceAfterSeconds,
        absent,
        departures,
        lostSafely,
        confirmed,
        weights,
        Map.of());
  }

  /** As these members propose it. */
  public ClusterConfig proposedBy(Map<Integer, Turn> members) {
    return votersSince < version()
        ? this
        : new ClusterConfig(
            map,
            voters,
            votersSince,
            replaceAfterSeconds,
            absent,
            departures,
            lostSafely,
            confirmed,
            weights,
            members);
  }

  public long version() {
    return map.version();
  }

  /** How many partitions name each node, as a replica or as a newcomer. */
  public int[] loads() {
    int[] loads = new int[map.nodes().size()];
    map.partitions().forEach(partition -> partition.members().forEach(node -> loads[node]++));
    return loads;
  }
}
