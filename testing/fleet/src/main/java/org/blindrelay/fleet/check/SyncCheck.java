package org.blindrelay.fleet.check;

import static org.blindrelay.fleet.check.Violations.millis;
import static org.blindrelay.fleet.record.Violation.Kind.FAILED_SYNC;
import static org.blindrelay.fleet.record.Violation.Kind.FALSE_UP_TO_DATE;
import static org.blindrelay.fleet.record.Violation.Kind.MISSED_DEADLINE;
import static org.blindrelay.fleet.record.Violation.Kind.REPORTED_LOSS;
import static org.blindrelay.fleet.record.Violation.Kind.WRONG_STORE;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.blindrelay.fleet.check.SpaceLedger.Member;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.DeviceRecord.Meeting;
import org.blindrelay.fleet.record.DeviceRecord.Sync;
import org.blindrelay.fleet.record.DeviceRecord.Times;
import org.blindrelay.fleet.record.Holding;
import org.blindrelay.fleet.record.SpaceRecord;

/** Compares every "up to date" with the acks that anyone had seen, and with the device's store. */
final class SyncCheck {
  private final Violations violations;
  private final long allowanceNanos;

  /** The allowance is for the difference between machines' clocks. */
  SyncCheck(Violations violations, long allowanceNanos) {
    this.violations = violations;
    this.allowanceNanos = allowanceNanos;
  }

  void checkDeadlines(DeviceRecord device, long deadlineNanos) {
    for (Sync sync : device.syncs()) {
      long took = sync.times().returned() - sync.times().due();
      if (sync.failure() != null) {
        violations.add(
            FAILED_SYNC, name(device, sync) + " did not reach \"up to date\": " + sync.failure());
      } else if (took > deadlineNanos) {
        violations.add(
            MISSED_DEADLINE, name(device, sync) + " missed its deadline: " + millis(took));
      }
    }
  }

  void checkLosses(DeviceRecord device) {
    for (String loss : device.losses()) {
      violations.add(REPORTED_LOSS, "device " + device.device() + " reported that " + loss);
    }
  }

  /** Checks the moments of completion that a device claims, by its own clock. */
  void checkCompletion(DeviceRecord device) {
    for (Sync sync : device.syncs()) {
      Times times = sync.times();
      long lastStep = Math.max(times.started(), Math.max(times.lastAck(), times.lastStore()));
      if (sync.failure() == null && times.completed() < lastStep) {
        String early = millis(lastStep - times.completed());
        violations.add(
            FALSE_UP_TO_DATE,
            name(device, sync) + " claims completion " + early + " before its last step");
      } else if (times.completed() > times.returned()) {
        violations.add(
            FALSE_UP_TO_DATE, name(device, sync) + " claims completion after it returned");
      }
    }
  }

  void check(SpaceLedger ledger) {
    List<Member> members = ledger.members();
    List<SpaceRecord.Attached> attachments =
        members.stream()
            .flatMap(one -> one.log().attachments().stream())
            .filter(one -> one.bundle() >= 0)
            .toList();
    // All of a fleet may follow one space, in which few write.
    List<Member> authors = members.stream().filter(ledger::hasWritten).toList();
    for (Member member : members) {
      List<Sync> syncs = member.device().syncs();
      for (Sync sync : syncs) {
        if (sync.failure() == null) {
          String claim =
              name(member.device(), sync) + " said \"up to date\" in space " + ledger.space();
          checkDownloaded(ledger, authors, member, sync, claim);
          checkUploaded(ledger, authors, member, sync, claim);
          checkAttachments(ledger, attachments, member, sync, claim);
        }
      }
      for (Meeting meeting : member.device().meetings()) {
        members.stream()
            .filter(other -> other.device().device() == meeting.partner())
            .forEach(partner -> checkMeeting(member, partner, meeting));
      }
    }
  }

