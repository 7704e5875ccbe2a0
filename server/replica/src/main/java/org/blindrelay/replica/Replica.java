package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.reconcile.Quorums.NEWCOMER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.replica.cold.Borrower;
import org.blindrelay.replica.cold.ColdKeeper;
import org.blindrelay.replica.notary.Trust;
import org.blindrelay.replica.scrub.Scrub;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Growth;
import org.blindrelay.wire.Incarnation;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.ReplicaHeader;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one partition, for one incarnation.
 *
 * <p>It <em>votes</em>, meaning it signs receipts and answers, only after its {@link Startup}. It
 * answers its peers all along, so that a cluster that restarts whole comes back. It deals only with
 * those who name its own epoch.
 */
final class Replica implements ColdKeeper.Owner {
  private static final String INCARNATIONS = "incarnations";

  /** The lineage, epoch, incarnation, slot and run in which a process last voted from this disk. */
  private static final String VOTED = "voted";

  private static final int FIELDS_BEFORE_RUN = 4;

  /** Set while the store is one that began empty or came from a backup, and has not voted since. */
  private static final String UNPROVEN = "unproven";

  /** The map's generation in which it last voted, unless that is the first. */
  private static final String GENERATION = "generation";

  private static final int TIDY_MILLIS = 1000;

  final Shard shard;
  final VerifiedStore verifiedStore;
  final Incarnations incarnations;
  final Scrub scrub;
  final Cutoffs cutoffs;
  final Sheets sheets;
  final RestoreRule restoreRule;
  final Fencing fencing;
  final AbsentPeer absentPeer;
  final HandoffReceiver handoffReceiver = new HandoffReceiver(this);
  final Borrower borrower;
  final int partition;
  private final long process;
  private final @Nullable ColdKeeper coldKeeper;
  private final ErasureQuorum erasureQuorum = new ErasureQuorum(this);
  private final KeptErasures keptErasures = new KeptErasures(this);
  private final FeedServer feed;
  private final Announcer announcer = new Announcer(this);
  private final List<Follower> followers = new ArrayList<>();
  private final Startup startup;
  private final Set<Hash> pullingNow = new HashSet<>();
  private final boolean resumed;
  private final boolean restsOnNotaries;

  /** The lineage that it would have resumed, if the notaries are still asked to prove that. */
  private final @Nullable Long unprovedLineage;

  private final boolean unproven;
  private Quorums quorums;
  private int slot;
  private boolean running;
  private boolean voting;
  private boolean behind;
  private boolean tidyDue;
  private boolean reportedLacking;

  /** {@code process} is a name that no other incarnation has. */
  Replica(
      Shard shard,
      int partition,
      Quorums quorums,
      long process,
      AbsentPeer.@Nullable Waiver waiver) {
    NodeConfig config = shard.host.config();
    this.shard = shard;
    this.partition = partition;
    this.process = process;
    this.quorums = quorums;
    this.slot = quorums.members().indexOf(config.self());
    this.verifiedStore = shard.open(partition);
    Store store = verifiedStore.store();
    this.scrub = new Scrub(verifiedStore, shard.host.events());
    this.coldKeeper =
        shard.cold == null ? null : new ColdKeeper(shard.cold, verifiedStore, shard.loop, this);
    this.borrower =
        new Borrower(
            verifiedStore,
            shard.loop,
            () -> 1000 * shard.unixSeconds.getAsLong(),
            this,
            shard.calls,
            this::sendToPeer);
    this.cutoffs = new Cutoffs(this);
    this.sheets = new Sheets(verifiedStore);
    this.fencing = new Fencing(this);
    this.absentPeer = new AbsentPeer(this, waiver);
    List<Integer> peers = absentPeer.neededPeers();
    Incarnations saved =
        new Incarnations(quorums.placement(), slot, peers, process, store.meta(INCARNATIONS));
    Trust trust = shard.host.engine().trust;
    Long last = lineageToContinue(store.meta(VOTED), saved.own());
    this.resumed =
        last != null
            && (last == shard.host.engine().marked.lineage()
                || (waiver == null && trust.hasProofOf(last)));
    this.restsOnNotaries =
        resumed
            && last != null
            && (last != shard.host.engine().marked.lineage()
                || runIn(requireNonNull(store.meta(VOTED))) != trust.run());
    this.unprovedLineage = last != null && !resumed && trust.seeksProofOf(last) ? last : null;
    boolean restored = !resumed && shard.host.events().cameFromBackup();
    // Peers that have since begun empty count from one, and would take a backup's numbers for
    // those of their successors.
    this.incarnations =
        restored ? new Incarnations(quorums.placement(), slot, peers, process, null) : saved;
    this.unproven =
        !resumed
            && (store.meta(INCARNATIONS) == null
                || Arrays.equals(store.meta(UNPROVEN), new byte[] {1})
                || restored
                || isNewToGeneration(store.meta(GENERATION)));
    if (resumed) {
      incarnations.resume();
    }
    this.restoreRule = new RestoreRule(this, restored, store.meta(INCARNATIONS) == null);
    this.feed = new FeedServer(store, shard.loop, process);
    quorums.peersOf(slot).forEach(peer -> followers.add(new Follower(this, peer)));
    this.startup = new Startup(this, List.copyOf(followers), this::vote);
    verifiedStore.observe(this::added);
  }

