package org.blindrelay.tablet.bridge;

import com.google.gson.Gson;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.app.http.InProcess;
import org.blindrelay.app.http.Routes;
import org.blindrelay.transport.Daemons;

/**
 * Runs a page's calls with no port, since a WebView shows an app no request's body. {@code
 * js/transport.js} is the other half. A message is a call's id, a word and a value:
 *
 * <ul>
 *   <li>from the page, {@code open} with "METHOD LENGTH TARGET", {@code data}, {@code pull} and
 *       {@code abort};
 *   <li>to it, {@code want}, {@code head} with the status, {@code data}, {@code end} and {@code
 *       error}.
 * </ul>
 */
public final class Bridge {
  private static final Executor THREADS = Executors.newCachedThreadPool(Daemons.named("page-call"));
  private static final Gson GSON = new Gson();

  private final Function<String, Routes> routesByPath;
  private final Consumer<String> toPage;
  private final Map<String, PageCall> calls = new ConcurrentHashMap<>();

  /** {@code toPage} runs scripts in the page, in order. */
  public Bridge(Function<String, Routes> routesByPath, Consumer<String> toPage) {
    this.routesByPath = routesByPath;
    this.toPage = toPage;
  }

  /** Takes a message from the page. It never waits. */
  public void post(String id, String word, String value) {
    if (word.equals("open")) {
      open(id, value.split(" ", 3));
      return;
    }
    PageCall call = calls.get(id);
    if (call != null) {
      switch (word) {
        case "data" -> call.arrived(Base64.getDecoder().decode(value));
        case "pull" -> call.pulled();
        default -> call.abort();
      }
    }
  }

  private void open(String id, String[] line) {
    BiConsumer<String, String> send =
        (word, value) -> toPage.accept("fromTablet(" + GSON.toJson(List.of(id, word, value)) + ")");
    PageCall call = new PageCall(line[0], Long.parseLong(line[1]), line[2], send);
    calls.put(id, call);
    THREADS.execute(
        () -> {
          try {
            InProcess.call(call, () -> routesByPath.apply(line[2]));
            call.responseBody().flush();
            send.accept("end", "");
          } catch (IOException | RuntimeException | Error e) {
            send.accept("error", e.toString());
          } finally {
            calls.remove(id);
          }
        });
  }

  /** For when the page has gone. A write whose body has arrived goes on to its end. */
  public void abortAll() {
    calls.values().forEach(PageCall::abort);
  }
}
