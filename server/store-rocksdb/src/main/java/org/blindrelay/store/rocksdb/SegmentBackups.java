package org.blindrelay.store.rocksdb;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The segments of a store's backups. Each is copied once, and named {@code NAME_SIZE_CHECKSUM}.
 * Each backup has a list of those names, whose own name ends in its checksum likewise.
 */
final class SegmentBackups {
  /** Begins the name of a list whose segments were copied with a damaged body. */
  private static final String FLAWED = "flawed-";

  private final Path folder;

  SegmentBackups(Path folder) {
    this.folder = folder;
  }

  /** The name that a true copy of each segment would have, as the segment reads now. */
  static Map<Segment, String> namesFor(Path segments, long bytesPerSecond) throws IOException {
    Map<Segment, String> names = new LinkedHashMap<>();
    for (Segment segment : Segment.list(segments)) {
      names.put(segment, nameOf(segment, PacedFiles.checksum(segment.path(), bytesPerSecond)));
    }
    return names;
  }

  private static String nameOf(Segment segment, int checksum) throws IOException {
    return segment.name() + "_" + Files.size(segment.path()) + "_" + Integer.toHexString(checksum);
  }

  /**
   * Copies the segments that are not here under those names, or have rotted here, and returns the
   * name of a list of them all. It is flawed too if a segment has read differently since.
   */
  String add(Map<Segment, String> names, boolean wereSound, long bytesPerSecond)
      throws IOException {
    DiskFile.sync(Files.createDirectories(folder).resolve(".."));
    Map<String, String> earlier = wereSound ? Map.of() : inSoundLists();
    Path partial = folder.resolve("partial");
    List<String> list = new ArrayList<>();
    for (Map.Entry<Segment, String> each : names.entrySet()) {
      String name = earlier.getOrDefault(stemOf(each.getValue()), each.getValue());
      if (!isSound(name, bytesPerSecond)) {
        try {
          name =
              nameOf(each.getKey(), PacedFiles.copy(each.getKey().path(), partial, bytesPerSecond));
          Files.move(partial, folder.resolve(name), ATOMIC_MOVE);
        } finally {
          Files.deleteIfExists(partial); // It may have filled the disk.
        }
      }
      list.add(name);
    }
    boolean sound = wereSound && list.equals(List.copyOf(names.values()));
    byte[] text = String.join("\n", list).getBytes(StandardCharsets.US_ASCII);
    String name =
        (sound ? "" : FLAWED)
            + UUID.randomUUID()
            + ".list_"
            + Integer.toHexString(Frame.checksum(text));
    DiskFile.sync(Files.write(folder.resolve(name), text));
    DiskFile.sync(folder);
    return name;
  }

  /** By their stems. Such a copy is better than a segment that may have rotted since. */
  private Map<String, String> inSoundLists() throws IOException {
    Map<String, String> byStem = new HashMap<>();
    for (String list : names()) {
      if (list.contains(".list_") && !isFlawed(list) && isComplete(list)) {
        read(list).forEach(name -> byStem.put(stemOf(name), name));
      }
    }
    return byStem;
  }

  private static String stemOf(String name) {
    return name.substring(0, name.lastIndexOf('_'));
  }

  static boolean isFlawed(String list) {
    return list.startsWith(FLAWED);
  }

  /** Whether a list can be read, and each of its segments is here at its full length. */
  boolean isComplete(String list) {
    try {
      for (String name : read(list)) {
        if (!name.contains("_" + Files.size(folder.resolve(name)) + "_")) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private boolean isSound(String name, long bytesPerSecond) {
    try {
      check(name, Integer.toHexString(PacedFiles.checksum(folder.resolve(name), bytesPerSecond)));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  void restore(String list, Path segments) throws IOException {
    Files.createDirectories(segments);
    for (String name : read(list)) {
      Path target = segments.resolve(name.substring(0, name.indexOf('_')));
      check(name, Integer.toHexString(PacedFiles.copy(folder.resolve(name), target, 0)));
    }
    DiskFile.sync(segments);
  }

  /** The size of a list's segments. Zero if it is damaged, which only a restore must mind. */
  long bytes(String list) {
    try {
      return read(list).stream().mapToLong(name -> folder.resolve(name).toFile().length()).sum();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Deletes all but these lists and their segments. */
  void keepOnly(List<String> lists) throws IOException {
    Set<String> kept = new HashSet<>(lists);
    for (String list : lists) {
      try {
        kept.addAll(read(list));
      } catch (IOException e) {
        return; // It may need any of them, until its backup is deleted in its turn.
      }
    }
    for (String name : names()) {
      if (!kept.contains(name)) {
        Files.delete(folder.resolve(name));
      }
    }
  }

  private List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> String.valueOf(file.getFileName())).toList();
    }
  }

  private List<String> read(String list) throws IOException {
    byte[] text = Files.readAllBytes(folder.resolve(list));
    check(list, Integer.toHexString(Frame.checksum(text)));
    return new String(text, StandardCharsets.US_ASCII).lines().toList();
  }

  private static void check(String name, String checksum) throws IOException {
    if (!name.endsWith("_" + checksum)) {
      throw new IOException(name + " fails its checksum");
    }
  }
}
