package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Freshness;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.check.Shown;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.sync.SyncProblem;
import org.jspecify.annotations.Nullable;

/**
 * After the storm, with no operator's help: every replica must vote, every device must get up to
 * date and be able to edit, all members must agree, and all that they hold must have three copies.
 */
final class Calm {
  /** A sync's timeout is 30 s, by a clock that may run at a fifth of the true speed. */
  private static final long PATIENCE = 180 * SECOND;

  /** Uploads; their downloads and requests for keys; the keys; their downloads; and quiet. */
  private static final int MAX_PASSES = 6;

  private final World world;
  private final Set<Ledger.Entry> lostNotices = new LinkedHashSet<>();
  private final List<String> troubles = new ArrayList<>();
  private final Map<Edits.Place, Shown> values = new HashMap<>();
  private final Map<Edits.Place, String> signOffs = new HashMap<>();
  private boolean hasAdmitted;

  Calm(World world) {
    this.world = world;
  }

  void demandProgress() {
    demandProgress(null);
  }

  void demandProgress(@Nullable Moves moves) {
    world.note("calm", "");
    if (world.buckets != null) {
      world.scheduler.sleep(5 * SECOND); // Until each node has probed them again.
    }
    if (moves != null) {
      moves.stormEnded(this::await);
    }
    noteLostNotices();
    await(
        () -> world.servers.stream().allMatch(Server::isVoting),
        () -> "a replica never votes: " + world.servers.stream().map(Server::report).toList());
    bringBackRevocations();
    if (world.scenario.host().keepsAcks()) {
      await(() -> shut().isEmpty(), () -> shut() + " never admit a device");
    }
    world.tablets.forEach(this::awaitBackgroundSync);
    await(
        () -> world.tablets.stream().noneMatch(tablet -> tablet.run().syncing),
        () -> "a sync outlasts its timeout");
    syncEveryone();
    if (world.scenario.host().lies()) {
      noteLostNotices(); // Forged receipts may have been on their way.
    }
    if (moves != null) {
      moves.settle(this::await);
      noteLostNotices();
    }
    onEveryTablet(this::editOnce);
    List<Ledger.Entry> survivors = converge();
    onEveryTablet(this::admitAll);
    demandThreeCopies(hasAdmitted ? converge() : survivors);
    onEveryTablet((run, done) -> ProofClaims.checkAll(run, () -> Fork.checkProofs(run, done)));
  }

  /** An outsider may lack the map that would tell it whom to ask. */
  private List<Server> shut() {
    return world.servers.stream()
        .filter(one -> one.isMember() && !one.isMissed() && !one.admitsDevices())
        .toList();
  }

  /** The manual's last step, if two replicas were without their lists at once. */
  private void bringBackRevocations() {
    if (world.hadTwoEmptyStores && world.servers.stream().anyMatch(Server::awaitsAdministrator)) {
      Consumer<Tablet.Run> syncIfIdle =
          run -> {
            if (run.background != null && !run.background.isOnline()) {
              run.background.setOnline(true);
            } else if (!run.syncing && run.background == null) {
              Uplink.sync(
                  run, SyncOptions.defaults().withTimeout(Duration.ofSeconds(30)), result -> {});
            }
          };
      await(
          () -> {
            world.tablets.get(0).run().act(syncIfIdle);
            return world.servers.stream().noneMatch(Server::awaitsAdministrator);
          },
          () -> "the named administrator does not open the cluster");
    }
  }

  /** Brings what was done since the calm began to every member and replica. */
  void spread() {
    demandThreeCopies(converge());
    syncEveryone(); // Convergence asks nothing of a member who was once demoted.
  }

  /** Returns the {@link #survivors}. */
  private List<Ledger.Entry> converge() {
    int passes = 0;
    List<Ledger.Entry> survivors;
    do {
      if (++passes > MAX_PASSES) {
        throw new Violation("progress: devices do not converge: " + troubles);
      }
      syncEveryone();
      survivors = survivors();
    } while (!isSettled(survivors));
    return survivors;
  }

  /** With no help from its user, it must save everything or have a reason that a sync may have. */
  private void awaitBackgroundSync(Tablet tablet) {
    Tablet.Run run = tablet.run();
    BackgroundRun background = run.background;
    if (background == null) {
      return;
    }
    Consumer<Tablet.Run> closeIfDone =
        unused -> {
          List<SyncProblem> problems = background.status().problems();
          if (background.isAtRest()
              || (!problems.isEmpty() && problems.stream().allMatch(one -> isExcused(run, one)))) {
            background.close();
          }
        };
    await(
        () -> {
          run.act(closeIfDone);
          return tablet.run().background == null;
        },
        () -> tablet + " does not sync in the background: " + background.status());
  }

