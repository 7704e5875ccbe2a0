package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.Measure;
import org.blindrelay.replica.Node;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.simulation.check.Durability;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.StoreException;

/** One node of the map, with its supervisor, through all its disks and processes. */
final class Server implements Durability.Replica {
  private final World world;
  private final Node.Config config;
  private final boolean holdsPartitions;
  private final List<Disk> disks = new ArrayList<>();
  private final List<Disk> backups = new ArrayList<>();

  /** Processes that have been replaced, and live on with their old disks. */
  private final List<Run> ghosts = new ArrayList<>();

  private Run current;
  private boolean recovering;

  Server(World world, int node, Organization organization) {
    this.world = world;
    this.config = new Node.Config(world.map, node, world.nodeKeys.get(node), organization);
    this.holdsPartitions =
        world.map.partitions().stream().anyMatch(partition -> partition.replicas().contains(node));
    disks.add(world.newDisk());
    backUp();
    current = new Run();
  }

  static String host(int node) {
    return "node" + node;
  }

  int node() {
    return config.self();
  }

  Program program() {
    return current.program;
  }

  boolean isVoting() {
    return current.program.isAlive() && (current.voted || !holdsPartitions);
  }

  boolean hasGhost() {
    return !ghosts.isEmpty();
  }

  @Override
  public Disk disk() {
    return disks.get(disks.size() - 1);
  }

  @Override
  public boolean isRecovering() {
    return recovering;
  }

  @Override
  public boolean everFsynced(ByteString body) {
    return disks.stream().anyMatch(disk -> disk.everFsynced().contains(body));
  }

  Set<ByteString> everFsynced() {
    Set<ByteString> all = new HashSet<>();
    disks.forEach(disk -> all.addAll(disk.everFsynced()));
    return all;
  }

  void backUp() {
    backups.add(disk().backUp());
  }

  /** A copy of one of its backups, the oldest of which is empty. */
  Disk oldDisk() {
    return world.scheduler.pick(backups).backUp();
  }

  /** Kills the process. The page cache survives, still unsynced. */
  void kill(long restartAt) {
    current.exit();
    restart(restartAt);
  }

  void cutPower(long restartAt) {
    current.program.kill();
    disk().losePower();
    restart(restartAt);
  }

  void replaceDisk(Disk disk, long restartAt) {
    cutPower(restartAt);
    use(disk);
  }

  /** Starts a process on another disk, and leaves the old one running until then at most. */
  void replaceLeavingGhost(Disk disk, long ghostUntil) {
    Run ghost = current;
    ghosts.add(ghost);
    world.scheduler.at(ghostUntil, ghost::exit);
    use(disk);
    current = new Run();
  }

  private void use(Disk disk) {
    disks.add(disk);
    recovering = holdsPartitions;
  }

  private void restart(long time) {
    Run dead = current;
    world.scheduler.at(
        time,
        () -> {
          if (current.equals(dead)) {
            world.note("server start", this);
            current = new Run();
          }
        });
  }

  @Override
  public String toString() {
    return host(node());
  }

  /** One process. */
  private final class Run implements Node.Events {
    final Program program = new Program(world.scheduler, host(node()), world.soundClockRate());
    final Disk disk = disk();
    final List<Run> contenders = ghosts.stream().filter(ghost -> !ghost.voted).toList();
    boolean voted;

    Run() {
      List<Loop> shards = new ArrayList<>();
      while (shards.size() < world.scenario.shards()) {
        shards.add(new TaskLoop(program, this::guard));
      }
      Node.Environment environment =
          new Node.Environment(
              new TaskLoop(program, this::guard),
              shards,
              world.network.dialer(program),
              world.newRandom(),
              this);
      Node node = new Node(config, disk.open(program), environment);
      Hash tlsPin = world.map.nodes().get(node()).tlsPin();
      world.network.listen(new Network.Service(program, tlsPin, node::accept));
      node.start();
      if (world.scheduler.chance(0.5)) {
        // So hasty that it meets uploads, pulls and repairs half way.
        node.scrub(
            new ScrubPolicy(
                1 << 20, world.scheduler.between(100, 2000), world.scheduler.between(0, 500)));
      }
    }

    private void guard(Runnable turn) {
      try {
        turn.run();
      } catch (StoreException e) {
        if (!Disk.caused(e)) {
          throw e;
        }
        exitAndRestart("server exit on a failed write");
      }
    }

    @Override
    public void log(String line) {
      world.scheduler.log(() -> Server.this + " logs: " + line);
      if (line.startsWith("a request failed")) {
        throw new Violation("crash: " + Server.this + " logs: " + line);
      } else if (line.startsWith("caught up")) {
        voted = true;
        disk.whenSynced(this::caughtUp);
      }
    }

    /** A ghost that was still starting can take the node back, so none may have been about. */
    private void caughtUp() {
      if (equals(current) && program.isAlive() && contenders.isEmpty() && recovering) {
        world.note("replica rebuilt", Server.this);
        recovering = false;
        world.checkAckedItemsSurvive();
      }
    }

    @Override
    public void measured(Measure what, long amount) {
      if (amount > 0 && what == Measure.RECLAIMED_PARTS) {
        world.note("part reclaimed", Server.this);
      } else if (amount > 0 && what == Measure.SCRUB_FINDS) {
        world.note("scrub finds damage", Server.this);
      }
    }

    @Override
    public void superseded() {
      exitAndRestart("server exit when superseded");
    }

    private void exitAndRestart(String why) {
      if (program.isAlive()) {
        world.note(why, Server.this);
        exit();
        if (equals(current)) {
          restart(world.scheduler.now() + world.scheduler.span(10 * MILLI, 1000 * MILLI));
        }
      }
    }

    void exit() {
      ghosts.remove(this);
      if (program.isAlive()) {
        program.kill();
        world.network.hangUp(program);
      }
    }
  }
}
