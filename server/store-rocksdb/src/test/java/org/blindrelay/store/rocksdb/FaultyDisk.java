package org.blindrelay.store.rocksdb;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** A disk under a store's segments that can lose its power, fill up or have a bad sector. */
final class FaultyDisk implements DiskFile.Opener {
  static final int PAGE = 4096;

  /** Of each file that was written, the lowest offset written since its last fsync. */
  private final Map<Path, Long> dirtyFrom = new HashMap<>();

  /** Writes and fsyncs fail once there have been so many more. */
  volatile int stepsLeft = Integer.MAX_VALUE;

  volatile long freeBytes = Long.MAX_VALUE;
  volatile Path badFile;
  volatile long badOffset;
  volatile Runnable afterSync = () -> {};
  volatile int syncs;

  /** Reads, writes and fsyncs are counted together, and so many in a row fail from one on. */
  long calls;

  long firstFailingCall;
  int failingCalls;
  boolean failsByError;

  RocksEngine engine(Path dir, int segmentBytes) {
    return new RocksEngine(
        dir, new RocksEngine.Surroundings(this, () -> freeBytes, segmentBytes, 0));
  }

  static List<Path> files(Path dir, String... endings) throws IOException {
    try (Stream<Path> files = Files.walk(dir)) {
      return files
          .filter(file -> Stream.of(endings).anyMatch(file.toString()::endsWith))
          .sorted()
          .toList();
    }
  }

  static void flipABit(Path path, long at) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    bytes[(int) at] ^= 1;
    Files.write(path, bytes);
  }

  /** Of what was not fsynced, some pages are zeros, and the end may be gone. */
  synchronized void loseUnsynced(Random random) throws IOException {
    for (Map.Entry<Path, Long> dirty : dirtyFrom.entrySet()) {
      if (Files.exists(dirty.getKey())) {
        try (RandomAccessFile file = new RandomAccessFile(dirty.getKey().toFile(), "rw")) {
          long from = dirty.getValue();
          for (long at = from; at < file.length(); at += PAGE) {
            if (random.nextInt(4) == 0) {
              file.seek(at);
              file.write(new byte[PAGE]);
            }
          }
          file.setLength(random.nextLong(from, file.length() + 1));
        }
      }
    }
    dirtyFrom.clear();
  }

  private synchronized void count() throws IOException {
    long late = calls++ - firstFailingCall;
    if (late >= 0 && late < failingCalls) {
      if (failsByError) {
        throw new OutOfMemoryError("of the test");
      }
      throw new IOException("Input/output error");
    }
  }

  private synchronized void step() throws IOException {
    count();
    if (stepsLeft == 0) {
      throw new IOException("Input/output error");
    }
    stepsLeft--;
  }

  @Override
  public DiskFile open(Path path, OpenOption... options) throws IOException {
    return new DiskFile(path, options) {
      @Override
      ByteBuffer read(ByteBuffer into, long offset) throws IOException {
        count();
        if (path.equals(badFile)
            && offset < badOffset + PAGE
            && offset + into.remaining() > badOffset) {
          throw new IOException("Input/output error");
        }
        return super.read(into, offset);
      }

      @Override
      void write(ByteBuffer bytes, long offset) throws IOException {
        synchronized (FaultyDisk.this) {
          step();
          dirtyFrom.merge(path, offset, Math::min);
          if (bytes.remaining() > freeBytes) {
            super.write(bytes.limit((int) freeBytes), offset);
            throw new IOException("No space left on device");
          }
          super.write(bytes, offset);
        }
      }

      @Override
      void sync() throws IOException {
        synchronized (FaultyDisk.this) {
          step();
          dirtyFrom.remove(path);
          syncs++;
          afterSync.run();
        }
      }
    };
  }
}
