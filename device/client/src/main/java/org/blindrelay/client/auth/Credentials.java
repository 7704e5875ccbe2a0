package org.blindrelay.client.auth;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Arrays;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationList;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Chooses among the credentials of a device that was enrolled more than once. It may be the last to
 * hear which is cut, so it keeps a spare.
 */
public final class Credentials {
  private static final byte[] SPARE = PrivateRow.SPARE_CREDENTIAL.key();

  private final AuthContext auth;
  private final RevocationList list;

  public Credentials(AuthContext auth) {
    this.auth = auth;
    this.list = auth.revocations.list();
  }

  /** Takes an invite's, though an appointment stays in use. Throws if it is known to be no good. */
  public void offer(Credential offered, Batch batch) {
    if (list.shutOutBy(offered) != null
        || list.isRevoked(offered.issuer(auth.organization.recovery().id()))) {
      throw new BlindrelayException(
          "That invite is of no use: this device, or the administrator who made it, was revoked.");
    }
    Credential present = best();
    if (present.isAdministrator() && !list.isCut(present)) {
      batch.put(PRIVATE, SPARE, offered.encode());
    } else if (!Arrays.equals(present.encode(), offered.encode())) {
      use(offered, present, batch);
    }
  }

  /** Takes an appointment. Should that prove cut, the enrolment is still good. */
  void appoint(Credential appointment, Batch batch) {
    Credential present = auth.identity.credential();
    if (present.isAdministrator()) {
      Identity.putMembership(batch, auth.organization, appointment);
    } else {
      use(appointment, present, batch);
    }
  }

  /** The one in use, which the spare replaces once it is known to be cut. */
  public Credential best() {
    Credential present = auth.identity.credential();
    byte[] spare = list.isCut(present) ? auth.engine.get(PRIVATE, SPARE) : null;
    if (spare != null && !list.isCut(Credential.decode(spare))) {
      auth.engine.write(use(Credential.decode(spare), present, new Batch()));
    }
    return auth.identity.credential();
  }

  private Batch use(Credential credential, Credential spare, Batch batch) {
    return Identity.putMembership(batch, auth.organization, credential)
        .put(PRIVATE, SPARE, spare.encode());
  }
}
