package org.blindrelay.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.fleet.bench.Sandbox;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;

/** What a running server has stored, read from a copy of its files. No tablet has a part in it. */
final class LiveHostView {
  private static final int NODE = 0;
  private static final int SHOWN_CHANGES = 12;
  private static final int SHOWN_BYTES = 48;
  private static final int TRIES = 20;

  record Stored(int number, String document, String author, int bytes, String ciphertext) {}

  record Latest(String node, String space, int total, List<Stored> changes) {}

  /** {@code ciphertextMatches} counts the latest change's bytes, to show that the search works. */
  record Found(int files, long bytes, int matches, int ciphertextMatches) {}

  private final Sandbox sandbox;
  private final Hash space;
  private final Path copy;
  private Map<Path, Long> sizes = Map.of();
  private List<Change> changes = List.of();

  LiveHostView(Sandbox sandbox, Hash space, Path copy) {
    this.sandbox = sandbox;
    this.space = space;
    this.copy = copy;
  }

  Latest latest() {
    List<Change> all = changes();
    List<Stored> shown = new ArrayList<>();
    for (int i = Math.max(0, all.size() - SHOWN_CHANGES); i < all.size(); i++) {
      Change change = all.get(i);
      byte[] bytes = change.ciphertext();
      shown.add(
          new Stored(
              i + 1,
              change.document().brief(),
              change.context().author().brief(),
              bytes.length,
              HexFormat.ofDelimiter(" ").formatHex(bytes, 0, Math.min(bytes.length, SHOWN_BYTES))));
    }
    Collections.reverse(shown);
    return new Latest("node-" + NODE, space.brief(), all.size(), shown);
  }

  Found search(String text) throws IOException {
    List<Change> all = changes();
    if (text.isEmpty() || all.isEmpty()) {
      throw HttpError.badRequest("give some text to search for, once a change has been stored");
    }
    byte[] control = all.get(all.size() - 1).ciphertext();
    HostDisks.Search found =
        HostDisks.search(sandbox.clusterDir(), List.of(text.getBytes(UTF_8), control));
    return new Found(found.files(), found.bytes(), found.matches().get(0), found.matches().get(1));
  }

  /** Holds the sandbox's lock, so that no copy is made while everything is being deleted. */
  private List<Change> changes() {
    synchronized (sandbox) {
      Path store = sandbox.cluster().dataDir(NODE);
      for (int tries = 0; tries < TRIES; tries++) {
        Map<Path, Long> now = sizes(store);
        // Once the store is deleted, opening an empty copy would make its folders again.
        if (now.isEmpty() || now.equals(sizes) || readCopy(store, now)) {
          return changes;
        }
      }
      throw new BlindrelayException("the server's store changes too fast to copy; try again");
    }
  }

  private static Map<Path, Long> sizes(Path store) {
    return Disk.tree(store).stream()
        .filter(Files::isRegularFile)
        .collect(Collectors.toMap(file -> file, file -> file.toFile().length()));
  }

  /** False if the store changed meanwhile, since the copy may then be torn. */
  private boolean readCopy(Path store, Map<Path, Long> before) {
    try {
      for (Path file : before.keySet()) {
        Path target = copy.resolve(store.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
      if (!sizes(store).equals(before)) {
        return false;
      }
      changes = HostDisks.changes(sandbox.cluster(), copy, space);
      sizes = before;
      return true;
    } catch (NoSuchFileException deletedByTheServer) {
      return false;
    } catch (IOException e) {
      throw new BlindrelayException("cannot copy the server's store (" + e + "); try again", e);
    } finally {
      Disk.deleteTree(copy);
    }
  }
}
