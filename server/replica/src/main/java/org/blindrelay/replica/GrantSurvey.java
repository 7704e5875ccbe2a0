package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.AskNotices;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Notices;
import org.jspecify.annotations.Nullable;

/**
 * The notices that follow from all the grants on this node. Partitions come back from backups of
 * different ages, so a grant can outlive its notice, and only that tells a device of its space. The
 * shards go through their stores when a replica first asks. Thread-safe.
 */
final class GrantSurvey {
  private static final int SPACES_PER_STEP = 16;
  private static final int PAGE = 4096;
  private static final int KEEP_MILLIS = 3_600_000;

  private final List<Shard> shards;
  private @Nullable Run run;
  private long runs;

  GrantSurvey(List<Shard> shards) {
    this.shards = shards;
  }

  /** Replies only once the survey is complete. */
  synchronized void answer(int partition, AskNotices request, Consumer<Frame.Builder> reply) {
    if (run == null || run.generation < request.getGeneration()) {
      Run next = new Run(request.getGeneration());
      run = next;
      shards.forEach(shard -> shard.loop.execute(() -> next.begin(shard)));
    } else if (run.generation == request.getGeneration() && run.shardsLeft == 0) {
      List<Notice> all = run.found.getOrDefault(partition, List.of());
      int from = (int) Math.min(all.size(), Integer.toUnsignedLong(request.getFrom()));
      int to = Math.min(all.size(), from + PAGE);
      List<Hash> ids = new ArrayList<>();
      for (Notice notice : all.subList(from, to)) {
        ids.add(Hash.fromBytes(notice.recipient().toBytes()));
        ids.add(notice.grantedSpace());
        ids.add(notice.grant());
      }
      Notices.Builder page =
          Notices.newBuilder().setIds(Wire.bytes(ids)).setMore(to < all.size()).setSurvey(run.name);
      reply.accept(Frame.newBuilder().setNotices(page));
    }
  }

  private synchronized void forget(Run over) {
    run = over.equals(run) ? null : run;
  }

  private final class Run {
    final long generation;
    final long name = shards.get(0).host.process() + runs++;
    final Map<Integer, List<Notice>> found = new HashMap<>();
    int shardsLeft = shards.size();

    Run(long generation) {
      this.generation = generation;
    }

    /** A shard that has yet to take up this generation may not know all of its partitions. */
    void begin(Shard shard) {
      if (shard.seats.hasAdopted(generation)) {
        step(shard, new ArrayDeque<>(shard.seats.partitions()), null);
      } else {
        shard.loop.after(Follower.RETRY_MILLIS, () -> begin(shard));
      }
    }

    private void step(Shard shard, Deque<Integer> partitions, @Nullable Hash after) {
      Hash last = after;
      for (int i = 0; i < SPACES_PER_STEP && !partitions.isEmpty(); i++) {
        VerifiedStore verifiedStore = shard.seats.verifiedStore(partitions.element());
        last = verifiedStore == null ? null : verifiedStore.store().spaceAfter(last);
        if (verifiedStore == null || last == null) {
          partitions.remove();
        } else if (verifiedStore.store().space(last).knows(last)) { // Else it is an inbox.
          add(shard, last, verifiedStore.access(last).records());
        }
      }
      Hash reached = last;
      if (partitions.isEmpty()) {
        ended(shard);
      } else {
        shard.loop.execute(() -> step(shard, partitions, reached));
      }
    }

    private void add(Shard shard, Hash space, List<AccessRecord> records) {
      synchronized (GrantSurvey.this) {
        for (AccessRecord record : records) {
          record.grants().stream()
              .map(grant -> new Notice(grant.device().id(), space, record.id()))
              .forEach(
                  notice ->
                      found
                          .computeIfAbsent(
                              shard.seats.map().partitionNumber(notice.space()),
                              unused -> new ArrayList<>())
                          .add(notice));
        }
      }
    }

    private void ended(Shard shard) {
      synchronized (GrantSurvey.this) {
        if (--shardsLeft == 0) {
          shard.loop.after(KEEP_MILLIS, () -> forget(this));
        }
      }
    }
  }
}
