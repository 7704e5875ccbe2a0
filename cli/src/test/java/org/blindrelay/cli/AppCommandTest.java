package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AppCommandTest {
  @TempDir Path dir;

  @Test
  void theDocumentedCurlExampleWorksAndTheTokenStaysOutOfTheLog()
      throws IOException, InterruptedException {
    Shell shell = new Shell(dir);
    shell.ok("blindrelay --home t1 org create Tidewater; blindrelay --home t1 space create aurora");
    String page = Files.readString(Checkout.ROOT.resolve("docs/guides/local-api.md"));
    String example = page.replaceAll("(?s).*?```sh\n(.*?)```.*", "$1");

    Shell.Job app = shell.start("exec blindrelay --home t1 app");
    String token;
    try {
      app.awaitOutput("open.html");
      token = Files.readString(dir.resolve("t1/app/header")).replaceAll(".* ", "").strip();
      assertThat(shell.ok(example).lines().toList())
          .anyMatch(line -> line.contains("\"attachments\":[\"gauge.csv\"]"))
          .last()
          .asString()
          .contains("Coating unsound", "\"total\":1");
    } finally {
      app.process().destroy();
    }
    Shell.Result result = app.await();
    assertThat(result.out() + result.err()).doesNotContain(token, "Exception");
    assertThat(dir.resolve("t1/app/header")).doesNotExist();
    assertThat(shell.ok("blindrelay --home t1 doc get aurora tank-3")).contains("unsound");
  }

  @Test
  void afterAKillThatExampleSendsNothingToThePortsNextOwner()
      throws IOException, InterruptedException {
    Shell shell = new Shell(dir);
    shell.ok("blindrelay --home t1 org create Tidewater");
    String page = Files.readString(Checkout.ROOT.resolve("docs/guides/local-api.md"));
    String api = page.lines().filter(line -> line.startsWith("api() {")).findFirst().orElseThrow();
    Shell.Job app = shell.start("exec blindrelay --home t1 app");
    try {
      app.awaitOutput("open.html");
    } finally {
      app.process().destroyForcibly().waitFor();
    }
    int port = URI.create(Files.readString(dir.resolve("t1/app/url")).strip()).getPort();
    try (ServerSocket other = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(shell.run(api + "\napi GET status --max-time 5").status()).isNotZero();
      other.setSoTimeout(1);
      assertThatThrownBy(other::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }
}
