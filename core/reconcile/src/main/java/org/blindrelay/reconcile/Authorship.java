package org.blindrelay.reconcile;

import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.jspecify.annotations.Nullable;

/** Who made an item, and under which grant. */
public record Authorship(PublicKey author, Hash grant) {
  /** Null for an item that no decision about a member can hold. */
  public static @Nullable Authorship of(@Nullable Item item) {
    if (item instanceof Bundle bundle) {
      return new Authorship(bundle.context().author(), bundle.context().grant());
    } else if (item instanceof AttachmentHeader header) {
      return new Authorship(header.author(), header.grant());
    }
    return item instanceof Statement record && record.isAccessRecord()
        ? new Authorship(record.author(), new AccessRecord(record).authority())
        : null;
  }

  /** Whether the grant was ended, lowered or suspended, or has fallen with its maker's. */
  public boolean hasLapsedIn(SpaceAccess access) {
    return access.rights().allGrants(author).stream().anyMatch(this::isTheGrant)
        && access.rights().currentGrants(author).stream().noneMatch(this::isTheGrant);
  }

  private boolean isTheGrant(AccessRecord record) {
    return record.id().equals(grant);
  }
}
