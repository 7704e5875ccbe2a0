import com.google.gson.JsonPrimitive;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;
import org.blindrelay.client.tooling.Internals;

/**
 * Twenty authors insert lines all over a report's text or its list, and sync in turn. Prints the CPU
 * milliseconds of another device's first read, with conflicts. Usage: ManyAuthors DIR /text|/list
 */
public class ManyAuthors {
  public static void main(String[] args) {
    Path dir = Path.of(args[0]);
    String place = args[1];
    Unlock key = Unlock.key(new byte[32]);
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    Random random = new Random(1);
    List<Device> crew = new ArrayList<>();
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), key, "Tidewater", options);
        PeerServer server = admin.servePeers(new InetSocketAddress("127.0.0.1", 0))) {
      String address = "127.0.0.1:" + server.port();
      admin.createSpace("s").document("log").put("{\"text\": \"\", \"list\": []}");
      for (int i = 0; i <= 20; i++) {
        Device device = Device.request(dir.resolve("t" + i), key, "t" + i, options);
        device.join(admin.enroll(device.enrolmentRequest()));
        admin.space("s").add(device.name(), Role.WRITER);
        device.syncWithPeer(address, SyncOptions.defaults());
        crew.add(device);
      }
      for (int turn = 0; turn < 200; turn++) {
        Device author = crew.get(turn % 20);
        for (int i = 0; i < 15; i++) {
          String line = "Frame " + random.nextInt(1_000_000) + " is sound.\n";
          double where = random.nextDouble();
          author.space("s").document("log").edit(edit -> {
            int at = (int) (where * edit.length(place));
            if (place.equals("/text")) {
              edit.splice(place, at, 0, line);
            } else {
              edit.insert(place, at, new JsonPrimitive(line));
            }
          });
        }
        author.syncWithPeer(address, SyncOptions.defaults());
      }
      Device reader = crew.get(20);
      reader.syncWithPeer(address, SyncOptions.defaults());
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      reader.space("s").document("log").conflicts();
      System.out.println((ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1_000_000);
      crew.forEach(Device::close);
    }
  }
}
