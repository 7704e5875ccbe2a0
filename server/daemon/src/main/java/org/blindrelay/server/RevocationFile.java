package org.blindrelay.server;

import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.host.RevocationCopy;
import org.jspecify.annotations.Nullable;

/** The revocation list beside a node's store, one entry a line. It is in no backup. */
record RevocationFile(NodeDirectory node, boolean mayBeOld) implements RevocationCopy {
  private static final String END = "end";

  private Path file() {
    return node.path().resolve("revocations");
  }

  @Override
  public @Nullable List<byte[]> read() {
    try {
      List<String> lines = Files.exists(file()) ? Disk.read(file()).lines().toList() : List.of();
      int end = lines.indexOf(END);
      return end < 0 ? null : lines.stream().limit(end).map(Base64.getDecoder()::decode).toList();
    } catch (BlindrelayException | IllegalArgumentException e) {
      Log.warn(file() + " is damaged, and will be written again: " + e.getMessage());
      return null;
    }
  }

  @Override
  public void write(List<byte[]> entries) {
    try {
      Disk.write(
          file(),
          entries.stream()
              .map(entry -> Base64.getEncoder().encodeToString(entry) + "\n")
              .collect(joining("", "", END + "\n")));
    } catch (BlindrelayException e) {
      Log.warn(String.valueOf(e.getMessage()));
      Disk.deleteTree(file());
    }
  }
}
