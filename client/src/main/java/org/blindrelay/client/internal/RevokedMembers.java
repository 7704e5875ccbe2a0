package org.blindrelay.client.internal;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
 * Keeps track of the revoked devices that this one must still remove from its spaces, and of the
 * spaces that have {@link Suspects}.
 */
final class RevokedMembers implements Removals {
  private final Workspace workspace;

  RevokedMembers(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Call it whenever the space's records or the revocation list have changed. */
  void review(SpaceAccess access, Batch batch) {
    RevocationList list = workspace.revocations.list();
    if (!list.entries().isEmpty()) {
      Set<PublicKey> due = dueIn(access, list);
      byte[] key = Rows.REVOKED_MEMBERS.key(access.space());
      if (due.isEmpty() && new Suspects(workspace).in(access).isEmpty()) {
        batch.delete(PRIVATE, key);
      } else {
        batch.put(PRIVATE, key, new Encoder().id(access.space()).ids(due).toBytes());
      }
    }
  }

  /** Removing a device again settles any dispute that it is part of. */
  private Set<PublicKey> dueIn(SpaceAccess access, RevocationList list) {
    Set<PublicKey> due = new TreeSet<>();
    Rights rights = access.rights();
    PublicKey self = workspace.identity.id();
    if (rights.role(self) == Role.ADMIN
        && !list.isRevoked(self)
        && !workspace.recorder.safeEpochs.toHandOn(access).isEmpty()) {
      for (PublicKey device : rights.everGranted()) {
        if (list.isRevoked(device)
            && (access.isMember(device) || rights.suspension(device) != null)) {
          due.add(device);
        }
      }
      for (AccessRecord removal : rights.removals()) {
        if (list.isRevoked(removal.author()) && rights.isInCycle(removal.id())) {
          due.add(removal.author());
        }
      }
    }
    return due;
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
    if (!workspace.holdings.isAccessDamaged(due.space())
        && dueIn(access, workspace.revocations.list()).contains(due.device())) {
      workspace.membership(due.space()).removeRevoked(due.device(), late, heads);
    }
  }
}
