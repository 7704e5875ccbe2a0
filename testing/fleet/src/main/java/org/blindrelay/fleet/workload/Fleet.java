package org.blindrelay.fleet.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.fleet.workload.Workload.Population;
import org.blindrelay.fleet.workload.Workload.Storm;

/**
 * Who is who in a workload: each device's ship, role, spaces and arrival time. Immutable, and the
 * same on every machine.
 *
 * <p>Spaces are numbered home spaces first, so a ship and its home space share a number. The board
 * is last. Devices are numbered crews first, then the workload's new devices, then one witness for
 * each sampled ship.
 */
public final class Fleet {
  /** Stands for the administrator wherever a device's number is expected. */
  public static final int ADMINISTRATOR = -1;

  private static final int SAMPLED_SHIPS = 10;

  /** What a device does in a run. */
  public enum Role {
    RETURNING,
    /** Edits and syncs at sea, but never arrives. */
    LOST,
    LIVE,
    /** Stays online, and writes to the board. */
    POSTER,
    /** Stays online, and reads every space. */
    DESK,
    /** Stays online, and makes no edit. */
    FOLLOWER,
    /** Appears only as an author in the history. */
    IDLE,
    NEW,
    /** The new device that joins a sampled ship for the final comparison. */
    WITNESS;

    public boolean staysOnline() {
      return this == LIVE || this == POSTER || this == DESK || this == FOLLOWER;
    }
  }

  private final Workload workload;
  private final Population population;
  private final Weights kindWeights;
  private final Weights documentWeights;
  private final List<Integer> sampledShips;
  private final Set<Integer> sampledSpaces = new LinkedHashSet<>();
  private final List<List<Integer>> drawn = new ArrayList<>();
  private final List<List<Integer>> follows = new ArrayList<>();
  private final List<List<Integer>> followers = new ArrayList<>();

  public Fleet(Workload workload) {
    this.workload = workload;
    this.population = workload.population();
    this.kindWeights = Weights.of(workload.edits().mix());
    this.documentWeights = Weights.skewed(documents(0), workload.edits().documentSkew());
    int sampled = Math.min(SAMPLED_SHIPS, returningShips());
    this.sampledShips =
        IntStream.range(0, sampled).mapToObj(i -> i * returningShips() / sampled).toList();
    for (int space = 0; space < spaces(); space++) {
      followers.add(new ArrayList<>());
    }
    Weights shared = Weights.skewed(population.sharedSpaces(), population.spaceSkew());
    for (int device = 0; device < devices(); device++) {
      drawn.add(
          device < population.devices()
              ? drawFollows(device, shared)
              : drawn(ship(device) * population.crewSize()));
      follows.add(withUndrawn(device));
      for (int space : follows(device)) {
        followers.get(space).add(device);
      }
      if (sampledShips.contains(ship(device))) {
        sampledSpaces.addAll(follows(device));
      }
    }
  }

  private List<Integer> drawFollows(int device, Weights shared) {
    Draws draws = workload.draws("follows", device);
    Set<Integer> spaces = new LinkedHashSet<>(List.of(ship(device)));
    while (spaces.size() <= population.sharedFollows()) {
      spaces.add(population.ships() + shared.draw(draws));
    }
    return List.copyOf(spaces);
  }

  private List<Integer> withUndrawn(int device) {
    Set<Integer> spaces = new LinkedHashSet<>(drawn(device));
    if (role(device) == Role.DESK) {
      IntStream.range(0, spaces()).forEach(spaces::add);
    } else if (population.hasBoard()) {
      spaces.add(board());
    }
    return List.copyOf(spaces);
  }

  /** The board's number, or one that no space has. */
  public int board() {
    return population.ships() + population.sharedSpaces();
  }

  public Workload workload() {
    return workload;
  }

  /** The number of devices, new ones and witnesses included. */
  public int devices() {
    return firstWitness() + sampledShips.size();
  }

  public int spaces() {
    return population.spaces();
  }

  public int returningShips() {
    return workload.voyage().devices() / population.crewSize();
  }

  public boolean isPhotoShip(int ship) {
    return ship < returningShips()
        && ship >= returningShips() - workload.voyage().photoShips().ships();
  }

