package org.blindrelay.client.runtime;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.access.Credential;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.access.Role;
import org.blindrelay.client.DeviceStatus;
import org.blindrelay.client.Form;
import org.blindrelay.client.Platform;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Credentials;
import org.blindrelay.client.auth.DeviceKeyring;
import org.blindrelay.client.auth.DirectoryEntry;
import org.blindrelay.client.auth.FormShelf;
import org.blindrelay.client.auth.KeyRepairs;
import org.blindrelay.client.auth.LostWork;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.auth.Spaces;
import org.blindrelay.client.auth.Upgrades;
import org.blindrelay.client.auth.identity.ClusterPin;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.auth.identity.Invite;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.documents.ReadObserver;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.legacy.EarlierDownloads;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.status.StatusWriter;
import org.blindrelay.client.storage.DeviceLock;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.client.storage.LazySyncEngine;
import org.blindrelay.client.storage.Transactions;
import org.blindrelay.client.sync.LoopHost;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.SyncActivity;
import org.blindrelay.sync.link.Sites;
import org.blindrelay.sync.revocation.Departure;
import org.blindrelay.sync.revocation.Removals;
import org.blindrelay.sync.revocation.RevocationStore;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.transport.ClusterMapJson;
import org.jspecify.annotations.Nullable;

/**
 * One device's state over any engine, with no files, sockets, clocks or threads: given the same
 * calls and the same {@link Random}, it writes the same bytes.
 *
 * <p>All state is touched inside {@link #transact}, one thread at a time. When the outermost
 * transaction returns, what it wrote is durable, and when it throws, none of that is left.
 */
public final class Core implements LoopHost, DocumentHost {
  private static final String FOUNDER_NAME = "admin";

  private final Transactions transactions;
  private final LazySyncEngine engine;
  private final SyncActivity syncActivity = new SyncActivity();
  private final Sites sites = new Sites(this);
  private final Identity identity;
  private final ClusterPin cluster;
  private final FolderCopy folder;
  private final Random random;
  private final int bundleLimit;
  private @Nullable Workspace workspace;
  private volatile ReadObserver reads = new ReadObserver() {};
  private volatile @Nullable Platform platform;
  private volatile long defaultAttachmentBudget = Long.MAX_VALUE;
  private volatile LongSupplier spareDisk = () -> Long.MAX_VALUE;
  private volatile @Nullable Supplier<Instant> clock;
  private boolean makesStatusKeys = true;
  private boolean mayHaveStoredRelocation;

  private Core(LazySyncEngine engine, Identity identity, Random random, int bundleLimit) {
    this.engine = engine;
    this.identity = identity;
    this.cluster = new ClusterPin(engine, identity);
    this.folder = new FolderCopy(engine);
    this.random = random;
    this.bundleLimit = bundleLimit;
    this.transactions = new Transactions(engine, new Caches());
  }

  private final class Caches implements Transactions.Caches {
    @Override
    public void reload() {
      cluster.reload();
      mayHaveStoredRelocation = true;
      if (workspace != null) {
        workspace.reload();
      }
    }

    @Override
    public @Nullable VerifiedStore store() {
      return workspace == null ? null : workspace.verifiedStore;
    }

    @Override
    public boolean isEditing() {
      return workspace != null && workspace.documents.isEditing();
    }
  }

  /** Opens the device that the engine holds. */
  public static Core open(Engine store, Random random, int bundleLimit) {
    LazySyncEngine engine = new LazySyncEngine(store);
    Identity identity = Identity.load(engine);
    if (identity == null) {
      throw new BlindrelayException(
          "This device was never set up. Start with 'org create' or 'device request'.");
    }
    return new Core(engine, identity, random, bundleLimit);
  }

  /** Makes a device that is yet to be enrolled, or opens the one of that name that is here. */
  public static Core request(Engine store, Random random, int bundleLimit, String deviceName) {
    return request(store, random, bundleLimit, deviceName, ContentKey.generate(random));
  }

