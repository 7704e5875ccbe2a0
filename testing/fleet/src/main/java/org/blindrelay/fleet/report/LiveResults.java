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
import org.blindrelay.fleet.workload.Workload;

/** How long edits made online took, from when each was due: to its ack, and to each follower. */
final class LiveResults {
  /** After an outage, the servers have this long to start. */
  private static final long GRACE_NANOS = Workload.nanos(10);

  private final long graceEnds;
  private final Samples acked = new Samples();
  private final Samples ackedAfterGrace = new Samples();
  private final Samples stored = new Samples();
  private long neverStored;

  private LiveResults(long zero) {
    graceEnds = zero + GRACE_NANOS;
  }

  /** Adds {@code live}, {@code board} and {@code desks} to a report. */
  static void addTo(JsonObject report, Fleet fleet, List<WorkerRecord> records) {
    long zero = records.get(0).zero();
    LiveResults live = new LiveResults(zero);
    LiveResults board = new LiveResults(zero);
    LiveResults desks = new LiveResults(zero);
    Samples lag = new Samples();
    SpaceLedger.forEach(
        records,
        ledger -> {
          List<Member> authors =
              ledger.members().stream().filter(one -> !one.log().editsDue().isEmpty()).toList();
          LiveResults results = ledger.space() == fleet.board() ? board : live;
          authors.forEach(author -> results.addAcks(ledger, author));
          for (Member member : ledger.members()) {
            Fleet.Role role = fleet.role(member.device().device());
            if (role == Fleet.Role.DESK) {
              desks.addDeliveries(authors, member);
              addLag(lag, ledger, member);
            } else if (role.staysOnline()) {
              results.addDeliveries(authors, member);
            }
          }
        });
    report.add("live", live.json());
    if (fleet.workload().storm().followsOutage()) {
      report.add("live_acked_from_10_s", live.ackedAfterGrace.times());
    }
    report.add("board", board.json());
    JsonObject ofDesks = desks.json();
    ofDesks.remove("acked");
    ofDesks.add("lag", lag.times());
    report.add("desks", ofDesks);
  }

  private JsonObject json() {
    JsonObject json = new JsonObject();
    json.add("acked", acked.times());
    json.add("stored_on_follower", stored.times());
    json.addProperty("never_stored_on_follower", neverStored);
    return json;
  }

  /** From the first ack of each of the run's bundles, those from sea too, until a desk had it. */
  private static void addLag(Samples lag, SpaceLedger ledger, Member desk) {
    for (Member author : ledger.members()) {
      Chain chain = author.chain();
      for (int bundle = 0; bundle < chain.bundles().size(); bundle++) {
        Long at = desk.stored().get(chain.bundles().get(bundle).bundle());
        if (at != null && chain.ackedAt(bundle) != Chain.NEVER) {
          lag.add(Math.max(0, at - chain.ackedAt(bundle)));
        }
      }
    }
  }

  private void addAcks(SpaceLedger ledger, Member member) {
    Chain chain = member.chain();
    for (int bundle = 0; bundle < chain.bundles().size(); bundle++) {
      long at =
          photosOf(member, bundle)
              .mapToLong(ledger::ackedAt)
              .reduce(chain.ackedAt(bundle), Math::max);
      if (at != Chain.NEVER) {
        for (long due : editsDue(member, bundle)) {
          acked.add(at - due);
          if (due >= graceEnds) {
            ackedAfterGrace.add(at - due);
          }
        }
      }
    }
  }

  private void addDeliveries(List<Member> authors, Member follower) {
    authors.stream()
        .filter(author -> author.device().device() != follower.device().device())
        .forEach(author -> addDeliveries(author, follower.stored()));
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
