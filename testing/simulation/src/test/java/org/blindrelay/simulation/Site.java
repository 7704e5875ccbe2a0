package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.host.RevocationCopy;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.Premises;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.simulation.machine.Disk;
import org.jspecify.annotations.Nullable;

/** A server's folder and all the stores that it has had, under the real {@link StoreTrust}. */
final class Site implements Premises, RevocationCopy {
  private static final long NEVER = 1_000_000 * SECOND;

  final Server server;
  private final World world;
  private final Map<Disk, Long> labels = new HashMap<>();
  private @Nullable OwnStore ownStore;
  private long nextLabel;
  private @Nullable List<byte[]> revocations = List.of();

  /** Null for a bare mount point. */
  private @Nullable Disk mounted;

  /** The one that the folder names, unless it was destroyed. */
  private @Nullable Disk named;

  private StoreTrust trust;
  private boolean on = true;
  private boolean open = true;

  /** For a server that runs on its first store. */
  Site(World world, Server server, ClusterConfig charter) {
    this.world = world;
    this.server = server;
    mounted = server.disk();
    long id = StoreTrust.newId(world.scheduler.random);
    label(id);
    keep(new OwnStore(server.node(), id, OwnStore.State.WHOLE));
    trust = new StoreTrust(server.node(), charter, this, world.newRandom());
    server.trust = trust;
    server.revocationCopy = this;
  }

  StoreTrust trust() {
    return trust;
  }

  boolean isOn() {
    return on;
  }

  @Nullable Disk named() {
    return named;
  }

  boolean isCurrent() {
    return on && open && !trust.origin().getBlank() && server.isVoting();
  }

  void switchOff() {
    on = false;
    open = false;
    server.cutPower(world.scheduler.now() + NEVER);
  }

  /** Restarts the node with this store in place. */
  void startOn(@Nullable Disk disk) {
    switchOff();
    on = true;
    mounted = disk;
    trust = new StoreTrust(server.node(), trust.charter(), this, world.newRandom());
    openIfOwn();
  }

  /** A disk that is late appears under a node that waits. */
  void mountLate(@Nullable Disk disk) {
    if (on && !open) {
      mounted = disk;
    }
  }

  /** A copy with the same label. */
  Disk copyOfOwn() {
    Disk copy = server.disk().backUp();
    labels.put(copy, labels.get(server.disk()));
    return copy;
  }

  void destroyOwn() {
    named = null;
  }

  void loseRevocations() {
    revocations = null;
  }

  /** What {@code backup restore} does, on a node that is off. */
  void restore(Disk backup) {
    mounted = backup.backUp();
    long id = StoreTrust.newId(world.scheduler.random);
    label(id);
    keep(new OwnStore(server.node(), id, OwnStore.State.RESTORED));
  }

  /** Does what the node's supervisor would. */
  void step(FailureDetector heard) {
    if (on && !open) {
      trust.replaceIfUnneeded(trust.charter().map(), heard);
      openIfOwn();
    } else if (on && server.isVoting() && server.knowsRevocations()) {
      trust.caughtUp(server.map());
    }
  }

  private void openIfOwn() {
    Disk disk = mounted;
    if (trust.look() == StoreTrust.Holding.OWN && disk != null) {
      open = true;
      named = disk;
      server.trust = trust;
      server.replaceDisk(disk, world.scheduler.now());
    }
  }

  /** Adds its answer to a survey. */
  void answer(FailureDetector heard) {
    List<PartitionReport> report = open ? server.report() : null;
    if (report != null) {
      heard.heard(server.node(), report);
      heard.setBlank(server.node(), trust.origin().getBlank());
    }
  }

  @Override
  public @Nullable List<byte[]> read() {
    return revocations;
  }

  @Override
  public void write(List<byte[]> entries) {
    revocations = entries;
  }

  @Override
  public Found look() {
    return mounted == null ? Found.NOTHING : Found.store(labels.getOrDefault(mounted, 0L));
  }

  @Override
  public @Nullable OwnStore ownStore() {
    return ownStore;
  }

  @Override
  public void keep(OwnStore store) {
    ownStore = store;
    named = mounted;
  }

  @Override
  public void label(long id) {
    nextLabel = id;
    if (mounted != null) {
      labels.put(mounted, id);
    }
  }

  @Override
  public void makeStore() {
    world.note("store made", server);
    mounted = world.newDisk();
    named = mounted;
    labels.put(mounted, nextLabel);
  }

  @Override
  public String toString() {
    return server + (open ? " has " : " lacks ") + ownStore + ", " + server.report();
  }
}
