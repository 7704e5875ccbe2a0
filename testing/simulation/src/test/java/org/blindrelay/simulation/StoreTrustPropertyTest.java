package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.trust.Restoration;
import org.blindrelay.membership.trust.Restoration.Candidate;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Order;
import org.blindrelay.wire.control.Origin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes start on bare mount points, on earlier stores and on old copies, before and after a restore
 * from backups that are older than the partition's move to other nodes. One node may be left out,
 * and start later under its old keys. "Up to date" must cover what was acked, and the cluster must
 * serve with no command once the right disks are mounted.
 */
@Tag("slow")
class StoreTrustPropertyTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void upToDateCoversWhatWasAckedAndRestored(int seed) {
    Story story = new Story(seed);
    story.beforeTheBackups();
    story.growAndRestore();
    story.afterTheRestore();
  }

  private static final class Story {
    private static final int NODES = 6;

    private final Quay quay;
    private final World world;
    private final Scheduler dice;
    private final List<Site> sites = new ArrayList<>();
    private final Map<Integer, List<Disk>> earlierStores = new HashMap<>();
    private final List<Ledger.Entry> owed = new ArrayList<>();
    private final Tablet earlyReader;
    private final Tablet lateWriter;
    private final Hash earlySpace;
    private final Hash lateSpace;
    private ClusterConfig charter;

    /** Those who hold the early work never sync after the restore, or they would bring it back. */
    Story(int seed) {
      Scenario scenario = new Scenario(Scenario.Host.FORGETFUL, NODES, 1, 1, 5, 0, 0, 0, true);
      quay = new Quay(seed, scenario, 60 * MILLI);
      world = quay.world;
      dice = quay.scheduler;
      charter = ClusterConfig.founding(world.map);
      earlyReader = world.tablets.get(3);
      lateWriter = world.tablets.get(4);
      earlySpace = quay.found(quay.anna, quay.ben, earlyReader);
      lateSpace = quay.found(lateWriter, quay.ben);
      world.tablets.forEach(quay::upToDate);
      for (Server server : world.servers) {
        sites.add(new Site(world, server, charter));
        earlierStores.put(server.node(), new ArrayList<>(List.of(server.disk().backUp())));
      }
      supervise();
    }

    void beforeTheBackups() {
      for (int step = dice.between(0, 5); step > 0; step--) {
        strike();
        write(quay.anna, earlySpace);
        read(earlyReader);
      }
      mountTheRightDisks();
      awaitCurrent();
      assertThat(write(quay.anna, earlySpace)).isTrue();
      assertThat(read(earlyReader)).isTrue();
    }

    void growAndRestore() {
      dice.sleep(5 * SECOND);
      List<Disk> backups = world.servers.stream().map(server -> server.disk().backUp()).toList();
      Authority authority = new Authority(world);
      authority.start();
      authority.order(
          Order.newBuilder().addAllDrain(List.of(0, 1, 2).subList(0, dice.pick(List.of(1, 3, 3)))));
      assertThat(dice.await(180 * SECOND, authority::isSettled)).isTrue();
      authority.downUntil(Long.MAX_VALUE);
      charter = authority.charter();

      sites.forEach(Site::switchOff);
      if (dice.chance(0.5)) {
        sites.forEach(Site::loseRevocations);
      }
      world.rolledBackAt = dice.now();
      int absent = dice.chance(0.3) ? dice.between(0, NODES - 1) : -1;
      sites.removeIf(site -> site.server.node() == absent);
      List<Candidate> found = new ArrayList<>();
      Map<Integer, Keys> keys = new HashMap<>();
      for (Site site : sites) {
        int node = site.server.node();
        site.restore(backups.get(node));
        Origin store = Origin.newBuilder().setName(site.look().id()).setBlank(true).build();
        found.add(new Candidate(node, world.map.nodes().get(node).address(), store, true));
        world.nodeKeys.set(node, Signer.generate(dice.random));
        keys.put(
            node,
            AdminCommands.entry(node, world.newEntry(node, world.nodeKeys.get(node))).getKeys());
      }
      Restoration restoration = new Restoration(found, List.of(charter), charter);
      assertThat(restoration.missing()).isEqualTo(absent < 0 ? List.of() : List.of(absent));
      Instant now = Instant.parse("2026-01-01T00:00:00Z");
      charter = restoration.found(keys, world.operator, quay.admin.id, now, dice.random);
      world.decided(charter.map());
      if (absent >= 0) {
        world.servers.get(absent).kill(dice.now() + dice.span(MILLI, 30 * SECOND));
      }
      sites.forEach(site -> site.server.configure());
    }

    void afterTheRestore() {
      double late = dice.pick(List.of(0.2, 0.5));
      boolean formerReplicasAreLate = dice.chance(0.5);
      for (Site site : sites) {
        if (formerReplicasAreLate ? site.server.node() < 3 : dice.chance(late)) {
          startOnAnother(site);
        } else {
          site.startOn(site.named());
        }
      }
      for (int step = dice.between(1, 4); step > 0; step--) {
        dice.sleep(dice.span(SECOND, 12 * SECOND));
        quay.sync(quay.admin);
        write(lateWriter, lateSpace);
        read(quay.ben);
        strike();
      }
      mountTheRightDisks();
      quay.syncPatiently(quay.admin);
      awaitCurrent();
      assertThat(write(lateWriter, lateSpace)).isTrue();
      assertThat(read(quay.ben)).isTrue();
    }

    /** Stores are destroyed or go back one at a time. Any number may be late, or swapped. */
    private void strike() {
      Site site = dice.pick(sites);
      boolean mayLose = sites.stream().allMatch(Site::isCurrent);
      switch (dice.between(0, 5)) {
        case 0 -> site.mountLate(site.named());
        case 1 -> site.startOn(site.named());
        case 2 -> sites.stream().filter(any -> dice.chance(0.5)).forEach(this::startOnAnother);
        case 3 -> {
          if (mayLose) {
            site.destroyOwn();
          }
          startOnAnother(site);
        }
        case 4 -> {
          if (mayLose) {
            Disk copy = site.copyOfOwn();
            write(charter.map().generation() == 0 ? quay.anna : lateWriter, spaceNow());
            site.startOn(copy);
            awaitCurrent();
          }
        }
        default -> startOnAnother(site);
      }
      dice.sleep(dice.span(MILLI, 8 * SECOND));
    }

    private Hash spaceNow() {
      return charter.map().generation() == 0 ? earlySpace : lateSpace;
    }

    private void startOnAnother(Site site) {
      List<Disk> earlier = earlierStores.get(site.server.node());
      List<Disk> others = earlier.stream().filter(disk -> !disk.equals(site.named())).toList();
      if (site.named() != null) {
        earlier.add(site.named());
      }
      site.startOn(others.isEmpty() || dice.chance(0.5) ? null : dice.pick(others));
    }

    private void mountTheRightDisks() {
      sites.forEach(site -> site.mountLate(site.named()));
    }

    private void awaitCurrent() {
      dice.sleep(SECOND);
      assertThat(dice.await(120 * SECOND, () -> sites.stream().allMatch(Site::isCurrent)))
          .as(() -> "every node serves, with no command: " + sites)
          .isTrue();
    }

    /** Spreads the charter, lets the voters vouch for it, and has each node take its step. */
    private void supervise() {
      dice.after(dice.span(50 * MILLI, SECOND), this::supervise);
      List<Site> running = sites.stream().filter(Site::isOn).toList();
      running.forEach(site -> site.trust().learn(charter));
      List<Integer> vouchers =
          running.stream()
              .filter(site -> site.trust().votesFromVersion() < Long.MAX_VALUE)
              .map(site -> site.server.node())
              .toList();
      FailureDetector heard = new FailureDetector();
      running.forEach(site -> site.answer(heard));
      for (Site site : running) {
        StoreTrust trust = site.trust();
        if (trust.isConfirmed() || Vouchers.suffice(charter, vouchers)) {
          trust.vouchedFor(charter.version());
        }
        site.step(heard);
        site.server.adopt(charter.map());
      }
    }

    private boolean write(Tablet writer, Hash space) {
      quay.edit(writer, space, 1);
      int before = world.ledger.acked().size();
      boolean saved = quay.sync(writer).upToDate();
      List<Ledger.Entry> acked = world.ledger.acked();
      owed.addAll(acked.subList(before, acked.size()));
      return saved;
    }

    private boolean read(Tablet reader) {
      boolean upToDate = quay.sync(reader).upToDate();
      if (upToDate) {
        assertThat(owed)
            .filteredOn(entry -> !entry.hasCopyAmong(reader.image().disk().bodies()))
            .extracting(Ledger.Entry::name)
            .as("what %s lacks, though it is up to date", reader)
            .isEmpty();
      }
      return upToDate;
    }
  }
}
