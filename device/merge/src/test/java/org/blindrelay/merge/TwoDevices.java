package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** The setting of the merge rules: two devices start alike, edit apart, and merge. */
abstract class TwoDevices {
  Device a;
  Device b;

  void start(String json) {
    List<Device> devices = Device.sharing(2, json);
    a = devices.get(0);
    b = devices.get(1);
  }

  /** Syncs, checks that both devices and a snapshot agree, and returns the value. */
  String merged() {
    Device.syncAll(List.of(a, b));
    assertThat(b.document.snapshot().root()).isEqualTo(a.document.snapshot().root());
    assertThat(Device.json(Device.reload(b.document))).isEqualTo(a.json());
    assertThat(Device.reload(b.document).conflicts(b.log.values()::forEach))
        .isEqualTo(a.conflicts());
    return a.json();
  }
}
