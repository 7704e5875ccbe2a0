package org.blindrelay.fleet.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RelayTripTest {
  @Test
  void passesOnlyOnceTheReaderShowsEveryValue() throws IOException {
    try (Sandbox sandbox = new Sandbox("test")) {
      sandbox.start("Bench", LocalCluster.Options.defaults());
      RelayTrip trip = new RelayTrip(sandbox, 0, DeviceOptions.defaults().withBundleLimit(500));
      trip.upload();
      assertThat(trip.bundles()).hasSize(RelayTrip.CHANGES / 500);
      assertThatThrownBy(trip::checkValues).hasMessageContaining("wrong values");
      trip.download();
      trip.checkValues();
    }
  }
}
