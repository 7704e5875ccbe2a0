package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.store.StoreException;

/** What users do during the storm. A device may refuse any of it. */
final class Workload {
  private static final int MAX_SPACES = 3;
  private static final int BURST_BUNDLES = 70;
  private static final int TABLET_WITH_SMALL_BUDGET = 3;
  private static final int SMALL_BUDGET_BYTES = 20_000;
  private static final long STEP = SECOND / 3;

  private final World world;
  private final Scheduler dice;
  private final CrewChanges crewChanges;
  private final double peerShare;
  private final double attachmentShare;
  private final double removalShare;
  private final double subscriberShare;
  private final double backgroundShare;
  private final double feedShare;
  private final double approverShare;
  private int bursts;

  Consumer<Tablet.Run> alsoAtEachVisit = run -> {};

  Workload(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.peerShare = dice.pick(List.of(0.0, 0.1, 0.3));
    this.attachmentShare = world.buckets == null ? dice.pick(List.of(0.0, 0.05, 0.2)) : 0.3;
    this.subscriberShare = dice.pick(List.of(0.0, 0.0, 0.3));
    this.backgroundShare = dice.pick(List.of(0.0, 0.0, 0.0, 0.3));
    this.bursts = dice.chance(0.05) ? 1 : 0;
    this.removalShare = dice.pick(List.of(0.0, 0.5, 0.9));
    this.crewChanges = new CrewChanges(world, dice.chance(0.3));
    this.feedShare = dice.pick(List.of(0.0, 0.0, 0.3));
    this.approverShare = dice.pick(List.of(0.0, 0.6));
  }

  void start() {
    world.tablets.get(0).run().act(this::foundSpace);
    world.tablets.forEach(this::drive);
  }

  /** Keeps a tablet's user busy until the storm ends. */
  void drive(Tablet tablet) {
    dice.after(
        dice.random.nextInt((int) (2 * world.scenario.actionGap())),
        () -> {
          if (world.isStormy()) {
            tablet.run().act(this::visit);
            drive(tablet);
          }
        });
  }

  /** Everyone acts at once. */
  void rush() {
    world.tablets.forEach(tablet -> tablet.run().act(this::visit));
  }

  private void visit(Tablet.Run run) {
    if (world.scenario.actionGap() % 2 == 0) {
      run.core.run(() -> run.core.following().setManySpaces(2)); // Half of all runs ask briefly.
    }
    if (world.scenario.actionGap() % 3 == 0) {
      run.core.run(() -> run.core.following().setLongHistory(JoinClaims.LONG_HISTORY_ITEMS));
    }
    run.core.run(new SavedClaims(run)::checkSaved);
    new AttachmentClaims(run).checkStatuses();
    if (world.tablets.indexOf(run.tablet()) == TABLET_WITH_SMALL_BUDGET) {
      run.tablet().hasSmallBudget = true;
      run.core.setDefaultAttachmentBudget(SMALL_BUDGET_BYTES);
      run.core.run(() -> run.core.outbox().cache().trim());
    }
    if (run.tablet().id.equals(world.tablets.get(0).id) && dice.chance(0.35)) {
      attempt(run, () -> administer(run));
    }
    List<Edits.Place> places = Reader.places(world);
    places.removeIf(place -> !Reader.isMember(run, place.space()));
    for (int left = places.isEmpty() ? 0 : dice.between(0, 3); left > 0; left--) {
      Edits.Place place = dice.pick(places);
      if (dice.chance(attachmentShare)) {
        attempt(run, () -> Writer.attach(run, place));
      } else {
        attempt(run, () -> Writer.edit(run, place));
      }
    }
    if (!places.isEmpty() && bursts > 0 && dice.chance(0.2)) {
      bursts--;
      attempt(run, () -> burst(run, dice.pick(places)));
    }
    attempt(run, () -> alsoAtEachVisit.accept(run));
    if (dice.chance(feedShare)) {
      run.tablet().feedCopy.followAndCheck(run);
    }
    Tablet shipmate = dice.pick(world.tablets);
    if (dice.chance(peerShare) && !shipmate.id.equals(run.tablet().id)) {
      new Meeting(run).dial(shipmate);
    } else if (run.background != null) {
      if (dice.chance(0.3)) {
        run.background.setOnline(dice.chance(0.7));
      }
    } else if (!run.syncing && run.subscription == null && dice.chance(backgroundShare)) {
      BackgroundRun.start(run, Duration.ofMillis(dice.between(20, 1000)), Duration.ofSeconds(8));
    } else if (!run.syncing) {
      Duration timeout = Duration.ofMillis(dice.span(SECOND / 4, 30 * SECOND) / Scheduler.MILLI);
      SyncOptions options = SyncOptions.defaults().withTimeout(timeout);
      if (timeout.toMillis() % 8 != 0) {
        options = options.withHistory(SyncOptions.History.NEWEST); // Joining then lasts a while.
      }
      if (run.subscription == null && dice.chance(subscriberShare)) {
        Uplink.subscribe(run);
      }
      Uplink.sync(run, options.withAccessOnly(dice.chance(0.04)), result -> {});
    }
  }

