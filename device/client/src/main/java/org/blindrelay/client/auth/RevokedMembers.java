package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Suspension;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.quarantine.LateBundles;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.revocation.Removals;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of the revoked devices that are still in this one's spaces, and of the spaces that
 * have {@link Suspects} or other {@code OpenCases}.
 */
public final class RevokedMembers implements Removals {
  /** What the replicas had of a device after a decision, and the heads of what they had before. */
  private record Cutoff(List<Hash> late, Collection<Hash> heads) {}

  private final AuthContext auth;

  /** Their answers on the other cases of a revoked device, until its removal in the same round. */
  private final Map<Due, Cutoff> cutoffs = new HashMap<>();

  public RevokedMembers(AuthContext auth) {
    this.auth = auth;
  }

  /** Call it whenever the space's records or the revocation list have changed. */
  void review(SpaceAccess access, Batch batch) {
    Set<PublicKey> due = dueIn(access);
    byte[] key = PrivateRow.REVOKED_MEMBERS.key(access.space());
    forgetVoidRevocations(access, batch);
    new KeyRenewals(auth).review(access, batch);
    if (!due.isEmpty()
        || !auth.trust.unremoved(access).isEmpty()
        || !OpenCase.in(access, access.rights()).isEmpty()
        || (!auth.revocations.list().entries().isEmpty()
            && !new Suspects(auth).in(access).isEmpty())) {
      batch.put(PRIVATE, key, new Encoder().id(access.space()).ids(due).toBytes());
    } else {
      batch.delete(PRIVATE, key);
    }
  }

  private void forgetVoidRevocations(SpaceAccess access, Batch batch) {
    RevocationList list = auth.revocations.list();
    if (!list.entries().isEmpty()) {
      access.rights().everGranted().stream()
          .filter(device -> list.names(device) && !list.isRevoked(device))
          .forEach(device -> late().forget(access.space(), OpenCase.revoked(device), batch));
    }
  }

  /** Removing a device again settles any dispute that it is part of. */
  private Set<PublicKey> dueIn(SpaceAccess access) {
    RevocationList list = auth.revocations.list();
    Rights rights = access.rights();
    if (list.entries().isEmpty() || list.isRevoked(auth.identity.id())) {
      return Set.of();
    }
    Set<PublicKey> unremoved = auth.trust.unremoved(access);
    Set<PublicKey> due = new TreeSet<>(unremoved);
    for (AccessRecord removal : rights.removals()) {
      if (list.isRevoked(removal.author()) && rights.isInCycle(removal.id())) {
        due.add(removal.author());
      }
    }
    if (!due.isEmpty() && !removesIn(access)) {
      boolean isMember = access.isMember(auth.identity.id());
      due.removeIf(
          device ->
              !mayHaveOustedThis(access, device)
                  && !(isMember
                      && unremoved.contains(device)
                      && Recorder.everHad(access, device, Role.WRITER)));
    }
    return due;
  }

  /** Whether this device revoked an admin of a space that it once administered too. */
  private boolean mayHaveOustedThis(SpaceAccess access, PublicKey device) {
    PublicKey self = auth.identity.id();
    return Recorder.everHad(access, self, Role.ADMIN)
        && Recorder.everHad(access, device, Role.ADMIN)
        && auth.trust.hasRevoked(device);
  }

  /** The grant that would make this device an admin, but for what those it revoked did too late. */
  private @Nullable Hash grantButFor(SpaceAccess access, PublicKey device) {
    if (!mayHaveOustedThis(access, device)) {
      return null;
    }
    PublicKey self = auth.identity.id();
    Set<Hash> late = new HashSet<>();
    for (PublicKey each : dueIn(access)) {
      if (mayHaveOustedThis(access, each)) {
        late.addAll(late().of(access.space(), OpenCase.revoked(each)).late());
      }
    }
    Rights rights = access.rightsWithout(late);
    Suspension suspension = rights.suspension(self);
    if (access.rights().role(self) != Role.ADMIN
        && (suspension == null
            ? rights.role(self) == Role.ADMIN
            : suspension.role() == Role.ADMIN && late.contains(suspension.removal().id()))) {
      for (AccessRecord grant : rights.allGrants(self)) {
        if (grant.gives(self, Role.ADMIN)
            && rights.stands(grant.id())
            && rights.endings(self, grant.id()).isEmpty()) {
          return grant.id();
        }
      }
    }
    return null;
  }

  /** Whether this device is out only by late records, and has yet to remove this one for that. */
  private boolean isToOverrule(Due due) {
    SpaceAccess access = auth.verifiedStore.access(due.space());
    return due.record() == null
        && access.rights().removals().stream()
            .filter(removal -> removal.author().equals(auth.identity.id()))
            .map(removal -> (Action.Remove) removal.action())
            .noneMatch(remove -> remove.citesRevocation() && remove.device().equals(due.device()))
        && grantButFor(access, due.device()) != null;
  }