  void start() {
    running = true;
    fencing.start();
    fencing.adopt();
    merge(fencing.registered());
    if (unproven) {
      noteUnproven(true);
    }
    saveIncarnations();
    if (!resumed && unprovedLineage == null) {
      noteVoted(new byte[0]);
    }
    setBehind(resumed && !followers.isEmpty());
    followers.forEach(Follower::poll);
    startup.advance();
    absentPeer.recoverRevocations();
    absentPeer.watch();
    new ErasureSteps(verifiedStore, shard.loop, () -> running).start();
    keptErasures.start();
    if (coldKeeper != null) {
      coldKeeper.start();
    }
  }

  /** Call it in the turn in which the shard takes a newer map. */
  void adoptFences() {
    boolean changed = fencing.adopt();
    absentPeer.recoverRevocations();
    if (merge(fencing.registered())) {
      incarnationsChanged();
    }
    if (incarnations.isSuperseded()) {
      giveWay();
    } else if (changed) {
      getInSync();
      report();
    }
  }

  private void getInSync() {
    followers.stream().filter(one -> fencing.lacksCopyFrom(one.slot())).forEach(Follower::pollNow);
  }

  /** After this it neither speaks nor touches the disk. */
  void stop() {
    running = false;
    setBehind(false);
    feed.stop();
    handoffReceiver.clear();
    followers.forEach(Follower::stop);
  }

  /**
   * Goes on into a later epoch, and returns whether it could. One that has yet to vote cannot, as
   * its peers may have changed; if it had resumed, so will its successor.
   */
  boolean carryOn(Quorums next, long fromVersion) {
    int nextSlot = next.members().indexOf(shard.host.config().self());
    if (!voting || !keepsVote(slot, nextSlot) || !next.keepsVotesFrom(fromVersion)) {
      return false;
    }
    handoffReceiver.clear();
    quorums = next;
    slot = nextSlot;
    incarnations.reseat(next.placement(), slot);
    saveIncarnations();
    noteVote();
    followers.forEach(Follower::stop);
    followers.clear();
    for (int peer : next.peersOf(slot)) {
      // All that is acked during a move is on two old replicas, so the newcomer has no news.
      if (peer != NEWCOMER) {
        followers.add(new Follower(this, peer));
      }
    }
    followers.forEach(Follower::poll);
    report();
    return true;
  }

  /** Into a later epoch. A newcomer's copy counted for one joint epoch only. */
  private static boolean keepsVote(int before, int now) {
    return now >= 0 && now != NEWCOMER && (now == before || before == NEWCOMER);
  }

  /** That of the process that left this note, if it would still vote had it only been paused. */
  private @Nullable Long lineageToContinue(byte @Nullable [] votedNote, long incarnation) {
    if (votedNote == null || votedNote.length == 0) {
      return null;
    }
    Decoder note = new Decoder(votedNote);
    long lineage = note.varint();
    long epoch = note.varint();
    boolean wouldVote =
        note.varint() == incarnation
            && quorums.keepsVotesFrom(epoch)
            && (epoch == quorums.epoch()
                || (epoch < quorums.epoch()
                    && note.remaining() > 0
                    && keepsVote(note.varint(NEWCOMER), slot)));
    return wouldVote ? lineage : null;
  }

