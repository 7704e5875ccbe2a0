package org.blindrelay.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.cli.demo.Narrator.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.server.LocalCluster;

/** Looks at a stopped cluster's disks as its host could: with no key. */
final class HostView {
  private static final int ROW_BYTES = 16;

  private final Narrator narrator;

  HostView(Narrator narrator) {
    this.narrator = narrator;
  }

  /** Shows one change from a node's store, and returns it. */
  Change showChange(LocalCluster cluster, int node, Hash space, Hash id) {
    List<Change> found =
        HostDisks.changes(cluster, cluster.dataDir(node), space).stream()
            .filter(change -> change.id().equals(id))
            .toList();
    require(!found.isEmpty(), "node-" + node + " lacks an acked change");
    show(found.get(0));
    return found.get(0);
  }

  /** Searches every file for the secrets. That it finds the ciphertext shows that it would. */
  void search(Path dir, List<String> secrets, Change control) throws IOException {
    List<byte[]> sought = new ArrayList<>(List.of(control.ciphertext()));
    secrets.forEach(word -> sought.add(word.getBytes(UTF_8)));
    HostDisks.Search found = HostDisks.search(dir, sought);
    for (int i = 0; i < secrets.size(); i++) {
      require(found.matches().get(i + 1) == 0, "a server's file contains " + secrets.get(i));
    }
    int copies = found.matches().get(0);
    require(copies > 0, "a search of the servers' files does not find their ciphertext");
    narrator.say(
        "Of the servers' %d files (%.1f MB), %d contain those bytes. None contains any of these:",
        found.files(), found.bytes() / 1e6, copies);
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
