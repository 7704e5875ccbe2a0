package org.blindrelay.sync.download;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Pull.Outcome;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Source;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.attachments.AttachmentCache;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.receipts.ReceiptStore;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * One space in one round. It waits for answers that form a quorum, and pulls from each in turn: the
 * first sends the bodies, and the second usually has nothing to add. A stream is taken as it comes,
 * even before there is a quorum.
 */
public final class SpaceDownload implements SignedRead.Question {
  private static final int MIN_STREAM_WAIT_MILLIS = 20;

  private enum Wait {
    NOT_BEGUN,
    RUNNING,
    OVER
  }

  private record Heard(int slot, Listing listing) {
    Vote vote() {
      return new Vote(slot, listing.getIncarnationsList());
    }

    boolean namesDamage() {
      return !listing.getDamaged().isEmpty() || listing.getMoreDamaged();
    }

    boolean serves() {
      return listing.getStatus() == Listing.Status.FOLLOWS
          || listing.getStatus() == Listing.Status.DIVERGED;
    }
  }

  private final Download download;
  private final Round round;
  private final ClusterIntake intake;
  private final Hash space;
  private final Quorums quorums;
  private final List<Integer> replicas;
  private final ReplicaCursors replicaCursors;
  private final @Nullable Topic topic;
  private final Ask ask;
  private final long lengthWhenAsked;
  private final PositionSet savedWhenAsked;
  private final List<Heard> heard = new ArrayList<>();
  private final Map<Integer, Receipt> receipts = new TreeMap<>();
  private final Set<Integer> failedSlots = new HashSet<>();
  private final Set<String> refusals = new LinkedHashSet<>();
  private final Deque<Heard> toPull = new ArrayDeque<>();

  /** By slot. One runs at a time. */
  private final Map<Integer, Pull> pulls = new LinkedHashMap<>();

  private List<Heard> chosen = List.of();
  private Wait streamWait = Wait.NOT_BEGUN;
  private boolean hasItsTurn;
  private boolean decided;
  private boolean hasQuorum;
  private boolean triedThird;
  private boolean finished;
  private boolean isPutOff;

  SpaceDownload(
      Download download, Round round, ClusterIntake intake, Hash space, @Nullable Topic topic) {
    this.download = download;
    this.round = round;
    this.intake = intake;
    this.space = space;
    this.topic = topic;
    this.quorums = round.quorums(space);
    this.replicas = quorums.members();
    this.replicaCursors = new ReplicaCursors(round, space, topic);
    int source = replicaCursors.source();
    Ask.Builder builder = replicaCursors.ask(quorums.epoch());
    if (download.quorumOnly) {
      replicaCursors.target(source).stream(
          builder, replicaCursors.mark(source), intake, intake.streamBytes());
    }
    builder.setUnproved(Wire.bytes(kept().proved.unprovedHeads(space, replicaCursors.listed())));
    builder.setMaxBacklog(topic == null ? intake.newestFirst.maxBacklog(space) : 0);
    this.lengthWhenAsked = length();
    this.savedWhenAsked = round.host.outbox().saved().vouched(space);
    this.ask = builder.build();
  }

  public Hash space() {
    return space;
  }

  @Override
  public Ask ask() {
    return ask;
  }

  @Override
  public Quorums quorums() {
    return quorums;
  }

  private int slotOf(int node) {
    return replicas.indexOf(node);
  }

  /**
   * Whether everything that a quorum listed is here, or a quorum rightly turned the device away.
   */
  public boolean isComplete() {
    return quorumEnded(Outcome.COMPLETE) || (isTurnedAway() && !belongs());
  }

  /** Whether it has read nothing, since the space has proved long. See {@link NewestFirst}. */
  boolean isPutOff() {
    return isPutOff;
  }

  /** By node, how far the replicas of its quorum have been read. */
  Map<Integer, Cursor> ends() {
    Map<Integer, Cursor> ends = new LinkedHashMap<>();
    chosen.forEach(one -> ends.put(replicas.get(one.slot), reached(one).cursor()));
    return ends;
  }

  /** As its quorum knows them, if there is one. */
  public List<Long> incarnations() {
    return hasQuorum ? chosen.get(0).listing.getIncarnationsList() : List.of();
  }

  public boolean isReadInFull() {
    return topic == null && quorumEnded(Outcome.COMPLETE);
  }

