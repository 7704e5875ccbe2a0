package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Item;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

/** A removed device cannot fetch the bundle in which its edit has effect. */
class HeldCopiesTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;

  // futtock-1
  @Test
  void admittingAllReachesACopyThatOnlyItsRestoredAuthorCallsHeld() {
    MemoryEngine disk = new MemoryEngine();
    Core rita = Core.request(disk, office.fork(), 1000, "rita");
    rita.join(admin.enroll(rita.enrolmentRequest()));
    admin.grant(office.space, Map.of("rita", Role.WRITER));
    office.carry(admin, rita);
    office.report(rita).put("{\"hull\":\"cracked\"}");
    Core restored = Core.open(disk.copy(), office.fork(), 1000);
    office.report(rita).edit(edit -> edit.set("/keel", "sound"));
    office.carry(rita, admin);
    admin.remove(office.space, "rita");
    office.carry(restored, admin);
    tellOfRecords(restored);
    assertThat(office.report(restored).held()).hasSize(1);
    assertThat(office.report(restored).warnings())
        .anyMatch(warning -> warning.contains("the members may have the same edits in effect"));

    try (Queries queries = new Queries(admin)) {
      Space space = new Space(admin, queries, office.space, () -> "aurora", null);
      assertThat(space.admitAll()).isEmpty();
    }

    tellOfRecords(restored);
    assertThat(office.report(restored).json()).isEqualTo("{\"hull\":\"cracked\"}");
  }

  private void tellOfRecords(Core device) {
    List<Item> records = Office.items(admin, office.space);
    records.removeIf(Item::isContent);
    Office.deliver(admin, records, device);
  }
}
