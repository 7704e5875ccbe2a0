package org.blindrelay.sync.shipmates;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.Deadline;
import org.blindrelay.sync.Moved;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.attachments.Covered;
import org.blindrelay.sync.receipts.ReceiptExchange;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Share;
import org.jspecify.annotations.Nullable;

/**
 * A sync between two devices, the same on both sides. Each names the spaces that the other may
 * pull, and pulls those it is offered. A second turn shares spaces whose grants the first revealed,
 * and a third, empty one says that everything pulled is durable. Nothing is saved by this: what
 * arrives goes in the outbox.
 *
 * <p>Every call and every task of the loop must run inside {@code SyncHost.transact}.
 */
public final class PeerSync implements Link.Listener {
  private static final int TURNS = 3;
  private static final int MAX_TOLD_PROBLEMS = 64;
  private static final int MAX_SILENT_MILLIS = 10_000;

  /** Each may be named twice. */
  private static final int MAX_SPACES_PER_FRAME = Wire.MAX_BATCH_BYTES / (2 * Hash.BYTES);

  private static final int MAX_SHARED_SPACES = 1 << 20;
  private static final int PULSE_MILLIS = 2000;

  /** Far more than a pulse, so that two devices do not keep each other waiting with those. */
  private static final int MIN_PULSED_BYTES = 1024;

  /** Hears how it ended, once. */
  public interface Events {
    void done(Moved result);

    void failed(String cause);
  }

  private final SyncHost host;
  private final VerifiedStore verifiedStore;
  private final Loop loop;
  private final Events events;
  private final Tally tally;
  private final boolean accessOnly;
  private final Deadline deadline;
  private final Calls calls = new Calls();
  private final Calls.Group requests = calls.group(this::send);

  /** The spaces offered so far, each with whether the other device then counted as a member. */
  private final Map<Hash, Boolean> shared = new HashMap<>();

  private final Set<Hash> partial = new HashSet<>();
  private final Set<Hash> pulled = new HashSet<>();
  private final Set<Hash> retried = new HashSet<>();
  private final Deque<Deque<Hash>> offered = new ArrayDeque<>();
  private final List<Hash> turn = new ArrayList<>();
  private final Set<String> problems = new LinkedHashSet<>();
  private final List<String> problemsThere = new ArrayList<>();
  private @Nullable Link link;
  private @Nullable PeerLink greeting;
  private @Nullable PublicKey peer;

  /** How often either side has seen bytes arrive. */
  private long transfers;

  private int turnsSent;
  private int turnsHeard;
  private boolean pulling;
  private boolean finished;

  public PeerSync(SyncHost host, Loop loop, SyncRequest options, Events events) {
    this.host = host;
    this.verifiedStore = host.verifiedStore();
    this.loop = loop;
    this.events = events;
    this.accessOnly = options.accessOnly();
    this.tally = new Tally(new Arrivals(host), options.listener());
    this.deadline =
        new Deadline(
            loop,
            options.timeout(),
            () -> tally.progress + transfers,
            () -> fail("it ran out of time"));
    watchForSilence(0);
    loop.after(PULSE_MILLIS, () -> pulse(0));
  }

  /** The sender's socket takes megabytes at once, so only this tells it that they still move. */
  private void pulse(long bytesBefore) {
    long bytes = link == null ? 0 : link.bytesReceived();
    boolean moved = bytes - bytesBefore >= MIN_PULSED_BYTES && peer != null;
    if (moved && !finished) {
      transfers++;
      send(Frame.newBuilder().setPulse(Pulse.newBuilder().setReceivedBytes(bytes)));
    }
    if (!finished) {
      loop.after(PULSE_MILLIS, () -> pulse(moved ? bytes : bytesBefore));
    }
  }

  private void watchForSilence(long bytesBefore) {
    loop.after(
        MAX_SILENT_MILLIS,
        () -> {
          long bytes = link == null ? 0 : link.bytesReceived() + link.bytesSent();
          if (bytes == bytesBefore) {
            fail("the other device does not answer");
          } else if (!finished) {
            watchForSilence(bytes);
          }
        });
  }

