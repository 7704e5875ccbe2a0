import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.client.*;

/**
 * "HOME make N" founds N spaces and syncs. "HOME make N rekey" also locks the device with a key, which a slow CPU opens
 * quickly. "HOME sync SECONDS" syncs such a device, and prints whether that ended with a claim, the bytes sent and the problems.
 */
public class Spaces {
  public static void main(String[] args) {
    Unlock key = Unlock.key(new byte[32]);
    boolean makes = args[1].equals("make");
    int number = Integer.parseInt(args[2]);
    Unlock unlock = makes ? Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray()) : key;
    try (Device device = Device.open(Path.of(args[0]), unlock, DeviceOptions.defaults().withoutFsync())) {
      if (args.length > 3) device.changeUnlock(key);
      for (int n = 0; makes && n < number; n++) device.createSpace("ship-" + n);
      SyncOptions options = SyncOptions.defaults().withTimeout(Duration.ofSeconds(makes ? 200 : number));
      SyncResult result = device.sync(options);
      if (makes) result = device.sync(options);
      if (makes && result.currentAsOf() == null) throw new IllegalStateException(result.problems().toString());
      System.out.println((result.currentAsOf() != null) + " " + result.bytesSent() + " " + result.problems());
    }
  }
}
