package org.blindrelay.tablet.home;

import static java.util.Objects.requireNonNull;

import android.content.Context;
import android.net.ConnectivityManager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.android.AndroidPlatform;
import org.blindrelay.android.KeystoreLock;
import org.blindrelay.app.api.LocalApi;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.storage.PrivateFiles;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.home.Choices.Switch;
import org.jspecify.annotations.Nullable;

/**
 * The process's one device, in the folder that Android never backs up. It stays open until the
 * process ends. Only {@link #running} and {@link #choices} may be called on the main thread.
 */
public final class Home {
  public static final DeviceOptions OPTIONS =
      DeviceOptions.defaults().withPlatform(new AndroidPlatform());

  private final Context context;
  private final Choices choices;
  private final Runnable onChange;
  private @Nullable Device device;
  private volatile @Nullable Session session;
  private boolean isScratchSwept;

  /** {@code onChange} hears of each new session, and of each new state of its sync. */
  public Home(Context context, Runnable onChange) {
    this.context = context;
    this.onChange = onChange;
    choices = new Choices(context);
  }

  public Choices choices() {
    return choices;
  }

  private static Path folder(Context context, String name) {
    return context.getNoBackupFilesDir().toPath().resolve(name);
  }

  static Path cameraFolder(Context context) {
    return folder(context, "camera");
  }

  private Path deviceFolder() {
    return folder(context, "device");
  }

  /** The keystore's key is made only while there is no device, so none is ever replaced. */
  public Unlock unlock() {
    return KeystoreLock.unlock(deviceFolder());
  }

  /** Opens the device. Null until it has a name. */
  public synchronized @Nullable Device device() {
    Path folder = deviceFolder();
    if (device == null && Files.exists(folder)) {
      device = Device.open(folder, unlock(), OPTIONS);
    }
    return device;
  }

  /** It is made elsewhere first, so that a process that ends meanwhile leaves no half of one. */
  public synchronized void create(String name) throws IOException {
    try (Scratch scratch = scratch()) {
      Path draft = scratch.resolve("device");
      Device.request(draft, unlock(), name, OPTIONS).close();
      Files.write(unusedMark(), new byte[0]);
      Files.move(draft, deviceFolder());
      PrivateFiles.force(deviceFolder().resolveSibling("."));
    }
  }

  /** Gives the tablet an invitation. An unused device of another name makes way. */
  public synchronized void accept(String link) throws IOException {
    String name = Invitations.read(link).device();
    Device present = device();
    if (present != null && !present.name().equals(name)) {
      startAgain();
    }
    if (device() == null) {
      create(name);
    }
    requireNonNull(device()).invitation().accept(link);
  }

  /** Takes a new invitation from the firm's device management, unless the tablet is in. */
  public synchronized void takeManagedInvitation() throws IOException {
    String link = choices.newManagedInvitation();
    if (!link.isEmpty() && !isIn()) {
      accept(link);
      choices.noteTaken(link);
    }
  }

  /** It is there from a device's making until its first session or salvage. */
  private Path unusedMark() {
    return folder(context, "unused");
  }

  private void noteUse() {
    try {
      if (Files.deleteIfExists(unusedMark())) {
        PrivateFiles.force(unusedMark().resolveSibling("."));
      }
    } catch (IOException e) {
      throw new BlindrelayException("the tablet's storage cannot be written: " + e, e);
    }
  }

  /** Whether the device has never held work. One that a salvage left unjoined holds all of it. */
  public synchronized boolean isUnused() {
    return Files.exists(unusedMark()) && !hasJoined();
  }

  /** Gives up a device that {@link #isUnused}. */
  public synchronized void startAgain() throws IOException {
    if (device() != null && isUnused()) {
      close();
      try (Scratch scratch = scratch()) {
        Files.move(deviceFolder(), scratch.resolve("device"));
      }
    }
  }

  public boolean hasJoined() {
    Device opened = device();
    return opened != null && opened.hasJoined();
  }

  /** Whether it has joined, and has not heard since that it is shut out. */
  public boolean isIn() {
    return hasJoined() && !requireNonNull(device()).organization().isShutOut();
  }

  /** Opens the device, and starts its sync. */
  public synchronized Session session() {
    if (session != null) {
      return session;
    }
    Device opened = device();
    if (opened == null || !opened.hasJoined()) {
      throw new BlindrelayException("this tablet has not joined an organization yet");
    }
    noteUse();
    opened.setMetered(isMetered());
    LocalApi api =
        new LocalApi(
            opened,
            !choices.isOn(Switch.OFFLINE),
            new CopyOnWriteArrayList<>(),
            metered -> choices.set(Switch.METERED, metered),
            online -> choices.set(Switch.OFFLINE, !online));
    Session started =
        new Session(opened, api, new CameraRoll(cameraFolder(context), opened.applicationKey()));
    session = started;
    api.onSyncState(onChange);
    onChange.run();
    return started;
  }

  /** Android takes a satellite link behind Wi-Fi for a free one, so the user's word counts too. */
  public boolean isMetered() {
    ConnectivityManager networks = context.getSystemService(ConnectivityManager.class);
    return choices.isOn(Switch.METERED)
        || (networks.getActiveNetwork() != null && networks.isActiveNetworkMetered());
  }

  /** The session, if there is one. It waits for nothing. */
  public @Nullable Session running() {
    return session;
  }

  /** Leaves the device closed. Its next user opens it again. */
  public synchronized SalvageReport salvage() {
    noteUse();
    close();
    return Device.salvage(deviceFolder(), unlock(), OPTIONS);
  }

  /** A new, empty folder. The first call deletes those that earlier processes left. */
  public synchronized Scratch scratch() throws IOException {
    Path parent = folder(context, "scratch");
    if (!isScratchSwept) {
      new Scratch(Files.createDirectories(parent)).close();
      isScratchSwept = true;
    }
    return new Scratch(Files.createTempDirectory(Files.createDirectories(parent), ""));
  }

  public synchronized void close() {
    Session ended = session;
    Device closing = device;
    session = null;
    device = null;
    onChange.run();
    if (ended != null) {
      ended.api().close();
    }
    if (closing != null) {
      closing.close();
    }
  }
}
