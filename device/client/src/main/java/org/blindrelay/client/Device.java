package org.blindrelay.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.auth.LevelRaiser;
import org.blindrelay.client.auth.RecoveryFile;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.coverage.Attachments;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.BesideHistory;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.LeftOut;
import org.blindrelay.client.runtime.SnapshotWorker;
import org.blindrelay.client.salvage.Salvage;
import org.blindrelay.client.storage.DeviceHome;
import org.blindrelay.client.sync.CrewLinks;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Link;
import org.blindrelay.store.Engine;
import org.blindrelay.transport.PeerListener;
import org.blindrelay.transport.TlsDialer;
import org.jspecify.annotations.Nullable;

/**
 * One device: its keys, its encrypted store and its spaces. Thread-safe. While it is open, no other
 * process can open its directory.
 *
 * <pre>{@code
 * try (Device tablet = Device.open(home, Unlock.passphrase(words), DeviceOptions.defaults())) {
 *   tablet.space("aurora").document("survey-2027").put("{\"hull\": \"sound\"}");
 *   boolean saved = tablet.sync(SyncOptions.defaults()).upToDate();
 * }
 * }</pre>
 *
 * <p>Every refusal is a {@link BlindrelayException} whose message is meant for the user.
 */
public final class Device implements AutoCloseable {
  private static final int DISK_FRACTION_FOR_ATTACHMENTS = 4;

  private final DeviceHome home;
  private final Core core;

  private final DeviceOptions options;
  private final SnapshotWorker snapshotWorker;
  private final Queries queries;
  private final Presence presence;

  private Device(DeviceHome home, Core core, DeviceOptions options) {
    this.home = home;
    this.core = core;
    this.options = options;
    core.setPlatform(options.platform);
    core.setDefaultAttachmentBudget(home.diskBytes() / DISK_FRACTION_FOR_ATTACHMENTS);
    core.setSpareDisk(home::spareBytes);
    core.setClock(Instant::now);
    core.setFolder(home.name(), home.mayBeNew());
    if (home.isCopyOfEarlierRelease()) {
      core.setFolderIsCopy();
    }
    this.snapshotWorker = new SnapshotWorker(core, this::syncer);
    core.syncActivity().historyListeners.add(new BesideHistory(core, this::syncer)::start);
    this.queries = new Queries(core);
    core.syncActivity().historyListeners.add(queries::indexHistories);
    this.presence = new Presence(core, snapshotWorker, this::syncer);
  }

  /**
   * Creates an organization in a new directory. The device, "admin", is its first administrator.
   *
   * @param recoveryFile a new file, to be kept offline, that gets the only copy of the recovery key
   * @param code locks that file. Nothing stores it, so show it to the user.
   */
  public static Device createOrganization(
      Path home,
      Unlock unlock,
      String name,
      Path recoveryFile,
      RecoveryCode code,
      DeviceOptions options) {
    RecoveryFile keeper =
        new RecoveryFile(recoveryFile, home, code.unlock().lock, new SecureRandom());
    return found(home, unlock, name, keeper, options);
  }

  private static Device found(
      Path home, Unlock unlock, String name, RecoveryKit.Keeper keeper, DeviceOptions options) {
    String checked = Names.checked("organization", name);
    return start(
        home,
        unlock,
        options,
        true,
        (engine, random) ->
            Core.createOrganization(
                engine, random, options.bundleLimit, checked, keeper, options.foundingLevel));
  }

  /**
   * Creates a device in a new directory, or opens the one of that name in it. Hand its {@link
   * #enrolmentRequest} to an administrator.
   */
  public static Device request(Path home, Unlock unlock, String deviceName, DeviceOptions options) {
    String checked = Names.checked("device", deviceName);
    return start(
        home,
        unlock,
        options,
        true,
        (engine, random) -> Core.request(engine, random, options.bundleLimit, checked));
  }

  /**
   * Creates, in a new directory, a device that acts as the organization's recovery key. After a
   * sync it administers every space. Delete the directory once it has done its job.
   *
   * @param unlock locks the new device
   * @param fileLock opens the recovery file: its {@link RecoveryCode#unlock code}, or the
   *     passphrase of one from before 0.6.0. It may be null if the file has no lock.
   */
  public static Device recover(
      Path home,
      Unlock unlock,
      String recoveryJson,
      @Nullable Unlock fileLock,
      DeviceOptions options) {
    String kit = RecoveryKit.unlocked(recoveryJson, fileLock == null ? null : fileLock.lock);
    return start(
        home,
        unlock,
        options,
        true,
        (engine, random) -> Core.recover(engine, random, options.bundleLimit, kit));
  }

  /** The same for a file that has no lock, or the same passphrase as the new device. */
  public static Device recover(
      Path home, Unlock unlock, String recoveryJson, DeviceOptions options) {
    return recover(home, unlock, recoveryJson, unlock, options);
  }

