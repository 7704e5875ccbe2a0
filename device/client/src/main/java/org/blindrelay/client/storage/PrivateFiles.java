package org.blindrelay.client.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Makes files and folders that only their owner can read, and that survive a power cut. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> OWNERS =
      PosixFilePermissions.fromString("rwx------");

  private PrivateFiles() {}

  /** Makes a folder and any above it that are missing. */
  static void createFolder(Path folder, boolean fsync) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null) {
      if (!Files.exists(parent)) {
        createFolder(parent, fsync);
      }
      Files.createDirectories(folder);
      if (fsync && Files.isReadable(parent)) {
        force(parent);
      }
    }
  }

  /** Writes a file that must not exist yet. Its folder is still to be forced. */
  public static void create(Path file, byte[] content, boolean fsync) throws IOException {
    closeToOthers(Files.createFile(file));
    Files.write(file, content);
    if (fsync) {
      force(file);
    }
  }

  /** Takes away all rights but the owner's, where the file system lets this user do that. */
  static void closeToOthers(Path path) throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(path, PosixFileAttributeView.class);
    if (view != null) {
      Set<PosixFilePermission> rights = view.readAttributes().permissions();
      if (rights.retainAll(OWNERS)) {
        try {
          view.setPermissions(rights);
        } catch (FileSystemException e) {
          // A memory stick has no modes, and a shared folder may be another user's.
        }
      }
    }
  }

  /** Makes a file's content durable, or the names in a folder. */
  public static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