  private boolean removesIn(SpaceAccess access) {
    return access.rights().role(auth.identity.id()) == Role.ADMIN
        && !auth.recorder.safeEpochs.toHandOn(access).isEmpty();
  }

  @Override
  public boolean hasUnlisted() {
    auth.spaces.catchUp();
    return !auth.revoker().unlisted().isEmpty();
  }

  @Override
  public void matchDirectory() {
    auth.spaces.catchUp();
    auth.revoker().matchDirectory();
  }

  @Override
  public List<Due> due() {
    List<Due> due = unremoved();
    for (Hash space : spacesUnderReview()) {
      if (auth.verifiedStore.access(space).isMember(auth.identity.id())) {
        auth.holds.cases(auth.verifiedStore.access(space)).all().stream()
            .filter(open -> open.record() != null)
            .forEach(open -> due.add(new Due(space, open.device(), open.record())));
      }
    }
    due.removeIf(
        each ->
            !isRemoval(each)
                && !late().awaitsDating(each.space(), caseOf(each))
                && !lacksProof(each)
                && !isToOverrule(each));
    for (Due each : new ArrayList<>(due)) {
      if (isRemoval(each) || isToOverrule(each)) {
        otherCases(each).stream().filter(other -> !due.contains(other)).forEach(due::add);
      }
    }
    due.sort(Comparator.comparing(each -> each.record() == null));
    return due;
  }

  /** The demotions and suspensions that can hold a revoked device's bundles once it is removed. */
  private List<Due> otherCases(Due revoked) {
    SpaceAccess access = auth.verifiedStore.access(revoked.space());
    Set<OpenCase> cases = new LinkedHashSet<>(auth.holds.cases(access).all());
    Set<Hash> late = late().of(revoked.space(), caseOf(revoked)).late();
    cases.addAll(OpenCase.in(access, access.rightsWithout(late)));
    return cases.stream()
        .filter(open -> open.record() != null && open.device().equals(revoked.device()))
        .filter(open -> !open.sparesOldBundles(access))
        .map(open -> new Due(revoked.space(), open.device(), open.record()))
        .collect(toList());
  }

  /** The removals that this device is to record. */
  List<Due> removals() {
    List<Due> due = unremoved();
    due.removeIf(each -> !isRemoval(each));
    return due;
  }

  private boolean isRemoval(Due due) {
    return due.record() == null && removesIn(auth.verifiedStore.access(due.space()));
  }

  @Override
  public boolean isInQuestion(Hash space, PublicKey device) {
    return auth.keyring.hasOpenCase(space, device);
  }

  @Override
  public boolean isRipe(Due due) {
    BitSet unsaved = auth.outbox.saved().unsavedPositions(due.space());
    return !auth.verifiedStore.isAccessDamaged(due.space())
        && (late().isRipe(due.space(), caseOf(due), unsaved)
            || (isRemoval(due) && !otherCases(due).isEmpty())
            || isToOverrule(due));
  }

  private OpenCase caseOf(Due due) {
    Hash record = due.record();
    if (record == null) {
      return OpenCase.revoked(due.device());
    }
    boolean fails =
        auth.verifiedStore.access(due.space()).record(record).action() instanceof Action.Remove;
    return new OpenCase(
        fails ? OpenCase.Kind.SUSPENDED : OpenCase.Kind.DEMOTED, due.device(), record);
  }

  private LateBundles late() {
    return auth.keyring.late();
  }

  private List<Due> unremoved() {
    List<Due> due = new ArrayList<>();
    for (byte[] row : rows()) {
      Decoder in = new Decoder(row);
      Hash space = in.hash();
      for (int left = in.count(); left > 0; left--) {
        due.add(new Due(space, in.publicKey(), null));
      }
    }
    return due;
  }

  /** The spaces with an open case, or with a suspect. */
  public List<Hash> spacesUnderReview() {
    return rows().stream().map(row -> new Decoder(row).hash()).collect(toList());
  }

  private List<byte[]> rows() {

    auth.spaces.catchUp();
    return PrivateRow.REVOKED_MEMBERS.values(auth.engine);
  }

  @Override
  public void complete(Due due, Collection<Hash> calledLate, Collection<Hash> heads) {
    SpaceAccess access = auth.verifiedStore.access(due.space());
    if (auth.verifiedStore.isAccessDamaged(due.space())) {
      return;
    }
    List<Hash> late = new Proving(auth, due.space()).unlessProved(caseOf(due), calledLate);
    if (due.record() == null && !late.isEmpty() && auth.holds.attestations.isRestored()) {
      late.removeIf(hadBeforeRevoking(due.space(), due.device()));
    }
    BitSet unsaved = auth.outbox.saved().unsavedPositions(due.space());
    late().dated(due.space(), caseOf(due), late, unsaved);
    if (dueIn(access).contains(due.device())) {
      if (due.record() == null) {
        removeIfAble(due, new Cutoff(late, heads));
      } else {
        cutoffs.put(due, new Cutoff(late, heads));
      }
    }
    new Witnessing(auth, due.space()).dated(caseOf(due));
  }

