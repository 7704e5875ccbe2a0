package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.access.Organization;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.transport.ClusterMapJson;

/** Peoples a world: an organization, its enrolled devices, and servers with empty disks. */
final class Founding {
  private static final int BUNDLE_LIMIT = 1000;

  private Founding() {}

  /** The first tablet is the administrator. */
  static void populate(World world, Function<Tablet.Image, Tablet> maker) {
    populate(world, FormatLevel.NEWEST, maker);
  }

  static void populate(World world, FormatLevel level, Function<Tablet.Image, Tablet> maker) {
    Program bench = new Program(world.scheduler, "bench", 1);
    List<Disk> disks = new ArrayList<>(List.of(world.newDisk()));
    Core admin =
        Core.createOrganization(
            disks.get(0).open(bench),
            world.newRandom(),
            BUNDLE_LIMIT,
            "line",
            RecoveryKit.Keeper.ON_DEVICE,
            level);
    admin.connect(ClusterMapJson.print(world.map));
    while (disks.size() < world.scenario.devices()) {
      Disk disk = world.newDisk();
      String name = "inspector" + disks.size();
      Core device = Core.request(disk.open(bench), world.newRandom(), BUNDLE_LIMIT, name);
      device.join(admin.enroll(device.enrolmentRequest()));
      disks.add(disk);
    }
    for (Disk disk : disks) {
      world.tablets.add(maker.apply(new Tablet.Image(disk, new HashSet<>())));
    }
    Organization organization = admin.organization();
    VerifiedStore verifiedStore = admin.verifiedStore();
    for (Hash space : verifiedStore.store().spaces()) {
      world
          .tablets
          .get(0)
          .run()
          .stored(verifiedStore, requireNonNull(verifiedStore.item(space, 1)));
    }
    for (int node = 0; node < world.scenario.nodes(); node++) {
      world.servers.add(new Server(world, node, organization));
    }
  }
}
