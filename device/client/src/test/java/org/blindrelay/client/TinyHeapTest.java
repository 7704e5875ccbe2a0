package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.TooLargeException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process with a quarter of a tablet's heap meets its limits with a quarter of the data. */
@Tag("slow")
class TinyHeapTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @TempDir Path dir;

  @Test
  void namesThatTogetherExceedTheHeapAreImportedAndExported() throws Exception {
    String line = "{\"name\":\"\u0416" + "n".repeat(480) + "%05d\",\"value\":{}}";
    Path lines = dir.resolve("lines");
    Files.write(lines, IntStream.range(0, 30_000).mapToObj(line::formatted).toList());
    try (Device device = create();
        InputStream in = Files.newInputStream(lines)) {
      Space space = device.createSpace("s");
      space.importJsonLines(in, ImportOptions.defaults());
      assertThat(space.documents()).hasSize(30_000);
    }
    assertThat(run(Names.class)).containsExactly("30000", "30000", "too large");
  }

  static final class Names {
    public static void main(String[] args) throws IOException {
      try (Device device = Device.open(Path.of("home"), KEY, OPTIONS);
          InputStream in = Files.newInputStream(Path.of("lines"))) {
        Space space = device.space("s");
        System.out.println(space.exportJsonLines(OutputStream.nullOutputStream()).documents());
        System.out.println(space.importJsonLines(in, ImportOptions.defaults()).unchanged());
        System.out.println(space.documents().size());
      } catch (TooLargeException e) {
        System.out.println("too large");
      }
    }
  }

  @Test
  void aUsedIdAnswersNoEditIfItsVersionCannotBeRebuilt() throws Exception {
    try (Device device = create()) {
      Document log = device.createSpace("s").document("log");
      log.put("{}");
      for (int i = 0; i < 100; i++) {
        log.edit(edit -> edit.set("/scan", "x".repeat(160_000)));
      }
      Files.writeString(dir.resolve("seen"), log.heads().get(0).toString());
      log.editAt(log.heads(), "first", edit -> edit.set("/n", 1));
    }
    // pennant-4
    assertThat(run(Repeat.class)).containsExactly("an edit with that id was made", "too large");
  }

  @Test
  void aReportThatNeverHadAnotherFormIsSignedWithoutItsHistoryInMemory() throws Exception {
    try (Device device = create()) {
      Space space = device.createSpace("s");
      Form form = Form.parse("{\"$id\":\"f\",\"properties\":{\"scan\":{\"type\":\"string\"}}}");
      space.forms().publish(form);
      Document log = space.document("log");
      log.put("{\"$form\":\"" + form.id() + "\"}");
      for (int i = 0; i < 100; i++) {
        log.edit(edit -> edit.set("/scan", "x".repeat(160_000)));
      }
    }
    assertThat(run(Signing.class)).containsExactly("admin");
  }

  static final class Signing {
    public static void main(String[] args) {
      try (Device device = Device.open(Path.of("home"), KEY, OPTIONS)) {
        Document log = device.space("s").document("log");
        System.out.println(log.signOffs().sign(log.heads(), "").signer());
      }
    }
  }

  static final class Repeat {
    public static void main(String[] args) throws IOException {
      List<Hash> seen = List.of(Hash.fromHex(Files.readString(Path.of("seen"))));
      try (Device device = Device.open(Path.of("home"), KEY, OPTIONS)) {
        for (String id : List.of("first", "second")) {
          Document log = device.space("s").document("log");
          try {
            System.out.println(log.editAt(seen, id, edit -> edit.set("/n", 2)));
          } catch (TooLargeException e) {
            System.out.println("too large");
          } catch (BlindrelayException e) {
            System.out.println(e.getMessage().split(",", -1)[0]);
          }
        }
      }
    }
  }

  @Test
  void aHistoryOfMoreBundlesThanTheHeapCanTrackIsListed() throws Exception {
    DeviceOptions singly = OPTIONS.withBundleLimit(1);
    try (Device device =
        Internals.createOrganization(dir.resolve("home"), KEY, "Tidewater", singly)) {
      Document log = device.createSpace("s").document("log");
      for (int i = 0; i < 27_000; i++) {
        log.put("{\"hours\": " + i + "}");
      }
      device.core().seal();
    }
    assertThat(run(Listing.class)).containsExactly("27000");
  }

  static final class Listing {
    public static void main(String[] args) {
      try (Device device = Device.open(Path.of("home"), KEY, OPTIONS)) {
        AtomicInteger count = new AtomicInteger();
        device.space("s").document("log").history(revision -> count.incrementAndGet());
        System.out.println(count);
      }
    }
  }

  // index-4
  @Test
  void aCountOfMoreGroupsThanFitIsRefused() throws Exception {
    try (Device device = create()) {
      Space space = device.createSpace("s");
      space.declare(Index.field("text", "/texts/*"));
      for (int i = 0; i < 400; i++) {
        String text = "\"" + i + " %d" + "x".repeat(900) + "\"";
        space
            .document("r" + i)
            .put("{\"texts\": " + IntStream.range(0, 100).mapToObj(text::formatted).toList() + "}");
      }
      assertThat(space.countBy("text", Query.all().filter())).hasSize(40_000);
    }
    assertThat(run(Count.class)).containsExactly("too large");
  }

  static final class Count {
    public static void main(String[] args) {
      try (Device device = Device.open(Path.of("home"), KEY, OPTIONS)) {
        System.out.println(device.space("s").countBy("text", Query.all().filter()).size());
      } catch (TooLargeException e) {
        System.out.println("too large");
      }
    }
  }

  // index-6
  @Test
  void aDocumentThatTheFeedGaveWithoutItsValueComesAgainInALargerHeap() throws Exception {
    try (Device device = create()) {
      Document log = device.createSpace("s").document("log");
      for (int i = 0; i < 20; i++) {
        JsonElement rows = Json.parse("[" + "{\"mm\": 11.5},".repeat(2000) + "{}]");
        String key = "/rows" + i;
        log.edit(edit -> edit.set(key, rows));
      }
      assertThat(device.allSpaces().changes(null, 9).warnings()).isEmpty();
    }
    List<String> told = run(Follow.class);
    assertThat(told.get(0)).isEqualTo("null");
    try (Device device = Device.open(dir.resolve("home"), KEY, OPTIONS)) {
      AllSpaces.Updates page = device.allSpaces().changes(told.get(1), 9);
      assertThat(page.documents()).singleElement().matches(update -> update.value() != null);
      assertThat(device.allSpaces().changes(page.token(), 9).documents()).isEmpty();
    }
  }

  static final class Follow {
    public static void main(String[] args) {
      try (Device device = Device.open(Path.of("home"), KEY, OPTIONS)) {
        AllSpaces.Updates page = device.allSpaces().changes(null, 9);
        System.out.println(page.documents().get(0).value());
        System.out.println(device.allSpaces().changes(page.token(), 9).token());
      }
    }
  }

  // deps-6
  @Test
  void formsOfTooManyRulesAreRefused() throws Exception {
    assertThat(run(Rules.class)).containsExactly("too large", "too large");
  }

  static final class Rules {
    public static void main(String[] args) {
      for (int depth : List.of(0, 50)) {
        String rules = "'allOf':[" + "{},".repeat(40_000 / (depth + 1)) + "{}]";
        String nested = "'not':{".repeat(depth) + rules + "}".repeat(depth);
        String form = "{'$id':'f','properties':{'a':{'type':'string'}}," + nested + "}";
        try {
          System.out.println(Form.parse(form.replace('\'', '"')).id());
        } catch (TooLargeException e) {
          System.out.println("too large");
        }
      }
    }
  }

  private Device create() {
    return Internals.createOrganization(dir.resolve("home"), KEY, "Tidewater", OPTIONS);
  }

  private List<String> run(Class<?> program) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .directory(dir.toFile())
            .redirectError(dir.resolve("errors").toFile())
            .start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(out + Files.readString(dir.resolve("errors"))).isZero();
    return out.lines().toList();
  }
}
