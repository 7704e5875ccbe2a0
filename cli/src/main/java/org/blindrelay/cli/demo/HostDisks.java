package org.blindrelay.cli.demo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.Engine;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;

/** Reads a cluster's disks as its host could: with no key. */
final class HostDisks {
  /**
   * The outcome of a search.
   *
   * @param matches for each thing sought, how many files contain it
   */
  record Search(int files, long bytes, List<Integer> matches) {}

  private HostDisks() {}

  /** A space's changes in order of arrival, from a store that no server has open. */
  static List<Change> changes(LocalCluster cluster, Path store, Hash space) {
    try (Engine engine = RocksEngine.open(store)) {
      SpaceStore stored = new Store(engine, cluster.map().partitionNumber(space)).space(space);
      List<Change> changes = new ArrayList<>();
      for (LogEntry entry : stored.log(0, Integer.MAX_VALUE)) {
        byte[] body = Objects.requireNonNull(stored.body(entry.id()));
        if (Item.parseStored(space, body) instanceof Bundle bundle) {
          changes.addAll(bundle.changes());
        }
      }
      return changes;
    }
  }

  /** Searches every file under a folder, leaving out mentions of the folder's own name. */
  static Search search(Path dir, List<byte[]> sought) throws IOException {
    List<Path> files = Disk.tree(dir).stream().filter(Files::isRegularFile).toList();
    List<Integer> matches = new ArrayList<>(sought.stream().map(unused -> 0).toList());
    long bytes = 0;
    for (Path file : files) {
      String content = read(file).replace(dir.toString(), "");
      bytes += content.length();
      for (int i = 0; i < sought.size(); i++) {
        if (content.contains(new String(sought.get(i), ISO_8859_1))) {
          matches.set(i, matches.get(i) + 1);
        }
      }
    }
    return new Search(files.size(), bytes, matches);
  }

  private static String read(Path file) throws IOException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException deletedByARunningServer) {
      return "";
    }
  }
}
