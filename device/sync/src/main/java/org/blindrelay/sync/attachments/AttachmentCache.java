package org.blindrelay.sync.attachments;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.attachments.AttachmentIndex.State;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.sync.state.Saved;
import org.blindrelay.sync.upload.AttachmentBacklog;
import org.jspecify.annotations.Nullable;

/**
 * Decides which attachments a device downloads and keeps. One that is unsaved or pinned is never
 * evicted. The others share what is left of the budget: previews first, and then the newest. Call
 * it inside a transaction.
 */
public final class AttachmentCache {
  private static final byte[] BUDGET = PrivateRow.BUDGET.key();

  private static final byte[] TIGHT_BUDGET = PrivateRow.TIGHT_BUDGET.key();

  /** Giving room back reads the whole store's index, so an eviction frees this share more. */
  private static final int SLACK_FRACTION = 16;

  /** Deleting overwrites, so a step needs as much room as it frees. */
  private static final int EVICTED_BYTES_PER_STEP = 8 << 20;

  /** For each document in one round. It is less than one photo from a camera. */
  private static final int MAX_UNASKED_BYTES = 2_000_000;

  private static final Comparator<Row> DEAREST_FIRST =
      Comparator.comparing(Row::isPreview).thenComparing(Row::arrival).reversed();

  /** What a space or a document asks for. */
  public enum Policy {
    AUTO,
    PINNED,
    ON_DEMAND
  }

  private record Place(Hash space, Topic document) {}

  private final VerifiedStore verifiedStore;
  private final AttachmentIndex index;
  private final Saved saved;
  private final LooseFiles loose;
  private final Supplier<@Nullable ClusterMap> cluster;
  private @Nullable Map<Hash, Map<Topic, Policy>> policies;
  private LongSupplier defaultBudget = () -> Long.MAX_VALUE;
  private LongSupplier spareDisk = () -> Long.MAX_VALUE;

  /** The attachment last fetched on demand, which its caller may not have read yet. */
  private Hash inUse = Hash.ZERO;

  public AttachmentCache(
      VerifiedStore verifiedStore,
      AttachmentIndex index,
      Saved saved,
      Supplier<@Nullable ClusterMap> cluster) {
    this.cluster = cluster;
    this.verifiedStore = verifiedStore;
    this.index = index;
    this.saved = saved;
    this.loose = new LooseFiles(verifiedStore, index, cluster);
  }

  /** All that counts against the budget. */
  public long heldBytes() {
    return index.heldBytes() + AttachmentIndex.bytesOf(loose.rows());
  }

  public long budget() {
    byte[] row = engine().get(PRIVATE, BUDGET);
    return row == null ? defaultBudget.getAsLong() : new Decoder(row).fixed(Long.BYTES);
  }

  /** The budget, as far as the disk can spare it. */
  private long room() {
    long held = heldBytes();
    long budget = budget();
    return Math.max(0, held + Math.min(budget - held, spareDisk.getAsLong()));
  }

  /**
   * How much more the disk can spare for others' attachments. It is negative if they take too much.
   */
  public void setSpareDisk(LongSupplier bytes) {
    spareDisk = bytes;
  }

  public void setDefaultBudget(LongSupplier bytes) {
    defaultBudget = bytes;
  }

  /** Null stands for the default. It evicts nothing: the next complete sync does. */
  public void setBudget(@Nullable Long bytes) {
    if (bytes == null) {
      engine().write(new Batch().delete(PRIVATE, BUDGET));
    } else {
      put(BUDGET, bytes);
    }
    reconsider(index.rows(State.LEFT));
  }

  /** A document's own policy or, for {@link Topic#ACCESS}, its space's. */
  public Policy policy(Hash space, Topic document) {
    return policies(space).getOrDefault(document, Policy.AUTO);
  }

  public void setPolicy(Hash space, Topic document, Policy policy) {
    byte[] key = PrivateRow.ATTACHMENT_POLICY.key(space, document);
    byte[] name = new Encoder().string(policy.name()).toBytes();
    engine()
        .write(
            policy == Policy.AUTO
                ? new Batch().delete(PRIVATE, key)
                : new Batch().put(PRIVATE, key, name));
    policies = null;
    reconsider(
        document.equals(Topic.ACCESS)
            ? index.rows(State.LEFT, space)
            : index.rows(space, document));
  }