  private void demandThreeCopies(List<Ledger.Entry> survivors) {
    await(
        () -> survivors.stream().allMatch(world.durability::hasThreeCopies),
        () ->
            survivors.stream()
                    .filter(entry -> !world.durability.hasThreeCopies(entry))
                    .map(Ledger.Entry::name)
                    .toList()
                + " never gets three copies");
  }

  private void noteLostNotices() {
    if (!world.scenario.host().keepsAcks()) {
      world.ledger.entries().stream().filter(this::isLostForGood).forEach(lostNotices::add);
    }
  }

  /** Past the fault model: a notice that the host has lost is sent again by those who hold it. */
  private boolean isLostForGood(Ledger.Entry entry) {
    return entry.item() instanceof Notice notice
        && !isOnAServer(entry)
        && world.tablets.stream().noneMatch(tablet -> isOn(tablet.image().disk(), entry))
        && ((world.scenario.host().lies() && world.ledger.acked().contains(entry))
            || world.ledger.entries().stream().noneMatch(grant -> goesUpAgain(notice, grant)));
  }

  /** Any other notice of the same space does as well as a lost one. */
  private boolean hides(Notice lost, Tablet tablet) {
    return lost.recipient().equals(tablet.id)
        && world.ledger.entries().stream()
            .noneMatch(
                entry ->
                    entry.item() instanceof Notice other
                        && other.space().equals(lost.space())
                        && other.grantedSpace().equals(lost.grantedSpace())
                        && isOn(tablet.image().disk(), entry));
  }

  private boolean goesUpAgain(Notice notice, Ledger.Entry grant) {
    return grant.item().id().equals(notice.grant())
        && !isOnAServer(grant)
        && world.tablets.stream().anyMatch(tablet -> isOn(tablet.image().disk(), grant));
  }

  private boolean isOnAServer(Ledger.Entry entry) {
    return world.replicasOf(entry.item().space()).stream()
        .anyMatch(
            server ->
                isOn(server.disk(), entry)
                    || entry.bodies().stream()
                        .allMatch(body -> world.durability.has(server, entry, body)));
  }

  private static boolean isOn(Disk disk, Ledger.Entry entry) {
    return entry.hasCopyAmong(disk.bodies());
  }

  private void syncEveryone() {
    troubles.clear();
    if (!world.scenario.host().keepsAcks()) {
      world.date = world.date.plus(Duration.ofDays(1));
    }
    SyncOptions options = SyncOptions.defaults().withTimeout(Duration.ofSeconds(30));
    onEveryTablet((run, done) -> Uplink.sync(run, options, result -> synced(run, result, done)));
  }

  private void synced(Tablet.Run run, SyncResult result, Runnable done) {
    for (SyncProblem problem : result.causes()) {
      if (!isExcused(run, problem)) {
        throw new Violation("progress: " + run.tablet() + " cannot sync: " + result.problems());
      } else if (problem.kind() == SyncProblem.Kind.MISSING_KEY) {
        troubles.add(run.tablet() + ": " + problem.message());
      }
    }
    done.run();
  }

  /**
   * A key may have to come from a device that syncs later, and a removed one cannot mend damage.
   */
  boolean isExcused(Tablet.Run run, SyncProblem problem) {
    return problem.kind() == SyncProblem.Kind.MISSING_KEY
        || (problem.kind() == SyncProblem.Kind.DAMAGED
            && run.image.disk().hasRot()
            && !run.core
                .verifiedStore()
                .access(requireNonNull(problem.spaceId()))
                .removalEvidence(run.tablet().id)
                .isEmpty()
            && world.spaces.stream()
                .anyMatch(space -> world.edits.wasRemoved(space, run.tablet().id)));
  }

  private void editOnce(Tablet.Run run, Runnable done) {
    List<Edits.Place> places = Reader.places(world);
    places.removeIf(place -> !Reader.mayWrite(run, place.space()));
    if (!places.isEmpty() && troubles.isEmpty() && !run.image.disk().hasRot()) {
      Edits.Place place = world.scheduler.pick(places);
      try {
        Writer.edit(run, place);
      } catch (BlindrelayException e) {
        // A push or a meeting may have brought its grant after its sync, and not yet the rest.
        boolean isNew = String.valueOf(e.getMessage()).contains("not been downloaded in full");
        if (!isNew && !new JoinClaims(run).leavesOut(place.space())) {
          throw e;
        }
      }
      run.core.seal();
    }
    done.run();
  }

  /** The edits just made could not see the held work, and may have covered it. */
  private void admitAll(Tablet.Run run, Runnable done) {
    if (run.tablet().equals(world.tablets.get(0)) && !run.image.disk().hasRot()) {
      for (Hash space : world.spaces) {
        hasAdmitted |= Reader.isMember(run, space) && new CrewChanges(world).admitAll(run, space);
      }
    }
    done.run();
  }

