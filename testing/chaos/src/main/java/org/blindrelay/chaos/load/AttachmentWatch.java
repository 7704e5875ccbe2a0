package org.blindrelay.chaos.load;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;

/** One device's attachments, from when their headers are held until their parts are too. */
final class AttachmentWatch {
  private final Observer observer;
  private final List<Item> incomplete = new ArrayList<>();
  private final Map<Hash, Long> downloadedAt = new ConcurrentHashMap<>();

  AttachmentWatch(Observer observer) {
    this.observer = observer;
  }

  void held(Item item) {
    if (item instanceof AttachmentHeader) {
      incomplete.add(item);
    }
  }

  void downloaded(Item header) {
    downloadedAt.putIfAbsent(header.id(), observer.record.now());
  }

  /** P4: those of a space that were acked before a moment, and were not whole here by then. */
  List<String> lackedAt(long moment, Core core, Hash space) {
    List<String> lacked = new ArrayList<>();
    for (Iterator<Item> all = incomplete.iterator(); all.hasNext(); ) {
      Item header = all.next();
      if (!header.space().equals(space)) {
        continue;
      }
      if (downloadedAt.getOrDefault(header.id(), moment) <= moment
          && core.transact(() -> core.verifiedStore().missingParts(header).isEmpty())) {
        all.remove();
      } else if (observer.attachmentAcks.getOrDefault(header.id(), moment) < moment) {
        lacked.add("it lacked parts of the acked attachment " + header.id());
      }
    }
    return lacked;
  }
}