  /** The same, with the secret from which a new device's keys follow. */
  public static Core request(
      Engine store, Random random, int bundleLimit, String deviceName, ContentKey seed) {
    String name = Names.checked("device", deviceName);
    Identity earlier = Identity.load(store);
    if (earlier != null && earlier.name().equals(name)) {
      return open(store, random, bundleLimit);
    }
    Core core = fresh(store, random, bundleLimit, seed, name);
    core.write(core.identity.putSelf(new Batch()));
    return core;
  }

  /** Makes an organization and its first administrator, which is called "admin". */
  public static Core createOrganization(Engine store, Random random, int bundleLimit, String name) {
    return createOrganization(
        store, random, bundleLimit, name, RecoveryKit.Keeper.ON_DEVICE, FormatLevel.NEWEST);
  }

  /** The same, with the keeper of its recovery key and its format level. */
  public static Core createOrganization(
      Engine store,
      Random random,
      int bundleLimit,
      String name,
      RecoveryKit.Keeper keeper,
      FormatLevel level) {
    String checked = Names.checked("organization", name);
    Core core = fresh(store, random, bundleLimit, ContentKey.generate(random), FOUNDER_NAME);
    core.run(() -> core.found(checked, keeper, level));
    return core;
  }

  /** Makes a device that acts as the recovery key. It must sync before it can do anything. */
  public static Core recover(Engine store, Random random, int bundleLimit, String recoveryJson) {
    RecoveryKit kit = RecoveryKit.fromJson(recoveryJson);
    Core core = fresh(store, random, bundleLimit, kit.key(), Founding.RECOVERY_NAME);
    Batch batch = Identity.putCluster(core.identity.putSelf(new Batch()), kit.clusterJson());
    core.identity.putFoundingLevel(batch, kit.foundingLevel());
    core.write(Identity.putMembership(batch, kit.organization(), Credential.OF_RECOVERY_KEY));
    return core;
  }

  private static Core fresh(
      Engine store, Random random, int bundleLimit, ContentKey seed, String name) {
    Identity earlier = Identity.load(store);
    if (earlier != null) {
      throw new BlindrelayException(
          "That directory already holds the device " + earlier.name() + ". Use an empty one.");
    }
    LazySyncEngine engine = new LazySyncEngine(store);
    Identity identity = new Identity(engine, new DeviceSecrets(seed), name);
    return new Core(engine, identity, random, bundleLimit);
  }

  /** Writes the identity and the directory's founding record in one batch. */
  private void found(String name, RecoveryKit.Keeper keeper, FormatLevel level) {
    DeviceSecrets root = new DeviceSecrets(ContentKey.generate(random));
    DeviceKeys recovery = Identity.keysOf(root);
    Credential credential =
        Credential.OF_RECOVERY_KEY.issue(root.signer(), recovery.id(), identity.id(), true);
    Founding founding =
        Founding.of(
            "directory", identity, credential, recovery, List.of(), device -> false, random);
    Organization organization = new Organization(name, recovery, founding.record().id());
    workspace = newWorkspace(organization);
    Batch batch = identity.putFoundingLevel(identity.putSelf(new Batch()), level);
    keeper.keep(new RecoveryKit(root.seed(), organization, "", level), batch);
    Identity.putMembership(batch, organization, credential);
    workspace.directory.put(
        new DirectoryEntry(identity.name(), identity.keys(), credential, false), batch);
    workspace.recorder.publish(founding.record(), founding.wraps(), batch);
  }

  public Identity identity() {
    return identity;
  }

  /** Each is run, under the lock, when writes have become durable. The list is thread-safe. */
  public List<Runnable> writeListeners() {
    return engine.listeners;
  }

  @Override
  public void observeWrites(Consumer<Batch> observer) {
    engine.writeObservers.add(observer);
  }

  @Override
  public void observeReads(ReadObserver observer) {
    reads = observer;
  }

  @Override
  public SyncActivity syncActivity() {
    return syncActivity;
  }

  @Override
  public Sites sites() {
    return sites;
  }

