package org.blindrelay.fleet.run;

import org.blindrelay.fleet.record.DistinctBytes;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;

/** What the devices of one ship share in port. */
final class Ship {
  final DistinctBytes distinct;

  Ship(Fleet fleet) {
    Workload.Link link = fleet.workload().link();
    distinct = new DistinctBytes(link != null && link.perShip());
  }
}
