package org.blindrelay.client.sync;

import java.util.LinkedHashMap;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;

/**
 * Takes items from the cluster during one round. One that a replica cannot supply is named and
 * passed over, so that all else still syncs, but no cursor moves past it.
 */
final class ClusterIntake extends DeviceIntake {
  private record Failure(Hash space, String cause) {}

  final Audits audits;
  private final Tally tally;
  private final boolean linkHasDropped;
  private final Map<Hash, Failure> failures = new LinkedHashMap<>();

  ClusterIntake(SyncHost host, Tally tally, Audits audits, boolean linkHasDropped) {
    super(host);
    this.audits = audits;
    this.tally = tally;
    this.linkHasDropped = linkHasDropped;
  }

  /** A message for each item that no replica has supplied, by its id. */
  Map<Hash, String> unobtained() {
    Map<Hash, String> messages = new LinkedHashMap<>();
    failures.forEach(
        (id, failure) -> {
          if (!holdings().store().space(failure.space).holds(id)) {
            String where = "item " + id + " of space " + host.describe(failure.space);
            messages.put(id, where + " could not be had from any replica: " + failure.cause);
          }
        });
    return messages;
  }

  @Override
  public void store(Item item) {
    holdings().admit(item, new Batch());
    tally.stored(item);
  }

  /** After a drop, some of the parts may be here already. */
  @Override
  public boolean takesRidingParts() {
    return !linkHasDropped;
  }

  @Override
  public boolean excuses(Hash need) {
    return failures.containsKey(need);
  }

  @Override
  public boolean giveUpOnItem(Hash space, Hash item, String cause) {
    failures.put(item, new Failure(space, cause));
    return false;
  }

  @Override
  public boolean giveUpOnPart(Item item, Hash part) {
    holdings().store().space(item.space()).markPartDamaged(part);
    return true;
  }

  @Override
  public void sourceLacks(Hash space, Hash item) {
    host.outbox().doubt(space, item);
    if (!host.outbox().contains(space, item)) {
      audits.foundStrayCache(space, item);
    }
  }
}
