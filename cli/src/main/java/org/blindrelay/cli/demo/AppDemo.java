package org.blindrelay.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.blindrelay.access.Role;
import org.blindrelay.app.App;
import org.blindrelay.app.AppFolder;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Credentials;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.LocalServer;
import org.blindrelay.app.http.Pages;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncState;
import org.blindrelay.fleet.bench.Sandbox;
import org.blindrelay.merge.Json;
import org.blindrelay.server.LocalCluster;

/** Two tablets, each serving the real app, and a page that shows them beside the host's view. */
public final class AppDemo implements AutoCloseable {
  private static final String PAGES = "/org/blindrelay/cli/demo/web";

  private static final String APPROVER = "tablet-1";

  private record Tablet(String name, String link, boolean online) {}

  private final Sandbox sandbox = new Sandbox("demo");
  private final Path dir = sandbox.clusterDir().resolveSibling("apps");
  private final AppFolder folder = new AppFolder(dir);
  private final LocalServer server = new LocalServer(0, Credentials.newSecret());
  private final Map<String, App> apps = new LinkedHashMap<>();

  private AppDemo() throws IOException {}

  /** Everything is deleted when the result is closed, or the process is stopped. */
  public static AppDemo start() throws IOException {
    AppDemo demo = new AppDemo();
    try {
      demo.setUp();
      return demo;
    } catch (IOException | RuntimeException e) {
      demo.close();
      throw e;
    }
  }

  public LocalServer server() {
    return server;
  }

  public AppFolder folder() {
    return folder;
  }

  /** The organization's public file, against which issued reports verify. */
  public Path organizationFile() {
    return dir.resolve("org.json");
  }

  private void setUp() throws IOException {
    sandbox.start("Tidewater", LocalCluster.Options.defaults());
    Space space = sandbox.admin().createSpace(Survey.SPACE);
    try (InputStream in = AppDemo.class.getResourceAsStream("reports.json")) {
      Json.parseObject(new String(Objects.requireNonNull(in).readAllBytes(), UTF_8))
          .asMap()
          .forEach((name, report) -> space.document(name).put(report.getAsJsonObject()));
    }
    for (String name : List.of("thickness", "safety-checklist")) {
      space.forms().publish(Certificate.exampleForm(name));
    }
    addTablet(space, APPROVER);
    addTablet(space, "tablet-2");
    App office =
        new App(sandbox.admin(), dir.resolve("office"), new App.Options(0, true, List.of()));
    sandbox.closeFirst(office::close);
    Map<String, String> officeLink = Map.of("link", office.server().link());

    LiveHostView host = new LiveHostView(sandbox, space.id(), dir.resolve("store-copy"));
    Routes routes = new Routes();
    routes.add("GET", "/v1/tablets", call -> tablets());
    routes.add("PUT", "/v1/tablets/{name}/online", this::setOnline);
    routes.add("GET", "/v1/office", call -> officeLink);
    routes.add("GET", "/v1/host", call -> host.latest());
    routes.add(
        "POST", "/v1/host/search", call -> host.search(call.fields("text").requiredText("text")));
    List<String> frames = apps.values().stream().map(app -> app.server().url()).toList();
    server.start(new Pages(List.of(PAGES, Pages.APP), List.of(), frames), routes);
    folder.announce(server);
    Files.writeString(organizationFile(), sandbox.admin().organizationJson());
  }

  private void addTablet(Space space, String name) {
    Device device = sandbox.enrol(name, DeviceOptions.defaults());
    space.add(name, Role.WRITER);
    if (name.equals(APPROVER)) {
      space.appointApprover(name);
    }
    Sandbox.sync(sandbox.admin(), SyncOptions.defaults());
    Sandbox.sync(device, SyncOptions.defaults());
    App.Options framed = new App.Options(0, true, List.of(server.url()));
    App app = new App(device, dir.resolve(name), framed);
    sandbox.closeFirst(app::close);
    apps.put(name, app);
  }

  private List<Tablet> tablets() {
    return apps.entrySet().stream()
        .map(
            each ->
                new Tablet(
                    each.getKey(),
                    each.getValue().server().link(),
                    each.getValue().sync().state().phase() != SyncState.Phase.OFFLINE))
        .toList();
  }

  private List<Tablet> setOnline(Call call) throws IOException {
    App app = apps.get(call.name("name"));
    if (app == null) {
      throw new HttpError(HttpError.Code.NOT_FOUND, "the tablets are " + apps.keySet());
    }
    app.sync().setOnline(call.fields("online").requiredFlag("online"));
    return tablets();
  }

  @Override
  public void close() {
    try (sandbox) {
      server.close();
    }
  }
}
