package org.blindrelay.fleet.trial;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.rocksdb.RocksEngine;

/**
 * Writes rows shaped like the store's, reopens, and reads bodies back and compares them. Arguments:
 * an empty folder, "blobs", "segment" or "log", bodies, their mean size, and bodies for each sync.
 */
public final class SegmentTrial {
  private static final int SPACES = 7000;
  private static final int READ_BYTES = 500 << 20;

  private final byte[] noise = new byte[1 << 20];
  private final String kind;
  private final int meanBytes;
  private final int perSync;

  private SegmentTrial(String[] args) {
    new Random(1).nextBytes(noise);
    kind = args[1];
    meanBytes = Integer.parseInt(args[3]);
    perSync = Integer.parseInt(args[4]);
  }

  public static void main(String[] args) throws IOException {
    Path dir = Path.of(args[0]);
    RocksEngine.open(dir.resolve("library")).close();
    SegmentTrial trial = new SegmentTrial(args);
    int count = Integer.parseInt(args[2]);
    trial.run(dir.resolve("warm-up"), count / 10);
    System.out.println(trial.run(dir.resolve("store"), count));
    Disk.deleteTree(dir);
  }

  private Engine open(Path dir) {
    return switch (kind) {
      case "blobs" -> RocksEngine.open(dir);
      case "segment" -> new SegmentEngine(dir);
      case "log" -> new SegmentLogEngine(dir);
      default -> throw new IllegalArgumentException(kind);
    };
  }

  private String run(Path dir, int count) throws IOException {
    byte[][] keys = new byte[count][];
    long cpu = cpuNanos();
    long written = writtenBytes();
    long[] syncNanos = new long[count / perSync];
    long bodyBytes;
    try (Engine engine = open(dir)) {
      bodyBytes = fill(engine, keys, syncNanos);
    }
    double writeMicros = (cpuNanos() - cpu) / 1e3 / count;
    cpu = cpuNanos();
    try (Engine engine = open(dir)) {
      long openMillis = (cpuNanos() - cpu) / 1_000_000;
      written = writtenBytes() - written;
      int reads = Math.min(200_000, READ_BYTES / meanBytes);
      Random random = new Random(2);
      cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < reads; i++) {
        check(engine, keys, random.nextInt(count));
      }
      double readMicros =
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / 1e3 / reads;
      for (int i = 0; i < count; i++) {
        check(engine, keys, i);
      }
      long disk = Disk.tree(dir).stream().mapToLong(file -> file.toFile().length()).sum();
      Arrays.sort(syncNanos);
      return String.format(
          Locale.ROOT,
          "%s size=%d write_us=%.1f read_us=%.1f open_cpu_ms=%d sync_p50_us=%d bodies_mb=%.0f written_mb=%.0f disk_mb=%.1f",
          kind,
          meanBytes,
          writeMicros,
          readMicros,
          openMillis,
          syncNanos[syncNanos.length / 2] / 1000,
          bodyBytes / 1e6,
          written / 1e6,
          disk / 1e6);
    }
  }

  private long fill(Engine engine, byte[][] keys, long[] syncNanos) {
    Random random = new Random(3);
    int[] ends = new int[SPACES];
    long total = 0;
    int space = 0;
    for (int i = 0; i < keys.length; i++) {
      space = i % 4 == 0 ? random.nextInt(SPACES) : space;
      int position = ++ends[space];
      Hash id = Domain.PART.begin().varint(i).hash();
      byte[] idKey = key('I', space).id(id).toBytes();
      if (engine.get(INDEX, idKey) != null) {
        throw new IllegalStateException("a row appeared from nowhere");
      }
      byte[] body = body(i);
      total += body.length;
      keys[i] = key('L', space).fixed(position, 5).toBytes();
      engine.write(
          new Batch()
              .put(INDEX, keys[i], new Encoder().id(id).id(id).varint(body.length).u8(0).toBytes())
              .put(
                  INDEX,
                  key('S', space).raw(noise, space, 30).toBytes(),
                  new Encoder().varint(position).id(id).toBytes())
              .put(
                  INDEX,
                  key('T', space).raw(id.toBytes(), 0, 16).fixed(position, 5).toBytes(),
                  new byte[0])
              .put(INDEX, idKey, new Encoder().varint(position).toBytes())
              .put(BODIES, keys[i], body));
      if ((i + 1) % perSync == 0) {
        long start = System.nanoTime();
        engine.sync();
        syncNanos[i / perSync] = System.nanoTime() - start;
      }
    }
    engine.sync();
    return total;
  }

  private void check(Engine engine, byte[][] keys, int number) {
    if (!Arrays.equals(engine.get(BODIES, keys[number]), body(number))) {
      throw new IllegalStateException("body " + number + " is wrong");
    }
  }

  private byte[] body(int number) {
    SplittableRandom random = new SplittableRandom(number);
    int from = random.nextInt(noise.length / 2);
    return Arrays.copyOfRange(
        noise, from, from + meanBytes * 3 / 4 + random.nextInt(meanBytes / 2));
  }

  private static Encoder key(char row, int space) {
    return new Encoder(80).fixed(0, 2).u8(row).varint(space);
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static long writtenBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("wchar: "))
        .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
        .sum();
  }
}
