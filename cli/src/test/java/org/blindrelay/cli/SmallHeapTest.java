package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonPrimitive;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.host.Folders;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real command with a tablet's heap, in spaces that a desktop with a large one has filled. */
@Tag("slow")
class SmallHeapTest extends WithPort {
  private static final String TABLET =
      """
      export BLINDRELAY_HOME=tablet
      BLINDRELAY_JAVA_OPTS+=' -Xmx128m -XX:+ExitOnOutOfMemoryError'
      """;

  @TempDir static Path dir;
  private static Shell shell;

  @BeforeAll
  static void enrolTheTablet() throws IOException {
    shell = new Shell(dir);
    String request = shell.ok(TABLET + "blindrelay device request tablet");
    Files.writeString(dir.resolve("invite"), port.admin.enroll(request));
    shell.ok(TABLET + "blindrelay device join invite");
  }

  @Test
  void twoYearsOfALongFormAreListed() throws IOException {
    share("forms", lines(1, 1));
    String survey =
        Files.readString(
            Path.of(System.getProperty("blindrelay.root"), "example/forms/tanker-survey.json"));
    for (int month = 0; month < 24; month++) {
      port.admin
          .space("forms")
          .forms()
          .publish(Form.parse(survey.replace("Tanker survey", "Month " + month)));
    }
    Port.sync(port.admin);

    assertThat(shell.ok(TABLET + "blindrelay sync >&2; blindrelay form list forms"))
        .hasLineCount(24);
    assertThat(
            shell.ok(TABLET + "blindrelay form list forms --json | grep -c '\"retired\"'").trim())
        .isEqualTo("24");
  }

  @Test
  void reportsThatTogetherExceedTheHeapAreExportedQueriedAndImported() throws IOException {
    String reports = lines(120, 1000);
    share("reports", reports);
    Files.writeString(dir.resolve("short"), lines(4000, 20).replace("report-", "short-"));

    assertThat(shell.ok(TABLET + "blindrelay sync >&2; blindrelay export reports"))
        .isEqualTo(reports);
    assertThat(shell.json(TABLET + "blindrelay query reports --limit 119 --json").get("rows"))
        .satisfies(rows -> assertThat(rows.getAsJsonArray()).hasSize(119));
    assertThat(shell.ok(TABLET + "blindrelay import reports short --skip-bad")).contains("4,000");
  }

  @Test
  void aHugeDocumentIsNamedAndDisablesNothingElse() throws InterruptedException {
    String small = lines(1, 2);
    Space space = share("mixed", small + line("huge", 90_000));
    Shell.Result result =
        shell.run(
            TABLET
                + """
                blindrelay sync >&2
                blindrelay doc list mixed
                blindrelay query mixed | cut -f1
                blindrelay export mixed || echo incomplete
                blindrelay doc delete mixed huge
                blindrelay export mixed
                blindrelay sync >&2
                """);
    assertThat(result.out())
        .as(result.err())
        .isEqualTo("huge\nreport-0000\nreport-0000\n" + small + "incomplete\n" + small);
    assertThat(result.status()).isZero();
    assertThat(result.err())
        .contains("warning: document 'huge' is left out: it is too large")
        .contains("blindrelay: document 'huge' is left out: the document is too large");
    assertThat(askTheApp("spaces/mixed/deleted")).contains("document 'huge' is left out");

    Port.sync(port.admin);
    assertThat(space.document("huge").isDeleted()).isTrue();
    space.document("huge").restore();
    Port.sync(port.admin);
    String withMoreMemory = "BLINDRELAY_JAVA_OPTS=-Xmx2g blindrelay query mixed | cut -f1";
    assertThat(
            shell.ok(TABLET + "blindrelay sync >&2; blindrelay doc list mixed\n" + withMoreMemory))
        .isEqualTo("huge\nreport-0000\nhuge\nreport-0000\n");
  }

  @Test
  void itIsReadOnceADesktopHasMadeItSmall() {
    Document huge = share("shrunk", line("huge", 40_000)).document("huge");
    String read = TABLET + "blindrelay sync >&2; blindrelay doc get shrunk huge";
    assertThat(shell.run(read).err()).contains("too large");
    huge.put("{\"hull\": \"sound\"}");
    Port.sync(port.admin);
    assertThat(shell.ok(read).strip()).isEqualTo("{\"hull\":\"sound\"}");
  }

