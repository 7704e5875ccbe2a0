package org.blindrelay.app.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.app.http.HttpError.Code;

/** The calls that a server answers. Add them all before it starts. */
public final class Routes {
  /** Returns what to send as JSON. */
  @FunctionalInterface
  public interface Handler {
    Object answer(Call call) throws IOException;
  }

  /** Writes its own answer to {@link Call#stream}. */
  @FunctionalInterface
  public interface Streamer {
    void stream(Call call) throws IOException;
  }

  private interface Action {
    void run(HttpExchange exchange, Call call) throws IOException;
  }

  private record Route(String method, List<String> pattern, Action action) {
    Optional<Map<String, String>> match(List<String> path) {
      Map<String, String> names = new HashMap<>();
      boolean same = path.size() == pattern.size();
      for (int i = 0; same && i < path.size(); i++) {
        String part = pattern.get(i);
        if (part.startsWith("{") && !path.get(i).isEmpty()) {
          names.put(part.substring(1, part.length() - 1), path.get(i));
        } else {
          same = part.equals(path.get(i));
        }
      }
      return same ? Optional.of(names) : Optional.empty();
    }
  }

  private final List<Route> routes = new ArrayList<>();

  /** Adds a route whose path may have parts such as <code>{space}</code>. */
  public void add(String method, String path, Handler handler) {
    Action action = (exchange, call) -> Replies.sendJson(exchange, 200, handler.answer(call));
    routes.add(new Route(method, parts(path), action));
  }

  /** Adds a POST that takes no keys. */
  public void addBare(String path, Handler handler) {
    add(
        "POST",
        path,
        call -> {
          call.fields();
          return handler.answer(call);
        });
  }

  public void addStream(String method, String path, Streamer streamer) {
    routes.add(new Route(method, parts(path), (exchange, call) -> streamer.stream(call)));
  }

  void dispatch(HttpExchange exchange, String path) throws IOException {
    List<String> parts = parts(path);
    List<String> allowed = new ArrayList<>();
    for (Route route : routes) {
      Optional<Map<String, String>> names = route.match(parts);
      if (names.isPresent() && route.method.equals(exchange.getRequestMethod())) {
        Call call = new Call(exchange, names.get());
        if (route.method.equals("GET") || route.method.equals("DELETE")) {
          call.fields(); // None of them takes a body.
        }
        route.action.run(exchange, call);
        return;
      }
      names.ifPresent(unused -> allowed.add(route.method));
    }
    if (allowed.isEmpty()) {
      throw new HttpError(Code.NOT_FOUND, "the API has no such path; see docs/local-api.md");
    }
    exchange.getResponseHeaders().set("Allow", String.join(", ", allowed));
    throw new HttpError(Code.WRONG_METHOD, "this path takes " + String.join(", ", allowed));
  }

  private static List<String> parts(String path) {
    return List.of(path.split("/", -1));
  }
}
