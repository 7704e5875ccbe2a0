package org.blindrelay.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.trust.StoreTrust;

/**
 * The machine's memory that a node has left its cluster, and with which version of the map. It lies
 * beside the {@link MarkFile}, so it outlives the node's folder and no older copy of that undoes
 * it.
 *
 * @param map the newest in the node's folder
 */
record DepartureNote(NodeDirectory node, ClusterMap map, int self) {
  /** Call it when the map says that the node has left. */
  void write() {
    try {
      Files.writeString(file(), Long.toString(map.nodes().get(self).changed()));
    } catch (IOException e) {
      Log.line("this machine cannot remember that the node has left: " + e);
    }
  }

  /** A folder from before the node left is a backup, however it was made, and waits like one. */
  void markIfFolderIsOlder(StoreTrust trust) {
    if (map.version() < leftAt()) {
      Log.warn(
          "node " + self + " has left the cluster, and this folder is a copy from before that");
      trust.folderIsOld();
    }
  }

  /** Zero if this machine remembers nothing. */
  long leftAt() {
    try {
      return Long.parseLong(Files.readString(file()));
    } catch (IOException | NumberFormatException unknown) {
      return 0;
    }
  }

  /** It is not named by the node's key, which may have been rotated since the copy was made. */
  private Path file() throws IOException {
    return MarkFile.privateFolder(node).resolve(map.cluster() + "-" + self + ".left");
  }
}
