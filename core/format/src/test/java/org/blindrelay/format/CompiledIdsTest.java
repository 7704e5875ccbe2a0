package org.blindrelay.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompiledIdsTest {
  private static final int COUNT = 100;

  private final byte[] row = new byte[COUNT * Hash.BYTES];
  private final Hash[] hashes = new Hash[COUNT];

  @Test
  void anIdFromPartOfARowEqualsItselfOnceTheCodeIsOptimized() {
    new Random(1).nextBytes(row);
    Arrays.setAll(hashes, i -> Hash.at(row, i * Hash.BYTES));

    int unequal = 0;
    for (int call = 0; call < 5_000_000; call++) {
      unequal += isEqual(call % COUNT) ? 0 : 1;
    }

    assertThat(unequal).isZero();
  }

  private boolean isEqual(int i) {
    byte[] range = Arrays.copyOfRange(row, i * Hash.BYTES, (i + 1) * Hash.BYTES);
    return Hash.fromBytes(range).equals(hashes[i]);
  }
}
