package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Disk.Rot.FAILS_CHECKSUM;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Disk;
import org.junit.jupiter.api.Test;

/** What becomes of work when disks cannot read it, for a while or for good. */
class DamageStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL);
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final List<Disk> disks = quay.world.servers.stream().map(Server::disk).toList();

  DamageStoriesTest() {
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
  }

  /** The bodies that a disk gains while something is done. */
  private List<ByteString> gained(Disk disk, Runnable action) {
    quay.scheduler.sleep(4 * SECOND);
    Set<ByteString> before = Set.copyOf(disk.bodies());
    action.run();
    quay.scheduler.sleep(4 * SECOND);
    List<ByteString> gained = new ArrayList<>(disk.bodies());
    gained.removeAll(before);
    return gained;
  }

  private void photograph() {
    quay.attach(quay.anna, space, 100_000);
    core(quay.anna).seal();
  }

  private List<ByteString> saved(Runnable work) {
    return gained(
        disks.get(0),
        () -> {
          work.run();
          quay.upToDate(quay.anna);
        });
  }

  @Test
  void readsThatFailOnEveryReplicaForAWhileLoseNothing() {
    for (int which = 0; which < 2; which++) {
      List<ByteString> bodies = saved(this::photograph);
      ByteString body = bodies.get(which * (bodies.size() - 1));
      disks.forEach(disk -> disk.rot(body, FAILS_CHECKSUM));
      assertThat(quay.sync(quay.ben).upToDate()).isFalse();

      disks.forEach(disk -> disk.recover(body));
      quay.scheduler.sleep(8 * SECOND);

      quay.upToDate(quay.ben);
      assertThat(quay.ben.image().disk().bodies()).containsAll(bodies);
    }
  }

  @Test
  void unsentWorkThatCouldNotBeReadOnceStillGoesUp() {
    Disk disk = quay.anna.image().disk();
    List<ByteString> bodies = gained(disk, this::photograph);
    bodies.subList(0, 2).forEach(body -> disk.rot(body, FAILS_CHECKSUM));
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    bodies.forEach(disk::recover);

    quay.upToDate(quay.anna);
    quay.upToDate(quay.ben);

    assertThat(quay.ben.image().disk().bodies()).containsAll(bodies);
  }
}
