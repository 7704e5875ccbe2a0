package org.blindrelay.app.api;

import java.util.List;
import java.util.Map;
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
    events = new EventStreams(device);
    SyncWatcher watcher = new SyncWatcher(this::sync);
    sync =
        device.syncInBackground(
            BackgroundOptions.defaults()
                .withOnline(online)
                .withListener(watcher)
                .withStateListener(state -> events.statusChanged()));
    Targets targets = new Targets(device);
    SyncRoutes syncRoutes =
        new SyncRoutes(
            device,
            sync,
            watcher,
            notices,
            keepMetered.andThen(device::setMetered).andThen(unused -> events.statusChanged()),
            keepOnline);
    syncRoutes.addTo(routes);
    new DocumentRoutes(targets).addTo(routes.with(Load.DOCUMENT));
    new HistoryRoutes(targets).addTo(routes.with(Load.HISTORY));
    new AttachmentRoutes(targets).addTo(routes);
    new AttachmentBudgetRoutes(targets, sync).addTo(routes);
    new QueryRoutes(targets).addTo(routes);
    new PeopleRoutes(device, sync).addTo(routes);
    new ErasureRoutes(targets).addTo(routes.with(Load.HISTORY));
    new ReportRoutes(targets).addTo(routes);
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

  @Override
  public void close() {
    events.close();
    sync.close();
  }
}
