package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.transport.ClusterMapJson;

/**
 * The latest endorsements that an operator's folder has seen, once a restore has taken the cluster
 * back to earlier ones. They lie beside its charter, which must stay as the nodes have it.
 */
final class Endorsements {
  private static final String NAME = "endorsed.json";

  private Endorsements() {}

  /** Throws {@code FormatException} unless the folder may go on from one map to the other. */
  static synchronized void check(Path dir, ClusterMap known, ClusterMap next) {
    Path file = dir.resolve(NAME);
    ClusterMap latest =
        Files.exists(file)
            ? known.withLaterEndorsementsOf(ClusterMapJson.parse(Disk.read(file)))
            : known;
    ClusterMap kept = latest.follow(next);
    if (!kept.equals(next)) {
      Disk.write(file, ClusterMapJson.print(kept));
    }
  }
}
