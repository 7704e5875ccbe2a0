package org.blindrelay.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.FileVisitor;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;

/** File operations whose failures name the file. */
public final class Disk {
  /** Work on files. */
  public interface Work<T> {
    T run() throws IOException;
  }

  private Disk() {}

  public static <T> T attempt(String verb, Path path, Work<T> work) {
    try {
      return work.run();
    } catch (NoSuchFileException e) {
      throw new BlindrelayException(e.getFile() + " does not exist; check the directory's name", e);
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot " + verb + " " + path + " (" + e + "); check its permissions and its disk", e);
    }
  }

  static UserPrincipal owner(Path path) {
    return attempt("find the owner of", path, () -> Files.getOwner(path));
  }

  /** The owner of the files that this process makes, who may have no name. */
  static UserPrincipal user() {
    Path folder = Path.of(System.getProperty("java.io.tmpdir"));
    Path probe = attempt("write in", folder, () -> Files.createTempFile(folder, "blindrelay", ""));
    try {
      return owner(probe);
    } finally {
      deleteTree(probe);
    }
  }

  public static String read(Path file) {
    return attempt("read", file, () -> Files.readString(file));
  }

  /** Replaces a file at once, whole and durably. Only its owner can read it. */
  public static void write(Path file, String text) {
    Path folder = requireNonNull(file.toAbsolutePath().getParent());
    createFolder(folder);
    attempt(
        "write",
        file,
        () -> {
          Path partial = Files.createTempFile(folder, ".", ".partial");
          return Files.move(Files.writeString(partial, text, WRITE, SYNC), file, ATOMIC_MOVE);
        });
    sync(folder);
  }

  /** Makes a folder and any that are missing above it, each durably. */
  public static void createFolder(Path folder) {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createFolder(parent);
      attempt("create", folder, () -> Files.createDirectories(folder));
      sync(parent);
    }
  }

  /** Takes a file's lock, if it is free. Closing the result releases it. */
  static Optional<FileChannel> tryLock(Path file) {
    return tryLock(file, false);
  }

  private static Optional<FileChannel> tryLock(Path file, boolean shared) {
    return Disk.attempt(
        "lock",
        file,
        () -> {
          FileChannel channel =
              shared ? FileChannel.open(file) : FileChannel.open(file, CREATE, WRITE);
          try {
            if (channel.tryLock(0, Long.MAX_VALUE, shared) != null) {
              return Optional.of(channel);
            }
          } catch (OverlappingFileLockException ignored) {
            // Another thread here has it.
          }
          channel.close();
          return Optional.empty();
        });
  }

  /** Whether another process has a file's lock. It shares a free one for a moment. */
  static boolean isLocked(Path file) {
    return Files.exists(file)
        && attempt(
            "unlock",
            file,
            () -> {
              try (FileChannel free = tryLock(file, true).orElse(null)) {
                return free == null;
              }
            });
  }

  /** Works under a file's lock, or says who has it. */
  static <T> T locked(Path file, String holder, Supplier<T> work) {
    return locked(file, false, holder, work);
  }

  /** The same for a reader, which needs no right to write. A missing file has had no writer. */
  static <T> T shared(Path file, String holder, Supplier<T> work) {
    return Files.notExists(file) ? work.get() : locked(file, true, holder, work);
  }

  private static <T> T locked(Path file, boolean shared, String holder, Supplier<T> work) {
    String busy = holder + " is running in " + file.getParent() + "; let it end, or stop it";
    return attempt(
        "unlock",
        file,
        () -> {
          try (FileChannel unused =
              tryLock(file, shared).orElseThrow(() -> new BlindrelayException(busy))) {
            return work.get();
          }
        });
  }

  /** Deletes a folder and all in it, if it exists. */
  public static void deleteTree(Path root) {
    List<Path> paths = tree(root).stream().sorted(Comparator.reverseOrder()).toList();
    paths.forEach(path -> attempt("delete", path, () -> Files.deleteIfExists(path)));
  }

  static void copyTree(Path from, Path to) {
    for (Path path : tree(from)) {
      attempt("copy", path, () -> Files.copy(path, to.resolve(from.relativize(path))));
    }
  }

  /** A folder and all in it. What does not exist, or goes while it is listed, is left out. */
  public static List<Path> tree(Path root) {
    List<Path> paths = new ArrayList<>();
    FileVisitor<Path> lister =
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            return visitFile(folder, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            paths.add(file);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        };
    if (Files.exists(root)) {
      attempt("list", root, () -> Files.walkFileTree(root, lister));
    }
    return paths;
  }

  /** Makes a file's content durable, or the creation and renaming of a folder's files. */
  public static void sync(Path path) {
    attempt(
        "sync",
        path,
        () -> {
          try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
            return path;
          }
        });
  }

  /** Deletes a file durably, if it is there. */
  public static void delete(Path file) {
    if (attempt("delete", file, () -> Files.deleteIfExists(file))) {
      sync(requireNonNull(file.toAbsolutePath().getParent()));
    }
  }

  /** Empty if there is no such file. Another process may delete it at any moment. */
  public static String readIfThere(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (NoSuchFileException absent) {
      return "";
    } catch (IOException e) {
      throw new BlindrelayException("cannot read " + file + " (" + e + ")", e);
    }
  }
}