  /** Zero in the note of a release that did not name it. */
  private static long runIn(byte[] votedNote) {
    Decoder note = new Decoder(votedNote);
    for (int field = 0; field < FIELDS_BEFORE_RUN && note.remaining() > 0; field++) {
      note.varint();
    }
    return note.remaining() > 0 ? note.varint() : 0;
  }

  /** Whether a proof has come since it started, so that one in its place would resume. */
  boolean couldResumeNow() {
    return unprovedLineage != null
        && shard.host.engine().trust.hasProofOf(unprovedLineage)
        && lineageToContinue(verifiedStore.store().meta(VOTED), incarnations.own()) != null;
  }

  /** Whether its store may lack what only a node that has left the partition still holds. */
  boolean isUnproven() {
    return unproven;
  }

  private void noteUnproven(boolean is) {
    byte[] note = {(byte) (is ? 1 : 0)};
    shard.disk.write(verifiedStore.store().putMeta(restoreRule.note(new Batch()), UNPROVEN, note));
  }

  /** One that the voters began is no news to a partition that has lost no replica. */
  private boolean isNewToGeneration(byte @Nullable [] note) {
    long last = note == null ? 0 : new Decoder(note).varint();
    return last != quorums.generation()
        && quorums.generation() > 0
        && (quorums.lostReplicas() > 0 || !quorums.map().continues(Math.max(1, last)));
  }

  private byte[] generationNote() {
    return new Encoder().varint(quorums.generation()).toBytes();
  }

  Quorums quorums() {
    return quorums;
  }

  @Override
  public int slot() {
    return slot;
  }

  Startup startup() {
    return startup;
  }

  @Override
  public boolean isRunning() {
    return running;
  }

  @Override
  public void whenDurable(Runnable task) {
    shard.disk.whenDurable(task);
  }

  @Override
  public void checkErasuresSaved(Hash space, Consumer<Boolean> areSaved) {
    erasureQuorum.check(space, areSaved);
  }

  @Override
  public boolean isVoting() {
    return running && voting && !incarnations.isSuperseded();
  }

  private boolean isInQuorums() {
    return isVoting() && !fencing.isFenced(slot);
  }

  /** Whether it carries on for a predecessor that voted, as if that had only been paused. */
  boolean isResumed() {
    return resumed;
  }

  /**
   * Whether it resumes on a proof by notaries, and has not voted since they gave that. They may not
   * have heard of a later lineage.
   */
  boolean restsOnNotaries() {
    return restsOnNotaries;
  }

  /** It goes on voting, but is behind until it has read a peer's feed to its present end. */
  void catchUpAgain() {
    if (isVoting() && !behind && !followers.isEmpty()) {
      setBehind(true);
      followers.forEach(Follower::catchUpAgain);
    }
  }

  /** Whether it has been away, and may still lack something that was acked without it. */
  boolean isBehind() {
    return behind;
  }

  private void setBehind(boolean now) {
    behind = now;
    shard.host.standing().setBehind(partition, now);
  }

  /** Whether a frame's sender holds all that its slot has vouched for. */
  static boolean isSound(ReplicaHeader sender) {
    return sender.getVoting() || sender.getResumed();
  }

  private byte[] votedNote() {
    Encoder note = new Encoder().varint(shard.host.engine().marked.lineage());
    note.varint(quorums.epoch()).varint(incarnations.own()).varint(slot);
    return note.varint(shard.host.engine().trust.run()).toBytes();
  }

  private void noteVote() {
    if (quorums.generation() > 0) {
      shard.disk.write(verifiedStore.store().putMeta(new Batch(), GENERATION, generationNote()));
    }
    noteVoted(votedNote());
  }

  private void noteVoted(byte[] note) {
    shard.disk.write(verifiedStore.store().putMeta(new Batch(), VOTED, note));
  }

  Health health() {
    return new Health(
        isInQuorums(),
        absentPeer.awaitsOperator(),
        followers.stream().mapToLong(Follower::lagMillis).max().orElse(0),
        verifiedStore.store().damageCount(),
        scrub.progress(),
        scrub.millisSincePass(),
        coldKeeper == null ? 0 : coldKeeper.millisSinceScrub(),
        coldKeeper == null && verifiedStore.store().hasColdParts());
  }

  /** Call it when a request arrives, and again before signing if anything ran in between. */
  void requireVoting(long epoch) {
    if (epoch != quorums.epoch()) {
      throw Refused.wrongEpoch();
    }
    // Even if it refuses: its peers then carry its devices, and have least time to be copied from.
    shard.slowLane.yieldForAWhile();
    if (!isInQuorums()) {
      throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up");
    }
  }

