package org.blindrelay.app.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;

/** All the routes for one device, and the background sync that they report on. */
public final class LocalApi implements AutoCloseable {
  private final Routes routes = new Routes();
  private final EventStreams events;
  private final BackgroundSync sync;
  private final Device device;
  private final List<Runnable> stateListeners = new CopyOnWriteArrayList<>();

  /**
   * The status shows the notices, as they are then, beside the device's own. {@code keepMetered}
   * and {@code keepOnline} remember those choices for the next run.
   */
  public LocalApi(
      Device device,
      boolean online,
      List<String> notices,
      Consumer<Boolean> keepMetered,
      Consumer<Boolean> keepOnline) {
    this.device = device;
    events = new EventStreams(device);
    stateListeners.add(events::statusChanged);
    SyncWatcher watcher = new SyncWatcher();
    sync =
        device.syncInBackground(
            BackgroundOptions.defaults()
                .withOnline(online)
                .withListener(watcher)
                .withStateListener(state -> stateListeners.forEach(Runnable::run)));
    Targets targets = new Targets(device);
    SyncRoutes syncRoutes =
        new SyncRoutes(
            device, sync, watcher, notices, keepMetered.andThen(this::setMetered), keepOnline);
    syncRoutes.addTo(routes);
    new DocumentRoutes(targets).addTo(routes.with(Load.DOCUMENT));
    new HistoryRoutes(targets).addTo(routes.with(Load.HISTORY));
    new AttachmentRoutes(targets).addTo(routes);
    new AttachmentBudgetRoutes(targets, sync).addTo(routes);
    new QueryRoutes(targets).addTo(routes);
    new DeviceRoutes(device, sync).addTo(routes);
    new PeopleRoutes(device, sync).addTo(routes);
    new InvitationRoutes(device, sync).addTo(routes);
    new ErasureRoutes(targets).addTo(routes.with(Load.HISTORY));
    new FormRoutes(targets).addTo(routes);
    new ReportRoutes(targets).addTo(routes);
    new ReviewRoutes(targets).addTo(routes);
    byte[] draftKey = device.applicationKey();
    routes.add("GET", "/v1/draft-key", call -> Map.of("key", draftKey));
    routes.addStream("GET", "/v1/events", call -> events.stream(call, syncRoutes::status));
  }

  public Routes routes() {
    return routes;
  }

  public BackgroundSync sync() {
    return sync;
  }

  /** Runs the listener after each change of {@link BackgroundSync#state}. */
  public void onSyncState(Runnable listener) {
    stateListeners.add(listener);
  }

  /** Tells the device and the pages, and does not remember it. */
  public void setMetered(boolean metered) {
    device.setMetered(metered);
    events.statusChanged();
  }

  @Override
  public void close() {
    events.close();
    sync.close();
  }
}