  /**
   * Opens a device. It reads no document, unless it has to finish a freeing or a change of
   * passphrase that was cut off, or to mend damage.
   */
  public static Device open(Path home, Unlock unlock, DeviceOptions options) {
    return start(home, unlock, options, false, opening(options));
  }

  /**
   * Gets a closed device going again after some of its rows or its unsent work have rotted, and
   * keeps all that can still be read. It reads every such row and every bundle. On a sound device
   * it changes nothing.
   */
  public static SalvageReport salvage(Path home, Unlock unlock, DeviceOptions options) {
    return DeviceHome.salvage(
        home, unlock.lock, mode(options, false), new SecureRandom(), Salvage::run);
  }

  private static DeviceHome.Mode mode(DeviceOptions options, boolean create) {
    return new DeviceHome.Mode(create, options.fsync, options.lockWait, options.platform);
  }

  private static BiFunction<Engine, Random, Core> opening(DeviceOptions options) {
    return (engine, random) -> Core.open(engine, random, options.bundleLimit);
  }

  private static Device start(
      Path directory,
      Unlock unlock,
      DeviceOptions options,
      boolean create,
      BiFunction<Engine, Random, Core> load) {
    Random random = new SecureRandom();

    return load(
        DeviceHome.open(directory, unlock.lock, mode(options, create), random),
        options,
        random,
        load);
  }

  private static Device load(
      DeviceHome home,
      DeviceOptions options,
      Random random,
      BiFunction<Engine, Random, Core> load) {
    try {
      return new Device(home, load.apply(home.engine(), random), options);
    } catch (RuntimeException | Error e) {
      home.close();
      throw e;
    }
  }

  /** The key that signs this device's changes. */
  public PublicKey id() {
    return core.identity().id();
  }

  /** What the organization calls this device. */
  public String name() {
    return core.identity().name();
  }

  /**
   * Locks the device anew, and encrypts its whole store under a new key, in time that grows with
   * the store. Earlier copies of its directory still open in the old way.
   */
  public void changeUnlock(Unlock unlock) {
    core.run(() -> home.relock(unlock.lock, core.random()));
  }

  /** The public file that an administrator needs to enrol this device. */
  public String enrolmentRequest() {
    return core.enrolmentRequest();
  }

  /** As an administrator, enrols a device, and returns the invite for it to {@link #join} with. */
  public String enroll(String requestJson) {
    return core.enroll(requestJson);
  }

  /** Joins the organization that an invite names, and pins its cluster unless one is pinned. */
  public void join(String inviteJson) {
    core.join(inviteJson);
  }

  /** The other way to join: by the link of an invitation, with no files. */
  public OwnInvitation invitation() {
    return new OwnInvitation(core, this::syncer);
  }

  /** As an administrator, invites devices. */
  public Invitations invitations() {
    return new Invitations(core, this::syncer, this::sync);
  }

  /** Whether it belongs to an organization yet. */
  public boolean hasJoined() {
    return core.hasJoined();
  }

  /** The organization's name, fingerprint and directory. */
  public OrganizationView organization() {
    return new OrganizationView(core, presence::trySync, this::syncer);
  }

  /** The organization's public file, as its host needs it. */
  public String organizationJson() {
    return core.organization().toJson();
  }

  /**
   * The same for those who {@linkplain IssuedReport#disownedBy verify its reports}. It names the
   * revoked devices, and those of their grants and seals that count here, so sync first.
   *
   * @param gaps is told of each space or document whose seals it may lack
   */
  public PublicFile publicFile(Consumer<String> gaps) {
    return new UpheldWork(core, gaps).in(organization(), spaces());
  }

  /** Pins the cluster that this file describes. Later invites carry it. */
  public void connect(String clusterJson) {
    core.connect(clusterJson);
  }

  /** As an administrator of the organization, founds a space. */
  public Space createSpace(String name) {
    return core.with(
        parts -> handleOf(requireNonNull(parts.spaces().current(core.createSpace(name)))));
  }

  /** The space with that name. Throws if this device has none. */
  public Space space(String name) {
    return core.with(parts -> handleOf(parts.spaces().find(name)));
  }

  /** Whether this device has a space with that name. */
  public boolean hasSpace(String name) {
    return core.with(parts -> parts.spaces().lookUp(name) != null);
  }

  /**
   * The spaces on this device, in order of name. One whose first download has not yet brought this
   * device's grant is left out. One whose key is missing is listed, and throws when it is read.
   */
  public List<Space> spaces() {
    return core.with(parts -> parts.spaces().list().stream().map(this::handleOf).collect(toList()));
  }

  private Space handleOf(SpaceState state) {
    Supplier<String> name = core.workspace().spaces().watchLabel(state);
    return new Space(core, queries, state.id(), name, presence);
  }

