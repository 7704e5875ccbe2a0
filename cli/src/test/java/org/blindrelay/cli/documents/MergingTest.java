package org.blindrelay.cli.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Revision;
import org.blindrelay.client.VerifiedHistory;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** What inspectors see after editing one report offline and syncing through real servers. */
class MergingTest extends WithPort {
  private static final String SPACE = "aurora";

  private static Device[] crew;

  private Document first;
  private Document second;
  private Document third;

  @BeforeAll
  static void start() {
    crew = new Device[] {port.writer(SPACE), port.writer(SPACE), port.writer(SPACE)};
  }

  @BeforeEach
  void openOneReport(TestInfo test) {
    first = crew[0].space(SPACE).document(test.getDisplayName());
    second = crew[1].space(SPACE).document(test.getDisplayName());
    third = crew[2].space(SPACE).document(test.getDisplayName());
  }

  @Test
  void childrenCreatedTwiceKeepBothContents() {
    first.put("{\"tank3\": {\"rust\": 1}, \"findings\": [\"dent\"]}");
    first.edit(edit -> edit.set("/notes", ""));
    first.edit(edit -> edit.splice("/notes", 0, 0, "port side. "));
    second.put("{\"tank3\": {\"paint\": 2}, \"findings\": [\"crack\"]}");
    second.edit(edit -> edit.set("/notes", ""));
    second.edit(edit -> edit.splice("/notes", 0, 0, "keel. "));

    assertThat(agreed()).contains("\"tank3\":{\"paint\":2,\"rust\":1}");
    assertThat(agreed()).containsAnyOf("[\"dent\",\"crack\"]", "[\"crack\",\"dent\"]");
    assertThat(agreed()).containsAnyOf("\"port side. keel. \"", "\"keel. port side. \"");
  }

  @Test
  void savingAWholeFormKeepsAConcurrentEditToOneField() {
    share("{\"hull\": \"sound\", \"keel\": \"sound\"}");
    first.put("{\"hull\": \"pitted\", \"keel\": \"sound\"}");
    second.patch("[{\"op\": \"replace\", \"path\": \"/keel\", \"value\": \"bent\"}]");

    assertThat(agreed()).isEqualTo("{\"hull\":\"pitted\",\"keel\":\"bent\"}");
    assertThat(third.conflicts()).isEmpty();
  }

  @Test
  void anItemMovedTwiceAndEditedStaysOneItemWithTheEdit() {
    share("{\"jobs\": [{\"weld\": 0}, 1, 2, 3]}");
    first.patch("[{\"op\": \"move\", \"from\": \"/jobs/0\", \"path\": \"/jobs/3\"}]");
    second.patch("[{\"op\": \"move\", \"from\": \"/jobs/0\", \"path\": \"/jobs/1\"}]");
    third.patch("[{\"op\": \"replace\", \"path\": \"/jobs/0/weld\", \"value\": 9}]");

    assertThat(agreed()).isIn("{\"jobs\":[1,2,3,{\"weld\":9}]}", "{\"jobs\":[1,{\"weld\":9},2,3]}");
  }

  @Test
  void deletingWinsOverAnEditWhichRestoringBringsBack() {
    share("{\"hull\": \"sound\"}");
    first.delete();
    second.edit(edit -> edit.set("/hull", "pitted"));
    Port.meet(crew);

    assertThat(List.of(first, second, third)).noneMatch(Document::exists);
    assertThat(crew[1].space(SPACE).documents()).doesNotContain(second.name());
    assertThatThrownBy(second::read).hasMessageContaining("is deleted; restore it");
    third.restore();
    assertThat(agreed()).isEqualTo("{\"hull\":\"pitted\"}");
    assertThat(crew[1].space(SPACE).documents()).contains(second.name());
  }

  @Test
  void textStaysValidNextToEmojiAndCombiningMarks() {
    share("{\"notes\": \"\uD83D\uDEA2e\u0301\uD83D\uDE00\"}");
    first.edit(edit -> edit.splice("/notes", 1, 0, "\uD83D\uDD27"));
    second.edit(edit -> edit.splice("/notes", 3, 1, "!"));
    assertThatThrownBy(() -> third.edit(edit -> edit.splice("/notes", 0, 0, "\uD83D")))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContaining("surrogate");

    agreed();
    first.resolve(first.conflicts().get(0).id(), 2); // The merge comes after both wordings.
    assertThat(agreed()).isEqualTo("{\"notes\":\"\uD83D\uDEA2\uD83D\uDD27e\u0301!\"}");
  }

  @Test
  void numbersStayExactThroughEditsSyncASnapshotAndExport() {
    String depth = "0.1000000000000000055511151231257827021181583404541015625";
    share("{\"depth\": " + depth + ", \"serial\": 123456789012345678901234567890}");
    for (int i = 0; i < 1500; i++) {
      first.edit(edit -> edit.increment("/serial", 1));
    }
    String expected = "{\"depth\":" + depth + ",\"serial\":123456789012345678901234569390}";
    assertThat(agreed()).isEqualTo(expected);

    crew[2] = port.restart(crew[2]);
    Document reloaded = crew[2].space(SPACE).document(third.name());
    assertThat(reloaded.json()).isEqualTo(expected);
    assertThat(Internals.core(crew[2]).documents().changesDecrypted()).isZero();
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    reloaded.exportHistory(export);
    VerifiedHistory verified =
        new ExportReader(new ByteArrayInputStream(export.toByteArray()), null).read();
    assertThat(Json.print(verified.value())).isEqualTo(expected);
  }

