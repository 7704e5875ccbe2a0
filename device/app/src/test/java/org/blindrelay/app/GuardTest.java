package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.blindrelay.app.http.Call;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is let in, and what a browser may do with the answers. */
class GuardTest {
  private static final String SURVEY = "/v1/spaces/aurora/documents/survey";

  private static Ship ship;
  private final Caller caller = ship.caller();
  private final String host = "Host: " + caller.url.getAuthority();

  @BeforeAll
  static void sail(@TempDir Path dir) {
    ship = new Ship(dir);
    ship.ours("survey").put("{\"hull\": \"pitted\"}");
  }

  @AfterAll
  static void dock() {
    ship.close();
  }

  @Test
  void onlyTheTokenInItsHeaderLetsACallerIn() throws IOException {
    String token = ship.app.server().token();
    assertThat(ask("GET " + SURVEY, host, caller.header)).contains(" 200 ", "pitted");
    for (String path : List.of(SURVEY, "/v1/key", "/v1/events", "/v1/status", "/v1/unknown")) {
      assertThat(ask("GET " + path, host)).contains(" 401 ", "app/header");
    }
    assertThat(ask("DELETE " + SURVEY, host, caller.header + "0")).contains(" 401 ");
    assertThat(ask("DELETE " + SURVEY, host, "Cookie: token=" + token)).contains(" 401 ");
    assertThat(ask("DELETE " + SURVEY + "?token=" + token, host)).contains(" 401 ");
    assertThat(ship.ours("survey").exists()).isTrue();
  }

  @Test
  void aRequestUnderAnotherNameIsRefusedEvenWithTheToken() throws IOException {
    String rebound = "Host: example.test:" + caller.url.getPort();
    assertThat(ask("GET " + SURVEY, rebound, caller.header)).contains(" 403 ");
    assertThat(ask("GET /", rebound)).contains(" 403 ");
    assertThat(ask("GET " + SURVEY, host, rebound, caller.header)).contains(" 403 ");
    assertThat(ask("GET " + SURVEY, caller.header)).contains(" 403 ");
  }

  @Test
  void aRequestFromAnotherPageIsRefusedEvenWithTheToken() throws IOException {
    for (String sign :
        List.of("Origin: http://127.0.0.1:1", "Origin: null", "Sec-Fetch-Site: same-site")) {
      assertThat(ask("GET " + SURVEY, host, caller.header, sign)).contains(" 403 ");
      assertThat(ask("OPTIONS " + SURVEY, host, sign))
          .contains(" 403 ")
          .doesNotContainIgnoringCase("access-control");
    }
  }

  @Test
  void pagesHoldNoSecretAndRunOnlyOurScripts() throws IOException {
    assertThat(ask("GET /", host))
        .contains(" 200 ", "default-src 'none'; script-src 'self';", "frame-ancestors 'none'")
        .doesNotContain(ship.app.server().token(), "unsafe-")
        .doesNotContainIgnoringCase("set-cookie");
    for (String outside : List.of("/../App.class", "/js/../index.html", "/%2e%2e/x.js", "/js/")) {
      assertThat(ask("GET " + outside, host)).contains(" 404 ");
    }
  }

  @Test
  void anAttachmentIsNeverServedAsAPage() throws IOException {
    ship.ours("survey").attach("a.html", "<script>alert(1)</script>".getBytes(UTF_8));
    assertThat(ask("GET " + SURVEY + "/attachments/a.html", host, caller.header))
        .contains(" 200 ", "application/octet-stream", ": attachment", "nosniff", "; sandbox")
        .contains("no-store");
  }

  @Test
  void aBodyThatIsTooLongIsRefusedBeforeItIsSent() throws IOException {
    String json = "Content-Length: " + (Call.MAX_JSON_BYTES + 1);
    assertThat(ask("PUT " + SURVEY, host, caller.header, json)).contains(" 413 ");
    String huge = "Content-Length: 1000000001";
    assertThat(ask("PUT " + SURVEY + "/attachments/big", host, caller.header, huge))
        .contains(" 413 ");
  }

  @Test
  void anUploadThatIsCutShortAttachesNothing() throws IOException {
    assertThat(ask("PUT " + SURVEY + "/attachments/cut", host, caller.header, "Content-Length: 9"))
        .contains("not attached");
    assertThat(ship.ours("survey").attachments()).doesNotContain("cut");
  }

