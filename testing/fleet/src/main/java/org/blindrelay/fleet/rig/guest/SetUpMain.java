package org.blindrelay.fleet.rig.guest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.kit.Enrolment;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.run.Worker;
import org.blindrelay.server.ClusterLayout;

/** Takes a workload, a folder and the nodes' address, and leaves a fleet as it is before time 0. */
public final class SetUpMain {
  private static final int FIRST_PORT = 7400;

  private SetUpMain() {}

  public static void main(String[] args) {
    Kit.Order order = Kit.Order.of(Path.of(args[0]), null, true);
    Path dir = Path.of(args[1]);
    List<ClusterLayout.Host> hosts = new ArrayList<>();
    for (int node = 0; node < order.fleet().workload().servers(); node++) {
      hosts.add(ClusterLayout.Host.parse(args[2] + ":" + (FIRST_PORT + node)));
    }
    Progress progress = new Progress(System.err);
    Worker.setUp(Enrolment.prepare(dir.resolve("kit"), order, hosts, progress), dir, progress);
    System.exit(0);
  }
}
