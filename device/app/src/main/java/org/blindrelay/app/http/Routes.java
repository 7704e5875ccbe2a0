package org.blindrelay.app.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.app.http.HttpError.Code;
import org.jspecify.annotations.Nullable;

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

  /** Returns the answer's bytes, or null if it has written them. */
  private interface Action {
    @Nullable ByteString run(Call call) throws IOException;
  }

  private record Route(String method, List<String> pattern, Load load, Action action) {
    boolean onlyReads() {
      return method.equals("GET") || load == Load.QUERY;
    }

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

  private final List<Route> routes;
  private final Load load;

  public Routes() {
    this(new ArrayList<>(), Load.LIGHT);
  }

  private Routes(List<Route> routes, Load load) {
    this.routes = routes;
    this.load = load;
  }

  /** The same routes, for adding calls with this load. */
  public Routes with(Load itsLoad) {
    return new Routes(routes, itsLoad);
  }

  /** Adds a route whose path may have parts such as <code>{space}</code>. */
  public void add(String method, String path, Handler handler) {
    routes.add(new Route(method, parts(path), load, call -> Replies.line(handler.answer(call))));
  }

  /** Adds a POST that takes no keys. */
  public void addBare(String path, Handler handler) {
    add(
        "POST",
        path,
        call -> {
          call.mayOmitLength().fields();
          return handler.answer(call);
        });
  }

  public void addStream(String method, String path, Streamer streamer) {
    Action action =
        call -> {
          streamer.stream(call);
          return null;
        };
    routes.add(new Route(method, parts(path), load, action));
  }

  /** Each route's method and path, with a space between. */
  public List<String> list() {
    List<String> all = new ArrayList<>();
    routes.forEach(route -> all.add(route.method + " " + String.join("/", route.pattern)));
    return all;
  }

  void dispatch(Exchange exchange, String path, boolean mayBeCutOff) throws IOException {
    List<String> parts = parts(path);
    List<String> allowed = new ArrayList<>();
    for (Route route : routes) {
      Optional<Map<String, String>> names = route.match(parts);
      if (names.isPresent() && route.method.equals(exchange.method())) {
        Call call = new Call(exchange, names.get());
        if (mayBeCutOff && !route.onlyReads()) {
          call.requireBody();
        }
        run(route, exchange, call);
        return;
      }
      names.ifPresent(unused -> allowed.add(route.method));
    }
    if (allowed.isEmpty()) {
      throw new HttpError(
          Code.NOT_FOUND, "the API has no such path; see docs/guides/local-api.yaml");
    }
    exchange.setResponseHeader("Allow", String.join(", ", allowed));
    throw new HttpError(Code.WRONG_METHOD, "this path takes " + String.join(", ", allowed));
  }

  /**
   * A slow caller holds no turn while its JSON comes or goes, nor does a read that waits for one.
   */
  private static void run(Route route, Exchange exchange, Call call) throws IOException {
    Budget.Share room = Load.ANSWERS.take(0);
    try {
      ByteString answer;
      try (Budget.Share unusedBody = route.load.readsBodyInTurn() ? null : call.receive()) {
        if (route.method.equals("GET") || route.method.equals("DELETE")) {
          call.mayOmitLength().fields(); // None of them takes a body.
        }
        // Only a call that reads may be run again, or still be told that it is busy.
        boolean reads = route.onlyReads();
        if (reads) {
          call.mayOmitLength();
        }
        int lacking = 0;
        try (Budget.Share unusedTurn = route.load.awaitTurn()) {
          answer = route.action.run(call);
          int bytes =
              reads && answer != null && answer.size() > Load.SMALL_BYTES ? answer.size() : 0;
          Budget.Share free = Load.ANSWERS.takeIfFree(bytes);
          if (free == null) {
            lacking = bytes;
            answer = null;
          } else {
            room = free;
          }
        }
        if (lacking > 0) {
          room = Load.ANSWERS.take(lacking);
          try (Budget.Share unusedTurn = route.load.awaitTurn()) {
            answer = route.action.run(call);
          }
        }
      } finally {
        call.dropBody();
      }
      if (answer != null) {
        Replies.send(exchange, 200, Replies.JSON, answer);
      }
    } finally {
      room.close();
    }
  }

  private static List<String> parts(String path) {
    return List.of(path.split("/", -1));
  }
}