  public String enrolmentRequest() {
    return new EnrolmentRequest(identity.name(), identity.keys()).toJson(identity.signer());
  }

  /** Returns the invite for a request. */
  public String enroll(String requestJson) {
    EnrolmentRequest request = EnrolmentRequest.fromJson(requestJson);
    return with(parts -> parts.administration.enroll(List.of(request)).get(0));
  }

  /** Takes up an invite. A device that has an organization or a cluster keeps them. */
  public void join(String inviteJson) {
    Invite invite = Invite.fromJson(inviteJson);
    if (!invite.device().equals(identity.id())) {
      throw new BlindrelayException(
          "That invite is for another device. Have the request of "
              + identity.name()
              + " enrolled.");
    }
    run(
        () -> {
          Organization joined = identity.organization();
          Batch batch = new Batch();
          if (joined == null) {
            Identity.putMembership(batch, invite.organization(), invite.credential());
          } else if (!joined.toJson().equals(invite.organization().toJson())) {
            throw new BlindrelayException(
                "This device already belongs to another organization, "
                    + joined.name()
                    + ". Make a new request from an empty directory.");
          } else {
            new Credentials(workspace()).offer(invite.credential(), batch);
          }
          identity.putFoundingLevel(batch, invite.foundingLevel());
          cluster.pinIfNone(invite.clusterJson(), batch);
        });
  }

  /** Pins a cluster. Invites carry it from then on. */
  public void connect(String clusterJson) {
    PublicKey named = ClusterMapJson.parse(clusterJson).cluster();
    run(
        () -> {
          if (hasJoined() && revocations().list().relocations().hasLeft(named)) {
            throw new BlindrelayException(
                "The organization has moved away from that cluster, so nothing was changed. Only"
                    + " 'org move' leads back to it. If that was done, a sync hears of it there.");
          }
          pin(clusterJson, named);
        });
  }

  /** Whatever changes the cluster takes back the former one's word. A crash leaves it all to do. */
  private void pin(String clusterJson, PublicKey named) {
    boolean leaves = hasJoined() && cluster.isOtherThan(named);
    if (leaves) {
      Departure.forgetCluster(this);
    }
    cluster.pin(clusterJson, new Batch());
    if (leaves) {
      syncActivity.relocationListeners.forEach(Runnable::run);
    }
  }

  private void followRelocation() {
    ClusterMap next = cluster.successor(unmendedWorkspace().revocations.list().relocations());
    if (next != null) {
      pin(ClusterMapJson.print(next), next.cluster());
    }
  }

  /** An earlier release, or a transaction that failed half way, may have stored a notice. */
  private void followStoredRelocation() {
    mayHaveStoredRelocation = false;
    try {
      followRelocation();
    } catch (DamagedException | FormatException e) {
      // Whatever needs the list or the map reports that, and the rest must still open.
    }
  }

  public Hash createSpace(String name) {
    return with(
        parts -> {
          Hash space = parts.spaces.create(name).id();
          publishStandardForms(List.of(space));
          return space;
        });
  }

  /** Gives new spaces the forms that are for all. Call it in the transaction that founds them. */
  public void publishStandardForms(List<Hash> spaces) {
    for (Form form : spaces.isEmpty() ? List.<Form>of() : new FormShelf(workspace()).forms()) {
      spaces.forEach(space -> new StoredForms(documents(), this, space).publishChecked(form));
    }
  }

  /** The id of the space with that name. Throws if there is none. */
  public Hash spaceId(String name) {
    return with(parts -> parts.spaces.find(name).id());
  }

  public void grant(Hash space, Map<String, Role> roles) {
    run(() -> workspace().membership(space).add(roles));
  }

  public void remove(Hash space, String deviceName) {
    run(() -> workspace().membership(space).remove(List.of(deviceName), false));
  }

  public DeviceStatus status() {
    return with(parts -> parts.standing().status());
  }

  public boolean hasJoined() {
    return transact(() -> workspace != null || identity.organization() != null);
  }

  public Organization organization() {
    return with(parts -> parts.organization);
  }

