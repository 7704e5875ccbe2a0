package org.blindrelay.store.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;

/** Numbered batches of a row and a body, which can be checked from their numbers. */
final class Numbered {
  static final int BODY_BYTES = 2000;
  static final int MAX = 400;

  private Numbered() {}

  static byte[] key(int number) {
    return ByteBuffer.allocate(4).putInt(number).array();
  }

  static byte[] body(int number) {
    byte[] body = new byte[BODY_BYTES];
    new Random(number).nextBytes(body);
    return body;
  }

  static Batch batch(int number) {
    return new Batch().put(INDEX, key(number), key(number)).put(BODIES, key(number), body(number));
  }

  static void put(Engine engine, int from, int to) {
    IntStream.range(from, to).forEach(i -> engine.write(batch(i)));
    engine.sync();
  }

  static void deleteBodies(Engine engine, IntStream numbers) {
    numbers.forEach(i -> engine.write(new Batch().delete(BODIES, key(i))));
  }

  static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  static List<Integer> rows(Engine engine) {
    return range(0, MAX).stream().filter(i -> engine.get(INDEX, key(i)) != null).toList();
  }

  /** Fails if any is wrong or damaged. */
  static List<Integer> bodies(Engine engine) {
    List<Integer> present =
        range(0, MAX).stream().filter(i -> engine.get(BODIES, key(i)) != null).toList();
    present.forEach(i -> assertThat(engine.get(BODIES, key(i))).isEqualTo(body(i)));
    return present;
  }

  static List<Integer> damaged(Engine engine) {
    return range(0, MAX).stream().filter(i -> isDamaged(engine, i)).toList();
  }

  private static boolean isDamaged(Engine engine, int number) {
    try {
      engine.get(BODIES, key(number));
      return false;
    } catch (DamagedException e) {
      return true;
    }
  }
}