  /** The numbers to put in a receipt or an answer. Read them after the data is durable. */
  List<Long> incarnations() {
    return fencing.withoutFenced(incarnations.numbers());
  }

  /** Fetches what the peers have of a space, ahead of background work. */
  void pullNow(Hash space) {
    if (pullingNow.add(space)) {
      followers.forEach(follower -> follower.pullNow(space));
      shard.loop.after(Follower.RETRY_MILLIS / 5, () -> pullingNow.remove(space));
    }
  }

  /** Runs a task if all that this peer has vouched for in a space could be fetched. */
  void pullFrom(int node, Hash space, Runnable then) {
    followers.stream()
        .filter(follower -> follower.node() == node)
        .forEach(follower -> follower.pullVouchedFor(space, then));
  }

  void sendToPeer(int node, Frame.Builder frame) {
    if (!incarnations.isSuperseded() && !shard.host.engine().trust.isStalled()) {
      ReplicaHeader.Builder header = header().setBackground(frame.getReplica().getBackground());
      frame.setReplica(quorums.members().contains(node) ? header : header.setOutsider(node));
      shard.disk.whenDurable(() -> shard.host.sendToPeer().accept(node, frame));
    }
  }

  void announce(Growth growth) {
    followers.forEach(peer -> sendToPeer(peer.node(), Frame.newBuilder().setGrowth(growth)));
  }

  private ReplicaHeader.Builder header() {
    return ReplicaHeader.newBuilder()
        .setPartition(partition)
        .setEpoch(quorums.epoch())
        .setSlot(slot)
        .setProcess(process)
        .setVoting(voting)
        .setResumed(resumed)
        .setFence(fencing.since())
        .setInSync(fencing.isInSync())
        .setRevocations(fencing.since() == 0 ? 0 : shard.host.revocations().shortHash())
        .setHistory(restoreRule.own())
        .setHasLeft(restoreRule.hasLeft())
        .setTakesNotes(true)
        .addAllIncarnations(incarnations.known());
  }

  /** Takes a peer's request, or its reply to one of ours. */
  void fromPeer(Frame frame, Consumer<Frame.Builder> unstampedReply) {
    ReplicaHeader header = frame.getReplica();
    int from = header.getSlot();
    if (header.getEpoch() != quorums.epoch()) {
      unstampedReply.accept(Refused.wrongEpoch().frame());
      return;
    }
    if (running && header.hasOutsider()) {
      handoffReceiver.fromOutsider(frame, unstampedReply);
      return;
    }
    if (!running
        || header.getIncarnationsCount() != quorums.members().size()
        || !quorums.arePeers(slot, from)) {
      return;
    }
    if (!voting && absentPeer.isWaived(from) && !absentPeer.allowsVote()) {
      shard.seats.startAfresh(partition, null); // With all its peers, it needs no voters.
      return;
    }
    restoreRule.heard(header);
    fencing.heard(header);
    absentPeer.heard(header);
    if (merge(header.getIncarnationsList())) {
      incarnationsChanged();
    }
    if (incarnations.isSuperseded()) {
      giveWay();
      return;
    }
    shard.heardFromPeer();
    Consumer<Frame.Builder> reply =
        message ->
            unstampedReply.accept(
                message.setReplica(header().setBackground(header.getBackground())));
    if (frame.hasFollow()) {
      feed.follow(from, frame.getFollow(), reply);
      followerOf(from).ifPresent(follower -> follower.sawProcess(header.getProcess()));
    } else if (frame.hasGrowth()) {
      followerOf(from)
          .ifPresent(follower -> follower.heard(header.getProcess(), frame.getGrowth()));
    } else if (Cutoffs.isAsked(frame)) {
      shard.refusing(() -> reply.accept(cutoffs.answerPeer(frame.getLocate())), reply);
    } else if (Responder.serves(frame)) {
      shard.serveReplica(verifiedStore, partition, frame, reply);
    } else if (frame.hasFeed() && !incarnations.isEstablished()) {
      heardWhileStarting(header);
    } else {
      shard.calls.deliver(frame);
    }
  }

