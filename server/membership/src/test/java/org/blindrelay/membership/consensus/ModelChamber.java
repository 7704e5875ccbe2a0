package org.blindrelay.membership.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Pledge;
import org.blindrelay.wire.control.Raft;
import org.blindrelay.wire.control.Seating;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory, and one term of Raft in place of Ratis: the lowest member leads, and an entry
 * is decided once a quorum has logged it. Followers are never told, which is the worst case.
 */
final class ModelChamber implements ConsensusStorage {
  /** What is on a disk. The log's first entry is the one that makes the leader ready. */
  record Image(Pledge pledge, long ballot, List<ClusterConfig> log, ClusterConfig known) {}

  /** Every entry ever proposed, so that a message can name one by its number. */
  private final List<ClusterConfig> entries;

  private final int self;
  private final Calls calls;
  private Pledge pledge;
  private long ballot;
  private @Nullable Tenure tenure;
  private List<ClusterConfig> log;

  ModelChamber(int self, Image image, List<ClusterConfig> entries, Calls calls) {
    this.self = self;
    this.pledge = image.pledge;
    this.ballot = image.ballot;
    this.log = new ArrayList<>(image.log);
    this.entries = entries;
    this.calls = calls;
  }

  Image image(ClusterConfig known) {
    return new Image(pledge, ballot, List.copyOf(log), known);
  }

  @Override
  public @Nullable Tenure tenure() {
    return tenure;
  }

  @Override
  public void note(Tenure next) {
    tenure = next;
  }

  @Override
  public Pledge load() {
    return pledge;
  }

  @Override
  public void save(Pledge next) {
    pledge = next;
  }

  @Override
  public Accepted read(Seating seating) {
    List<ClusterConfig> found = ballot == seating.getBallot() ? log : List.of();
    return minutes(seating, found).accepted(found.isEmpty() ? 0 : 1, found.size());
  }

  @Override
  public ConsensusGroup open(Seating seating, Consumer<ClusterConfig> decided) {
    ballot = seating.getBallot();
    log = new ArrayList<>();
    return new Term(seating, decided);
  }

  private static ConfigStateMachine minutes(Seating seating, List<ClusterConfig> log) {
    ConfigStateMachine minutes = new ConfigStateMachine(seating);
    log.forEach(minutes::add);
    return minutes;
  }

  private final class Term implements ConsensusGroup {
    private final Seating seating;
    private final Consumer<ClusterConfig> decided;
    private final Map<Integer, Integer> logged = new HashMap<>();
    private int committed;
    private ClusterConfig last;
    private boolean closed;

    Term(Seating seating, Consumer<ClusterConfig> decided) {
      this.seating = seating;
      this.decided = decided;
      if (Collections.min(seating.getMembersMap().keySet()) == self) {
        propose(ClusterConfig.of(seating.getStart()));
      }
    }

    @Override
    public ClusterConfig lead() {
      return committed > 0 && committed == log.size() ? last : null;
    }

    @Override
    public boolean hasLeader() {
      return lead() != null;
    }

    @Override
    public void propose(ClusterConfig next) {
      log.add(next);
      entries.add(next);
      Encoder numbers = new Encoder();
      log.forEach(entry -> numbers.varint(entries.lastIndexOf(entry)));
      Raft.Builder append =
          Raft.newBuilder().setBallot(seating.getBallot()).setAppend(Wire.bytes(numbers.toBytes()));
      int length = log.size();
      logged.put(self, length);
      seating.getMembersMap().keySet().stream()
          .filter(node -> node != self)
          .forEach(node -> send(node, append, length));
      commitIfLogged(length);
    }

    private void send(int node, Raft.Builder append, int length) {
      calls.call(
          node,
          Note.newBuilder().setRaft(append),
          2000,
          reply -> {
            if (closed || length < log.size()) {
              return;
            } else if (!reply.hasRaft()) {
              send(node, append, length);
              return;
            }
            logged.put(node, length);
            commitIfLogged(length);
          });
    }

    private void commitIfLogged(int length) {
      if (logged.values().stream().filter(n -> n == length).count() >= seating.getQuorum()) {
        committed = length;
        last = minutes(seating, log).clusterConfig();
        decided.accept(last);
      }
    }

    @Override
    public void receive(Raft request, Consumer<Note.Builder> reply) {
      Decoder numbers = new Decoder(request.getAppend().toByteArray());
      for (int index = 0; numbers.remaining() > 0; index++) {
        ClusterConfig entry = entries.get(numbers.varint(entries.size()));
        if (index == log.size()) {
          log.add(entry);
        }
      }
      reply.accept(Note.newBuilder().setRaft(Raft.getDefaultInstance()));
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
