import java.nio.file.Path;
import java.util.Random;
import org.blindrelay.access.*;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.*;
import org.blindrelay.store.Batch;

/**
 * Queues notices for a member's inbox, of grants that do not exist, as an unchanged client never
 * would. Usage: JunkNotices HOME SPACE MEMBER COUNT
 */
public class JunkNotices {
  public static void main(String[] args) {
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    try (Device device = Device.open(Path.of(args[0]), unlock, DeviceOptions.defaults())) {
      Core core = Internals.core(device);
      PublicKey member =
          device.space(args[1]).members().stream()
              .filter(m -> m.name().equals(args[2]))
              .findFirst()
              .orElseThrow()
              .id();
      core.run(
          () -> {
            for (int left = Integer.parseInt(args[3]); left > 0; left--) {
              core.outbox().publish(new Notice(member, anyId(), anyId()), new Batch());
            }
          });
    }
  }

  static Hash anyId() {
    byte[] bytes = new byte[32];
    new Random().nextBytes(bytes);
    return Hash.fromBytes(bytes);
  }
}
