package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongSentenceCostTest {
  @Test
  void reviewingATextWithoutSentenceEndsGrowsWithItsMerges() {
    assertThat(questionsForSnapshot(400)).isLessThan(6 * questionsForSnapshot(100));
  }

  private static long questionsForSnapshot(int rounds) {
    List<Device> crew = Device.sharing(3, "{'t':'frame'}");
    Random random = new Random(1);
    for (int round = 0; round < rounds; round++) {
      for (Device author : crew) {
        author.edit(edit -> edit.splice("/t", random.nextInt(edit.length("/t")), 0, " sound"));
      }
      Device.syncAll(crew);
    }
    Document replayed = Device.replay(crew.get(0).log.values());
    long before = replayed.history.questions();
    Document reloaded = Device.reload(replayed);
    assertThat(reloaded.conflicts()).hasSize(1);
    return replayed.history.questions() - before;
  }
}
