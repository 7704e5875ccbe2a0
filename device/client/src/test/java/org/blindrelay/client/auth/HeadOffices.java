package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;

/** Three administrators, and a stand-in for the cluster through which devices sync. */
final class HeadOffices {
  private record Saved(Item item, Core uploader) {}

  final Office office;
  final Core first;
  final Core second;
  final Core third;
  final List<Core> all;
  private final Map<Hash, Saved> saved = new LinkedHashMap<>();

  HeadOffices(long seed) {
    office = new Office(seed);
    first = office.admin;
    second = office.administrator("second");
    third = office.administrator("third");
    all = List.of(first, second, third);
    syncAll();
  }

  void syncAll() {
    for (int before = -1; saved.size() != before; ) {
      before = saved.size();
      all.forEach(this::sync);
    }
  }

  /** Uploads, downloads the spaces that the device was ever in, and does what is then due. */
  void sync(Core device) {
    for (boolean goOn = true; goOn; ) {

      for (Hash space : spacesOf(device)) {
        Office.items(device, space)
            .forEach(item -> saved.putIfAbsent(item.id(), new Saved(item, device)));
      }
      for (Saved each : saved.values()) {
        if (lacks(device, each.item) && wasGranted(device, each.item.space())) {
          Office.deliver(each.uploader, List.of(each.item), device);
        }
      }
      int before = itemCount(device);
      Office.finishSync(device);
      spacesOf(device).forEach(device::caughtUp);
      goOn = itemCount(device) != before;
    }
  }

  private static int itemCount(Core device) {
    return spacesOf(device).stream().mapToInt(space -> Office.items(device, space).size()).sum();
  }

  private static boolean lacks(Core device, Item item) {
    return !device.with(parts -> parts.verifiedStore.store().space(item.space()).holds(item.id()));
  }

  private boolean wasGranted(Core device, Hash space) {
    return all.stream()
        .filter(each -> each.with(parts -> parts.spaces.current(space) != null))
        .anyMatch(
            each ->
                each.with(
                    parts ->
                        parts
                            .verifiedStore
                            .access(space)
                            .rights()
                            .everGranted()
                            .contains(device.identity().id())));
  }

  private static List<Hash> spacesOf(Core device) {
    List<Hash> spaces = new ArrayList<>();
    if (device.with(parts -> parts.directory.isAdministrator())) {
      spaces.add(device.organization().directory());
    }
    device.with(parts -> parts.spaces.all()).forEach(space -> spaces.add(space.id()));
    return spaces;
  }
}
