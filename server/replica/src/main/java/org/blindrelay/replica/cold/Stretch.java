package org.blindrelay.replica.cold;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * A few entries of a log, up to its next attachment, and the packs of that one.
 *
 * @param through the position of the last of them
 */
record Stretch(long through, List<Stretch.Group> groups) {
  private static final int MAX_ENTRIES = 64;

  /**
   * Parts that are in one pack, or that would make one and of which some are on this disk.
   *
   * @param copy set, with no parts, for the header's copy, which stays on this disk too
   */
  record Group(PackKey key, List<Hash> parts, boolean isCold, @Nullable Pack copy) {
    Group(PackKey key, List<Hash> parts, boolean isCold) {
      this(key, parts, isCold, null);
    }
  }

  /** Previews stay on the disk, since even a device that fetches no photo wants them all. */
  static Stretch after(VerifiedStore verifiedStore, Hash space, long position, long limit) {
    SpaceStore stored = verifiedStore.store().space(space);
    int count = (int) Math.min(MAX_ENTRIES, limit - position);
    for (LogEntry entry : stored.log(position, count)) {
      if (entry.isAttachment()
          && verifiedStore.item(space, entry.position()) instanceof AttachmentHeader header
          && !header.isPreview()) {
        return new Stretch(entry.position(), groups(verifiedStore, header));
      }
    }
    return new Stretch(position + count, List.of());
  }

  private static List<Group> groups(VerifiedStore verifiedStore, AttachmentHeader header) {
    Hash space = header.space();
    ColdParts cold = new ColdParts(verifiedStore.store(), space);
    List<Group> groups = new ArrayList<>();
    for (List<Hash> members : cold.intoPacks(verifiedStore.reachableParts(header))) {
      Map<PackKey, List<Hash>> byPack = new LinkedHashMap<>();
      boolean anyIsHot = false;
      for (Hash part : members) {
        PackKey pack = cold.packOf(part);
        if (pack == null) {
          anyIsHot = true;
        } else {
          byPack.computeIfAbsent(pack, unused -> new ArrayList<>()).add(part);
        }
      }
      byPack.forEach((pack, parts) -> groups.add(new Group(pack, parts, true)));
      if (anyIsHot) {
        // The whole pack is the one that the other replicas make, check and mend.
        groups.add(
            new Group(new PackKey(space, header.id(), ColdParts.packId(members)), members, false));
      }
    }
    HeaderCopy copy = groups.isEmpty() ? null : HeaderCopy.of(verifiedStore, header);
    if (copy != null) {
      boolean isCold = groups.stream().allMatch(Group::isCold);
      groups.add(0, new Group(copy.key(), List.of(), isCold, copy.pack()));
    }
    return groups;
  }
}
