package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.blindrelay.format.BlindrelayException;

/**
 * The newest copy of a node's keys, map and settings, beside its backups. A list names each file
 * with its checksum; while one is being replaced, with both. Backups made before 0.3.0 have no
 * list.
 */
final class BackedUpFiles {
  private final Path folder;
  private final Path list;

  BackedUpFiles(Path folder) {
    this.folder = folder;
    this.list = folder.resolve("checksums");
  }

  boolean exist() {
    return Files.exists(folder.resolve(NodeDirectory.IDENTITY_FILE)) || Files.exists(list);
  }

  void copyFrom(Path node) {
    Map<String, String> files = readAll(node);
    if (Files.exists(list)) {
      List<String> both = new ArrayList<>(listedOrNone());
      both.addAll(lines(files).stream().filter(line -> Files.exists(fileOf(line))).toList());
      Disk.write(list, String.join("\n", both));
    }
    files.forEach((name, text) -> Disk.write(folder.resolve(name), text));
    Disk.write(list, lines(files).stream().collect(joining("\n", "", "\n")));
    for (Path file : jsonFiles(folder)) {
      if (!files.containsKey(nameOf(file))) {
        Disk.deleteTree(file);
      }
    }
  }

  /** Each file's text, by name. Throws if any is damaged. */
  Map<String, String> read() {
    if (!Files.exists(list)) {
      return readAll(folder);
    }
    List<String> listed = listedOrNone();
    Map<String, String> files = new TreeMap<>();
    listed.forEach(line -> files.put(nameOf(fileOf(line)), Disk.read(fileOf(line))));
    for (String line : lines(files)) {
      if (!listed.contains(line)) {
        throw new BlindrelayException(fileOf(line) + " fails its checksum; nothing was restored");
      }
    }
    if (!files.containsKey(NodeDirectory.IDENTITY_FILE)) {
      throw new BlindrelayException(
          "the list of the node's files is damaged, and nothing was restored; back up again, or"
              + (" delete " + list + " to take those files unchecked"));
    }
    return files;
  }

  private List<String> listedOrNone() {
    try {
      return Disk.read(list).lines().toList();
    } catch (BlindrelayException e) {
      return List.of();
    }
  }

  private Path fileOf(String line) {
    return folder.resolve(line.substring(line.indexOf(' ') + 1));
  }

  private static List<String> lines(Map<String, String> files) {
    List<String> lines = new ArrayList<>();
    files.forEach(
        (name, text) -> {
          CRC32C checksum = new CRC32C();
          checksum.update(text.getBytes(UTF_8));
          lines.add(Long.toHexString(checksum.getValue()) + " " + name);
        });
    return lines;
  }

  private static Map<String, String> readAll(Path folder) {
    Map<String, String> files = new TreeMap<>();
    jsonFiles(folder).forEach(file -> files.put(nameOf(file), Disk.read(file)));
    return files;
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }

  private static List<Path> jsonFiles(Path folder) {
    return Disk.attempt(
        "list",
        folder,
        () -> {
          try (var files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".json")).toList();
          }
        });
  }
}