  /** For a write that deletes attachments for good: the next sync fills the room that they took. */
  public static void noteRoom(Batch batch) {
    batch.put(PRIVATE, TIGHT_BUDGET, new byte[Long.BYTES]);
  }

  private void reconsider(List<Row> rows) {
    rows.stream()
        .filter(row -> row.state() == State.LEFT)
        .forEach(row -> index.move(row, State.WANTED, false));
  }

  private Policy policyOf(Row row) {
    Policy own = policy(row.space(), row.document());
    return own == Policy.AUTO ? policy(row.space(), Topic.ACCESS) : own;
  }

  private Map<Topic, Policy> policies(Hash space) {
    if (policies == null) {
      Map<Hash, Map<Topic, Policy>> all = new HashMap<>();
      engine()
          .scan(
              PRIVATE,
              PrivateRow.ATTACHMENT_POLICY.key(),
              (key, value) -> {
                Decoder ids = new Decoder(key, 2, key.length - 2);
                all.computeIfAbsent(ids.hash(), unused -> new HashMap<>())
                    .put(ids.topic(), Policy.valueOf(new Decoder(value).string()));
                return true;
              });
      policies = all;
    }
    return policies.getOrDefault(space, Map.of());
  }

  /** Whether a few attachments of a space may come behind its text, before anything is decided. */
  public boolean takesUnasked(Hash space) {
    return room() >= AttachmentBacklog.BATCH_BYTES
        && !policies(space).containsValue(Policy.ON_DEMAND);
  }

  /** The attachments that are yet to be decided on. A few may have come behind their text. */
  public List<Row> wanted(Consumer<AttachmentHeader> arrived) {
    byte[] tight = engine().get(PRIVATE, TIGHT_BUDGET);
    if (tight != null && new Decoder(tight).fixed(Long.BYTES) < room() - slackBytes()) {
      reconsider(index.rows(State.LEFT));
      engine().write(new Batch().delete(PRIVATE, TIGHT_BUDGET));
    }
    List<Row> rows = index.rows(State.WANTED);
    Set<Hash> withFew = AttachmentIndex.spacesWithUpTo(AttachmentBacklog.BATCH_BYTES, rows);
    rows.removeIf(row -> withFew.contains(row.space()) && settle(row, false, arrived));
    return rows;
  }

  /**
   * For a space that no quorum will list again, so that no download looks at its attachments. Those
   * whose parts are here must count as held, since only those are offered for receipts.
   */
  public void settleUnvouched(Hash space, Consumer<AttachmentHeader> arrived) {
    List<Row> rows = index.rows(State.WANTED, space);
    if (!rows.isEmpty()) {
      PositionSet vouched = saved.vouched(space);
      rows.removeIf(row -> vouched.contains(index.position(row)));
      rows.forEach(row -> settle(row, false, arrived));
    }
  }

  /** Notes an attachment as held if all its parts are here, and returns whether they are. */
  public boolean settle(Row row, boolean asNewest, Consumer<AttachmentHeader> arrived) {
    if (!(index.header(row) instanceof AttachmentHeader header) || !index.hasParts(header)) {
      return false;
    }
    if (index.move(row, State.HELD, asNewest)) {
      saved.gotParts(row.space(), row.id());
      arrived.accept(header);
    }
    return true;
  }

  /** Whether all its parts are here, whatever its row said. The row is put right. */
  public boolean holds(AttachmentHeader header) {
    Row row = index.find(header);
    return !index.lacksParts(header) || (row != null && settle(row, false, unused -> {}));
  }

  /** Whether a file came from the cluster, and no item here names it. */
  public boolean isLoose(Hash space, Topic document, List<Hash> roots) {
    return loose.has(space, document, roots) && !loose.isNamed(space, document, roots);
  }

  public Set<Hash> spacesWithLooseFiles() {
    return loose.spaces();
  }

