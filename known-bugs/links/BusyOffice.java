import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;

/** "HOME make N" founds N spaces with the member "tablet". "HOME edit N" edits the first N in turn, and syncs each edit. */
public class BusyOffice {
  public static void main(String[] args) {
    int spaces = Integer.parseInt(args[2]);
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    SyncOptions options = SyncOptions.defaults().withTimeout(Duration.ofSeconds(300));
    try (Device device = Device.open(Path.of(args[0]), unlock, DeviceOptions.defaults().withoutFsync())) {
      if (args[1].equals("make")) {
        for (int n = 0; n < spaces; n++) device.createSpace("ship-" + n).add("tablet", Role.READER);
        System.out.println(device.sync(options).upToDate());
        return;
      }
      for (int turn = 0; ; turn++) {
        device.space("ship-" + turn % spaces).document("log").put("{\"turn\":" + turn + "}");
        device.sync(options);
        System.out.println(turn);
      }
    }
  }
}
