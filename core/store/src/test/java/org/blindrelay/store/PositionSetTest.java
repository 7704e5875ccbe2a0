package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PositionSetTest {
  @Test
  void agreesWithAPlainSetThroughItsEncoding() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      PositionSet set = new PositionSet();
      TreeSet<Long> model = new TreeSet<>();
      for (int merges = random.nextInt(8); merges > 0; merges--) {
        PositionSet more = new PositionSet();
        random.longs(random.nextInt(30), 1, 60).peek(model::add).forEach(more::add);
        set.addAll(more);
      }
      PositionSet read = ReadMark.decode(new ReadMark(Cursor.START, set).encode()).listed();
      long last = random.nextInt(70);

      assertThat(read.toList()).containsExactlyElementsOf(model);
      assertThat(read.size()).isEqualTo(model.size());
      assertThat(read.contains(last)).isEqualTo(model.contains(last));
      assertThat(PositionSet.upTo(last, read).toList())
          .isEqualTo(
              LongStream.rangeClosed(1, last).boxed().filter(p -> !model.contains(p)).toList());
    }
  }

  @Test
  void aWholeLogTakesAFewBytes() {
    PositionSet all = PositionSet.upTo(30_000_000, new PositionSet());
    assertThat(new ReadMark(Cursor.START, all).encode().length - ReadMark.start().encode().length)
        .isEqualTo(5);
  }
}
