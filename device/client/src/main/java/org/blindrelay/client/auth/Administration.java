package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.auth.identity.Invite;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.store.Batch;

/** What administrators of the organization do: enrol and appoint devices. */
public final class Administration {
  private final AuthContext auth;
  private final Directory directory;

  public Administration(AuthContext auth) {
    this.auth = auth;
    this.directory = auth.directory;
  }

  public boolean isAdministrator() {
    return directory.isAdministrator();
  }

  /** Enrols all of the devices or none, and returns their invites. Enrolling again is harmless. */
  public List<String> enroll(List<EnrolmentRequest> requests) {
    Credential own = directory.requireAdministrator();
    Map<String, PublicKey> byName = new HashMap<>();
    Map<PublicKey, String> byId = new HashMap<>();
    Set<PublicKey> enteredHere = new HashSet<>();
    Batch batch = new Batch();
    for (EnrolmentRequest request : requests) {
      PublicKey id = request.keys().id();
      if (!byName.computeIfAbsent(request.name(), name -> id).equals(id)
          || !byId.computeIfAbsent(id, key -> request.name()).equals(request.name())) {
        throw new BlindrelayException(
            "Two of the requests share the name or the key of " + request.name() + ".");
      }
      if (isNew(request) || !isEnteredHere(id, enteredHere)) {
        directory.put(new DirectoryEntry(request.name(), request.keys(), null, false), batch);
      }
    }
    auth.engine.write(batch);
    String cluster = auth.identity.clusterJson();
    List<String> invites = new ArrayList<>();
    for (EnrolmentRequest request : requests) {
      Credential credential = issue(own, request.keys().id(), false);
      invites.add(
          new Invite(auth.organization, credential, cluster, auth.identity.foundingLevel())
              .toJson(auth.identity.signer()));
    }
    return invites;
  }

  /** A revocation keeps the devices that its target entered, so each enroller enters its own. */
  private boolean isEnteredHere(PublicKey device, Set<PublicKey> entered) {
    if (entered.add(auth.identity.id())) {
      directory.enteredBy(auth.identity.id()).forEach(entry -> entered.add(entry.keys().id()));
    }
    return entered.contains(device);
  }

  boolean isNew(EnrolmentRequest request) {
    String name = request.name();
    DirectoryEntry known = directory.get(request.keys().id());
    if (known != null ? known.revoked() : auth.revocations.list().isRevoked(request.keys().id())) {
      throw revoked(name);
    } else if (known != null
        && !(known.name().equals(name) && known.keys().equals(request.keys()))) {
      throw new BlindrelayException("That device is already enrolled, as " + known.name() + ".");
    } else if (known == null
        && (name.equals(Founding.RECOVERY_NAME)
            || directory.named(name).stream().anyMatch(entry -> !entry.revoked()))) {
      throw new BlindrelayException(
          "Another device is already called "
              + name
              + ". Revoke that one first, or make a request with another name.");
    }
    return known == null;
  }

  /** Makes a device an administrator of the organization, and of the spaces administered here. */
  public int promote(String name) {
    Credential own = directory.requireAdministrator();
    DirectoryEntry entry = active(name);
    if (!directory.isAppointed(entry.keys().id())) {
      Credential appointment = issue(own, entry.keys().id(), true);
      DirectoryEntry appointed = new DirectoryEntry(entry.name(), entry.keys(), appointment, false);
      auth.engine.write(directory.put(appointed, new Batch()));
    }
    List<Hash> spaces = administeredSpaces();
    auth.membership(auth.organization.directory()).grant(List.of(entry.as(Role.ADMIN)));
    spaces.forEach(space -> auth.membership(space).grantOwn(entry.as(Role.ADMIN)));
    return spaces.size();
  }

  /**
   * Only a revocation unmakes an administrator, so any that a removal alone keeps out of the
   * directory is granted it again. One that was reinstated waits to be promoted.
   */
  void readmitAdministrators() {
    Hash space = auth.organization.directory();
    SpaceAccess access = auth.verifiedStore.access(space);
    List<Grantee> out = directory.administrators();
    out.removeIf(
        each ->
            access.isMember(each.keys().id()) || auth.trust.withholdsKeysFrom(each.keys().id()));
    auth.membership(space).grant(out);
  }

