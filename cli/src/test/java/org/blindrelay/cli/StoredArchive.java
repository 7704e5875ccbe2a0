package org.blindrelay.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** What a real release wrote. The scripts beside the archives, in resources/stored, made them. */
final class StoredArchive {
  static final String PASSPHRASE = "stored formats";

  private static final Pattern STORED_PORT = Pattern.compile("(?<=127\\.0\\.0\\.1):\\d+(\\d)\"");

  private StoredArchive() {}

  /** Changes nothing but the ports in the cluster's folder. */
  static void unpack(String name, Path dir, int basePort) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(StoredArchive.class.getResourceAsStream("/stored/" + name + ".zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = dir.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(file);
        } else if (entry.getName().matches("c/.*\\.json")) {
          Files.writeString(
              file,
              STORED_PORT
                  .matcher(new String(zip.readAllBytes(), StandardCharsets.UTF_8))
                  .replaceAll(port -> ":" + (basePort + Integer.parseInt(port.group(1))) + "\""));
        } else {
          Files.copy(zip, file);
        }
      }
    }
  }
}
