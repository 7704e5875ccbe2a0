package org.blindrelay.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.edit.Resolution;
import org.junit.jupiter.api.Test;

/** Files that share a name. */
class AttachmentsTest {
  private static final String COMPOSED = "\u00c5.jpg";
  private static final String DECOMPOSED = "A\u030a.jpg";

  private final List<Device> devices = Device.sharing(3, "{}");
  private final Device first = devices.get(0);

  private static void attach(Device device, String name, String content) {
    device.edit(edit -> Attachments.attach(edit, name, content.getBytes(UTF_8)));
  }

  /** As older versions do. */
  private static void attachAsTyped(Device device, String name, String content) {
    Value file = Value.bytes(content.getBytes(UTF_8));
    device.edit(edit -> Editor.of(edit).emit(Kind.ATTACH, Path.ROOT.key(name), file));
  }

  private Map<String, String> files() {
    Device.syncAll(devices);
    Map<String, String> files = new TreeMap<>();
    first.document.attachments().forEach((name, file) -> files.put(name, new String(file, UTF_8)));
    return files;
  }

  @Test
  void replacingOrDetachingOneRivalLeavesTheOthers() {
    for (int chosen = 0; chosen < 6; chosen++) {
      files().keySet().forEach(name -> first.edit(edit -> edit.detach(name)));
      assertThat(files()).isEmpty();
      devices.forEach(device -> attach(device, "bow.jpg", device.key.brief()));
      Map<String, String> expected = files();
      assertThat(expected).hasSize(3).containsKey("bow.jpg");
      String name = List.copyOf(expected.keySet()).get(chosen / 2);
      if (chosen % 2 == 0) {
        attach(first, name, "new");
        expected.put(name, "new");
      } else {
        first.edit(edit -> edit.detach(name));
        expected.remove(name);
      }
      assertThat(files()).isEqualTo(expected);
      assertThat(first.conflicts()).isEmpty();
    }
  }

  @Test
  void aFileStoredDecomposedIsReplacedUnderThatSpelling() {
    attachAsTyped(first, DECOMPOSED, "one");
    attach(first, COMPOSED, "two");
    assertThat(files()).isEqualTo(Map.of(COMPOSED, "two"));
    attachAsTyped(first, DECOMPOSED, "three");
    assertThat(files()).isEqualTo(Map.of(COMPOSED, "three"));
  }

  @Test
  void filesStoredUnderBothSpellingsAreAConflict() {
    attachAsTyped(first, COMPOSED, "one");
    attachAsTyped(first, DECOMPOSED, "two");
    assertThat(files().values()).containsExactly("one", "two");
    Conflict conflict = first.conflicts().get(0);
    first.edit(new Resolution(conflict.id(), 1, first.log.values()::forEach));
    assertThat(files()).isEqualTo(Map.of(COMPOSED, "two"));
    assertThat(first.conflicts()).isEmpty();
  }
}
