package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.SyncListener;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Freshness;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.cluster.ClusterSync;

/** Records one connection's acks, and checks P4 at the very moment that a sync on it completes. */
final class Witness implements SyncListener {
  /** After each erasure of a space, its items arrive anew. */
  private record Need(Hash item, int erasures) {}

  private final Tablet.Run run;
  private final Tablet tablet;
  private final World world;
  private final Set<Edits.Edit> mustBeAcked = new HashSet<>();
  private final Set<Need> needsOfHeard = new HashSet<>();
  private final SavedClaims claims;
  private final JoinClaims joins;
  private final ReceiptPairs receipts = new ReceiptPairs();
  private Map<Hash, Long> heldWhenAsked = Map.of();
  private boolean accessOnly;
  private int acksWhenAsked;

  private long askedAt = -1;
  private Set<Hash> knownWhenAsked = Set.of();
  private Set<Hash> lackedWhenAsked = Set.of();

  /** The spaces of which the result that is being checked claims nothing. */
  private Set<Hash> named = Set.of();

  /** By the date of each round that another followed, the attachments lacking at its end. */
  private final Map<Instant, Set<Hash>> lackedAfterRound = new HashMap<>();

  private Instant roundBegan = Instant.MIN;
  private Set<Hash> completedLater = Set.of();

  Witness(Tablet.Run run) {
    this.run = run;
    this.tablet = run.tablet();
    this.world = tablet.world;
    this.claims = new SavedClaims(run);
    this.joins = new JoinClaims(run);
  }

  ClusterSync.Environment environment(Loop loop) {
    return new ClusterSync.Environment(
        loop,
        receipts.watching(world.network.dialer(run.program)),
        this::completing,
        this::dateRound);
  }

  /** The nanoseconds count the acks so far, so that a result says which of them it must have. */
  private Instant dateRound() {
    if (!roundBegan.equals(Instant.MIN)) {
      lackedAfterRound.put(roundBegan, claims.attachmentsWithoutCopy());
    }
    roundBegan = world.date.plusNanos(world.ledger.acked().size());
    return roundBegan;
  }

  /** The user asks for a sync, which must save every edit made so far. */
  void asked(boolean onlyAccess) {
    accessOnly = onlyAccess;
    acksWhenAsked = world.ledger.acked().size();
    askedAt = onlyAccess ? askedAt : world.scheduler.now();
    knownWhenAsked = run.core.following().spaces();
    lackedWhenAsked = claims.attachmentsWithoutCopy();
    mustBeAcked.addAll(run.image.ownEdits());
    heldWhenAsked = onlyAccess ? Map.of() : claims.held();
  }

  /** A sync that is only current as of some moment must have saved as much as any other. */
  void answered(boolean current) {
    claims.checkSaved();
    heldWhenAsked = new HashMap<>(heldWhenAsked);
    heldWhenAsked.keySet().removeIf(space -> joins.leavesOut(space) || named.contains(space));
    claims.checkAllSaved(current ? heldWhenAsked : Map.of(), completedLater);
    completedLater = Set.of();
    named = Set.of();
    lackedAfterRound.clear();
    roundBegan = Instant.MIN;
    accessOnly = false;
    mustBeAcked.clear();
  }

  @Override
  public void acked(Item item) {
    world.acked(tablet, item);
    joins.checkAck(item);
    if (world.scenario.host() == Scenario.Host.HONEST
        && !receipts.hasPair(item.id())
        && !run.passedOn.hasPair(item.id())) {
      throw new Violation("P1: " + tablet + " has no two receipts that agree on incarnations");
    }
  }

  /** P2, as a listener sees it. Only what was damaged may come after an item that needs it. */
  @Override
  public void stored(Item item) {
    int erasures = Collections.frequency(run.erasedSpaces, item.space());
    if (world.scenario.host() == Scenario.Host.HONEST) {
      if (needsOfHeard.contains(new Need(item.id(), erasures)) && !hasRotted(item.id())) {
        throw new Violation("P2: " + tablet + " hears of " + item.id().brief() + " too late");
      }
      for (Hash need : item.needs()) {
        if (!claims.isStored(item.space(), need) && !hasRotted(need)) {
          throw new Violation("P2: " + tablet + " hears of an item without " + need.brief());
        }
      }
    }
    item.needs().forEach(need -> needsOfHeard.add(new Need(need, erasures)));
  }

  /** Whether any copy of the item, or of one of its parts, ever has. */
  private boolean hasRotted(Hash id) {
    Ledger.Entry entry = world.ledger.get(id);
    return entry != null
        && entry.bodies().stream()
            .anyMatch(
                body -> world.durability.hasRotted(body) || world.rottedOnTablets.contains(body));
  }

  /** Inside the fault model, only rot can leave two voting replicas without an acked item. */
  @Override
  public void warning(String message) {
    boolean isOfBuckets =
        world.buckets != null
            && world.buckets.haveBothLied()
            && message.startsWith("the host cannot read ");
    if (world.scenario.host() == Scenario.Host.HONEST
        && !world.durability.hasSeenRot()
        && !isOfBuckets) {
      throw new Violation("false alarm: " + tablet + " warns that " + message);
    }
    world.note("device warns of a loss, host " + world.scenario.host(), tablet + " " + message);
  }

