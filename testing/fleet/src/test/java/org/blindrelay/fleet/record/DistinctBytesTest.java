package org.blindrelay.fleet.record;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.fleet.record.DistinctBytes.Part;
import org.junit.jupiter.api.Test;

class DistinctBytesTest {
  private static final long NEWS = 1;
  private static final long WORK_OF_BOTH = 2;
  private static final long WORK_OF_ONE = 3;

  @Test
  void aShipsLinkCarriesEachItemOnceAndNoneBack() {
    DistinctBytes ship = synced(new DistinctBytes(true));
    assertThat(ship.of(0)).isEqualTo(new Part(20, 100));
    assertThat(ship.of(1)).isEqualTo(new Part(3, 0));
  }

  @Test
  void linksOfTheirOwnEachCarryAllThatTheDeviceLacked() {
    DistinctBytes ship = synced(new DistinctBytes(false));
    assertThat(ship.of(0)).isEqualTo(new Part(20, 103));
    assertThat(ship.of(1)).isEqualTo(new Part(3, 100));
  }

  private static DistinctBytes synced(DistinctBytes ship) {
    for (int device = 0; device < 2; device++) {
      ship.stored(device, NEWS, 100);
      ship.acked(device, WORK_OF_BOTH, 20);
    }
    ship.stored(0, WORK_OF_ONE, 3);
    ship.acked(1, WORK_OF_ONE, 3);
    return ship;
  }
}
