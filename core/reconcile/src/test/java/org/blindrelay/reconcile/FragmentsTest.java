package org.blindrelay.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.reconcile.Fragments.BYTES;

import java.util.List;
import java.util.Random;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.wire.Fragment;
import org.junit.jupiter.api.Test;

class FragmentsTest {
  private final Fragments<Integer> fragments = new Fragments<>();
  private final byte[] body = new byte[2 * BYTES + 5];

  FragmentsTest() {
    new Random(1).nextBytes(body);
  }

  @Test
  void gapsAndRepeatsAreIgnored() {
    for (int offset : List.of(BYTES, 0, 2 * BYTES, 0, 100, BYTES)) {
      assertThat(fragments.add(0, at(offset).build())).isNull();
    }
    assertThat(fragments.offset(0)).isEqualTo(2 * BYTES);
    assertThat(fragments.add(0, at(2 * BYTES).build())).isEqualTo(body);
    assertThat(fragments.isEmpty()).isTrue();
  }

  @Test
  void theTransferThatHasRestedLongestMakesRoom() {
    int fitting = Fragments.MAX_HELD_BYTES / body.length;
    for (int key = 0; key <= fitting; key++) {
      fragments.add(key, at(0).build());
      fragments.add(0, at(BYTES).build());
    }
    assertThat(List.of(0, 1, 2)).map(fragments::offset).containsExactly(2 * BYTES, 0, BYTES);
  }

  @Test
  void impossibleSizesAreRefused() {
    for (Fragment.Builder bad :
        List.of(
            at(0).setTotal(Item.MAX_REDACTED_BYTES + 1),
            at(0).setTotal(-1),
            at(0).setOffset(-1),
            at(0).setOffset(Integer.MAX_VALUE),
            at(0).setOffset(2 * BYTES))) {
      assertThatThrownBy(() -> fragments.add(0, bad.build())).isInstanceOf(FormatException.class);
    }
  }

  private Fragment.Builder at(int offset) {
    return Fragments.cut(Hash.ZERO, body, offset);
  }
}
