package org.blindrelay.app;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Credentials;
import org.blindrelay.app.http.DesktopOnly;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.LocalServer;
import org.blindrelay.app.http.Pages;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * The page before the app, for a user with no terminal. It takes the passphrase, and a new device's
 * invitation, and ends with a device that is open and has joined.
 */
@DesktopOnly
public final class Welcome implements AutoCloseable {
  private static final String PAGES = "/org/blindrelay/app/welcome";

  private enum Step {
    /** It needs an invitation and a new passphrase. */
    NEW,
    LOCKED,
    /** It is open, and needs an invitation. */
    UNINVITED,
    WAITING,
    READY
  }

  private record Standing(
      Step step, Invitations.@Nullable Offer offer, String message, @Nullable String app) {}

  private final Path home;
  private final DeviceOptions options;
  private final LocalServer server = new LocalServer(0, Credentials.newSecret());
  private final AppFolder folder;
  private final Path scratch;
  private final Semaphore news = new Semaphore(0);
  private final CountDownLatch ledOn = new CountDownLatch(1);
  private volatile @Nullable Device device;
  private volatile @Nullable JoinProgress progress;
  private volatile @Nullable String app;
  private @Nullable Unlock unlock;
  private boolean isHandedOver;

  /** Starts serving, on a port of its own. It writes nothing in the device's folder. */
  public Welcome(Path home, DeviceOptions options) throws IOException {
    this.home = home;
    this.options = options;
    scratch = Files.createTempDirectory("blindrelay-welcome");
    folder = new AppFolder(scratch);
    Routes routes = new Routes();
    routes.add("GET", "/v1/welcome", call -> standing());
    routes.add("POST", "/v1/welcome", this::take);
    routes.add(
        "POST",
        "/v1/welcome/offer",
        call -> Invitations.read(call.fields("link").requiredText("link")));
    server.start(new Pages(List.of(PAGES, Pages.APP), List.of(), List.of()), routes);
    folder.announce(server);
  }

  public LocalServer server() {
    return server;
  }

  public AppFolder folder() {
    return folder;
  }

  private synchronized Standing standing() throws IOException {
    Device open = device;
    JoinProgress now = progress;
    String link = app;
    if (open == null) {
      return new Standing(isEmpty() ? Step.NEW : Step.LOCKED, null, "", null);
    } else if (link != null) {
      ledOn.countDown();
      return new Standing(Step.READY, null, "", link);
    }
    Invitations.Offer offer = open.invitation().offer();
    boolean waits =
        open.hasJoined()
            || (offer != null
                && (now == null || now.isPending() || now.state() == JoinProgress.State.JOINED));
    return new Standing(
        waits ? Step.WAITING : Step.UNINVITED, offer, now == null ? "" : now.message(), null);
  }

  private boolean isEmpty() throws IOException {
    if (!Files.isDirectory(home)) {
      return true;
    }
    try (Stream<Path> files = Files.list(home)) {
      return files.findAny().isEmpty();
    }
  }

  private synchronized Standing take(Call call) throws IOException {
    Fields body = call.fields("passphrase", "link", "afresh");
    String link = body.text("link").orElse("").strip();
    Invitations.Offer offer = link.isEmpty() ? null : Invitations.read(link);
    Device earlier = device;
    if (isHandedOver) {
      return standing();
    }
    Device open = earlier != null ? earlier : open(body.requiredText("passphrase"), offer);
    try {
      if (offer != null
          && (body.flag("afresh") || open.hasJoined() || !open.name().equals(offer.device()))) {
        open = startAgain(open, offer, body.flag("afresh"));
      }
      if (offer != null) {
        open.invitation().accept(link);
      }
    } catch (IOException | RuntimeException e) {
      if (earlier == null) {
        open.close();
      }
      throw e;
    }
    device = open;
    progress = null;
    news.release();
    return standing();
  }

  private Device open(String passphrase, Invitations.@Nullable Offer offer) throws IOException {
    if (passphrase.isEmpty()) {
      throw HttpError.badRequest("the passphrase is empty; give one that is hard to guess");
    }
    Unlock given = Unlock.passphrase(passphrase.toCharArray());
    unlock = given;
    if (offer != null) {
      try {
        return Device.request(home, given, offer.device(), options);
      } catch (BlindrelayException e) {
        if (isEmpty()) {
          throw e;
        } // Otherwise it may hold a device of another name.
      }
    }
    return Device.open(home, given, options);
  }

  /** Only a device that cannot sync makes way, and its folder is kept. */
  private Device startAgain(Device old, Invitations.Offer offer, boolean isConfirmed)
      throws IOException {
    if (old.hasJoined()) {
      SyncResult unused = old.sync(SyncOptions.defaults().withTimeout(Duration.ofSeconds(15)));
      if (!old.organization().isShutOut()) {
        throw new BlindrelayException(
            "this device has joined already, and has not heard that it is revoked; unlock it without a link");
      }
    }
    if (!isConfirmed) {
      throw new BlindrelayException(
          ("this folder holds the device " + old.name() + "; tick Start again to join as a new one")
              + (old.hasJoined()
                  ? ". Unless it was revoked, 'device join' with this link keeps its work"
                  : ""));
    }
    device = null;
    old.close();
    Path real = home.toRealPath();
    Files.move(
        real, real.resolveSibling(real.getFileName() + "-until-" + Instant.now().toEpochMilli()));
    return Device.request(real, requireNonNull(unlock), offer.device(), options);
  }

  /** Waits until the user has opened the device and it has joined. The caller closes it. */
  public Device awaitDevice() throws InterruptedException {
    while (true) {
      news.acquire();
      Device open = device;
      try {
        if (open != null && !open.hasJoined() && open.invitation().offer() != null) {
          progress = open.invitation().await(this::goesOn);
        }
        if (open != null && handOver(open)) {
          return open;
        }
      } catch (BlindrelayException e) {
        if (Objects.equals(open, device)) {
          throw e;
        }
      }
    }
  }

  private boolean goesOn(JoinProgress now) {
    progress = now;
    return news.availablePermits() == 0;
  }

  private synchronized boolean handOver(Device open) {
    isHandedOver = open.equals(device) && open.hasJoined();
    return isHandedOver;
  }

  /** Sends the page on to the app, and waits a little for it to go. */
  public void leadTo(LocalServer target) throws InterruptedException {
    app = target.link();
    if (ledOn.await(1, TimeUnit.MINUTES)) {
      Thread.sleep(1000); // Closing would cut the answer off.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    try (Stream<Path> files = Files.list(scratch)) {
      for (Path file : files.collect(toList())) {
        Files.delete(file);
      }
    }
    Files.delete(scratch);
  }
}
