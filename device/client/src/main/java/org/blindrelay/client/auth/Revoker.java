package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Credential;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** Makes an administrator's entries in the revocation list. */
public final class Revoker {
  /** With the longest credential, a removal can still cite a revocation that keeps this many. */
  private static final int MAX_KEPT_IN_CITED = 64;

  private final AuthContext auth;
  private final Directory directory;
  private final PublicKey root;

  public Revoker(AuthContext auth) {
    this.auth = auth;
    this.directory = auth.directory;
    this.root = auth.organization.recovery().id();
  }

  /** Returns the names of the spaces that this device will remove it from, once it has synced. */
  public List<String> revoke(String name, Erase erase) {
    directory.requireAdministrator();
    return revoke(meant(name), erase);
  }

  List<String> revoke(PublicKey device, Erase erase) {
    if (erase == Erase.ALWAYS && !auth.identity.id().equals(root)) {
      throw new BlindrelayException(
          "Only the recovery key can have unsent work erased, so nothing was revoked. Revoke the"
              + " device without forcing that, and repeat this where 'recovery use' was run.");
    }
    if (device.equals(auth.identity.id())) {
      throw new BlindrelayException("A device cannot revoke itself. Ask another administrator.");
    }
    if (list().revocationsOf(device).stream().noneMatch(each -> isOwn(each, erase))) {
      Set<Hash> made = madeBy(device, true);
      List<Revoke> parts = Revoke.keeping(device, erase, made);
      if (made.size() > MAX_KEPT_IN_CITED) {
        parts.add(Revoke.brief(device));
      }
      publish(parts);
    }
    return auth.revokedMembers.removals().stream()
        .filter(due -> due.device().equals(device))
        .map(due -> auth.spaces.stored(due.space()))
        .map(state -> state == null ? "" : state.name())
        .filter(label -> !label.isEmpty())
        .sorted()
        .collect(toList());
  }

  /** Returns the text of the admission. */
  public String admitMirror(PublicKey key) {
    directory.requireAdministrator();
    PublicKey id = MirrorAdmission.idOf(key);
    if (list().isRevoked(id)) {
      throw new BlindrelayException("That mirror was withdrawn. Make another with 'mirror init'.");
    } else if (auth.identity.clusterJson().isEmpty()) {
      throw new BlindrelayException("A mirror needs a cluster. Pin one with 'org connect'.");
    }
    Credential credential =
        auth.identity.credential().issue(auth.identity.signer(), root, id, false);
    return new MirrorAdmission(auth.organization, credential, auth.identity.clusterJson()).toJson();
  }

  public void withdrawMirror(PublicKey key) {
    directory.requireAdministrator();
    PublicKey id = MirrorAdmission.idOf(key);
    if (!list().isRevoked(id)) {
      publish(Revoke.keeping(id, Erase.NO, Set.of()));
    }
  }

  /** The only device that has this name, revoked or not: a replacement may have the same. */
  private PublicKey meant(String reference) {
    List<PublicKey> namesakes = new Suspects(auth).named(Names.base(reference));
    directory.named(Names.base(reference)).forEach(entry -> namesakes.add(entry.keys().id()));
    if (namesakes.stream().noneMatch(device -> Names.fits(reference, device))) {
      directory.shutOutEntries().values().stream()
          .filter(entry -> entry.name().equals(Names.base(reference)))
          .forEach(entry -> namesakes.add(entry.keys().id()));
    }
    PublicKey device = Names.pick(reference, namesakes);
    if (device == null) {
      throw Administration.notEnrolled(reference);
    }
    return device;
  }

  public boolean isShutOut() {
    return list().shutOutBy(new Credentials(auth).best()) != null;
  }

  private boolean isOwn(RevocationEntry revocation, Erase erase) {
    return revocation.issuer().equals(auth.identity.id())
        && ((Revoke) revocation.content()).erase().compareTo(erase) >= 0;
  }

  /** Whether a device could have removed or revoked others. */
  public boolean administered(String name) {
    DirectoryEntry entry = directory.find(name);
    return entry != null
        && (entry.appointment() != null
            || auth.spaces.all().stream()
                .map(state -> auth.verifiedStore.access(state.id()))
                .anyMatch(access -> Recorder.everHad(access, entry.keys().id(), Role.ADMIN)));
  }

  /** The other administrators whom a device appointed. Its revocation leaves them in place. */
  public List<String> appointedBy(String name) {
    DirectoryEntry appointer = directory.find(name);
    PublicKey device = appointer == null ? null : appointer.keys().id();
    List<String> names = new ArrayList<>();
    for (Grantee each : directory.administrators()) {
      DirectoryEntry entry = directory.get(each.keys().id());
      Credential appointment = entry == null ? null : entry.appointment();
      if (appointment != null
          && appointment.issuer(root).equals(device)
          && !each.keys().id().equals(auth.identity.id())) {
        names.add(each.name());
      }
    }
    return names;
  }

  /** The devices that were revoked by a version that kept no list. */
  Set<PublicKey> unlisted() {
    Set<PublicKey> unlisted = new TreeSet<>(directory.revoked());
    unlisted.removeIf(
        device -> list().names(device) || device.equals(auth.identity.id()) || device.equals(root));
    return unlisted;
  }

