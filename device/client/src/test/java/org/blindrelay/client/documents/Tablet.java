package org.blindrelay.client.documents;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.sync.state.PrivateRow;

/** A writer whose disk a test can crash, copy and damage. */
final class Tablet {
  final MemoryEngine disk;
  private final Office office;
  private final int bundleLimit;
  Core core;

  private Tablet(Office office, MemoryEngine disk, int bundleLimit, Core core) {
    this.office = office;
    this.disk = disk;
    this.bundleLimit = bundleLimit;
    this.core = core;
  }

  static Tablet join(Office office, String name) {
    return join(office, name, Integer.MAX_VALUE);
  }

  static Tablet join(Office office, String name, int bundleLimit) {
    MemoryEngine disk = new MemoryEngine();
    Core core = Core.request(disk, office.fork(), bundleLimit, name);
    core.join(office.admin.enroll(core.enrolmentRequest()));
    office.admin.grant(office.space, Map.of(name, Role.WRITER));
    office.carry(office.admin, core);
    return new Tablet(office, disk, bundleLimit, core);
  }

  /** Cuts the power, and opens the device again. */
  void crash() {
    disk.crash(0);
    restart();
  }

  void restart() {
    core = Core.open(disk, office.fork(), bundleLimit);
  }

  Tablet backup() {
    MemoryEngine copy = disk.copy();
    return new Tablet(office, copy, bundleLimit, Core.open(copy, office.fork(), bundleLimit));
  }

  Document report() {
    return office.report(core);
  }

  void count(int times) {
    Document report = report();
    if (report.heads().isEmpty()) {
      report.put("{\"n\": 0}");
    }
    for (int i = 0; i < times; i++) {
      report.edit(edit -> edit.increment("/n", 1));
    }
  }

  /** Takes what another device holds, and does the upkeep that follows a sync. */
  void pullFrom(Tablet other) {
    office.carry(office.admin, core);
    office.carry(other.core, core);
    keepUp();
  }

  void keepUp() {
    boolean more = true;
    while (more) {
      more = core.transact(core.documents()::afterSync);
    }
  }

  /** Seals, and returns every stored bundle. */
  List<Bundle> bundles() {
    return Office.items(core, office.space).stream()
        .filter(Bundle.class::isInstance)
        .map(Bundle.class::cast)
        .toList();
  }

  long decrypted() {
    return core.documents().changesDecrypted();
  }

  /**
   * Deletes the private rows that a freeing does, and leaves the items, as if they had come back.
   */
  void freeRows(Hash space) {
    core.run(
        () -> {
          Batch batch = new Batch();
          core.documents().forget(space, PrivateRow.Event.SPACE_FREED, batch);
          core.workspace().engine.write(batch);
          core.workspace().reload();
        });
  }
}