  /** The number of a space's original documents. */
  public int documents(int space) {
    return (int) dealt(workload.history().documents(), spaces(), space);
  }

  /** What one of several takers gets when things are dealt in turn. */
  public static long dealt(long things, int takers, int taker) {
    return things / takers + (taker < things % takers ? 1 : 0);
  }

  public int ship(int device) {
    if (device < population.devices()) {
      return device / population.crewSize();
    }
    return device < firstWitness()
        ? (device - population.devices()) % returningShips()
        : sampledShips.get(device - firstWitness());
  }

  public List<Integer> crew(int ship) {
    int size = population.crewSize();
    return IntStream.range(ship * size, (ship + 1) * size).boxed().toList();
  }

  public Role role(int device) {
    int returning = workload.voyage().devices();
    if (device < returning) {
      int arriving = population.crewSize() - workload.voyage().lostPerShip();
      return device % population.crewSize() < arriving ? Role.RETURNING : Role.LOST;
    }
    if (device < population.devices()) {
      return roleAshore(device - returning);
    }
    return device < firstWitness() ? Role.NEW : Role.WITNESS;
  }

  private Role roleAshore(int place) {
    int posters = workload.storm().liveDevices();
    int desks = posters + workload.ashore().posters();
    int followers = desks + workload.ashore().desks();
    if (place < desks) {
      return place < posters ? Role.LIVE : Role.POSTER;
    } else if (place < followers) {
      return Role.DESK;
    }
    return place < followers + workload.ashore().idleFollowers() ? Role.FOLLOWER : Role.IDLE;
  }

  /** A device's home space, then its shared spaces as drawn. */
  List<Integer> drawn(int device) {
    return drawn.get(device);
  }

  /** Whether a device that follows a space may do more than read it. */
  public boolean writes(int device, int space) {
    return space == board() ? role(device) == Role.POSTER : drawn(device).contains(space);
  }

  /**
   * A device's home space, its shared spaces as drawn, and then those that it has without a draw.
   */
  public List<Integer> follows(int device) {
    return follows.get(device);
  }

  public List<Integer> followers(int space) {
    return List.copyOf(followers.get(space));
  }

  /** Whether a device comes to port in the timed phase. */
  public boolean arrives(int device) {
    return role(device) == Role.RETURNING || role(device) == Role.NEW;
  }

  /** Whether a device waits for the servers at time 0, and its background sync is timed. */
  public boolean backsOff(int device) {
    return workload.storm().followsOutage()
        && (role(device) == Role.RETURNING || role(device) == Role.FOLLOWER);
  }

  /** Whether a device takes part in the final comparison. */
  public boolean isSampled(int device) {
    return role(device) == Role.WITNESS || (arrives(device) && sampledShips.contains(ship(device)));
  }

  /** Whether anyone may read this document, so that its edits must be recorded. */
  public boolean isRead(int space, long document) {
    return document == 0 || sampledSpaces.contains(space);
  }

  public double arrivalSeconds(int device) {
    Storm storm = workload.storm();
    Draws ship = workload.draws("ship", ship(device));
    double slotSeconds = (storm.windowSeconds() - storm.crewSpreadSeconds()) / storm.curve().size();
    int slot = isPhotoShip(ship(device)) ? 0 : Weights.of(storm.curve()).draw(ship);
    return (slot + ship.uniform()) * slotSeconds
        + workload.draws("arrival", device).uniform() * storm.crewSpreadSeconds();
  }

  /** Orders a crew for one round of syncs at sea. Neighbours pair off. */
  public List<Integer> shuffledCrew(int ship, Draws peers) {
    List<Integer> crew = new ArrayList<>(crew(ship));
    int first = crew.get(0);
    double[] ranks = crew.stream().mapToDouble(unused -> peers.uniform()).toArray();
    crew.sort(Comparator.comparingDouble(device -> ranks[device - first]));
    return crew;
  }

  Weights kindWeights() {
    return kindWeights;
  }

  Weights documentWeights() {
    return documentWeights;
  }

  private int firstWitness() {
    return population.devices() + workload.storm().newDevices();
  }
}
