package org.blindrelay.sync.cluster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.attachments.Covered;
import org.blindrelay.sync.download.ClusterIntake;
import org.blindrelay.sync.download.Download;
import org.blindrelay.sync.download.EveryReplica;
import org.blindrelay.sync.download.LevelSpace;
import org.blindrelay.sync.download.Repairs;
import org.blindrelay.sync.download.SpaceDownload;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.revocation.RevocationRound;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Heads;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.sync.upload.AttachmentBacklog;
import org.blindrelay.sync.upload.Reminders;
import org.blindrelay.sync.upload.Upload;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * One round of upload, download and repair, from its requests to the decision of what comes next.
 *
 * <p>A round with nothing to upload takes read leases. The sync completes only if that round's
 * signed answers named nothing that is not now on disk, and the leases still stand after the fsync.
 * A round gives its leases up as soon as it has more than a little to fetch, so no bulk transfer
 * holds one, and no round both holds leases and waits for receipts. A sync that wants no leases
 * goes the same way, and is current as of the start of its last round.
 */
final class Pass implements Download.Events {
  /** How much a round may fetch and still be the last. A fast link moves it within a lease. */
  private static final int SLOW_LEASED_FETCH_BYTES = 768 * 1024;

  private static final int FAST_LEASED_FETCH_BYTES = 4 * 1024 * 1024;

  /** Hears how the round ended. */
  interface Events {
    /** The sync is up to date at this very moment. {@link #completed} follows. */
    void completing();

    void completed(Round round);

    /** All is saved and fetched, but in the spaces that these name. */
    void incomplete(Round round, List<SyncProblem> problems);

    /** All that the answers named is here, but the leases may have run out. */
    void late(Round round);

    /** Another round is needed. */
    void unfinished(Round round);

    /** No further round can mend these. */
    void failed(List<SyncProblem> problems);
  }

  private final Rounds rounds;
  private final Round round;
  private final SyncHost host;
  private final Findings findings;
  private final Acks acks;
  private final Events events;
  private final Set<Hash> spaces;
  private final List<Store.Damage> damage;
  private final @Nullable Topic topic;
  private final List<Entry> pending;
  private final ClusterIntake intake;
  private final Download download;
  private final Upload upload;
  private final ClusterAttachments attachments;
  private final RevocationRound revocations;
  private final boolean onlyReads;
  private final boolean watch;
  private final int leaseMillis;
  private final long generation;
  private final long mapVersion;
  private LongSupplier sinceSent = () -> Long.MAX_VALUE;
  private long fetchedBytes;

  /** Whether it can still be the last round. Until it cannot, it keeps any leases. */
  private boolean mayBeLast;

  private boolean leftBacklog;
  private int jobsLeft = 5;

  /** Begins the next round. {@code watch} asks the replicas to push what comes later. */
  Pass(Rounds rounds, Findings findings, SyncRequest request, boolean watch, Events events) {
    this.rounds = rounds;
    this.round = rounds.next();
    this.host = round.host;
    this.findings = findings;
    this.acks = findings.acks;
    this.events = events;
    this.watch = watch;
    this.generation = host.map().generation();
    this.mapVersion = host.map().version();
    host.verifiedStore().mendFromOwnCopies();
    this.spaces = followed();
    this.damage = findings.damageIn(spaces);
    damage.addAll(findings.sheets.due());
    damage.removeIf(one -> findings.stopped.contains(one.space()));
    round.heldUp = acks.heldUp().keySet();
    this.intake = new ClusterIntake(round, findings, rounds.linkHasDropped() || rounds.hasTail());
    this.topic = request.accessOnly() ? Topic.ACCESS : null;
    findings.newestFirst.serve(request);
    this.pending = acks.pending(false);
    onlyReads = pending.isEmpty() && damage.isEmpty();
    boolean leases = request.leases() && acks.setAside.isEmpty() && acks.refused.isEmpty();
    leaseMillis = onlyReads && leases ? rounds.pacing.leaseMillis(round, spaces.size()) : 0;
    round.asksInFull = space -> leaseMillis > 0 && rounds.pacing.asksInFull(space);
    Read.Builder options = Read.newBuilder().setLeaseMs(leaseMillis).setWatch(watch);
    download =
        new Download(round, intake, spaces, topic, options.setQuorumOnly(!findings.asksAll), this);
    upload = new Upload(round, acks, pending, rounds.manner(round, false), this::jobDone);
    if (findings.textFirst) {
      upload.leaveBacklog();
    }
    attachments = new ClusterAttachments(round, findings);
    revocations = new RevocationRound(round, topic == null);
  }