  @Override
  public FormatLevel levelIn(Hash space) {
    return with(parts -> parts.levelIn(space));
  }

  public FormatLevel level() {
    return with(parts -> parts.level());
  }

  @Override
  public Spaces spaces() {
    return workspace().spaces;
  }

  @Override
  public DeviceKeyring keyring() {
    return with(parts -> parts.keyring);
  }

  @Override
  public Documents documents() {
    return with(parts -> parts.documents);
  }

  @Override
  public VerifiedStore verifiedStore() {
    return with(parts -> parts.verifiedStore);
  }

  @Override
  public Outbox outbox() {
    return with(parts -> parts.outbox);
  }

  @Override
  public Following following() {
    return with(parts -> parts.following);
  }

  @Override
  public RevocationStore revocations() {
    return with(parts -> parts.revocations);
  }

  @Override
  public Removals removals() {
    return with(parts -> parts.revokedMembers);
  }

  @Override
  public StatusWriter ownStatus() {
    return new StatusWriter(workspace(), folder, workspace().standing()::changesBesideOutbox);
  }

  @Override
  public Signer signer() {
    return identity.signer();
  }

  @Override
  public byte[] credential() {
    return with(parts -> new Credentials(parts).best().encode());
  }

  @Override
  public ClusterMap map() {
    return with(parts -> cluster.map());
  }

  @Override
  public @Nullable ClusterMap mapForProofs() {
    return cluster.forDates();
  }

  @Override
  public void adopt(ClusterMap other) {
    cluster.adopt(other);
  }

  /** Zero, as for a disk of unknown size, sets no limit. */
  public void setDefaultAttachmentBudget(long bytes) {
    defaultAttachmentBudget = bytes > 0 ? bytes : Long.MAX_VALUE;
  }

  /** See {@link org.blindrelay.sync.attachments.AttachmentCache#setSpareDisk}. */
  public void setSpareDisk(LongSupplier bytes) {
    spareDisk = bytes;
  }

  /** See {@link FolderCopy}. An earlier release's store is not written to before its next sync. */
  public void setFolder(Hash name, boolean isNew) {
    run(
        () -> {
          folder.runsIn(name);
          if (isNew) {
            folder.noteFirstFolder();
          }
        });
  }

  /** See {@link FolderCopy#runsInCopy}. */
  public void setFolderIsCopy() {
    run(folder::runsInCopy);
  }

  /** Gives changes their time from now on. Nothing else reads it. */
  public void setClock(Supplier<Instant> source) {
    clock = source;
    folder.openedAt(source.get());
  }

  private @Nullable Instant now() {
    Supplier<Instant> source = clock;
    return source == null ? null : source.get();
  }

  /** For a simulation. As under an administrator with 0.5.0, no device then leaves a status. */
  public void makeNoStatusKey() {
    makesStatusKeys = false;
  }

  public void setPlatform(@Nullable Platform now) {
    platform = now;
  }

  @Override
  public @Nullable Platform platform() {
    return platform;
  }

  @Override
  public Random random() {
    return random;
  }

  @Override
  public boolean hasUnsealed() {
    return with(parts -> parts.documents.unsealedChanges() > 0);
  }

  @Override
  public @Nullable Hash lastOwnBundle(Hash space) {
    return workspace().documents.lastOwnBundle(space);
  }

  @Override
  public void seal(Predicate<Hash> spaces) {
    run(
        () -> {
          workspace().documents.seal(spaces);
          Documents documents = workspace().documents;
          new EarlierDownloads(documents.shared, documents::references)
              .count(documents.previews, workspace().coverage);
          workspace().directory.share();
          workspace().spaces.catchUp(); // A grant may need further records for its keys.
        });
  }

  @Override
  public void afterDownload() {
    run(
        () -> {
          workspace().logMending().run();
          workspace().erasing.run();
          following().ahead().retire(following().coverage());
          workspace().spaces.catchUp();
          workspace().knownKeys.save();
        });
  }

