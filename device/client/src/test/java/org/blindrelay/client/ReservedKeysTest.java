package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys that start with NUL name the merge's own marks, so no caller may write one. */
class ReservedKeysTest {
  private static final String REFUSAL = "the key \"\\u0000guess\" starts with U+0000";
  private static final String ROW = "{\"name\":\"F2\",\"mm\":12,\"\\u0000guess\":\"mine\"}";
  private static final String BEFORE = "{\"rows\":[{\"mm\":12,\"name\":\"F1\"}]}";

  private Device device;
  private Space space;
  private Document document;

  @BeforeEach
  void open(@TempDir Path dir) {
    device =
        Internals.createOrganization(
            dir.resolve("a"), Unlock.key(new byte[32]), "Tidewater", DeviceOptions.defaults());
    space = device.createSpace("aurora");
    document = space.document("survey");
    document.put(BEFORE);
  }

  @AfterEach
  void close() {
    device.close();
  }

  @Test
  void everyKindOfEditRefusesOne() {
    String key = "/rows/0/\\u0000guess";
    List<ThrowingCallable> edits =
        List.of(
            () -> document.put("{\"rows\":[" + ROW + "]}"),
            () -> document.edit(edit -> edit.set("", JsonParser.parseString(ROW))),
            () -> document.edit(edit -> edit.set("/rows/0", JsonParser.parseString(ROW))),
            () -> document.edit(edit -> edit.set("/rows/0/\0guess", 1)),
            () -> document.edit(edit -> edit.set("/rows/0/\0guess/deeper", 1)),
            () -> document.edit(edit -> edit.insert("/rows", 0, JsonParser.parseString(ROW))),
            () -> patch("add", "/rows/-", "\"value\":" + ROW),
            () -> patch("add", key, "\"value\":1"),
            () -> patch("move", key, "\"from\":\"/rows/0/mm\""),
            () -> patch("copy", key, "\"from\":\"/rows/0/mm\""));

    for (ThrowingCallable edit : edits) {
      assertThatThrownBy(edit).hasMessageContaining(REFUSAL);
      assertThat(document.json()).isEqualTo(BEFORE);
    }
  }

  @Test
  void anImportRefusesTheLineHoweverLargeItIs() {
    String lines =
        """
        {"id":"small","rows":[%1$s]}
        {"id":"large","notes":"%2$s","rows":[%1$s]}
        """
            .formatted(ROW, "x".repeat(500_000));

    ImportResult result =
        space.importJsonLines(
            new ByteArrayInputStream(lines.getBytes(UTF_8)),
            ImportOptions.defaults().withNameAt("/id"));

    assertThat(result.problems()).hasSize(2).allMatch(line -> line.toString().contains(REFUSAL));
    assertThat(space.documents()).containsExactly("survey");
  }

  @Test
  void nulIsOrdinaryAnywhereElse() {
    String value = "{\"a\\u0000\":\"\\u0000guess\"}";
    document.put(value);
    assertThat(document.json()).isEqualTo(value);
  }

  private void patch(String op, String path, String rest) {
    document.patch("[{\"op\":\"%s\",\"path\":\"%s\",%s}]".formatted(op, path, rest));
  }
}