  @Test
  void onlyTheOwnerCanReadTheFolder() throws IOException {
    assertThat(Files.getPosixFilePermissions(ship.folder))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (String file : List.of("key", "header", "open.html")) {
      assertThat(Files.getPosixFilePermissions(ship.folder.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aRestartKeepsThePortIfItIsFreeAndNeverTheToken() throws IOException {
    ship.stop();
    assertThat(ship.folder.resolve("header")).doesNotExist();
    ship.serve();
    assertThat(ship.caller().url).isEqualTo(caller.url);
    assertThat(ask("GET " + SURVEY, host, caller.header)).contains(" 401 ");

    ship.stop();
    try (ServerSocket other =
        new ServerSocket(caller.url.getPort(), 1, InetAddress.getLoopbackAddress())) {
      ship.serve();
      assertThat(ship.caller().url.getPort()).isNotEqualTo(other.getLocalPort());
      assertThat(ship.caller().get("/v1/status").get("notices").toString())
          .contains("--port " + other.getLocalPort());
    }
    assertThat(ship.caller().get(SURVEY).toString()).contains("pitted");
  }

  // signal-6
  @Test
  void aWriteThatIsCutOffAmongItsHeadersIsRefused() throws IOException {
    ship.ours("survey").attach("photo", new byte[] {1});
    var heads = ship.ours("survey").heads();
    for (String request :
        List.of("PUT " + SURVEY + "/attachments/photo", "POST " + SURVEY + "/undo")) {
      assertThat(send(request, host + "\r\n" + caller.header + "\r\n"))
          .contains(" 400 ", "cut off");
    }
    assertThat(ship.ours("survey").heads()).isEqualTo(heads);
    assertThat(ask("POST /v1/spaces/aurora/query", host, caller.header)).contains(" 200 ");
    assertThat(ask("POST " + SURVEY + "/undo", host, caller.header, "Content-Length: 0"))
        .contains(" 200 ");
  }

  // porthole-4
  @ParameterizedTest
  @ValueSource(strings = {"0", "0080"})
  void soIsOneThatIsCutOffInOrAfterALengthThatStartsWithZero(String length) throws IOException {
    ship.ours("survey").attach("photo", new byte[] {1});
    var heads = ship.ours("survey").heads();
    String start = host + "\r\n" + caller.header + "\r\n";
    String line = "Content-Length: " + length + "\r\n";
    for (String request :
        List.of("PUT " + SURVEY + "/attachments/photo", "POST " + SURVEY + "/undo")) {
      for (int cut = 0; cut <= line.length(); cut++) {
        send(request, start + line.substring(0, cut));
        assertThat(ship.ours("survey").heads()).as("cut at %d", cut).isEqualTo(heads);
      }
    }
  }

  // wharf-3
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneThatTakesNoBodyRunWhereverItIsCut(boolean byPort) throws IOException {
    SocketAddress address =
        byPort
            ? new InetSocketAddress(caller.url.getHost(), caller.url.getPort())
            : UnixDomainSocketAddress.of(ship.app.folder().socket());
    for (String line : List.of("DELETE " + SURVEY, "POST " + SURVEY + "/restore")) {
      var heads = ship.ours("survey").heads();
      String head =
          String.join("\r\n", line + " HTTP/1.1", host, caller.header, "Connection: close\r\n");
      for (int length = 0; length <= head.length(); length++) {
        try (SocketChannel link = SocketChannel.open(address)) {
          link.write(UTF_8.encode(head.substring(0, length)));
          Channels.newInputStream(link.shutdownOutput()).readAllBytes();
        }
        assertThat(ship.ours("survey").heads()).as("cut at %d", length).isEqualTo(heads);
      }
      try (SocketChannel link = SocketChannel.open(address)) {
        link.write(UTF_8.encode(head + "\r\n"));
        assertThat(Channels.newInputStream(link)).asString(UTF_8).contains(" 200 ");
      }
    }
  }

  /** Sends exactly these headers and no body, and returns the whole response. */
  private String ask(String request, String... headers) throws IOException {
    return send(request, String.join("\r\n", headers) + "\r\nConnection: close\r\n\r\n");
  }

  private String send(String request, String head) throws IOException {
    try (Socket socket = new Socket(caller.url.getHost(), caller.url.getPort())) {
      socket.getOutputStream().write((request + " HTTP/1.1\r\n" + head).getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