  private Set<Hash> followed() {
    Set<Hash> all = host.following().spaces();
    all.add(Notice.inboxOf(host.signer().publicKey()));
    all.removeAll(findings.stopped);
    return all;
  }

  /** What arrives meanwhile, from anywhere, can grant a new space or an erased one. */
  private boolean asksAllThatIsWanted() {
    return download.covers(followed());
  }

  void start() {
    mayBeLast = onlyReads;
    round.yieldsWhenFull =
        pending.stream().anyMatch(Entry::isToBeSent)
            && host.verifiedStore().store().engine().hasRoom();
    sinceSent = round.leaseTimer();
    round.onEnd(this::release);
    revocations.start();
    download.start();
    upload.start();
    new Repairs(round, intake, this::jobDone).start(damage);
    rounds.watchForStall(round, upload);
    round.timeLink();
  }

  @Override
  public void fetching(long bytes) {
    fetchedBytes += bytes;
    if (fetchedBytes > (upload.isFast() ? FAST_LEASED_FETCH_BYTES : SLOW_LEASED_FETCH_BYTES)
        && !rounds.pacing.keepsLeases()) {
      release();
    }
  }

  private void release() {
    if (mayBeLast && leaseMillis > 0) {
      round.tell(Frame.newBuilder().setRelease(Release.newBuilder().setNonce(download.nonce())));
    }
    mayBeLast = false;
  }

  @Override
  public void done() {
    revocations.afterDownload(onlyReads ? download : null, this::jobDone);
    fetchAttachments();
    if (mayBeLast) {
      findings.newestFirst.catchUp(round, download, this::jobDone);
    } else {
      jobDone();
    }
  }

  private void fetchAttachments() {
    download.tellListed(attachments);
    findings.covered = intake.isOutdated() ? Covered.NOTHING : attachments.coveredBy(download);
    List<AttachmentIndex.Row> chosen =
        intake.isOutdated() ? List.of() : attachments.choose(attachments.wanted());
    long bytes = AttachmentIndex.bytesOf(chosen);
    fetching(bytes);
    leftBacklog = findings.textFirst && bytes > AttachmentBacklog.BATCH_BYTES;
    attachments.fetch(leftBacklog ? List.of() : chosen, this::jobDone);
  }

  private void jobDone() {
    if (--jobsLeft == 0) {
      round.soon(this::decide);
    }
  }

  private void decide() {
    intake.roundEnded();
    findings.sheets.asked();

    host.afterDownload();
    findings.textFirst &= !asksAllThatIsWanted();
    if (intake.isOutdated()) {
      findings.forgetPositions();
      goOn();
      return;
    }
    download.spaces().forEach(each -> findings.rescue.queue(each.space(), each.copies()));
    acks.countPutOff(space -> revocations.hasCompared() && isRead(space));
    Set<Hash> unwritten = spacesUnwritten();
    boolean accounted = true;
    for (SpaceDownload each : download.spaces()) {
      accounted &= unwritten.contains(each.space()) || each.accountForAll(pending, onlyReads);
    }
    download.spaces().forEach(this::settleWhatWasHeld);
    acks.endPresumption();
    download.spaces().forEach(this::noteIfReadInFull);
    acks.turnedAwayFrom.clear();
    download.spaces().stream()
        .filter(each -> each.isTurnedAway() && each.isComplete())
        .forEach(each -> acks.turnedAwayFrom.add(each.space()));
    confirmInSpacesLeft();
    offerWhatNoCursorCovers();
    findings.closedSpaces.clear();
    download.spaces().stream()
        .filter(SpaceDownload::isTurnedAway)
        .forEach(each -> findings.closedSpaces.add(each.space()));
    if (findings.newestFirst.isDue(download)) {
      fetchNewest();
      return;
    }
    boolean settled =
        upload.allAcked()
            && revocations.isSettled()
            && asksAllThatIsWanted()
            && acks.pending(false).isEmpty();
    if (settled && checksSpacesLeft()) {
      return;
    }
    boolean complete = isAllRead() && attachments.isComplete() && !leftBacklog;
    if (settled && complete && onlyReads && !accounted) {
      acks.doubtConfirmed();
      events.unfinished(round);
    } else if (mayBeLast && settled && complete && findings.damageIn(spaces).isEmpty()) {
      acks.retireConfirmed(topic == null);
      tryToComplete();
    } else {
      if (!mayBeLast && onlyReads && settled && complete) {
        rounds.pacing.fetchedTooMuch();
      }
      release();
      round.tally.makeDurable();
      List<SyncProblem> problems = settled ? lastingDamage() : unsendableWork(complete);
      if (problems.isEmpty()) {
        events.unfinished(round);
      } else {
        events.failed(problems);
      }
    }
  }

