package org.blindrelay.client.documents.history;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Finds the revoked devices on whose word an exported history rests. Which changes are held is the
 * exporter's word. That is good only if no thief can have given it its role, and about a revoked
 * device only if it had every removal of that device which the organization has. Any one of them
 * may have been made at sea, and keep a thief's work.
 */
final class ExportTrust {
  private record Right(PublicKey device, Hash grant) {}

  private final SpaceAccess access;
  private final PublicFile file;

  ExportTrust(SpaceAccess access, PublicFile file) {
    this.access = access;
    this.file = file;
  }

  /** {@code inEffect} are the contexts of the changes that are not held. */
  Set<PublicKey> disowned(PublicKey exporter, Set<ChangeContext> inEffect) {
    Action.Found found = (Action.Found) access.record(access.space()).action();
    PublicKey root = file.organization().recovery().id();
    Set<PublicKey> disowned =
        file.disownedCertifiers(
            access.space(), Credential.decode(found.credential()).issuers(root));
    disowned.addAll(
        access.rights().allGrants(exporter).stream()
            .filter(grant -> access.rights().isLive(exporter, grant.id()))
            .map(grant -> doubted(exporter, grant.id()).map(Right::device).collect(toList()))
            .min(Comparator.comparingInt(List::size))
            .orElse(List.of(exporter)));
    Stream.concat(
            inEffect.stream().flatMap(context -> doubted(context.author(), context.grant())),
            bearingOnWhatIsHeld().flatMap(record -> doubtedIn(record.id())))
        .distinct()
        .filter(right -> !isKnownToBeOver(right))
        .forEach(right -> disowned.add(right.device));
    return disowned;
  }

  /**
   * A witness's word holds nothing once its case is closed. But an admin's open case can discount a
   * record, and so open any suspension or demotion again.
   */
  private Stream<AccessRecord> bearingOnWhatIsHeld() {
    List<OpenCase> shown = OpenCase.in(access, access.rights());
    boolean mayDiscount =
        access.records().stream()
            .anyMatch(
                record ->
                    record.action() instanceof Action.Testifies word
                        && mayBeOpen(word, shown)
                        && Recorder.everHad(access, word.device(), Role.ADMIN));
    return access.records().stream()
        .filter(
            record ->
                record.action() instanceof Action.Witness word
                    ? mayBeOpen(word, shown) || (mayDiscount && access.has(word.decision()))
                    : record.action().requires() == Role.ADMIN);
  }

  /** A decision that is no record is a revocation, which only a removal settles. */
  private boolean mayBeOpen(Action.Testifies word, List<OpenCase> shown) {
    return access.has(word.decision())
        ? shown.stream().anyMatch(open -> word.decision().equals(open.record()))
        : access.isMember(word.device()) || access.rights().suspension(word.device()) != null;
  }

  /** Of a device's right and those that it comes from, the ones that a thief may have used. */
  private Stream<Right> doubted(PublicKey device, Hash grant) {
    return file.disowns(device, PublicFile.rightOf(device, grant))
        ? Stream.concat(Stream.of(new Right(device, grant)), doubtedIn(grant))
        : doubtedIn(grant);
  }

  /** The same for the rights by which a record was made. */
  private Stream<Right> doubtedIn(Hash last) {
    Stream.Builder<Right> rights = Stream.builder();
    for (AccessRecord record : access.lineOf(last)) {
      Hash authority = record.founds() ? Hash.ZERO : record.authority();
      if (file.disowns(record.author(), record.id(), authority)) {
        rights.add(new Right(record.author(), authority));
      }
    }
    return rights.build();
  }

  private boolean isKnownToBeOver(Right right) {
    return access.has(right.grant)
        && (!access.rights().stands(right.grant) || hasEveryRemoval(right));
  }

  private boolean hasEveryRemoval(Right right) {
    Set<Hash> removals =
        access.rights().endings(right.device, right.grant).stream()
            .map(AccessRecord::id)
            .filter(file.upheld()::contains)
            .collect(toSet());
    return file.upheld().contains(PublicFile.endOf(right.device, right.grant, removals))
        && removals.stream().anyMatch(each -> !doubtedIn(each).findAny().isPresent());
  }
}
