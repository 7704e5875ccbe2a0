package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.sync;
import static org.blindrelay.wire.Frame.BodyCase.ANSWER;
import static org.blindrelay.wire.Frame.BodyCase.HELLO;
import static org.blindrelay.wire.Frame.BodyCase.READ;
import static org.blindrelay.wire.Frame.BodyCase.RELEASE;
import static org.blindrelay.wire.Frame.BodyCase.REVOCATIONS;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncCostTest {
  private static final int TRIES = 5;

  @Test
  void aSyncWithNothingToDoIsOneRoundTripAndUnderTwoKilobytes(@TempDir Path dir) {
    try (Port port = new Port(dir)) {
      Core core = Core.request(new MemoryEngine(), new SecureRandom(), 64, "idle");
      core.join(port.admin.enroll(core.enrolmentRequest()));
      List.of("ship", "yard", "class").forEach(space -> fill(port.admin, space));
      revokeMany(port.admin);
      sync(port.admin);
      // The first sync fetches, and on a busy machine any other may outlast its lease and repeat.
      List<Wiretap> syncs = new ArrayList<>();
      for (int i = 0; i < TRIES; i++) {
        Wiretap tap = new Wiretap();
        assertThat(new Syncer(core, tap).sync(SYNC).upToDate()).isTrue();
        syncs.add(tap);
      }
      Wiretap idle = syncs.stream().min(Comparator.comparing(SyncCostTest::bytes)).orElseThrow();

      assertThat(idle.sent)
          .extracting(Frame::getBodyCase)
          .containsExactly(HELLO, REVOCATIONS, READ, RELEASE, RELEASE);
      assertThat(idle.sent.get(idle.sent.size() - 1).getStatus().isEmpty()).isFalse();
      assertThat(idle.received).extracting(Frame::getBodyCase).containsOnly(ANSWER);
      assertThat(bytes(idle)).isLessThan(2000);
    }
  }

  private static void revokeMany(Device admin) {
    for (int i = 0; i < 100; i++) {
      Core lost = Core.request(new MemoryEngine(), new SecureRandom(), 64, "lost-" + i);
      admin.enroll(lost.enrolmentRequest());
      admin.organization().revoke("lost-" + i, false);
    }
  }

  private static void fill(Device admin, String space) {
    admin.createSpace(space).add("idle", Role.WRITER);
    for (int i = 0; i < 200; i++) {
      admin.space(space).document("report " + i).put("{\"done\": true}");
    }
  }

  /** Both ways, once connected. */
  private static int bytes(Wiretap tap) {
    return Stream.concat(tap.sent.stream(), tap.received.stream())
        .filter(frame -> !frame.hasHello())
        .mapToInt(Frame::getSerializedSize)
        .sum();
  }
}
