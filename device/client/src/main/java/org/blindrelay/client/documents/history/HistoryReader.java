package org.blindrelay.client.documents.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.Revision;
import org.blindrelay.client.documents.changes.CausalOrder;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.legacy.UnrecordedHolds;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.SizedCache;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.crdt.StrandedPieces;

/**
 * Reads a document's changes in order, some at a time, as they were when it was made. Its memory
 * follows only how many were made side by side. Each call but {@link #close} needs the lock.
 */
public final class HistoryReader implements AutoCloseable {
  private static final int CHANGES_AT_ONCE = 1024;

  private final DocumentSource source;
  private final CausalOrder order = new CausalOrder(this::changesOf, Footprint.LIMIT / 2);
  private final SizedCache<Hash, List<Change>> decrypted = new SizedCache<>(Footprint.LIMIT / 2);

  private final Map<Hash, Instant> storedBy = new HashMap<>();

  /** Of the bundles that earlier releases made. {@link Hash#ZERO} stands for unsealed changes. */
  private final Map<Hash, Earlier> earlier = new HashMap<>();

  private final Revisions revisions;
  private final Set<Hash> stranded;
  private final UnrecordedHolds holds;

  private record Earlier(FormatVersion version, Hash epoch) {}

  public record Entry(
      Change change, Revision revision, FormatVersion version, UnrecordedHolds.Then holds) {}

  public HistoryReader(DocumentSource source) {
    this.source = source;
    this.revisions = new Revisions(source);
    this.stranded = source.strandedPieces();
    this.holds = new UnrecordedHolds(source);
    try {
      addAll();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void addAll() {
    source.visit(
        0,
        (bundle, slice) -> {
          if (slice != null && source.keys.key(slice.epoch()) != null) {
            boolean held = source.isHeld(slice);
            order.addBundle(bundle, held, keep(slice, held));
            noteVersion(bundle, slice.header().version(), slice.epoch());
            holds.note(slice, held);
          }
          return true;
        });
    var unsealed = source.unsealed();
    order.add(source.keys.decryptKnown(unsealed, false));
    if (!unsealed.isEmpty()) {
      noteVersion(
          Hash.ZERO,
          source.shared.backlog().version(source.address.space()),
          unsealed.get(0).context().epoch());
    }
    storedBy.putAll(source.storedBy());
  }

  private void noteVersion(Hash bundle, FormatVersion version, Hash epoch) {
    if (version != FormatVersion.CURRENT) {
      earlier.put(bundle, new Earlier(version, epoch));
    }
  }

  @Override
  public void close() {
    order.close();
  }

  /** The next changes, or none at the end. */
  public List<Entry> next() {
    List<Entry> changes = new ArrayList<>();
    long bytes = 0;
    while (changes.size() < CHANGES_AT_ONCE && bytes < Footprint.LIMIT / 8) {
      Change change = order.next();
      if (change == null) {
        break;
      }
      change = StrandedPieces.holding(stranded).apply(change);
      Hash bundle = order.lastBundle();
      Earlier made = earlier.get(bundle == null ? Hash.ZERO : bundle);
      Revision revision = revisions.next(change, storedBy.get(bundle));
      changes.add(
          made == null
              ? new Entry(change, revision, FormatVersion.CURRENT, UnrecordedHolds.Then.AS_NOW)
              : new Entry(change, revision, made.version, holds.under(made.epoch)));
      bytes += change.footprint();
    }
    return changes;
  }

  private List<Change> changesOf(Hash bundle, boolean held) {
    List<Change> known = decrypted.get(bundle);
    if (known != null) {
      return known;
    }
    Slice slice = source.slice(bundle);
    if (slice == null || source.keys.key(slice.epoch()) == null) {
      throw new BlindrelayException("part of the history went while it was read; sync, and retry");
    }
    return keep(slice, held);
  }

  private List<Change> keep(Slice slice, boolean held) {
    List<Change> changes = source.keys.decryptKnown(slice.changes(), held);
    decrypted.put(slice.bundle(), changes, changes.stream().mapToLong(Change::footprint).sum());
    return changes;
  }
}
