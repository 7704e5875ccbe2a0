package org.blindrelay.sync.download;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.SyncRequest.History;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Joining;
import org.blindrelay.sync.upload.Acks;
import org.jspecify.annotations.Nullable;

/**
 * One sync's way into long histories. It reads such a space's access records, then gives a round to
 * its newest and its wanted documents, and only then, if at all, reads its log. That round also
 * checks the documents that came ahead in any other space, since no cursor covers them. What has
 * changed since is fetched in the last round, under its leases.
 */
public final class NewestFirst {
  private static final int MAX_SPACES_AT_ONCE = 4;

  /** A check holds until the map changes, as at a restore, or the log has been read. */
  private record Check(
      Hash space, PublicKey cluster, long generation, long mapVersion, boolean followsLog) {}

  private final SyncHost host;
  private final Acks acks;
  private final Set<Hash> withNewest = new HashSet<>();
  private final Map<Hash, Set<Topic>> tried = new HashMap<>();
  private final Set<Check> checks = new HashSet<>();
  private @Nullable History history;

  /** Until it is {@linkplain #serve told what for}, it takes a new space's log as it comes. */
  public NewestFirst(SyncHost host, Acks acks) {
    this.host = host;
    this.acks = acks;
  }

  public void serve(SyncRequest request) {
    history =
        request.accessOnly() && request.history() != History.NEWEST ? null : request.history();
  }

  /** See {@link Following#maxBacklog}. */
  int maxBacklog(Hash space) {
    return history == null ? 0 : host.following().maxBacklog(space);
  }

  /** Whether it is time to read the log of a space that is joining. */
  boolean readsLog(Hash space, boolean isMetered) {
    return withNewest.contains(space)
        && (history == History.ALL || (history == History.UNLESS_METERED && !isMetered))
        && host.following().coverage().isJoining(space);
  }

  /** Whether it has got to the log of any space that is joining. */
  public boolean readsHistory() {
    Coverage coverage = host.following().coverage();
    return withNewest.stream().anyMatch(space -> readsLog(space, coverage.isMetered()));
  }

  /** Whether a round that has read these spaces is to be followed by {@link #start}. */
  public boolean isDue(Download download) {
    return !due(download).isEmpty();
  }

  private Deque<SpaceDownload> due(Download download) {
    Deque<SpaceDownload> due = new ArrayDeque<>();
    for (SpaceDownload read : history == null ? List.<SpaceDownload>of() : download.spaces()) {
      Hash space = read.space();
      if ((lacksNewest(space)
              || lacksCheck(read)
              || !triedIn(space).containsAll(host.following().ahead().wanted(space)))
          && isOpenTo(read)) {
        due.add(read);
      }
    }
    return due;
  }

  private boolean isOpenTo(SpaceDownload read) {
    return read.isExhausted()
        && !read.isTurnedAway()
        && host.verifiedStore().isSurelyMember(read.space(), host.signer().publicKey());
  }

  /**
   * Brings the documents that came ahead up to the ends of the logs that a round has read, within
   * that round. So they are as current as those of a space that it has read in full.
   */
  public void catchUp(Round round, Download download, Runnable done) {
    Set<SpaceDownload> running = new LinkedHashSet<>(download.spaces());
    running.removeIf(read -> !hasNews(round, read));
    if (running.isEmpty()) {
      done.run();
    }
    for (SpaceDownload read : List.copyOf(running)) {
      Hash space = read.space();
      triedIn(space).removeIf(document -> isSettled(space, document));
      Runnable ended =
          () -> {
            running.remove(read);
            if (running.isEmpty()) {
              done.run();
            }
          };
      new SpaceAhead(round, space, read.ends(), acks, triedIn(space), ended).start(Set.of());
    }
  }

  private boolean hasNews(Round round, SpaceDownload read) {
    Hash space = read.space();
    if (!withNewest.contains(space)
        || !host.following().coverage().isJoining(space)
        || read.isReadInFull()
        || !isOpenTo(read)) {
      return false;
    }
    Joining joining = new Joining(host.verifiedStore().store().engine(), space);
    return read.ends().entrySet().stream()
        .anyMatch(end -> !end.getValue().equals(joining.cursor(round.keyOf(space, end.getKey()))));
  }

  /** Any other document that was tried says itself that it may be short. */
  private boolean isSettled(Hash space, Topic document) {
    Ahead.Listed listed = host.following().ahead().find(space, document);
    return listed != null && !listed.isUnsettled();
  }

  private boolean lacksNewest(Hash space) {
    return !withNewest.contains(space) && host.following().coverage().isJoining(space);
  }

  private boolean lacksCheck(SpaceDownload read) {
    return !checks.contains(checkOf(read)) && host.following().ahead().exceedsLog(read.space());
  }

  private Check checkOf(SpaceDownload read) {
    return new Check(
        read.space(),
        host.map().cluster(),
        host.map().generation(),
        host.map().version(),
        read.isReadInFull());
  }

  private Set<Topic> triedIn(Hash space) {
    return tried.computeIfAbsent(space, unused -> new HashSet<>());
  }

  /** Gets what is due in a round of its own. What fails is left to the next sync. */
  public void start(Round round, Download download, Runnable done) {
    Deque<SpaceDownload> waiting = due(download);
    Set<Hash> running = new HashSet<>();
    for (int i = Math.min(waiting.size(), MAX_SPACES_AT_ONCE); i > 0; i--) {
      startNext(round, waiting, running, done);
    }
  }

  private void startNext(
      Round round, Deque<SpaceDownload> waiting, Set<Hash> running, Runnable done) {
    SpaceDownload read = waiting.remove();
    Hash space = read.space();
    boolean takesNewest = lacksNewest(space);
    boolean isChecking = takesNewest || lacksCheck(read);
    Check check = checkOf(read);
    if (isChecking) {
      triedIn(space).clear(); // A round that broke off may have left them with older listings.
    }
    Runnable ended =
        () -> {
          if (isChecking) {
            checks.add(check);
          }
          if (takesNewest) {
            withNewest.add(space);
            readLogFromStart(round, space);
          }
          if (readsHistory()) {
            host.syncActivity().historyBegins();
          }
          running.remove(space);
          if (!waiting.isEmpty()) {
            startNext(round, waiting, running, done);
          } else if (running.isEmpty()) {
            done.run();
          }
        };
    running.add(space);
    new SpaceAhead(
            round,
            space,
            takesNewest ? read.ends() : Map.of(),
            acks,
            triedIn(space),
            () -> round.soon(ended))
        .start(isChecking ? read.ends().keySet() : Set.of());
  }

  /** With the access records and no cursor, a pull would compare trees, and hold them in memory. */
  private void readLogFromStart(Round round, Hash space) {
    SpaceStore stored = host.verifiedStore().store().space(space);
    for (int node : round.replicas(space)) {
      PublicKey replica = round.keyOf(space, node);
      if (stored.mark(replica) == null) {
        stored.saveMark(replica, ReadMark.start());
      }
    }
  }
}