  /** One set of indexes, and one feed, over the documents of all those spaces. */
  public AllSpaces allSpaces() {
    return new AllSpaces(queries);
  }

  /** Syncs with the cluster until this device is up to date or the time is up. */
  public SyncResult sync(SyncOptions syncOptions) {
    SyncResult result = presence.sync(syncOptions);
    if (result.currentAsOf() != null) {
      queries.finishHistories();
    }
    return result;
  }

  /**
   * Says whether bytes cost money now. While they do, syncs with the cluster leave others'
   * attachments there, and all but the newest documents of a long history. The first complete sync
   * afterwards downloads those that fit. It starts as false.
   */
  public void setMetered(boolean metered) {
    core.run(() -> core.following().coverage().setMetered(metered));
  }

  /** See {@link #setMetered}. */
  public boolean isMetered() {
    return core.transact(() -> core.following().coverage().isMetered());
  }

  /**
   * Downloads an attachment that syncs have left on the cluster, or evicted, and its preview. A new
   * call resumes it.
   */
  public void fetchAttachment(
      String spaceName, String documentName, String attachmentName, SyncOptions syncOptions) {
    TimeLimit limit = new TimeLimit(syncOptions.timeout());
    Hash space = core.spaceId(spaceName);
    Attachment file = core.documents().attachment(core, space, documentName, attachmentName);
    fetchFile(spaceName, documentName, attachmentName, file, limit);
  }

  private void fetchFile(
      String spaceName, String documentName, String name, Attachment file, TimeLimit limit) {
    file.withItsPreview()
        .forEach(each -> fetchParts(spaceName, documentName, name, each.content().roots(), limit));
  }

  private void fetchParts(
      String spaceName,
      String documentName,
      String attachmentName,
      List<Hash> roots,
      TimeLimit limit) {
    Hash space = core.spaceId(spaceName);
    Topic document = core.documents().topicOf(core, space, documentName);
    Attachments download = new Attachments(core, syncer()::lookUp, limit);
    try {
      download.fetch(space, document, roots);
    } catch (FormatException e) {
      boolean isUnsent =
          space(spaceName).document(documentName).attachmentInfo().stream()
              .anyMatch(
                  file ->
                      file.name().equals(attachmentName)
                          && file.status() != AttachmentInfo.Status.SAVED);
      String cause = (isUnsent ? "its author may not have sent it yet: " : "") + e.getMessage();
      throw new BlindrelayException(
          "could not download the attachment: " + cause + "; try again later", e);
    } finally {
      core.run(() -> core.workspace().afterFetch(space, document, roots));
    }
  }

  /**
   * Downloads the attachments of a signed version that are not here, even if they were replaced.
   */
  public void fetchSigned(
      String spaceName, String documentName, Hash signOff, SyncOptions syncOptions) {
    fetchSigned(spaceName, documentName, signOff, false, syncOptions);
  }

  /** The same for the previews and small files that the customer's copy has. */
  public void fetchCopy(
      String spaceName, String documentName, Hash signOff, SyncOptions syncOptions) {
    fetchSigned(spaceName, documentName, signOff, true, syncOptions);
  }

  private void fetchSigned(
      String spaceName,
      String documentName,
      Hash signOff,
      boolean ofCopy,
      SyncOptions syncOptions) {
    TimeLimit limit = new TimeLimit(syncOptions.timeout());
    core.documents()
        .signedFiles(core, core.spaceId(spaceName), documentName, signOff, ofCopy)
        .forEach((name, file) -> fetchFile(spaceName, documentName, name, file, limit));
  }

  /** The spaces with long histories that are still to come, in order of name. Usually none. */
  public List<HistoryProgress> historyProgress() {
    return hasJoined() ? core.transact(() -> LeftOut.histories(core)) : List.of();
  }

  /** How many attachments are still to be sent or fetched, and how much room they take. */
  public AttachmentProgress attachmentProgress() {
    return core.with(parts -> parts.standing().attachments());
  }

  /**
   * Sets how many bytes of attachments this device keeps. The next complete sync evicts saved ones
   * beyond that. Unsaved and pinned ones always stay. Null stands for the default, a quarter of the
   * disk.
   */
  public void setAttachmentBudget(@Nullable Long bytes) {
    if (bytes != null && bytes < 0) {
      throw new BlindrelayException("A budget cannot be negative.");
    }
    core.run(() -> core.outbox().cache().setBudget(bytes));
  }

  /**
   * Evicts saved attachments beyond the budget now, on the word of the last complete sync. If the
   * cluster has since been restored without one, this may delete its last copy.
   */
  public void evictAttachmentsWithoutSync() {
    core.run(() -> core.outbox().cache().trim());
  }

