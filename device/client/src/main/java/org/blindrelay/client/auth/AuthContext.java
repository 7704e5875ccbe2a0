package org.blindrelay.client.auth;

import java.util.Random;
import java.util.function.Supplier;
import org.blindrelay.access.Organization;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.auth.identity.KnownKeys;
import org.blindrelay.client.auth.keys.EpochKeys;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.sync.revocation.RevocationStore;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Outbox;
import org.jspecify.annotations.Nullable;

/**
 * What a device that has joined an organization knows of keys and rights, and the store that it
 * reads them from. Use it only inside a transaction.
 */
public class AuthContext {
  public final Engine engine;
  public final Supplier<@Nullable ClusterMap> cluster;
  public final Identity identity;
  public final Organization organization;
  public final Random random;
  public final KnownKeys knownKeys;
  public final VerifiedStore verifiedStore;
  public final Outbox outbox;
  public final RevocationStore revocations;
  public final Trust trust;
  public final Quarantine holds;
  public final RevokedMembers revokedMembers;
  public final EpochKeys keys;
  public final Recorder recorder;
  public final DeviceKeyring keyring;
  public final Spaces spaces;
  public final Following following;
  public final Coverage coverage;
  public final Directory directory;
  public final Administration administration;
  public final Staffing staffing;
  public final Inviter inviter;

  protected AuthContext(
      Engine engine,
      Identity identity,
      Organization organization,
      Random random,
      Supplier<@Nullable ClusterMap> cluster) {
    this.cluster = cluster;
    this.engine = engine;
    this.identity = identity;
    this.organization = organization;
    this.random = random;
    knownKeys = new KnownKeys(engine);
    verifiedStore =
        new VerifiedStore(Store.ofDevice(engine), organization, new Verifier(knownKeys));
    outbox = new Outbox(verifiedStore, identity.id(), cluster);
    revocations = new RevocationStore(verifiedStore);
    trust = new Trust(verifiedStore, revocations::list, identity.id());
    Trust elsewhere = new Trust(verifiedStore, revocations::withSavedReinstatements, identity.id());
    holds = new Quarantine(verifiedStore, outbox, trust, elsewhere, cluster, this::levelIn);
    revokedMembers = new RevokedMembers(this);
    keys = new EpochKeys(verifiedStore, identity.secrets());
    recorder =
        new Recorder(
            verifiedStore,
            outbox,
            keys,
            trust,
            space -> staffing().leavers(space),
            identity.signer(),
            random);
    spaces = new Spaces(this);
    following = new Following(verifiedStore, identity.id(), spaces::isKnownMember, outbox.ahead());
    coverage = following.coverage();
    coverage.wholeListeners.add(space -> following.ahead().moveIntoLog(space, outbox));
    keyring =
        new DeviceKeyring(verifiedStore, holds, identity.id(), keys, recorder, coverage, trust);
    directory = new Directory(this);
    administration = new Administration(this);
    staffing = new Staffing(this);
    inviter = new Inviter(this);
  }

  /** What this device may write. Ask it in the transaction that writes. */
  public FormatLevel level() {
    return identity.foundingLevel().orHigher(FormatLevel.upTo(revocations.list().raisedTo()));
  }

  /** See {@code SyncHost#levelIn}. */
  public FormatLevel levelIn(Hash space) {
    FormatLevel recorded = identity.foundingLevel().orHigher(verifiedStore.access(space).level());
    return recorded.isBelow(level()) ? recorded : level();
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

  /** Forgets everything that is cached in memory. */
  public void reload() {
    verifiedStore.reload();
    outbox.saved().reload();
    outbox.cache().reload();
    revocations.reload();
    following.ahead().reload();
    keyring.reload();
    staffing.reload();
  }
}
