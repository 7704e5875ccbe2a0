package org.blindrelay.sync.download;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.store.Cursor;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Asks which of a device's {@link LevelSpace}s have changed, with one brief ask for each partition.
 * A space counts as unchanged only if every replica of a quorum has signed that. Whatever else
 * happens, it is left to be read in the usual way.
 */
final class BriefRead {
  /** Which of a group's spaces one replica has vouched for. */
  private record Heard(Vote vote, BitSet unchanged) {}

  private final List<Hash> others = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();
  private final List<LevelSpace> unchanged = new ArrayList<>();
  private final List<Hash> changed = new ArrayList<>();
  private final boolean quorumOnly;
  private Consumer<List<Hash>> done = spaces -> {};
  private int undecided;

  /** With few spaces it takes none, since reading the changed ones costs another round trip. */
  BriefRead(
      Round round,
      Collection<Hash> spaces,
      Function<Hash, @Nullable Topic> topicOf,
      boolean quorumOnly) {
    this.quorumOnly = quorumOnly;
    boolean areMany = round.host.following().areMany(spaces.size());
    Hash inbox = Notice.inboxOf(round.host.signer().publicKey());
    Map<Quorums, List<LevelSpace>> byPartition = new LinkedHashMap<>();
    for (Hash space : spaces) {
      LevelSpace level =
          areMany && !space.equals(inbox) && !round.asksInFull.test(space)
              ? LevelSpace.of(round, space, topicOf.apply(space))
              : null;
      if (level == null) {
        others.add(space);
      } else {
        byPartition.computeIfAbsent(round.quorums(space), unused -> new ArrayList<>()).add(level);
      }
    }
    byPartition.forEach(
        (quorums, all) ->
            Chunks.of(all, Briefs.MAX_SPACES)
                .forEach(some -> groups.add(new Group(round, quorums, some))));
    undecided = groups.size();
  }

  /** The spaces that it does not ask about. */
  List<Hash> others() {
    return others;
  }

  /**
   * If there are any, {@code then} is given the rest of their spaces once all have been decided.
   */
  List<? extends SignedRead.Question> questions(Consumer<List<Hash>> then) {
    done = then;
    return groups;
  }

  boolean isDecided() {
    return undecided == 0;
  }

  List<LevelSpace> unchanged() {
    return unchanged;
  }

  private final class Group implements SignedRead.Question {
    private final Quorums quorums;
    private final List<LevelSpace> spaces;
    private final Ask ask;
    private final Map<Integer, Heard> heard = new LinkedHashMap<>();
    private final Set<Integer> failed = new HashSet<>();
    private boolean decided;

    Group(Round round, Quorums quorums, List<LevelSpace> spaces) {
      this.quorums = quorums;
      this.spaces = spaces;
      Ask.Builder builder =
          new UsualReplicas(round.host, quorums, round.gateway).ask(spaces.get(0).id());
      spaces.forEach(one -> Briefs.add(builder, one.id(), one.position(), one.slots()));
      this.ask = builder.build();
    }

    @Override
    public Ask ask() {
      return ask;
    }

    @Override
    public Quorums quorums() {
      return quorums;
    }

    @Override
    public void answered(int node, Listing listing, @Nullable Receipt receipt) {
      int slot = quorums.members().indexOf(node);
      Vote vote = new Vote(slot, listing.getIncarnationsList());
      heard.putIfAbsent(slot, new Heard(vote, vouchedFor(slot, listing)));
      decide();
    }

    /** None, unless the replica's logs end at this device's very cursors. */
    private BitSet vouchedFor(int slot, Listing listing) {
      Set<Integer> named = new HashSet<>(listing.getChangedList());
      Briefs.Digest digest = new Briefs.Digest();
      BitSet same = new BitSet();
      for (int index = 0; index < spaces.size(); index++) {
        Cursor cursor = spaces.get(index).cursors().get(slot);
        if (cursor != null && !named.contains(index)) {
          digest.add(spaces.get(index).id(), cursor);
          same.set(index);
        }
      }
      return listing.getStatus() == Listing.Status.BRIEF && digest.bytes().equals(listing.getRoot())
          ? same
          : new BitSet();
    }

    @Override
    public void refused(int node, String cause) {
      unreachable(node);
    }

    @Override
    public void misanswered(int node, String cause) {
      if (quorums.members().contains(node)) {
        settle(List.of());
      }
    }

    @Override
    public void unreachable(int node) {
      failed.add(quorums.members().indexOf(node));
      decide();
    }

    private void decide() {
      List<Heard> quorum = quorums.find(heard.values(), Heard::vote);
      boolean isAllThatWasAsked =
          heard.size() >= 2 && quorumOnly && quorums.members().size() == ClusterMap.REPLICAS;
      if (!quorum.isEmpty()
          || isAllThatWasAsked
          || !quorums.canForm(slot -> heard.containsKey(slot) || !failed.contains(slot))
          || !awaitsAny()) {
        settle(quorum);
      }
    }

    private boolean awaitsAny() {
      for (int slot = 0; slot < quorums.members().size(); slot++) {
        if (!heard.containsKey(slot) && !failed.contains(slot)) {
          return true;
        }
      }
      return false;
    }

    private void settle(List<Heard> quorum) {
      if (decided) {
        return;
      }
      decided = true;
      BitSet same = new BitSet();
      same.set(0, quorum.isEmpty() ? 0 : spaces.size());
      quorum.forEach(one -> same.and(one.unchanged));
      for (int index = 0; index < spaces.size(); index++) {
        if (same.get(index)) {
          unchanged.add(spaces.get(index));
        } else {
          changed.add(spaces.get(index).id());
        }
      }
      if (--undecided == 0) {
        done.accept(changed);
      }
    }
  }
}