  private boolean quorumEnded(Outcome how) {
    return hasQuorum && chosen.stream().allMatch(one -> outcome(one) == how);
  }

  private @Nullable Outcome outcome(Heard answer) {
    Pull pull = pulls.get(answer.slot);
    return pull == null ? null : pull.outcome();
  }

  private boolean anyEnded(Outcome how) {
    return chosen.stream().anyMatch(one -> outcome(one) == how);
  }

  private ReadMark reached(Heard answer) {
    return requireNonNull(pulls.get(answer.slot)).reached();
  }

  /** Whether a quorum was read to its end, but for items that could not be had. */
  public boolean isExhausted() {
    return isComplete()
        || (hasQuorum && !anyEnded(Outcome.TURNED_AWAY) && !anyEnded(Outcome.FAILED));
  }

  /**
   * Returns whether each item that the device had when it asked has been listed by a replica of the
   * quorum. Any other goes back to the outbox, where only receipts can clear it. A listed item that
   * cannot be had does not put this off, since it may be of a later release or lost for good.
   *
   * @param offered what the same round has offered
   * @param followsAllAcks whether the round uploads nothing, so that every ack came before it asked
   */
  public boolean accountForAll(List<Outbox.Entry> offered, boolean followsAllAcks) {
    if (!isExhausted() || isTurnedAway()) {
      return true;
    }
    Store store = intake.verifiedStore().store();
    PositionSet listed = new PositionSet();
    chosen.forEach(one -> listed.addAll(reached(one).listed()));
    List<Heard> unsound = new ArrayList<>(chosen);
    unsound.removeIf(one -> outcome(one) == Outcome.INCOMPLETE || isSound(one));
    unsound.forEach(one -> replicaCursors.target(one.slot).forgetMark(store));
    if (!unsound.isEmpty()) {
      return false;
    }
    List<Hash> unlisted = unlisted(listed, lengthWhenAsked).collect(toList());
    intake.acks.unlistedWithoutParts(space, removeThoseWithoutParts(unlisted));
    if (anyEnded(Outcome.INCOMPLETE)) {
      // A mark with gaps cannot be checked, so it proves nothing against fresh receipts.
      unlisted.removeIf(intake.acks::hasConfirmed);
    }
    intake.acks.unlisted(space, unlisted, offered);
    if (followsAllAcks) {
      intake.acks.unlistedAfterAcks(space, unlisted);
    }
    return unlisted.isEmpty();
  }

  /** Whether the replicas of its quorum have listed all that the device holds, in any topic. */
  public boolean isAllListed() {
    if (!quorumEnded(Outcome.COMPLETE)) {
      return false;
    }
    PositionSet listed = new PositionSet();
    chosen.forEach(one -> listed.addAll(reached(one).listed()));
    return listed.size() == length();
  }

  /** Returns the positions of those that were saved before it asked. Another read may be later. */
  private PositionSet removeThoseWithoutParts(List<Hash> items) {
    SpaceStore stored = intake.verifiedStore().store().space(space);
    AttachmentCache cache = round.host.outbox().cache();
    PositionSet positions = new PositionSet();
    for (Hash id : items) {
      long position = stored.position(id);
      if (stored.entry(position).isAttachment()
          && intake.verifiedStore().item(space, position) instanceof AttachmentHeader header
          && !cache.holds(header)) {
        positions.add(position);
      }
    }
    items.removeIf(id -> positions.contains(stored.position(id)));
    PositionSet lost = new PositionSet();
    positions.toList().stream().filter(savedWhenAsked::contains).forEach(lost::add);
    return lost;
  }

  /** Says what the replicas that it has read have listed of a followed space. */
  void tellListed(ClusterAttachments attachments) {
    if (topic == null && round.host.following().coverage().isFollowed(space)) {
      for (Heard one : chosen) {
        if (one.serves()) {
          attachments.listed(space, replicas.get(one.slot), reached(one).listed());
        }
      }
    }
  }

  /**
   * Whether a mark has an item for each entry that it has passed. One that a gateway cheated while
   * trees were compared has not, and neither has a bare cursor. Trees may also show items that came
   * later, which the next round's listing passes. A topic's mark has at least the founding record.
   */
  private boolean isSound(Heard answer) {
    ReadMark mark = reached(answer);
    long listed = mark.listed().size();
    long passed = mark.cursor().position();
    if (topic != null) {
      return listed > 0 || passed == 0;
    }
    return listed == passed
        || (listed > passed && answer.listing.getStatus() == Listing.Status.DIVERGED);
  }

