package org.blindrelay.chaos;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.chaos.load.Absence;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Sequel;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.server.Administration;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.Operator;

/**
 * Takes every node back to an old disk, and then moves all partitions to new nodes, for which no
 * device has a cursor. That loses acked work by design, so it comes after all else.
 */
final class Rollback {
  private Rollback() {}

  static void run(
      LocalCluster cluster,
      Path dir,
      Absence absence,
      RecordFile record,
      Consumer<String> progress) {
    record.add(new Sequel(record.now()));
    cluster.refresh();
    List<Integer> old = cluster.present();
    absence.begin();
    old.forEach(cluster::backup);
    cluster.up();
    absence.leave();

    progress.accept("rolling the whole cluster back");
    long since = record.now();
    old.forEach(cluster::kill);
    old.forEach(cluster::restore);
    record.add(new Fault(record.now(), since, "roll_back_all", old, true));
    cluster.up();

    progress.accept("moving every partition to new nodes");
    try (Operator operator = new Operator(dir)) {
      Administration admin =
          new Administration(operator, line -> {}, Audit.RECOVERY_LIMIT.multipliedBy(3));
      List<Integer> added = admin.add(cluster.spareHosts(ClusterMap.REPLICAS), old);
      cluster.refresh();
      added.forEach(cluster::start);
      admin.awaitEmpty(old);
    }
    absence.comeBack();
  }
}
