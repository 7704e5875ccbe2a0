package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random {@linkplain FigureStory stories}. {@code -Dfigures.stories=N} and {@code
 * -Dfigures.first=SEED} choose them. A story that fails is shrunk and told.
 */
class FiguresTest {
  private static final int[] ONCE_FAILED = {
    71016715, 71020946, 71055066, 71087109, 72008564, 72029445, 72035628, 72047571, 72052883,
    72072138, 72085679, 73059624, 73066434, 74073889, 91057005, 91068313, 91075594, 91083284,
    91083633, 93008431, 93062625, 93082290, 95041752, 95047657, 98016489, 98064940, 102002720,
    102031361, 103037649, 104028365, 200005417, 201019324, 98070517, 99091251, 73042091, 73076986,
    74003090, 74096124, 97040074, 97070336, 98063140, 200041284, 200061717, 201038037, 201075567,
    201078329, 201043186, 106015354, 106019352, 106030918, 202220290, 99017964, 74097881, 202137480,
    204017780, 201084205, 202017367, 72082221, 75063704, 103026517, 103058939, 76007199, 202221976,
    107045717, 107099059
  };

  @ParameterizedTest
  @CsvSource({"id, 0", "k, 0", "id, 1", "id, 3", "k, 3"})
  void nothingIsLostGarbledOrDoubledWithoutAConflict(String rowKey, int upgraded) {
    Stories stories =
        new Stories((seed, account) -> new FigureStory(seed, rowKey, upgraded, account));
    assertThat(stories.failures("figures", 400)).isEmpty();
    assertThat(stories.failures(IntStream.of(ONCE_FAILED))).isEmpty();
  }

  /**
   * Two people write a sentence apart, and the judge is shown a false result without a conflict.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Sa 1/8.         | garbled
          Sa 3/4.         | stale
          Sa 1/4.         | lost
          ''              | lost
          Sa 1/4. Sa 3/8. | doubled
          """)
  void theJudgeNoticesEachKindOfFault(String shown, String fault) {
    List<Device> crew = Device.sharing(2, "{'tanks':[]}");
    CellLedger ledger = new CellLedger();
    write(crew.get(0), "Sa 3/4.", ledger);
    Device.syncAll(crew);
    write(crew.get(0), "Sa 1/4.", ledger);
    write(crew.get(1), "Sa 3/8.", ledger);
    Device.syncAll(crew);
    Document wrong = Device.sharing(1, "{'tanks':[],'note':'" + shown + "'}").get(0).document;

    assertThatThrownBy(() -> ledger.check(crew.get(0), new CellView(wrong, List.of(), "id")))
        .hasMessage(fault + ": /note/Sa");
  }

  @Test
  void aLaterViewStandsForASentenceOnlyIfItIsOffered() {
    List<Device> crew = Device.sharing(2, "{'tanks':[]}");
    CellLedger ledger = new CellLedger();
    Device author = crew.get(0);
    write(author, "Sa 3/4.", ledger);
    Device.syncAll(crew);
    write(author, "Sa 1/4.", ledger);
    CellLedger.Act later = ledger.add(author, author.edit(edit -> {}).id(), CellLedger.Kind.EDIT);
    ledger.checkAfter(later, author, new CellView(author.document, List.of(), "id"));
    write(crew.get(1), "Sa 3/8.", ledger);
    author.pull(crew.get(1));

    CellView onlyRival = new CellView(crew.get(1).document, List.of(), "id");
    assertThatThrownBy(() -> ledger.check(author, onlyRival)).hasMessage("lost: /note/Sa");
  }

  /** One person writes a sentence. Its text is there, but not as it was written. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Sa 5 mm. -  | garbled: /note/-?
          - Sa 5 mm.  | garbled: /note/-?
          Sa 5 mm.4   | garbled: /note/4?
          Sa 5 mm.x   | lost: /note/Sa
          xSa 5 mm.   | lost: /note/Sa
          Sa 5 mm     | garbled: /note/Sa
          """)
  void theJudgeNoticesWhatAMergeLeftBesideASentence(String shown, String fault) {
    Device author = Device.sharing(1, "{'tanks':[]}").get(0);
    CellLedger ledger = new CellLedger();
    write(author, "Sa 5 mm.", ledger);
    Document wrong = Device.sharing(1, "{'tanks':[],'note':'" + shown + "'}").get(0).document;

    assertThatThrownBy(() -> ledger.check(author, new CellView(wrong, List.of(), "id")))
        .hasMessage(fault);
  }

  private static void write(Device device, String sentence, CellLedger ledger) {
    Change change = device.edit(edit -> edit.set("/note", sentence));
    ledger
        .add(device, change.id(), CellLedger.Kind.EDIT)
        .write("/note/Sa", List.of(), List.of(sentence));
  }
}
