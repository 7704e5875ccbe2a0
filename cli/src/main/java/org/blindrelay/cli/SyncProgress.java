package org.blindrelay.cli;

import java.util.concurrent.TimeUnit;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncListener;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Item;

/** Tells on standard error, every few seconds, how far a long sync has got. */
final class SyncProgress implements SyncListener {
  private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Device device;
  private long toldAt = System.nanoTime();
  private long historyToldAt = toldAt;

  SyncProgress(Device device) {
    this.device = device;
  }

  @Override
  public void acked(Item item) {
    if (item instanceof AttachmentHeader) {
      tellIfDue();
    }
  }

  @Override
  public void stored(Item item) {
    if (System.nanoTime() - historyToldAt >= GAP_NANOS) {
      tellOfHistory();
    }
  }

  private void tellOfHistory() {
    historyToldAt = System.nanoTime();
    device.historyProgress().forEach(each -> Output.note(each.summary()));
  }

  @Override
  public void downloaded(AttachmentHeader attachment) {
    tellIfDue();
  }

  private void tellIfDue() {
    if (System.nanoTime() - toldAt >= GAP_NANOS) {
      tell();
    }
  }

  void tell() {
    toldAt = System.nanoTime();
    tellOfHistory();
    AttachmentProgress now = device.attachmentProgress();
    if (now.unsent() != null && device.status().unackedChanges() == 0) {
      Output.note(
          "Text saved; " + now.unsent() + " (" + Output.megabytes(now.bytesToSend()) + ").");
    }
    if (now.toFetch() > 0) {
      Output.note(Output.count(now.toFetch(), "attachment") + " to fetch.");
    }
  }
}