  /** Enough bundles for the Merkle tree to branch, and for a new reader to prefer it to a log. */
  private void burst(Tablet.Run run, Edits.Place place) {
    world.note("burst of bundles", run.tablet());
    for (int left = BURST_BUNDLES; left > 0; left--) {
      Writer.edit(run, place);
      run.core.seal();
    }
  }

  private void administer(Tablet.Run run) {
    if (world.spaces.isEmpty() || (world.spaces.size() < MAX_SPACES && dice.chance(0.3))) {
      foundSpace(run);
      return;
    }
    Hash space = dice.pick(world.spaces);
    Tablet other = dice.pick(inspectors());
    if (!run.core.transact(() -> run.core.verifiedStore().access(space).isMember(other.id))) {
      if (!world.edits.wasRemoved(space, other.id)) {
        crewChanges.grant(run, space, other);
      }
    } else if (dice.chance(removalShare)) {
      switch (dice.between(0, 3)) {
        case 0 -> crewChanges.remove(run, space, other);
        case 1 -> removeAfterMeeting(run.tablet(), space, other);
        case 2 -> removeAfterHandover(run.tablet(), space, other);
        default -> crewChanges.demote(run, space, other);
      }
    }
    if (dice.chance(0.5)) {
      crewChanges.admitAll(run, space);
    }
    if (dice.chance(approverShare)) {
      SignOffClaims.appointOrWithdraw(run, space, dice.pick(inspectors()));
    }
  }

  /** The removal keeps an attachment that only the two of them have, and overtakes it. */
  private void removeAfterMeeting(Tablet admin, Hash space, Tablet member) {
    crewChanges.breakOffUploads(admin);
    member
        .run()
        .act(
            run -> {
              attempt(run, () -> Writer.attach(run, new Edits.Place(space, Writer.ALBUM)));
              new Meeting(run).dial(admin);
            });
    Consumer<Tablet.Run> remove = run -> attempt(run, () -> crewChanges.remove(run, space, member));
    dice.after(dice.span(SECOND / 2, 2 * SECOND), world.ifStormy(() -> admin.run().act(remove)));
  }

  /**
   * A shipmate builds on an edit that the removal then holds, edits while it cannot see that one,
   * and so may cover it. Then it is admitted.
   */
  private void removeAfterHandover(Tablet admin, Hash space, Tablet member) {
    Tablet shipmate = dice.pick(inspectors());
    if (shipmate.id.equals(member.id)) {
      return;
    }
    Edits.Place place =
        dice.pick(
            Reader.places(world).stream().filter(each -> each.space().equals(space)).toList());
    member
        .run()
        .act(
            run -> {
              attempt(run, () -> Writer.edit(run, place));
              new Meeting(run).dial(shipmate);
            });
    later(1, shipmate, run -> Writer.attach(run, place));
    later(1, admin, run -> crewChanges.remove(run, space, member));
    later(2, shipmate, run -> new Meeting(run).dial(admin));
    later(3, shipmate, run -> Writer.edit(run, place));
    later(4, admin, run -> crewChanges.admitAll(run, space));
  }

  private void later(int steps, Tablet tablet, Consumer<Tablet.Run> action) {
    dice.after(
        steps * STEP,
        world.ifStormy(() -> tablet.run().act(run -> attempt(run, () -> action.accept(run)))));
  }

  private void foundSpace(Tablet.Run run) {
    Hash space = run.core.createSpace("vessel" + dice.random.nextInt(Integer.MAX_VALUE));
    world.spaces.add(space);
    Map<String, Role> crew = new TreeMap<>();
    inspectors().stream()
        .filter(t -> dice.chance(0.75))
        .forEach(t -> crew.put(t.name, Role.WRITER));
    run.core.grant(space, crew);
    world.note("space founded", space.brief() + " for " + crew.keySet());
  }

  private List<Tablet> inspectors() {
    return new ArrayList<>(world.tablets.subList(1, world.scenario.devices()));
  }

  private void attempt(Tablet.Run run, Runnable action) {
    try {
      action.run();
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      world.note("action refused", run.tablet() + " " + e.getMessage());
    }
  }
}
