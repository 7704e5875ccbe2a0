package org.blindrelay.membership.link;

import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Confirmed;
import org.blindrelay.membership.Generation;
import org.blindrelay.wire.control.Note;

/**
 * The newest decided charter that a node or an operator knows of. It only rises, it is on disk
 * before it is shown, and it takes in no node that the operator has not endorsed.
 */
public final class ConfigStore {
  private final Consumer<ClusterConfig> keep;
  private final UnaryOperator<ClusterConfig> meet;
  private final BiConsumer<ClusterMap, ClusterMap> check;
  private volatile ClusterConfig clusterConfig;
  private volatile ClusterMap map;
  private volatile ClusterMap sighted;

  /** Takes what makes a newer charter durable. */
  public ConfigStore(ClusterConfig clusterConfig, Consumer<ClusterConfig> keep) {
    this(clusterConfig, keep, newer -> newer);
  }

  /** Also takes what a newer charter is turned into before it is checked. */
  public ConfigStore(
      ClusterConfig clusterConfig,
      Consumer<ClusterConfig> keep,
      UnaryOperator<ClusterConfig> meet) {
    this(clusterConfig, keep, meet, ClusterMap::checkVouchesFor);
  }

  private ConfigStore(
      ClusterConfig clusterConfig,
      Consumer<ClusterConfig> keep,
      UnaryOperator<ClusterConfig> meet,
      BiConsumer<ClusterMap, ClusterMap> check) {
    this.check = check;
    this.meet = meet;
    this.clusterConfig = clusterConfig;
    this.map = clusterConfig.map();
    this.sighted = clusterConfig.map();
    this.keep = keep;
  }

  /** Also takes what refuses the step from one map to the next. */
  public static ConfigStore ofOperator(
      ClusterConfig clusterConfig,
      Consumer<ClusterConfig> keep,
      BiConsumer<ClusterMap, ClusterMap> check) {
    return new ConfigStore(clusterConfig, keep, newer -> newer, check);
  }

  /** What node {@code self} makes of a later charter. Its version never goes back. */
  public ClusterConfig meet(ClusterConfig later, int self, Instant now) {
    boolean overtaken =
        map.generation() < later.map().generation() && map.version() >= later.version();
    Confirmed last =
        later.confirmed().at().isAfter(clusterConfig.confirmed().at())
            ? later.confirmed()
            : clusterConfig.confirmed();
    return overtaken || clusterConfig.version() >= later.version()
        ? Generation.join(clusterConfig, later.map(), last, self, now)
        : Generation.meet(map, later, self, now);
  }

  /** Any thread may call. */
  public ClusterConfig clusterConfig() {
    return clusterConfig;
  }

  /** The charter's map, or a newer one that came over the data path. Any thread may call. */
  public ClusterMap map() {
    return map;
  }

  public synchronized void learn(ClusterMap newer) {
    map = newer.isAfter(map) ? newer : map;
  }

  /**
   * Takes a vouched-for map only as word of where nodes answer. A generation that lacks nodes
   * cannot be adopted, but its members must be called for the two to meet.
   */
  public void sight(ClusterMap found) {
    sighted = found;
  }

  /** The address and keys that the operator has last endorsed for a node of {@link #map}. */
  ClusterMap.Node host(int node) {
    ClusterMap.Node known = map.nodes().get(node);
    List<ClusterMap.Node> seen = sighted.nodes();
    return node < seen.size() && seen.get(node).serial() > known.serial() ? seen.get(node) : known;
  }

  public void learn(ClusterConfig newer) {
    if (newer.map().isAfter(clusterConfig.map())) {
      ClusterConfig decided = meet.apply(newer);
      check.accept(clusterConfig.map(), decided.map());
      keep.accept(decided);
      learn(decided.map());
      clusterConfig = decided;
    }
  }

  /**
   * Takes the charter that rides on a note. One that does not fit is sent again from our version.
   */
  void learnFrom(Note note) {
    if (note.hasNews()
        && (note.getVersion() > clusterConfig.version()
            || note.getGeneration() > clusterConfig.map().generation())) {
      try {
        learn(ClusterConfig.apply(clusterConfig, note.getNews()));
      } catch (FormatException ignored) {
        // The next note that we send names the version that we have.
      }
    }
  }

  /** The version of our charter that a note's sender has. An earlier generation has none. */
  long sharedWith(Note note) {
    return note.getGeneration() < clusterConfig.map().generation() ? 0 : note.getVersion();
  }

  /** Adds our version to a note, and what a receiver at an older one lacks. */
  Note.Builder stamp(Note.Builder note, long theirs) {
    ClusterConfig ours = clusterConfig;
    note.setVersion(ours.version()).setGeneration(ours.map().generation());
    return theirs < ours.version() ? note.setNews(ours.since(theirs)) : note;
  }
}