  /**
   * Once it is complete, records as saved what each replica of the quorum has listed. Returns
   * whether it did: only first pages are signed, so more count only in a round that may be the
   * last.
   */
  public boolean vouch(boolean mayBeLast) {
    if (!quorumEnded(Outcome.COMPLETE)
        || !(isAllSigned() || mayBeLast)
        || !chosen.stream().allMatch(this::isSound)) {
      return false;
    }
    PositionSet lacking = new PositionSet();
    chosen.forEach(one -> lacking.addAll(PositionSet.upTo(length(), reached(one).listed())));
    round.host.outbox().saved().vouch(space, PositionSet.upTo(length(), lacking));
    return true;
  }

  /** Whether the signed answers named all that was pulled. */
  private boolean isAllSigned() {
    return readPastSignatures().isEmpty();
  }

  /** The nodes of its quorum that were read by trees or by later pages, which nobody signs. */
  public List<Integer> readPastSignatures() {
    return chosen.stream()
        .filter(one -> one.listing.getStatus() != Listing.Status.FOLLOWS || one.listing.getMore())
        .map(one -> replicas.get(one.slot))
        .collect(toList());
  }

  /** Whether trees or later pages have brought items that another read would get receipts for. */
  public boolean lacksReceipts() {
    return quorumEnded(Outcome.COMPLETE)
        && !isAllSigned()
        && !Wire.hashes(ask.getUnproved())
            .containsAll(kept().proved.unprovedHeads(space, reached(chosen.get(0)).listed()));
  }

  public long lengthWhenAsked() {
    return lengthWhenAsked;
  }

  /** Caches are left out, since nothing depends on them and no device uploads another's. */
  private Stream<Hash> unlisted(PositionSet listed, long upTo) {
    SpaceStore stored = intake.verifiedStore().store().space(space);
    List<Long> positions =
        topic == null
            ? PositionSet.upTo(upTo, listed).toList()
            : stored.positions(topic, 0, Integer.MAX_VALUE);
    return positions.stream()
        .filter(position -> position <= upTo && !listed.contains(position))
        .map(position -> stored.entry(position).id())
        .filter(id -> !stored.isCache(id));
  }

  private long length() {
    return intake.verifiedStore().store().space(space).end().position();
  }

  /** What each replica of the quorum has. Nothing, unless one of them names damage. */
  public List<Rescue.Copy> copies() {
    List<Rescue.Copy> copies = new ArrayList<>();
    if (hasQuorum && chosen.stream().anyMatch(Heard::namesDamage)) {
      for (Heard one : chosen) {
        Set<Hash> damaged = new LinkedHashSet<>(Wire.hashes(one.listing.getDamaged()));
        copies.add(new Rescue.Copy(reached(one).listed(), damaged, one.listing.getMoreDamaged()));
      }
    }
    return copies;
  }

  public boolean isTurnedAway() {
    return quorumEnded(Outcome.TURNED_AWAY);
  }

  private boolean belongs() {
    return space.equals(Notice.inboxOf(round.host.signer().publicKey()))
        || round.host.following().isMember(space);
  }

  private boolean isAwaited(int slot) {
    return !failedSlots.contains(slot) && !hasAnswered(slot);
  }

  private boolean hasAnswered(int slot) {
    return heard.stream().anyMatch(one -> one.slot == slot);
  }

  @Override
  public void answered(int node, Listing listing, @Nullable Receipt receipt) {
    Heard answer = new Heard(slotOf(node), listing);
    if (hasAnswered(answer.slot) || isPutOff) {
      return;
    }
    if (receipt != null) {
      receipts.put(node, receipt);
    }
    heard.add(answer.slot == replicaCursors.source() ? 0 : heard.size(), answer);
    if (finished) {
      advanceCursor(answer);
      return;
    }
    if (!decided && answer.slot == replicaCursors.source() && listing.getStreamedCount() > 0) {
      download.streaming(true);
      download.fetching(Integer.toUnsignedLong(listing.getStreamedBytes()));
      pull(answer, () -> download.streaming(false));
    }
    decide();
  }

  void streamed(int node, Frame objects) {
    Pull pull = pulls.get(slotOf(node));
    if (pull != null) {
      pull.streamed(objects);
    }
  }

