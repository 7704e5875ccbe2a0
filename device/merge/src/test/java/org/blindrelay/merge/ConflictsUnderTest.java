package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;

class ConflictsUnderTest extends TwoDevices {
  // taffrail-4
  @Test
  void askingAboutTwoPlacesInTurnDoesNotReadThePastEachTime() {
    start("{'port':'sound','starboard':'sound'}");
    List<String> places = List.of("/port", "/starboard");
    for (String place : places) {
      a.edit(edit -> edit.splice(place, 0, 0, "not "));
      b.edit(edit -> edit.set(place, "rusty"));
    }
    merged();
    Document document = Device.replay(a.log.values());
    AtomicInteger readings = new AtomicInteger();
    Past past =
        action -> {
          readings.incrementAndGet();
          a.log.values().forEach(action);
        };
    places.forEach(place -> document.conflictsUnder(Set.of(place), past));
    readings.set(0);

    for (String place : places) {
      assertThat(document.conflictsUnder(Set.of(place), past))
          .extracting(Conflict::pointer)
          .containsExactly(place);
    }

    assertThat(readings).hasValue(0);
  }
}
