package org.blindrelay.fleet.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoresTest {
  @Test
  void serversAndDevicesShareNoCore() {
    Cores cores = new Cores(List.of(2, 3, 4, 5, 8, 9, 10), 3, 2, true);
    assertThat(cores.ofDevices()).containsExactly(2);
    assertThat(cores.ofServer(0)).containsExactly(3, 4);
    assertThat(cores.ofServer(2)).containsExactly(9, 10);
    assertThat(cores.isAsWritten()).isTrue();
  }

  @Test
  void aSmallMachineConfinesNothingAndSaysSo() {
    Cores cores = new Cores(List.of(0, 1), 3, 1, true);
    assertThat(cores.ofServer(0)).isEmpty();
    assertThat(cores.isAsWritten()).isFalse();
    assertThat(cores.description()).contains("not confined", "4 cores");
  }
}
