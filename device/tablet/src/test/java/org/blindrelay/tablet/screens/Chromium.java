package org.blindrelay.tablet.screens;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.net.Uri;
import android.webkit.WebResourceResponse;
import android.webkit.WebView;
import com.google.gson.Gson;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.blindrelay.app.Browser;
import org.blindrelay.tablet.pages.PageView;

/**
 * Chromium at a tablet's size, with touch, as the engine of a WebView under Robolectric. A port of
 * the test's own carries what a real WebView passes within its process: files, messages, scripts.
 */
final class Chromium implements AutoCloseable {
  private static final String ORIGIN = "https://appassets.androidplatform.net";
  private static final String GLUE =
      """
      const engine = (path, body) => fetch(`/engine/${path}${location.search}`, { method: 'POST', body });
      let posted = Promise.resolve();
      globalThis.tablet = { post(...message) { posted = posted.then(() => engine('post', JSON.stringify(message))); } };
      if (location.search) (async () => {
        for (;;) for (const script of await (await engine('scripts')).json())
          fromTablet(JSON.parse(script.match(/^fromTablet\\((.*)\\)$/s)[1]));
      })();""";

  final Browser browser;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<WebView> views = new CopyOnWriteArrayList<>();

  Chromium(Path folder) throws IOException {
    browser = new Browser(folder);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveFile);
    server.createContext("/engine/post", this::post);
    server.createContext("/engine/scripts", this::sendScripts);
    server.setExecutor(threads);
    server.start();
    command("Page.addScriptToEvaluateOnNewDocument", Map.of("source", "{" + GLUE + "}"));
    command(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 800, "height", 1280, "deviceScaleFactor", 1, "mobile", true));
    command("Emulation.setTouchEmulationEnabled", Map.of("enabled", true));
  }

  private void command(String name, Map<String, Object> parameters) {
    browser.driver.executeCdpCommand(name, parameters);
  }

  /** Shows what the app's next WebView loads. */
  void attach() {
    Browser.eventually(() -> assertThat(StandIns.Web.latest).isNotNull().isNotIn(views));
    WebView view = StandIns.Web.latest;
    views.add(view);
    String path = shadowOf(view).getLastLoadedUrl().substring(ORIGIN.length());
    browser.driver.get(
        "http://127.0.0.1:" + server.getAddress().getPort() + path + "?" + (views.size() - 1));
  }

  /** As when Android ends the pages' process: only what they have on the disk remains. */
  void endPage() {
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.get("about:blank");
  }

  /** Puts a finger on the last button with these words, once that stands still and is on top. */
  void touch(String words) {
    String aim =
        """
        const [words, done] = arguments;
        const target = [...document.querySelectorAll('button, [role=button]')].findLast((each) =>
          each.checkVisibility() && (each.textContent.includes(words) || each.ariaLabel === words));
        target?.scrollIntoView({ block: 'center' });
        const middle = ({ x, y, width, height } = target.getBoundingClientRect()) => [x + width / 2, y + height / 2];
        const before = target && middle();
        setTimeout(() => done(target && String(before) === String(middle())
          && target.contains(document.elementFromPoint(...before)) ? before : null), 400);""";
    AtomicReference<Object> found = new AtomicReference<>();
    Browser.eventually(
        () -> {
          found.set(browser.driver.executeAsyncScript(aim, words));
          assertThat(found.get()).as(words).isNotNull();
        });
    List<?> point = (List<?>) found.get();
    List<Object> finger = List.of(Map.of("x", point.get(0), "y", point.get(1)));
    double now = System.currentTimeMillis() / 1000.0;
    command(
        "Input.dispatchTouchEvent",
        Map.of("type", "touchStart", "touchPoints", finger, "timestamp", now));
    command(
        "Input.dispatchTouchEvent",
        Map.of("type", "touchEnd", "touchPoints", List.of(), "timestamp", now + 0.05));
  }

  private WebView viewOf(HttpExchange http) {
    return views.get(Integer.parseInt(http.getRequestURI().getQuery()));
  }

  private void serveFile(HttpExchange http) throws IOException {
    WebView view = views.get(views.size() - 1);
    String purpose = String.valueOf(http.getRequestHeaders().getFirst("Sec-Fetch-Dest"));
    var request =
        new StandIns.Request(Uri.parse(ORIGIN + http.getRequestURI()), purpose.equals("document"));
    WebResourceResponse file =
        purpose.equals("serviceworker")
            ? StandIns.Workers.client.shouldInterceptRequest(request)
            : shadowOf(view).getWebViewClient().shouldInterceptRequest(view, request);
    file.getResponseHeaders().forEach(http.getResponseHeaders()::set);
    http.getResponseHeaders()
        .set("Content-Type", file.getMimeType() + "; charset=" + file.getEncoding());
    reply(http, file.getStatusCode(), file.getData().readAllBytes());
  }

  private void post(HttpExchange http) throws IOException {
    String[] message =
        new Gson()
            .fromJson(new String(http.getRequestBody().readAllBytes(), UTF_8), String[].class);
    var port = (PageView.Port) shadowOf(viewOf(http)).getJavascriptInterface("tablet");
    port.post(message[0], message[1], message[2]);
    reply(http, 200, new byte[0]);
  }

  private void sendScripts(HttpExchange http) throws IOException {
    BlockingQueue<String> queue = StandIns.Web.of(viewOf(http)).scripts;
    try {
      List<String> scripts = new ArrayList<>(List.of(queue.take()));
      queue.drainTo(scripts);
      reply(http, 200, new Gson().toJson(scripts).getBytes(UTF_8));
    } catch (InterruptedException closed) {
      http.close();
    }
  }

  private static void reply(HttpExchange http, int status, byte[] body) throws IOException {
    try (http) {
      http.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      http.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    browser.close();
    server.stop(0);
    threads.shutdownNow();
  }
}
