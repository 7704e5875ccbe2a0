package org.blindrelay.chaos.load;

import java.util.List;
import java.util.Random;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;

/** Mostly syncs on a metered link, and fetches some of the attachments that this leaves out. */
final class Metered extends Extra {
  static final String NAME = "metered";

  Metered(Setting setting) {
    super(setting, setting.open(NAME));
  }

  @Override
  void act(Random random) {
    int percent = random.nextInt(100);
    if (percent < 70) {
      tablet.device().setMetered(percent >= 5);
      checkLeftOut(tablet.sync(pick(LIMITS, random), SyncResult::upToDate));
    } else if (percent < 80) {
      openReports().stream()
          .filter(copy -> !savedElsewhere(copy.document()).isEmpty())
          .limit(1)
          .forEach(this::fetch);
    } else if (percent < 90) {
      visitShipmate(random);
    } else {
      compareViews();
    }
  }

  /** Attachments that it lacks keep no item from a shipmate. */
  @Override
  void syncWith(Tablet peer) {
    Handover handover =
        new Handover(Internals.core(tablet.device()), Internals.core(peer.device()));
    super.syncWith(peer);
    handover.requireCopied();
  }

  /** Whether a warning says only that no server answered for what was left for later. */
  static boolean isOutOfReach(String warning) {
    return warning.startsWith("could not download attachments")
        || (warning.startsWith("an attachment in") && warning.endsWith("(no replica answered)"));
  }

  /** A sync that names nothing as left out has brought every saved attachment. */
  private void checkLeftOut(SyncResult result) {
    if (result.upToDate() && result.leftOut().isEmpty()) {
      openReports().forEach(copy -> expectWhole(copy, "complete sync"));
    }
  }

  private void fetch(Copy copy) {
    SyncOptions options = SyncOptions.defaults().withTimeout(LIMITS.get(1));
    try {
      for (String name : savedElsewhere(copy.document())) {
        tablet.device().fetchAttachment(copy.space(), copy.document().name(), name, options);
      }
    } catch (BlindrelayException outOfReach) {
      return;
    }
    expectWhole(copy, "fetch");
  }

  private void expectWhole(Copy copy, String deed) {
    List<String> lacking =
        savedElsewhere(copy.document()).isEmpty()
            ? List.of()
            : List.of(copy.document().name() + " lacks attachments");
    record.add(new Viewed(record.now(), NAME, copy.space(), deed, lacking));
  }

  private static List<String> savedElsewhere(Document document) {
    return document.attachmentInfo().stream()
        .filter(file -> file.status() == AttachmentInfo.Status.SAVED && !file.downloaded())
        .map(AttachmentInfo::name)
        .toList();
  }

  @Override
  void end() {
    tablet.device().setMetered(false);
  }
}
