package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the times in journal/measurements/queries-and-api.md. It runs only when named. */
class ApiBenchmark {
  private static final int REPORTS = Integer.getInteger("reports", 100);
  private static final int CHANGES_EACH = 10;
  private static final int KEYSTROKES = Integer.getInteger("keystrokes", 1000);
  private static final int RUNS = 21;
  private static final Unlock UNLOCK = Unlock.key(new byte[32]);
  private static final String SPACE = "/v1/spaces/aurora";
  private static final String DOC = SPACE + "/documents/long";
  private static final String SPLICE =
      "'patch': [{'op': 'splice', 'path': '/notes', 'at': 0, 'insert': 'x'}]";

  private Caller api;

  @Test
  void printTimes(@TempDir Path home) {
    build(home.resolve("device"));
    try (Device device = Device.open(home.resolve("device"), UNLOCK, DeviceOptions.defaults());
        App app = new App(device, home.resolve("app"), new App.Options(0, false, List.of()))) {
      api = new Caller(app.folder().openingPage().getParent());
      System.out.printf("%-28s %9s %9s%n", "Call", "First ms", "Median ms");
      timeQueries();
      timeDocument();
    }
  }

  private static void build(Path home) {
    DeviceOptions quick = DeviceOptions.defaults().withoutFsync();
    try (Device device = Internals.createOrganization(home, UNLOCK, "Tidewater", quick)) {
      Space space = device.createSpace("aurora");
      for (int i = 0; i < REPORTS; i++) {
        Document report = space.document("report-" + i);
        report.put(
            "{\"title\": \"Survey %d\", \"date\": \"2026-%02d-01\", \"notes\": \"Pitting at frame %d\"}"
                .formatted(i, 1 + i % 12, i % 97));
        for (int change = 1; change < CHANGES_EACH; change++) {
          JsonPrimitive reading = new JsonPrimitive(change);
          report.edit(edit -> edit.set("/gauge", reading));
        }
      }
      Document typed = space.document("long");
      typed.put("{\"notes\": \"\"}");
      for (int i = 0; i < KEYSTROKES; i++) {
        String key = i % 6 == 5 ? " " : Character.toString('a' + i % 23);
        typed.edit(edit -> edit.splice("/notes", edit.length("/notes"), 0, key));
      }
    }
  }

  private void timeQueries() {
    time("status", "GET", "/v1/status", "");
    time("declare a text index", "PUT", SPACE + "/indexes/words", "{'text': ['']}");
    time("declare a field index", "PUT", SPACE + "/indexes/date", "{'field': '/date'}");
    String list =
        "{'where': {'index': 'words', 'matches': '%s'}, 'order_by': 'date', 'limit': 50, 'select': ['title']}";
    time("query: the list", "POST", SPACE + "/query", list.formatted(""));
    time("query: a search", "POST", SPACE + "/query", list.formatted("pitt 42"));
    time("count", "POST", SPACE + "/count", "{'by': 'date'}");
    time("changes", "GET", SPACE + "/changes", "");
    time(
        "events: the first",
        run -> {
          try (Stream<String> lines =
              api.send("GET", "/v1/events", BodyPublishers.noBody(), BodyHandlers.ofLines())
                  .body()) {
            assertThat(lines.findFirst()).contains("event: status");
          }
        });
  }

  private void timeDocument() {
    time("get", "GET", DOC, "");
    time(
        "put",
        run -> api.ok("PUT", SPACE + "/documents/report-0?seen=latest", "{'n': " + run + "}"));
    time("edit", "POST", DOC + "/edits", "{'seen': 'latest', " + SPLICE + "}");
    time(
        "edit, get and list",
        run -> {
          api.ok("POST", DOC + "/edits", "{'seen': 'latest', " + SPLICE + "}");
          api.get(DOC);
          api.ok("POST", SPACE + "/query", "{'order_by': 'date', 'limit': 50, 'select': []}");
        });
    time("undo", "POST", DOC + "/undo", "");
    time("redo", "POST", DOC + "/redo", "");
    JsonElement heads = api.get(DOC).get("heads");
    api.ok("POST", DOC + "/edits", "{'seen': 'latest', " + SPLICE + "}");
    time(
        "edit of an older version",
        "POST",
        DOC + "/edits",
        "{'seen': " + heads + ", " + SPLICE + "}");
    time("history", "GET", DOC + "/history", "");
    time(
        "past version", "GET", DOC + "/history/" + heads.getAsJsonArray().get(0).getAsString(), "");
    String photo = "x".repeat(3_000_000);
    time("attach 3 MB", "PUT", DOC + "/attachments/photo", photo);
    time("download 3 MB", run -> api.send("GET", DOC + "/attachments/photo", ""));
    time(
        "delete and restore",
        run -> {
          api.ok("DELETE", DOC, "");
          api.ok("POST", DOC + "/restore", "");
        });
  }

  private void time(String name, String method, String path, String json) {
    time(name, run -> api.ok(method, path, json));
  }

  private static void time(String name, IntConsumer call) {
    double[] millis = new double[RUNS];
    for (int run = 0; run < RUNS; run++) {
      long start = System.nanoTime();
      call.accept(run);
      millis[run] = (System.nanoTime() - start) / 1e6;
    }
    double first = millis[0];
    Arrays.sort(millis);
    System.out.printf("%-28s %9.1f %9.1f%n", name, first, millis[RUNS / 2]);
  }
}