  /**
   * Stays connected until the result or the device is closed. Others' changes are stored as they
   * reach the cluster, and {@link #sync} uses the open connection. It reconnects by itself.
   */
  public Subscription subscribe(SyncListener listener) {
    return presence.subscribe(listener);
  }

  /**
   * Keeps this device in sync until the result or the device is closed. It takes the place of an
   * earlier background sync or subscription.
   */
  public BackgroundSync syncInBackground(BackgroundOptions backgroundOptions) {
    core.organization(); // Refuses now if the device has not joined.
    return presence.syncInBackground(backgroundOptions);
  }

  /**
   * Gets one document from the cluster without the rest of its space: a published snapshot and what
   * follows it, if the document is long. Such a one can be edited only after a sync.
   */
  public FetchResult fetch(String spaceName, String documentName, SyncOptions syncOptions) {
    return snapshotWorker.fetch(spaceName, documentName, syncOptions);
  }

  /** Exchanges changes with a device that {@linkplain #servePeers serves}. That saves nothing. */
  public PeerSyncResult syncWithPeer(String address, SyncOptions syncOptions) {
    Syncer nearby = new Syncer(core, new TlsDialer(options.sockets)); // No proxy lies between.
    PeerSyncResult result = nearby.syncWithPeer(address, syncOptions);
    snapshotWorker.resume();
    return result;
  }

  /** Syncs by file, with a shipmate or through a {@link Courier}. */
  public SyncFiles files() {
    return new SyncFiles(core, snapshotWorker::resume);
  }

  /** Lets other devices of the organization sync the spaces that they share with this one. */
  public PeerServer servePeers(InetSocketAddress address) {
    return listen(address, syncer()::acceptPeer);
  }

  /**
   * {@linkplain #servePeers Serves peers}, and keeps a link to each shipmate that does the same, so
   * that their syncs with the cluster share the ship's link. It takes the place of an earlier one.
   *
   * @param shipmates gives their addresses, as {@code host:port}. It is asked every second with the
   *     device locked, so it must return at once.
   */
  public Crew joinCrew(InetSocketAddress address, Supplier<List<String>> shipmates) {
    core.organization(); // Refuses now if the device has not joined.
    return presence.joinCrew(
        new CrewLinks(core, syncer(), new TlsDialer(options.sockets), address, shipmates));
  }

  /**
   * Closes this device and goes on serving peers from its directory, which is opened only while one
   * is connected. Between their visits other programs can use the device.
   */
  public PeerServer closeAndServePeers(InetSocketAddress address) {
    core.organization(); // Refuses now if the device has not joined.
    Random random = core.random();
    OnDemandPeers peers =
        new OnDemandPeers(() -> load(home.reopen(random), options, random, opening(options)));
    PeerServer server = listen(address, peers::accept);
    close();
    return server;
  }

  private static PeerServer listen(InetSocketAddress address, Supplier<Link.Listener> links) {
    PeerListener listener = PeerListener.start(address, links);
    return new PeerServer() {
      @Override
      public int port() {
        return listener.port();
      }

      @Override
      public void close() {
        listener.close();
      }
    };
  }

  /** What is unsaved or held here. It does not touch the network. */
  public DeviceStatus status() {
    DeviceStatus status = core.status();
    List<String> notices = new ArrayList<>(status.notices());
    notices.addAll(core.with(RecoveryFile::notices));
    notices.addAll(core.with(parts -> new LevelRaiser(parts).notices()));
    return new DeviceStatus(
        status.unackedChanges(),
        status.unackedItems(),
        status.spaces(),
        status.heldChanges(),
        status.hasLostAttachments(),
        notices);
  }

  /**
   * The spaces that are being indexed now, if that takes more than a moment. It waits for nothing,
   * so a screen can ask while another thread's query runs.
   */
  public List<IndexProgress> indexing() {
    return queries.progress();
  }

  /**
   * Runs several reads, with no edit or sync landing between them. The device is locked meanwhile,
   * so the function must return quickly. It must not edit, and a sync or fetch in it is refused.
   */
  public <T> T readTogether(Supplier<T> reads) {
    return core.transact(reads);
  }

  /**
   * A secret of 32 bytes for what an application keeps outside the store, such as drafts. It is
   * always the same on this device, also after a salvage, and tells nothing of its other keys.
   */
  public byte[] applicationKey() {
    return core.with(parts -> core.identity().applicationKey());
  }

  Core core() {
    return core;
  }

  /**
   * Waits for a running edit and for snapshot work, then frees the directory. Closing again does
   * nothing.
   */
  @Override
  public void close() {
    presence.leaveCrew();
    presence.close();
    queries.close();
    snapshotWorker.close();
    if (core.close()) {
      home.close();
    }
  }

  Syncer syncer() {
    return new Syncer(
        core, options.sockets == null ? TlsDialer.throughProxy() : new TlsDialer(options.sockets));
  }
}
