package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Nodes are cut off, restarted and rebuilt, one at a time, before and after a revocation. Once it
 * is acked the device is never served. In the end just its later edits are held.
 */
class RevocationPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);

  @Test
  void noFaultLetsARevokedDeviceInOrCostsItsSavedWork() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Theft(seed).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class Theft {
    private final Quay quay;
    private final Scheduler scheduler;
    private final Hash space;
    private final List<Frame> served = new ArrayList<>();
    private @Nullable Server cutOff;
    private boolean acked;
    private boolean mayRemove;

    Theft(int seed) {
      quay = new Quay(seed, new Scenario(HONEST, 3 + seed % 3, 3, 2, 3, 0, 0, 0), 10 * MILLI);
      scheduler = quay.scheduler;
      space = quay.found(quay.anna, quay.ben);
      quay.world.tablets.forEach(quay::upToDate);
      quay.loses = this::loses;
    }

    void run() {
      fault();
      quay.edit(quay.anna, space, 2);
      finish(quay.anna);
      fault();
      core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
      while (!core(quay.admin).transact(() -> core(quay.admin).revocations().unacked().isEmpty())) {
        quay.sync(quay.admin);
      }
      acked = true;
      quay.edit(quay.anna, space, 1);

      quay.meet(quay.anna, quay.ben);
      quay.sync(quay.anna);
      finish(quay.ben);
      for (int i = 0; i < 4; i++) {
        fault();
        quay.sync(quay.anna);
      }
      mayRemove = true;
      finish(quay.admin);

      assertThat(served).isEmpty();

      assertThat(core(quay.admin).status().heldChanges()).isEqualTo(1);
    }

    private void finish(Tablet tablet) {
      assertThat(quay.syncPatiently(tablet).problems()).isEmpty();
    }

    /** Ends the last fault, and begins another. */
    private void fault() {
      cutOff = null;
      scheduler.sleep(scheduler.between(1, 3000) * MILLI);
      quay.awaitVoting();
      Server server = quay.world.servers.get(scheduler.between(0, quay.world.servers.size() - 1));
      switch (scheduler.between(0, 3)) {
        case 0 -> server.restartNow();
        case 1 -> server.replaceDisk(quay.world.newDisk(), scheduler.now());
        default -> cutOff = server;
      }
    }

    /** A node that is cut off is still within reach of the thief. */
    private boolean loses(Socket from, Frame frame) {
      if (Quay.sends(quay.anna, from.other()) && quay.world.tabletOf(from.program()) == null) {
        if (acked && (frame.hasObjects() || frame.hasAnswer() || frame.hasReceipt())) {
          served.add(frame);
        }
      }
      if (!mayRemove && frame.hasLocate() && Quay.sends(quay.admin, from)) {
        return true;
      }
      boolean thiefs =
          acked && (Quay.sends(quay.anna, from) || Quay.sends(quay.anna, from.other()));
      boolean atCutOff =
          cutOff != null
              && List.of(from.program(), from.other().program()).contains(cutOff.program());
      boolean toShipmate =
          quay.world.tabletOf(from.program()) != null
              && quay.world.tabletOf(from.other().program()) != null;
      return cutOff != null && !toShipmate && thiefs != atCutOff;
    }
  }
}
