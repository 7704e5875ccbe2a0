package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;

/**
 * Times faults. Half strike a random victim at once. The others wait for a victim to send a frame
 * that commits it to something, since chance alone seldom hits such a moment.
 */
final class Ambushes<V> implements Network.Tap {
  private record Ambush<V>(Predicate<Frame> moment, Consumer<V> fault) {}

  private final World world;
  private final Scheduler dice;
  private final List<V> victims;
  private final Function<V, Program> programOf;
  private final List<Predicate<Frame>> moments;
  private final List<Ambush<V>> waiting = new ArrayList<>();

  Ambushes(
      World world,
      List<V> victims,
      Function<V, Program> programOf,
      List<Predicate<Frame>> moments) {
    this.world = world;
    this.dice = world.scheduler;
    this.victims = victims;
    this.programOf = programOf;
    this.moments = moments;
  }

  /** Starts to watch, and returns a way to set off each fault. */
  List<Runnable> arm(List<Consumer<V>> faults) {
    world.network.tap(this);
    return faults.stream().<Runnable>map(fault -> () -> strike(fault)).toList();
  }

  private void strike(Consumer<V> fault) {
    if (dice.chance(0.5)) {
      fault.accept(dice.pick(victims));
    } else {
      waiting.add(new Ambush<>(dice.pick(moments), fault));
    }
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    if (!waiting.isEmpty() && waiting.get(0).moment.test(frame)) {
      for (V victim : victims) {
        if (programOf.apply(victim).equals(from.program())) {
          Consumer<V> fault = waiting.remove(0).fault;
          dice.after(dice.span(1, 5 * MILLI), world.ifStormy(() -> fault.accept(victim)));
        }
      }
    }
    return List.of(frame);
  }
}