  @Test
  void theRemovalOfALongListIsUndone() {
    Document survey = share("undone", "").document("survey");
    survey.put("{\"findings\": []}");
    for (int i = 0; i < 1500; i++) {
      String text = i + " dent".repeat(100);
      survey.edit(edit -> edit.insert("/findings", 0, new JsonPrimitive(text)));
    }
    Port.sync(port.admin);
    String script =
        """
        blindrelay sync >&2
        echo '[{"op":"remove","path":"/findings"}]' | blindrelay doc edit undone survey >&2
        blindrelay doc undo undone survey >&2
        blindrelay doc get undone survey
        """;
    assertThat(shell.json(TABLET + script)).isEqualTo(survey.read());
  }

  @Test
  void anUndoBesideAWriteIsAConflictThoughTheHistoryDoesNotFit() {
    Device[] crew = {port.writer("crossed"), port.writer("crossed")};
    port.admin.space("crossed").add("tablet", Role.READER);
    Port.sync(port.admin);
    Document ada = crew[0].space("crossed").document("log");
    ada.put("{\"mm\": 12.5}");
    for (int i = 0; i < 350; i++) {
      String reading = i + "x".repeat(150_000);
      ada.edit(edit -> edit.set("/scan", reading));
    }
    ada.edit(edit -> edit.remove("/scan"));
    Port.meet(crew);
    ada.edit(edit -> edit.remove("/mm"));
    ada.undo();
    crew[1].space("crossed").document("log").edit(edit -> edit.set("/mm", 9.5));
    Port.sync(crew[0]);
    Port.sync(crew[1]);

    assertThat(shell.ok(TABLET + "blindrelay sync >&2; blindrelay doc conflicts crossed log"))
        .contains("/mm", "12.5", "9.5");
  }

  @Test
  void soIsOneWhoseHistoryAHostileMemberMadeTooWide() {
    Space space = share("wide", lines(2, 2));
    Core core = Internals.core(port.admin);
    core.run(() -> forkEverywhere(core, space.id(), "report-0001"));
    Port.sync(port.admin);
    Shell.Result result = shell.run(TABLET + "blindrelay sync >&2; blindrelay export wide");
    assertThat(result.out()).isEqualTo(lines(1, 2));
    assertThat(result.err()).contains("document 'report-0001' is left out", "Exported 1 document");
  }

  @Test
  void aLongHistoryIsReadAndListed() {
    Document log = share("long", "").document("log");
    for (int i = 0; i < 130_000; i++) {
      int reading = i;
      log.edit(edit -> edit.set("/hours", reading));
    }
    Port.sync(port.admin);
    String script =
        """
        blindrelay sync >&2
        blindrelay doc history long log --json | grep -c summary
        blindrelay doc get long log
        """;
    assertThat(shell.ok(TABLET + script).lines().map(String::strip))
        .containsExactly("130000", "{\"hours\":129999}");
  }

  @Test
  void aLargeErasureIsUndone() {
    Document notes = share("erased", "").document("notes");
    notes.put("{\"t\":\"\"}");
    IntStream.range(0, 8).forEach(i -> notes.edit(e -> e.splice("/t", 0, 0, "a ".repeat(60_000))));
    Port.sync(port.admin);
    String script =
        """
        blindrelay sync >&2
        echo '[{"op":"splice","path":"/t","at":0,"delete":900000}]' |
          blindrelay doc edit erased notes >&2 && blindrelay doc undo erased notes >&2 &&
          blindrelay doc get erased notes | tr -cd a | wc -c
        """;
    assertThat(shell.ok(TABLET + script).strip()).isEqualTo("480000");
  }

  @Test
  void tooLargeAnInputIsRefusedAndLeavesNothing() throws IOException {
    Document notes = share("inputs", "").document("notes");
    notes.put("{\"t\":\"\"}");
    IntStream.range(0, 24).forEach(i -> notes.edit(e -> e.splice("/t", 0, 0, "a ".repeat(60_000))));
    Port.sync(port.admin);
    Files.writeString(dir.resolve("list"), "{\"a\":[" + "0,".repeat(1 << 20) + "0]}");
    Files.writeString(dir.resolve("line"), line("huge", 100_000));
    try (RandomAccessFile file = new RandomAccessFile(dir.resolve("film").toFile(), "rw")) {
      file.setLength(Document.MAX_ATTACHMENT_BYTES + 1);
    }
    shell.fails(
        Exit.FAILED,
        TABLET
            + """
            blindrelay sync >&2
            blindrelay doc put inputs d list || blindrelay import inputs line ||
              blindrelay doc attach inputs d film film || {
              echo '[{"op":"splice","path":"/t","at":5,"delete":1}]' | blindrelay doc edit inputs notes
              blindrelay doc undo inputs notes || exit 9
              echo '[{"op":"splice","path":"/t","at":0,"delete":2800000}]' |
                blindrelay doc edit inputs notes || exit 9
              blindrelay doc undo inputs notes
            }
            """,
        "blindrelay: the JSON is too large",
        "line 1 of line: the JSON is too large",
        "at most 1000000000 bytes",
        "the document is too large");
    assertThat(Folders.size(dir.resolve("tablet").toFile())).isLessThan(200_000_000);
  }

