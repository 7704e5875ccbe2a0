package org.blindrelay.chaos.load;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.jspecify.annotations.Nullable;

/**
 * One device's access records, in order of arrival. They tell what it was a member of, and when.
 */
final class AccessHistory {
  private record Arrival(Statement record, long at) {}

  private final List<Arrival> arrivals = new ArrayList<>();

  /** A record that no sync reported counts from when the one before it in its space does. */
  void held(Item item, @Nullable Long reportedAt) {
    if (item instanceof Statement record && record.isAccessRecord()) {
      arrivals.add(new Arrival(record, reportedAt == null ? Long.MIN_VALUE : reportedAt));
    }
  }

  boolean wasMemberAt(long moment, Core core, Hash space) {
    SpaceAccess access = new SpaceAccess(core.organization(), space);
    arrivals.stream()
        .filter(each -> each.record.space().equals(space))
        .takeWhile(each -> each.at <= moment)
        .forEach(each -> access.add(each.record));
    return access.isMember(core.signer().publicKey());
  }
}
