package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncOptions.History;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.LeftOut;
import org.blindrelay.format.Hash;

/** A space with a long history, to which Ben has just been added. */
abstract class LongHistory {
  static final int REPORTS = 60;
  static final String TODAY = "report-" + (REPORTS - 1);
  static final SyncOptions NEWEST = SyncOptions.defaults().withHistory(History.NEWEST);

  final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 20 * MILLI);
  final Hash space = quay.found(quay.anna);
  final Core ben = core(quay.ben);

  LongHistory() {
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    for (int i = 0; i < REPORTS; i++) {
      write(quay.anna, "report-" + i, "first");
      write(quay.anna, "report-" + i, "second");
    }
    quay.upToDate(quay.anna);
    quay.grant(space, quay.ben);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(3 * SECOND);
    ben.run(() -> ben.following().setLongHistory(REPORTS));
  }

  Document document(Tablet tablet, String name) {
    return core(tablet).documents().document(core(tablet), space, name);
  }

  void write(Tablet tablet, String name, String key) {
    document(tablet, name).edit(edit -> edit.set("/" + key, tablet.name));
    core(tablet).seal();
  }

  void takeNewest() {
    assertThat(quay.sync(quay.ben, NEWEST).upToDate()).isTrue();
  }

  List<String> leftOut() {
    return ben.transact(() -> new LeftOut(ben).names());
  }
}
