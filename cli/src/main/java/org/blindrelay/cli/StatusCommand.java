package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceStatus;
import org.blindrelay.client.HistoryProgress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Where a device stands, from its own store alone. */
@Command(name = "status", description = "Show what this device has not yet saved.")
final class StatusCommand implements Runnable {
  @Mixin Report report;

  private final Home home;

  StatusCommand(Home home) {
    this.home = home;
  }

  @Override
  public void run() {
    home.run(this::print);
  }

  private void print(Device device) {
    DeviceStatus status = device.status();
    JsonObject json = Report.toTree(status);
    json.addProperty("device", device.name());
    json.addProperty("device_id", device.id().toString());
    json.addProperty("joined", device.hasJoined());
    AttachmentProgress attachments =
        device.hasJoined() ? device.attachmentProgress() : AttachmentProgress.NONE;
    json.add("attachments", Report.toTree(attachments));
    List<HistoryProgress> histories = device.historyProgress();
    json.add("histories", Report.gson().toJsonTree(histories));
    List<String> lines = new ArrayList<>();
    lines.add(device.name() + ", with " + Output.count(status.spaces(), "space") + ".");
    lines.add(
        device.hasJoined()
            ? unsaved(status, attachments)
            : "It has not joined yet; see 'device --help'.");
    histories.forEach(each -> lines.add(each.summary()));
    lines.addAll(status.notices());
    report.print(json, lines);
  }

  private static String unsaved(DeviceStatus status, AttachmentProgress attachments) {
    String files =
        attachments.unsent() == null
            ? ""
            : "; "
                + attachments.unsent()
                + " ("
                + Output.megabytes(attachments.bytesToSend())
                + ")";
    if (status.unackedChanges() > 0) {
      return "Not yet saved: "
          + Output.count(status.unackedChanges(), "change")
          + files
          + ". Run 'sync'.";
    } else if (!files.isEmpty()) {
      return "Text saved" + files + ". Run 'sync'.";
    } else if (status.unackedItems() > 0) {
      return "Every change is saved, but enrolments, grants or keys are not. Run 'sync'.";
    }
    return status.hasLostAttachments()
        ? "Text saved, but an attachment is lost."
        : "Everything on it is saved.";
  }
}
