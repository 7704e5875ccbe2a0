package org.blindrelay.client.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Names sync files until they are whole. Each writer locks its draft, so one that is not locked is
 * abandoned.
 */
final class Drafts {
  private static final String SUFFIX = ".partial";
  private static final String GLOB = "????????-????-????-????-????????????" + SUFFIX;

  /** This process's. Opening and closing one again would release its lock. */
  private static final Set<Path> OWN = ConcurrentHashMap.newKeySet();

  private Drafts() {}

  /** Deletes the abandoned drafts beside a file, and names a new one. */
  static synchronized Path beside(Path file) {
    try (DirectoryStream<Path> drafts = Files.newDirectoryStream(file.resolveSibling("."), GLOB)) {
      drafts.forEach(Drafts::deleteIfAbandoned);
    } catch (IOException | DirectoryIteratorException e) {
      // A folder that cannot be listed may still be written to.
    }
    // Another device may be writing the same name into a shared folder.
    Path draft = file.resolveSibling(UUID.randomUUID() + SUFFIX);
    OWN.add(draft.getFileName());
    return draft;
  }

  /** An empty one may be about to be locked. */
  private static void deleteIfAbandoned(Path draft) {
    if (!OWN.contains(draft.getFileName()) && Files.isRegularFile(draft, NOFOLLOW_LINKS)) {
      try (FileChannel channel = FileChannel.open(draft, WRITE)) {
        if (channel.size() > 0 && lock(channel)) {
          Files.delete(draft);
        }
      } catch (IOException e) {
        // It is another user's, or has just got its name.
      }
    }
  }

  /** Lasts until the channel is closed. Where there are no locks, no draft is ever deleted. */
  static boolean lock(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (IOException e) {
      return false;
    }
  }

  static void delete(Path draft) throws IOException {
    OWN.remove(draft.getFileName());
    Files.deleteIfExists(draft);
  }
}
