package org.blindrelay.sync.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.blindrelay.sync.state.PrivateRow.Event;
import org.blindrelay.sync.state.PrivateRow.Scope;
import org.junit.jupiter.api.Test;

class PrivateRowTest {
  @Test
  void noKeyIsOfTwoKinds() {
    for (PrivateRow row : PrivateRow.values()) {
      assertThat(Stream.of(PrivateRow.values()).filter(kind -> kind.isKindOf(row.key())))
          .containsExactly(row);
    }
  }

  @Test
  void anErasedSpaceLeavesNoRowUnderItsIdButItsMarks() {
    assertThat(
            Stream.of(PrivateRow.values())
                .filter(row -> (row.scope == Scope.DEVICE) != (row.deletedBy == Event.NEVER)))
        .containsExactlyInAnyOrder(
            PrivateRow.ERASED, PrivateRow.LOSS_OF_FREED, PrivateRow.SET_ASIDE);
  }
}
