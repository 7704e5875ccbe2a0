package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.Test;

class SpaceEvictionTest {
  private final Office office = new Office(1);
  private final Hash space = office.space;

  @Test
  void aCrashAfterAnyWriteLeavesOnlyGapsThatASyncWouldFill() {
    MemoryEngine disk = new MemoryEngine();
    List<MemoryEngine> crashes = new ArrayList<>();
    ForwardingEngine recording =
        new ForwardingEngine(disk) {
          @Override
          public void write(Batch batch) {
            super.write(batch);
            disk.sync();
            crashes.add(disk.copy());
          }
        };
    Core tablet = Core.request(recording, office.fork(), Office.BUNDLE_LIMIT, "tablet");
    tablet.join(office.admin.enroll(tablet.enrolmentRequest()));
    office.admin.grant(space, Map.of("tablet", Role.WRITER));
    office.write(office.admin, "hull");
    office.report(office.admin).attach("photo", new byte[150_000]);
    office.carry(office.admin, tablet);
    List<Item> items = Office.items(office.admin, space);
    Item withPhoto = items.get(items.size() - 1);
    withPhoto
        .parts()
        .forEach(id -> stored(tablet).addPart(Part.decode(stored(office.admin).part(id))));
    stored(tablet).saveCursor(office.admin.identity().id(), stored(office.admin).end());

    tablet.outbox().saved().vouchForAll(space);
    crashes.clear();
    tablet.run(() -> tablet.workspace().eviction(space).run());
    assertThat(office.fields(tablet)).isEmpty();
    assertThat(crashes).hasSizeGreaterThan(8);
    for (MemoryEngine crashed : crashes) {
      Core device = Core.open(crashed, office.fork(), Office.BUNDLE_LIMIT);
      assertThat(device.following().coverage().isFollowed(space)).isFalse();
      device.keyring().setFollowed(space, true);
      if (!stored(device).holds(withPhoto.id())) {
        assertThat(stored(device).cursor(office.admin.identity().id())).isNull();
      } else if (!device.verifiedStore().missingParts(withPhoto).isEmpty()) {
        assertThat(device.following().coverage().bareAfter(null, 9)).hasSize(1);
      }
      office.carry(office.admin, device);
      assertThat(device.spaceId("aurora")).isEqualTo(space);
      office.write(device, "deck");
      assertThat(office.fields(device)).containsExactlyInAnyOrder("hull", "deck");
    }
  }

  @Test
  void aSpaceGoesInWritesOfBoundedSizeWhichADiskThatIsShortOfRoomCommitsOneByOne() {
    MemoryEngine disk = new MemoryEngine();
    int[] mostRows = {0};
    int[] unsyncedBodies = {0, 0};
    Engine measured =
        new ForwardingEngine(disk) {
          @Override
          public void write(Batch batch) {
            mostRows[0] = Math.max(mostRows[0], batch.writes().size());
            batch.writes().forEach(row -> unsyncedBodies[0] += row.table() == BODIES ? 1 : 0);
            unsyncedBodies[1] = Math.max(unsyncedBodies[0], unsyncedBodies[1]);
            super.write(batch);
          }

          @Override
          public void sync() {
            unsyncedBodies[0] = 0;
            super.sync();
          }
        };
    Core tablet = Core.request(measured, office.fork(), Office.BUNDLE_LIMIT, "tablet");
    tablet.join(office.admin.enroll(tablet.enrolmentRequest()));
    office.admin.grant(space, Map.of("tablet", Role.WRITER));
    for (int i = 1; i <= 5000; i++) {
      office.admin.documents().document(office.admin, space, "r" + i).put("{}");
      if (i % 50 == 0) {
        office.admin.seal();
      }
    }
    office.carry(office.admin, tablet);
    tablet.run(() -> tablet.outbox().saved().vouchForAll(space));
    disk.setFull(true);

    tablet.run(() -> tablet.workspace().eviction(space).run());

    assertThat(mostRows[0]).isLessThanOrEqualTo(4096);
    assertThat(unsyncedBodies[1]).isLessThan(32);
    List<byte[]> left = new ArrayList<>();
    disk.scanKeys(INDEX, new byte[1], new byte[] {1}, left::add);
    assertThat(left).hasSizeLessThan(50);
  }

  private SpaceStore stored(Core device) {
    return device.verifiedStore().store().space(space);
  }
}
