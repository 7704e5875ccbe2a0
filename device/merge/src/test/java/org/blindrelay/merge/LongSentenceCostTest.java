package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;

class LongSentenceCostTest {
  @Test
  void reviewingATextWithoutSentenceEndsGrowsWithItsMerges() {
    assertThat(questionsForSnapshot(400)).isLessThan(6 * questionsForSnapshot(100));
  }

  // text-1
  @Test
  void aMergeOfTwentyAuthorsCostsNoMoreInALongerText() {
    assertThat(questionsPerTurn(300)).isLessThan(3 * questionsPerTurn(100) / 2);
  }

  private static long questionsPerTurn(int turns) {
    Document replayed = Device.replay(ManyAuthors.changes(ManyAuthors.Shape.LONG_SENTENCES, turns));
    long before = replayed.history.questions();
    replayed.snapshot();
    return (replayed.history.questions() - before) / turns;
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
