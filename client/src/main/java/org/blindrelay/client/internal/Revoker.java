package org.blindrelay.client.internal;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;

/** Makes an administrator's entries in the revocation list. */
public final class Revoker {
  private final Workspace workspace;
  private final Directory directory;
  private final PublicKey root;

  Revoker(Workspace workspace) {
    this.workspace = workspace;
    this.directory = workspace.directory;
    this.root = workspace.organization.recovery().id();
  }

  /** Returns the names of the spaces that this device will remove it from, once it has synced. */
  public List<String> revoke(String name, Erase erase) {
    directory.requireAdministrator();
    DirectoryEntry entry = workspace.administration.enrolled(name);
    PublicKey device = entry.keys().id();
    if (device.equals(workspace.identity.id())) {
      throw new BlindrelayException("A device cannot revoke itself. Ask another administrator.");
    }
    if (list().revocationsOf(device).stream().noneMatch(each -> isOwn(each, erase))) {
      publish(Revoke.keeping(device, erase, madeBy(device, true)));
    }
    // The directory has no work to keep, and its next notes go under a key that the device lacks.
    Membership administrators = workspace.membership(workspace.organization.directory());
    if (administrators.isWorthRemoving(device)) {
      administrators.removeDevices(List.of(device), erase != Erase.NO);
    }
    DirectoryEntry revoked = new DirectoryEntry(entry.name(), entry.keys(), null, true);
    workspace.engine.write(directory.put(revoked, new Batch()));
    return workspace.revokedMembers.due().stream()
        .filter(due -> due.device().equals(device))
        .map(due -> workspace.spaces.stored(due.space()))
        .map(state -> state == null ? "" : state.name())
        .filter(label -> !label.isEmpty())
        .sorted()
        .collect(toList());
  }

  public boolean isShutOut() {
    return list().shutOutBy(workspace.identity.credential()) != null;
  }

  private boolean isOwn(RevocationEntry revocation, Erase erase) {
    return revocation.issuer().equals(workspace.identity.id())
        && ((Revoke) revocation.content()).erase().compareTo(erase) >= 0;
  }

  /** The other administrators whom a device appointed. Its revocation leaves them in place. */
  public List<String> appointedBy(String name) {
    PublicKey device = workspace.administration.enrolled(name).keys().id();
    List<String> names = new ArrayList<>();
    for (Grantee each : directory.administrators()) {
      DirectoryEntry entry = directory.get(each.keys().id());
      Credential appointment = entry == null ? null : entry.appointment();
      if (appointment != null
          && appointment.issuer(root).equals(device)
          && !each.keys().id().equals(workspace.identity.id())) {
        names.add(each.name());
      }
    }
    return names;
  }

  /** Lists the devices that were revoked by a version that kept no list. */
  void listRevokedInDirectory() {
    SpaceState state = workspace.spaces.current(workspace.organization.directory());
    if (directory.isAdministrator() && state != null && !state.lacksKeys()) {
      List<Revoke> unlisted = new ArrayList<>();
      for (PublicKey device : directory.revoked()) {
        if (!list().names(device)
            && !device.equals(workspace.identity.id())
            && !device.equals(root)) {
          unlisted.addAll(Revoke.keeping(device, erasureAsked(device), madeBy(device, false)));
        }
      }
      publish(unlisted);
    }
  }

  /** Such a device can no longer read the removal that asks it to erase. */
  private Erase erasureAsked(PublicKey device) {
    return workspace.spaces.all().stream()
            .anyMatch(
                state -> state.hasRemovals() && workspace.erasure().isOrdered(state.id(), device))
        ? Erase.UNLESS_UNSENT
        : Erase.NO;
  }

  /**
   * The certificates and spaces that a device is known to have made.
   *
   * @param now whether it is being revoked only now. Otherwise it may have founded spaces since,
   *     which are those that it was never removed from.
   */
  private Set<Hash> madeBy(PublicKey device, boolean now) {
    Set<Hash> made = new HashSet<>(workspace.identity.credential().signedBy(device, root));
    if (workspace
        .holdings
        .access(workspace.organization.directory())
        .rights()
        .allGrants(device)
        .isEmpty()) {
      return made;
    }
    for (DirectoryEntry entry : directory.enteredBy(device)) {
      made.add(Credential.certificateId(root, entry.keys().id(), false));
      if (entry.appointment() != null) {
        made.addAll(entry.appointment().signedBy(device, root));
      }
    }
    for (SpaceState state : workspace.spaces.all()) {
      if (workspace.trust.sponsors(state.id()).contains(device)
          && (now || !workspace.holdings.access(state.id()).isMember(device))) {
        made.add(state.id());
      }
    }
    return made;
  }

  /** Annuls a device's revocations. It must then be granted its roles again. */
  public void reinstate(String name) {
    directory.requireAdministrator();
    if (!workspace.identity.id().equals(root)) {
      throw new BlindrelayException(
          "Only the recovery key can reinstate a device. Run this where 'recovery use' was run.");
    }
    PublicKey device = workspace.administration.enrolled(name).keys().id();
    List<Hash> annulled = new ArrayList<>();
    for (RevocationEntry entry : list().entries()) {
      if (entry.content() instanceof Revoke revoke && revoke.device().equals(device)) {
        annulled.add(entry.id());
      }
    }
    if (!list().withholdsKeysFrom(device)) {
      throw new BlindrelayException(name + " is not revoked, as far as this device knows. Sync.");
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
    List<RevocationEntry> late =
        list().doubts().get(workspace.administration.active(name).keys().id());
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

  private void publish(List<? extends RevocationEntry.Content> contents) {
    List<RevocationEntry> entries = new ArrayList<>();
    for (RevocationEntry.Content content : contents) {
      entries.add(
          RevocationEntry.sign(
              workspace.organization,
              workspace.identity.signer(),
              workspace.identity.credential(),
              list().entries().size(),
              content));
    }
    workspace.revocations.queue(entries);
    workspace.spaces.catchUp();
  }

  private RevocationList list() {
    return workspace.revocations.list();
  }
}
