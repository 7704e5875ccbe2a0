package org.blindrelay.fleet.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * A valid workload, with its defaults filled in. {@code workloads/README.md} defines each value.
 */
public record Workload(
    long seed,
    int servers,
    int serverCores,
    Population population,
    History history,
    Edits edits,
    Voyage voyage,
    Storm storm,
    Ashore ashore,
    @Nullable Link link,
    @Nullable Double shipLanMbit,
    @Nullable Drops drops,
    List<Fault> faults,
    double deadlineSeconds) {

  /** Who there is, and what they follow. */
  public record Population(
      int devices,
      int crewSize,
      int sharedSpaces,
      int sharedFollows,
      double spaceSkew,
      boolean hasBoard) {
    public int ships() {
      return devices / crewSize;
    }

    public int spaces() {
      return ships() + sharedSpaces + (hasBoard ? 1 : 0);
    }
  }

  /** What the servers hold at time 0. */
  public record History(
      int documents, long changes, int longDocuments, int longChanges, int shoreChanges) {}

  /**
   * How edits are drawn.
   *
   * @param mix the weights, in the order of {@link Edit.Kind}
   */
  public record Edits(
      List<Double> mix,
      Range valueBytes,
      Range photoBytes,
      Range burstChanges,
      double documentSkew,
      double sharedShare) {}

  /** What happened at sea. */
  public record Voyage(
      int devices, Range backlogChanges, int peerSyncs, int lostPerShip, PhotoShips photoShips) {}

  /** The last so many returning ships, each of whose devices takes so many photos more. */
  public record PhotoShips(int ships, int photos) {}

  /**
   * Who syncs when, in the timed phase.
   *
   * @param outageSeconds for how long all servers are down before time 0, or 0
   */
  public record Storm(
      double windowSeconds,
      List<Double> curve,
      double crewSpreadSeconds,
      double resyncSeconds,
      int newDevices,
      int liveDevices,
      double liveIntervalSeconds,
      boolean liveInBackground,
      double outageSeconds) {
    public boolean followsOutage() {
      return outageSeconds > 0;
    }
  }

  /** Who stays online besides the live devices, in the order of their numbers. */
  public record Ashore(int posters, double postIntervalSeconds, int desks, int idleFollowers) {}

  /** A throttled link. */
  public record Link(double upMbit, double downMbit, double roundTripMillis, boolean perShip) {}

  /** How often a device loses its connections, and for how long. */
  public record Drops(double meanBytes, double outageSeconds) {}

  /**
   * Something that befalls a server.
   *
   * @param server its number, or {@link #BUSIEST}
   */
  public record Fault(double atSeconds, Kind kind, int server, double forSeconds) {
    public static final int BUSIEST = -1;

    /** The kinds of fault. */
    public enum Kind {
      KILL,
      PAUSE,
      ISOLATE,
      WIPE,
      SLOW_CPU,
      SLOW_DISK;

      /** The name in workload files and reports. */
      public String key() {
        return name().toLowerCase(Locale.ROOT);
      }
    }
  }

  public static Workload read(Path file) {
    return parse(text(file));
  }

  public static String text(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot read the workload " + file + " (" + e + "); examples are in workloads/", e);
    }
  }

  public static Workload parse(String json) {
    return WorkloadParser.parse(json);
  }

  /** Applies the only two overrides that a result may have. */
  public Workload overridden(@Nullable Long otherSeed, boolean noFaults) {
    return new Workload(
        otherSeed == null ? seed : otherSeed,
        servers,
        serverCores,
        population,
        history,
        edits,
        voyage,
        storm,
        ashore,
        link,
        shipLanMbit,
        drops,
        noFaults ? List.of() : faults,
        deadlineSeconds);
  }

  public Draws draws(String purpose, int number) {
    return Draws.of(seed, purpose, number);
  }

  public static long nanos(double seconds) {
    return Math.round(seconds * 1e9);
  }
}
