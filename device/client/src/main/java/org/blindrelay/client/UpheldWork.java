package org.blindrelay.client;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Strangers;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.client.issue.Seal;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Finds the access records, certificates and seals of revoked devices that count on this one. An
 * issued file cannot show that it is older than a revocation, so the public file says it.
 */
final class UpheldWork {
  private final Core core;
  private final Consumer<String> gaps;
  private final Set<PublicKey> revoked;
  private final Set<Hash> upheld = new TreeSet<>();

  UpheldWork(Core core, Consumer<String> gaps) {
    this.core = core;
    this.gaps = gaps;
    this.revoked = core.with(parts -> parts.revocations.list().everRevoked());
  }

  PublicFile in(OrganizationView organization, List<Space> spaces) {
    if (!revoked.isEmpty()) {
      if (organization.isAdministrator()) {
        organization.spacesOutOfReach().forEach(gaps);
        List<EnrolledDevice> enrolled = organization.devices();
        addStrangers(spaces, enrolled);
        addPromotions(enrolled);
      } else {
        gaps.accept("only an administrator's device has every space");
      }
      for (Space space : spaces) {
        if (core.with(parts -> addRecords(parts, space.id()))) {
          attempt(space, () -> addSeals(space));
        }
      }
    }
    return new PublicFile(core.organization(), revoked, upheld);
  }

  /** An administrator whom a revocation keeps may found spaces after this file was made. */
  private void addPromotions(List<EnrolledDevice> enrolled) {
    RevocationList list = core.with(parts -> parts.revocations.list());
    Set<PublicKey> issuers = list.everRevoked();
    for (EnrolledDevice device : enrolled) {
      Hash promotion = Credential.certificateId(root(), device.id(), true);
      for (PublicKey issuer : issuers) {
        if (list.isRevoked(issuer) ? list.keeps(issuer, promotion) : device.administrator()) {
          upheld.add(Credential.issueId(issuer, promotion));
        }
      }
    }
  }

  private PublicKey root() {
    return core.organization().recovery().id();
  }

  /** A thief can give a role to a key that was never enrolled, and that nobody can revoke. */
  private void addStrangers(List<Space> spaces, List<EnrolledDevice> enrolled) {
    Set<PublicKey> strangers = new TreeSet<>();
    for (Space space : spaces) {
      strangers.addAll(core.with(parts -> strangersIn(parts, space.id())));
    }
    enrolled.stream().filter(each -> !each.revoked()).forEach(each -> strangers.remove(each.id()));
    revoked.addAll(strangers);
  }

  /** A reinstatement annuls the list of what was kept, so only the directory can then tell. */
  private Set<PublicKey> strangersIn(AuthContext auth, Hash space) {
    SpaceAccess access = auth.verifiedStore.access(space);
    RevocationList list = auth.revocations.list();
    Set<PublicKey> all = new TreeSet<>(access.rights().everGranted());
    all.remove(root());
    return all.stream().anyMatch(list::wasReinstated) ? all : Strangers.ever(access, list);
  }

  /** Returns whether the space can have seals to uphold. */
  private boolean addRecords(AuthContext auth, Hash space) {
    if (auth.trust.doubts(space)) {
      return false;
    }
    SpaceAccess access = auth.verifiedStore.access(space);
    for (AccessRecord record : access.records()) {
      if (revoked.contains(record.author())
          && record.action().requires() == Role.ADMIN
          && (record.founds() || auth.holds.cases(access).counts(record))) {
        upheld.add(record.id());
      }
      if (record.action() instanceof Action.Found found
          && !Collections.disjoint(
              revoked, Credential.decode(found.credential()).issuers(root()).values())) {
        upheld.add(space);
      }
    }
    for (PublicKey device : revoked) {
      if (!auth.holds.cases(access).all().contains(OpenCase.revoked(device))) {
        access
            .rights()
            .allGrants(device)
            .forEach(grant -> addEnd(auth, access, device, grant.id()));
      }
      if (auth.trust.list().wasReinstated(device) && !auth.trust.distrusts(access, device)) {
        auth.keyring
            .approvals()
            .authorities(access, device)
            .forEach(authority -> upheld.add(PublicFile.rightOf(device, authority)));
        access.rights().allGrants(device).stream()
            .filter(grant -> access.rights().isLive(device, grant.id()))
            .forEach(grant -> upheld.add(PublicFile.rightOf(device, grant.id())));
      }
    }
    return !Collections.disjoint(revoked, access.rights().everGranted());
  }

  private void addEnd(AuthContext auth, SpaceAccess access, PublicKey device, Hash grant) {
    Set<Hash> removals = new TreeSet<>();
    access.rights().endings(device, grant).stream()
        .filter(end -> !revoked.contains(end.author()) || auth.holds.cases(access).counts(end))
        .forEach(end -> removals.add(end.id()));
    if (!removals.isEmpty()) {
      upheld.addAll(removals);
      upheld.add(PublicFile.endOf(device, grant, removals));
    }
  }

  /** It reads the feed, which has the deleted documents too. */
  private void addSeals(Space space) {
    Changes page = null;
    do {
      page = space.changes(page == null ? null : page.token(), Changes.MAX_LIMIT);
      for (DocumentChange each : page.documents()) {
        attempt(
            space,
            () -> core.documents().issuableSeals(core, space.id(), each.name()).forEach(this::add));
      }
    } while (page.more());
    space.missingEdits().forEach(warning -> gaps.accept(space.name() + ": " + warning));
  }

  /** An admitted seal counts though the grants on which it rests may not. */
  private void add(Seal seal) {
    if (revoked.contains(seal.device())) {
      upheld.add(seal.id());
    }
    core.run(
        () -> {
          SpaceAccess access = core.verifiedStore().access(seal.space());
          for (AccessRecord grant : access.lineOf(seal.authority())) {
            if (revoked.contains(grant.author()) && !access.rights().stands(grant.id())) {
              upheld.add(PublicFile.partOf(grant.author(), seal.id()));
            }
          }
        });
  }

  private void attempt(Space space, Runnable read) {
    try {
      read.run();
    } catch (BlindrelayException e) {
      gaps.accept(space.name() + ": " + e.getMessage());
    }
  }
}
