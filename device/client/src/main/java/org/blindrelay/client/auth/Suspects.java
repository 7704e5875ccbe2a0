package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Raises;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * The members that a revocation leaves in doubt, and that get no new keys: {@link Strangers}, and
 * devices whose enrolment is cut. Only the directory can tell which of them are in good standing,
 * so the organization's administrators say that in the revocation list.
 */
final class Suspects {
  private final AuthContext auth;
  private final Directory directory;

  Suspects(AuthContext auth) {
    this.auth = auth;
    this.directory = auth.directory;
  }

  /** None in a space that is itself in doubt, since nothing is written there. */
  Set<PublicKey> in(SpaceAccess access) {
    if (auth.trust.doubts(access.space())) {
      return Set.of();
    }
    Set<PublicKey> suspects = new TreeSet<>(directory.shutOut());
    suspects.addAll(list().reports().keySet());
    suspects.addAll(auth.trust.strangers(access));
    suspects.removeIf(device -> list().isRevoked(device) || !access.isMember(device));
    return suspects;
  }

  /**
   * The entries that clear those whom the directory lists, report those that it has as cut, and
   * repeat the saved revocations and the raise that a restored cluster takes for late.
   */
  List<RevocationEntry.Content> verdicts() {
    Set<Hash> cleared = new TreeSet<>();
    Set<PublicKey> reported = new TreeSet<>();
    Set<PublicKey> shutOut = directory.shutOut();
    for (SpaceAccess access : spaces()) {
      in(access).stream()
          .filter(device -> shutOut.contains(device) && !list().reports().containsKey(device))
          .forEach(reported::add);
      clear(access, cleared);
    }
    list().reports().entrySet().stream()
        .filter(reports -> isListed(reports.getKey()))
        .forEach(reports -> reports.getValue().forEach(report -> cleared.add(report.id())));
    List<RevocationEntry.Content> verdicts = new ArrayList<>();
    cleared.forEach(subject -> verdicts.add(new RevocationEntry.Vouch(subject)));
    reported.forEach(device -> verdicts.add(RevocationEntry.Revoke.report(device)));
    verdicts.addAll(list().toRepeat(auth.identity.id()));
    if (list().asMarked().raisedTo() < list().raisedTo()) {
      verdicts.add(Raises.to(list().raisedTo()));
    }
    return verdicts;
  }

  /** One word for a whole record keeps the list short. */
  private void clear(SpaceAccess access, Set<Hash> subjects) {
    Map<Hash, Boolean> allListed = new HashMap<>();
    for (PublicKey device : auth.trust.strangers(access)) {
      if (isListed(device)) {
        AccessRecord grant = access.rights().currentGrants(device).get(0);
        boolean whole =
            allListed.computeIfAbsent(
                grant.id(),
                id -> grant.grants().stream().allMatch(each -> isListed(each.device().id())));
        subjects.add(whole && !grant.founds() ? grant.id() : list().enrolmentOf(device));
      }
    }
  }

  private boolean isListed(PublicKey device) {
    return directory.get(device) != null;
  }

  /** Those that the directory lacks, and that some space calls by this name. */
  List<PublicKey> named(String name) {
    List<PublicKey> named = new ArrayList<>();
    for (SpaceAccess access : spaces()) {
      for (PublicKey device : in(access)) {
        if (!isListed(device)
            && Names.base(auth.keyring.deviceName(access.space(), device)).equals(name)) {
          named.add(device);
        }
      }
    }
    return named;
  }

  void report(List<String> notices) {
    for (SpaceAccess access : spaces()) {
      SpaceState space = auth.spaces.stored(access.space());
      for (PublicKey device : in(access)) {
        if (space != null
            && !space.name().isEmpty()
            && !isListed(device)
            && (space.role() == Role.ADMIN || device.equals(auth.identity.id()))) {
          notices.add(notice(space, device));
        }
      }
    }
  }

  private String notice(SpaceState space, PublicKey device) {
    String name = auth.keyring.deviceName(space.id(), device);
    return ("In " + space.name() + ", " + name + " was enrolled or added only on the word of an")
        + " administrator who is revoked, and gets no new keys. "
        + (directory.isAdministrator()
            ? "If you know the device, enrol its request again. If not, 'org revoke' it."
            : "The sync of an administrator of the organization clears it, if it is enrolled."
                + " An admin of the space can also run 'space add' or 'space remove'.");
  }

  private List<SpaceAccess> spaces() {
    return auth.revokedMembers.spacesUnderReview().stream()
        .filter(space -> !auth.verifiedStore.isAccessDamaged(space))
        .map(auth.verifiedStore::access)
        .collect(toList());
  }

  private RevocationList list() {
    return auth.revocations.list();
  }
}
