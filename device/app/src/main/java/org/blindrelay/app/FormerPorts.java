package org.blindrelay.app;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.DesktopOnly;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.LocalServer;
import org.blindrelay.app.http.Pages;
import org.blindrelay.app.http.Routes;

/**
 * Serves the ports that pages ran on before, for as long as a page asks for that. A browser keeps
 * drafts by port, and gives them only to a page from there. {@code js/ports.js} is the other half.
 */
@DesktopOnly
final class FormerPorts implements AutoCloseable {
  private static final long LEASE_SECONDS = 10;

  private record Former(int port, String opening) {}

  private record Lease(LocalServer server, Future<?> end) {}

  private final AppFolder folder;
  private final LocalServer present;
  private final Routes routes;
  private final Pages pages;
  private final Set<Integer> ports;
  private final Map<Integer, Lease> leases = new HashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Adds its own calls to the routes. {@code parents} may show the present page in a frame. */
  FormerPorts(AppFolder folder, LocalServer present, Routes routes, List<String> parents) {
    this.folder = folder;
    this.present = present;
    this.routes = routes;
    List<String> framers = Stream.concat(parents.stream(), Stream.of(present.url())).toList();
    pages = new Pages(List.of(Pages.APP), framers, List.of());
    ports = folder.pagePorts().keySet();
    ports.remove(present.port());
    routes.add("POST", "/v1/pages", this::opened);
    routes.add("POST", "/v1/pages/former", this::serve);
  }

  List<String> origins() {
    return ports.stream().map(LocalServer::url).toList();
  }

  private Object opened(Call call) throws IOException {
    int port = portOf(call);
    folder.addPagePort(port == present.port() ? port : requireFormer(port));
    List<Former> former = new ArrayList<>();
    folder.pagePorts().forEach((each, opening) -> former.add(new Former(each, opening)));
    former.removeIf(each -> port != present.port() || !ports.contains(each.port));
    return Map.of("former", former);
  }

  private Object serve(Call call) throws IOException {
    lease(requireFormer(portOf(call)));
    return Map.of();
  }

  private static int portOf(Call call) throws IOException {
    return call.fields("port").number("port", 1, 0xFFFF, 0);
  }

  private int requireFormer(int port) {
    if (!ports.contains(port)) {
      throw new HttpError(HttpError.Code.NOT_FOUND, "no page has run on port " + port);
    }
    return port;
  }

  private synchronized void lease(int port) {
    if (timer.isShutdown()) {
      throw new HttpError(HttpError.Code.BUSY, "the app is stopping");
    }
    Lease running = leases.get(port);
    LocalServer server;
    if (running == null) {
      server = new LocalServer(port, folder.key());
      server.start(pages, routes);
    } else {
      server = running.server;
      running.end.cancel(false);
    }
    Future<?> end = timer.schedule(() -> release(port), LEASE_SECONDS, TimeUnit.SECONDS);
    leases.put(port, new Lease(server, end));
  }

  private synchronized void release(int port) {
    Lease lease = leases.remove(port);
    if (lease != null) {
      lease.server.close();
    }
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
    ports.forEach(this::release);
  }
}
