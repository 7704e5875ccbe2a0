package org.blindrelay.sync.download;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.SpaceContents;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Joining;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.wire.AskContents;
import org.blindrelay.wire.Contents;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;
import org.blindrelay.wire.Put;
import org.jspecify.annotations.Nullable;

/**
 * Gets one space's documents ahead of its log: those that are wanted, and, if the space is joining,
 * those that have changed last. It then also learns which other documents there are.
 */
final class SpaceAhead implements DocumentBatch.Plan {
  /** The most that one sync takes unasked. It is about two voyages' reports. */
  private static final int MAX_NEWEST = 48;

  private static final long MAX_NEWEST_BYTES = 12 << 20;

  /** A longer document would hold up all others, and usually has a snapshot. */
  private static final long MAX_UNASKED_BYTES = 2 << 20;

  /** So many documents' first pages fit in one answer. */
  private static final int BATCH_DOCUMENTS = Wire.MAX_IDS_PER_READ / Responder.MAX_LISTED_IDS;

  private static final int MAX_PAGES_OF_NEWEST = 8;
  private static final int MAX_IDS_PER_CHECK = 1024;

  /** Of a space with more documents, each name is asked about when it is first used. */
  private static final int MAX_PAGES_OF_ALL = 16;

  private final Round round;
  private final Hash space;
  private final Acks acks;
  private final Ahead ahead;
  private final Engine engine;
  private final Set<Topic> tried;
  private final Runnable done;
  private final Set<Topic> newest = new LinkedHashSet<>();

  /** By node, where its log ended when the access records were read. Empty unless it is joining. */
  private final Map<Integer, Cursor> ends;

  /** The nodes that have named every document which has changed since their cursor. */
  private final Set<Integer> namedAllChanges = new HashSet<>();

  private final List<Integer> namingNodes = new ArrayList<>();

  /** Those that some listing went without, so that their cursors must stay. */
  private final Set<Integer> passedOver = new HashSet<>();

  /** Tried in vain. A fetch beside this sync may yet bring one, as it was earlier. */
  private final Set<Topic> absent = new HashSet<>();

  private int openQuestions;
  private int newestTaken;
  private long newestBytes;
  private boolean isFetching;
  private boolean hasNamedAll;
  private boolean lacksNames;
  private boolean leftAnyBehind;

  /** It adds to {@code tried} each document that it has done with, and passes over those there. */
  SpaceAhead(
      Round round,
      Hash space,
      Map<Integer, Cursor> ends,
      Acks acks,
      Set<Topic> tried,
      Runnable done) {
    this.round = round;
    this.space = space;
    this.ends = ends;
    this.acks = acks;
    this.tried = tried;
    this.done = done;
    this.ahead = round.host.following().ahead();
    this.engine = round.host.verifiedStore().store().engine();
    this.hasNamedAll = ends.isEmpty();
    tried.stream().filter(document -> !isAhead(document)).forEach(absent::add);
  }

  /** It asks these nodes, a quorum or none, whether they still have what came ahead. */
  void start(Set<Integer> checkers) {
    for (List<Hash> heads : Chunks.of(List.copyOf(ahead.heads(space)), MAX_IDS_PER_CHECK)) {
      check(checkers, heads);
    }
    ends.forEach(
        (node, end) -> {
          Joining joining = joining();
          joining.setLength(Math.max(joining.length(), end.position()));
          Cursor since = joining.cursor(keyOf(node));
          AskContents.Builder ask = AskContents.newBuilder();
          if (end.equals(since)) {
            namedAllChanges.add(node);
            namingNodes.add(node);
          } else {
            askForNewest(node, since == null ? ask : ask.setSince(Wire.place(since)), 1);
          }
        });
    goOn();
  }

