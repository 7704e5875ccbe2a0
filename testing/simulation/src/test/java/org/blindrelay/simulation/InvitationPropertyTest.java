package org.blindrelay.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.Roster;
import org.blindrelay.client.auth.EarlierRoster;
import org.blindrelay.client.auth.JoinRound;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.background.JoinAttendant;
import org.blindrelay.client.runtime.Applying;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Errand;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.JoinRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tablets join by shared links, through administrators who act apart and are killed, put back from
 * copies, cloned, revoked or of 0.5.0, while nodes die and the cluster is restored.
 */
class InvitationPropertyTest {
  private static final int STEPS = 150;
  private static final List<String> NAMES = List.of("slate-a", "slate-b", "slate-c", "slate-d");

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("invitation.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLinkLetsOneDeviceInAndNoOther(long seed) {
    Story story = new Story(seed);
    for (int step = 0; step < STEPS; step++) {
      story.step();
    }
    story.settle();
  }

  private static final class Newcomer {
    final InvitationLink link;
    final Disk disk;
    Program program;
    Core core;
    State state = State.UNREACHABLE;

    Newcomer(InvitationLink link, Disk disk) {
      this.link = link;
      this.disk = disk;
    }
  }

  private record Work(int node, JoinRound round) {}

  private static final class Story {
    final Quay quay;
    final Scheduler dice;
    final Hash ship;
    final List<Tablet> offices = new ArrayList<>();
    final Map<Tablet, Work> work = new HashMap<>();
    final Map<InvitationLink, Instant> links = new LinkedHashMap<>();
    final List<Newcomer> newcomers = new ArrayList<>();

    /** The links that an administrator has been shown to be withdrawn and unused. */
    final Set<InvitationLink> dead = new HashSet<>();

    /** The devices whose people have at some time had no team. */
    final Set<String> dropped = new HashSet<>();

    /** Those, and the ones that a device had only claimed by then. */
    final Set<InvitationLink> shownUnused = new HashSet<>();

    final boolean restoresCluster;
    Instant now = Instant.ofEpochSecond(1_000_000);
    Runnable backup;
    boolean wasRestored;
    boolean isAnnaRevoked;

    Story(long seed) {
      quay = new Quay(seed, new Scenario(Scenario.Host.FORGETFUL, 3, 1, 1, 3, 0, 0, 0), 10 * MILLI);
      dice = quay.scheduler;
      restoresCluster = seed % 4 == 0;
      quay.loses =
          (from, frame) -> {
            assertThat(new String(frame.toByteArray(), UTF_8)).doesNotContain("slate-", "owner of");
            return false;
          };
      ship = quay.found();
      core(quay.admin).with(parts -> parts.administration().promote(quay.anna.name));
      apply(quay.admin, NAMES);
      List.of(quay.admin, quay.anna, quay.anna).forEach(quay::upToDate);
      Tablet clone = new Tablet(quay.world, quay.admin.image().copy(), 5 * MILLI, false);
      quay.world.tablets.add(clone);
      offices.addAll(List.of(quay.admin, quay.anna, clone));
      offices.forEach(Tablet::backUp);
      backup = quay.backUp();
    }

    void apply(Tablet office, List<String> names) {
      if (core(office).with(parts -> parts.spaces().list().isEmpty())) {
        return; // This copy is older than the ship, and would found another of its name.
      }
      NAMES.stream().filter(name -> !names.contains(name)).forEach(dropped::add);
      List<Roster.Row> rows =
          new ArrayList<>(List.of(Roster.teamRole("crew", "vessel0", Role.WRITER)));
      for (String name : names) {
        rows.add(Roster.invited("owner of " + name, name));
        rows.add(Roster.member("owner of " + name, "crew"));
      }
      Roster roster = new Roster(rows);
      core(office)
          .with(parts -> parts.staffing().apply(roster, parts.staffing().plan(roster).code()));
    }

    void step() {
      Tablet office = dice.pick(offices);
      int roll = dice.between(0, 99);
      if (roll < 8 || links.isEmpty()) {
        unlessRefused(() -> invite(office, dice.pick(NAMES)));
      } else if (roll < 18) {
        List<InvitationLink> all = new ArrayList<>(links.keySet());
        InvitationLink link = dice.pick(all.subList(Math.max(0, all.size() - 3), all.size()));
        for (int holders = dice.between(1, 2); holders > 0; holders--) {
          ask(arrive(link), dice.between(0, 2));
        }
      } else if (roll < 30 && !newcomers.isEmpty()) {
        ask(dice.pick(newcomers), dice.between(0, 2));
      } else if (roll < 88) {
        unlessRefused(() -> attend(office, dice.between(0, 2)));
      } else {
        unlessRefused(() -> disturb(office));
      }
    }

