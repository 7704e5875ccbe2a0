import java.nio.file.Path;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;

/**
 * Writes a number of changes to a device's space "aurora". A tenth are the keystrokes of the
 * document "long", and the rest make reports of ten changes each.
 */
public class Fill {
  public static void main(String[] args) {
    int changes = Integer.parseInt(args[1]);
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    try (Device device =
        Device.open(Path.of(args[0]), unlock, DeviceOptions.defaults().withoutFsync())) {
      Space space = device.space("aurora");
      for (int i = 0; i < changes * 9 / 100; i++) {
        Document report = space.document("report-" + i);
        report.put(
            "{\"vessel\": \"v%d\", \"hours\": 0, \"notes\": \"pitting at frame f%d\"}"
                .formatted(i % 200, i % 1000));
        for (int edit = 1; edit < 10; edit++) {
          String place = "/item" + edit;
          report.edit(each -> each.set(place, "sound"));
        }
      }
      Document typed = space.document("long");
      typed.put("{\"hours\": 0, \"notes\": \"\"}");
      String words = "bow plating sound ";
      for (int i = 0; i < changes / 10 - 1; i++) {
        int at = i;
        String letter = String.valueOf(words.charAt(i % words.length()));
        typed.edit(each -> each.splice("/notes", at, 0, letter));
      }
    }
  }
}
