package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.junit.jupiter.api.Test;

class TopicIndexTest {
  private final Random random = new Random(1);
  private final List<Topic> topics = new ArrayList<>(List.of(Topic.ACCESS));
  private final Map<Long, List<Topic>> items = new HashMap<>();
  private final Engine lateRows = new MemoryEngine();
  private final Engine eagerRows = new MemoryEngine();
  private final TopicIndex eager = open(eagerRows, false);
  private TopicIndex late = open(lateRows, true);

  TopicIndexTest() {
    for (int i = 0; i < 300; i++) {
      byte[] bytes = new byte[Topic.BYTES];
      random.nextBytes(bytes);
      topics.add(Topic.fromBytes(bytes));
    }
  }

  private static TopicIndex open(Engine engine, boolean putsOff) {
    return new TopicIndex(new Store(engine, 0).space(Hash.ZERO), engine, putsOff);
  }

  private Topic any() {
    return topics.get(random.nextInt(topics.size()));
  }

  private void add(long position, int most) {
    List<Topic> some =
        items.computeIfAbsent(
            position, unused -> Stream.generate(this::any).limit(most).distinct().toList());
    Batch lateBatch = new Batch();
    late.add(lateBatch, some, position);
    lateRows.write(lateBatch);
    Batch eagerBatch = new Batch();
    eager.add(eagerBatch, some, position);
    eagerRows.write(eagerBatch);
  }

  private static int rows(Engine engine) {
    int[] rows = {0};
    engine.scan(Engine.Table.INDEX, new byte[1], (key, value) -> ++rows[0] > 0);
    return rows[0];
  }

  @Test
  void anIndexThatPutsOffItsRowsAnswersAsOneThatDoesNot() {
    long end = 0;
    for (int round = 0; round < 60; round++) {
      for (int i = random.nextInt(random.nextBoolean() ? 3 : 300); i >= 0; i--) {
        add(++end, 1 + random.nextInt(40));
      }
      add(1 + random.nextLong(end), 5); // As when an item is mended.
      late = random.nextInt(5) == 0 ? open(lateRows, true) : late;
      for (int i = random.nextInt(5); i >= 0; i--) {
        Topic topic = random.nextInt(5) == 0 ? Topic.ACCESS : any();
        long after = random.nextBoolean() ? 0 : random.nextLong(end);
        int limit = random.nextBoolean() ? Integer.MAX_VALUE : 1 + random.nextInt(20);
        assertThat(late.positions(topic, after, limit))
            .isEqualTo(eager.positions(topic, after, limit));
      }
    }
    assertThat(late.topics(new byte[0], 1000)).isEqualTo(eager.topics(new byte[0], 1000));
    assertThat(rows(lateRows)).isEqualTo(rows(eagerRows));
  }

  @Test
  void sharedRowsAnswerAsSingleOnesThroughReopeningsMendsAndMoves() {
    topics.subList(8, topics.size()).clear();
    Engine sharedRows = new MemoryEngine();
    TopicIndex shared = open(sharedRows, false);
    for (long end = 1; end <= 2000; end++) {
      add(end, 3);
      Batch batch = new Batch();
      shared.append(batch, items.get(end), end);
      sharedRows.write(batch);
      long old = Math.max(1, end - random.nextInt(80));
      batch = new Batch();
      if (end % 13 == 0) {
        shared.add(batch, items.get(old), old);
      } else if (end % 97 == 0) {
        Map<Long, Long> swap = Map.of(old - 1, end, end, old - 1);
        items.put(end, items.put(old - 1, items.get(end)));
        Batch single = new Batch();
        eager.move(single, swap);
        eagerRows.write(single);
        shared.move(batch, swap);
      }
      sharedRows.write(batch);
      shared = end % 151 == 0 ? open(sharedRows, false) : shared;
      Topic topic = any();
      int limit = random.nextBoolean() ? Integer.MAX_VALUE : 1 + random.nextInt(20);
      assertThat(shared.positions(topic, old - 1, limit))
          .isEqualTo(eager.positions(topic, old - 1, limit));
    }
    assertThat(rows(sharedRows)).isLessThan(rows(eagerRows) * 2 / 3);
  }

  @Test
  void theLackOfNewRecordsIsRememberedUntilOneIsAddedOrMoved() {
    Batch first = new Batch();
    eager.append(first, List.of(Topic.ACCESS), 2);
    assertThat(eager.positions(Topic.ACCESS, 1, 9)).isEmpty();
    eagerRows.write(first);
    assertThat(eager.positions(Topic.ACCESS, 1, 9)).containsExactly(2L);
    assertThat(eager.positions(Topic.ACCESS, 2, 9)).isEmpty();

    Batch move = new Batch();
    eager.move(move, Map.of(2L, 5L));
    eagerRows.write(move);
    assertThat(eager.positions(Topic.ACCESS, 2, 9)).containsExactly(5L);

    Batch unseen = new Batch();
    open(eagerRows, false).add(unseen, List.of(Topic.ACCESS), 7);
    eagerRows.write(unseen);
    assertThat(eager.positions(Topic.ACCESS, 5, 9)).as("it does not search").isEmpty();
    eager.add(new Batch(), List.of(Topic.ACCESS), 7);
    assertThat(eager.positions(Topic.ACCESS, 5, 9)).containsExactly(7L);
  }

  @Test
  void aBundleCostsOneRowUntilADocumentIsAskedForAndThenABoundedShare() {
    topics.remove(Topic.ACCESS);
    for (int position = 1; position <= 500; position++) {
      add(position, 30);
    }
    late.positions(Topic.ACCESS, 0, 1);
    assertThat(rows(lateRows)).isEqualTo(500);
    late.positions(any(), 0, 1);
    assertThat(rows(lateRows)).isBetween(1000, 2000);
  }
}
