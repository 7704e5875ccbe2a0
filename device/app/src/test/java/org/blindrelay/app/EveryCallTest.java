package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.UnixDomainSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.app.http.LocalServer;
import org.blindrelay.app.http.Pages;
import org.blindrelay.app.http.Routes;
import org.blindrelay.app.http.Scarcity;
import org.blindrelay.client.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each call gets its right answer, whatever other callers do. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EveryCallTest {
  private static final String SURVEY = "/v1/spaces/aurora/documents/survey";

  private Ship ship;
  private Caller api;

  @BeforeEach
  void sail(@TempDir Path dir) throws IOException {
    ship = new Ship(Files.createDirectory(dir.resolve("a-path-too-long-for-a-socket".repeat(4))));
    api = ship.caller();
    api.ok("PUT", SURVEY, "{'hull': 'pitted'}");
  }

  @AfterEach
  void dock() {
    ship.close();
  }

  @Test
  void uploadsThatAreRefusedAndAbandonedLeaveNoConnectionBehind() throws IOException {
    for (int i = 0; i < 300; i++) {
      try (Socket socket = new Socket(api.url.getHost(), api.url.getPort())) {
        socket.getOutputStream().write(head("PUT " + SURVEY + "-2/attachments/a", 9));
        socket.shutdownOutput();
        assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains(" 404 ");
      }
    }
  }

  @Test
  void aReadThatWaitsForRoomHoldsUpNoEdit() throws Exception {
    api.ok("PUT", SURVEY + "?seen=latest", "{'notes': '" + "x".repeat(100_000) + "'}");
    CompletableFuture<?> read;
    try (Scarcity unused = new Scarcity()) {
      read = CompletableFuture.runAsync(() -> api.ok("GET", SURVEY, ""));
      Thread.sleep(1000); // If the read has not begun by then, this only proves less.
      api.ok("PUT", SURVEY + "-2", "{}");
      assertThat(read).isNotDone();
    }
    read.get();
  }

  @Test
  void theSocketLeadsToTheApiAndTakesThePlaceOfADeadOne(@TempDir Path dir) throws IOException {
    ship.stop();
    Files.writeString(ship.folder.resolve("socket"), "");
    ship.serve();
    api = ship.caller();
    Path socket = Files.createSymbolicLink(dir.resolve("s"), ship.folder.resolve("socket"));
    try (SocketChannel link = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      Channels.newOutputStream(link).write(head("GET " + SURVEY, 0));
      assertThat(Channels.newInputStream(link).readAllBytes()).asString(UTF_8).contains("pitted");
    }
  }

  @Test
  void theAppRunsWhereItCanHaveNoSocketAndSaysSo() throws IOException {
    ship.stop();
    Files.createDirectories(ship.folder.resolve("socket/in-the-way"));
    ship.serve();
    assertThat(ship.caller().get("/v1/status").get("notices").toString()).contains("its socket");
  }

  @Test
  void aLackOfMemoryIsAnsweredAndAChunkedBodyIsBounded(@TempDir Path dir) {
    Routes routes = new Routes();
    routes.add("PUT", "/v1/small", call -> call.body(3).readAllBytes());
    for (String method : List.of("GET", "POST")) {
      routes.add(
          method,
          "/v1/hungry",
          call -> {
            throw new OutOfMemoryError();
          });
    }
    try (LocalServer server = new LocalServer(0, "key")) {
      server.start(new Pages(List.of(), List.of(), List.of()), routes);
      new AppFolder(dir).announce(server);
      new Caller(dir).fails(503, "GET", "/v1/hungry", "", "out of memory; try again");
      new Caller(dir).fails(503, "POST", "/v1/hungry", "", "whether the call took effect");
      var chunked = BodyPublishers.fromPublisher(BodyPublishers.ofString("four"));
      assertThat(new Caller(dir).send("PUT", "/v1/small", chunked, BodyHandlers.ofString()).body())
          .contains("too_large");
    }
  }

  // hatch-5
  @Test
  void restoringAnUnknownNameCreatesNothing() {
    for (String more : List.of("", ", 'seen': []", ", 'seen': [], 'id': 'once'")) {
      api.fails(
          409, "POST", SURVEY + "s/edits", "{'deleted': false" + more + "}", "nothing to restore");
    }
    assertThat(ship.ours("surveys").exists()).isFalse();
  }

  @Test
  void anEditRestoresAndASpacesNameMayBeDecomposed() {
    api.ok("DELETE", SURVEY, "");
    api.ok("POST", SURVEY + "/edits", "{'deleted': false}");
    assertThat(ship.ours("survey").exists()).isTrue();
    ship.shipmate.createSpace("\u00c5land").add("tablet-1", Role.READER);
    ship.meet();
    api.ok("POST", "/v1/spaces/A%CC%8Aland/query", "");
  }

  @Test
  void aReadBesideDeletionsFindsTheDocumentOrItsDeletion() {
    Document survey = ship.ours("survey");
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 200; i++) {
                survey.delete();
                survey.put("{}");
              }
            });
    do {
      assertThat(api.send("GET", SURVEY, "").statusCode()).isIn(200, 410, 503);
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void anEventSaysWhetherTheFeedHasRestarted() {
    try (Stream<String> stream =
        api.send("GET", "/v1/events", BodyPublishers.noBody(), BodyHandlers.ofLines()).body()) {
      Iterator<String> lines = stream.iterator();
      lines.next();
      ship.ours("news").put("{}");
      assertThat(Stream.generate(lines::next).filter(line -> line.contains("news")).findFirst())
          .hasValueSatisfying(line -> assertThat(line).contains("\"restarted\":false"));
    }
  }

  private byte[] head(String request, int length) {
    return "%s HTTP/1.1\r\nHost: %s\r\n%s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n"
        .formatted(request, api.url.getAuthority(), api.header, length)
        .getBytes(UTF_8);
  }
}