    void disturb(Tablet office) {
      switch (dice.between(0, 11)) {
        case 0 -> restart(office, office::crash);
        case 1 -> restart(office, office::restore);
        case 2 -> offices.forEach(Tablet::backUp);
        case 3 -> withdraw(office, dice.pick(new ArrayList<>(links.keySet())));
        case 4 -> {
          dice.pick(quay.world.servers).kill(dice.now() + SECOND);
          dice.sleep(dice.between(0, 3) * SECOND);
        }
        case 5 -> now = now.plus(Duration.ofDays(1));
        case 6 -> apply(office, NAMES.stream().filter(name -> dice.chance(0.8)).toList());
        case 7 -> {
          if (dice.chance(0.4) && !wasRestored && isSynced(quay.admin)) {
            isAnnaRevoked = true;
            core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
            quay.syncPatiently(quay.admin);
          }
        }
        case 8 -> newcomers.forEach(this::restart);
        case 9 -> dismissAsEarlierRelease(office, dice.pick(NAMES));
        case 10 -> applyAsEarlierRelease(office);
        default -> {
          if (restoresCluster && !isAnnaRevoked) {
            wasRestored = true;
            quay.comeBackFrom(backup);
          }
        }
      }
    }

    /** Commands are refused on a revoked device, or for a name that has joined or was dropped. */
    void unlessRefused(Runnable command) {
      try {
        command.run();
      } catch (BlindrelayException e) {
        assertThat(e.getMessage())
            .containsPattern(
                "not an administrator|enrolled already|awaits no device|has no invitation"
                    + "|is revoked and gets no new keys|was revoked|~|cannot read all of the directory");
      }
    }

    boolean isSynced(Tablet office) {
      return quay.sync(office).currentAsOf() != null;
    }

    void restart(Tablet office, LongConsumer how) {
      work.remove(office);
      how.accept(dice.now() + MILLI);
      dice.sleep(2 * MILLI);
    }

    InvitationLink invite(Tablet office, String name) {
      Instant expires = now.plus(Duration.ofDays(dice.between(1, 3)));
      Core core = core(office);
      InvitationLink made =
          core.with(parts -> parts.inviter.make(List.of(name), core.map(), expires)).get(0);
      InvitationLink link = InvitationLink.parse(made.text());
      links.put(link, expires);
      if (dice.chance(0.8)) {
        quay.sync(office);
      }
      return link;
    }

    void withdraw(Tablet office, InvitationLink link) {
      Core core = core(office);
      long known =
          listOn(office).stream().filter(each -> each.device().equals(link.device)).count();
      long made = links.keySet().stream().filter(each -> each.device.equals(link.device)).count();
      core.run(() -> core.workspace().inviter.withdraw(List.of(link.device)));
      if (isSynced(office) && known == made) {
        noteDead(link.device);
        if (!restoresCluster
            && listOn(office).stream()
                .noneMatch(
                    each ->
                        each.device().equals(link.device)
                            && each.state() == Invitation.State.USED)) {
          links.keySet().stream()
              .filter(each -> each.device.equals(link.device))
              .forEach(shownUnused::add);
        }
      }
    }

    void dismissAsEarlierRelease(Tablet office, String name) {
      Core core = core(office);
      if (newcomers.stream().noneMatch(each -> each.link.device.equals(name))) {
        dropped.add(name);
        core.run(() -> EarlierRoster.revoke(core.workspace(), "owner of " + name));
        if (isSynced(office)) {
          noteDead(name);
        }
      }
    }

    void applyAsEarlierRelease(Tablet office) {
      Core core = core(office);
      List<Invitation> known = listOn(office);
      core.run(() -> EarlierRoster.apply(core.workspace(), "crew"));
      if (isSynced(office)) {
        for (String name : NAMES) {
          if (known.stream().filter(each -> each.device().equals(name)).count()
              == links.keySet().stream().filter(each -> each.device.equals(name)).count()) {
            noteDead(name);
          }
        }
      }
    }

    void noteDead(String name) {
      links.keySet().stream()
          .filter(each -> each.device.equals(name) && holders(each).isEmpty() && !restoresCluster)
          .forEach(dead::add);
    }

    List<Invitation> listOn(Tablet office) {
      return core(office).with(parts -> parts.inviter.list(now));
    }

    List<Newcomer> holders(InvitationLink link) {
      return newcomers.stream().filter(each -> each.link.equals(link)).toList();
    }

    Newcomer arrive(InvitationLink link) {
      if (holders(link).isEmpty() && !now.isBefore(links.get(link))) {
        dead.add(link);
      }
      Newcomer each = new Newcomer(link, quay.world.newDisk());
      String host = "newcomer" + newcomers.size();
      quay.world.network.place(host, 5 * MILLI);
      each.program = new Program(dice, host, 1);
      each.core =
          Core.request(each.disk.open(each.program), quay.world.newRandom(), 1, link.device);
      Applying.accept(each.core, link);
      newcomers.add(each);
      return each;
    }

    void restart(Newcomer each) {
      each.program.kill();
      each.disk.losePower();
      each.program = new Program(dice, each.program.host(), 1);
      each.core = Core.open(each.disk.open(each.program), quay.world.newRandom(), 1);
      assertThat(each.core.hasJoined()).isEqualTo(each.state == State.JOINED);
    }