  private boolean isSettled(List<Ledger.Entry> survivors) {
    values.clear();
    signOffs.clear();
    survivors.stream()
        .filter(entry -> !isOnAServer(entry))
        .forEach(entry -> troubles.add("no server has " + entry.name()));
    for (Tablet tablet : world.tablets) {
      Set<ByteString> onDisk = tablet.image().disk().bodies();
      List<Ledger.Entry> due =
          Freshness.due(world.ledger, survivors, tablet.id, tablet.image().disk().everFsynced());
      for (Ledger.Entry lost : lostNotices) {
        if (lost.item() instanceof Notice notice && hides(notice, tablet)) {
          world.note("a notice that nobody holds hides a space", tablet);
          due.removeIf(entry -> entry.item().space().equals(notice.grantedSpace()));
        }
      }
      Freshness.missing(due, onDisk).stream()
          .filter(entry -> !new AttachmentClaims(tablet.run()).mayLackParts(entry))
          .forEach(e -> troubles.add(tablet + " lacks " + e.name()));
    }
    if (troubles.isEmpty()) {
      onEveryTablet((run, done) -> compare(run, world.edits.within(survivors), done));
    }
    return troubles.isEmpty();
  }

  private void compare(Tablet.Run run, Set<Edits.Edit> due, Runnable done) {
    for (Edits.Place place : Reader.places(world)) {
      if (Reader.isMember(run, place.space())) {
        Shown value = Reader.read(run, place);
        Set<String> unshown = world.edits.unshown(due, place, value, Reader.held(run, place));
        if (!unshown.isEmpty()) {
          troubles.add(run.tablet() + " does not show " + unshown);
        } else if (!value.equals(values.computeIfAbsent(place, unused -> value))) {
          troubles.add(run.tablet() + " shows " + value + ", not " + values.get(place));
        } else {
          readAttachments(run, Reader.open(run, place));
          compareSignOffs(run, place);
        }
      }
    }
    if (run.tablet().feedCopy.isInUse()) {
      run.tablet().feedCopy.followAndCheck(run);
    }
    done.run();
  }

  private void compareSignOffs(Tablet.Run run, Edits.Place place) {
    try {
      String own = SignOffClaims.summary(Reader.open(run, place));
      if (!own.equals(signOffs.computeIfAbsent(place, unused -> own))) {
        troubles.add(run.tablet() + " has the sign-offs " + own + ", not " + signOffs.get(place));
      }
    } catch (BlindrelayException e) {
      troubles.add(run.tablet() + ": " + e.getMessage());
    }
  }

  private void readAttachments(Tablet.Run run, Document document) {
    try {
      for (AttachmentInfo file :
          document.exists() ? document.attachmentInfo() : List.<AttachmentInfo>of()) {
        // One that any member or server has is among the survivors, and so is on this disk.
        if (file.downloaded()
            || !(run.tablet().hasSmallBudget || file.status() == AttachmentInfo.Status.NOT_SENT)) {
          readAttachment(run, document, file.name());
        }
      }
    } catch (BlindrelayException e) {
      troubles.add(run.tablet() + ": " + e.getMessage());
    }
  }

  /** Only a read finds damage, so one that fails must not keep the others for a later pass. */
  private void readAttachment(Tablet.Run run, Document document, String name) {
    try {
      document.attachment(name, OutputStream.nullOutputStream());
    } catch (BlindrelayException e) {
      troubles.add(run.tablet() + ": " + e.getMessage());
    }
  }

  /** What must end up everywhere: all that is on a member's disk, and all that was acked. */
  private List<Ledger.Entry> survivors() {
    Set<Ledger.Entry> survivors = new LinkedHashSet<>();
    if (world.scenario.host().keepsAcks()) {
      survivors.addAll(world.ledger.acked());
    }
    for (Tablet tablet : world.tablets) {
      Disk disk = tablet.image().disk();
      List<Ledger.Entry> held = new ArrayList<>(world.ledger.entries());
      held.removeIf(
          entry -> !isOn(disk, entry) || world.edits.wasRemoved(entry.item().space(), tablet.id));
      survivors.addAll(Freshness.due(world.ledger, held, tablet.id, disk.everFsynced()));
      held.stream().filter(entry -> entry.item() instanceof Notice).forEach(survivors::add);
    }
    survivors.removeAll(lostNotices);
    return new ArrayList<>(survivors);
  }

  void onEveryTablet(BiConsumer<Tablet.Run, Runnable> job) {
    List<Tablet> busy = new ArrayList<>(world.tablets);
    for (Tablet tablet : world.tablets) {
      tablet.run().act(run -> job.accept(run, () -> busy.remove(tablet)));
    }
    await(busy::isEmpty, () -> busy + " never finish");
  }

  void await(BooleanSupplier condition, Supplier<String> failure) {
    long deadline = world.scheduler.now() + PATIENCE;
    while (!condition.getAsBoolean()) {
      if (world.scheduler.now() > deadline) {
        throw new Violation("progress: " + failure.get());
      }
      world.scheduler.sleep(SECOND / 10);
    }
  }
}