  @Override
  public void misanswered(int node, String cause) {
    if (download.quorumOnly && slotOf(node) >= 0 && !hasAnswered(slotOf(node))) {
      replicas.stream().filter(other -> other != node).forEach(one -> failedSlots.add(slotOf(one)));
    }
    refused(node, cause);
  }

  @Override
  public void refused(int node, String cause) {
    if (slotOf(node) >= 0 && failedSlots.add(slotOf(node))) {
      refusals.add(cause);
      decide();
    }
  }

  @Override
  public void unreachable(int node) {
    int slot = slotOf(node);
    if (slot >= 0) {
      failedSlots.add(slot);
      Pull pull = pulls.get(slot);
      if (pull != null) {
        pull.fail("it is unreachable");
      }
      decide();
    }
  }

  private void decide() {
    if (decided) {
      return;
    }
    // One replica that lacks the grant says nothing of the bundles that it may hold.
    chosen = quorums.find(heard, Heard::vote, (one, other) -> one.serves() == other.serves());
    if (!chosen.isEmpty() && awaitsStream()) {
      chosen = List.of();
      return;
    }
    hasQuorum = !chosen.isEmpty();
    if (!hasQuorum) {
      if (!isAllThatWasAsked()
          && replicas.stream().anyMatch(node -> isAwaited(slotOf(node)))
          && quorums.canForm(slot -> isAwaited(slot) || hasAnswered(slot))) {
        return;
      }
      round.noQuorum(space, "vouch for", refusals);
      if (refusals.stream().anyMatch(cause -> cause.contains(Refused.ACCESS_DAMAGED))) {
        round.host.outbox().doubtAccessRecords(space); // This device may have the last copy.
      }
      chosen = List.copyOf(heard);
    }
    decided = true;
    if (hasQuorum
        && ask.getMaxBacklog() > 0
        && pulls.isEmpty()
        && chosen.stream().allMatch(one -> one.listing.getTooLong())) {
      round.host.following().coverage().foundLong(intake.verifiedStore().store().space(space));
      isPutOff = true;
      hasQuorum = false;
      chosen = List.of();
      heard.clear();
    }
    if (hasQuorum) {
      intake.listedByQuorum(space, namedByAll());
    }
    chosen.stream()
        .sorted(
            Comparator.comparing((Heard one) -> one.listing.getStatus() != Listing.Status.FOLLOWS)
                .thenComparing(one -> replicas.get(one.slot) != round.gateway))
        .forEach(toPull::add);
    download.ready(this);
  }

  /**
   * All three replicas may have been asked, and the one that streams may answer last. Fetching from
   * the others would then bring everything twice. So it waits, but only while the link is in use.
   */
  private boolean awaitsStream() {
    SpaceStore stored = intake.verifiedStore().store().space(space);
    if (streamWait == Wait.NOT_BEGUN
        && ask.getStreamBytes() > 0
        && isAwaited(replicaCursors.source())
        && weigh(chosen.get(0).listing, id -> !stored.holds(id), intake::weigh) > Part.MAX_BYTES) {
      streamWait = Wait.RUNNING;
      waitWhileBytesCome();
    }
    return streamWait == Wait.RUNNING && isAwaited(replicaCursors.source());
  }

  private void waitWhileBytesCome() {
    long before = round.bytesReceived();
    round.after(
        MIN_STREAM_WAIT_MILLIS + round.roundTripMillis,
        () -> {
          if (!decided && round.bytesReceived() - before > Fragments.BYTES) {
            waitWhileBytesCome();
          } else {
            streamWait = Wait.OVER;
            decide();
          }
        });
  }

  private Set<Hash> namedByAll() {
    Set<Hash> named = new LinkedHashSet<>(Wire.listed(chosen.get(0).listing));
    chosen.forEach(one -> named.retainAll(new HashSet<>(Wire.listed(one.listing))));
    return named;
  }

  /** Two answers that disagree satisfy the gateway. The next round asks all three. */
  private boolean isAllThatWasAsked() {
    return download.quorumOnly && replicas.size() == ClusterMap.REPLICAS && heard.size() >= 2;
  }

  /** Adds up the weights of some of a listing's items. A malformed one fails when it is pulled. */
  private static long weigh(Listing listing, Predicate<Hash> counts, LongUnaryOperator weight) {
    long bytes = 0;
    if (listing.getIds().size() == listing.getWeightsCount() * Hash.BYTES) {
      List<Hash> listed = Wire.hashes(listing.getIds());
      for (int i = 0; i < listed.size(); i++) {
        bytes +=
            counts.test(listed.get(i))
                ? weight.applyAsLong(Integer.toUnsignedLong(listing.getWeights(i)))
                : 0;
      }
    }
    return bytes;
  }

