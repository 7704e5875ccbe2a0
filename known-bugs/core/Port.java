import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;

/**
 * Port ADMIN_HOME DIR DEVICES BYTES GAP_MILLIS SECONDS: each tablet has a space, and attaches a photo of that size while offline.
 * Then they sync, one starting in each gap. It prints "storm" when the first starts.
 */
public class Port {
  public static void main(String[] a) throws Exception {
    int count = Integer.parseInt(a[2]);
    Unlock lock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    Device[] fleet = new Device[count];
    try (Device admin = Device.open(Path.of(a[0]), lock, DeviceOptions.defaults().withoutFsync())) {
      Map<String, Role> roles = new HashMap<>();
      for (int i = 0; i < count; i++) {
        fleet[i] = Device.request(Path.of(a[1], "t" + i), Unlock.key(new byte[32]), "t" + i, DeviceOptions.defaults().withoutFsync());
        fleet[i].join(admin.enroll(fleet[i].enrolmentRequest()));
        admin.createSpace("ship" + i).add("t" + i, Role.WRITER);
      }
      if (!admin.sync(SyncOptions.defaults()).upToDate()) throw new IllegalStateException("the administrator did not sync");
    }
    byte[] photo = new byte[Integer.parseInt(a[3])];
    new Random(1).nextBytes(photo);
    ExecutorService pool = Executors.newFixedThreadPool(4);
    List<Future<?>> jobs = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int n = i;
      jobs.add(pool.submit(() -> {
        if (!fleet[n].sync(SyncOptions.defaults()).upToDate()) throw new IllegalStateException("a tablet did not sync");
        fleet[n].space("ship" + n).document("report").attach("hull.jpg", photo);
      }));
    }
    for (Future<?> job : jobs) job.get();
    System.out.println("storm");
    AtomicLong bytes = new AtomicLong(), done = new AtomicLong();
    List<Thread> threads = Arrays.stream(fleet).map(d -> new Thread(() -> {
      SyncResult r = d.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(Integer.parseInt(a[5]))));
      bytes.addAndGet(r.bytesSent());
      done.addAndGet(r.upToDate() ? 1 : 0);
    })).toList();
    for (Thread t : threads) { t.start(); Thread.sleep(Long.parseLong(a[4])); }
    for (Thread t : threads) t.join();
    System.out.println(done + " of " + count + " finished; " + bytes.get() / 1_000_000 + " MB sent");
    Runtime.getRuntime().halt(0);
  }
}