  /** A sync asks for its moment of completion once, as it decides that it is up to date. */
  private ClusterSync.Moment completing() {
    world.note("sync completed", tablet);
    // A shipmate may send a photo's last part between this moment and the answer.
    completedLater = claims.attachmentsWithoutCopy();
    Set<Edits.Edit> due = world.scenario.host().keepsAcks() ? checkDisk(acksDueNow()) : Set.of();
    if (world.scenario.host() == Scenario.Host.FORGETFUL
        && run.lastReadAt > world.rolledBackAt
        && world.usesServers.test(run)) {
      checkNothingIsLost();
      if (!accessOnly && askedAt > world.rolledBackAt) {
        joins.checkLossesAreKnown();
      }
    }
    run.act(unused -> Reader.readAll(run, due));
    return new ClusterSync.Moment(world.date, world.scheduler.now() * 1000);
  }

  /** A gateway that lies can end a lease early, which is no worse than a broken clock. */
  private int acksDueNow() {
    return tablet.hasBrokenClock || world.scenario.host().lies()
        ? run.acksBeforeLastRead
        : world.ledger.acked().size();
  }

  /** A sync with a round too slow for its lease must have all that was acked before that round. */
  void endedLate(Instant currentAsOf, List<SyncProblem> problems) {
    world.note("sync ended as of its last round", tablet);
    boolean wasLast = problems.size() == 1 && problems.get(0).kind() == SyncProblem.Kind.TOO_SLOW;
    if (!wasLast) {
      completedLater = lackedAfterRound.getOrDefault(currentAsOf, Set.of());
    }
    if (world.scenario.host().keepsAcks()) {
      checkDisk(wasLast ? run.acksBeforeLastRead : currentAsOf.get(ChronoField.NANO_OF_SECOND));
    }
  }

  /** In all spaces but those that it names, such a sync must have done what any other does. */
  void endedIncomplete(Instant asOf, List<SyncProblem> problems) {
    world.note("sync ended with the rest synced", tablet);
    named = SyncProblem.spaces(problems);
    completedLater = lackedWhenAsked;
    mustBeAcked.removeIf(edit -> named.contains(edit.place().space()));
    if (world.scenario.host().keepsAcks()) {
      checkDisk(Math.max(acksWhenAsked, asOf.get(ChronoField.NANO_OF_SECOND)));
    }
  }

  /** With its inbox named, it cannot know of a space that it has no notice of. */
  private boolean isClaimed(Hash space) {
    return !named.contains(space)
        && (!named.contains(Notice.inboxOf(tablet.id)) || knownWhenAsked.contains(space));
  }

  /** After a rollback, a device that is up to date has put back all that was acked and it has. */
  private void checkNothingIsLost() {
    Disk disk = run.image.disk();
    List<Ledger.Entry> held =
        new ArrayList<>(world.ledger.acked().subList(0, run.acksBeforeLastRead));
    held.removeIf(entry -> !entry.hasCopyAmong(disk.bodies()));
    for (Ledger.Entry entry : Freshness.due(world.ledger, held, tablet.id, disk.everFsynced())) {
      if (!(accessOnly && entry.item().isContent())
          && !isLeftOut(entry)
          && world.servers.stream().noneMatch(one -> one.canServe(entry.body()))) {
        throw new Violation(
            "loss unnoticed: " + tablet + " is up to date, but no server has " + entry.name());
      }
    }
  }

  /**
   * A removed device cannot repair a damaged item, so its listener never gets that item. It must
   * have had its receipts all the same, and two replicas must have fsynced it.
   */
  private List<Ledger.Entry> ackedUnheard() {
    Disk disk = run.image.disk();
    return world.ledger.entries().stream()
        .filter(entry -> world.edits.wasRemoved(entry.item().space(), tablet.id))
        .filter(entry -> !disk.holdsIntact(entry.body()) && world.durability.hasTwoFsyncs(entry))
        .filter(entry -> claims.isSaved(entry.item()))
        .toList();
  }

  /** Of a space that it is joining, a device answers for the access records and its own work. */
  private boolean isLeftOut(Ledger.Entry entry) {
    Item item = entry.item();
    return item.isContent()
        && joins.leavesOut(item.space())
        && !run.core.outbox().contains(item.space(), item.id());
  }

  /** Returns the edits that the device must now show. */
  private Set<Edits.Edit> checkDisk(int acksDue) {
    List<Ledger.Entry> acked = new ArrayList<>(world.ledger.acked());
    mustBeAcked.removeAll(world.edits.within(acked));
    if (!mustBeAcked.isEmpty()) {
      mustBeAcked.removeAll(world.edits.within(ackedUnheard()));
    }
    if (!mustBeAcked.isEmpty()) {
      throw new Violation("P1: " + tablet + " is up to date with edits that were never acked");
    }
    acked.subList(acksDue, acked.size()).clear();
    Set<ByteString> onDisk = run.image.disk().bodies();
    List<Ledger.Entry> due =
        Freshness.due(world.ledger, acked, tablet.id, run.image.disk().everFsynced());
    due.removeIf(entry -> !isClaimed(entry.item().space()));
    if (accessOnly) {
      due = Freshness.withoutUnfetched(due, onDisk);
    }
    List<Ledger.Entry> dueAhead = new ArrayList<>(accessOnly ? List.of() : due);
    dueAhead.removeIf(entry -> !joins.leavesOut(entry.item().space()));
    due.removeIf(entry -> entry.item().isContent() && joins.leavesOut(entry.item().space()));
    List<Ledger.Entry> missing = Freshness.missing(due, onDisk);
    missing.removeIf(new AttachmentClaims(run)::mayLackParts);
    if (!missing.isEmpty()) {
      world.staleSync.accept("P4: " + tablet + " is up to date without " + missing.get(0).name());
      return Set.of();
    }
    Set<Edits.Edit> edits = joins.claimed(world.edits.within(dueAhead));
    edits.addAll(
        world.edits.within(
            due, accessOnly ? Freshness.waitingChanges(world.ledger, onDisk) : Set.of()));
    return edits;
  }
}
