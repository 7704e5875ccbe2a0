package org.blindrelay.client.auth;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.Outbox;

/**
 * Calls back devices whose removal has failed after all, or whose work or grant was admitted. A
 * device stops following a space when it learns of its removal, so only a new notice in its inbox
 * makes it look again.
 */
final class Recalls {
  private Recalls() {}

  /** Queues the notices. Every administrator makes the same ones, so each is stored once. */
  static void publish(SpaceAccess access, Outbox outbox) {
    Map<Hash, Set<PublicKey>> targetsByWinner = new TreeMap<>();
    for (AccessRecord removal : access.rights().removals()) {
      for (Hash winner : access.rights().defeaters(removal.id())) {
        PublicKey target = ((Action.Remove) removal.action()).device();
        targetsByWinner.computeIfAbsent(winner, id -> new TreeSet<>()).add(target);
      }
    }
    targetsByWinner.forEach(
        (winner, devices) -> {
          addDependants(access, devices);
          devices.removeIf(device -> !access.isMember(device));
          devices.forEach(
              device -> outbox.publish(new Notice(device, access.space(), winner), new Batch()));
        });
  }

  /** Tells the removed authors of admitted bundles, and those whose admitted grants stand again. */
  static void publish(Hash admission, List<Hash> items, SpaceAccess access, AuthContext auth) {
    Set<PublicKey> authors = new TreeSet<>();
    Set<PublicKey> grantees = new TreeSet<>();
    for (Hash id : items) {
      ChangeContext context =
          StoredBundles.contextOf(auth.verifiedStore.store().space(access.space()), id);
      if (context != null) {
        authors.add(context.author());
      } else if (access.has(id)) {
        access.record(id).grants().forEach(grant -> grantees.add(grant.device().id()));
      }
    }
    addDependants(access, grantees);
    authors.removeIf(access::isMember);
    Stream.concat(authors.stream(), grantees.stream().filter(access::isMember))
        .map(device -> new Notice(device, access.space(), admission))
        .forEach(notice -> auth.outbox.publish(notice, new Batch()));
  }

  /** Adds the devices whose grants rest on those of the given ones. */
  private static void addDependants(SpaceAccess access, Set<PublicKey> devices) {
    for (AccessRecord record : access.records()) {
      if (devices.contains(record.author()) && !record.founds()) {
        record.grants().forEach(grant -> devices.add(grant.device().id()));
      }
    }
  }
}
