package org.blindrelay.client.internal;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.Removals;

/**
 * Keeps track of the revoked devices that are still in this one's spaces, and of the spaces that
 * have {@link Suspects}.
 */
final class RevokedMembers implements Removals {
  private final Workspace workspace;

  RevokedMembers(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Call it whenever the space's records or the revocation list have changed. */
  void review(SpaceAccess access, Batch batch) {
    if (!workspace.revocations.list().entries().isEmpty()) {
      Set<PublicKey> due = dueIn(access);
      byte[] key = Rows.REVOKED_MEMBERS.key(access.space());
      if (due.isEmpty() && new Suspects(workspace).in(access).isEmpty()) {
        batch.delete(PRIVATE, key);
      } else {
        batch.put(PRIVATE, key, new Encoder().id(access.space()).ids(due).toBytes());
      }
    }
  }

  /** Removing a device again settles any dispute that it is part of. */
  private Set<PublicKey> dueIn(SpaceAccess access) {
    RevocationList list = workspace.revocations.list();
    Rights rights = access.rights();
    if (!access.isMember(workspace.identity.id()) || list.isRevoked(workspace.identity.id())) {
      return Set.of();
    }
    Set<PublicKey> due = workspace.trust.unremoved(access);
    if (removesIn(access)) {
      for (AccessRecord removal : rights.removals()) {
        if (list.isRevoked(removal.author()) && rights.isInCycle(removal.id())) {
          due.add(removal.author());
        }
      }
    } else {
      due.removeIf(
          device -> rights.allGrants(device).stream().noneMatch(g -> g.gives(device, Role.WRITER)));
    }
    return due;
  }

  private boolean removesIn(SpaceAccess access) {
    return access.rights().role(workspace.identity.id()) == Role.ADMIN
        && !workspace.recorder.safeEpochs.toHandOn(access).isEmpty();
  }

  @Override
  public boolean hasUnlisted() {
    workspace.spaces.catchUp();
    return !workspace.revoker().unlisted().isEmpty();
  }

  @Override
  public void matchDirectory() {
    workspace.spaces.catchUp();
    workspace.revoker().matchDirectory();
  }

  @Override
  public List<Due> due() {
    List<Due> due = unremoved();
    due.removeIf(each -> !isRemoval(each) && !needsDating(each));
    return due;
  }

  /** The removals that this device is to record. */
  List<Due> removals() {
    List<Due> due = unremoved();
    due.removeIf(each -> !isRemoval(each));
    return due;
  }

  private boolean isRemoval(Due due) {
    return removesIn(workspace.holdings.access(due.space()));
  }

  private boolean needsDating(Due due) {
    LateBundles late = workspace.keyring.late();
    return late.awaitsDating(due.space(), due.device())
        || !late.wasEverDated(due.space(), due.device());
  }

  private List<Due> unremoved() {
    List<Due> due = new ArrayList<>();
    for (byte[] row : rows()) {
      Decoder in = new Decoder(row);
      Hash space = in.hash();
      for (int left = in.count(); left > 0; left--) {
        due.add(new Due(space, in.publicKey()));
      }
    }
    return due;
  }

  /** The spaces with a removal that is due, or with a suspect. */
  List<Hash> spacesUnderReview() {
    return rows().stream().map(row -> new Decoder(row).hash()).collect(toList());
  }

  private List<byte[]> rows() {
    if (workspace.revocations.list().entries().isEmpty()) {
      return List.of();
    }
    workspace.spaces.catchUp();
    return Rows.REVOKED_MEMBERS.values(workspace.engine);
  }

  @Override
  public void complete(Due due, Collection<Hash> late, Collection<Hash> heads) {
    SpaceAccess access = workspace.holdings.access(due.space());
    if (workspace.holdings.isAccessDamaged(due.space()) || !dueIn(access).contains(due.device())) {
      return;
    }
    // A removal is for good, so it must not leave out work that is merely unconfirmed here.
    boolean removes = removesIn(access);
    BitSet unsaved =
        removes ? new BitSet() : workspace.outbox.saved().unsavedPositions(due.space());
    workspace.keyring.late().dated(due.space(), due.device(), late, unsaved);
    if (removes) {
      workspace.membership(due.space()).removeRevoked(due.device(), late, heads);
    }
  }
}
