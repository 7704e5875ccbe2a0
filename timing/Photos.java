import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.*;
import org.blindrelay.client.*;

/** The library's part of timing/photos. It takes so many photos of 100 KB, ten to a report. */
class Photos extends Timer {
  public static void main(String[] args) {
    int photos = Integer.parseInt(args[0]);
    try (Device admin = open("admin")) {
      Space ship = admin.createSpace("aurora");
      List<Device> readers = new ArrayList<>();
      for (String name : List.of("library", "command", "api")) {
        readers.add(enrol(admin, name, DeviceOptions.defaults()));
      }
      time("attach", photos, i -> attach(ship.document("report-" + i / 10), "photo-" + i % 10));
      require(once("progress", admin::attachmentProgress).toSend() == photos);
      run("send first", ship.document("report-0")::sendFirst);
      sync("upload", admin);
      readers.forEach(reader -> sync("download", reader));
      read(readers.get(0));
      readers.forEach(Device::close);
    }
  }

  private static Object attach(Document report, String name) {
    return report.attach(name, new ByteArrayInputStream(new byte[100_000]), new byte[5_000]);
  }

  private static void read(Device tablet) {
    Space ship = tablet.space("aurora");
    Document report = ship.document("report-0");
    run("status", () -> List.of(tablet.status(), tablet.attachmentProgress()));
    require(once("describe", report::attachmentInfo).size() == 10);
    require(once("preview", () -> report.preview("photo-0")).isPresent());
    run(
        "split file",
        () -> tablet.files().writeSplit(Path.of("stick"), List.of(ship), 50_000_000, file -> {}));
    run("policy", () -> ship.setAttachmentPolicy(AttachmentPolicy.ON_DEMAND));
    tablet.setAttachmentBudget(0L);
    run("evict all", tablet::evictAttachmentsWithoutSync);
    require(!report.isDownloaded("photo-0"));
    SyncOptions options = SyncOptions.defaults();
    run("fetch", () -> tablet.fetchAttachment("aurora", "report-0", "photo-0", options));
    require(report.isDownloaded("photo-0"));
  }
}
