package org.blindrelay.fleet.rig;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.Device;
import org.blindrelay.client.Space;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.record.DistinctBytes;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** A bundle or a photo in a tablet's store, by the workload's numbers. */
record Entry(Hash id, int space, int author, int changes, long bytes, boolean isPhoto) {
  /**
   * Lists a tablet's store.
   *
   * @param limits how many of a space's items count, by its id; otherwise all
   */
  static List<Entry> in(Kit kit, int tablet, Device device, Map<String, Long> limits) {
    Map<PublicKey, Integer> authors = kit.roster().numbers();
    List<Entry> entries = new ArrayList<>();
    for (int number : kit.fleet().follows(tablet)) {
      Space space = device.space(Names.space(number));
      long[] left = {limits.getOrDefault(space.id().toString(), Long.MAX_VALUE)};
      space.inventory(
          item -> {
            if (left[0]-- <= 0) {
              return;
            }
            long bytes = DistinctBytes.size(item);
            if (item instanceof Bundle bundle) {
              int author = requireNonNull(authors.get(bundle.context().author()));
              entries.add(new Entry(item.id(), number, author, item.changeCount(), bytes, false));
            } else if (item instanceof AttachmentHeader photo) {
              int author = requireNonNull(authors.get(photo.author()));
              entries.add(new Entry(item.id(), number, author, 0, bytes, true));
            }
          });
    }
    return entries;
  }
}
