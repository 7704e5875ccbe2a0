package org.blindrelay.fleet.replay;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;

/** Takes the scripts from the devices of a set-up, and keeps them in a file. */
final class Scripts {
  private static final ObjectInputFilter ALLOWED =
      ObjectInputFilter.Config.createFilter(
          "org.blindrelay.fleet.replay.*;java.lang.*;java.util.*;!*");

  private Scripts() {}

  static void write(Kit kit, Path devices, Path file) {
    Fleet fleet = kit.fleet();
    List<Fleet.Role> roles = List.of(Fleet.Role.RETURNING, Fleet.Role.LIVE);
    Map<Hash, Script.Body> bodies = new ConcurrentHashMap<>();
    Script[] scripts =
        IntStream.range(0, fleet.devices())
            .parallel()
            .filter(number -> roles.contains(fleet.role(number)))
            .mapToObj(number -> take(kit, number, devices.resolve("" + number), bodies))
            .toArray(Script[]::new);
    Path unfinished = file.resolveSibling(file.getFileName() + ".new");
    Disk.attempt(
        "write",
        file,
        () -> {
          try (ObjectOutputStream out =
              new ObjectOutputStream(new BufferedOutputStream(Files.newOutputStream(unfinished)))) {
            out.writeObject(scripts);
          }
          return Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
        });
  }

  private static Script take(Kit kit, int number, Path home, Map<Hash, Script.Body> bodies) {
    List<Hash> follows = kit.fleet().follows(number).stream().map(kit.roster()::spaceId).toList();
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    try (Device device = Device.open(home, kit.roster().unlock(), options)) {
      return Internals.core(device)
          .transact(() -> Script.of(number, Internals.core(device), follows, bodies));
    }
  }

  static List<Script> read(Path file) {
    return Disk.attempt(
        "read",
        file,
        () -> {
          try (ObjectInputStream in =
              new ObjectInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            in.setObjectInputFilter(ALLOWED);
            return List.of((Script[]) in.readObject());
          } catch (ClassNotFoundException e) {
            throw new IOException("another version wrote it", e);
          }
        });
  }
}
