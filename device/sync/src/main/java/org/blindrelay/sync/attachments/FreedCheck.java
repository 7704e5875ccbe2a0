package org.blindrelay.sync.attachments;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.PositionSet;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.ReplicaCursors;
import org.blindrelay.sync.receipts.ReceiptStore.Receipted;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.sync.upload.Challenge;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;

/**
 * Asks whether the host still has what the device has freed, and the attachments that it lacks in
 * spaces that it does not follow or was removed from, since no cursor covers those. It asks one
 * replica, and the others only if that one does not have them all. Then it challenges the host over
 * freed work that this sync has found lost.
 */
public final class FreedCheck {
  private static final int MAX_IDS_PER_QUESTION = 1024;

  private final Round round;
  private final Acks acks;
  private final long denialWaitMillis;
  private final Runnable done;
  private final Set<Question> open = new LinkedHashSet<>();
  private int replies;
  private boolean hasAsked;
  private int challengesLeft;

  /** {@code done} must end the round. */
  public FreedCheck(Round round, Acks acks, long denialWaitMillis, Runnable done) {
    this.denialWaitMillis = denialWaitMillis;
    this.round = round;
    this.acks = acks;
    this.done = done;
  }

  public void start() {
    for (Hash space : round.host.following().coverage().spacesBehind()) {
      if (round.host.following().isMember(space)) {
        add(
            space,
            round.host.following().coverage().freedHeads(space),
            lost -> lost.forEach(id -> acks.lostAfterFreeing(space, id)));
      }
    }
    for (Hash space : acks.spacesUnread()) {
      add(
          space,
          savedWithoutParts(space),
          lost -> acks.unlistedWithoutParts(space, positions(space, lost)));
    }
    if (open.isEmpty()) {
      challenge();
      return;
    }
    round.onUnreachable(node -> new ArrayList<>(open).forEach(one -> one.failed(node)));
    open.forEach(Question::askOne);
    round.whenSilent(() -> replies, this::challenge);
  }

  private void challenge() {
    if (hasAsked) {
      return;
    }
    hasAsked = true;
    open.clear();
    challengesLeft = 1;
    acks.lostOfFreed.forEach(this::challengeOver);
    challengeEnded();
  }

  private void challengeOver(Hash space, Set<Hash> lost) {
    ClusterMap map = round.host.mapForProofs();
    Receipted one =
        map == null ? null : round.host.outbox().receipts().oneOfFreed(space, lost, map);
    if (one != null) {
      challengesLeft++;
      Challenge challenge = new Challenge(round, acks, space, one, this::challengeEnded);
      round.onUnreachable(challenge::passOver);
      challenge.start(newPut(space, round.quorums(space)), denialWaitMillis);
    }
  }

  private void challengeEnded() {
    if (--challengesLeft == 0) {
      done.run();
    }
  }

  private static Put.Builder newPut(Hash space, Quorums quorums) {
    return Put.newBuilder().setSpace(Wire.bytes(space)).setEpoch(quorums.epoch());
  }

  private void add(Hash space, List<Hash> ids, Consumer<List<Hash>> onLoss) {
    if (!ids.isEmpty()) {
      Chunks.of(ids, MAX_IDS_PER_QUESTION)
          .forEach(some -> open.add(new Question(space, some, onLoss)));
    }
  }

  /** The attachments that {@code Heads.keepOffering} cannot offer. */
  private List<Hash> savedWithoutParts(Hash space) {
    List<Hash> headers = new ArrayList<>();
    AttachmentIndex index = round.host.outbox().attachments();
    PositionSet vouched = round.host.outbox().saved().vouched(space);
    index.rowsNotHeld(space).stream()
        .filter(row -> vouched.contains(index.position(row)))
        .forEach(row -> headers.add(row.id()));
    return headers;
  }

  private PositionSet positions(Hash space, List<Hash> items) {
    PositionSet positions = new PositionSet();
    items.stream()
        .map(round.host.verifiedStore().store().space(space)::position)
        .filter(position -> position != 0)
        .forEach(positions::add);
    return positions;
  }

  private final class Question {
    final Hash space;
    final List<Hash> heads;
    final Consumer<List<Hash>> onLoss;
    final Quorums quorums;
    final Set<Integer> asked = new HashSet<>();
    final Set<Integer> over = new HashSet<>();
    final Map<Vote, Set<Hash>> absences = new LinkedHashMap<>();

    Question(Hash space, List<Hash> heads, Consumer<List<Hash>> onLoss) {
      this.space = space;
      this.heads = heads;
      this.onLoss = onLoss;
      this.quorums = round.quorums(space);
    }

    void askOne() {
      ask(quorums.members().get(new ReplicaCursors(round, space, null).source()));
    }

    void ask(int node) {
      if (asked.add(node)) {
        Put.Builder query = newPut(space, quorums);
        query.setQuery(true).setOfferedItems(Wire.bytes(heads));
        round.calls.ask(
            Frame.newBuilder().setPut(query).setNode(node), reply -> heard(node, reply));
      }
    }

    void heard(int node, Frame reply) {
      replies++;
      if (open.contains(this) && reply.hasStored()) {
        Set<Hash> absent = new HashSet<>(Wire.hashes(reply.getStored().getMissingItems()));
        int slot = quorums.members().indexOf(node);
        absences.put(new Vote(slot, reply.getStored().getIncarnationsList()), absent);
        List<Hash> lost = new ArrayList<>(heads);
        lost.removeIf(id -> !quorums.lack(absences, id));
        onLoss.accept(lost);
        if (absent.isEmpty() || !lost.isEmpty()) {
          close();
        }
      }
      failed(node);
    }

    /** That node has not settled it. */
    void failed(int node) {
      if (open.contains(this) && asked.contains(node) && over.add(node)) {
        quorums.members().forEach(this::ask);
        if (over.size() == asked.size()) {
          close();
        }
      }
    }

    void close() {
      if (open.remove(this) && open.isEmpty()) {
        challenge();
      }
    }
  }
}
