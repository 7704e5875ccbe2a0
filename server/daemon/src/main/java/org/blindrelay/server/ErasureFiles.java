package org.blindrelay.server;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.host.ErasureCopies;

/** The erasures beside a node's store, as {@code erasures/SPACE/ID}. They are in no backup. */
final class ErasureFiles implements ErasureCopies {
  private final Path folder;
  private final Set<Hash> spaces = ConcurrentHashMap.newKeySet();

  ErasureFiles(NodeDirectory node) {
    this.folder = node.path().resolve("erasures");
    named(folder).stream()
        .filter(path -> folder.equals(path.getParent()))
        .forEach(space -> spaces.add(Hash.fromHex(String.valueOf(space.getFileName()))));
  }

  private static List<Path> named(Path root) {
    return Disk.tree(root).stream()
        .filter(
            path ->
                !path.equals(root) && String.valueOf(path.getFileName()).matches("[0-9a-f]{64}"))
        .toList();
  }

  @Override
  public Set<Hash> spaces() {
    return Collections.unmodifiableSet(spaces);
  }

  @Override
  public List<byte[]> read(Hash space) {
    List<byte[]> records = new ArrayList<>();
    for (Path file : named(folder.resolve(space.toString()))) {
      try {
        records.add(Base64.getDecoder().decode(Disk.read(file).strip()));
      } catch (BlindrelayException | IllegalArgumentException e) {
        Log.warn(file + " is damaged: " + e.getMessage());
      }
    }
    return records;
  }

  @Override
  public void keep(Item erasure) {
    try {
      Disk.write(
          folder.resolve(erasure.space().toString()).resolve(erasure.id().toString()),
          Base64.getEncoder().encodeToString(erasure.encoded()) + "\n");
      spaces.add(erasure.space());
    } catch (BlindrelayException e) {
      Log.warn("an erasure is only in the store, so back this node up soon: " + e.getMessage());
    }
  }
}