  private boolean isRead(Hash space) {
    return download.spaces().stream().anyMatch(one -> one.space().equals(space) && one.isComplete())
        || download.unchanged().stream().anyMatch(one -> one.id().equals(space));
  }

  /** If so, another round follows. */
  private boolean checksSpacesLeft() {
    List<Hash> due = new ArrayList<>(acks.spacesLeft());
    due.removeIf(space -> !host.following().ahead().exceedsLog(space));
    due.removeIf(space -> findings.leftCheckedIn.getOrDefault(space, -1L) == mapVersion);
    if (due.isEmpty()) {
      return false;
    }
    release();
    round.tally.makeDurable();
    Round next = rounds.next();
    Runnable again =
        () -> {
          due.forEach(space -> findings.leftCheckedIn.put(space, mapVersion));
          next.tally.makeDurable();
          events.unfinished(next);
        };
    new LeftAhead(next, due, again).start();
    return true;
  }

  private void fetchNewest() {
    release();
    round.tally.makeDurable();
    Round next = rounds.next();
    findings.newestFirst.start(next, download, () -> events.unfinished(next));
    rounds.watchForStall(next, null);
  }

  /**
   * What the device held when the sync began must be saved when it ends. If only one replica of the
   * quorum lists it, or it is not among what was read, that takes receipts.
   */
  private void settleWhatWasHeld(SpaceDownload read) {
    Hash space = read.space();
    long held = findings.firstLengths.computeIfAbsent(space, unused -> read.lengthWhenAsked());
    if (!acks.refused.containsKey(space) && read.vouch(mayBeLast)) {
      if (read.isReadInFull()) {
        acks.retirePresumed(space);
        acks.confirmPresumed(space);
      }
      confirm(space, held);
    }
  }

  private void offerWhatNoCursorCovers() {
    Set<Hash> unread = acks.spacesUnread();
    if (!unread.isEmpty()) {
      download.unchanged().forEach(each -> unread.remove(each.id()));
      download.spaces().stream()
          .filter(each -> unread.contains(each.space()) && each.isAllListed())
          .forEach(each -> unread.remove(each.space()));

      unread.forEach(space -> Heads.keepOffering(host, space));
    }
  }

  private void noteIfReadInFull(SpaceDownload read) {
    Coverage coverage = host.following().coverage();
    Hash space = read.space();
    if (read.isReadInFull() && coverage.isBehind(space) && coverage.isFollowed(space)) {
      Hash lacking = coverage.freedOwnBundle(host.verifiedStore().store().space(space));
      if (lacking != null) {
        acks.lostAfterFreeing(space, lacking);
      }
      for (Hash head : coverage.freedHeads(space)) {
        if (!host.verifiedStore().store().space(space).knows(head)) {
          acks.lostAfterFreeing(space, head);
        }
      }
    }
    if (read.isReadInFull() && coverage.isFollowed(space)) {
      coverage.readFromCluster(space);
    }
    if (read.isReadInFull() && host.following().ahead().hasAny(space)) {
      host.following().ahead().moveIntoLog(space, host.outbox());
      host.following().ahead().retire(coverage);
    }
  }

