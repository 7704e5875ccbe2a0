import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.*;

/**
 * Gives the device "admin" three reports with so many changes each: a plain one, a submitted one,
 * and one that was submitted and then signed. It times reading each one's review after an edit.
 */
public class InReview {
  private static final List<String> NAMES = List.of("plain", "submitted", "signed");

  public static void main(String[] args) {
    int changes = Integer.parseInt(args[0]);
    DeviceOptions quick = DeviceOptions.defaults().withoutFsync();
    try (Device admin = Device.open(Path.of("admin"), Timer.UNLOCK, quick)) {
      Space space = admin.createSpace("aurora");
      for (String name : NAMES) {
        Document report = space.document(name);
        report.put("{}");
        for (int change = 0; change < changes; change++) {
          set(report, change);
        }
        if (!name.equals("plain")) {
          report.review().submit(report.heads(), "Ready");
        }
        if (name.equals("signed")) {
          report.signOffs().sign(report.heads(), "");
        }
      }
    }
    try (Device admin = Timer.open("admin")) {
      for (String name : NAMES) {
        Document report = admin.space("aurora").document(name);
        Review.Summary review =
            Timer.time(
                "edit " + name + ", and read its review",
                21,
                run -> {
                  set(report, run);
                  return report.review().read();
                });
        Timer.require(review.notes().size() == NAMES.indexOf(name));
      }
    }
  }

  private static void set(Document report, int value) {
    report.edit(edit -> edit.set("/reading" + value % 600, value));
  }
}