  /** A mirror is no peer: it is told how this replica stands, and nothing that it says is noted. */
  void fromMirror(Frame frame, Consumer<Frame.Builder> unstampedReply) {
    ReplicaHeader header =
        ReplicaHeader.newBuilder()
            .setEpoch(quorums.epoch())
            .setProcess(process)
            .setVoting(isInQuorums())
            .build();
    Consumer<Frame.Builder> reply =
        message -> unstampedReply.accept(message.setReplica(header).setBehind(behind));
    if (frame.hasFollow()) {
      feed.answer(frame.getFollow(), reply);
    } else if (Cutoffs.isAsked(frame)) {
      reply.accept(cutoffs.answerPeer(frame.getLocate()));
    } else {
      shard.serveReplica(verifiedStore, partition, frame, reply);
    }
  }

  private boolean merge(List<Incarnation> theirs) {
    long claimed = incarnations.own();
    boolean changed = incarnations.merge(theirs);
    if (incarnations.own() > claimed) {
      restoreRule.hadPredecessor();
    }
    return changed;
  }

  /** A process that has yet to vote is the later one, and only its predecessor was superseded. */
  private void giveWay() {
    if (resumed && !voting) {
      noteVoted(new byte[0]);
      shard.seats.startAfresh(partition, null);
    } else {
      shard.host.events().superseded();
    }
  }

  private Optional<Follower> followerOf(int peer) {
    return followers.stream().filter(follower -> follower.slot() == peer).findAny();
  }

  private void heardWhileStarting(ReplicaHeader header) {
    if (incarnations.answered(header.getSlot(), header.getIncarnationsList())) {
      incarnationsChanged();
    } else if (incarnations.isEstablished()) {
      followers.forEach(Follower::poll);
    }
    report();
  }

  private void incarnationsChanged() {
    saveIncarnations();
    if (!incarnations.isEstablished()) {
      followers.forEach(Follower::poll);
    }
  }

  private void saveIncarnations() {
    shard.disk.write(
        verifiedStore.store().putMeta(new Batch(), INCARNATIONS, incarnations.encode()));
  }

  /** All that a peer held when it sent this is here. */
  void copied(ReplicaHeader peer) {
    restoreRule.copied(peer);
    absentPeer.copied(peer);
    fencing.copied(peer);
  }

  /** A follower has got further. */
  void progressed() {
    // Whatever was acked without this replica is on both of its peers, so one will do.
    if (behind
        && (followers.stream().anyMatch(Follower::isCaughtUpWithSoundPeer)
            || followers.stream().allMatch(Follower::isCaughtUp))) {
      setBehind(false);
    }
    if (!voting) {
      startup.advance();
    }
    reportDamage();
  }

  private void vote() {
    voting = running;
    if (voting) {
      if (unproven) {
        noteUnproven(false);
      }
      noteVote();
      announcer.start();
      getInSync();
    }
    report();
  }

  void report() {
    if (running) {
      Phase ready = fencing.isFenced(slot) ? Phase.FENCED : Phase.VOTING;
      // The voters then lift its fence while it waits out the old leases.
      boolean needsOnlyTime = ready == Phase.FENCED && startup.hasMetPeerToResume();
      Phase phase = voting || needsOnlyTime ? ready : startup.phase();
      List<Integer> waitsFor = voting ? List.of() : startup.waitsFor();
      reportedLacking = isLacking();
      shard.report(
          new PartitionReport(
              partition,
              quorums.epoch(),
              phase,
              waitsFor,
              reportedLacking,
              fencing.canBeSource(),
              absentPeer.claim()));
    }
  }

  /** Whether it knows of an object that it has no sound copy of. */
  boolean isLacking() {
    return verifiedStore.store().damageCount() > 0;
  }

  private void reportDamage() {
    if (isLacking() != reportedLacking) {
      report();
    }
  }

  /** Runs a task later, unless this replica has stopped by then. */
  void after(long millis, Runnable task) {
    shard.loop.after(
        millis,
        () -> {
          if (running) {
            task.run();
          }
        });
  }

  private void added(Item item) {
    shard.watchers.added(verifiedStore, item);
    feed.grew();
    announcer.added(item);
    cutoffs.added(item);
    keptErasures.added(item);
    if (!tidyDue) {
      tidyDue = true;
      after(TIDY_MILLIS, this::tidy);
    }
  }

  void tidy() {
    tidyDue = false;
    verifiedStore.store().tidy();
    reportDamage();
  }
}
