package org.blindrelay.client.auth;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.RevocationList;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.revocation.OwedNotices;
import org.blindrelay.sync.revocation.Removals;
import org.blindrelay.sync.revocation.Restores;

/** Tells the user what revocations mean for this device, and what they leave to be done. */
public final class RevocationNotices {
  private RevocationNotices() {}

  public static void add(AuthContext auth, List<String> notices) {
    RevocationList list = auth.revocations.list();
    PublicKey self = auth.identity.id();
    if (list.entries().isEmpty()) {
      return;
    } else if (list.isRevoked(self)) {
      notices.add(
          "This device was revoked. It keeps what it has until 'space erase', unless it was asked to"
              + " erase it, and can neither change nor sync anything.");
      reportUnsentDecisions(auth, notices);
      return;
    } else if (auth.revoker().isShutOut()) {
      notices.add(
          "The administrator who enrolled this device was revoked, so it cannot sync. Have another"
              + " invite it, or enrol what 'device request' prints, then run 'device join'. Its work stays.");
    }
    if (list.relocations().latest() != null && new Restores(auth.engine).hasRelocated()) {
      notices.add(
          "The organization has moved to another cluster. Work counts as saved once this device has"
              + " synced there.");
    }
    if (!new OwedNotices(auth.engine).clusters(list).isEmpty()) {
      notices.add(
          "The move to another cluster is unfinished: the former one has not taken the notice, and"
              + " may go on saving work. Each sync tries again. If that host is gone for good,"
              + " repeat 'org move' with --former-is-gone.");
    }
    for (SpaceState space : auth.spaces.list()) {
      if (auth.trust.doubts(space.id())) {
        notices.add(space.label() + " " + Trust.whyDoubted(space.id()));
      }
    }
    for (Removals.Due due : auth.revokedMembers.removals()) {
      SpaceState space = auth.spaces.stored(due.space());
      if (space != null && !space.name().isEmpty()) {
        notices.add(
            (auth.keyring.deviceName(due.space(), due.device()) + " was revoked. The next sync")
                + (" with the cluster removes it from " + space.name() + "."));
      }
    }
    reportDoubtedDevices(auth, list, notices);
    new Suspects(auth).report(notices);
  }

  /** No server takes these now, so only this device's user can pass them on. */
  private static void reportUnsentDecisions(AuthContext auth, List<String> notices) {
    PublicKey self = auth.identity.id();
    Set<String> unsent = new TreeSet<>();
    for (RevocationEntry entry : auth.revocations.unacked()) {
      if (entry.issuer().equals(self) && entry.content() instanceof Revoke revoke) {
        DirectoryEntry named = auth.directory.get(revoke.device());
        unsent.add("revocation of " + (named == null ? revoke.device() : named.name()));
      }
    }
    unsent.forEach(decision -> notices.add(neverSaved(decision)));
    auth.spaces.list().forEach(space -> notices.addAll(ofUnsavedRemovals(auth, space)));
  }

  /** Names the removals that this device has made in a space, and that are not saved. */
  public static Set<String> ofUnsavedRemovals(AuthContext auth, SpaceState space) {
    Set<String> notices = new TreeSet<>();
    BitSet unsaved = auth.outbox.saved().unsavedPositions(space.id());
    SpaceStore store = auth.verifiedStore.store().space(space.id());
    for (AccessRecord removal : auth.verifiedStore.access(space.id()).rights().removals()) {
      if (removal.author().equals(auth.identity.id())
          && unsaved.get(Math.toIntExact(store.position(removal.id())))) {
        PublicKey removed = ((Action.Remove) removal.action()).device();
        String name = auth.keyring.deviceName(space.id(), removed);
        notices.add(neverSaved("removal of " + name + " from " + space.label()));
      }
    }
    return notices;
  }

  private static String neverSaved(String decision) {
    return "This device's " + decision + " was never saved. Ask an administrator to repeat it.";
  }

  private static void reportDoubtedDevices(
      AuthContext auth, RevocationList list, List<String> notices) {
    Set<String> names = new TreeSet<>();
    for (PublicKey device : list.doubts().keySet()) {
      DirectoryEntry entry = auth.directory.get(device);
      if (entry != null || device.equals(auth.identity.id())) {
        names.add(entry == null ? auth.identity.name() : entry.name());
      }
    }
    for (String name : names) {
      notices.add(
          ("A revocation of " + name + " came too late: its author had been revoked. It gets no")
              + (" new keys until an administrator runs 'org revoke " + name + "' or")
              + (" 'org vouch --device " + name + "'."));
    }
    if (names.size() > 1) {
      notices.add("If a thief made those revocations, 'org vouch --all-devices' dismisses them.");
    }
  }
}