    Frame errand(Program from, int node, List<Frame> frames) {
      ClusterMap.Node entry = quay.world.map.nodes().get(node);
      Dialer dialer = quay.world.network.dialer(from);
      Errand errand = Errand.start(dialer, entry.address(), entry.tlsPin(), frames, () -> {});
      boolean unused = dice.await(2 * SECOND, errand::isOver);
      return errand.await(0);
    }

    void ask(Newcomer each, int node) {
      if (each.state == State.JOINED) {
        return;
      }
      Applying applying = new Applying(each.core, each.core.identity().invitation());
      Frame reply = errand(each.program, node, List.of(applying.frame()));
      if (dice.chance(0.1)) {
        return; // It was killed before it took the reply.
      }
      JoinProgress progress = applying.take(reply);
      each.state =
          progress.isPending() && each.state != State.UNREACHABLE ? each.state : progress.state();
      if (each.state == State.JOINED) {
        assertThat(dead).as("withdrawn or expired").doesNotContain(each.link);
        assertThat(shownUnused).as("withdrawn").doesNotContain(each.link);
        assertThat(wasRestored || joinedBy(each.link).size() == 1).as("used once").isTrue();
      }
    }

    List<Newcomer> joinedBy(InvitationLink link) {
      return holders(link).stream().filter(each -> each.state == State.JOINED).toList();
    }

    List<JoinRequest> call(Tablet office, int node, List<Frame> answers) {
      Hash pin = quay.world.map.nodes().get(node).tlsPin();
      List<Frame> frames = JoinAttendant.frames(core(office), pin, answers, 0);
      return errand(office.run().program, node, frames).getJoinRequests().getRequestsList();
    }

    /** One step of a round. The others act between any two. */
    void attend(Tablet office, int node) {
      Work present = work.remove(office);
      if (present == null) {
        List<JoinRequest> requests = call(office, node, List.of());
        if (requests.isEmpty()) {
          return;
        }
        present = new Work(node, new JoinRound(requests));
      }
      if (!isSynced(office)) {
        return;
      }
      JoinRound round = present.round;
      var outcomes = core(office).with(parts -> Optional.ofNullable(round.advance(parts, now)));
      if (outcomes.isEmpty()) {
        work.put(office, present);
      } else {
        call(office, present.node, outcomes.get().stream().map(JoinAttendant::frame).toList());
      }
    }

    void answerAll() {
      for (int turn = 0; turn < 5; turn++) {
        dice.sleep(21 * SECOND);
        newcomers.forEach(each -> ask(each, 0));
        do {
          attend(quay.admin, 0);
        } while (work.containsKey(quay.admin));
        newcomers.forEach(each -> ask(each, 0));
      }
    }

    void settle() {
      quay.awaitVoting();
      work.clear();
      for (int turn = 0; turn < 2; turn++) {
        offices.forEach(quay::sync);
      }
      answerAll();
      List<Invitation> listed = listOn(quay.admin);
      List<EnrolledDevice> enrolled =
          core(quay.admin).with(parts -> parts.administration().devices());
      String notices = String.join("\n", core(quay.admin).status().notices());
      for (InvitationLink link : links.keySet()) {
        List<PublicKey> ids =
            holders(link).stream().map(each -> each.core.identity().id()).toList();
        long in = enrolled.stream().filter(device -> ids.contains(device.id())).count();
        assertThat(in).isLessThanOrEqualTo(dead.contains(link) ? 0 : wasRestored ? ids.size() : 1);
        if (in > 1) {
          assertThat(notices).contains(link.device + " was used by more than one device, and");
        }
        if (holders(link).stream().anyMatch(each -> each.state == State.USED)
            && !isAnnaRevoked
            && !wasRestored) {
          assertThat(listed)
              .anyMatch(each -> each.device().equals(link.device) && each.furtherUses() > 0);
        }
      }
      for (Newcomer each : newcomers) {
        if (each.state == State.JOINED) {
          assertThat(enrolled)
              .filteredOn(device -> device.id().equals(each.core.identity().id()))
              .singleElement()
              .matches(device -> ("owner of " + each.link.device).equals(device.person()));
          Rights rights = core(quay.admin).verifiedStore().access(ship).rights();
          assertThat(
                  dropped.contains(each.link.device)
                      || rights.role(each.core.identity().id()) == Role.WRITER)
              .as("it has its ship")
              .isTrue();
        }
      }
      aNewLinkStillWorks();
    }

    void aNewLinkStillWorks() {
      apply(quay.admin, List.of("slate-last"));
      newcomers.clear();
      Newcomer last = arrive(invite(quay.admin, "slate-last"));
      answerAll();
      assertThat(last.state).isEqualTo(State.JOINED);
      last.program.kill();
      Tablet tablet =
          new Tablet(quay.world, new Tablet.Image(last.disk, new HashSet<>()), MILLI, false);
      quay.world.tablets.add(tablet);
      quay.upToDate(tablet);
      assertThat(Quay.isMember(tablet, ship)).isTrue();
    }
  }
}
