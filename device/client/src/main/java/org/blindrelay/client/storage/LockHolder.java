package org.blindrelay.client.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Arrays;

/** Names the process that holds a lock file, and asks {@code /proc} what has become of it. */
final class LockHolder {
  private static final Path PROCESSES = Paths.get("/proc");

  enum State {
    GONE,
    THERE,
    /** It ran in another container, or on a system without {@code /proc}. */
    OUT_OF_SIGHT
  }

  private LockHolder() {}

  static String thisProcess() {
    return link("self") + " " + link("self/ns/pid");
  }

  static State of(String name, Path file) {
    String[] parts = name.split(" ", -1);
    if (name.isEmpty()) {
      return State.GONE;
    } else if (parts.length != 2
        || !parts[0].matches("[0-9]+")
        || !parts[1].equals(link("self/ns/pid"))) {
      return State.OUT_OF_SIGHT;
    }
    File process = PROCESSES.resolve(parts[0]).toFile();
    if (name.equals(thisProcess()) || !process.exists()) {
      return State.GONE;
    }
    File[] descriptors = new File(process, "fd").listFiles();
    if (descriptors == null) {
      return State.OUT_OF_SIGHT;
    }
    return Arrays.stream(descriptors).anyMatch(one -> leadsTo(one, file))
        ? State.THERE
        : State.GONE;
  }

  private static boolean leadsTo(File descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor.toPath(), file);
    } catch (IOException closed) {
      return false;
    }
  }

  private static String link(String name) {
    try {
      return Files.readSymbolicLink(PROCESSES.resolve(name)).toString();
    } catch (IOException none) {
      return "?";
    }
  }
}
