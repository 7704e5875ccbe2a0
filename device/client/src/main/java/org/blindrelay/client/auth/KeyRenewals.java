package org.blindrelay.client.auth;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Has an admin's sync start the new key that a revocation makes due in a large space. Otherwise
 * each writer's next edit would wait to wrap a key of its own to every member.
 */
final class KeyRenewals {
  /** Wrapping to this many takes some 10 ms, which an edit can afford. */
  private static final int MAX_MEMBERS_LEFT_TO_WRITERS = 64;

  private final AuthContext auth;

  KeyRenewals(AuthContext auth) {
    this.auth = auth;
  }

  /** Call it whenever the space's records or the revocation list have changed. */
  void review(SpaceAccess access, Batch batch) {
    if (isDueHere(access)) {
      batch.put(PRIVATE, PrivateRow.KEY_TO_CHECK.key(access.space()), access.space().toBytes());
    }
  }

  private boolean isDueHere(SpaceAccess access) {
    return !auth.trust.list().entries().isEmpty()
        && access.rights().role(auth.identity.id()) == Role.ADMIN
        && access.rights().everGranted().size() > MAX_MEMBERS_LEFT_TO_WRITERS
        && !auth.trust.list().withholdsKeysFrom(auth.identity.id())
        && !auth.trust.doubts(access.space());
  }

  /** Takes the spaces that were just read from the cluster, where another's key would show. */
  void renew(Set<Hash> read) {
    auth.spaces.catchUp();
    for (byte[] row : PrivateRow.KEY_TO_CHECK.values(auth.engine)) {
      Hash space = Hash.fromBytes(row);
      if (read.contains(space) && !auth.verifiedStore.isAccessDamaged(space)) {
        auth.engine.write(new Batch().delete(PRIVATE, PrivateRow.KEY_TO_CHECK.key(space)));
        SpaceAccess access = auth.verifiedStore.access(space);
        if (isDueHere(access)
            && auth.keyring.currentEpoch(access) == null
            && !auth.recorder.safeEpochs.toHandOn(access).isEmpty()) {
          auth.recorder.rotate(space);
        }
      }
    }
  }
}
