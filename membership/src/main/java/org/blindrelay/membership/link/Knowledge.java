package org.blindrelay.membership.link;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.membership.Charter;
import org.blindrelay.wire.control.Note;

/**
 * The newest decided charter that a node or an operator knows of. It only rises, it is on disk
 * before it is shown, and it takes in no node that the operator has not endorsed.
 */
public final class Knowledge {
  private final Consumer<Charter> keep;
  private final UnaryOperator<Charter> meet;
  private volatile Charter charter;
  private volatile ClusterMap map;
  private volatile ClusterMap sighted;

  /** Takes what makes a newer charter durable. */
  public Knowledge(Charter charter, Consumer<Charter> keep) {
    this(charter, keep, newer -> newer);
  }

  /** Also takes what a newer charter is turned into before it is checked. */
  public Knowledge(Charter charter, Consumer<Charter> keep, UnaryOperator<Charter> meet) {
    this.meet = meet;
    this.charter = charter;
    this.map = charter.map();
    this.sighted = charter.map();
    this.keep = keep;
  }

  /** Any thread may call. */
  public Charter charter() {
    return charter;
  }

  /** The charter's map, or a newer one that came over the data path. Any thread may call. */
  public ClusterMap map() {
    return map;
  }

  public synchronized void learn(ClusterMap newer) {
    map = newer.version() > map.version() ? newer : map;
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

  public void learn(Charter newer) {
    if (newer.version() > charter.version()) {
      Charter decided = meet.apply(newer);
      charter.map().checkVouchesFor(decided.map());
      keep.accept(decided);
      learn(decided.map());
      charter = decided;
    }
  }

  /**
   * Takes the charter that rides on a note. One that does not fit is sent again from our version.
   */
  void learnFrom(Note note) {
    if (note.hasNews() && note.getVersion() > charter.version()) {
      try {
        learn(Charter.apply(charter, note.getNews()));
      } catch (FormatException ignored) {
        // The next note that we send names the version that we have.
      }
    }
  }

  /** Adds our version to a note, and what a receiver at an older one lacks. */
  Note.Builder stamp(Note.Builder note, long theirs) {
    Charter ours = charter;
    note.setVersion(ours.version());
    return theirs < ours.version() ? note.setNews(ours.since(theirs)) : note;
  }
}
