import java.nio.file.Path;
import java.util.Random;
import org.blindrelay.client.*;

/** Photos HOME SPACE GAP_MILLIS SECONDS BYTES: attaches a photo of that size (0: makes a plain edit) and syncs, once in each gap. */
public class Photos {
  public static void main(String[] a) throws Exception {
    Unlock lock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    try (Device d = Device.open(Path.of(a[0]), lock, DeviceOptions.defaults())) {
      long end = System.currentTimeMillis() + 1000 * Long.parseLong(a[3]);
      for (int n = 0; System.currentTimeMillis() < end; n++) {
        long next = System.currentTimeMillis() + Long.parseLong(a[2]);
        byte[] photo = new byte[Integer.parseInt(a[4])];
        new Random().nextBytes(photo);
        if (photo.length > 0) d.space(a[1]).document("report" + n).attach("photo", photo);
        else d.space(a[1]).document("report" + n).put("{\"n\":1}");
        if (n == 0) System.out.println("started");
        d.sync(SyncOptions.defaults());
        Thread.sleep(Math.max(0, next - System.currentTimeMillis()));
      }
    }
  }
}
