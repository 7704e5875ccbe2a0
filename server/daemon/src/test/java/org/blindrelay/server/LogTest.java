package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.ConsoleHandler;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class LogTest {
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private long nanos;
  private final Log log = new Log("info", new PrintStream(written, true, UTF_8), () -> nanos);

  private List<JsonObject> lines() {
    return written
        .toString(UTF_8)
        .lines()
        .map(line -> JsonParser.parseString(line).getAsJsonObject())
        .toList();
  }

  @Test
  void aMessageWithQuotesAndLineBreaksStaysOneLineOfBoundedLength() {
    String message = "\"}\n{\"level\":\"error" + "x".repeat(100_000);
    log.write(message, new IllegalStateException("why"));
    assertThat(lines()).hasSize(1);
    assertThat(lines().get(0).get("message").getAsString())
        .isEqualTo(message.substring(0, Log.MAX_MESSAGE_CHARS));
    assertThat(lines().get(0).get("stack").getAsString()).contains("why", "LogTest");
  }

  @Test
  void aFloodIsDroppedAndCounted() {
    for (int i = 0; i < Log.BURST_LINES + 70; i++) {
      log.write("again", null);
    }
    nanos += TimeUnit.SECONDS.toNanos(1);
    log.write("later", null);
    assertThat(lines()).hasSize(Log.BURST_LINES + 1);
    assertThat(lines().get(Log.BURST_LINES).get("dropped_before").getAsInt()).isEqualTo(70);
  }

  @Test
  void whatALibraryLogsIsOneLineToo() {
    Logger library = Logger.getAnonymousLogger();
    library.setUseParentHandlers(false);
    library.addHandler(new ConsoleHandler());
    Log.adopt(library, log);

    library.info("chatter");
    library.log(Level.SEVERE, "cannot flush", new IllegalStateException("why"));

    assertThat(library.getHandlers()).hasSize(1);
    assertThat(lines()).hasSize(1);
    assertThat(lines().get(0).get("stack").getAsString()).contains("why");
  }
}
