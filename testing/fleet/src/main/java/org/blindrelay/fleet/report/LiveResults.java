package org.blindrelay.fleet.report;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.fleet.check.Chain;
import org.blindrelay.fleet.check.SpaceLedger;
import org.blindrelay.fleet.check.SpaceLedger.Member;
import org.blindrelay.fleet.record.SpaceRecord;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.workload.Fleet;

/** How long live edits took, from when each was due: to its ack, and to each live follower. */
final class LiveResults {
  private final Samples acked = new Samples();
  private final Samples stored = new Samples();
  private long neverStored;

  private LiveResults() {}

  static JsonObject of(Fleet fleet, List<WorkerRecord> records) {
    LiveResults results = new LiveResults();
    SpaceLedger.forEach(
        records,
        ledger ->
            results.add(
                ledger,
                ledger.members().stream()
                    .filter(member -> fleet.role(member.device().device()) == Fleet.Role.LIVE)
                    .toList()));
    JsonObject json = new JsonObject();
    json.add("acked", results.acked.times());
    json.add("stored_on_follower", results.stored.times());
    json.addProperty("never_stored_on_follower", results.neverStored);
    return json;
  }

  private void add(SpaceLedger ledger, List<Member> live) {
    for (Member member : live) {
      Chain chain = member.chain();
      for (int bundle = 0; bundle < chain.bundles().size(); bundle++) {
        long at =
            photosOf(member, bundle)
                .mapToLong(ledger::ackedAt)
                .reduce(chain.ackedAt(bundle), Math::max);
        if (at != Chain.NEVER) {
          editsDue(member, bundle).forEach(due -> acked.add(at - due));
        }
      }

      live.stream()
          .filter(author -> author.device().device() != member.device().device())
          .forEach(author -> addDeliveries(author, member.stored()));
    }
  }

  private void addDeliveries(Member author, Map<Long, Long> received) {
    for (int bundle = 0; bundle < author.chain().bundles().size(); bundle++) {
      long text = received.getOrDefault(author.chain().bundles().get(bundle).bundle(), Chain.NEVER);
      long at =
          photosOf(author, bundle)
              .mapToLong(photo -> received.getOrDefault(photo.id(), Chain.NEVER))
              .reduce(text, Math::max);
      if (at == Chain.NEVER) {
        neverStored += editsDue(author, bundle).size();
      } else {
        editsDue(author, bundle).forEach(due -> stored.add(at - due));
      }
    }
  }

  /** A bundle's edits count as acked, or as stored, only once these are. */
  private static Stream<SpaceRecord.Attached> photosOf(Member author, int bundle) {
    return author.log().attachments().stream().filter(photo -> photo.bundle() == bundle);
  }

  private static List<Long> editsDue(Member author, int bundle) {
    Chain chain = author.chain();
    return author.log().editsDue().subList(chain.edits(bundle), chain.edits(bundle + 1));
  }
}
