package org.blindrelay.client.sync;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Pull.Outcome;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Source;
import org.blindrelay.reconcile.Vouching.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.jspecify.annotations.Nullable;

/**
 * One space in one round. It waits for answers that form a quorum, and pulls from each in turn: the
 * first sends the bodies, and the second usually has nothing to add.
 */
final class SpaceDownload {
  /** A third replica's answer is worth a short wait if its cursor is this far behind. */
  private static final int STALE_CURSOR_ENTRIES = 64;

  /** The gateway's own answer is worth a short wait if this much would cross a second link. */
  private static final int BULK_BYTES = 64 * 1024;

  private record Heard(int slot, Listing listing) {
    Vote vote() {
      return new Vote(slot, listing.getIncarnationsList());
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
  private final List<Pull.Target> targets = new ArrayList<>();
  private final List<@Nullable ReadMark> marks = new ArrayList<>();
  private final @Nullable Topic topic;
  private final Ask ask;
  private final long lengthWhenAsked;
  private final List<Heard> heard = new ArrayList<>();
  private final Set<Integer> failedSlots = new HashSet<>();
  private final Set<String> refusals = new LinkedHashSet<>();
  private final Deque<Heard> toPull = new ArrayDeque<>();
  private final List<Outcome> outcomes = new ArrayList<>();

  /** By slot, the ends of the logs that were read. */
  private final Map<Integer, ReadMark> reached = new LinkedHashMap<>();

  private List<Heard> chosen = List.of();
  private @Nullable Pull pull;
  private int pullSlot = -1;
  private boolean decided;
  private boolean waitedForGateway;
  private boolean hasQuorum;
  private boolean triedThird;
  private boolean finished;

  SpaceDownload(
      Download download,
      Round round,
      ClusterIntake intake,
      Hash space,
      @Nullable Topic topic,
      List<Hash> held) {
    this.download = download;
    this.round = round;
    this.intake = intake;
    this.space = space;
    this.topic = topic;
    this.quorums = round.quorums(space);
    this.replicas = quorums.members();
    for (int slot = 0; slot < replicas.size(); slot++) {
      targets.add(new Pull.Target(space, quorums.node(slot).key(), topic));
    }
    Ask.Builder builder = targets.get(0).ask().setEpoch(quorums.epoch());
    for (Pull.Target target : targets) {
      ReadMark mark = target.mark(intake.holdings().store());
      marks.add(mark);
      builder.addPlaces(Pull.place(mark));
    }
    this.lengthWhenAsked = length();
    held.forEach(id -> builder.addHeld(id.longAt(0)));
    this.ask = builder.build();
  }

  Hash space() {
    return space;
  }

  Ask ask() {
    return ask;
  }

  Quorums quorums() {
    return quorums;
  }

  int slotOf(int node) {
    return replicas.indexOf(node);
  }

  /**
   * Whether everything that a quorum listed is here, or a quorum rightly turned the device away.
   */
  boolean isComplete() {
    return quorumEnded(Outcome.COMPLETE) || (isTurnedAway() && !belongs());
  }

  private boolean quorumEnded(Outcome how) {
    return hasQuorum && outcomes.equals(Collections.nCopies(chosen.size(), how));
  }

  /** Whether a quorum was read to its end, but for items that could not be had. */
  boolean isExhausted() {
    return isComplete()
        || (hasQuorum
            && !outcomes.contains(Outcome.TURNED_AWAY)
            && !outcomes.subList(0, chosen.size()).contains(Outcome.FAILED));
  }

  /** Whether the third replica has yet to answer, and its cursor would fall far behind. */
  boolean awaitsStaleReplica() {
    long end = length();
    for (int slot = 0; slot < replicas.size(); slot++) {
      if (isAwaited(slot)
          && topic == null
          && ask.getPlaces(slot).getPosition() + STALE_CURSOR_ENTRIES < end) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether each item that the device had when it asked has been listed by a replica of the
   * quorum. Any other goes back to the outbox, where only receipts can clear it.
   */
  boolean accountForAll() {
    if (!quorumEnded(Outcome.COMPLETE)) {
      return true;
    }
    Store store = intake.holdings().store();
    PositionSet listed = new PositionSet();
    reached.values().forEach(mark -> listed.addAll(mark.listed()));
    List<Integer> unsound = new ArrayList<>(reached.keySet());
    unsound.removeIf(slot -> isSound(slot, requireNonNull(reached.get(slot))));
    unsound.forEach(slot -> targets.get(slot).forgetMark(store));
    if (!unsound.isEmpty()) {
      return false;
    }
    List<Hash> unlisted = unlisted(listed, lengthWhenAsked).collect(toList());
    unlisted.forEach(id -> round.host.outbox().doubt(space, id));
    if (download.followsAllAcks()) {
      intake.acks.unlisted(space, unlisted);
    }
    return unlisted.isEmpty();
  }

  /**
   * Whether a mark has an item for each entry that it has passed. One that a gateway cheated while
   * trees were compared has not, and neither has a bare cursor. Trees may also show items that came
   * later, which the next round's listing passes. A topic's mark has at least the founding record.
   */
  private boolean isSound(int slot, ReadMark mark) {
    long listed = mark.listed().size();
    long passed = mark.cursor().position();
    if (topic != null) {
      return listed > 0 || passed == 0;
    }
    return listed == passed || (listed > passed && !isFollowed(slot));
  }

  private boolean isFollowed(int slot) {
    return chosen.stream()
        .anyMatch(one -> one.slot == slot && one.listing.getStatus() == Listing.Status.FOLLOWS);
  }

  /** Once it is complete, whether each replica of the quorum has all that the device has. */
  boolean isAllOnTwoReplicas() {
    return topic == null
        && !isTurnedAway()
        && reached.values().stream()
            .allMatch(mark -> !unlisted(mark.listed(), length()).findAny().isPresent());
  }

  /** Caches are left out, since nothing depends on them and no device uploads another's. */
  private Stream<Hash> unlisted(PositionSet listed, long upTo) {
    SpaceStore stored = intake.holdings().store().space(space);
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
    return intake.holdings().store().space(space).end().position();
  }

  boolean isTurnedAway() {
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

  void answered(int node, Listing listing) {
    Heard answer = new Heard(slotOf(node), listing);
    if (hasAnswered(answer.slot)) {
      return;
    }
    heard.add(node == round.gateway ? 0 : heard.size(), answer);
    if (finished) {
      advanceCursor(answer);
    } else {
      decide();
    }
  }

  void refused(int node, String cause) {
    if (slotOf(node) >= 0 && failedSlots.add(slotOf(node))) {
      refusals.add(cause);
      decide();
    }
  }

  void unreachable(int node) {
    int slot = slotOf(node);
    if (slot >= 0) {
      failedSlots.add(slot);
      if (pull != null && slot == pullSlot) {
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
    hasQuorum = !chosen.isEmpty();
    if (!hasQuorum) {
      if (replicas.stream().anyMatch(node -> isAwaited(slotOf(node)))
          && quorums.canForm(slot -> isAwaited(slot) || hasAnswered(slot))) {
        return;
      }
      round.noQuorum(space, "vouch for", refusals);
      chosen = List.copyOf(heard);
    } else if (!waitedForGateway && isGatewayWorthWaitingFor()) {
      waitedForGateway = true;
      round.after(download.gatewayWaitMillis(), this::decide);
      return;
    }
    decided = true;
    chosen.stream()
        .sorted(
            Comparator.comparing((Heard one) -> one.listing.getStatus() != Listing.Status.FOLLOWS)
                .thenComparing(one -> replicas.get(one.slot) != round.gateway))
        .forEach(toPull::add);
    download.ready(this);
  }

  private boolean isGatewayWorthWaitingFor() {
    int slot = slotOf(round.gateway);
    if (slot < 0 || !isAwaited(slot)) {
      return false;
    }
    SpaceStore stored = intake.holdings().store().space(space);
    return weigh(chosen.get(0).listing, id -> !stored.knows(id)) >= BULK_BYTES;
  }

  /** Adds up the weights of some of a listing's items. A malformed one fails when it is pulled. */
  private static long weigh(Listing listing, Predicate<Hash> counts) {
    long bytes = 0;
    if (listing.getIds().size() == listing.getWeightsCount() * Hash.BYTES) {
      List<Hash> listed = Wire.hashes(listing.getIds());
      for (int i = 0; i < listed.size(); i++) {
        bytes += counts.test(listed.get(i)) ? Integer.toUnsignedLong(listing.getWeights(i)) : 0;
      }
    }
    return bytes;
  }

  void pullNext() {
    Heard next = toPull.poll();
    if (next != null) {
      newPull(next.slot, next.listing).start(marks.get(next.slot), next.listing);
      return;
    }
    if (hasQuorum && outcomes.contains(Outcome.INCOMPLETE) && !triedThird) {
      triedThird = true;
      List<Integer> others = new ArrayList<>(replicas);
      chosen.forEach(one -> others.remove(replicas.get(one.slot)));
      newPull(slotOf(others.get(0)), Listing.getDefaultInstance()).start();
      return;
    }
    finished = true;
    heard.stream().filter(one -> !chosen.contains(one)).forEach(this::advanceCursor);
    if (hasQuorum && isTurnedAway() && belongs()) {
      offerAccessRecords();
    }
    download.finished();
  }

  private Pull newPull(int slot, Listing signed) {
    Source source =
        (Frame.Builder request, Consumer<Frame> replies) -> {
          download.fetching(replyBytes(request, signed));
          round.calls.ask(request.setNode(replicas.get(slot)), replies);
        };
    pullSlot = slot;
    pull = new Pull(intake, targets.get(slot), source, this::pulled);
    return pull;
  }

  /** The most that a request brings, or no limit unless it is for what the answer named. */
  private static long replyBytes(Frame.Builder request, Listing signed) {
    Set<Hash> items = new HashSet<>(Wire.hashes(request.getGet().getItems()));
    long bytes = (long) Wire.hashes(request.getGet().getParts()).size() * Part.MAX_BYTES;
    bytes += items.isEmpty() ? 0 : weigh(signed, items::remove);
    return request.hasGet() && items.isEmpty() ? bytes : Integer.MAX_VALUE;
  }

  private void pulled(Pull ended) {
    Outcome outcome = ended.outcome();
    reached.put(pullSlot, ended.reached());
    outcomes.add(outcome == null ? Outcome.FAILED : outcome);
    if (outcome == Outcome.FAILED) {
      String from = round.host.describe(space) + " from node " + replicas.get(pullSlot);
      round.troubles.add("could not read space " + from + ": " + ended.failure());
    }
    pullNext();
  }

  /**
   * Uses an answer from outside the quorum, if it names nothing new. It may come after the sync's
   * moment of completion, when nothing more may be stored.
   */
  private void advanceCursor(Heard answer) {
    SpaceStore stored = intake.holdings().store().space(space);
    if (answer.serves()
        && stored.end().position() > 0
        && weigh(answer.listing, id -> !stored.holds(id)) == 0) {
      new Pull(intake, targets.get(answer.slot), (request, replies) -> {}, unused -> {})
          .start(marks.get(answer.slot), answer.listing);
    }
  }

  /** The cluster has lost this device's grant, or never had it. */
  private void offerAccessRecords() {
    round.host.outbox().doubtAccessRecords(space);
    round.troubles.add("the cluster denies this device's grant in " + round.host.describe(space));
  }
}
