package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups, and the room of deleted bodies. */
class RocksUpkeepTest {
  private static final int BODY_BYTES = 20_000;

  @TempDir Path dir;
  private int checkpoints;

  private static byte[] key(int number) {
    return new byte[] {(byte) number};
  }

  private static byte[] body(int number) {
    byte[] body = new byte[BODY_BYTES];
    new Random(number).nextBytes(body);
    return body;
  }

  private static void put(Engine engine, int from, int to) {
    IntStream.range(from, to).forEach(i -> engine.write(new Batch().put(BODIES, key(i), body(i))));
    engine.sync();
  }

  private static List<Integer> soundKeys(Engine engine) {
    List<Integer> keys =
        IntStream.range(0, 128).filter(i -> engine.get(BODIES, key(i)) != null).boxed().toList();
    keys.forEach(i -> assertThat(engine.get(BODIES, key(i))).isEqualTo(body(i)));
    return keys;
  }

  private List<Path> blobs(String folder) throws IOException {
    try (Stream<Path> files = Files.walk(dir.resolve(folder))) {
      return files.filter(file -> file.toString().endsWith(".blob")).toList();
    }
  }

  private long bodiesInBlobs(String folder) throws IOException {
    return blobs(folder).stream().mapToLong(file -> file.toFile().length()).sum() / BODY_BYTES;
  }

  private RocksBackups backups() throws IOException {
    return new RocksBackups(Files.createDirectories(dir.resolve("backups")));
  }

  private int backUp(RocksEngine engine) throws IOException {
    Path checkpoint = dir.resolve("checkpoint-" + checkpoints++);
    engine.checkpoint(checkpoint);
    return backups().add(checkpoint, "label", 2, 0).id();
  }

  @Test
  void eachBackupAddsOnlyWhatIsNewAndRestoresItsOwnMoment() throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
      for (int i = 0; i < 3; i++) {
        put(engine, 10 * i, 10 * i + 10);
        backUp(engine);
      }
    }
    assertThat(backups().list()).extracting(RocksBackups.Backup::id).containsExactly(2, 3);
    assertThat(bodiesInBlobs("backups")).isEqualTo(30);
    backups().restore(2, dir.resolve("restored"));
    try (Engine restored = RocksEngine.open(dir.resolve("restored"))) {
      assertThat(soundKeys(restored)).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }
  }

  @Test
  void aDamagedBackupIsNotRestored() throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
      put(engine, 0, 3);
      backUp(engine);
    }
    Path blob = blobs("backups").get(0);
    byte[] bytes = Files.readAllBytes(blob);
    bytes[4000] ^= 1;
    Files.write(blob, bytes);
    assertThatThrownBy(() -> backups().restore(1, dir.resolve("restored")))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("cannot restore from");
  }

  @Test
  void theRoomOfDeletedBodiesIsFreedOnceItIsWorthARewrite() throws IOException {
    try (RocksEngine engine = RocksEngine.open(dir.resolve("data"))) {
      put(engine, 0, 100);
      engine.releaseRoom();
      engine.write(new Batch().delete(BODIES, key(0)));
      engine.releaseRoom();
      assertThat(bodiesInBlobs("data")).isEqualTo(100);

      IntStream.range(1, 60).forEach(i -> engine.write(new Batch().delete(BODIES, key(i))));
      engine.releaseRoom();
      assertThat(bodiesInBlobs("data")).isEqualTo(40);
      assertThat(soundKeys(engine)).isEqualTo(IntStream.range(60, 100).boxed().toList());

      IntStream.range(60, 90).forEach(i -> engine.write(new Batch().delete(BODIES, key(i))));
      engine.stopReleasingRoom();
      engine.releaseRoom();
      assertThat(bodiesInBlobs("data")).isEqualTo(40);
      put(engine, 0, 1);
      assertThat(soundKeys(engine)).hasSize(11);
    }
  }
}
