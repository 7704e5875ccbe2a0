package org.blindrelay.store;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.blindrelay.format.Encoder;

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
    return folder(cache, release, fileName, resource);
  }

  static Optional<Path> folder(
      Path cache, String release, String fileName, Supplier<InputStream> resource) {
    Path folder = cache.resolve("blindrelay/" + release + "-" + System.getProperty("os.arch"));
    Path library = folder.resolve(fileName);
    boolean ready = folder.isAbsolute() && (isWhole(library) || unpack(resource, library));
    return ready && mayExecute(library) ? Optional.of(folder) : Optional.empty();
  }

  /** Loading a damaged library would crash the JVM. */
  private static boolean isWhole(Path library) {
    try {
      return Arrays.equals(Files.readAllBytes(checksumFile(library)), checksum(library));
    } catch (IOException e) {
      return false;
    }
  }

  private static Path checksumFile(Path library) {
    return library.resolveSibling(library.getFileName() + ".crc");
  }

  private static byte[] checksum(Path file) throws IOException {
    CRC32 sum = new CRC32();
    try (InputStream in = new FileInputStream(file.toFile())) {
      byte[] buffer = new byte[64 << 10];
      for (int read; (read = in.read(buffer)) >= 0; ) {
        sum.update(buffer, 0, read);
      }
    }
    return new Encoder().fixed(sum.getValue(), Integer.BYTES).toBytes();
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
        byte[] checksum = checksum(partial);
        Files.move(partial, library, StandardCopyOption.ATOMIC_MOVE);
        Files.write(checksumFile(library), checksum);
      } finally {
        Files.deleteIfExists(partial);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
