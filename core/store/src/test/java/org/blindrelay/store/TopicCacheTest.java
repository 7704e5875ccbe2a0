package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.junit.jupiter.api.Test;

class TopicCacheTest {
  @Test
  void anIndexThatIsAskedOftenAnswersLikeAFreshOneThroughAdditionsAndMoves() {
    Random random = new Random(1);
    Engine engine = new MemoryEngine();
    SpaceStore space = new Store(engine, 0).space(Hash.ZERO);
    TopicIndex busy = new TopicIndex(space, engine, false);
    for (long step = 1; step < 20_000; step++) {
      byte[] id = new byte[Topic.BYTES];
      id[0] = (byte) (1 + random.nextInt(100));
      Topic topic = Topic.fromBytes(id);
      Batch batch = new Batch();
      if (step % 7001 == 0) {
        busy.move(batch, Map.of(10L, 20L, 20L, 10L));
      } else if (step % 10 == 0) {
        busy.add(batch, List.of(topic), step);
      }
      engine.write(batch);
      long after = random.nextBoolean() ? 0 : random.nextInt((int) step) / 5 * 5;
      int limit = random.nextBoolean() ? 1 : Integer.MAX_VALUE;
      assertThat(busy.positions(topic, after, limit))
          .isEqualTo(new TopicIndex(space, engine, false).positions(topic, after, limit));
    }
  }
}
