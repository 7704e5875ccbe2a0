package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Suspension;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.Dates.Age;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;
import org.jspecify.annotations.Nullable;

/**
 * Before a replica votes, asks its peers when they got those items of revoked, suspended or demoted
 * devices that it has only copied. An item is early if either had it in time, and else late if
 * either says so. So the dates outlive any number of rebuilds and moves.
 *
 * <p>What was acked in time is early on two replicas. So one that has the third's dates beside a
 * fence can speak for the fenced replica too.
 */
final class Redating {
  private static final String PENDING = "undated";
  private static final int TIMEOUT_MILLIS = 10_000;

  private record Case(Hash space, PublicKey device) {}

  /**
   * Whom to ask, in order.
   *
   * @param fence under which a voting replica is getting in sync, or zero for a starting one
   */
  private record Sources(List<Integer> peers, long fence) {}

  private final Replica replica;
  private final Cutoffs cutoffs;
  private final Store store;
  private final Set<Case> pending = new LinkedHashSet<>();
  private final Set<Case> grown = new HashSet<>();
  private List<Integer> overdue = List.of();

  Redating(Replica replica, Cutoffs cutoffs) {
    this.replica = replica;
    this.cutoffs = cutoffs;
    this.store = replica.verifiedStore.store();
    byte[] row = store.meta(PENDING);
    for (Decoder in = new Decoder(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      pending.add(new Case(in.hash(), in.publicKey()));
    }
  }

  void add(Hash space, PublicKey device) {
    grown.add(new Case(space, device));
    if (pending.add(new Case(space, device))) {
      save();
    }
  }

  private void save() {
    Encoder row = new Encoder();
    pending.forEach(each -> row.id(each.space).id(each.device));
    store.engine().write(store.putMeta(new Batch(), PENDING, row.toBytes()));
  }

  /** Runs {@code done} once nothing is left to ask, at once if nothing was. */
  void run(List<Integer> peers, Runnable done) {
    if (pending.isEmpty()) {
      done.run();
    } else {
      Case next = pending.iterator().next();
      grown.remove(next);
      inquire(
          next, questions(next).iterator(), new Sources(peers, 0), () -> ended(next, peers, done));
    }
  }

  /** The peer whose answer holds up the start, if any. */
  List<Integer> overdue() {
    return overdue;
  }

  /** Asks about all that is not early here. Runs {@code done} only if the fence then stands. */
  void levelWith(int peer, Runnable done) {
    levelAfter(null, new Sources(List.of(peer), replica.fencing.since()), done);
  }

  private void levelAfter(@Nullable Hash last, Sources sources, Runnable done) {
    if (isOver(sources)) {
      return;
    }
    Hash space = store.spaceAfter(last);
    if (space == null) {
      done.run();
    } else if (replica.verifiedStore.isAccessDamaged(space)) {
      replica.after(Follower.RETRY_MILLIS, () -> levelAfter(last, sources, done));
    } else {
      Runnable next = () -> replica.after(0, () -> levelAfter(space, sources, done));
      level(casesIn(space).iterator(), sources, next);
    }
  }

  private boolean isOver(Sources sources) {
    return sources.fence != 0 && sources.fence != replica.fencing.since();
  }

  private List<Case> casesIn(Hash space) {
    Rights rights = replica.verifiedStore.access(space).rights();
    RevocationList revocations = replica.shard.host.revocations().list();
    return rights.everGranted().stream()
        .filter(
            device ->
                (revocations.isRevoked(device) && !isRemoved(rights, device))
                    || rights.suspension(device) != null
                    || !rights.unclosedDemotions(device).isEmpty())
        .sorted()
        .map(device -> new Case(space, device))
        .toList();
  }

  private void level(Iterator<Case> cases, Sources sources, Runnable done) {
    if (cases.hasNext()) {
      Case next = cases.next();
      inquire(next, questions(next).iterator(), sources, () -> level(cases, sources, done));
    } else {
      done.run();
    }
  }

  private void inquire(Case one, Iterator<Locate> questions, Sources sources, Runnable done) {
    if (questions.hasNext()) {
      new Inquiry(one, questions.next(), sources, () -> inquire(one, questions, sources, done))
          .readFrom(0);
    } else {
      done.run();
    }
  }

  /** One for each decision about the device that no removal has settled beyond dispute. */
  private List<Locate> questions(Case one) {
    Rights rights = replica.verifiedStore.access(one.space).rights();
    Locate about = Locate.newBuilder().setSpace(Wire.bytes(one.space)).build();
    List<Locate> questions = new ArrayList<>();
    if (!isRemoved(rights, one.device)) {
      questions.add(about.toBuilder().setRevoked(Wire.bytes(one.device)).build());
    }
    List<AccessRecord> decisions = new ArrayList<>(rights.unclosedDemotions(one.device));
    Suspension suspension = rights.suspension(one.device);
    if (suspension != null) {
      decisions.add(suspension.removal());
    }
    for (AccessRecord decision : decisions) {
      questions.add(
          about.toBuilder()
              .setAuthor(Wire.bytes(one.device))
              .setRecord(Wire.bytes(decision.id()))
              .build());
    }
    return questions;
  }

  static boolean isRemoved(Rights rights, PublicKey device) {
    return rights.allGrants(device).stream()
        .allMatch(
            grant ->
                rights.endings(device, grant.id()).stream()
                    .anyMatch(removal -> !rights.isInCycle(removal.id())));
  }

  private void ended(Case one, List<Integer> peers, Runnable done) {
    if (!grown.contains(one)) {
      pending.remove(one);
      save();
    }
    replica.after(0, () -> run(peers, done));
  }

  /** Goes through one space's log, page by page. */
  private final class Inquiry {
    private final Case subject;
    private final Locate question;
    private final Sources sources;
    private final List<Integer> peers;
    private final Runnable done;
    private final Set<Hash> late = new HashSet<>();
    private List<Hash> undated = List.of();
    private long resume;

    Inquiry(Case subject, Locate question, Sources sources, Runnable done) {
      this.question = question;
      this.subject = subject;
      this.sources = sources;
      this.peers = sources.peers;
      this.done = done;
    }

    void readFrom(long position) {
      if (isOver(sources)) {
        return;
      }
      Cutoff.Builder page = Cutoff.newBuilder();
      try {
        page = cutoffs.scan(space(), subject.device, marks(), Math.max(position, marks().early()));
      } catch (Refused e) {
        if (sources.fence != 0) {
          replica.after(TIMEOUT_MILLIS, () -> readFrom(position));
          return;
        }
        // An item is damaged on all three, so nobody can date what follows it.
      }
      // A record's place in a copied log shows only the order in which some peer got it.
      boolean byRecord = !question.getRecord().isEmpty();
      undated = new ArrayList<>(Wire.hashes(page.getUndated()));
      if (byRecord || sources.fence != 0) {
        undated.addAll(Wire.hashes(page.getLate()));
      }
      resume = page.getResume();
      ask(0);
    }

    private void ask(int peer) {
      if (isOver(sources)) {
        return;
      }
      if (peer == peers.size() || undated.isEmpty()) {
        overdue = List.of();
        undated.stream().filter(late::contains).forEach(id -> marks().date(id, Age.LATE));
        replica.after(0, resume == 0 ? done : () -> readFrom(resume));
        return;
      }
      Calls.Group calls =
          replica.shard.calls.group(frame -> replica.sendToPeer(peers.get(peer), frame));
      Locate.Builder request = question.toBuilder().setDisputed(Wire.bytes(undated));
      boolean[] answered = {false};
      calls.ask(
          Frame.newBuilder().setLocate(request),
          reply -> {
            answered[0] = true;
            calls.forget();
            replica.after(0, () -> heard(peer, reply));
          });
      replica.after(
          TIMEOUT_MILLIS,
          () -> {
            if (!answered[0]) {
              calls.forget();
              overdue = List.of(peers.get(peer));
              ask(0); // An earlier peer may by now speak for this one.
            }
          });
    }

    /** A peer that refuses has no say. */
    private void heard(int peer, Frame reply) {
      if (sources.fence != 0 && !(reply.hasCutoff() && reply.getReplica().getVoting())) {
        replica.after(Follower.RETRY_MILLIS, () -> ask(peer));
        return;
      }
      if (reply.hasCutoff()) {
        Set<Hash> notEarly = new HashSet<>(Wire.hashes(reply.getCutoff().getLate()));
        late.addAll(notEarly);
        notEarly.addAll(Wire.hashes(reply.getCutoff().getMissed()));
        undated.stream()
            .filter(id -> !notEarly.contains(id))
            .forEach(id -> marks().date(id, Age.EARLY));
        undated.retainAll(notEarly);
      }
      ask(reply.hasCutoff() && sparesLastPeer(peer, reply.getCutoff()) ? peers.size() : peer + 1);
    }

    /**
     * A disk that is vouched for has the dates of all that it acked. It needs the absent peer only
     * for an item that would be left with no date, and so be kept.
     */
    private boolean sparesLastPeer(int asked, Cutoff answer) {
      AbsentPeer.Waiver waiver = replica.absentPeer.waiver();
      if (waiver == null || asked + 2 != peers.size()) {
        return false;
      }
      return waiver.fence() == 0
          ? !question.getRecord().isEmpty() || answer.getMissed().isEmpty()
          : answer.getDatedUnderFence() == waiver.fence();
    }

    private SpaceStore space() {
      return store.space(subject.space);
    }

    private Dates marks() {
      return cutoffs.dates(question);
    }
  }
}