  /**
   * Lists those, judges the {@link Suspects}, lets rightful administrators back in, and enters and
   * names the spaces.
   */
  void matchDirectory() {
    SpaceState state = auth.spaces.current(auth.organization.directory());
    if (directory.isAdministrator()
        && state != null
        && !state.lacksKeys()
        && !auth.verifiedStore.isAccessDamaged(state.id())) {
      List<Revoke> unlisted = new ArrayList<>();
      for (PublicKey device : unlisted()) {
        Set<Hash> made = madeBy(device, !wasRemovedAnywhere(device));
        unlisted.addAll(Revoke.keeping(device, erasureAsked(device), made));
      }
      publish(unlisted);
      if (directory.isAdministrator()) {
        publish(new Suspects(auth).verdicts());
        auth.administration.readmitAdministrators();
        new SpaceList(auth).update();
        new Namesakes(auth).settle();
      }
    }
  }

  /**
   * Version 0.1.0 removed a device from its spaces as it revoked it. If that was not done, the note
   * is of version 0.2.0, and has overtaken an entry that keeps the device's spaces.
   */
  private boolean wasRemovedAnywhere(PublicKey device) {
    return auth.spaces.all().stream()
        .filter(SpaceState::hasRemovals)
        .map(state -> auth.verifiedStore.access(state.id()))
        .anyMatch(
            access -> !access.rights().allGrants(device).isEmpty() && !access.isMember(device));
  }

  /** Such a device can no longer read the removal that asks it to erase. */
  private Erase erasureAsked(PublicKey device) {
    return auth.spaces.all().stream()
            .anyMatch(state -> state.hasRemovals() && auth.trust.isAskedToErase(state.id(), device))
        ? Erase.UNLESS_UNSENT
        : Erase.NO;
  }

  /**
   * The certificates, spaces and directory records that a device is known to have made, and the
   * listed devices that it let into a space.
   *
   * @param now whether it is being revoked only now. Otherwise it may have founded spaces since,
   *     which are those that it was never removed from.
   */
  private Set<Hash> madeBy(PublicKey device, boolean now) {
    Set<Hash> made = new HashSet<>(auth.identity.credential().signedBy(device, root));
    SpaceAccess notes = auth.verifiedStore.access(auth.organization.directory());
    if (notes.rights().allGrants(device).isEmpty()) {
      return made;
    }
    standingRecords(notes, device).forEach(record -> made.add(record.id()));
    directory.notesBy(device).forEach(note -> made.add(note.id()));
    for (DirectoryEntry entry : directory.enteredBy(device)) {
      made.add(list().enrolmentOf(entry.keys().id()));
      if (entry.appointment() != null) {
        made.addAll(entry.appointment().signedBy(device, root));
      }
    }
    for (SpaceState state : auth.spaces.all()) {
      SpaceAccess access = auth.verifiedStore.access(state.id());
      if (auth.trust.sponsors(state.id()).contains(device) && (now || !access.isMember(device))) {
        made.add(state.id());
      }
      standingRecords(access, device)
          .flatMap(record -> record.grants().stream())
          .map(grant -> grant.device().id())
          .filter(grantee -> directory.get(grantee) != null)
          .forEach(grantee -> made.add(list().enrolmentOf(grantee)));
    }
    return made;
  }

  private static Stream<AccessRecord> standingRecords(SpaceAccess access, PublicKey author) {
    return access.records().stream()
        .filter(record -> record.author().equals(author) && access.rights().stands(record.id()));
  }

  /** Annuls a device's revocations. It must then be granted its roles again. */
  public void reinstate(String name) {
    directory.requireAdministrator();
    if (!auth.identity.id().equals(root)) {
      throw new BlindrelayException(
          "Only the recovery key can reinstate a device. Run this where 'recovery use' was run.");
    }
    List<PublicKey> out = new ArrayList<>();
    directory.named(Names.base(name)).forEach(entry -> out.add(entry.keys().id()));
    out.removeIf(each -> !list().withholdsKeysFrom(each));
    PublicKey device = Names.pick(name, out);
    if (device == null) {
      throw new BlindrelayException(name + " is not revoked, as far as this device knows. Sync.");
    }
    List<Hash> annulled = new ArrayList<>();
    for (RevocationEntry entry : list().entries()) {
      if (entry.content() instanceof Revoke revoke && revoke.device().equals(device)) {
        annulled.add(entry.id());
      }
    }
    publish(List.of(new RevocationEntry.Reinstate(device, annulled)));
  }

  /** Lets members write in a space that a revoked administrator founded. */
  public void vouchForSpace(Hash space) {
    directory.requireAdministrator();
    publish(List.of(new RevocationEntry.Vouch(space)));
  }

  /** Dismisses the late revocations of a device, so that it is given keys again. */
  public void vouchForDevice(String name) {
    directory.requireAdministrator();
    List<RevocationEntry> late = list().doubts().get(auth.administration.active(name).keys().id());
    if (late == null) {
      throw new BlindrelayException(name + " is in good standing, and needs no vouching for.");
    }
    publish(late.stream().map(each -> new RevocationEntry.Vouch(each.id())).collect(toList()));
  }

  /** Dismisses every late revocation, now or to come, by the authors of those that are here. */
  public void vouchForAllDevices() {
    directory.requireAdministrator();
    Set<Hash> authors = new TreeSet<>();
    list()
        .doubts()
        .values()
        .forEach(late -> late.forEach(each -> authors.add(list().term(each.issuer()))));
    publish(authors.stream().map(RevocationEntry.Vouch::new).collect(toList()));
  }

  void publish(List<? extends RevocationEntry.Content> contents) {
    List<RevocationEntry> entries = new ArrayList<>();
    for (RevocationEntry.Content content : contents) {
      entries.add(
          RevocationEntry.sign(
              auth.organization,
              auth.identity.signer(),
              auth.identity.credential(),
              list().entries().size(),
              content));
    }
    if (!entries.isEmpty()) {
      auth.revocations.queue(entries);
      auth.spaces.catchUp();
    }
  }

  private RevocationList list() {
    return auth.revocations.list();
  }
}