  /** Each must have its header fetched before it can be saved again. */
  public List<HeaderFetch> headersOfUnsavedLooseFiles(SyncHost host, Hash space) {
    return loose.unsaved(space).stream()
        .map(row -> new HeaderFetch(host, space, row.document(), loose.roots(row)))
        .collect(toList());
  }

  public long countUnsavedLooseFiles(Hash space) {
    return loose.unsaved(space).size();
  }

  /**
   * The parts under these roots were fetched on demand.
   *
   * @param generation the cluster's when that began, or null if all were here already
   */
  public void fetched(Hash space, Topic document, List<Hash> roots, @Nullable Hash generation) {
    if (generation != null && loose.add(space, document, roots, generation)) {
      inUse = AttachmentIndex.contentOf(roots);
    }
    for (Row row : index.rows(space, document)) {
      if (row.content().equals(AttachmentIndex.contentOf(roots))
          && settle(row, true, header -> {})) {
        inUse = row.id();
      }
    }
    if (generation != null) {
      trim();
    }
  }

  /** Counts a file that may have been fetched on demand at some time, if it is all here. */
  public void fetchedEarlier(Hash space, Topic document, List<Hash> roots) {
    if (!roots.isEmpty()
        && !loose.has(space, document, roots)
        && verifiedStore.missingParts(space, roots).isEmpty()) {
      loose.add(space, document, roots, new Restores(engine()).firstGeneration(cluster.get()));
    }
  }

  /**
   * Decides on wanted attachments, and returns those to fetch, in order.
   *
   * @param chosenBefore the ids for which this sync need not read the documents again; it is added
   *     to
   */
  public List<Row> choose(
      List<Row> wanted, SyncHost host, Set<Hash> chosenBefore, Consumer<AttachmentHeader> arrived) {
    long budget = room();
    Map<Place, Predicate<Hash>> shown = new HashMap<>();
    withLittleWanted(wanted, budget).forEach(place -> shown.put(place, content -> true));
    List<Row> chosen = new ArrayList<>();
    Set<Row> left = new LinkedHashSet<>();
    for (Row row : wanted) {
      Policy policy = policyOf(row);
      Place place = new Place(row.space(), row.document());
      if ((policy == Policy.ON_DEMAND && !row.isPreview())
          || (policy != Policy.PINNED && row.bytes() > budget)) {
        left.add(row);
      } else if (!chosenBefore.contains(row.id())
          && !shown
              .computeIfAbsent(place, at -> host.shownAttachments(at.space, at.document))
              .test(row.content())) {
        passOver(row, State.UNUSED, arrived);
      } else {
        chosen.add(row);
        chosenBefore.add(row.id());
      }
    }
    if (!chosen.isEmpty() && AttachmentIndex.bytesOf(chosen) > budget - index.heldBytes()) {
      beyond(budget, chosen).stream().filter(row -> row.state() != State.HELD).forEach(left::add);
    }
    if (!left.isEmpty()) {
      put(TIGHT_BUDGET, budget);
      left.forEach(row -> passOver(row, State.LEFT, arrived));
      chosen.removeAll(left);
    }
    chosen.sort(DEAREST_FIRST);
    return chosen;
  }

  /**
   * Its parts may have come before its header, and then it is held. If only some of a saved one are
   * here, they go, since the budget does not count them.
   */
  private void passOver(Row row, State state, Consumer<AttachmentHeader> arrived) {
    boolean isBegun = index.isBegun(row);
    if (isBegun && settle(row, false, arrived)) {
      return;
    }
    if (isBegun && saved.wasVouchedFor(row.space(), row.id())) {
      index.evict(row, state);
      engine().shrink();
    } else {
      index.move(row, state, false);
    }
  }

  /**
   * The documents that are not asked what they show, since merging one costs more than fetching a
   * few files in vain. All are asked when such a file might take another's room.
   */
  private Set<Place> withLittleWanted(List<Row> wanted, long budget) {
    if (wanted.isEmpty() || AttachmentIndex.bytesOf(wanted) > budget - index.heldBytes()) {
      return Set.of();
    }
    Map<Place, Long> bytes = new HashMap<>();
    for (Row row : wanted) {
      bytes.merge(new Place(row.space(), row.document()), (long) row.bytes(), Long::sum);
    }
    bytes.values().removeIf(sum -> sum > MAX_UNASKED_BYTES);
    return bytes.keySet();
  }

