package org.blindrelay.client.lines;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SeenNamesTest {
  @Test
  void itAnswersAsAMapDoesWellPastItsFirstTable() throws IOException {
    Random random = new Random(1);
    Map<String, Long> model = new HashMap<>();
    try (SeenNames names = new SeenNames(1 << 20)) {
      for (long line = 1; line <= 300_000; line++) {
        String name = "report-" + random.nextInt(300_000);
        assertThat(names.putIfAbsent(name, line)).isEqualTo(model.getOrDefault(name, 0L));
        model.putIfAbsent(name, line);
      }
    }
    assertThat(model).hasSizeGreaterThan(180_000);
  }
}
