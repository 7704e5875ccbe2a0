package org.blindrelay.sync.download;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verified;
import org.blindrelay.store.Batch;
import org.blindrelay.store.PositionSet;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.link.SignaturePreverifier;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.upload.Acks;
import org.jspecify.annotations.Nullable;

/**
 * Takes items from the cluster during one round. One that a replica cannot supply is named and
 * passed over, and no cursor moves past it. What needs it waits for another replica's copy. Only
 * when a whole round has brought none is that stored too, so that all else still syncs.
 */
public final class ClusterIntake extends DeviceIntake {
  private static final int SHARED_WINDOW_BYTES = 16 * 1024 * 1024;

  private record Failure(Hash space, String cause) {}

  final Acks acks;
  final NewestFirst newestFirst;
  private final Tally tally;
  private final Shelf shelf;
  private final Set<Hash> failedBefore;
  private final Set<Hash> waitingForNeeds = new HashSet<>();
  private final int logsMended;
  private final SignaturePreverifier signaturePreverifier;
  private final boolean linkHasDropped;
  private final boolean metered;
  private final boolean leavesAttachments;
  private final Map<Hash, Failure> failures = new LinkedHashMap<>();
  private final Set<Hash> listedByQuorum = new HashSet<>();
  private int windowBytes = SHARED_WINDOW_BYTES;

  public ClusterIntake(Round round, Findings findings, boolean linkHasDropped) {
    super(round.host);
    this.signaturePreverifier = round.signaturePreverifier;
    this.acks = findings.acks;
    this.newestFirst = findings.newestFirst;
    this.tally = findings.tally;
    this.shelf = findings.shelf;
    this.failedBefore = findings.unobtained;
    this.logsMended = verifiedStore().store().logsMended();
    this.linkHasDropped = linkHasDropped;
    this.metered = round.isMetered;
    this.leavesAttachments = findings.leavesAttachments;
  }

  /** A problem for each item that no replica has supplied, by its id. */
  public Map<Hash, SyncProblem> unobtained() {
    Map<Hash, SyncProblem> problems = new LinkedHashMap<>();
    failures.forEach(
        (id, failure) -> {
          if (!verifiedStore().store().space(failure.space).holds(id)) {
            String where = "item " + id + " of space " + host.describe(failure.space);
            String message = where + " could not be had from any replica: " + failure.cause;
            problems.put(
                id, SyncProblem.in(host, failure.space, SyncProblem.Kind.UNAVAILABLE, message));
          }
        });
    return problems;
  }

  /** Call it once the round has tried every replica. Later rounds do without what none had. */
  public void roundEnded() {
    unobtained().keySet().stream()
        .filter(id -> !waitingForNeeds.contains(id))
        .forEach(failedBefore::add);
  }

  @Override
  public boolean isOutdated() {
    return logsMended != verifiedStore().store().logsMended();
  }

  @Override
  public Verified verify(Hash space, ByteString encoded) {
    return signaturePreverifier.verify(space, encoded);
  }

  @Override
  public void store(Verified verified) {
    Item item = verified.item();
    host.following().coverage().arriving(item, verifiedStore());
    boolean vouched = listedByQuorum.remove(item.id());
    Batch batch = host.outbox().attachments().adding(item, false, new Batch());
    if (leavesParts(item) && !verifiedStore().missingParts(item).isEmpty()) {
      // This device could not upload it again, so the sync first sees two replicas vouch for it.
      host.following().coverage().putBare(batch, new Coverage.Bare(item.space(), item.id()));
      if (!vouched && !host.outbox().contains(item.space(), item.id())) {
        host.outbox().put(batch, Outbox.Entry.of(item, Outbox.State.UNCONFIRMED));
      }
    }
    verifiedStore().admit(verified, batch);
    if (vouched) {
      host.outbox().saved().vouch(List.of(Outbox.Entry.of(item, Outbox.State.UNCONFIRMED)));
    }
    if (item instanceof Statement record
        && record.isAccessRecord()
        && new AccessRecord(record).action() instanceof Action.Witness) {
      host.removals().answerWitnesses(); // Before anyone reads what it would hide.
    }
    shelf.remove(item);
    tally.stored(item);
  }

  /** Both answers of a quorum name these items. They are saved, however the download ends. */
  void listedByQuorum(Hash space, Collection<Hash> items) {
    PositionSet held = new PositionSet();
    for (Hash item : items) {
      long position = verifiedStore().store().space(space).position(item);
      if (position == 0) {
        listedByQuorum.add(item);
      } else {
        held.add(position);
      }
    }
    host.outbox().saved().vouch(space, held);
  }

  @Override
  public void setAside(Verified verified) {
    Item item = verified.item();
    if (!verifiedStore().store().space(item.space()).holds(item.id())) {
      shelf.add(verified); // Only storing it takes it off again.
    }
  }

  @Override
  public @Nullable Verified setAside(Hash space, Hash id) {
    Verified shelved = shelf.get(space, id);
    return shelved != null ? shelved : host.following().ahead().verified(space, id);
  }

  /** Says how many spaces may be fetching at once from now on. */
  void shareWindow(int spaces) {
    windowBytes = SHARED_WINDOW_BYTES / Math.max(1, spaces);
  }

  @Override
  public int windowBytes() {
    return Math.min(super.windowBytes(), windowBytes);
  }

  @Override
  public List<Hash> wantedParts(Item item) {
    return leavesParts(item) ? List.of() : super.wantedParts(item);
  }

  /** About how much fetching an item moves. A listed weight counts its parts as full ones. */
  long weigh(long listedWeight) {
    return metered ? listedWeight % Part.MAX_BYTES : listedWeight;
  }

  private boolean leavesParts(Item item) {
    return metered && item instanceof Bundle;
  }

  /** After a drop, some of the parts may be here already. */
  @Override
  public boolean takesRidingParts() {
    return !linkHasDropped && !metered;
  }

  @Override
  public boolean takesTrailingParts(Hash space) {
    return !leavesAttachments && host.outbox().cache().takesUnasked(space);
  }

  @Override
  public boolean excuses(Hash need) {
    return failures.containsKey(need) && failedBefore.contains(need);
  }

  @Override
  public boolean giveUpOnItem(Hash space, Hash item, String cause) {
    failures.put(item, new Failure(space, cause));
    if (cause.equals(NEED_IS_ABSENT)) {
      waitingForNeeds.add(item);
    }
    return false;
  }

  @Override
  public boolean giveUpOnPart(Item item, Hash part) {
    verifiedStore().store().space(item.space()).markPartDamaged(part);
    return true;
  }

  @Override
  public boolean doWithoutPart(Item item, Hash part) {
    Coverage.Bare bare = new Coverage.Bare(item.space(), item.id());
    verifiedStore().store().engine().write(host.following().coverage().putBare(new Batch(), bare));
    return true;
  }

  @Override
  public boolean notesListed() {
    return true;
  }
}
