package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.auth.Administration;
import org.blindrelay.client.auth.LevelRaiser;
import org.blindrelay.client.auth.RecoveryFile;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.identity.Invite;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.names.Fingerprint;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.status.StatusReader;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.sync.link.NodeLevels;
import org.jspecify.annotations.Nullable;

/** The organization as one device sees it. Most of this is for its administrators. Thread-safe. */
public final class OrganizationView {
  private final Core core;
  private final BooleanSupplier syncFirst;
  private final Supplier<Syncer> syncer;

  OrganizationView(Core core, BooleanSupplier syncFirst, Supplier<Syncer> syncer) {
    this.syncer = syncer;
    this.syncFirst = syncFirst;
    this.core = core;
  }

  /** Who asks to be enrolled, and the fingerprint to compare with the one that it shows. */
  public record Request(String name, String fingerprint) {}

  /** Checks and reads an enrolment request. */
  public static Request readRequest(String requestJson) {
    EnrolmentRequest request = EnrolmentRequest.fromJson(requestJson);
    return new Request(request.name(), request.fingerprint());
  }

  /** Whether two fingerprints are the same but for case, spaces and hyphens. */
  public static boolean sameFingerprint(String one, String other) {
    return one.replaceAll("[-\\s]", "").equalsIgnoreCase(other.replaceAll("[-\\s]", ""));
  }

  /**
   * Checks an invite, and returns a fingerprint of all of it, the cluster included. Compare it with
   * the one that the administrator gets from the same call.
   */
  public static String fingerprintOfInvite(String inviteJson) {
    return Invite.fromJson(inviteJson).fingerprint();
  }

  /** The name that it was created with. */
  public String name() {
    return core.organization().name();
  }

  /** The same on every device of the organization. */
  public String fingerprint() {
    return Fingerprint.of(core.organization());
  }

  /** What its devices may write, as far as this one has heard. */
  public FormatLevel level() {
    return core.level();
  }

  /** Syncs briefly, asks every node, and says what raising the level to that one would stop. */
  public LevelPlan planLevel(FormatLevel to) {
    // If it fails, the nodes' answers show what that left out.
    boolean unused = syncFirst.getAsBoolean();
    FormatLevel from = core.with(parts -> new LevelRaiser(parts).check(to));
    if (from == to) {
      return new LevelPlan(from, to, List.of(), List.of(), List.of());
    }
    List<String> stops = stopsOf(to);
    if (!hasCluster()) {
      return new LevelPlan(from, to, stops, List.of(), List.of());
    }
    NodeLevels nodes = syncer.get().askNodes(to);
    return new LevelPlan(from, to, stops, nodes.behind(), nodes.unknown());
  }

  private List<String> stopsOf(FormatLevel to) {
    FleetList behind = readStatuses(List.of()).before(to.toString());
    return core.with(parts -> new LevelRaiser(parts).stops(to, behind));
  }

  private boolean hasCluster() {
    return core.transact(() -> !core.identity().clusterJson().isEmpty());
  }

  /**
   * Raises the level for good. Other devices hear of it as they hear of a revocation, so sync next.
   * Throws if a node is behind.
   *
   * @param force whether to go on though some nodes could not be asked
   */
  public void raiseLevel(LevelPlan plan, boolean force) {
    core.run(() -> new LevelRaiser(core.workspace()).raise(plan, force));
  }

  /** Whether this device may enrol, appoint and revoke devices, and found spaces. */
  public boolean isAdministrator() {
    return administer(Administration::isAdministrator);
  }

  /**
   * Whether this device knows that it was revoked, or that its enrolment went with its enroller.
   */
  public boolean isShutOut() {
    return core.with(parts -> parts.revoker().isShutOut());
  }

  /** Every enrolled device, in order of name. */
  public List<EnrolledDevice> devices() {
    return administer(Administration::devices);
  }

  /** The same devices as {@link #fleet}, with neither a sync nor statuses. */
  public FleetList fleetOffline() {
    return new FleetList(
        administer(Administration::fleet).stream()
            .map(one -> FleetDevice.of(one, null))
            .collect(toList()),
        List.of());
  }

  /** Syncs briefly, and reads from the nodes what each enrolled device last said of itself. */
  public FleetList fleet() {
    return readStatuses(
        syncFirst.getAsBoolean()
            ? List.of()
            : List.of(
                "This device could not sync, so it may not know of every device, revocation and"
                    + " erasure."));
  }

  private FleetList readStatuses(List<String> earlierGaps) {
    StatusReader reader = core.with(StatusReader::new);
    if (!hasCluster()) {
      return reader.read(List.of(), earlierGaps);
    }
    return reader.read(syncer.get().readStatuses(reader.deviceCount()), earlierGaps);
  }

  /**
   * What moves it to another host.
   *
   * @param fileLock what opens the recovery file, if that is locked
   */
  public Hosting hosting(String recoveryJson, @Nullable Unlock fileLock) {
    String kit = RecoveryKit.unlocked(recoveryJson, fileLock == null ? null : fileLock.lock);
    return new Hosting(core, syncFirst, syncer, RecoveryKit.fromJson(kit));
  }

  /** What this device can prove against its hosts. */
  public HostLosses losses() {
    return new HostLosses(core);
  }

  /** Its people and teams. */
  public People people() {
    return new People(core, syncFirst);
  }

  /** Its forms for all spaces. Only for administrators. */
  public StandardForms forms() {
    return new StandardForms(core);
  }

