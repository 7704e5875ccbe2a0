import java.nio.file.*;
import java.util.*;
import org.blindrelay.client.*;

/** Small applications of the library, for the scripts beside this file: Apps CASE HOME ARGUMENT [--control]. */
public class Apps {
  public static void main(String[] args) throws Exception {
    boolean control = List.of(args).contains("--control");
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    Path home = Path.of(args[1]);
    try (Device device = Device.open(home, unlock, DeviceOptions.defaults())) {
      switch (args[0]) {
        case "decide-in-background" -> decide(device, args[2], control);
        case "back-up-itself" -> backUp(device, home, Path.of(args[2]), control);
        default -> throw new IllegalArgumentException(args[0]);
      }
    }
  }

  /** Makes a decision, waits until the background sync says "up to date", and closes. The control also makes an edit. */
  static void decide(Device device, String what, boolean control) throws Exception {
    BackgroundSync sync = device.syncInBackground(BackgroundOptions.defaults());
    while (sync.state().phase() != SyncState.Phase.UP_TO_DATE) Thread.sleep(50);
    Thread.sleep(1000);
    Space space = device.space("aurora");
    switch (what) {
      case "revoke" -> device.organization().revoke("stolen", false);
      default -> space.remove(List.of("stolen"), false);
    }
    if (control) space.document("log").put("{\"note\": \"a tablet is gone\"}");
    SyncState state;
    while ((state = sync.state()).phase() != SyncState.Phase.UP_TO_DATE) Thread.sleep(50);
    System.out.println(state.summary());
  }

  /** Copies its own folder between two edits, as a backup. The control has another program do the copying. */
  static void backUp(Device device, Path home, Path to, boolean control) throws Exception {
    Space space = device.space("aurora");
    space.document("before").put("{\"by\": \"the application\"}");
    Files.createDirectories(to);
    try (var files = Files.list(home)) {
      for (Path file : files.toList()) {
        if (control) new ProcessBuilder("cp", file.toString(), to.toString()).start().waitFor();
        else Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    System.out.println("backed up");
    System.in.read();
    space.document("after").put("{\"by\": \"the application\"}");
    System.out.println("edited");
  }
}