  /**
   * Only a signed listing says that something is lost, so one that may lack any just prompts that.
   * What all of them deny is in doubt meanwhile.
   */
  private void check(Set<Integer> nodes, List<Hash> heads) {
    Put.Builder query = Put.newBuilder().setSpace(Wire.bytes(space)).setQuery(true);
    query.setEpoch(round.quorums(space).epoch()).setOfferedItems(Wire.bytes(heads));
    Denials denials = new Denials();
    for (int node : nodes) {
      ask(
          node,
          Frame.newBuilder().setPut(query),
          reply -> {
            List<Hash> denied = denials.add(node, reply.getStored());
            Set<Hash> unconfirmed = new HashSet<>(reply.hasStored() ? denied : heads);
            denials.mark(ahead, space, unconfirmed::contains);
            tried.removeIf(this::isInDoubt);
          });
    }
  }

  private void askForNewest(int node, AskContents.Builder ask, int number) {
    ask(
        node,
        ask,
        page -> {
          List<Topic> documents = SpaceContents.documentsOf(page);
          joining().add(documents);
          newest.addAll(documents);
          namingNodes.add(node);
          boolean looksFurther = page.getPasses() || newest.size() < MAX_NEWEST;
          if (page.getMore() && looksFurther && number < MAX_PAGES_OF_NEWEST) {
            askForNewest(node, ask.setBefore(page.getBefore()), number + 1);
          } else if (!page.getMore() && page.getPasses()) {
            namedAllChanges.add(node);
          }
        });
  }

  private void askForAll(int node, Topic after, int number) {
    ask(
        node,
        AskContents.newBuilder().setAfter(Wire.bytes(after)),
        page -> {
          List<Topic> documents = SpaceContents.documentsOf(page);
          joining().add(documents);
          if (!page.getMore()) {
            joining().setKnowsAllDocuments(true);
            lacksNames = false;
          } else if (number < MAX_PAGES_OF_ALL) {
            Topic last = documents.isEmpty() ? after : documents.get(documents.size() - 1);
            askForAll(node, last, number + 1);
          } else {
            joining().setKnowsAllDocuments(false);
          }
        });
  }

  /** A node that fails tells nothing. */
  private void ask(int node, AskContents.Builder question, Consumer<Contents> answered) {
    Locate.Builder locate = Locate.newBuilder().setSpace(Wire.bytes(space)).setContents(question);
    ask(
        node,
        Frame.newBuilder().setLocate(locate),
        reply -> {
          if (reply.getListing().hasContents()) {
            round.tally.progress++;
            answered.accept(reply.getListing().getContents());
          }
        });
  }

  /** The reply of a node that cannot be reached is empty. */
  private void ask(int node, Frame.Builder question, Consumer<Frame> answered) {
    AtomicBoolean isOpen = new AtomicBoolean(true);
    Consumer<Frame> end =
        reply -> {
          if (isOpen.getAndSet(false)) {
            answered.accept(reply);
            openQuestions--;
            round.soon(this::goOn);
          }
        };
    openQuestions++;
    round.onUnreachable(
        lost -> {
          if (lost == node) {
            end.accept(Frame.getDefaultInstance());
          }
        });
    round.calls.ask(question.setNode(node), end);
  }

  private void goOn() {
    if (isFetching) {
      return;
    }
    if (!hasNamedAll && openQuestions == 0) {
      hasNamedAll = true;
      nameAll();
    }
    List<Topic> batch = nextBatch();
    isFetching = !batch.isEmpty() || (hasNamedAll && openQuestions == 0);
    if (!batch.isEmpty()) {
      new DocumentBatch(round, space, acks, this, this::fetched).start(batch);
    } else if (isFetching) {
      finish();
    }
  }

  private void fetched() {
    isFetching = false;
    round.soon(this::goOn);
  }

  /** Unless the changes since the last sync show all the documents that are new. */
  private void nameAll() {
    lacksNames = namedAllChanges.isEmpty() || !joining().knowsAllDocuments();
    if (lacksNames && !namingNodes.isEmpty()) {
      askForAll(namingNodes.get(0), Topic.ACCESS, 1);
    }
  }