  private void checkDownloaded(
      SpaceLedger ledger, List<Member> authors, Member member, Sync sync, String claim) {
    int device = member.device().device();
    int mark = sync.mark() + 1;
    for (int author : ledger.preloaded().bundles().keySet()) {
      if (ledger.held(device, mark, author) < 0) {
        violations.add(FALSE_UP_TO_DATE, claim + " without all the history by device " + author);
        return;
      }
    }
    long digest = ledger.preloaded().digest();
    for (Member author : authors) {
      int held =
          Math.min(
              ledger.held(device, mark, author.device().device()), author.chain().bundles().size());
      long missedAck = author.chain().firstAckAfter(storedInTime(member, author, held, sync));
      if (missedAck < sync.times().completed() - allowanceNanos) {
        String age = millis(sync.times().completed() - missedAck);
        violations.add(
            FALSE_UP_TO_DATE,
            claim
                + " without a bundle by device "
                + author.device().device()
                + ", acked "
                + age
                + " earlier");
      }
      digest += author.chain().digest(held);
    }
    if (digest != member.log().verifiedStore().get(mark).digest()) {
      violations.add(
          FALSE_UP_TO_DATE,
          claim + ", but its store holds other bundles than their authors sealed");
    }
  }

  /** Leaves out what was pushed to a live device between a sync's completion and its mark. */
  private static int storedInTime(Member member, Member author, int held, Sync sync) {
    int count = held;
    while (count > 0
        && member.stored().getOrDefault(author.chain().bundles().get(count - 1).bundle(), 0L)
            > sync.times().completed()) {
      count--;
    }
    return count;
  }

  /**
   * A device owes acks for its own edits, and for what it took from shipmates at sea. What it got
   * from the cluster is on two replicas already, even if its author has yet to hear so.
   */
  private void checkUploaded(
      SpaceLedger ledger, List<Member> authors, Member member, Sync sync, String claim) {
    int device = member.device().device();
    int ashore = member.device().syncs().get(0).mark();
    for (Member author : authors) {
      int number = author.device().device();
      int owed =
          number == device
              ? author.chain().bundlesFor(member.log().verifiedStore().get(sync.mark()).edits())
              : ledger.held(device, ashore, number);
      if (author.chain().allAcked(owed) > sync.times().completed() + allowanceNanos) {
        violations.add(
            FALSE_UP_TO_DATE,
            claim + " before all that it held by device " + number + " was acked");
      }
    }
  }

  /** The same both ways for attachments. That their parts are here too, the reads check. */
  private void checkAttachments(
      SpaceLedger ledger, List<SpaceRecord.Attached> all, Member member, Sync sync, String claim) {
    long completed = sync.times().completed();
    int ashore = member.device().syncs().get(0).mark();
    int sealed = member.chain().bundlesFor(member.log().verifiedStore().get(sync.mark()).edits());
    Set<Long> held = new HashSet<>();
    for (SpaceRecord.Attached one : member.log().attachments()) {
      boolean isOwed = one.bundle() >= 0 ? one.bundle() < sealed : one.mark() <= ashore;
      if (isOwed && ledger.ackedAt(one) > completed + allowanceNanos) {
        violations.add(FALSE_UP_TO_DATE, claim + " before a photo that it held was acked");
      } else if (one.mark() <= sync.mark() + 1
          && member.stored().getOrDefault(one.id(), 0L) <= completed) {
        held.add(one.id());
      }
    }
    if (all.stream()
        .anyMatch(
            one -> !held.contains(one.id()) && ledger.ackedAt(one) < completed - allowanceNanos)) {
      violations.add(FALSE_UP_TO_DATE, claim + " without a photo that was acked earlier");
    }
  }

  private void checkMeeting(Member member, Member partner, Meeting meeting) {
    Holding ours = member.log().verifiedStore().get(meeting.mark());
    Holding theirs = partner.log().verifiedStore().get(meeting.partnersMark());
    if (ours.digest() != theirs.digest()) {
      violations.add(
          WRONG_STORE,
          "devices %d and %d differ in space %d after syncing at sea"
              .formatted(member.device().device(), meeting.partner(), member.log().space()));
    }
  }

  private static String name(DeviceRecord device, Sync sync) {
    return "the "
        + sync.purpose().name().toLowerCase(Locale.ROOT)
        + " sync of device "
        + device.device();
  }
}
