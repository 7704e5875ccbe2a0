package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.replica.AuditReport;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.replica.MirrorSalvage;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.Engine;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;

/**
 * A mirror that runs through the storm, loses power, and in some runs is lied to. It must hold what
 * it says it does, take nothing forged, drop nothing that is not erased, and end up with all.
 */
final class MirrorClaims implements Network.Tap {
  final MirrorHost host;

  private final World world;
  private final Scheduler dice;
  private final Forger forger;
  private final double lies;

  /** By Unix second, how many items had been acked before it began. */
  private final NavigableMap<Long, Integer> ackedBefore = new TreeMap<>();

  MirrorClaims(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.host = new MirrorHost(world);
    this.forger = new Forger(world);
    this.lies = dice.chance(0.5) ? dice.span(30, 500) / 1000.0 : 0;
    world.network.tap(this);
    watch();
  }

  private void watch() {
    ackedBefore.put(TaskLoop.unixSeconds(dice) + 1, world.ledger.acked().size());
    if (world.isStormy() && dice.chance(0.12)) {
      world.note("mirror loses power", "");
      host.cutPower();
    }
    if (world.isStormy() && lies == 0 && world.scenario.host().keepsAcks() && dice.chance(0.2)) {
      host.audit(this::checkAccusations);
    }
    BlindMirror.Status status = host.status();
    Map.Entry<Long, Integer> due = ackedBefore.floorEntry(status.currentAsOf());
    if (due != null && lies == 0 && world.scenario.host().keepsAcks()) {
      Store[] stores = stores();
      for (Ledger.Entry entry : world.ledger.acked().subList(0, due.getValue())) {
        if (!spaceOf(stores, entry).knows(entry.item().id())) {
          throw new Violation("mirror: it says " + status + ", but lacks " + entry.name());
        }
      }
    }
    dice.after(SECOND, this::watch);
  }

  /** An honest host is accused only of what did rot, or of what it never acked. */
  private void checkAccusations(AuditReport report) {
    world.note("audit in the storm", report);
    for (AuditReport.Node node : report.nodes()) {
      for (AuditReport.Loss loss : node.losses()) {
        Ledger.Entry entry = requireNonNull(world.ledger.get(Hash.fromHex(loss.item())));
        boolean mayHaveRotted = world.durability.hasSeenRot() || world.buckets != null;
        if (loss.fault() == AuditReport.Fault.MISSING
            ? world.ledger.acked().contains(entry)
            : !mayHaveRotted) {
          throw new Violation("mirror: node " + node.node() + " is accused of " + loss);
        }
      }
    }
  }

  private Store[] stores() {
    Engine copy = host.disk.backUp().open(new Program(dice, "bench", 1));
    return IntStream.range(0, world.scenario.partitions())
        .mapToObj(number -> new Store(copy, number))
        .toArray(Store[]::new);
  }

  private SpaceStore spaceOf(Store[] stores, Ledger.Entry entry) {
    return stores[world.map.partitionNumber(entry.item().space())].space(entry.item().space());
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    if (!MirrorHost.sends(from.other())
        || !world.isStormy()
        || world.ledger.entries().isEmpty()
        || !dice.chance(lies)) {
      return List.of(frame);
    }
    world.note("mirror is lied to: " + frame.getBodyCase(), "");
    Frame.Builder lie = frame.toBuilder();
    switch (frame.getBodyCase()) {
      case OBJECTS -> {
        Objects forged = forger.objects(frame.getObjects());
        Objects.Builder objects = forged.toBuilder().clearBodies();
        forged.getBodiesList().forEach(one -> objects.addBodies(one.toBuilder().setAccess(true)));
        lie.setObjects(objects);
      }
      case LISTING -> lie.setListing(forger.listing(frame.getListing(), null));
      case TREE_NODES -> lie.setTreeNodes(forger.tree(frame.getTreeNodes()));
      case FEED -> {
        Feed.Builder feed = frame.getFeed().toBuilder().clearEntries();
        for (Feed.Entry entry : frame.getFeed().getEntriesList()) {
          feed.addEntries(entry.toBuilder().setTail(forger.ids(entry.getTail())));
        }
        lie.setFeed(feed);
      }
      default -> {
        return List.of();
      }
    }
    return List.of(lie.build());
  }

  /** The former cluster may never have been closed, so the move need not be finished. */
  private boolean hasHandedOver() {
    BlindMirror.Move move = host.status().move();
    return move == null || move.waitsFor().stream().noneMatch(one -> one.contains("new cluster"));
  }

  /** Call it once every replica has all that survived. */
  void demandAll(Calm calm) {
    calm.await(host.isCurrentFromNow(), () -> "the mirror stays behind: " + host.status());
    calm.await(this::hasHandedOver, () -> "the new cluster does not take all: " + host.status());
    Store[] stores = stores();
    for (Ledger.Entry entry : world.ledger.entries()) {
      SpaceStore space = spaceOf(stores, entry);
      boolean isErased = world.ledger.isListed(entry);
      if (world.durability.hasThreeCopies(entry)
          && !((isErased || entry.item().isCache())
              ? space.holds(entry.item().id())
              : host.disk.bodies().containsAll(entry.bodies()))) {
        throw new Violation("mirror: it lacks " + entry.name());
      }
      for (ByteString body : isErased ? List.<ByteString>of() : entry.bodies()) {
        if (host.disk.everFsynced().contains(body)
            && space.holds(entry.item().id())
            && !host.disk.bodies().contains(body)) {
          throw new Violation("mirror: it has dropped some of " + entry.name());
        }
      }
    }
    for (Store store : stores) {
      for (Hash space : store.spaces()) {
        for (LogEntry entry : store.space(space).log(0, Integer.MAX_VALUE)) {
          if (!world.ledger.knows(entry.id())) {
            throw new Violation("mirror: it has taken " + entry.id() + ", which nobody made");
          }
        }
      }
    }
    demandSalvageOfAll(stores);
    world.note("mirror has all", "");
  }

  /** Its bodies alone must make a store that holds as much, even if some come out of order. */
  private void demandSalvageOfAll(Store[] stores) {
    Engine rebuilt = new MemoryEngine();
    MirrorSalvage salvage =
        new MirrorSalvage(
            host.organization(), List.of(), world.map, rebuilt, new Random(stores.length));
    stores[0]
        .engine()
        .scan(
            Engine.Table.BODIES,
            new byte[0],
            new byte[] {-1},
            (key, body) -> {
              salvage.take(body, () -> body);
              return true;
            });
    salvage.finish(warning -> {});
    for (int number = 0; number < stores.length; number++) {
      Store copy = new Store(rebuilt, number);
      for (Hash space : stores[number].spaces()) {
        for (LogEntry entry : stores[number].space(space).log(0, Integer.MAX_VALUE)) {
          if (!copy.space(space).holds(entry.id())) {
            throw new Violation("mirror: a salvage loses " + entry.id());
          }
        }
      }
      if (copy.damageCount() > 0) {
        throw new Violation("mirror: a salvage lacks " + copy.damage(1));
      }
    }
  }
}