  /**
   * For a device that has just heard from the cluster, or is told not to ask. That is everything,
   * unless it has heard of a restore since its last complete sync.
   */
  public Covered asLastKnown() {
    return (space, position) -> !saved.mayHoldLastCopies();
  }

  /** Evicts saved attachments, if those held exceed the budget. Not for a sync that fell short. */
  public void trim() {
    trim(asLastKnown());
  }

  /** One that is not covered stays for now, and no newer one goes in its place. */
  public void trim(Covered covered) {
    long budget = room();
    loose.forgetNamed();
    if (heldBytes() > budget) {
      List<Row> surplus = beyond(budget - budget / SLACK_FRACTION, List.of());
      surplus.removeIf(
          row ->
              !(LooseFiles.includes(row) ? asLastKnown() : covered)
                  .includes(row.space(), index.position(row)));
      spareSharedParts(surplus);
      if (!surplus.isEmpty()) {
        put(TIGHT_BUDGET, budget);
        evict(surplus, State.LEFT);
        engine().shrink();
      }
    }
  }

  /**
   * After a salvage two headers may name one file. It goes only with both, and not while it waits
   * to be attached again.
   */
  private void spareSharedParts(List<Row> surplus) {
    Set<Row> staying = new HashSet<>(index.rows(State.HELD));
    surplus.forEach(staying::remove);
    Set<Hash> needed = new HashSet<>();
    staying.forEach(row -> needed.add(row.content()));
    surplus.removeIf(row -> needed.contains(row.content()));
    surplus.removeIf(
        row -> !PrivateRow.WAITING_FILE.values(engine(), row.space(), row.document()).isEmpty());
  }

  /** How much may be fetched between two calls of {@link #trim}. */
  long slackBytes() {
    return room() / SLACK_FRACTION;
  }

  /** For a space that is being freed, and so is all saved. */
  public void evictAll(Hash space) {
    evict(index.rows(State.HELD, space), State.WANTED);
    reconsider(index.rows(State.LEFT));
  }

  private void evict(List<Row> rows, State state) {
    long bytes = 0;
    for (Row row : rows) {
      if (LooseFiles.includes(row)) {
        loose.evict(row);
      } else {
        saved.stopOffering(row.space(), row.id());
        index.evict(row, state);
      }
      if ((bytes += row.bytes()) >= EVICTED_BYTES_PER_STEP) {
        engine().sync();
        bytes = 0;
      }
    }
  }

  /** Of the held attachments and some more, those that so many bytes leave no room for. */
  private List<Row> beyond(long bytes, List<Row> more) {
    List<Row> all = index.rows(State.HELD);
    all.addAll(loose.rows());
    all.addAll(more);
    Map<Hash, Set<Hash>> unsaved = new HashMap<>();
    List<Row> evictable = new ArrayList<>(all);
    evictable.removeIf(
        row ->
            policyOf(row) == Policy.PINNED
                || row.id().equals(inUse)
                || (row.state() == State.HELD
                    && unsaved.computeIfAbsent(row.space(), this::unsavedIn).contains(row.id())));
    evictable.sort(DEAREST_FIRST);
    long excess = AttachmentIndex.bytesOf(all) - bytes;
    int kept = evictable.size();
    while (excess > 0 && kept > 0) {
      excess -= evictable.get(--kept).bytes();
    }
    return evictable.subList(kept, evictable.size());
  }

  private Set<Hash> unsavedIn(Hash space) {
    Set<Hash> ids = saved.awaitingCluster(space);
    loose.unsaved(space).forEach(row -> ids.add(row.id()));
    return ids;
  }

  /** Forgets what is in memory. */
  public void reload() {
    index.reload();
    policies = null;
  }

  private void put(byte[] key, long bytes) {
    engine().write(new Batch().put(PRIVATE, key, new Encoder().fixed(bytes, Long.BYTES).toBytes()));
  }

  private Engine engine() {
    return verifiedStore.store().engine();
  }
}
