package org.blindrelay.store;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Unpacks an engine's native library once, into the user's cache. Left to themselves, both engines
 * unpack a new copy into the temporary folder at every start, and a killed process never removes
 * it.
 */
public final class NativeLibraries {
  private NativeLibraries() {}

  /**
   * Returns the folder that holds the library, or nothing if this user has no cache that it may
   * write and execute in.
   *
   * @param release names the library and its version
   * @param resource opens the library in its jar, or gives null; called only if it is not cached
   */
  public static Optional<Path> folder(
      String release, String fileName, Supplier<InputStream> resource) {
    String configured = System.getenv("XDG_CACHE_HOME");
    Path cache =
        configured == null
            ? Paths.get(System.getProperty("user.home"), ".cache")
            : Paths.get(configured);
    Path folder = cache.resolve("blindrelay/" + release + "-" + System.getProperty("os.arch"));
    Path library = folder.resolve(fileName);
    boolean ready = folder.isAbsolute() && (Files.exists(library) || unpack(resource, library));
    return ready && mayExecute(library) ? Optional.of(folder) : Optional.empty();
  }

  /** Not on a file system that is mounted noexec, where loading it would fail. */
  private static boolean mayExecute(Path library) {
    return Files.isExecutable(library)
        || (library.toFile().setExecutable(true) && Files.isExecutable(library));
  }

  private static boolean unpack(Supplier<InputStream> resource, Path library) {
    try (InputStream in = resource.get()) {
      if (in == null) {
        return false;
      }
      Path partial = Files.createTempFile(Files.createDirectories(library.getParent()), "", "");
      try {
        Files.copy(in, partial, StandardCopyOption.REPLACE_EXISTING);
        try (FileOutputStream out = new FileOutputStream(partial.toFile(), true)) {
          out.getFD().sync();
        }
        Files.move(partial, library, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partial);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