  private List<Topic> nextBatch() {
    absent.stream().filter(this::isAhead).forEach(tried::remove);
    absent.removeIf(this::isAhead);
    Set<Topic> due = new LinkedHashSet<>(ahead.wanted(space));
    if (!ends.isEmpty()) {
      due.addAll(round.host.alwaysNeeded(space));
      due.removeIf(document -> isAhead(document) && !ahead.wanted(space).contains(document));
    }
    due.addAll(newest);
    ahead.documents(space).stream()
        .filter(document -> !tried.contains(document) && ahead.needsListing(space, document))
        .forEach(due::add);
    if (hasNamedAll && !namedAllChanges.containsAll(ends.keySet())) {
      due.addAll(ahead.documents(space));
    }
    List<Topic> batch = new ArrayList<>();
    for (Topic document : due) {
      if (batch.size() < BATCH_DOCUMENTS && !tried.contains(document) && !isErased(document)) {
        if (isAsked(document) || (newestBytes < MAX_NEWEST_BYTES && newestTaken++ < MAX_NEWEST)) {
          batch.add(document);
          newestTaken += newest.contains(document) && isAhead(document) ? 1 : 0;
        }
      }
    }
    return batch;
  }

  private boolean isErased(Topic document) {
    boolean isErased = erasures().isErased(document);
    if (isErased) {
      ended(document, null);
    }
    return isErased;
  }

  /** Whether it is to be had whatever the limits on the newest. */
  private boolean isAsked(Topic document) {
    return isAhead(document)
        || ahead.wanted(space).contains(document)
        || round.host.alwaysNeeded(space).contains(document);
  }

  private boolean isAhead(Topic document) {
    return ahead.find(space, document) != null;
  }

  /** It may have come up while the document's news was being fetched. */
  private boolean isInDoubt(Topic document) {
    Ahead.Listed listed = ahead.find(space, document);
    return listed != null && listed.isUnsettled();
  }

  private ErasureIndex erasures() {
    return round.host.verifiedStore().access(space).erasures();
  }

  private void finish() {
    if (!ends.isEmpty() && !leftAnyBehind && !(lacksNames && joining().knowsAllDocuments())) {
      Map<PublicKey, Cursor> reached = new HashMap<>();
      namingNodes.removeAll(passedOver);
      namingNodes.forEach(node -> reached.put(keyOf(node), requireNonNull(ends.get(node))));
      joining().advance(reached);
    }
    done.run();
  }

  @Override
  public Cursor knownUpTo(int slot) {
    Cursor known = ends.isEmpty() ? null : joining().cursor(round.quorums(space).node(slot).key());
    return known == null ? Cursor.START : known;
  }

  @Override
  public void listedBy(Set<Integer> nodes) {
    ends.keySet().stream().filter(node -> !nodes.contains(node)).forEach(passedOver::add);
  }

  @Override
  public boolean mayTake(Topic document, long bytes) {
    if (isAsked(document)) {
      return bytes <= DocumentBatch.MAX_BYTES;
    }
    newestBytes += bytes <= MAX_UNASKED_BYTES ? bytes : 0;
    return bytes <= MAX_UNASKED_BYTES;
  }

  @Override
  public void ended(Topic document, @Nullable String whyNot) {
    if (whyNot != null && isAhead(document)) {
      leftAnyBehind = true;
      ahead.markStale(space, document);
    } else if (whyNot != null) {
      absent.add(document);
    }
    if (whyNot != null || !isInDoubt(document) || erasures().isErased(document)) {
      tried.add(document);
    }
    if (ahead.wanted(space).contains(document)) {
      ahead.tried(space, document, whyNot == null);
    }
  }

  /** Read anew each time, since another sync of this device may have written it meanwhile. */
  private Joining joining() {
    return new Joining(engine, space);
  }

  private PublicKey keyOf(int node) {
    return round.keyOf(space, node);
  }
}
