package org.blindrelay.sync.download;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.DocumentListing.Next;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Ahead.OnHost;
import org.blindrelay.sync.state.Joining;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/** Gets a few documents of one space whole, and keeps them {@link Ahead} of its log. */
final class DocumentBatch extends DeviceIntake {
  /** Beyond this much of one document, a sync is the better way. */
  static final long MAX_BYTES = 64 << 20;

  /** The waits double, and outlast the 3 s in which replicas follow each other. */
  private static final int FIRST_WAIT_MILLIS = 250;

  private static final int MAX_TRIES = 5;

  /** What the batch needs to know of its documents, and tells of them. */
  interface Plan {
    /** A place in a replica's log before which it has only the bundles that are known here. */
    Cursor knownUpTo(int slot);

    /** Whether so many more bytes may be downloaded for a document. */
    boolean mayTake(Topic document, long bytes);

    /** {@code whyNot} is null if the document is now here whole. */
    void ended(Topic document, @Nullable String whyNot);

    /** Only of these nodes does a document now have all that they had when they were asked. */
    default void listedBy(Set<Integer> nodes) {}
  }

  private record Taking(DocumentListing listing, Set<Hash> lacking) {}

  private final Round round;
  private final Hash space;
  private final Ahead ahead;
  private final Acks acks;
  private final Plan plan;
  private final Runnable done;
  private final Hash generation;
  private final Map<PublicKey, Cursor> cursorsAtStart;
  private final List<Taking> taking = new ArrayList<>();
  private final Map<Hash, Integer> weights = new LinkedHashMap<>();

  /** What a hostile member has filed under a document, and is no bundle. */
  private final Set<Hash> others = new HashSet<>();

  private String failure = "";

  DocumentBatch(Round round, Hash space, Acks acks, Plan plan, Runnable done) {
    super(round.host);
    this.round = round;
    this.space = space;
    this.ahead = host.following().ahead();
    this.acks = acks;
    this.plan = plan;
    this.done = done;
    this.generation = Restores.generationOf(host.map());
    this.cursorsAtStart = cursors();
  }

  private Map<PublicKey, Cursor> cursors() {
    return new Joining(verifiedStore().store().engine(), space).cursors();
  }

  void start(List<Topic> documents) {
    list(documents.stream().map(this::listingOf).collect(toList()), 1);
  }

  private DocumentListing listingOf(Topic document) {
    Ahead.Listed known = ahead.find(space, document);
    boolean goesOn = known != null && !ahead.needsListing(space, document);
    return new DocumentListing(
        round,
        space,
        document,
        known == null ? Set.of() : known.ids(),
        slot -> goesOn ? plan.knownUpTo(slot) : Cursor.START);
  }

  private void list(List<DocumentListing> asked, int attempt) {
    Map<DocumentListing, Next> answers = new HashMap<>();
    for (DocumentListing each : asked) {
      each.expect(
          attempt > 1,
          next -> {
            answers.put(each, next);
            if (answers.size() == asked.size()) {
              round.soon(() -> listed(asked, answers, attempt));
            }
          });
    }
    new SignedRead(round, Read.newBuilder().setQuorumOnly(attempt == 1), (node, frame) -> {})
        .ask(asked);
  }

  private void listed(
      List<DocumentListing> asked, Map<DocumentListing, Next> answers, int attempt) {
    List<DocumentListing> again = new ArrayList<>();
    for (DocumentListing each : asked) {
      Next next = answers.get(each);
      if (next == Next.TAKE) {
        take(each);
      } else if (next == Next.PAGE) {
        again.add(each);
      } else if (next == Next.RETRY && attempt < MAX_TRIES) {
        each.startOver();
        again.add(each);
      } else {
        plan.ended(each.document, each.trouble());
      }
    }
    if (again.isEmpty()) {
      Set<Integer> nodes = new LinkedHashSet<>();
      taking.forEach(one -> nodes.addAll(one.listing.nodes()));
      get(nodes.iterator());
    } else if (answers.containsValue(Next.RETRY)) {
      round.after(FIRST_WAIT_MILLIS << (attempt - 1), () -> list(again, attempt + 1));
    } else {
      list(again, attempt);
    }
  }

  private void take(DocumentListing listing) {
    Map<Hash, Integer> absent = listing.saved();
    absent.keySet().removeIf(id -> stored().holds(id) || ahead.hasCurrentCopy(space, id));
    long bytes = 0;
    for (Map.Entry<Hash, Integer> each : absent.entrySet()) {
      bytes += weights.containsKey(each.getKey()) ? 0 : Integer.toUnsignedLong(each.getValue());
    }
    if (plan.mayTake(listing.document, bytes)) {
      weights.putAll(absent);
      taking.add(new Taking(listing, new HashSet<>(absent.keySet())));
    } else {
      plan.ended(listing.document, "it is too long to fetch alone");
    }
  }

