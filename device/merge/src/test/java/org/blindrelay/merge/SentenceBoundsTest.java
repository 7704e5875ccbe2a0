package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Abbreviations and line breaks, where edits of different sentences meet. A slash is a new line.
 */
class SentenceBoundsTest extends TwoDevices {
  // note-13
  @ParameterizedTest
  @CsvSource({
    "fwd., true",
    "No., true",
    "approx., true",
    "i.w.o., true",
    "2 bhd., true",
    "ok., false",
    "12 mm., false",
    "sound., false"
  })
  void editsAroundAnAbbreviationAreOfOneSentence(String word, boolean abbreviates) {
    String note = "Port " + word + " WB tank is fit.";
    start("{'t':'" + note + "'}");
    a.edit(edit -> edit.splice("/t", 0, 4, "Stbd"));
    b.edit(edit -> edit.splice("/t", note.indexOf("fit"), 3, "holed"));
    if (abbreviates) {
      assertThat(offers()).contains(note.replace("Port", "Stbd"), note.replace("fit", "holed"));
    } else {
      assertThat(offers()).isEmpty();
    }
  }

  // K30
  @ParameterizedTest
  @CsvSource({"safe, unsafe", "Sound., Cracked."})
  void twoWhoFillOneEmptyTextAreEachOffered(String ours, String theirs) {
    start("{'t':''}");
    a.edit(edit -> edit.splice("/t", 0, 0, ours));
    b.edit(edit -> edit.splice("/t", 0, 0, theirs));
    assertThat(offers()).contains(ours, theirs);
  }

  @Test
  void wholeSentencesInAnEmptyTextAreEachOffered() {
    // Expected to fail, by what is left of K30.
    assertThatThrownBy(() -> twoWhoFillOneEmptyTextAreEachOffered("Sound. ", "Cracked. "))
        .isInstanceOf(AssertionError.class);
  }

  // weave-2
  @ParameterizedTest
  @CsvSource({
    "Tank 1: ok., 11, ' Crack.', /Tank 2: ok., Tank 1: ok. Crack./Tank 2: ok.",
    "Tank 1: ok./End., 11, ' Crack.', /Tank 2: ok., Tank 1: ok. Crack./Tank 2: ok./End.",
    "Tank 1: ok., 11, ' Crack./Aft.', /Tank 2: ok., Tank 1: ok. Crack./Aft./Tank 2: ok.",
    "Tank 1: ok., 0, 'Urgent. ', Tank 0: ok./, Tank 0: ok./Urgent. Tank 1: ok."
  })
  void aSentenceStaysOnItsLineOrAConflictOffersThat(
      String note, int at, String sentence, String line, String right) {
    int conflicts = 0;
    for (boolean isFirst : List.of(true, false)) {
      start("{'t':'" + note.replace("/", "\\n") + "'}");
      (isFirst ? a : b).edit(edit -> edit.set("/port", "Bergen"));
      a.edit(edit -> edit.splice("/t", at, 0, sentence.replace('/', '\n')));
      b.edit(edit -> edit.splice("/t", at, 0, line.replace('/', '\n')));
      if (!offers().isEmpty()) {
        conflicts++;
        a.resolve(a.conflicts().get(0), offers().indexOf(right.replace('/', '\n')));
      }
      assertThat(offers()).isEmpty();
      assertThat(b.string("/t")).isEqualTo(right.replace('/', '\n'));
    }
    assertThat(conflicts).isOne();
  }

  private List<String> offers() {
    merged();
    return a.conflicts().stream()
        .flatMap(conflict -> conflict.values().stream())
        .map(offer -> offer.value().getAsString())
        .toList();
  }
}
