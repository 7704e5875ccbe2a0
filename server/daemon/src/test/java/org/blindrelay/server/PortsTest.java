package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing listens on these ports, as when their nodes are down. */
class PortsTest {
  @Test
  void aSparePortIsNotTakenFromAnotherClustersRange() {
    int first = Ports.freeRange(2);
    assertThat(Ports.freeAfter(first - 1, 2)).hasSize(2).doesNotContain(first, first + 1);
  }

  @Test
  void aSparePortIsGivenOnce() {
    int first = Ports.freeRange(1);
    List<Integer> spare = Ports.freeAfter(first, 2);
    assertThat(Ports.freeAfter(first, 2)).hasSize(2).doesNotContainAnyElementsOf(spare);
  }
}
