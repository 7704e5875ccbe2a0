package org.blindrelay.client.auth;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.client.storage.Rows;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;

/**
 * Has an admin's sync start the new key that a revocation makes due in a large space. Otherwise
 * each writer's next edit would wait to wrap a key of its own to every member.
 */
final class KeyRenewals {
  /** Wrapping to this many takes some 10 ms, which an edit can afford. */
  private static final int MAX_MEMBERS_LEFT_TO_WRITERS = 64;

  private final Workspace workspace;

  KeyRenewals(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Call it whenever the space's records or the revocation list have changed. */
  void review(SpaceAccess access, Batch batch) {
    if (isDueHere(access)) {
      batch.put(PRIVATE, Rows.KEY_TO_CHECK.key(access.space()), access.space().toBytes());
    }
  }

  private boolean isDueHere(SpaceAccess access) {
    return !workspace.trust.list().entries().isEmpty()
        && access.rights().role(workspace.identity.id()) == Role.ADMIN
        && access.rights().everGranted().size() > MAX_MEMBERS_LEFT_TO_WRITERS
        && !workspace.trust.list().withholdsKeysFrom(workspace.identity.id())
        && !workspace.trust.doubts(access.space());
  }

  /** Takes the spaces that were just read from the cluster, where another's key would show. */
  void renew(Set<Hash> read) {
    workspace.spaces.catchUp();
    for (byte[] row : Rows.KEY_TO_CHECK.values(workspace.engine)) {
      Hash space = Hash.fromBytes(row);
      if (read.contains(space) && !workspace.verifiedStore.isAccessDamaged(space)) {
        workspace.engine.write(new Batch().delete(PRIVATE, Rows.KEY_TO_CHECK.key(space)));
        SpaceAccess access = workspace.verifiedStore.access(space);
        if (isDueHere(access)
            && workspace.keyring.currentEpoch(access) == null
            && !workspace.recorder.safeEpochs.toHandOn(access).isEmpty()) {
          workspace.recorder.rotate(space);
        }
      }
    }
  }
}