  /**
   * A device that was removed reads no more, but still gets receipts. Its last bundle needs all its
   * others, so that one shows whether the host still has them.
   */
  private void confirmInSpacesLeft() {
    for (Hash space : acks.spacesLeft()) {

      host.outbox().cache().settleUnvouched(space, attachments::arrived);
      confirm(space, host.verifiedStore().store().space(space).end().position());
      Hash last = host.lastOwnBundle(space);
      if (last != null) {
        host.outbox().keepOffering(space, last);
      }
    }
  }

  private void confirm(Hash space, long upTo) {
    BitSet unvouched = host.outbox().saved().unvouched(space, 0, upTo);
    boolean onlyRecords = topic != null || host.following().coverage().isJoining(space);
    if (onlyRecords && !unvouched.isEmpty()) {
      BitSet read = new BitSet();
      for (long at :
          host.verifiedStore().store().space(space).positions(Topic.ACCESS, 0, Integer.MAX_VALUE)) {
        read.set(Math.toIntExact(at));
      }
      unvouched.and(read);
    }
    host.outbox().confirm(space, unvouched);
  }

  private void goOn() {
    release();
    round.tally.makeDurable();
    events.unfinished(round);
  }

  private void tryToComplete() {
    download.spaces().stream()
        .filter(each -> each.space().equals(Notice.inboxOf(host.signer().publicKey())))
        .forEach(inbox -> new Reminders(host).heard(inbox.incarnations()));
    List<Hash> caughtUp = spacesCaughtUp();
    if (publishesOnCatchingUp(caughtUp) || goesBackForReceipts()) {
      goOn();
      return;
    }
    if (readsEveryReplica(caughtUp)) {
      return;
    }
    List<SyncProblem> problems = lastingProblems();
    if (!problems.isEmpty() && findings.sheets.find(spaces, intake)) {
      goOn();
      return;
    }
    if (problems.isEmpty() && topic == null) {
      new Restores(host.verifiedStore().store().engine()).synced(generation, mapVersion);
    }
    round.tally.makeDurable();
    boolean inTime = leaseMillis == 0 || Pacing.stands(leaseMillis, sinceSent.getAsLong());
    if (inTime && problems.isEmpty()) {
      events.completing();
    }
    release();
    if (!problems.isEmpty()) {
      events.incomplete(round, problems);
    } else if (inTime) {
      events.completed(round);
    } else {
      events.late(round);
    }
  }

  private List<Hash> spacesCaughtUp() {
    List<Hash> all = new ArrayList<>();
    download.spaces().stream()
        .filter(each -> each.ask().getTopic().isEmpty() && !each.isTurnedAway())
        .forEach(each -> all.add(each.space()));
    download.unchanged().stream().filter(LevelSpace::inFull).forEach(each -> all.add(each.id()));
    all.removeAll(spacesUnwritten());
    return all;
  }

  private boolean publishesOnCatchingUp(List<Hash> caughtUp) {
    boolean any = false;
    for (Hash space : caughtUp) {
      any |= host.caughtUp(space);
    }
    Set<Hash> onAccess = new LinkedHashSet<>();
    download.spaces().stream()
        .filter(each -> !each.isTurnedAway())
        .forEach(each -> onAccess.add(each.space()));
    download.unchanged().forEach(each -> onAccess.add(each.id()));
    caughtUp.forEach(onAccess::remove);
    onAccess.removeAll(spacesUnwritten());
    for (Hash space : onAccess) {
      any |=
          topic == null
              && !host.following().coverage().isFollowed(space)
              && host.caughtUpOnAccess(space);
    }
    return any;
  }

  /** If so, another round follows, and uploads what one replica alone had. */
  private boolean readsEveryReplica(List<Hash> caughtUp) {
    Hash inbox = Notice.inboxOf(host.signer().publicKey());
    List<Hash> doubted = new ArrayList<>(caughtUp);
    doubted.removeIf(
        space ->
            findings.triedEveryReplica || space.equals(inbox) || !host.mayLackOwnChanges(space));
    if (doubted.isEmpty()) {
      return false;
    }
    findings.triedEveryReplica = true;
    release();
    Round next = rounds.next();
    ClusterIntake nextIntake = new ClusterIntake(next, findings, rounds.linkHasDropped());
    Runnable again =
        () -> {
          if (nextIntake.isOutdated()) {
            findings.forgetPositions();
          }
          next.tally.makeDurable();
          events.unfinished(next);
        };
    new EveryReplica(next, nextIntake, again).start(doubted);
    return true;
  }

