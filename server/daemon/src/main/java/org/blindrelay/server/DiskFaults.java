package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Empties a node's disk, or takes it back in time. The node must be down. */
record DiskFaults(NodeDirectory node) {
  /** Deletes its data, and what it holds as a voter. */
  void loseStore() {
    Disk.deleteTree(node.data());
    Disk.deleteTree(node.consensus());
  }

  /** Also deletes the sign that it ever had a store. */
  void wipe() {
    loseStore();
    node.storeFiles().forget();
  }

  void backUp() {
    Disk.deleteTree(backup());
    Disk.attempt("create", backup(), () -> Files.createDirectories(backup()));
    state().forEach(path -> Disk.copyTree(path, backup().resolve(path.getFileName())));
  }

  boolean hasBackup() {
    return Files.exists(backup());
  }

  /** As after a snapshot of the whole machine, nothing tells the node that it has gone back. */
  void restore() {
    new FsyncNote(node).forget();
    for (Path path : state()) {
      Disk.deleteTree(path);
      Disk.copyTree(backup().resolve(path.getFileName()), path);
    }
  }

  /** All that a running node writes and relies on. */
  private List<Path> state() {
    return List.of(
        node.data(),
        node.storeFiles().file(),
        node.consensus(),
        node.path().resolve(CharterFile.NAME));
  }

  private Path backup() {
    return node.path().resolve("backup");
  }
}