  @Test
  void competingValuesNameTheirAuthorsUntilANewWriteResolvesThem() {
    share("{\"frame12\": \"sound\"}");
    Hash pitted = first.put("{\"frame12\": \"pitted\"}");
    second.overwrite("{\"frame12\": \"cracked\"}");
    Port.meet(crew);

    Conflict conflict = third.conflicts().get(0);
    assertThat(conflict.pointer()).isEqualTo("/frame12");
    assertThat(conflict.values())
        .extracting(value -> value.author() + " " + value.value().getAsString())
        .containsExactlyInAnyOrder("aurora-1 pitted", "aurora-2 cracked");
    third.edit(edit -> edit.set("/frame12", "replaced"));
    assertThat(agreed()).isEqualTo("{\"frame12\":\"replaced\"}");
    assertThat(first.conflicts()).isEmpty();
    // Each device notes by its own clock when it stored a change.
    assertThat(first.history())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("storedBy")
        .isEqualTo(second.history());
    assertThat(first.history()).extracting(Revision::author).hasSize(4).endsWith("aurora-3");
    assertThat(Json.print(second.readAt(List.of(pitted)))).isEqualTo("{\"frame12\":\"pitted\"}");
  }

  @Test
  void anOversizedEditIsRefusedWhenWrittenAndTheLargestAllowedSyncs() {
    share("{}");
    assertThatThrownBy(() -> first.edit(e -> e.set("/log", "x".repeat(Document.MAX_EDIT_BYTES))))
        .hasMessageContaining("nothing was written");
    assertThat(crew[0].status().unackedChanges()).isZero();

    String largest = "x".repeat(Document.MAX_EDIT_BYTES - 32);
    first.edit(edit -> edit.set("/a", largest));
    first.edit(edit -> edit.set("/b", largest));
    assertThat(agreed()).isEqualTo("{\"a\":\"" + largest + "\",\"b\":\"" + largest + "\"}");
  }

  @Test
  void attachmentsOfEveryShapeArriveIntact() {
    Map<String, byte[]> files = new HashMap<>();
    for (int size : new int[] {0, 1, 65_000, 65_001, 16 * 65_000, 16 * 65_000 + 1, 5_000_000}) {
      byte[] content = new byte[size];
      new Random(size).nextBytes(content);
      files.put("photo-" + size, content);
      first.attach("photo-" + size, content);
    }
    Port.meet(crew);

    assertThat(second.attachments()).containsExactlyInAnyOrderElementsOf(files.keySet());
    files.forEach(
        (name, content) -> {
          ByteArrayOutputStream out = new ByteArrayOutputStream();
          assertThat(second.attachment(name, out)).isEqualTo(content.length);
          assertThat(out.toByteArray()).isEqualTo(content);
        });
  }

  @Test
  void aClonedTabletLosesNoEditCountsNoneTwiceAndRepeatsNoNonce() throws IOException {
    Device original = port.writer("cloned");
    original.space("cloned").document("log").put("{\"hours\": 0}");
    add(original, 1);
    original.close();
    copy(port.home(original.name()), port.home("clone"));
    original = port.open(original.name());
    Device clone = port.open("clone");

    add(original, 10);
    add(clone, 100);
    Port.meet(original, clone);
    add(original, 1000);
    add(clone, 10_000);
    Device shipmate = port.writer("cloned");
    Port.meet(original, clone, shipmate);

    for (Device device : List.of(original, clone, shipmate)) {
      assertThat(device.space("cloned").document("log").json()).isEqualTo("{\"hours\":11111}");
      assertThat(device.status().unackedChanges()).isZero();
    }
    Map<Hash, String> nonces = new HashMap<>();
    List<Hash> copies = new ArrayList<>();
    shipmate
        .space("cloned")
        .inventory(
            item -> {
              if (item instanceof Bundle bundle) {
                bundle
                    .changes()
                    .forEach(c -> nonces.put(c.id(), HexFormat.of().formatHex(c.nonce())));
                bundle.changes().forEach(change -> copies.add(change.id()));
              }
            });
    assertThat(copies).hasSize(8);
    assertThat(nonces.values()).hasSize(6).doesNotHaveDuplicates();
  }

  private static void add(Device device, int hours) {
    device.space("cloned").document("log").edit(edit -> edit.increment("/hours", hours));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file).toString()));
      }
    }
  }

  private void share(String json) {
    first.put(json);
    Port.meet(crew);
  }

  private String agreed() {
    Port.meet(crew);
    assertThat(second.json()).isEqualTo(first.json());
    assertThat(third.json()).isEqualTo(first.json());
    return first.json();
  }
}
