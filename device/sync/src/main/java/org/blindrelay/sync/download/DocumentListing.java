package org.blindrelay.sync.download;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Asks a quorum for one document's bundles. Only those that all its replicas list are saved, and
 * only those are taken: an edit that follows them then need not name them as needs.
 */
final class DocumentListing implements SignedRead.Question {
  private static final int MAX_BUNDLES = 1 << 16;

  /** What one replica has listed so far, with each bundle's weight. */
  private static final class Pages {
    final Map<Hash, Integer> weights = new LinkedHashMap<>();
    Place next;
    boolean isFromStart;

    Pages(Cursor from) {
      next = Wire.place(from);
      isFromStart = from.equals(Cursor.START);
    }
  }

  private record Heard(int slot, Listing listing) {}

  /** What is to be done once an ask has been answered. */
  enum Next {
    TAKE,
    /** Ask again at once, for the next pages. */
    PAGE,
    /** Ask again shortly, from the start. A bundle may be on its way to one of the replicas. */
    RETRY,
    GIVE_UP
  }

  final Topic document;
  private final Round round;
  private final Hash space;
  private final Quorums quorums;
  private final Set<Hash> known;
  private final List<Pages> pages = new ArrayList<>();
  private final List<Heard> heard = new ArrayList<>();
  private final Set<Integer> failed = new HashSet<>();
  private List<Heard> chosen = List.of();
  private @Nullable Consumer<Next> done;
  private boolean asksAll;

  /** All that the first quorum listed between them, which includes whatever was acked by then. */
  private @Nullable Set<Hash> due;

  private Set<Integer> firstNodes = Set.of();
  private String trouble = "no two replicas could list it";

  /** {@code from} gives, by slot, a place before which a replica has only the known bundles. */
  DocumentListing(
      Round round, Hash space, Topic document, Set<Hash> known, IntFunction<Cursor> from) {
    this.round = round;
    this.space = space;
    this.document = document;
    this.known = known;
    this.quorums = round.quorums(space);
    for (int slot = 0; slot < quorums.members().size(); slot++) {
      pages.add(new Pages(from.apply(slot)));
    }
  }

  /** Call it before each ask. {@code answered} is then called once. */
  void expect(boolean fromAll, Consumer<Next> answered) {
    heard.clear();
    failed.clear();
    asksAll = fromAll;
    done = answered;
  }

  void startOver() {
    pages.replaceAll(earlier -> new Pages(Cursor.START));
  }

  @Override
  public Ask ask() {
    Ask.Builder ask = new UsualReplicas(round.host, quorums, round.gateway).ask(space);
    pages.forEach(each -> ask.addPlaces(each.next));
    return ask.setTopic(Wire.bytes(document)).build();
  }

  @Override
  public Quorums quorums() {
    return quorums;
  }

  @Override
  public void answered(int node, Listing listing, @Nullable Receipt receipt) {
    int slot = quorums.members().indexOf(node);
    if (listing.getStatus() != Listing.Status.FOLLOWS
        || listing.getIds().size() != listing.getWeightsCount() * Hash.BYTES) {
      refused(node, "node " + node + " does not serve it");
    } else if (!hasAnswered(slot)) {
      heard.add(new Heard(slot, listing));
      decide();
    }
  }

  @Override
  public void refused(int node, String cause) {
    if (failed.add(quorums.members().indexOf(node))) {
      trouble = cause;
      decide();
    }
  }

  @Override
  public void misanswered(int node, String cause) {
    trouble = cause;
    end(Next.RETRY);
  }

  @Override
  public void unreachable(int node) {
    if (quorums.members().contains(node)) {
      refused(node, "node " + node + " is unreachable");
    }
  }

  private boolean hasAnswered(int slot) {
    return heard.stream().anyMatch(one -> one.slot == slot);
  }

  private void decide() {
    List<Heard> quorum =
        quorums.find(heard, one -> new Vote(one.slot, one.listing.getIncarnationsList()));
    if (!quorum.isEmpty()) {
      if (done != null) {
        chosen = quorum;
        chosen.forEach(this::add);
        end(judge());
      }
    } else if (!quorums.canForm(slot -> hasAnswered(slot) || !failed.contains(slot))
        || heard.size() >= (asksAll ? pages.size() - failed.size() : 2)) {
      end(Next.RETRY);
    }
  }

  private void add(Heard answer) {
    if (!answer.listing.getRoot().isEmpty()) {
      pages.set(answer.slot, new Pages(Cursor.START)); // Its log has not passed through the place.
    }
    Pages listed = pages.get(answer.slot);
    List<Hash> ids = Wire.hashes(answer.listing.getIds());
    for (int i = 0; i < ids.size(); i++) {
      listed.weights.put(ids.get(i), answer.listing.getWeights(i));
    }
    listed.next = answer.listing.getEnd();
  }

  private Next judge() {
    if (listings().anyMatch(each -> each.weights.size() > MAX_BUNDLES)) {
      trouble = "it is too long to fetch alone";
      return Next.GIVE_UP;
    } else if (chosen.stream().anyMatch(one -> one.listing.getMore())) {
      return Next.PAGE;
    } else if (due == null) {
      due = listings().flatMap(each -> each.weights.keySet().stream()).collect(toSet());
      due.removeAll(known);
      firstNodes = new HashSet<>(nodes());
    }
    trouble = "its replicas differ just now";
    return saved().keySet().containsAll(due) ? Next.TAKE : Next.RETRY;
  }

  private void end(Next next) {
    Consumer<Next> waiting = done;
    done = null;
    if (waiting != null) {
      waiting.accept(next);
    }
  }

  private Stream<Pages> listings() {
    return chosen.stream().map(one -> pages.get(one.slot));
  }

  /** What every replica of the quorum has listed, each after its needs, with its weight. */
  Map<Hash, Integer> saved() {
    Map<Hash, Integer> all = new LinkedHashMap<>(pages.get(chosen.get(0).slot).weights);
    listings().forEach(each -> all.keySet().retainAll(each.weights.keySet()));
    return all;
  }

  /**
   * Whether the quorum has listed all that it has, and none of its replicas has this. One that
   * another fetch has brought since it was asked may be newer than its answers.
   */
  boolean lacks(Hash bundle) {
    return known.contains(bundle)
        && isFromStart()
        && listings().noneMatch(each -> each.weights.containsKey(bundle));
  }

  boolean isFromStart() {
    return listings().allMatch(each -> each.isFromStart);
  }

  /** The nodes that have all that is {@link #saved}, the gateway first. */
  List<Integer> nodes() {
    return chosen.stream()
        .map(one -> quorums.members().get(one.slot))
        .sorted(Comparator.comparing(node -> node != round.gateway))
        .collect(toList());
  }

  /** The first quorum. All that either of them listed is known, or among what is {@link #saved}. */
  Set<Integer> firstNodes() {
    return firstNodes;
  }

  String trouble() {
    return trouble;
  }
}
