package org.blindrelay.membership.link;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.wire.control.Note;

/**
 * The newest decided charter that a node or an operator knows of. It only rises, it is on disk
 * before it is shown, and it takes in no node that the operator has not endorsed.
 */
public final class ConfigStore {
  private final Consumer<ClusterConfig> keep;
  private final BiConsumer<ClusterMap, ClusterMap> check;
  private final boolean rises;
  private volatile ClusterConfig clusterConfig;
  private volatile ClusterMap map;

  /** Takes what makes a newer charter durable. */
  public ConfigStore(ClusterConfig clusterConfig, Consumer<ClusterConfig> keep) {
    this(clusterConfig, keep, ClusterMap::checkVouchesFor, true);
  }

  private ConfigStore(
      ClusterConfig clusterConfig,
      Consumer<ClusterConfig> keep,
      BiConsumer<ClusterMap, ClusterMap> check,
      boolean rises) {
    this.check = check;
    this.rises = rises;
    this.clusterConfig = clusterConfig;
    this.map = clusterConfig.map();
    this.keep = keep;
  }

  /** Also takes what refuses the step from one map to the next. */
  public static ConfigStore ofOperator(
      ClusterConfig clusterConfig,
      Consumer<ClusterConfig> keep,
      BiConsumer<ClusterMap, ClusterMap> check) {
    return new ConfigStore(clusterConfig, keep, check, true);
  }

  /** One that only passes newer charters on, so that its calls go to the nodes of this one. */
  public static ConfigStore fixed(ClusterConfig clusterConfig, Consumer<ClusterConfig> heard) {
    return new ConfigStore(clusterConfig, heard, ClusterMap::follow, false);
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

  public void learn(ClusterConfig newer) {
    if (newer.map().isAfter(clusterConfig.map())) {
      check.accept(clusterConfig.map(), newer.map());
      keep.accept(newer);
      if (rises) {
        learn(newer.map());
        clusterConfig = newer;
      }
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
