package org.blindrelay.chaos.load;

import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Reports.Copy;

/**
 * Ends of a guest's grant that chance alone seldom brings about. The guest has an edit acked. Then
 * the administrator demotes it without having synced. Or it takes the guest's next edits and a
 * photo by peer sync and removes it, but does not get them all to the cluster. Another member then
 * syncs and reads.
 */
final class Dismissals {
  private static final Duration SYNC_LIMIT = Duration.ofSeconds(1);

  /** More than the upload's first frame takes beside the removal. */
  private static final int WORK_BYTES = 750_000;

  private final Office office;
  private final Reports reports;
  private final BreakingSockets adminsLink;
  private final Tablet guest;
  private final Tablet witness;

  /** The guest must have no subscription, which would upload the photo. */
  Dismissals(
      Office office, Reports reports, BreakingSockets adminsLink, Tablet guest, Tablet witness) {
    this.office = office;
    this.reports = reports;
    this.adminsLink = adminsLink;
    this.guest = guest;
    this.witness = witness;
  }

  /** Call it in the administrator's turn. Nobody else waits for a turn while holding one. */
  void stage(Random random) {
    guest.turn.lock();
    witness.turn.lock();
    try {
      String space = office.pickSpace(random);
      office.makeWriter(space, guest.name);
      int report = office.reportCount() - 1;
      if (office.admin.sync(SYNC_LIMIT) && guest.sync(SYNC_LIMIT) && work(space, report, random)) {
        if (random.nextInt(3) == 0) {
          office.makeReader(space, guest.name);
          office.admin.sync(SYNC_LIMIT);
        } else {
          reports.editMuch(copy(guest, space, report), WORK_BYTES, random);
          reports.attach(copy(guest, space, report), random);
          office.admin.syncWith(guest);
          office.remove(space, guest.name);
          uploadInPart(random);
        }
        witness.sync(SYNC_LIMIT);
        witness.observe(() -> Optional.of(reports.read(copy(witness, space, report), false)));
      }
    } finally {
      witness.turn.unlock();
      guest.turn.unlock();
    }
  }

  /** Returns whether the guest got an edit acked, and the witness has it. */
  private boolean work(String space, int report, Random random) {
    Copy copy = copy(guest, space, report);
    if (guest.device().space(space).role() != Role.WRITER || Reports.isInDoubt(copy.document())) {
      return false;
    }
    reports.edit(copy, random);
    return guest.sync(SYNC_LIMIT) && witness.sync(SYNC_LIMIT);
  }

  private static Copy copy(Tablet tablet, String space, int report) {
    return Copy.of(tablet, space, tablet.device().space(space), report);
  }

  private void uploadInPart(Random random) {
    if (random.nextBoolean()) {
      office.admin.syncAccess(SYNC_LIMIT);
      return;
    }
    adminsLink.breakAfter(WORK_BYTES - random.nextInt(WORK_BYTES / 3));
    try {
      office.admin.sync(SYNC_LIMIT);
    } finally {
      adminsLink.mend();
    }
  }
}
