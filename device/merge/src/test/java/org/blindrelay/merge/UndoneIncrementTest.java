package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UndoneIncrementTest extends TwoDevices {
  // count-1
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'op':'add','path':'/n','value':5} | 5 | 5",
        "{'op':'add','path':'/n','value':20} | 5 | 20",
        "{'op':'increment','path':'/n','by':4} | 9 | 9"
      })
  void theAmountComesOffNoFigureThatAShipmateWrote(String shipmates, int one, int other) {
    start("{'n':5}");
    var added = a.patch("{'op':'increment','path':'/n','by':3}");
    merged();
    a.undo(added);
    b.patch(shipmates);
    assertThat(merged()).isIn("{'n':" + one + "}", "{'n':" + other + "}");
    if (one == other) {
      assertThat(a.conflicts()).isEmpty();
    } else {
      assertThat(Device.offers(a.conflicts())).containsOnly("/n " + one, "/n " + other);
    }
  }
}