  @Override
  public void opened(Link opened, Hash pin) {
    link = opened;
    greeting = new PeerLink(host, opened, pin, null);
  }

  @Override
  public void received(Link from, Frame frame) {
    if (finished) {
      return;
    }
    try {
      PeerLink checked = requireNonNull(greeting);
      if (!checked.passesOn(frame)) {
        tally.progress += frame.hasGet() ? 1 : 0;
      } else if (peer == null) {
        peer = checked.peer();
        share(peer);
      } else if (frame.hasPulse()) {
        transfers++;
      } else if (frame.hasShare()) {
        heard(peer, frame.getShare());
      } else if (calls.deliver(frame) && frame.hasObjects()) {
        tally.progress++;
      }
    } catch (FormatException e) {
      fail(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void closed(Link closed, String reason) {
    fail("the connection ended early: " + reason);
  }

  /**
   * Only what is offered is sealed, since each bundle costs every replica and reader a signature
   * check. A space is offered again if this device has had to record its word in it, or has learnt
   * that the other is back in.
   */
  private void share(PublicKey with) {
    boolean offers = ++turnsSent < TURNS;
    if (offers) {
      host.seal(space -> isToBeOffered(with, space));
    }
    host.removals().bearWitness().forEach(shared::remove);
    tally.makeDurable();
    List<Hash> spaces = new ArrayList<>();
    for (Hash space : offers ? host.following().spacesToPassOn() : Set.<Hash>of()) {
      if (isToBeOffered(with, space)) {
        shared.put(space, verifiedStore.access(space).isMember(with));
        spaces.add(space);
      }
    }
    Share.Builder share = Share.newBuilder().setChangesReceived(tally.changesReceived);
    if (turnsSent == TURNS) {
      problems.stream().limit(MAX_TOLD_PROBLEMS).forEach(share::addProblems);
    }
    pages(share, spaces, this::isPartial).forEach(page -> send(Frame.newBuilder().setShare(page)));
  }

  private boolean isPartial(Hash space) {
    return host.following().coverage().isBehind(space) || !host.following().isMember(space);
  }

  private boolean isToBeOffered(PublicKey device, Hash space) {
    if (shared.getOrDefault(space, false)) {
      return false;
    }
    SpaceAccess access = verifiedStore.access(space);
    return access.isMember(device)
        || (!shared.containsKey(space) && !access.removalEvidence(device).isEmpty());
  }

  /** One turn, in as many frames as its spaces need. The last has all that {@code last} says. */
  static List<Share> pages(Share.Builder last, List<Hash> spaces, Predicate<Hash> isPartial) {
    List<List<Hash>> chunks = Chunks.of(spaces, MAX_SPACES_PER_FRAME);
    List<Share> pages = new ArrayList<>();
    for (List<Hash> chunk : chunks.isEmpty() ? List.of(spaces) : chunks) {
      Share.Builder page =
          pages.size() + 1 < chunks.size() ? Share.newBuilder().setMore(true) : last;
      page.setSpaces(Wire.bytes(chunk));
      pages.add(
          page.setPartial(Wire.bytes(chunk.stream().filter(isPartial).collect(toList()))).build());
    }
    return pages;
  }

  private void heard(PublicKey from, Share share) {
    check(turnsHeard < TURNS, "the other device went on after the end");
    partial.addAll(Wire.hashes(share.getPartial()));
    turn.addAll(Wire.hashes(share.getSpaces()));
    if (share.getMore()) {
      check(
          turn.size() + partial.size() < MAX_SHARED_SPACES, "the other device's list does not end");
      return;
    }
    turnsHeard++;
    tally.changesSent = share.getChangesReceived();
    share.getProblemsList().stream()
        .limit(MAX_TOLD_PROBLEMS)
        .forEach(problem -> problemsThere.add("on the other device, " + Wire.printable(problem)));
    offered.add(new ArrayDeque<>(turn));
    turn.clear();
    if (!pulling) {
      pullNext(from);
    }
  }

  private void pullNext(PublicKey from) {
    pulling = false;
    while (!offered.isEmpty() && !finished) {
      Hash space = offered.element().poll();
      if (space != null) {
        pulling = true;
        // Only access records are taken until they show that both devices belong in the space.
        pull(from, space, Topic.ACCESS);
        return;
      }
      if (turnsSent == TURNS - 1 && !pulled.isEmpty()) {
        pulling = true;
        fetchAttachments(() -> loop.execute(() -> pullNext(from)));
        return;
      }
      offered.remove();
      if (turnsSent < TURNS) {
        share(from);
      } else {
        finish();
      }
    }
  }

  /**
   * They follow the text of all spaces. Those that the other device lacks are left for later, as
   * are those that it refuses, which it does once it learns of this device's removal.
   */
  private void fetchAttachments(Runnable then) {
    host.afterDownload();
    Set<Hash> spaces = new HashSet<>(pulled);
    pulled.clear();
    new Taking(false)
        .fetchAttachments(row -> spaces.contains(row.space()), Covered.NOTHING, requests, then);
  }

  private void leftOut(Hash space, Hash item, String cause) {
    problems.add("item " + item + " of space " + host.describe(space) + " was left out: " + cause);
  }

  private boolean wantsDocuments(PublicKey from, Hash space) {
    return !accessOnly
        && host.following().wantsDocuments(space)
        && !host.following().isSuspended(from, space);
  }

  private void pull(PublicKey from, Hash space, @Nullable Topic topic) {
    ReceiptExchange receipts = new ReceiptExchange(host, requests, space);
    Consumer<Pull> next =
        ended -> {
          requests.forget();
          if (ended.outcome() == Pull.Outcome.FAILED) {
            if (retried.add(space)) {
              // The other may have just learnt of this device's removal, which a listing will show.
              pull(from, space, topic);
              return;
            }
            problems.add("space " + host.describe(space) + ": " + ended.failure());
          }
          if (topic == null
              && (ended.outcome() == Pull.Outcome.COMPLETE
                  || ended.outcome() == Pull.Outcome.INCOMPLETE)) {
            pulled.add(space);
          }
          if (topic == null
              && ended.outcome() == Pull.Outcome.COMPLETE
              && !partial.contains(space)) {
            host.following().readFromShipmate(space);
          }
          if (topic != null && wantsDocuments(from, space)) {
            pull(from, space, null);
          } else {
            receipts.fetch(() -> loop.execute(() -> pullNext(from)));
          }
        };
    new Pull(new Taking(topic != null), new Pull.Target(space, from, topic), receipts, next)
        .start();
  }

  private final class Taking extends PeerIntake {
    Taking(boolean onlyRecords) {
      super(PeerSync.this.host, tally, onlyRecords);
    }

    @Override
    protected void recordedWordIn(Hash space) {
      shared.remove(space);
    }

    @Override
    protected void leftOut(Hash space, Hash item, String cause) {
      PeerSync.this.leftOut(space, item, cause);
    }
  }

  private void send(Frame.Builder frame) {
    if (link != null) {
      link.send(frame.build());
    }
  }

  private void finish() {
    problems.addAll(problemsThere);
    if (!problems.isEmpty()) {
      String more = problems.size() > 1 ? " (and " + (problems.size() - 1) + " more)" : "";
      fail("everything else was copied, but " + problems.iterator().next() + more);
      return;
    }
    end();
    Link used = requireNonNull(link);
    events.done(
        new Moved(
            tally.changesSent, tally.changesReceived, used.bytesSent(), used.bytesReceived()));
  }

  private void fail(String cause) {
    if (!finished) {
      end();
      events.failed(cause);
    }
  }

  private void end() {
    abandon();
    host.afterDownload();
    host.removals().bearWitness();
    verifiedStore.store().tidy();
    tally.makeDurable();
  }

  /** Ends the sync with no result, and without touching the store. */
  public void abandon() {
    finished = true;
    deadline.cancel();
    requests.forget();
    if (link != null) {
      link.finish();
    }
  }
}
