package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Directory;
import org.blindrelay.merge.snapshot.Sections;
import org.blindrelay.merge.snapshot.Snapshot;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static final int CHANGES = 100_000;

  private static Device writer;
  private static Device early;
  private static Snapshot snapshot;

  private final List<Hash> fetched = new ArrayList<>();

  /** A long history that ends in two heads, and a device that forked from it at change 10. */
  @BeforeAll
  static void writeHistory() {
    writer = Device.sharing(1, "{'t':'notes','n':0}").get(0);
    early = new Device("early");
    Random random = new Random(1);
    for (int i = 1; i < CHANGES; i++) {
      if (i == 10) {
        early.pull(writer);
      }
      writer.edit(i % 100 == 0 ? edit -> edit.splice("/t", 2, 0, "x") : field(random));
    }
    Device other = new Device("other");
    other.document = Device.reload(writer.document);
    writer.edit(field(random));
    writer.receive(other.edit(field(random)));
    snapshot = writer.document.snapshot();
  }

  @Test
  void theValueAndALinearTailOfFieldEditsNeedOnlyASmallRoot() {
    Device author = loadedDevice();
    Random random = new Random(2);
    for (int i = 0; i < 50; i++) {
      author.edit(field(random));
    }
    Document reader = load();
    author.log.values().forEach(reader::apply);
    assertThat(Device.json(reader)).isEqualTo(author.json());
    assertThat(reader.changeCount()).isEqualTo(CHANGES + 52);
    assertThat(fetched).isEmpty();
    int plaintext = writer.log.values().stream().mapToInt(c -> c.plaintext().length).sum();
    assertThat(snapshot.root().length).isLessThan(plaintext / 100);
  }

  @Test
  void aLinearTailOfTextEditsReadsNoPageOfIds() {
    Change change = loadedDevice().edit(edit -> edit.splice("/t", 500, 1, "y"));
    fetched.clear();
    load().apply(change);
    assertThat(fetched).containsExactlyInAnyOrderElementsOf(snapshot.sections().subList(0, 2));
  }

  @Test
  void anEditThatForkedAtChangeTenGivesTheStateOfAFullReplayAndReadsOnePage() {
    Change late =
        early.patch(
            "{'op':'splice','path':'/t','at':2,'delete':2,'insert':'late'}",
            "{'op':'add','path':'/field001','value':'late'}",
            "{'op':'increment','path':'/n','by':1}");
    Document document = load();
    document.apply(late);
    assertThat(fetched).containsExactlyInAnyOrderElementsOf(snapshot.sections().subList(0, 3));
    Document replayed = Device.replay(writer.log.values());
    replayed.apply(late);
    assertThat(document.heads()).hasSize(3);
    assertThat(document.snapshot().root()).isEqualTo(replayed.snapshot().root());
  }

  @Test
  void aNewSnapshotReusesOldPagesWithoutReadingThem() {
    Device author = loadedDevice();
    Change change = author.edit(field(new Random(3)));
    Snapshot next = author.document.snapshot();
    assertThat(fetched).hasSize(3);
    assertThat(next.sections()).filteredOn(id -> !snapshot.sections().contains(id)).hasSize(2);
    Document replayed = Device.replay(writer.log.values());
    replayed.apply(change);
    assertThat(next.root()).isEqualTo(replayed.snapshot().root());
    assertThat(next.section(next.sections().get(5)))
        .isEqualTo(snapshot.section(snapshot.sections().get(5)));
  }

  @Test
  void aCoveredDependencyIsToldFromAMissingOneEvenWithAFalseHint() {
    Document document = load();
    Change covered = new ArrayList<>(writer.log.values()).get(CHANGES / 2);
    document.apply(covered);
    assertThat(document.changeCount()).isEqualTo(CHANGES + 2);
    Change unhinted = early.forge(List.of(covered.id()), new byte[0]);
    Change orphan = early.forge(List.of(Hash.ZERO), new byte[0]);
    document = load();
    document.apply(unhinted);
    document.apply(orphan);
    assertThat(document.contains(unhinted.id())).isTrue();
    assertThat(document.waiting()).containsExactly(orphan);
  }

  @Test
  void aDocumentWhoseSourceFailsMidChangeRefusesFurtherUse() {
    Change change = loadedDevice().edit(edit -> edit.splice("/t", 0, 0, "y"));
    Document document =
        Document.load(
            snapshot.root(),
            digest -> {
              throw new UncheckedIOException(new IOException("the disk is gone"));
            });
    assertThatThrownBy(() -> document.apply(change))
        .isInstanceOf(SnapshotException.class)
        .hasMessageContaining("the disk is gone");
    assertThatThrownBy(document::value).isInstanceOf(SnapshotException.class);
  }

  @Test
  void aDamagedSectionIsRejected() {
    Document document = Document.load(snapshot.root(), digest -> new byte[] {1});
    assertThatThrownBy(document::snapshot)
        .isInstanceOf(SnapshotException.class)
        .hasMessageContaining("does not match its digest");
  }

  @Test
  void anEmptyDocumentHasASnapshot() {
    Device device = new Device("a");
    device.document = Device.reload(new Document());
    assertThat(device.document.exists()).isFalse();
    device.put("{'x':1}");
    assertThat(Device.json(Device.reload(device.document))).isEqualTo("{'x':1}");
  }

  /** The mutated sections get matching digests, as their author could give them. */
  @Test
  void forgedSnapshotsFailOnlyWithSnapshotException() {
    int[] outcomes = new int[2];
    Seeds.forEach(
        150,
        random -> {
          List<Change> changes = RandomHistory.hostile(random);
          Snapshot honest = Device.replay(changes.subList(0, changes.size() * 2 / 3)).snapshot();
          for (int i = 0; i < 40; i++) {
            try {
              exercise(forge(honest, random), changes, random);
              outcomes[0]++;
            } catch (SnapshotException expected) {
              outcomes[1]++;
            }
          }
        });
    assertThat(Math.min(outcomes[0], outcomes[1])).as("the rarer outcome").isGreaterThan(100);
  }

  private static Document forge(Snapshot honest, Random random) {
    Map<Hash, byte[]> sections = new HashMap<>();
    int target = random.nextInt(honest.sections().size() + 1);
    List<Hash> digests = new ArrayList<>();
    for (Hash digest : honest.sections()) {
      byte[] section = honest.section(digest);
      digests.add(
          Sections.add(
              sections, digests.size() == target ? Seeds.mutate(section, random) : section));
    }
    byte[] root = honest.root().clone();
    Encoder out = new Encoder();
    new Directory(digests.get(0), digests.get(1), digests.subList(2, digests.size())).write(out);
    System.arraycopy(out.toBytes(), 0, root, 0, out.size());
    return Document.load(
        target == digests.size() ? Seeds.mutate(root, random) : root, sections::get);
  }

  private static void exercise(Document document, List<Change> changes, Random random) {
    Device device = new Device("reader");
    device.document = document;
    document.conflicts();
    document.attachments();
    RandomEdits edits = new RandomEdits(random);
    for (int i = 0; i < changes.size(); i++) {
      device.receive(changes.get(i));
      if (i % 10 == 0) {
        RandomEdits.Edit next = edits.next(document.value());
        try {
          device.edit(edit -> RandomEdits.perform(next, edit));
        } catch (BlindrelayException refused) {
          // A false snapshot may show keys that these edits do not spell correctly.
          assertThat(refused).hasMessageMatching("(?s).+;.+");
        }
      }
    }
    document.conflicts();
    Device.reload(document).value();
  }

  private Document load() {
    return Document.load(
        snapshot.root(),
        digest -> {
          fetched.add(digest);
          return snapshot.section(digest);
        });
  }

  private Device loadedDevice() {
    Device device = new Device("loaded");
    device.document = load();
    return device;
  }

  private static Consumer<Transaction> field(Random random) {
    String key = String.format("/field%03d", random.nextInt(500));
    return edit -> edit.set(key, String.format("%020d", random.nextLong() >>> 1));
  }
}
