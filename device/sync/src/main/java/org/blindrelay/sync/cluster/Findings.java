package org.blindrelay.sync.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Store;
import org.blindrelay.sync.Arrivals;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.attachments.Covered;
import org.blindrelay.sync.download.EveryReplica;
import org.blindrelay.sync.download.KeySheets;
import org.blindrelay.sync.download.NewestFirst;
import org.blindrelay.sync.download.Repairs;
import org.blindrelay.sync.download.Rescue;
import org.blindrelay.sync.download.Shelf;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.upload.Acks;

/** What one sync's rounds hand on to each other. All else they take from the disk. */
public final class Findings {
  /** By the last of so many, the wait for receipts is longer than any reader's lease. */
  private static final int MAX_STUCK_ROUNDS = 4;

  public final Tally tally;
  public final Acks acks;

  /**
   * Whether a round has fallen short. Until then, reads and offers go to as few replicas as will
   * do. From then on they go to all, except on some brief links.
   */
  public boolean asksAll;

  /** Until a pass has read every space's text, no round takes on a backlog of attachments. */
  public boolean textFirst = true;

  /** Whether no attachment is to come unasked behind its text, where nothing could overtake it. */
  public boolean leavesAttachments;

  /** Whether it has had its one try at {@link EveryReplica}. */
  boolean triedEveryReplica;

  /** What a quorum has listed over the present connection. */
  Covered covered = Covered.NOTHING;

  /** By space, the replicas whose unsigned listings have cost the sync a round for receipts. */
  final Map<Hash, Set<Integer>> wentBackForReceipts = new HashMap<>();

  /** By space, the version of the map under which {@link LeftAhead} has checked it. */
  final Map<Hash, Long> leftCheckedIn = new HashMap<>();

  /** The spaces that are neither read nor written. See {@link SetAside}. */
  final Set<Hash> stopped = new HashSet<>();

  /** The spaces that turned the device away in the last round. */
  final Set<Hash> closedSpaces = new LinkedHashSet<>();

  public final Set<Hash> chosenAttachments = new HashSet<>();
  public final Shelf shelf = new Shelf();

  /** How long each space's log was when this sync first asked about it. */
  final Map<Hash, Long> firstLengths = new HashMap<>();

  /** The items that some whole round could not get. */
  public final Set<Hash> unobtained = new HashSet<>();

  final KeySheets sheets;
  final Rescue rescue;
  public final NewestFirst newestFirst;

  private final SyncHost host;
  private Set<Hash> lacking = Set.of();
  private List<Outbox.Entry> unsent = List.of();
  private int stuckRounds;
  private int coverageVersion;

  public Findings(SyncHost host, Arrivals arrivals, SyncObserver listener) {
    this.host = host;
    this.sheets = new KeySheets(host);
    this.rescue = new Rescue(host);
    this.tally = new Tally(arrivals, listener);
    this.acks = new Acks(host, tally, listener);
    this.newestFirst = new NewestFirst(host, acks);
  }

  /** For when a log may have been written anew, so that its items have other positions. */
  void forgetPositions() {
    firstLengths.clear();
    covered = Covered.NOTHING;
  }

  /** A background sync outlives the freeing or erasure of a space. */
  void forgetPositionsIfOutdated() {
    int now = host.following().coverage().version();
    if (coverageVersion != now) {
      coverageVersion = now;
      forgetPositions();
    }
  }

  /** What a quorum has listed or receipted over the present connection. */
  public Covered confirmed() {
    return (space, position) ->
        covered.includes(space, position) || acks.isReceipted(space, position);
  }

  /** A removed device cannot fetch what is damaged, and is up to date without it. */
  List<Store.Damage> damageIn(Set<Hash> spaces) {
    Set<Hash> open = new LinkedHashSet<>(spaces);
    open.removeAll(closedSpaces);
    return Repairs.damage(host, open);
  }

  /** Notes what a round could not send, and returns whether several have left just the same. */
  boolean staysStuckWith(List<Outbox.Entry> entries) {
    stuckRounds = entries.equals(unsent) ? stuckRounds + 1 : 1;
    unsent = entries;
    return !entries.isEmpty() && stuckRounds >= MAX_STUCK_ROUNDS;
  }

  /** Notes what a round could not get, and returns whether the one before lacked just the same. */
  boolean lacksAgain(Set<Hash> objects) {
    boolean again = !objects.isEmpty() && objects.equals(lacking);
    lacking = objects;
    return again;
  }
}
