package org.blindrelay.fleet.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

class CopyCheckTest {
  private final List<String> violations = new ArrayList<>();
  private final List<CopyCheck.Owed> owed =
      Stream.of(0, 1, 2)
          .map(node -> new CopyCheck.Owed(node, 7, Hash.ZERO, List.of(Hash.ZERO)))
          .toList();

  @Test
  void aThirdCopyThatArrivesBeforeTheDeadlinePasses() {
    AtomicInteger asked = new AtomicInteger();
    new CopyCheck(
            (node, space, ids) -> node == 2 && asked.incrementAndGet() < 3 ? ids : List.of(),
            violation -> violations.add(violation.description()))
        .await(owed, Long.MAX_VALUE);
    assertThat(asked).hasValue(3);
    assertThat(violations).isEmpty();
  }

  @Test
  void aMissingCopyAndASilentServerFail() {
    new CopyCheck(
            (node, space, ids) -> {
              if (node == 1) {
                throw new BlindrelayException("no answer");
              }
              return node == 2 ? ids : List.of();
            },
            violation -> violations.add(violation.description()))
        .await(owed, 0);
    assertThat(violations).hasSize(2);
    assertThat(String.join("\n", violations)).contains("server 1", "server 2");
  }
}
