package org.blindrelay.server.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.blindrelay.server.Disk;

/**
 * A node's {@code data/}, and the other stores that come from it or take its place. They need its
 * file system, for hard links and renaming. So they lie beside it, or inside if it is a link or a
 * mount.
 */
public record StoreFolder(Path path) {
  private static final String INSIDE = "aside";
  private static final Set<String> NOT_THE_STORES = Set.of(INSIDE, "lost+found");

  /** Without this file, the others are not opened as a store. */
  private static final String KEYSTONE = "CURRENT";

  /** Not the folder that version 0.1 used, which would back it up without its segments. */
  public Path checkpoint() {
    return aside("checkpoint");
  }

  /** Where a node may have put its checkpoint. One of version 0.2 always puts it beside. */
  public List<Path> checkpoints() {
    return List.of(checkpoint(), beside("checkpoint"));
  }

  /** It is asked twice a second, and finding out whether the store is a mount costs far more. */
  public boolean hasCheckpoint() {
    return Stream.of(inside("checkpoint"), beside("checkpoint")).anyMatch(Files::exists)
        && checkpoints().stream().anyMatch(Files::exists);
  }

  /** Where a restore makes its store. */
  public Path partial() {
    return aside("partial");
  }

  public Path damaged() {
    return aside("damaged");
  }

  private Path aside(String name) {
    return isApart() ? inside(name) : beside(name);
  }

  private Path inside(String name) {
    return path.resolve(INSIDE).resolve(name);
  }

  private Path beside(String name) {
    return path.resolveSibling("data." + name);
  }

  private boolean isApart() {
    return Files.isSymbolicLink(path)
        || (Files.exists(path) && Disk.attempt("find", path, this::isMount));
  }

  /**
   * A bind mount from the same disk has its parent's file store. But Linux refuses to rename across
   * any mount before it looks for the file, so renaming one that does not exist tells.
   */
  private boolean isMount() throws IOException {
    String absent = UUID.randomUUID().toString();
    try {
      Files.move(path.resolve(absent), path.resolveSibling(absent), ATOMIC_MOVE);
      return false;
    } catch (AtomicMoveNotSupportedException acrossMounts) {
      return true;
    } catch (FileSystemException noSuchFile) {
      return !Files.getFileStore(path).equals(Files.getFileStore(path.resolve("..")));
    }
  }

  /** Not if it cannot be read, or is a link to a disk that is absent. */
  public boolean isEmpty() {
    String[] names = path.toFile().list();
    return names == null
        ? Files.notExists(path, NOFOLLOW_LINKS)
        : NOT_THE_STORES.containsAll(List.of(names));
  }

  /** Whether it cannot be read, or is a link to a disk that is absent. */
  public boolean isOutOfReach() {
    return path.toFile().list() == null && !Files.notExists(path, NOFOLLOW_LINKS);
  }

  /** The size of the store's files. One that has just been deleted counts as empty. */
  public long bytes() {
    return entries(path).map(Path::toFile).mapToLong(StoreFolder::bytesOf).sum();
  }

  private static long bytesOf(File file) {
    File[] inside = file.listFiles();
    return inside == null
        ? file.length()
        : Arrays.stream(inside).mapToLong(StoreFolder::bytesOf).sum();
  }

  /** Deletes what an interrupted restore has left, even if it had begun to move in. */
  public void clearPartial() {
    if (isApart() && Files.exists(partial().resolve("moving")) && !exists()) {
      entries(path).forEach(Disk::deleteTree);
    }
    Disk.deleteTree(partial());
  }

  public boolean exists() {
    return Files.exists(path.resolve(KEYSTONE));
  }

  /** Makes {@link #partial} the store, which must be empty. */
  public void moveIn() {
    if (isApart()) {
      List<Path> entries = entries(partial()).toList();
      Disk.write(partial().resolve("moving"), "");
      entries.forEach(entry -> move(entry, path.resolve(entry.getFileName())));
    } else {
      move(partial(), path);
    }
  }

  /** Makes the store {@link #damaged}, and leaves none. */
  public void moveOut() {
    Path target = damaged();
    if (isApart()) {
      Disk.createFolder(target);
      entries(path)
          .sorted(keystoneLast().reversed())
          .forEach(entry -> move(entry, target.resolve(entry.getFileName())));
    } else {
      move(path, target);
    }
  }

  private static Stream<Path> entries(Path folder) {
    String[] names = folder.toFile().list();
    return Arrays.stream(names == null ? new String[0] : names)
        .filter(name -> !NOT_THE_STORES.contains(name))
        .map(folder::resolve)
        .sorted(keystoneLast());
  }

  private static Comparator<Path> keystoneLast() {
    return Comparator.comparing(file -> file.endsWith(KEYSTONE));
  }

  private static void move(Path from, Path to) {
    Disk.attempt("replace", to, () -> Files.move(from, to, ATOMIC_MOVE));
    Disk.sync(requireNonNull(to.toAbsolutePath().getParent()));
  }
}
