package org.blindrelay.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Frame.BodyCase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica tells nobody of an item until it has fsynced it. */
class StalledDiskStoriesTest {
  private static final long STALL = SECOND;

  private final Quay quay = new Quay(HONEST, 3, 10 * MILLI);
  private final Hash space = quay.found(quay.anna, quay.ben);

  @BeforeEach
  void settle() {
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(5 * SECOND);
  }

  @Test
  void aPushWaits() {
    Uplink.subscribe(quay.ben.run());
    quay.scheduler.sleep(SECOND);

    assertNamedOnlyAfterTheFsync(BodyCase.PUSH, () -> {});
  }

  @Test
  void anAnswerWaits() {
    assertNamedOnlyAfterTheFsync(BodyCase.ANSWER, () -> startSync(quay.ben));
  }

  @Test
  void anUnsignedStreamWaits() {
    quay.edit(quay.ben, space, 1);

    assertNamedOnlyAfterTheFsync(BodyCase.LISTING, () -> startSync(quay.ben));
  }

  /** {@code reader} runs once every replica has written an item that none can fsync. */
  private void assertNamedOnlyAfterTheFsync(BodyCase kind, Runnable reader) {
    quay.edit(quay.anna, space, 1);
    SpaceStore annas = Quay.core(quay.anna).verifiedStore().store().space(space);
    String id = Wire.bytes(annas.entry(annas.end().position()).id()).toString(ISO_8859_1);
    long stallEnd = quay.scheduler.now() + STALL;
    List<BodyCase> early = new ArrayList<>();
    List<BodyCase> late = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          // A Put offers it, and a Stored says that it is missing.
          if (!frame.hasPut() && !frame.hasStored() && names(frame, id)) {
            (quay.scheduler.now() < stallEnd ? early : late).add(frame.getBodyCase());
          }
          return List.of(frame);
        });
    quay.world.servers.forEach(server -> server.disk().stalledUntil(stallEnd));

    startSync(quay.anna);
    quay.scheduler.after(100 * MILLI, reader); // A sleep would not return until the fsyncs do.
    quay.scheduler.sleep(2 * STALL);

    assertThat(early).isEmpty();
    assertThat(late).contains(BodyCase.RECEIPT, kind);
  }

  private static boolean names(Frame frame, String id) {
    return frame.toByteString().toString(ISO_8859_1).contains(id);
  }

  private static void startSync(Tablet tablet) {
    Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> {});
  }
}
