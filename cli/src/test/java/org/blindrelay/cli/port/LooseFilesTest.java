package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.cli.port.Port.SYNC;
import static org.blindrelay.cli.port.Port.sync;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LooseFilesTest extends WithPort {
  private static final int BYTES = 200_000;
  private static final long BUDGET = 300_000;

  @Test
  void photosFetchedInAFreedSpaceKeepToTheBudgetAndCountOnce() {
    Device tablet = port.writer("aurora");
    Document hull = tablet.space("aurora").document("hull");
    List<String> photos = List.of("bow", "keel", "stern");
    photos.forEach(name -> hull.attach(name, new byte[BYTES]));
    sync(tablet);
    tablet.setAttachmentBudget(BUDGET);
    tablet.space("aurora").freeStorage();
    tablet.fetch("aurora", "hull", SYNC);

    for (String name : photos) {
      tablet.fetchAttachment("aurora", "hull", name, SYNC);
      assertThat(hull.attachment(name, new ByteArrayOutputStream())).isEqualTo(BYTES);
    }

    assertThat(photos).filteredOn(name -> isOn(tablet, name)).containsExactly("stern");
    assertThat(tablet.attachmentProgress().storedBytes()).isBetween((long) BYTES, BUDGET);
    tablet.space("aurora").follow();
    sync(tablet);
    assertThat(tablet.attachmentProgress().storedBytes()).isBetween((long) BYTES, BUDGET);
  }

  // tiller-5
  @Test
  void aPhotoThatAnEarlierReleaseFetchedCountsAfterASync() {
    Device tablet = port.writer("corvus");
    tablet.space("corvus").document("hull").attach("bow", new byte[BYTES]);
    sync(tablet);
    Core before = Internals.core(tablet);
    Hash id = tablet.space("corvus").id();
    List<Hash> roots = before.documents().attachmentRoots(before, id, "hull", "bow");
    Supplier<SpaceStore> stored = () -> before.verifiedStore().store().space(id);
    List<Part> parts =
        before.transact(
            () ->
                before.verifiedStore().reachableParts(id, roots).stream()
                    .map(part -> Part.decode(stored.get().part(part)))
                    .toList());
    tablet.space("corvus").freeStorage();
    tablet.fetch("corvus", "hull", SYNC);
    before.run(() -> parts.forEach(stored.get()::addPart)); // It fetched no header.
    tablet.close();
    tablet = port.open(tablet.name());
    Core core = Internals.core(tablet);
    core.run(
        () -> {
          Hash space = core.spaceId("corvus");
          Address hull = new Address(space, core.keyring().topic(space, "hull"));
          DocumentSource source = new DocumentSource(core.documents().shared, hull);
          List<Hash> bundles = source.places().stream().map(source::idAt).toList();
          core.documents()
              .previews
              .put(
                  hull,
                  new Preview(
                      null, Map.of(), History.of(source).all(), bundles, source.settledAccess()));
          Batch asBefore = new Batch();
          Stream.of(PrivateRow.values())
              .filter(row -> row.name().startsWith("LOOSE_FILE") || row.name().startsWith("AHEAD"))
              .forEach(row -> row.deleteAll(core.workspace().engine, asBefore));
          core.workspace().engine.write(asBefore);
          core.workspace().reload();
        });

    sync(tablet);
    assertThat(tablet.attachmentProgress().storedBytes()).isBetween((long) BYTES, BUDGET);
    tablet.setAttachmentBudget(1L);
    tablet.evictAttachmentsWithoutSync();
    assertThat(tablet.space("corvus").document("hull").attachmentInfo())
        .singleElement()
        .matches(file -> !file.downloaded());
  }

  @Test
  void fetchingAnUnsentPhotoDoesNotLetItBeEvicted() {
    Device tablet = port.writer("borealis");
    Document hull = tablet.space("borealis").document("hull");
    hull.attach("bow", new byte[BYTES]);
    tablet.fetchAttachment("borealis", "hull", "bow", SYNC);
    tablet.close();

    tablet = port.open(tablet.name());
    tablet.setAttachmentBudget(1L);
    tablet.evictAttachmentsWithoutSync();

    assertThat(
            tablet
                .space("borealis")
                .document("hull")
                .attachment("bow", new ByteArrayOutputStream()))
        .isEqualTo(BYTES);
  }

  private static boolean isOn(Device tablet, String name) {
    Core core = Internals.core(tablet);
    Hash space = tablet.space("aurora").id();
    List<Hash> roots = core.documents().attachmentRoots(core, space, "hull", name);
    return core.transact(() -> core.verifiedStore().missingParts(space, roots).isEmpty());
  }
}