  /** Every enrolled device, in order of name. */
  public List<EnrolledDevice> devices() {
    directory.requireAdministrator();
    return views(directory.all(), List.of());
  }

  /** The same, with those that are shut out. */
  public List<EnrolledDevice> fleet() {
    directory.requireAdministrator();
    return views(directory.all(), directory.shutOutEntries().values());
  }

  private List<EnrolledDevice> views(
      List<DirectoryEntry> enrolled, Collection<DirectoryEntry> shutOut) {
    Function<PublicKey, String> owners = auth.staffing.owners();
    return Stream.concat(
            enrolled.stream().map(entry -> entry.view(owners.apply(entry.keys().id()), false)),
            shutOut.stream().map(entry -> entry.view(owners.apply(entry.keys().id()), true)))
        .sorted(Comparator.comparing(EnrolledDevice::name))
        .collect(toList());
  }

  public EnrolledDevice device(String name) {
    directory.requireAdministrator();
    DirectoryEntry entry = active(name);
    return entry.view(auth.staffing.owners().apply(entry.keys().id()), false);
  }

  /** That of the request by which a device was enrolled. */
  public String fingerprint(String name) {
    directory.requireAdministrator();
    DirectoryEntry entry = active(name);
    return new EnrolmentRequest(entry.name(), entry.keys()).fingerprint();
  }

  public boolean holdsRecoveryKey() {
    return auth.identity.recoveryKey() != null;
  }

  /** The recovery file's text. */
  public String exportRecoveryKey() {
    return recoveryKit().toJson();
  }

  /** The same, locked. */
  public String exportRecoveryKey(KeyLock lock) {
    return recoveryKit().toLockedJson(lock, auth.random);
  }

  private RecoveryKit recoveryKit() {
    ContentKey key = auth.identity.recoveryKey();
    if (key == null) {
      throw new BlindrelayException(
          "The recovery key is not on this device. It is in the file that 'org create' or an earlier"
              + " 'recovery export' wrote.");
    }
    return new RecoveryKit(
        key, auth.organization, auth.identity.clusterJson(), auth.identity.foundingLevel());
  }

  public void forgetRecoveryKey() {
    auth.engine.write(Identity.putRecoveryKey(new Batch(), null));
    auth.engine.shrink(); // Until then the old page lies in the file beside its log.
  }

  /** The enrolled device with that name. Throws if there is none, or if it is revoked. */
  DirectoryEntry active(String name) {
    DirectoryEntry entry = directory.find(name);
    if (entry == null) {
      throw notEnrolled(name);
    } else if (entry.revoked()) {
      throw revoked(entry.name());
    }
    return entry;
  }

  static BlindrelayException notEnrolled(String name) {
    return new BlindrelayException(
        "No device called "
            + name
            + " is enrolled. Enrol it with 'device enroll', or sync if another administrator did.");
  }

  private static BlindrelayException revoked(String name) {
    return new BlindrelayException(
        name
            + " was revoked. Make a new request in another directory, and enrol that. Keep the old one if it has unsent work.");
  }

  private Credential issue(Credential own, PublicKey device, boolean administrator) {
    PublicKey root = auth.organization.recovery().id();
    return own.issue(auth.identity.signer(), root, device, administrator);
  }

  /** One sentence for each space that this device cannot administer, be it here or not. */
  public List<String> spacesOutOfReach() {
    return Stream.concat(
            auth.spaces.all().stream()
                .filter(state -> !isAdministered(state))
                .map(Administration::whyOutOfReach),
            new SpaceList(auth).gaps().stream())
        .collect(toList());
  }

  private static String whyOutOfReach(SpaceState state) {
    if (!Spaces.isListed(state)) {
      return "this device has neither a grant nor a key of the space "
          + state.label()
          + ". If its download broke off, sync and run this again.";
    } else if (state.role() == Role.ADMIN) {
      return "this device has no key of the space "
          + state.label()
          + " yet. Sync, and run this again.";
    }
    return "this device does not administer " + state.label() + ".";
  }

  static boolean isAdministered(SpaceState state) {
    return state.role() == Role.ADMIN && !state.name().isEmpty();
  }

  public List<Hash> administeredSpaces() {
    return auth.spaces.list().stream()
        .filter(Administration::isAdministered)
        .map(SpaceState::id)
        .collect(toList());
  }
}
