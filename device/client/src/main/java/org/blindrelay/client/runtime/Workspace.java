package org.blindrelay.client.runtime;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.access.Organization;
import org.blindrelay.client.auth.Administration;
import org.blindrelay.client.auth.DeviceKeyring;
import org.blindrelay.client.auth.Directory;
import org.blindrelay.client.auth.Membership;
import org.blindrelay.client.auth.RevokedMembers;
import org.blindrelay.client.auth.Revoker;
import org.blindrelay.client.auth.Spaces;
import org.blindrelay.client.auth.Staffing;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.auth.identity.KnownKeys;
import org.blindrelay.client.auth.keys.EpochKeys;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.maintenance.Erasing;
import org.blindrelay.client.maintenance.Erasure;
import org.blindrelay.client.maintenance.ErasureOrders;
import org.blindrelay.client.maintenance.LogMending;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.sync.Coverage;
import org.blindrelay.sync.Following;
import org.blindrelay.sync.Outbox;
import org.blindrelay.sync.RevocationStore;
import org.jspecify.annotations.Nullable;

/** The parts of a device that has joined an organization. Use them only inside a transaction. */
public final class Workspace {
  public final Engine engine;
  public final Identity identity;
  public final Organization organization;
  public final Random random;
  final KnownKeys knownKeys;
  public final VerifiedStore verifiedStore;
  public final Outbox outbox;
  public final RevocationStore revocations;
  public final Trust trust;
  public final Quarantine holds;
  public final RevokedMembers revokedMembers;
  public final EpochKeys keys;
  public final Recorder recorder;
  public final DeviceKeyring keyring;
  public final Documents documents;
  public final Spaces spaces;
  final Following following;
  public final Coverage coverage;
  public final Directory directory;
  public final Administration administration;
  public final Staffing staffing;
  final Erasing erasing;

  Workspace(
      Engine engine,
      Identity identity,
      Organization organization,
      Random random,
      Supplier<@Nullable Instant> clock,
      int bundleLimit,
      Supplier<@Nullable ClusterMap> cluster) {
    this.engine = engine;
    this.identity = identity;
    this.organization = organization;
    this.random = random;
    knownKeys = new KnownKeys(engine);
    verifiedStore =
        new VerifiedStore(Store.ofDevice(engine), organization, new Verifier(knownKeys));
    outbox = new Outbox(verifiedStore, identity.id());
    revocations = new RevocationStore(verifiedStore);
    trust = new Trust(verifiedStore, revocations, identity.id());
    holds = new Quarantine(verifiedStore, outbox, trust, cluster);
    revokedMembers = new RevokedMembers(this);
    keys = new EpochKeys(verifiedStore, identity.secrets());
    recorder = new Recorder(verifiedStore, outbox, keys, trust, identity.signer(), random);
    spaces = new Spaces(this);
    following = new Following(verifiedStore, identity.id(), spaces::isKnownMember);
    coverage = following.coverage();
    keyring =
        new DeviceKeyring(verifiedStore, holds, identity.id(), keys, recorder, coverage, trust);
    documents =
        new Documents(
            verifiedStore, outbox, keyring, identity.signer(), random, clock, bundleLimit);
    directory = new Directory(this);
    administration = new Administration(this);
    staffing = new Staffing(this);
    erasing = new Erasing(this);
  }

  /** Makes good what damage has left, as far as this device can by itself. */
  void mend() {
    verifiedStore.mendFromOwnCopies();
    new LogMending(this).run();
    erasing.run();
  }

  public Spaces spaces() {
    return spaces;
  }

  public Membership membership(Hash space) {
    return new Membership(this, space);
  }

  public Administration administration() {
    return administration;
  }

  public Staffing staffing() {
    return staffing;
  }

  public Revoker revoker() {
    return new Revoker(this);
  }

  public ErasureOrders erasures(Hash space) {
    return new ErasureOrders(this, space);
  }

  public void carryOutErasures() {
    erasing.run();
  }

  /** An erasure may have come while parts of the document were being fetched. */
  public void afterFetch(Hash space, Topic document, List<Hash> roots) {
    if (!roots.isEmpty() && verifiedStore.access(space).erasures().isErased(document)) {
      verifiedStore.eraser().discard(space, roots);
      erasing.run();
    }
  }

  public Erasure erasure() {
    return new Erasure(this);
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

  /** Forgets everything that is cached in memory. */
  public void reload() {
    verifiedStore.reload();
    outbox.saved().reload();
    outbox.cache().reload();
    revocations.reload();
    keyring.reload();
    documents.reload();
    staffing.reload();
  }
}
