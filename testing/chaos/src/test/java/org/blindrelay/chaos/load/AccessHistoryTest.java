package org.blindrelay.chaos.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessHistoryTest {
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @Test
  void onlyADevicesOwnGrantsAndRemovalsDecideWhetherItsSyncIsJudged(@TempDir Path dir) {
    Unlock key = Unlock.key(new byte[32]);
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), key, "Tests", OPTIONS);
        Device ann = Device.request(dir.resolve("ann"), key, "ann", OPTIONS);
        Device bob = Device.request(dir.resolve("bob"), key, "bob", OPTIONS)) {
      ann.join(admin.enroll(ann.enrolmentRequest()));
      admin.enroll(bob.enrolmentRequest());
      Space space = admin.createSpace("aurora");
      List<Runnable> steps =
          List.of(
              () -> {},
              () -> space.add("ann", Role.WRITER),
              () -> space.add("bob", Role.WRITER),
              () -> space.add("ann", Role.READER),
              () -> space.withoutSync().remove("ann"),
              () -> space.add("ann", Role.READER));
      AccessHistory history = new AccessHistory();
      long seen = 0;
      for (int step = 0; step < steps.size(); step++) {
        long at = step;
        steps.get(step).run();
        space.inventory(seen, item -> history.held(item, at));
        seen = space.itemCount();
      }

      assertThat(LongStream.range(0, steps.size()))
          .map(moment -> history.wasMemberAt(moment, Internals.core(ann), space.id()))
          .containsExactly(false, true, true, true, false, true);
    }
  }
}
