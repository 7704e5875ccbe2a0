package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.simulation.machine.Weather.Effect;
import org.blindrelay.wire.Frame;

/** Lost, late, duplicated and reordered frames, broken links, and partitions. */
final class NetworkFaults {
  private static final List<Predicate<Frame>> KINDS =
      List.of(
          Frame::hasPut,
          Frame::hasReplica,
          frame -> frame.hasPut() || frame.hasReplica(),
          Frame::hasRead,
          Frame::hasAnswer,
          Frame::hasReceipt,
          Frame::hasRelease,
          Frame::hasFollow,
          Frame::hasFeed,
          Frame::hasNews,
          NetworkFaults::carriesItems);

  private final World world;
  private final Scheduler dice;

  NetworkFaults(World world) {
    this.world = world;
    this.dice = world.scheduler;
    world.network.tap(this::breakOffUploads);
  }

  /**
   * Parts arrive and their items do not, which leaves the reclaimer something to be wrong about.
   */
  private List<Frame> breakOffUploads(Socket from, Frame frame) {
    if (frame.getPut().getPartsCount() == 0 || !world.isStormy() || !dice.chance(0.2)) {
      return List.of(frame);
    }
    world.note("upload broken off", from.program().host());
    return List.of(frame.toBuilder().setPut(frame.getPut().toBuilder().clearItems()).build());
  }

  /** Whether a frame is a reply with items in it, as a small space's listing is. */
  static boolean carriesItems(Frame frame) {
    return frame.hasObjects();
  }

  List<Runnable> all() {
    return List.of(
        () -> everywhere(Effect.LOSE),
        () -> everywhere(Effect.DELAY),
        () -> everywhere(Effect.DUPLICATE),
        () -> everywhere(Effect.RESET),
        this::partition,
        this::oneKindOfFrame,
        this::oneKindOfFrame,
        this::lagOneReplica);
  }

  private void everywhere(Effect effect) {
    double share = dice.span(5, 300) / 1000.0;
    add("frames: " + effect, share, effect, (from, to) -> true, frame -> true, share);
  }

  private void partition() {
    List<Object> hosts = new ArrayList<>(world.servers);
    hosts.addAll(world.tablets);
    Collections.shuffle(hosts, dice.random);
    Set<String> side = new HashSet<>(Set.of(dice.pick(world.servers).toString()));
    hosts.subList(0, dice.between(0, hosts.size() / 2)).forEach(host -> side.add(host.toString()));
    boolean outward = dice.chance(0.7);
    boolean inward = !outward || dice.chance(0.5);
    BiPredicate<Program, Program> route =
        (from, to) ->
            side.contains(from.host()) != side.contains(to.host())
                && (side.contains(from.host()) ? outward : inward);
    String name = outward && inward ? "partition" : "one-way partition";
    add(name, side, dice.chance(0.5) ? Effect.STALL : Effect.LOSE, route, frame -> true, 1);
  }

  private void oneKindOfFrame() {
    String node = dice.pick(world.servers).toString();
    boolean toIt = dice.chance(0.5);
    Effect effect = dice.pick(List.of(Effect.LOSE, Effect.DELAY, Effect.HOLD, Effect.DUPLICATE));
    BiPredicate<Program, Program> route = (from, to) -> node.equals((toIt ? to : from).host());
    add("one kind of frame: " + effect, node, effect, route, dice.pick(KINDS), 1);
  }

  /** A replica that answers readers but takes in nothing is the hardest case for a quorum. */
  private void lagOneReplica() {
    String node = dice.pick(world.servers).toString();
    BiPredicate<Program, Program> route = (from, to) -> node.equals(to.host());
    add("lagging replica", node, Effect.LOSE, route, frame -> frame.hasPut() || frame.hasFeed(), 1);
  }

  private void add(
      String name,
      Object where,
      Effect effect,
      BiPredicate<Program, Program> route,
      Predicate<Frame> frames,
      double share) {
    long until = world.endOfFault(200 * MILLI, 10 * SECOND);
    world.note(name, where + " until " + until / MILLI);
    world.network.add(new Weather(effect, route, frames, share, until));
  }
}
