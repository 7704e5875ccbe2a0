package org.blindrelay.client.sync;

import java.util.LinkedHashSet;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Holdings;

/** Which spaces a device syncs, as its inbox and the access records that it holds say. */
final class Following {
  private Following() {}

  /** Those it is a member of, or may be: the grant has yet to come, or a record is damaged. */
  static Set<Hash> spaces(SyncHost host) {
    Holdings holdings = host.holdings();
    PublicKey self = host.signer().publicKey();
    Hash inbox = Notice.inboxOf(self);
    Set<Hash> spaces = new LinkedHashSet<>();
    for (long position = holdings.store().space(inbox).end().position(); position > 0; position--) {
      if (holdings.item(inbox, position) instanceof Notice notice) {
        Hash space = notice.grantedSpace();
        if (!holdings.store().space(space).holds(notice.grant())
            || isMember(host, space)
            || holdings.isAccessDamaged(space)) {
          spaces.add(space);
        }
      }
    }
    return spaces;
  }

  static boolean isMember(SyncHost host, Hash space) {
    return host.holdings().access(space).isMember(host.signer().publicKey());
  }
}
