package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.merge.WordLedger.Act;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random {@linkplain AtSeaStory stories}. {@code -Datsea.stories=N} and {@code
 * -Datsea.first=SEED} choose them.
 */
class AtSeaTest {
  private static final int[] ONCE_FAILED = {
    5045512, 5045781, 5059068, 5092531, 6011342, 31077382, 33020599, 36005228, 36005632, 36036937,
    36055573, 39032966, 39044635, 39045565, 39049900, 39060823, 39073040, 40003772, 43231747
  };

  @ParameterizedTest
  @CsvSource({"id, 0", "number, 0", "id, 1", "id, 3", "number, 3"})
  void nothingIsLostGarbledOrDoubledWithoutAConflict(String rowKey, int upgraded) {
    Stories stories =
        new Stories((seed, account) -> new AtSeaStory(seed, rowKey, upgraded, account));
    assertThat(stories.failures("atsea", 1000)).isEmpty();
    assertThat(stories.failures(IntStream.of(ONCE_FAILED))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'',lost", "'w2 w2 ',doubled", "'w2 2 ',garbled", "'w1 w2 ',returned"})
  void theJudgeNoticesEachKindOfFault(String shown, String fault) {
    WordLedger ledger = new WordLedger();
    Device device = new Device("alone");
    for (int i = 0; i < 2; i++) {
      Act act = new Act(false);
      WordLedger.View before = new WordLedger.View(device);
      act.change = device.commit(null, edit -> edit.set("/notes", ledger.newWord(act, "/notes")));
      ledger.add(act, device, before);
    }
    ledger.check(device.document.value(), List.of());
    JsonObject wrong = new JsonObject();
    wrong.addProperty("notes", shown);
    assertThatThrownBy(() -> ledger.check(wrong, List.of())).hasMessageStartingWith(fault);
  }

  @Test
  void aDoubledWordIsNoticedBeforeALaterChoiceCanExcuseIt() {
    WordLedger ledger = new WordLedger();
    JsonObject wrong = new JsonObject();
    wrong.addProperty("notes", ledger.newWord(new Act(false), "/notes").repeat(2));
    assertThatThrownBy(() -> ledger.show(wrong, List.of())).hasMessageStartingWith("doubled");
  }
}
