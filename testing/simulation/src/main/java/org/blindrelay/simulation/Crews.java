package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.Frame;

/** Puts the tablets on one ship's network, and has them reach port together again and again. */
final class Crews {
  private final World world;
  private final Scheduler dice;

  Crews(World world) {
    this.world = world;
    this.dice = world.scheduler;
  }

  /**
   * One tablet may stay out, as one with 0.5.0 does, and the nodes may share work out as it did.
   */
  void start() {
    Tablet outsider = dice.chance(0.2) ? dice.pick(world.tablets) : null;
    world.tablets.stream().filter(one -> !one.equals(outsider)).forEach(Tablet::joinCrew);
    world.network.tap(this::count);
    if (dice.chance(0.5)) {
      Tablet liar = dice.pick(world.tablets);
      double share = dice.span(50, 1000) / 1000.0;
      List<LyingCarrier.Lie> lies = new ArrayList<>(List.of(LyingCarrier.Lie.values()));
      LyingCarrier.Lie surely = dice.pick(lies);
      lies.removeIf(lie -> lie != surely && dice.chance(0.6));
      world.network.tap(
          new LyingCarrier(
              world, liar, () -> world.isStormy() && dice.chance(share) ? dice.pick(lies) : null));
    }
    if (dice.chance(0.2)) {
      world.network.tap(this::withoutRenewals);
    }
    if (dice.chance(0.3)) {
      world.network.limitLocalNetwork(new Line(dice, dice.span(500, 8000), 200 * MILLI));
    }
    arriveLater();
  }

  /** A node of 0.5.0 renews no reservation, hands none over when asked, and promises no word. */
  private List<Frame> withoutRenewals(Socket from, Frame frame) {
    Frame.Builder earlier = frame.toBuilder();
    if (frame.getPut().getReserve() || frame.getPut().getRenews()) {
      world.note("crew: an earlier node shares out", from.program().host());
      earlier.setPut(frame.getPut().toBuilder().clearRenews().clearTakesOver());
    } else if (frame.getStored().getMoreToCome()) {
      earlier.setStored(frame.getStored().toBuilder().clearMoreToCome());
    }
    return List.of(earlier.build());
  }

  private void arriveLater() {
    dice.after(
        dice.span(world.scenario.actionGap(), 3 * world.scenario.actionGap()),
        world.ifStormy(
            () -> {
              long spread = dice.pick(List.of(MILLI, 100 * MILLI, SECOND));
              for (Tablet tablet : world.tablets) {
                dice.after(
                    dice.span(1, spread), world.ifStormy(() -> tablet.run().act(this::syncIfIdle)));
              }
              arriveLater();
            }));
  }

  private void syncIfIdle(Tablet.Run run) {
    if (!run.syncing && run.background == null) {
      Uplink.sync(run, SyncOptions.defaults().withTimeout(Duration.ofSeconds(20)), result -> {});
    }
  }

  private List<Frame> count(Socket from, Frame frame) {
    CrewNote note = frame.getCrew();
    String host = from.program().host();
    if (note.hasBoarding()) {
      world.note(note.getBoarding().getTicket() == 0 ? "crew: handover" : "crew: ride", host);
    } else if (note.hasLeaving()) {
      world.note("crew: carrier left", host);
    } else if (note.getTidings().getReceiptsCount() > 0) {
      world.note("crew: receipts passed on", host);
    } else if (note.getTidings().getLogsCount() > 0) {
      world.note("crew: log passed on", host);
    }
    return List.of(frame);
  }
}