  /**
   * This may be the last sync before a voyage. It goes back once at most for each replica of a
   * space, so that it ends.
   */
  private boolean goesBackForReceipts() {
    boolean any = false;
    for (SpaceDownload each : download.spaces()) {
      if (each.lacksReceipts()) {
        any |=
            findings
                .wentBackForReceipts
                .computeIfAbsent(each.space(), unused -> new HashSet<>())
                .addAll(each.readPastSignatures());
      }
    }
    return any;
  }

  /** A space turns the device away for as long as it refuses the records that would let it in. */
  private boolean isAllRead() {
    Set<Hash> unwritten = spacesUnwritten();
    return download.spaces().stream()
        .allMatch(
            one -> one.isComplete() || (one.isTurnedAway() && unwritten.contains(one.space())));
  }

  /** Those in which it may hold what it cannot get to the cluster just now. */
  private Set<Hash> spacesUnwritten() {
    Set<Hash> unwritten = new HashSet<>(acks.heldUp().keySet());
    unwritten.addAll(acks.refused.keySet());
    return unwritten;
  }

  /** What is set aside, refused work and missing keys. */
  private List<SyncProblem> lastingProblems() {
    List<SyncProblem> problems = new ArrayList<>(acks.heldUp().values());
    problems.addAll(acks.refused.values());
    for (Hash space : spaces) {
      List<String> missing = host.missingKeys(space);
      if (!missing.isEmpty() && host.following().isMember(space)) {
        missing.forEach(
            message ->
                problems.add(SyncProblem.in(host, space, SyncProblem.Kind.MISSING_KEY, message)));
      }
    }
    return problems;
  }

  /**
   * Nothing, unless all else is done and, round after round, work cannot go up for damage here that
   * no replica mends. A sync that stays online goes on, since its rounds also bring others' work.
   */
  private List<SyncProblem> unsendableWork(boolean isAllHere) {
    boolean isStuck =
        !watch
            && isAllHere
            && revocations.isSettled()
            && asksAllThatIsWanted()
            && !round.missedReplica
            && round.retryAfterMillis == 0
            && !round.troubles.isEmpty()
            && round.troubles.stream().allMatch(one -> one.kind() == SyncProblem.Kind.DAMAGED);
    if (!findings.staysStuckWith(isStuck ? acks.pending(false) : List.of())) {
      return List.of();
    }
    List<SyncProblem> problems = new ArrayList<>(round.troubles);
    problems.addAll(lastingProblems());
    return problems;
  }

  /** Nothing, unless all else is done and two rounds in a row could not get the same objects. */
  private List<SyncProblem> lastingDamage() {
    Set<Hash> lacking = new LinkedHashSet<>(intake.unobtained().keySet());
    List<SyncProblem> problems = new ArrayList<>(intake.unobtained().values());
    lacking.addAll(attachments.unobtained.keySet());
    problems.addAll(attachments.unobtained.values());
    for (Store.Damage one : findings.damageIn(spaces)) {
      if (lacking.add(one.id())) {
        String what = (one.isPart() ? "part " : "item ") + one.id();
        boolean workWaits = host.outbox().entries(one.space()).stream().anyMatch(Entry::isToBeSent);
        problems.add(
            SyncProblem.in(
                host,
                one.space(),
                SyncProblem.Kind.UNAVAILABLE,
                ("no copy of " + what + " of space " + host.describe(one.space()))
                    + " can be read just now"
                    + (workWaits
                        ? Repairs.OR_SALVAGE
                        : "; try again, or sync a device that has it"
                            + (one.isPart()
                                ? ". If it was never saved, run 'device salvage'"
                                : ""))));
      }
    }
    if (!findings.lacksAgain(lacking)
        || !download.spaces().stream().allMatch(SpaceDownload::isExhausted)) {
      return List.of();
    }
    problems.addAll(lastingProblems());
    return problems;
  }
}
