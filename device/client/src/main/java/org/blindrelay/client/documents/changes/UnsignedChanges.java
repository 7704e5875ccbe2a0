package org.blindrelay.client.documents.changes;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.merge.Footprint;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;

/** The device's unsealed changes, as one {@link OpenBundle} for each space. */
public final class UnsignedChanges {
  /** A full bundle of the smallest changes takes up to 4 MB once it is parsed. */
  private static final int MAX_CACHED_SPACES =
      (int) Math.max(4, Math.min(32, Footprint.LIMIT >> 23));

  private final VerifiedStore verifiedStore;
  private final Engine engine;
  private final Outbox outbox;
  private final Ahead ahead;
  private final Signer signer;
  private final int bundleLimit;
  private final Map<Hash, OpenBundle> cache = new LruMap<>(MAX_CACHED_SPACES);

  private record Summary(int changes, boolean hasAttachments) {}

  /** A status asks for these of every space, which may be far more than the cache holds. */
  private final Map<Hash, Summary> summaries = new HashMap<>();

  public UnsignedChanges(
      VerifiedStore verifiedStore, Outbox outbox, Ahead ahead, Signer signer, int bundleLimit) {
    this.ahead = ahead;
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
    this.outbox = outbox;
    this.signer = signer;
    this.bundleLimit = bundleLimit;
  }

  PublicKey author() {
    return signer.publicKey();
  }

  public List<Change> changes(Address document) {
    return open(document.space()).changes(document.topic());
  }

  /** All of a space's changes, oldest first. */
  public List<Change> changes(Hash space) {
    return open(space).changes();
  }

  /** The rules under which they were made. */
  public FormatVersion version(Hash space) {
    return open(space).version();
  }

  public List<Hash> roots(Hash space) {
    return open(space).roots();
  }

  /**
   * Commits a change, or returns false if its space must be sealed first. It names no source that
   * came {@link Ahead} and is not in the log: that one is saved, so an ack need not cover it.
   */
  public boolean append(Change change, List<Hash> sources, List<Hash> parts) {
    Hash space = change.context().space();
    Ahead.Listed listed = ahead.find(space, change.document());
    List<Hash> needs = sources;
    if (listed != null) {
      needs = new ArrayList<>(sources);
      needs.removeIf(
          id -> listed.ids().contains(id) && !verifiedStore.store().space(space).knows(id));
    }
    OpenBundle bundle = open(space);
    summaries.remove(space);
    return bundle.changeCount() < bundleLimit && bundle.append(change, needs, parts);
  }

  public void seal(Hash space) {
    OpenBundle bundle = open(space);
    forget(space);
    bundle.seal(outbox, verifiedStore);
  }

  public void sealEach(Predicate<Hash> chosen) {
    spaces().stream().filter(chosen).forEach(this::seal);
  }

  public void forEachAttachment(Outbox.AttachmentVisitor visitor) {
    for (Hash space : spaces()) {
      if (summary(space).hasAttachments) {
        open(space).forEachAttachment(verifiedStore, visitor);
      }
    }
  }

  public long changeCount() {
    return spaces().stream().mapToLong(this::changeCount).sum();
  }

  public long changeCount(Hash space) {
    return summary(space).changes;
  }

  /** Lets a restored device go on from the bundles that it made after its backup. */
  public void arrived(Bundle bundle) {
    if (bundle.context().author().equals(signer.publicKey())
        && Objects.equals(
            bundle.header().previous(), OpenBundle.lastSealed(engine, bundle.space()))) {
      engine.write(OpenBundle.putLastSealed(new Batch(), bundle));
      forget(bundle.space());
    }
  }

  public void reload() {
    cache.clear();
    summaries.clear();
  }

  private void forget(Hash space) {
    cache.remove(space);
    summaries.remove(space);
  }

  private Summary summary(Hash space) {
    return summaries.computeIfAbsent(
        space, unused -> new Summary(open(space).changeCount(), open(space).hasAttachments()));
  }

  private OpenBundle open(Hash space) {
    return cache.computeIfAbsent(space, unused -> new OpenBundle(engine, space, signer));
  }

  private List<Hash> spaces() {
    List<Hash> spaces = new ArrayList<>();
    byte[] prefix = PrivateRow.OPEN_BUNDLE.key();
    engine.scan(
        PRIVATE, prefix, (key, value) -> spaces.add(PrivateRow.OPEN_BUNDLE.parse(key).hash()));
    return spaces;
  }
}