  /** From one node after another, for as long as anything is lacking. */
  private void get(Iterator<Integer> nodes) {
    weights.keySet().removeIf(stored()::holds);
    taking.forEach(each -> each.lacking.retainAll(weights.keySet()));
    keepThoseThatAreWhole();
    if (taking.isEmpty() || !nodes.hasNext()) {
      taking.forEach(each -> plan.ended(each.listing.document, "it could not be had: " + failure));
      done.run();
      return;
    }
    int node = nodes.next();
    Pull pull =
        new Pull(
            this,
            new Pull.Target(space, round.keyOf(space, node), null),
            (request, replies) -> round.calls.ask(request.setNode(node), replies),
            ended -> {
              failure = ended.failure().isEmpty() ? failure : ended.failure();
              round.soon(() -> get(nodes));
            });
    round.onUnreachable(
        lost -> {
          if (lost == node) {
            pull.fail("node " + node + " is unreachable");
          }
        });
    pull.get(new LinkedHashMap<>(weights));
  }

  private void keepThoseThatAreWhole() {
    List<Taking> whole = taking.stream().filter(one -> one.lacking.isEmpty()).collect(toList());
    taking.removeIf(one -> one.lacking.isEmpty());
    whole.forEach(one -> keep(one.listing));
  }

  private void keep(DocumentListing listing) {
    Topic document = listing.document;
    Ahead.Listed known = ahead.find(space, document);
    Set<Hash> all = new LinkedHashSet<>(known == null ? List.of() : known.inOrder());
    List<Hash> lost = new ArrayList<>(all);
    lost.removeIf(id -> !listing.lacks(id) || stored().holds(id));
    if (!lost.isEmpty()) {
      acks.lostAhead(space);
    }
    // One that is damaged here too would keep the document from being read for ever.
    lost.stream().filter(id -> ahead.body(space, id) == null).forEach(all::remove);
    lost.retainAll(all);
    all.addAll(listing.saved().keySet());
    all.removeAll(others);
    // A listing of the news alone says nothing of a doubt that came up meanwhile.
    boolean tellsAll = known == null || listing.isFromStart();
    OnHost onHost =
        !lost.isEmpty() ? OnHost.LOST : tellsAll ? OnHost.ALL : requireNonNull(known).onHost();
    Hash listedIn = tellsAll ? generation : requireNonNull(known).generation();
    boolean differs =
        known == null
            || known.onHost() != onHost
            || !known.generation().equals(listedIn)
            || !known.ids().equals(all);
    if (differs && !verifiedStore().access(space).erasures().isErased(document)) {
      ahead.put(space, document, all, onHost, listedIn);
    }
    if (known == null && !cursors().equals(cursorsAtStart)) {
      ahead.markStale(space, document); // A sync has passed over its news, as it was not yet here.
    }
    plan.listedBy(listing.firstNodes());
    plan.ended(document, null);
  }

  @Override
  public Verified verify(Hash of, ByteString encoded) {
    return round.signaturePreverifier.verify(of, encoded);
  }

  @Override
  public void store(Verified verified) {
    Item item = verified.item();
    if (item instanceof Bundle bundle) {
      check(
          stored().holds(bundle.context().grant()) && stored().holds(bundle.context().epoch()),
          "it is newer than the access records here");
      verifiedStore().access(space).check(bundle, verifiedStore().verifier());
      ahead.keep(bundle);
    } else {
      others.add(item.id());
    }
    round.tally.progress++;
    weights.remove(item.id());
    taking.forEach(each -> each.lacking.remove(item.id()));
    keepThoseThatAreWhole();
  }

  @Override
  public boolean storesInLog() {
    return false;
  }

  @Override
  public boolean excuses(Hash need) {
    return true;
  }

  @Override
  public List<Hash> wantedParts(Item item) {
    return List.of();
  }

  @Override
  public boolean takesRidingParts() {
    return false;
  }

  @Override
  public boolean giveUpOnItem(Hash of, Hash item, String cause) {
    failure = cause;
    return false;
  }

  @Override
  public boolean giveUpOnPart(Item item, Hash part) {
    return false;
  }

  private SpaceStore stored() {
    return verifiedStore().store().space(space);
  }
}
