package org.blindrelay.cli.demo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.blindrelay.cli.demo.Narrator.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.Engine;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;

/** Looks at a stopped cluster's disks as its host could: with no key. */
final class HostView {
  private static final int ROW_BYTES = 16;

  private final Narrator narrator;

  HostView(Narrator narrator) {
    this.narrator = narrator;
  }

  /** Shows one change from a node's store, and returns it. */
  Change showChange(LocalCluster cluster, int node, Hash space, Hash id) {
    try (Engine engine = RocksEngine.open(cluster.dataDir(node))) {
      SpaceStore stored = new Store(engine, cluster.map().partitionNumber(space)).space(space);
      List<Change> found = new ArrayList<>();
      for (LogEntry entry : stored.log(0, Integer.MAX_VALUE)) {
        byte[] body = Objects.requireNonNull(stored.body(entry.id()));
        if (Item.parseStored(space, body) instanceof Bundle bundle) {
          bundle.changes().stream().filter(change -> change.id().equals(id)).forEach(found::add);
        }
      }
      require(!found.isEmpty(), "node-" + node + " lacks an acked change");
      show(found.get(0));
      return found.get(0);
    }
  }

  /** Searches every file for the secrets. That it finds the ciphertext shows that it would. */
  void search(Path dir, List<String> secrets, Change control) throws IOException {
    String ciphertext = new String(control.ciphertext(), ISO_8859_1);
    List<Path> files;
    try (Stream<Path> all = Files.walk(dir)) {
      files = all.filter(Files::isRegularFile).toList();
    }
    long bytes = 0;
    int copies = 0;
    for (Path file : files) {
      String content = Files.readString(file, ISO_8859_1).replace(dir.toString(), "");
      bytes += content.length();
      copies += content.contains(ciphertext) ? 1 : 0;
      secrets.forEach(word -> require(!content.contains(word), file + " contains " + word));
    }
    require(copies > 0, "a search of the servers' files does not find their ciphertext");
    narrator.say(
        "Of the servers' %d files (%.1f MB), %d contain those bytes. None contains any of these:",
        files.size(), bytes / 1e6, copies);
    narrator.say("  %s", String.join(", ", secrets));
  }

  private void show(Change change) {
    narrator.gap();
    narrator.say("  space       %s...", change.context().space().brief());
    narrator.say("  document    %s...", change.document().brief());
    narrator.say("  author      %s...", change.context().author().brief());
    byte[] bytes = change.ciphertext();
    for (int at = 0; at < bytes.length; at += ROW_BYTES) {
      byte[] row = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + ROW_BYTES));
      narrator.say(
          "  %-10s  %s", at == 0 ? "ciphertext" : "", HexFormat.ofDelimiter(" ").formatHex(row));
    }
    narrator.gap();
  }
}
