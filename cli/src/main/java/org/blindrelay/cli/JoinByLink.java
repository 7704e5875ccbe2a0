package org.blindrelay.cli;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.blindrelay.client.Device;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;

/** Takes an empty folder, or a device that is waiting, as far as having its spaces. */
final class JoinByLink {
  private JoinByLink() {}

  static int run(Home home, String link, FingerprintCheck fingerprint, Duration timeout) {
    Invitations.Offer offer = Invitations.read(link);
    if (fingerprint.expected != null) {
      FingerprintCheck.require(fingerprint.expected, offer.fingerprint());
    }
    Output.note(
        ("Joining " + Names.shown(offer.organization()) + " as " + Names.shown(offer.device()))
            + (". The organization's fingerprint is " + offer.fingerprint() + "."));
    try (Device device =
        Device.request(home.dir(), home.newLock(), offer.device(), home.options())) {
      if (device.hasJoined() && device.organization().fingerprint().equals(offer.fingerprint())) {
        SyncResult result = device.sync(SyncOptions.defaults());
        if (!device.organization().isShutOut()) {
          Output.note("This device had joined already, so the link was not used.");
          return report(device, result);
        }
      }
      device.invitation().accept(link);
      long start = System.nanoTime();
      Set<String> told = new HashSet<>();
      JoinProgress end =
          device
              .invitation()
              .await(
                  progress -> {
                    if (told.add(progress.message())) {
                      Output.note(progress.message());
                    }
                    return Duration.ofNanos(System.nanoTime() - start).compareTo(timeout) < 0;
                  });
      if (end.isPending()) {
        Output.note("Not joined yet. Run this again later.");
        return Exit.NOT_UP_TO_DATE;
      } else if (end.state() != JoinProgress.State.JOINED) {
        throw new BlindrelayException(end.message());
      }
      return report(device, device.sync(SyncOptions.defaults()));
    }
  }

  private static int report(Device device, SyncResult result) {
    device.spaces().forEach(space -> Output.print(Names.shown(space.name())));
    result.problems().forEach(Output::warn);
    Output.note(
        result.upToDate()
            ? "Joined, and up to date in " + Output.count(device.spaces().size(), "space") + "."
            : "Not up to date. Run 'sync'.");
    return result.upToDate() ? Exit.OK : Exit.NOT_UP_TO_DATE;
  }
}