  @Override
  public boolean caughtUp(Hash space) {
    return with(
        parts -> {
          folder.caughtUp(space);
          boolean upgraded = Upgrades.publishIfDue(parts, space);
          boolean mended = LostWork.mend(parts, space);
          boolean renewed =
              makesStatusKeys
                  && space.equals(parts.organization.directory())
                  && ownStatus().renewKey();
          boolean closed = parts.membership(space).closeDemotions();
          Optional.ofNullable(parts.keyring.laterContext(space)).ifPresent(folder::caughtUpUnder);
          return Approvals.renew(parts, space) || closed || upgraded || mended || renewed;
        });
  }

  @Override
  public boolean caughtUpOnAccess(Hash space) {
    return with(parts -> LostWork.mend(parts, space));
  }

  @Override
  public boolean mayLackOwnChanges(Hash space) {
    return transact(() -> folder.ifBehindIn(space) != null);
  }

  @Override
  public void readEveryReplica(Hash space) {
    run(() -> folder.readEveryReplica(space));
  }

  @Override
  public boolean replaceSheets(Hash space, Hash record) {
    return with(
        parts -> new KeyRepairs(parts, parts.verifiedStore.access(space)).sendToAll(record));
  }

  @Override
  public Predicate<Hash> shownAttachments(Hash space, Topic document) {
    return with(parts -> parts.documents.shownAttachments(space, document));
  }

  @Override
  public List<Topic> alwaysNeeded(Hash space) {
    return with(parts -> parts.documents.alwaysNeeded(space));
  }

  @Override
  public List<String> missingKeys(Hash space) {
    return with(parts -> parts.standing().missingKeys(space));
  }

  @Override
  public String describe(Hash space) {
    if (space.equals(Notice.inboxOf(identity.id()))) {
      return "(this device's inbox)";
    }
    return with(
        parts -> {
          SpaceState state = parts.spaces.stored(space);
          if (space.equals(parts.organization.directory())) {
            return "the organization's directory";
          }
          return state == null ? space.brief() : state.label();
        });
  }

  /** Runs one transaction on the device's parts. Throws if the device has not joined. */
  public <T> T with(Function<Workspace, T> work) {
    return transact(() -> work.apply(workspace()));
  }

  @Override
  public void run(Runnable work) {
    transact(
        () -> {
          work.run();
          return true;
        });
  }

  @Override
  public <T> T transact(Supplier<T> work) {
    return transactions.run(work);
  }

  @Override
  public DeviceLock lock() {
    return transactions.lock;
  }

  @Override
  public long unsyncedBytes() {
    return engine.unsyncedBytes();
  }

  /** Waits for the running transaction, refuses all later ones, and returns whether it was open. */
  public boolean close() {
    return transactions.close();
  }

  private void write(Batch batch) {
    run(() -> engine.write(batch));
  }

  /** The device's parts. Call it only inside a transaction. */
  public Workspace workspace() {
    if (workspace == null) {
      mayHaveStoredRelocation = true;
      unmendedWorkspace().mend();
    }
    if (mayHaveStoredRelocation) {
      followStoredRelocation();
    }
    return unmendedWorkspace();
  }

  /** For a salvage, whose store may be too damaged to be mended in the usual way. */
  public Workspace unmendedWorkspace() {
    if (workspace == null) {
      Organization organization = identity.organization();
      if (organization == null) {
        throw new BlindrelayException(
            "This device has not joined an organization. Have its request enrolled, then run"
                + " 'device join INVITE_FILE'.");
      }
      workspace = newWorkspace(organization);
    }
    return workspace;
  }

  private Workspace newWorkspace(Organization organization) {
    Workspace made =
        new Workspace(
            engine,
            identity,
            organization,
            random,
            this::now,
            bundleLimit,
            cluster::forDates,
            () -> reads,
            folder);
    made.revocations.onRelocation(this::followRelocation);
    made.outbox.cache().setDefaultBudget(() -> defaultAttachmentBudget);
    made.outbox.cache().setSpareDisk(() -> spareDisk.getAsLong());

    return made;
  }
}
