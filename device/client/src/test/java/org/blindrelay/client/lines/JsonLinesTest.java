package org.blindrelay.client.lines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonArray;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.ExportResult;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonLinesTest {
  private static final ImportOptions EXPORTED = ImportOptions.defaults();
  private static final ImportOptions PLAIN = EXPORTED.withNameAt("/id");

  private Device device;
  private Space from;
  private Space to;

  @BeforeEach
  void open(@TempDir Path home) {
    device =
        Internals.createOrganization(
            home, Unlock.key(new byte[32]), "Tidewater", DeviceOptions.defaults().withoutFsync());
    from = device.createSpace("from");
    to = device.createSpace("to");
  }

  @AfterEach
  void close() {
    device.close();
  }

  private static String export(Space space) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertThat(space.exportJsonLines(out).problems()).isEmpty();
    return out.toString(UTF_8);
  }

  private ImportResult load(String text, ImportOptions options) {
    return to.importJsonLines(new ByteArrayInputStream(text.getBytes(UTF_8)), options);
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  @Test
  void anOlderExportWithBothSpellingsOfItsNamesLosesNothing() {
    String lines =
        """
        {"name":"A\u030a","value":{"n":1},"attachments":{"e\u0301":1,"\u00e9":1}}
        {"name":"A\u030a","attachment":"e\u0301","offset":0,"data":"AQ=="}
        {"name":"A\u030a","attachment":"\u00e9","offset":0,"data":"Ag=="}
        {"name":"\u00c5","value":{"n":2}}
        """;
    assertThat(load(lines, EXPORTED).imported()).isEqualTo(2);
    assertThat(to.documents()).containsExactly("\u00c5", "\u00c5~2");
    assertThat(to.document("\u00c5").attachments()).containsExactly("\u00e9", "\u00e9~2");
    assertThat(load(lines, EXPORTED).unchanged()).isEqualTo(2);
  }

  @Test
  void twoNamesWithOneComposedFormStayTwoDocuments() {
    String lines = "{\"id\":\"10\u03a9\",\"n\":1}\n{\"id\":\"10\u2126\",\"n\":2}\n";
    assertThat(load(lines, PLAIN.withReplace(true)).imported()).isEqualTo(2);
    assertThat(to.document("10\u03a9").json()).contains("\"n\":1");
    assertThat(to.document("10\u03a9~2").json()).contains("\"n\":2");
    assertThat(load(lines, PLAIN).unchanged()).isEqualTo(2);
  }

  @Test
  void aSecondSpellingNeverTakesAnotherDocumentsName() {
    String both = "{\"id\":\"10\u03a9\",\"n\":1}\n{\"id\":\"10\u2126\",\"n\":2}\n";
    to.document("10\u03a9~2").put("{\"n\":3}");
    assertThat(load(both, PLAIN.withReplace(true)).problems().toString())
        .contains("line=2", "is another document");
    assertThat(to.document("10\u03a9~2").json()).contains("\"n\":3");

    String three = (both + "{\"id\":\"10\u03a9~2\",\"n\":3}\n").replace("10", "20");
    assertThat(load(three, PLAIN).problems().toString()).contains("line=3", "rename that line");
    assertThat(to.documents()).doesNotContain("20\u03a9~2~2");
  }

  @Test
  void norDoesItTakeAnotherAttachments() {
    to.document("r").put("{}");
    to.document("r").attach("\u00e9~2", new byte[] {9});
    Hash before = to.document("r").attachmentIds().get("\u00e9~2");
    String lines =
        """
        {"name":"r","value":{},"attachments":{"e\u0301":1,"\u00e9":1}}
        {"name":"r","attachment":"e\u0301","offset":0,"data":"AQ=="}
        {"name":"r","attachment":"\u00e9","offset":0,"data":"Ag=="}
        """;
    assertThat(load(lines, EXPORTED.withReplace(true)).problems().toString())
        .contains("is another attachment");
    assertThat(to.document("r").attachmentIds()).isEqualTo(Map.of("\u00e9~2", before));
  }

  @Test
  void noWholeBlocksOfAnExportPassForAllOfIt() {
    // Lines of 64 bytes would each end a block in their turn.
    String line = "{\"name\":\"%04d\",\"value\":{\"t\":\"" + "x".repeat(31) + "\"}}\n";
    assertThat(line.formatted(0)).hasSize(64);
    load(IntStream.range(0, 1100).mapToObj(line::formatted).collect(joining()), EXPORTED);
    List<Integer> sizes = new ArrayList<>();
    ByteArrayOutputStream out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int start, int length) {
            sizes.add(size());
            super.write(bytes, start, length);
          }
        };
    to.exportJsonLines(out);
    String whole = out.toString(UTF_8);
    assertThat(sizes).hasSizeGreaterThan(1).allMatch(size -> size % 4096 == 0);
    for (int cut = 0; cut < whole.length(); cut += 4096) {
      assertThat(load(whole.substring(0, cut), EXPORTED).problems())
          .singleElement()
          .asString()
          .contains(cut == 0 ? "empty" : "cut off");
    }
    assertThat(load(whole, EXPORTED)).isEqualTo(new ImportResult(0, 1100, 0, List.of()));
    assertThat(load(export(from), EXPORTED)).isEqualTo(new ImportResult(0, 0, 0, List.of()));
  }

  @Test
  void zeroBytesAreNoBlankLine() {
    for (String before : List.of("", "{\"id\":1}\n", "{\"id\":1}")) {
      assertThat(load(before + "\0".repeat(4096), PLAIN).problems())
          .singleElement()
          .asString()
          .contains("zero bytes");
    }
  }

  @Test
  void replacingWritesOnlyTheAttachmentsThatDiffer() {
    byte[] photo = noise(1_300_000);
    from.document("a").put("{}");
    from.document("a").attach("empty", new byte[0]);
    from.document("a").attach("photo", photo);
    load(export(from), EXPORTED);
    ImportOptions replace = EXPORTED.withReplace(true);
    Hash empty = to.document("a").attachmentIds().get("empty");
    List<byte[]> versions = new ArrayList<>();
    for (int at : new int[] {1_299_999, 1_100_000, 65_000, 0}) {
      photo[at]++;
      versions.add(photo.clone());
    }
    for (int length : new int[] {1_300_001, 130_000, 129_999, 0, 1}) {
      versions.add(Arrays.copyOf(photo, length));
    }
    for (byte[] version : versions) {
      assertThat(load(export(from), replace)).isEqualTo(new ImportResult(0, 1, 0, List.of()));
      from.document("a").attach("photo", version);
      assertThat(load(export(from), replace.withCheckOnly(true)).imported()).isEqualTo(1);
      assertThat(load(export(from), replace).imported()).isEqualTo(1);
      assertThat(export(to).equals(export(from))).isTrue();
    }
    assertThat(to.document("a").attachmentIds()).containsEntry("empty", empty);
  }

  @Test
  void aLongFileIsListedInOrderAndItsRepeatedNamesAreFound() {
    List<String> names = IntStream.range(0, 9000).mapToObj("%04d"::formatted).toList();
    String lines = names.stream().map("{\"id\":\"%s\"}\n"::formatted).collect(joining());
    assertThat(load(lines + "{\"id\":8999}\n{\"id\":1000}", PLAIN).problems().toString())
        .contains("line 9000 has the name '8999'", "line 1001 has the name '1000'");
    assertThat(to.documents()).isEqualTo(names);
  }

  @Test
  void anExportComesBackByteForByteAndASecondImportWritesNothing() {
    from.document("Ærø \"1\"")
        .put("{\"n\": [12345678901234567890.10, -0.0, 1E+400], \"t\": \"🚢\\n\\u2028\"}");
    from.document("deep").put("{\"a\":".repeat(63) + "{}" + "}".repeat(63));
    from.document("photos").put("{}");
    from.document("photos").attach("empty", new byte[0]);
    from.document("photos").attach("large", noise(2_500_000));
    from.document("gone").put("{}");
    from.document("gone").delete();
    String exported = export(from);

    assertThat(load(exported, EXPORTED)).isEqualTo(new ImportResult(3, 0, 0, List.of()));

    assertThat(export(to)).isEqualTo(exported).contains("[12345678901234567890.10,-0.0,1E+400]");
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    to.document("photos").attachment("large", photo);
    assertThat(photo.toByteArray()).isEqualTo(noise(2_500_000));
    long changes = device.status().unackedChanges();
    assertThat(load(exported, EXPORTED)).isEqualTo(new ImportResult(0, 3, 0, List.of()));
    assertThat(device.status().unackedChanges()).isEqualTo(changes);
  }

  @Test
  void aDocumentThatGrewPastTheSizeOfAChangeComesBackWhole() {
    Document log = from.document("log");
    log.put("{\"text\": \"\", \"lists\": []}");
    JsonArray numbers = new JsonArray();
    IntStream.range(0, 10_000).forEach(i -> numbers.add(i % 10));
    for (int i = 0; i < 5; i++) {
      log.edit(edit -> edit.splice("/text", 0, 0, "é🚢".repeat(20_000)));
      log.edit(edit -> edit.insert("/lists", 0, numbers));
    }
    to.document("log").put("{\"old\": 1}");
    assertThat(load(export(from), EXPORTED.withReplace(true)).problems()).isEmpty();
    assertThat(to.document("log").json()).isEqualTo(log.json());
  }

  @Test
  void badLinesAreNamedAndTheGoodOnesImported() {
    to.document("taken").put("{\"id\": \"taken\", \"mine\": true}");
    String text =
        String.join(
            "\r\n",
            "\ufeff{\"id\": 1}",
            "",
            "{\"id\": 2,}",
            "[1]",
            "{\"name\": \"no id\"}",
            "{\"id\": 1, \"again\": true}",
            "{\"id\": \"taken\"}",
            "{\"id\": \"\"}",
            "{\"id\": 3, \"n\": 1e999}",
            "{\"id\": 4, \"" + "k".repeat(200_000) + "\": 1}",
            "{\"id\": 5}");
    ImportResult checked = load(text, PLAIN.withCheckOnly(true));
    assertThat(to.documents()).containsExactly("taken");

    ImportResult result = load(text, PLAIN);

    assertThat(result).isEqualTo(checked);
    assertThat(result.problems())
        .map(ImportResult.Problem::line)
        .containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
    assertThat(to.documents()).containsExactly("1", "5", "taken");
    assertThat(to.document("taken").json()).contains("mine");
    byte[] latin = "{\"id\": \"é\"}".getBytes(ISO_8859_1);
    assertThat(to.importJsonLines(new ByteArrayInputStream(latin), PLAIN).problems().toString())
        .contains("line=1", "not UTF-8");
  }

  @Test
  void aDocumentThatLacksAnyLineOfItsAttachmentIsLeftOutWhole() {
    for (String name : List.of("a", "b")) {
      from.document(name).put("{}");
    }
    from.document("a").attach("photo", noise(150_000));
    List<String> lines = export(from).lines().toList();
    assertThat(lines).hasSize(5);
    for (int lost = 1; lost <= 3; lost++) {
      List<String> rest = new ArrayList<>(lines);
      rest.remove(lost);
      ImportResult result = load(String.join("\n", rest), EXPORTED);
      assertThat(result.problems()).singleElement().asString().contains("line=1", "photo");
      assertThat(to.documents()).containsExactly("b");
    }
    assertThat(load(lines.get(2), EXPORTED).refused()).isEqualTo(1);
  }

  @Test
  void anImportThatIsCutOffGoesOnWhenRunAgain() {
    String text =
        IntStream.range(0, 2400)
            .mapToObj(i -> "{\"id\":" + i + "}\n")
            .collect(Collectors.joining());
    InputStream failing =
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new IOException("the stick was pulled out");
          }

          @Override
          public int read(byte[] into, int at, int length) throws IOException {
            return read();
          }
        };
    InputStream cut =
        new SequenceInputStream(new ByteArrayInputStream(text.getBytes(UTF_8), 0, 16_000), failing);
    assertThatThrownBy(() -> to.importJsonLines(cut, PLAIN))
        .hasMessageContainingAll("pulled out", "line 1025");
    assertThat(load(text, PLAIN)).isEqualTo(new ImportResult(1376, 1024, 0, List.of()));
  }

  @Test
  void aDiskThatFillsDuringADocumentLeavesItWholeAndTheNextUntouched() {
    for (String name : List.of("a", "b")) {
      from.document(name).put("{}");
      from.document(name).attach("photo", noise(10));
    }
    MemoryEngine disk = new MemoryEngine();
    Core core = Core.createOrganization(disk, new Random(1), 1000, "Tidewater");
    Hash space = core.createSpace("to");
    core.observeWrites(batch -> disk.setFull(core.documents().unsealedChanges(space) > 0));
    InputStream in = new ByteArrayInputStream(export(from).getBytes(UTF_8));
    assertThatThrownBy(new Importer(core, space, in, EXPORTED)::run).hasMessageContaining("full");
    assertThat(core.documents().document(core, space, "a").attachments()).containsExactly("photo");
    assertThat(core.documents().document(core, space, "b").exists()).isFalse();
  }

  private static boolean endsWith(byte[] key, byte[] end) {
    int from = key.length - end.length;
    return from >= 0 && Arrays.equals(key, from, key.length, end, 0, end.length);
  }

  @Test
  void anExportNamesWhatItCannotReadAndKeepsTheRest() {
    from.document("a").put("{}");
    from.document("a").attach("photo", noise(100));
    Hash part =
        Internals.core(device)
            .documents()
            .attachmentRoots(Internals.core(device), from.id(), "a", "photo")
            .get(0);
    Engine engine = Internals.core(device).verifiedStore().store().engine();
    Batch loss = new Batch();
    Internals.core(device)
        .run(
            () -> {
              loss.deleteAll(engine, Engine.Table.BODIES, new byte[1]);
              loss.writes().removeIf(row -> !endsWith(row.key(), part.toBytes()));
              engine.write(loss);
            });
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ExportResult result = from.exportJsonLines(out);
    assertThat(result.problems()).singleElement().asString().contains("'photo' of 'a'");
    assertThat(out.toString(UTF_8)).isEqualTo("{\"name\":\"a\",\"value\":{}}\n");
  }
}