  /** The enrolled device with that name. Throws if there is none, or if it is revoked. */
  public EnrolledDevice device(String name) {
    return administer(administration -> administration.device(name));
  }

  /** The fingerprint of the request by which that device was enrolled. */
  public String fingerprintOf(String deviceName) {
    return administer(administration -> administration.fingerprint(deviceName));
  }

  /** Enrols all of the devices or none, and returns their invites in the same order. */
  public List<String> enroll(List<String> requestJsons) {
    List<EnrolmentRequest> requests =
        requestJsons.stream().map(EnrolmentRequest::fromJson).collect(toList());
    return administer(administration -> administration.enroll(requests));
  }

  /**
   * Makes an enrolled device an administrator of the organization, and of every space that this
   * device administers. Returns the number of those spaces.
   */
  public int promote(String deviceName) {
    return administer(administration -> administration.promote(deviceName));
  }

  /**
   * Shuts a device out for good. Once that is saved, no server and no informed shipmate deals with
   * it, and administrators remove it from each space as they sync, keeping all its saved work. Sync
   * first if it is an administrator: only those of its enrolments and spaces that are known here
   * stay in good standing. Returns the names of the spaces that this device will remove it from.
   *
   * @param deviceName as {@code name~id} if any other device has that name, revoked or not
   * @param erase whether to ask the device to erase its spaces, unless they have unsent work
   */
  public List<String> revoke(String deviceName, boolean erase) {
    return revoke(deviceName, erase ? Erase.UNLESS_UNSENT : Erase.NO);
  }

  /** The same, with the choice of erasing unsent work too, which only the recovery key has. */
  public List<String> revoke(String deviceName, Erase erase) {
    return core.with(parts -> parts.revoker().revoke(deviceName, erase));
  }

  /**
   * Whether a device could have removed or revoked others. Revoking it loses any such decision that
   * it has not sent.
   */
  public boolean administered(String deviceName) {
    return core.with(parts -> parts.revoker().administered(deviceName));
  }

  /** What a device's revocation leaves open, in sentences for whoever made it. Mostly nothing. */
  public List<String> risksOfRevoked(String deviceName) {
    List<String> risks = new ArrayList<>(recoveryKeyRisks(deviceName));
    if (administered(deviceName)) {
      risks.add(
          ("any removal or revocation that " + deviceName + " made at sea, and has not sent, is")
              + " lost. Ask its user, and repeat it.");
    }
    for (String appointee : appointedBy(deviceName)) {
      risks.add(appointee + " was promoted by " + deviceName + ", and is still an administrator.");
    }
    return risks;
  }

  /** The other administrators whom a device appointed. Revoking it leaves them in place. */
  public List<String> appointedBy(String deviceName) {
    return core.with(parts -> parts.revoker().appointedBy(deviceName));
  }

  /**
   * Undoes a device's revocation, which only the recovery key can. It must then be promoted, or
   * added to its spaces, again.
   */
  public void reinstate(String deviceName) {
    core.run(() -> core.workspace().revoker().reinstate(deviceName));
  }

  /**
   * Lets the mirror with this key copy all that the cluster holds, none of which it can read.
   * Returns its admission, which lasts until the mirror is withdrawn or this device is revoked.
   */
  public String admitMirror(PublicKey key) {
    return core.with(parts -> parts.revoker().admitMirror(key));
  }

  /** Shuts a mirror out for good, once this device has synced. It keeps what it has. */
  public void withdrawMirror(PublicKey key) {
    core.run(() -> core.workspace().revoker().withdrawMirror(key));
  }

  /** Lets members write in a space that a revoked administrator founded, and that was not kept. */
  public void vouchForSpace(Hash space) {
    core.run(() -> core.workspace().revoker().vouchForSpace(space));
  }

  /** Dismisses revocations of a device whose authors had been revoked before they arrived. */
  public void vouchForDevice(String deviceName) {
    core.run(() -> core.workspace().revoker().vouchForDevice(deviceName));
  }

  /** The same for every device, and for any further such revocations by the same authors. */
  public void vouchForAllDevices() {
    core.run(() -> core.workspace().revoker().vouchForAllDevices());
  }

  /**
   * One sentence for each space on this device that {@link #promote} leaves as it is: this device
   * does not administer it, or its download has not yet brought the grant or a key.
   */
  public List<String> spacesOutOfReach() {
    return administer(Administration::spacesOutOfReach);
  }

  /** Whether the recovery key is still on this device, where a thief could find it. */
  public boolean holdsRecoveryKey() {
    return administer(Administration::holdsRecoveryKey);
  }

  /** What revoking that device cannot close, if it may hold the recovery key. Mostly nothing. */
  public List<String> recoveryKeyRisks(String deviceName) {
    return core.with(parts -> RecoveryFile.risks(parts, deviceName));
  }

  /**
   * The secret file for {@link Device#recover}. Whoever has it can read and administer every space.
   * Store it offline, then call {@link #forgetRecoveryKey}.
   */
  public String exportRecoveryKey() {
    return administer(Administration::exportRecoveryKey);
  }

  /** The same, locked. Nothing stores the code, so show it to the user. */
  public String exportRecoveryKey(RecoveryCode code) {
    return administer(administration -> administration.exportRecoveryKey(code.unlock().lock));
  }

  /** Deletes the recovery key from this device, for good. */
  public void forgetRecoveryKey() {
    core.run(() -> core.workspace().administration().forgetRecoveryKey());
  }

  private <T> T administer(Function<Administration, T> work) {
    return core.with(parts -> work.apply(parts.administration()));
  }
}