  /**
   * Tells the bundles that the cluster had given this device when it revoked their author. They
   * came in time even if it has no receipts for them, as after a sync that broke off or one by
   * 0.3.0.
   */
  private Predicate<Hash> hadBeforeRevoking(Hash space, PublicKey device) {
    if (!auth.trust.hasRevoked(device) || !removesIn(auth.verifiedStore.access(space))) {
      return bundle -> false;
    }
    OpenCase open = OpenCase.revoked(device);
    Hash mark = new Encoder().id(open.decision(auth.trust.list())).string("early").hash();
    Supplier<List<Hash>> sure =
        () -> new KeptBundles(auth, space).headsOf(device, late().belief(space, open)::isSure);
    for (Hash head : late().earlyHeads(space, open, sure)) {
      auth.holds.kept.trace(auth.verifiedStore.store().space(space), mark, head);
    }
    return bundle -> auth.holds.kept.keeps(space, mark, bundle);
  }

  /**
   * The heads as of the revocation would keep what an earlier decision holds. So each such decision
   * is settled first, by a removal of its own.
   */
  private void removeIfAble(Due due, Cutoff cutoff) {
    SpaceAccess access = auth.verifiedStore.access(due.space());
    Map<Due, Cutoff> answered = new HashMap<>(cutoffs);
    List<Due> others = otherCases(due);
    cutoffs.keySet().removeIf(each -> due.equals(new Due(each.space(), each.device(), null)));
    Hash authority =
        removesIn(access)
            ? auth.recorder.authority(access, Role.ADMIN)
            : grantButFor(access, due.device());
    if (authority == null || !answered.keySet().containsAll(others)) {
      return;
    }
    // A removal is for good, so it must not leave out work that is merely unconfirmed here.
    late().dated(due.space(), caseOf(due), cutoff.late, new BitSet());
    Membership membership = auth.membership(due.space());
    Set<Hash> leftOut = new HashSet<>(cutoff.late);
    for (Due other : others) {
      Cutoff earlier = requireNonNull(answered.get(other));
      if (!leftOut.containsAll(earlier.late)) {
        membership.settle(authority, caseOf(other), earlier.late, earlier.heads);
      }
    }
    membership.removeRevoked(authority, due.device(), cutoff.late, cutoff.heads);
    if (dueIn(auth.verifiedStore.access(due.space())).isEmpty()) {
      membership.rotateIfAble();
    }
  }

  @Override
  public boolean lacksProof(Due due) {
    return new Witnessing(auth, due.space()).lacksProof(caseOf(due));
  }

  @Override
  public void proved(Due due, Action.Dating dating) {
    new Witnessing(auth, due.space()).proved(caseOf(due), dating);
  }

  /** The item reaches the replicas anew, so they must be asked about it again. */
  @Override
  public void lost(Hash space, Hash id) {
    if (auth.engine.get(PRIVATE, PrivateRow.REVOKED_MEMBERS.key(space)) != null) {
      long position = auth.verifiedStore.store().space(space).position(id);
      Item item = position == 0 ? null : auth.verifiedStore.item(space, position);
      if (item instanceof Bundle bundle) {
        hadBeforeRevoking(space, bundle.context().author()); // While that can still be told.
      }
      if (item != null) {
        auth.holds.arrived(item);
      }
    }
  }

  @Override
  public boolean carriedIn(Item item) {
    if (!(item instanceof Bundle bundle)) {
      // A withdrawal of an approver acts with no bundle after it.
      return item instanceof Statement record
          && record.isAccessRecord()
          && auth.trust.isRevokedOther(record.author())
          && new AccessRecord(record).action() instanceof Action.Note
          && doubt(item.space(), record.author(), item.id());
    }
    SpaceAccess access = auth.verifiedStore.access(item.space());
    boolean recorded = doubt(item.space(), bundle.context().author(), item.id());
    if (access.has(bundle.context().grant())) {
      for (AccessRecord grant : access.lineOf(bundle.context().grant())) {
        if (!grant.founds() && auth.trust.isRevokedOther(grant.author())) {
          recorded |= doubt(item.space(), grant.author(), grant.id());
        }
      }
    }
    return recorded;
  }

  private boolean doubt(Hash space, PublicKey author, Hash item) {
    return isInQuestion(space, author) && new Witnessing(auth, space).doubt(author, item);
  }

  @Override
  public List<Hash> bearWitness() {
    List<Hash> spaces = spacesUnderReview();
    spaces.removeIf(space -> !new Witnessing(auth, space).testify());
    return spaces;
  }

  @Override
  public void answerWitnesses() {
    spacesUnderReview().forEach(space -> new Witnessing(auth, space).answer());
  }

  @Override
  public void renewKeys(Set<Hash> read) {
    new KeyRenewals(auth).renew(read);
  }
}
