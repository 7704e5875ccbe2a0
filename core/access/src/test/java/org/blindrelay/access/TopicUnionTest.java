package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.blindrelay.format.Topic;
import org.junit.jupiter.api.Test;

class TopicUnionTest {
  /** The sets overlap, some are empty, and many topics have one hash code. */
  @Test
  void packedSetsAndTheirUnionAnswerAsPlainOnesDo() {
    Random random = new Random(1);
    List<Topic> all = new ArrayList<>();
    for (int n = 0; n < 400; n++) {
      byte[] bytes = new byte[Topic.BYTES];
      random.nextBytes(bytes);
      for (int at = 0; n % 4 == 0 && at < 8; at++) {
        bytes[at] = -1;
      }
      all.add(Topic.fromBytes(bytes));
    }
    TopicUnion union = new TopicUnion();
    SortedSet<Topic> expected = new TreeSet<>();
    for (int record = 0; record < 60; record++) {
      SortedSet<Topic> some = new TreeSet<>();
      random.ints(random.nextInt(20), 0, all.size()).forEach(n -> some.add(all.get(n)));
      PackedTopics packed = PackedTopics.of(some);
      union.include(packed);
      expected.addAll(some);

      assertThat(new ArrayList<>(packed)).isEqualTo(new ArrayList<>(some));
      assertThat(all).allMatch(topic -> packed.contains(topic) == some.contains(topic));
      assertThat(all).allMatch(topic -> union.contains(topic) == expected.contains(topic));
      assertThat(new ArrayList<>(union)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(union.size()).isEqualTo(expected.size());
    }
  }
}
