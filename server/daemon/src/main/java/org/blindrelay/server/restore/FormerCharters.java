package org.blindrelay.server.restore;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.server.CharterFile;
import org.blindrelay.server.Disk;
import org.blindrelay.server.NodeDirectory;

/**
 * The charters by which a confirmation has found its founders, until all have their new keys. If it
 * is interrupted, only these name the certificates of the rest.
 */
final class FormerCharters {
  private final Path folder;

  FormerCharters(NodeDirectory node) {
    this.folder = node.path().resolve("confirming");
  }

  List<ClusterConfig> read() {
    return Disk.tree(folder).stream()
        .filter(file -> file.endsWith(CharterFile.NAME))
        .map(file -> CharterFile.read(file.resolveSibling("")))
        .toList();
  }

  void keep(Collection<ClusterConfig> charters) {
    List<ClusterConfig> kept = read();
    for (ClusterConfig charter : charters) {
      if (!kept.contains(charter)) {
        CharterFile.write(folder.resolve(UUID.randomUUID().toString()), charter);
      }
    }
  }

  void forget() {
    Disk.deleteTree(folder);
  }
}