  /** Its turn to fetch has come. */
  void start() {
    hasItsTurn = true;
    pullNext();
  }

  private void pullNext() {
    if (!hasItsTurn || pulls.values().stream().anyMatch(pull -> pull.outcome() == null)) {
      return;
    }
    toPull.removeIf(one -> pulls.containsKey(one.slot));
    Heard next = toPull.poll();
    if (next != null) {
      // Whatever it streamed has been passed over by now.
      pull(new Heard(next.slot, next.listing.toBuilder().clearStreamed().build()), () -> {});
      return;
    }
    if (hasQuorum && anyEnded(Outcome.INCOMPLETE) && !triedThird) {
      triedThird = true;
      List<Integer> others = new ArrayList<>(replicas);
      chosen.forEach(one -> others.remove(replicas.get(one.slot)));
      newPull(slotOf(others.get(0)), Listing.getDefaultInstance(), () -> {}).start();
      return;
    }
    finished = true;
    keepReceipts();
    heard.stream().filter(one -> !pulls.containsKey(one.slot)).forEach(this::advanceCursor);
    if (hasQuorum && isTurnedAway() && belongs() && !intake.acks.heldUp().containsKey(space)) {
      offerAccessRecords();
    }
    download.finished();
  }

  private void keepReceipts() {
    receipts.keySet().removeIf(node -> chosen.stream().noneMatch(one -> one.slot == slotOf(node)));
    if (hasQuorum && receipts.size() == chosen.size()) {
      kept().keep(space, receipts, round.host);
    }
  }

  private ReceiptStore kept() {
    return round.host.outbox().receipts();
  }

  private void pull(Heard answer, Runnable ended) {
    newPull(answer.slot, answer.listing, ended)
        .start(replicaCursors.mark(answer.slot), answer.listing);
  }

  private Pull newPull(int slot, Listing signed, Runnable ended) {
    int node = replicas.get(slot);
    Source source =
        (Frame.Builder request, Consumer<Frame> replies) -> {
          download.fetching(replyBytes(request, signed));
          round.calls.ask(request.setNode(node), replies);
        };
    Consumer<Pull> done =
        pull -> {
          if (pull.outcome() == Outcome.FAILED) {
            String from = round.host.describe(space) + " from node " + node;
            round.troubles.add(
                SyncProblem.in(
                    round.host,
                    space,
                    SyncProblem.Kind.NO_QUORUM,
                    "could not read space " + from + ": " + pull.failure()));
          }
          ended.run();
          pullNext();
        };
    Pull pull = new Pull(intake, replicaCursors.target(slot), source, done);
    pulls.put(slot, pull);
    return pull;
  }

  /** The most that a request brings, or no limit unless it is for what the answer named. */
  private long replyBytes(Frame.Builder request, Listing signed) {
    Set<Hash> items = new HashSet<>(Wire.hashes(request.getGet().getItems()));
    long bytes = (long) Wire.hashes(request.getGet().getParts()).size() * Part.MAX_BYTES;
    bytes += items.isEmpty() ? 0 : weigh(signed, items::remove, intake::weigh);
    return request.hasGet() && items.isEmpty() ? bytes : Integer.MAX_VALUE;
  }

  /**
   * Uses an answer from outside the quorum, if it names nothing new. It may come after the sync's
   * moment of completion, when nothing more may be stored.
   */
  private void advanceCursor(Heard answer) {
    SpaceStore stored = intake.verifiedStore().store().space(space);
    if (answer.serves()
        && !answer.listing.getTooLong()
        && stored.end().position() > 0
        && weigh(answer.listing, id -> !stored.holds(id), whole -> whole) == 0) {
      new Pull(intake, replicaCursors.target(answer.slot), (request, replies) -> {}, unused -> {})
          .start(replicaCursors.mark(answer.slot), answer.listing);
    }
  }

  /** The cluster has lost this device's grant, or never had it. */
  private void offerAccessRecords() {
    round.host.outbox().doubtAccessRecords(space);
    round.troubles.add(
        SyncProblem.in(
            round.host,
            space,
            SyncProblem.Kind.NO_QUORUM,
            "the cluster denies this device's grant in " + round.host.describe(space)));
  }
}
