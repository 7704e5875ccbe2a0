import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;

/**
 * Arguments: an administrator's folder, a folder for new devices, their number, and a gap in ms. It gives each a space and an
 * equal backlog, prints "ready", and waits for input. They then start a sync one after another, and each prints its start and
 * end in ms, and whether it is up to date.
 */
public class Crowd {
  public static void main(String[] a) throws Exception {
    int count = Integer.parseInt(a[2]), gap = Integer.parseInt(a[3]);
    DeviceOptions options = DeviceOptions.defaults().withoutFsync().withBundleLimit(1);
    List<Device> devices = new ArrayList<>();
    try (Device admin = Device.open(Path.of(a[0]), Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray()), options)) {
      for (int n = 0; n < count; n++) {
        Device d = Device.request(Path.of(a[1], "crew-" + n), Unlock.key(new byte[32]), "crew-" + n, options);
        d.join(admin.enroll(d.enrolmentRequest()));
        admin.createSpace("ship-" + n).add("crew-" + n, Role.WRITER);
        devices.add(d);
      }
      admin.sync(SyncOptions.defaults());
    }
    for (int n = 0; n < count; n++) {
      devices.get(n).sync(SyncOptions.defaults());
      for (int k = 0; k < 30; k++) devices.get(n).space("ship-" + n).document("r" + k).put("{\"n\":1}");
    }
    System.out.println("ready");
    System.in.read();
    ExecutorService pool = Executors.newCachedThreadPool();
    long zero = System.nanoTime();
    for (Device d : devices) {
      pool.execute(() -> {
        long start = System.nanoTime();
        SyncResult r = d.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(120)));
        System.out.println((start - zero) / 1000000 + " " + (System.nanoTime() - zero) / 1000000 + " " + r.upToDate());
      });
      Thread.sleep(gap);
    }
    pool.shutdown();
    pool.awaitTermination(200, TimeUnit.SECONDS);
    devices.forEach(Device::close);
  }
}