  @Test
  void editsOfAnOldVersionCannotGrowADocumentPastWhatTheDeviceReads() throws InterruptedException {
    Hash seen = share("forks", "").document("log").put("{}");
    Port.sync(port.admin);
    shell.ok(TABLET + "blindrelay sync");
    String script =
        """
        text=$(head -c 150000 /dev/zero | tr '\\0' x)
        url=$(cat tablet/app/url)/v1/spaces/forks/documents/log
        for i in $(seq 40); do
          echo '{"seen":["SEEN"],"patch":[{"op":"add","path":"/'$i'","value":"'$text'"}]}' |
            curl -s -H @tablet/app/header -d @- $url/edits
        done
        """;
    String answers = withTheApp(script.replace("SEEN", seen.toString()));
    assertThat(answers).contains("with this edit, which was not made");
    assertThat(shell.json(TABLET + "blindrelay doc get forks log").size())
        .isEqualTo(answers.split("\"change\"", -1).length - 1)
        .isGreaterThan(15);
  }

  @Test
  void manyLargeCallsAtOnceAreEachAnswered() throws InterruptedException {
    Space space = share("crowd", line("report", 10_000));
    Hash version = space.document("report").edit(edit -> edit.set("/port", "Bergen"));
    Port.sync(port.admin);
    shell.ok(TABLET + "blindrelay sync");
    String script =
        """
        url=$(cat tablet/app/url)/v1/spaces/crowd/documents/report
        for i in $(seq 16); do
          for call in "$url" "$url/history/VERSION"; do
            curl -s -H @tablet/app/header -o /dev/null -w '%{http_code}\\n' "$call" &
          done
        done
        wait
        """;
    assertThat(withTheApp(script.replace("VERSION", version.toString())).lines())
        .hasSize(32)
        .contains("200")
        .isSubsetOf("200", "503");
  }

  /** Signs 80,000 changes, none of which follows any other. */
  private static void forkEverywhere(Core core, Hash space, String name) {
    ChangeContext context = core.keyring().writeContext(space);
    Topic topic = core.keyring().topic(space, name);
    DocumentKey key = DocumentKey.of(core.keyring().key(space, context.epoch()), topic);
    ChangeCipher cipher = new ChangeCipher(new Random(1));
    for (int bundle = 0; bundle < 40; bundle++) {
      BundleBuilder builder = new BundleBuilder(context, null);
      for (int i = 0; i < 2000; i++) {
        builder.add(
            cipher.encrypt(key, context, topic, List.of(), new byte[0]), List.of(), List.of());
      }
      core.outbox().publish(builder.seal(core.signer()), new Batch());
    }
  }

  private static String askTheApp(String route) throws InterruptedException {
    return withTheApp("curl -sSf -X POST -H @tablet/app/header $(cat tablet/app/url)/v1/" + route);
  }

  private static String withTheApp(String script) throws InterruptedException {
    Shell.Job app = shell.start(TABLET + "exec blindrelay app --offline --no-open");
    try {
      app.awaitOutput("open.html");
      return shell.ok(script);
    } finally {
      app.process().destroy();
      app.await();
    }
  }

  private static Space share(String name, String lines) {
    Space space = port.admin.createSpace(name);
    space.importJsonLines(
        new ByteArrayInputStream(lines.getBytes(UTF_8)), ImportOptions.defaults());
    space.add("tablet", Role.WRITER);
    Port.sync(port.admin);
    return space;
  }

  private static String lines(int documents, int rows) {
    return IntStream.range(0, documents)
        .mapToObj(i -> line("report-%04d".formatted(i), rows))
        .collect(joining());
  }

  private static String line(String name, int rows) {
    return IntStream.range(0, rows)
        .mapToObj(i -> "{\"frame\":\"F" + i + "\",\"mm\":12.5,\"note\":\"sound\"}")
        .collect(joining(",", "{\"name\":\"" + name + "\",\"value\":{\"rows\":[", "]}}\n"));
  }
}
