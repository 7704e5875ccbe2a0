package org.blindrelay.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.blindrelay.format.Decoder;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Histories with undos and corrections that release 0.3.0 wrote, and what it showed for them. */
class StoredUndosTest {
  private static final JsonObject STORED = readStored();
  private static final String FIGURE = "an undone choice of a figure";

  static Set<String> names() {
    return STORED.keySet();
  }

  @ParameterizedTest
  @MethodSource("names")
  void theValueIsTheSameAndAllThatWasOfferedStillIs(String name) {
    JsonObject then = STORED.getAsJsonObject(name);
    Device device = open(name);
    assertThat(device.json()).isEqualTo(then.get("value").getAsString());
    assertThat(device.document.isDeleted()).isEqualTo(then.get("deleted").getAsBoolean());
    List<JsonElement> offers = then.getAsJsonArray("offers").asList();
    assertThat(device.conflicts().isEmpty()).isEqualTo(offers.isEmpty());
    for (JsonElement offer : offers) {
      assertThat(device.view()).contains(offer.getAsString().split(" ", 2)[1]);
    }
  }

  @ParameterizedTest
  @MethodSource("names")
  void aConflictOutlastsOtherEditsAndASnapshotUntilOneChoiceEndsIt(String name) {
    Device device = open(name);
    int count = device.conflicts().size();
    device.undo(device.edit(edit -> edit.set("/port", "Oslo")));
    device.takeSnapshot();
    assertThat(device.conflicts()).hasSize(count);
    for (Conflict conflict : device.conflicts()) {
      device.resolve(conflict, conflict.values().size() - 1);
    }
    assertThat(device.conflicts()).isEmpty();
    assertThat(device.document.state().reopened.places()).isEmpty();
  }

  @Test
  void typingNeitherSettlesItNorMakesTheHistoryBeReadAgain() {
    Device device = open(FIGURE);
    assertThat(device.conflicts()).hasSize(1);
    device.edit(edit -> edit.splice("/t", 0, 0, "Bow. "));
    assertThat(Device.offers(device.document.conflicts(action -> fail("it reads the history"))))
        .contains("/t \"Plate 8 mm.\"", "/t \"Plate 9 mm.\"");
  }

  @Test
  void aSnapshotOfThatReleaseIsRefusedSoThatItIsMadeAgain() {
    byte[] root = bytes(STORED.getAsJsonObject(FIGURE).get("snapshot"));
    assertThatThrownBy(() -> Document.load(root, digest -> fail("it reads a section")))
        .isInstanceOf(SnapshotException.class);
  }

  @Test
  void falseMarksChangeNoValueAndStopNoUndoOrChoice() {
    List<String> names = List.copyOf(names());
    Seeds.forEach(
        300,
        random -> {
          Device device = open(names.get(random.nextInt(names.size())));
          device.edit(Transaction::undelete);
          String before = device.json();
          for (String mark : marksIn(device)) {
            Path name = Path.ROOT.key(falsify(mark, random));
            device.edit(edit -> Editor.of(edit).emit(Operation.Kind.DETACH, name, Value.NULL));
            assertThat(Device.reload(device.document).conflicts(device.log.values()::forEach))
                .isEqualTo(device.conflicts());
          }
          device.undo(device.edit(edit -> edit.set("/port", "Oslo")));
          assertThat(device.json()).isEqualTo(before);
          for (int left = 20; left > 0 && !device.conflicts().isEmpty(); left--) {
            device.resolve(device.conflicts().get(0), 0);
          }
          assertThat(device.conflicts()).isEmpty();
        });
  }

  private static List<String> marksIn(Device device) {
    return device.log.values().stream()
        .flatMap(change -> ChangeSummary.operations(change.plaintext()).stream())
        .filter(UndoMark::is)
        .map(mark -> mark.path().key)
        .toList();
  }

  /** Damages the word that names a mark's originals and places. */
  private static String falsify(String mark, Random random) {
    String[] words = mark.split(" ", -1);
    byte[] damaged = Seeds.mutate(Base64.getDecoder().decode(words[2]), random);
    words[2] = Base64.getEncoder().withoutPadding().encodeToString(damaged);
    return String.join(" ", words);
  }

  private static Device open(String name) {
    Device device = new Device("upgraded");
    for (JsonElement change : STORED.getAsJsonObject(name).getAsJsonArray("changes")) {
      Decoder in = new Decoder(bytes(change));
      device.receive(Change.of(in.hash(), in.publicKey(), in.hashes(), in.bytes()));
    }
    return device;
  }

  private static byte[] bytes(JsonElement base64) {
    return Base64.getDecoder().decode(base64.getAsString());
  }

  private static JsonObject readStored() {
    try (InputStream in = StoredUndosTest.class.getResourceAsStream("/undos-by-0.3.0.json")) {
      return Json.parseObject(new String(in.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
