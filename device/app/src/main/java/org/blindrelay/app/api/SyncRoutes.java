package org.blindrelay.app.api;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceStatus;
import org.blindrelay.client.IndexProgress;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.sync.SyncProblem;
import org.jspecify.annotations.Nullable;

/** Where the device stands, and control of its syncing. */
final class SyncRoutes {
  private static final int MAX_TIMEOUT_SECONDS = 3600;

  record SpaceInfo(String name, @Nullable Role role, boolean maySign) {}

  record Status(
      String device,
      boolean administrator,
      String formatLevel,
      List<SpaceInfo> spaces,
      long unackedChanges,
      long unackedItems,
      AttachmentProgress attachments,
      long heldChanges,
      List<String> notices,
      List<String> warnings,
      SyncState sync,
      boolean metered,
      List<IndexProgress> indexing) {}

  private record Outcome(
      boolean upToDate,
      @Nullable Instant asOf,
      @Nullable Instant currentAsOf,
      boolean restIsSynced,
      @Nullable Instant restSyncedAsOf,
      long changesSent,
      long changesReceived,
      List<String> problems,
      List<SyncProblem> causes,
      List<String> warnings) {}

  private final Device device;
  private final BackgroundSync sync;
  private final SyncWatcher watcher;
  private final List<String> notices;
  private final Consumer<Boolean> setMetered;
  private final Consumer<Boolean> keepOnline;

  SyncRoutes(
      Device device,
      BackgroundSync sync,
      SyncWatcher watcher,
      List<String> notices,
      Consumer<Boolean> setMetered,
      Consumer<Boolean> keepOnline) {
    this.keepOnline = keepOnline;
    this.setMetered = setMetered;
    this.notices = notices;
    this.watcher = watcher;
    this.device = device;
    this.sync = sync;
  }

  void addTo(Routes routes) {
    routes.add("GET", "/v1/status", call -> status());
    routes.add("PUT", "/v1/online", this::setOnline);
    routes.add("PUT", "/v1/metered", this::setMetered);
    routes.add("POST", "/v1/sync", this::syncAndWait);
  }

  Status status() {
    DeviceStatus status = device.status();
    return new Status(
        device.name(),
        device.organization().isAdministrator(),
        device.organization().level().toString(),
        device.spaces().stream()
            .map(space -> new SpaceInfo(space.name(), space.role(), space.maySign()))
            .collect(toList()),
        status.unackedChanges(),
        status.unackedItems(),
        device.attachmentProgress(),
        status.heldChanges(),
        Stream.concat(status.notices().stream(), notices.stream().distinct()).collect(toList()),
        watcher.warnings(),
        sync.state(),
        device.isMetered(),
        device.indexing());
  }

  private Status setOnline(Call call) throws IOException {
    boolean online = call.fields("online").requiredFlag("online");
    synchronized (this) {
      sync.setOnline(online);
      try {
        keepOnline.accept(online);
      } catch (BlindrelayException e) {
        // On a full disk the user must still be able to sync, and to stop.
        notices.add("whether to work offline will not be remembered: " + e.getMessage());
      }
    }
    return status();
  }

  /** The sync that follows fetches what a metered link left behind. */
  private Status setMetered(Call call) throws IOException {
    setMetered.accept(call.fields("metered").requiredFlag("metered"));
    sync.syncNow();
    return status();
  }

  private Outcome syncAndWait(Call call) throws IOException {
    Fields fields = call.mayOmitLength().fields("timeout_s", "history");
    int seconds = fields.number("timeout_s", 1, MAX_TIMEOUT_SECONDS, 60);
    SyncOptions options = SyncOptions.defaults().withTimeout(Duration.ofSeconds(seconds));
    if (fields.value("history").isPresent()) {
      options = options.withHistory(fields.constant("history", SyncOptions.History.class));
    }
    if (sync.state().phase() == SyncState.Phase.OFFLINE) {
      throw new HttpError(Code.REFUSED, "the device is set to work offline; PUT /v1/online first");
    }
    SyncResult result = sync.syncAndWait(options);
    return new Outcome(
        result.upToDate(),
        result.asOf(),
        result.currentAsOf(),
        result.restIsSynced(),
        result.restSyncedAsOf(),
        result.changesSent(),
        result.changesReceived(),
        result.problems(),
        result.causes(),
        result.warnings());
  }
}
