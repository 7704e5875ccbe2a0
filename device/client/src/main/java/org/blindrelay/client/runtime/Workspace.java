package org.blindrelay.client.runtime;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.blindrelay.access.Organization;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.documents.ReadObserver;
import org.blindrelay.client.documents.WaitingFiles;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.SealedTwice;
import org.blindrelay.client.maintenance.Erasing;
import org.blindrelay.client.maintenance.Erasure;
import org.blindrelay.client.maintenance.ErasureOrders;
import org.blindrelay.client.maintenance.LogMending;
import org.blindrelay.client.maintenance.SpaceEviction;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/** The parts of a device that has joined an organization. Use them only inside a transaction. */
public final class Workspace extends AuthContext {
  public final Documents documents;
  final Erasing erasing;

  Workspace(
      Engine engine,
      Identity identity,
      Organization organization,
      Random random,
      Supplier<@Nullable Instant> clock,
      int bundleLimit,
      Supplier<@Nullable ClusterMap> cluster,
      Supplier<ReadObserver> reads,
      FolderCopy folder) {
    super(engine, identity, organization, random, cluster);
    documents =
        new Documents(
            verifiedStore,
            outbox,
            following,
            keyring,
            identity.signer(),
            random,
            clock,
            bundleLimit,
            reads,
            folder);
    erasing = new Erasing(this, documents);
  }

  /** Makes good what damage has left, as far as this device can by itself. */
  void mend() {
    verifiedStore.mendFromOwnCopies();
    logMending().run();
    erasing.run();
  }

  public ErasureOrders erasures(Hash space) {
    return new ErasureOrders(this, documents, space);
  }

  /** Returns a warning if some erased bytes have to stay for now. */
  public List<String> carryOutErasures() {
    erasing.retry();
    return erasing.warnings();
  }

  /** See {@link WaitingFiles#attach}. */
  public List<String> attachWaitingFiles() {
    return new WaitingFiles(documents)
        .attach(space -> coverage.whyBehind(space) == null, identity.signer());
  }

  /** An erasure may have come while parts of the document were being fetched. */
  public void afterFetch(Hash space, Topic document, List<Hash> roots) {
    if (verifiedStore.access(space).erasures().isErased(document)) {
      verifiedStore.eraser().discard(space, roots);
      erasing.run();
    }
  }

  public SpaceEviction eviction(Hash space) {
    return new SpaceEviction(this, documents, space);
  }

  public LogMending logMending() {
    return new LogMending(this, documents);
  }

  public Erasure erasure() {
    return new Erasure(this, documents);
  }

  /** The same bundles, less the edits that another copy has given effect. */
  public List<HeldEdits> withoutEffect(Hash space, List<HeldEdits> bundles) {
    SealedTwice twice = documents.sealedTwice(space);
    List<HeldEdits> held = new ArrayList<>();
    for (HeldEdits each : bundles) {
      int changes = each.changes() - twice.countIn(each.bundle());
      if (changes > 0) {
        held.add(new HeldEdits(each.bundle(), each.author(), each.authorId(), changes));
      }
    }
    return held;
  }

  /** One line for each change of a stored bundle: its document, and what it does. */
  public List<String> describe(Hash space, Hash bundle) {
    byte[] body = verifiedStore.store().space(space).body(bundle);
    if (body == null || !(Item.parseStored(space, body) instanceof Bundle found)) {
      throw new BlindrelayException("This device holds no bundle " + bundle.brief() + " there.");
    }
    return documents.describe(found);
  }

  public StatusReporter standing() {
    return new StatusReporter(this);
  }

  /** Visits the readable items of a space, in order of arrival. */
  public void inventory(Hash space, Consumer<Item> visitor) {
    inventory(space, 0, visitor);
  }

  public void inventory(Hash space, long skipped, Consumer<Item> visitor) {
    StoredBundles.forEachItem(
        verifiedStore.store().space(space),
        skipped,
        (id, body) -> visitor.accept(Item.parseStored(space, body)));
  }

  @Override
  public void reload() {
    super.reload();
    documents.reload();
  }

  /** Gives effect to held bundles. Throws if that would show only the later part of an import. */
  public void admit(Hash space, Collection<Hash> bundles) {
    membership(space).admit(bundles);
    Set<Hash> earlier = withEarlierPieces(space, bundles);
    bundles.forEach(earlier::remove);
    if (!earlier.isEmpty()) {
      throw new BlindrelayException(
          "That would show part of an import, so nothing was admitted. Admit "
              + earlier.stream().map(Hash::brief).collect(Collectors.joining(" and "))
              + " too, or all by the author.");
    }
  }

  /** These bundles, and the held ones without which they would show only part of an import. */
  public Set<Hash> withEarlierPieces(Hash space, Collection<Hash> bundles) {
    Set<Hash> all = new TreeSet<>();
    Set<Hash> added = new HashSet<>(bundles);
    while (all.addAll(added)) {
      Set<Topic> topics = new TreeSet<>();
      for (Hash bundle : added) {
        Item item = verifiedStore.item(space, verifiedStore.store().space(space).position(bundle));
        topics.addAll(item == null ? List.of() : item.topics());
      }
      for (Topic topic : topics) {
        added.addAll(documents.heldPiecesBefore(new Address(space, topic), all));
      }
      added.removeIf(all::contains);
    }
    return all;
  }
}
